"""Exits 1 while a resume differs from an unbroken run. It needs torchdata. `--control` leaves each trigger out."""

import logging
import sys
import tempfile
import traceback
import warnings
from contextlib import suppress
from pathlib import Path

try:
    import lightning
    import torch
    from torch.utils.data import ChainDataset, ConcatDataset, DataLoader, DistributedSampler, get_worker_info
    from torchdata.stateful_dataloader import StatefulDataLoader

    import hedgerow
    from hedgerow.torch import Batches, MapDataset
except ImportError:
    traceback.print_exc()
    sys.exit(2)

CONTROL = "--control" in sys.argv
QUIET = dict.fromkeys(
    ("logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"), False
)


def fit(make, path, stop=None):
    seen = []

    class Model(lightning.LightningModule):
        def train_dataloader(self):
            return make(self.global_step)

        def training_step(self, batch, step):
            seen.append(batch["n"].tolist())
            return self.weight.sum()

        def on_train_batch_end(self, *_):
            if len(seen) == stop:
                self.trainer.save_checkpoint(path)
                raise InterruptedError

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    model = Model()
    model.weight = torch.nn.Parameter(torch.zeros(1))
    with suppress(InterruptedError):
        lightning.Trainer(max_epochs=2, **QUIET).fit(model, ckpt_path=path if path.exists() else None)
    return seen


def main(folder):
    store = hedgerow.connect(folder / "store")
    store.create_branch("main").import_rows(
        {"id": list("abcdefghijklmnop"), "n": range(16), "duration": [1.0] * 16}
    )
    pin = store.snapshot("main")

    def joined(_):
        return StatefulDataLoader(
            ConcatDataset(MapDataset(pin, ["n"], where=it) for it in ("n < 8", "n >= 8")), 2
        )

    def chained(steps):
        parts = [Batches(pin, ["n"], max_duration=2, shuffle=seed) for seed in range(2)]
        parts[0].seek(0, min(steps, 8))
        parts[1].seek(0, max(steps - 8, 0))
        return DataLoader(ChainDataset(parts), None)

    def sampled(_):
        return StatefulDataLoader(MapDataset(pin, ["n"]), 2, sampler=DistributedSampler(range(16), 1, 0))

    def unsized(_):
        size = {"batch_size" if CONTROL else "max_duration": 2}
        return StatefulDataLoader(ChainDataset([Batches(pin, ["n"], **size)]), None)

    def seek(_):
        get_worker_info().dataset.seek(0, 3)

    batches = Batches(pin, ["n"], batch_size=2)
    loader = DataLoader(batches, None, num_workers=1, worker_init_fn=seek, persistent_workers=not CONTROL)
    wrong = [] if len(list(loader)) == 5 else ["a worker's seek is lost"]
    for make, stops in {joined: (4, 3), chained: (8, 10), sampled: (11, 3), unsized: (3, 3)}.items():
        path = folder / make.__name__
        try:
            if fit(make, path, stops[CONTROL]) + fit(make, path) != fit(make, folder / "none"):
                wrong.append(f"{make.__name__} repeats or skips rows")
        except hedgerow.InvalidInput:
            if make in (joined, chained):
                wrong.append(f"{make.__name__} is refused")
    print(wrong)
    return int(bool(wrong))


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    logging.disable(logging.WARNING)
    try:
        with tempfile.TemporaryDirectory() as scratch:
            sys.exit(main(Path(scratch)))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
