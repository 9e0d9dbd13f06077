"""One rank of a small training job: `rank_job.py LIBRARY FOLDER`. It writes what each of its cases read or raised."""

import copy
import json
import os
import pickle
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import hedgerow
from hedgerow.torch import Batches, IterableDataset


def numbers(loader):
    try:
        return [number for batch in loader for number in torch.as_tensor(batch["n"]).reshape(-1).tolist()]
    except hedgerow.InvalidInput as error:
        return str(error)


def plain(pin):
    early = IterableDataset(pin, ["n"], shuffle=0, batch_size=7)
    yield "before the group", numbers(early)
    for name in (
        "RANK",
        "WORLD_SIZE",
    ):  # From here on only the group knows, as under `torch.multiprocessing.spawn`.
        os.environ[f"GIVEN_{name}"] = os.environ.pop(name)
    dist.init_process_group("gloo", rank=int(os.environ["GIVEN_RANK"]), world_size=2)
    sent = [IterableDataset(pin, ["n"], shuffle=0, batch_size=7)]
    dist.broadcast_object_list(sent)
    yield "made early", numbers(DataLoader(early, None))
    yield "forked", numbers(DataLoader(copy.deepcopy(early), None, num_workers=2))
    yield "spawned", numbers(DataLoader(early, None, num_workers=1, multiprocessing_context="spawn"))
    yield "pickled", numbers(DataLoader(pickle.loads(pickle.dumps(early)), None))
    yield "sent by rank 0", numbers(DataLoader(sent[0], None, num_workers=2))


def accelerate(pin):
    from accelerate import Accelerator
    from accelerate.data_loader import prepare_data_loader

    accelerator = Accelerator(cpu=True)

    def loader(size=10, workers=0, context=None, **options):
        dataset = IterableDataset(pin, ["n"], shuffle=0, **options)
        return DataLoader(dataset, size, num_workers=workers, multiprocessing_context=context)

    def undispatched(loader):
        return prepare_data_loader(loader, accelerator.device, put_on_device=True, dispatch_batches=False)

    yield "not prepared", numbers(loader(workers=2))
    yield "prepared", numbers(accelerator.prepare(loader()))
    yield "short last batches", numbers(accelerator.prepare(loader(32, workers=2)))
    yield "own batches", numbers(accelerator.prepare(loader(None, workers=2, batch_size=6)))
    yield "spawned", numbers(accelerator.prepare(loader(workers=1, context="spawn")))
    yield "read by each rank", numbers(undispatched(loader(workers=2)))
    yield "refused: odd", numbers(accelerator.prepare(loader(7)))
    yield "refused: padded", numbers(undispatched(loader(32)))
    yield "refused: divided twice", numbers(accelerator.prepare(loader(shard=(accelerator.process_index, 2))))
    batches = Batches(pin, ["n"], batch_size=10)
    yield "Batches", numbers(DataLoader(batches, None, num_workers=2))
    yield "refused: Batches", numbers(accelerator.prepare(DataLoader(batches, None)))
    yield "even", numbers(accelerator.prepare(loader(7, even=True)))
    prepared = accelerator.prepare(loader(32, workers=2))
    assert len(prepared) == len(list(prepared))


def lightning(pin):
    import lightning

    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), {}

        def training_step(self, batch):
            self.seen.setdefault(self.current_epoch, []).extend(batch["n"].tolist())
            return self.weight.sum()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    loaders = {
        "rows": DataLoader(IterableDataset(pin, ["n"], shuffle=0), 32, num_workers=3),
        "batches": DataLoader(IterableDataset(pin, ["n"], shuffle=0, batch_size=32), None, num_workers=3),
        "Batches": DataLoader(Batches(pin, ["n"], batch_size=10), None, num_workers=3),
    }
    for name, loader in loaders.items():
        quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
        model = Model()
        lightning.Trainer(accelerator="cpu", devices=2, strategy="ddp", max_epochs=2, **quiet).fit(
            model, loader
        )
        yield from ((f"{name}, epoch {epoch}", seen) for epoch, seen in model.seen.items())


if __name__ == "__main__":
    library, folder = sys.argv[1], Path(sys.argv[2])
    results = dict(globals()[library](hedgerow.connect(folder / "store").snapshot("run")))
    (folder / f"{dist.get_rank()}.json").write_text(json.dumps(results))
    dist.barrier()
    dist.destroy_process_group()
