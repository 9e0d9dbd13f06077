"""A `StatefulDataLoader` of a wrapper with a shuffle buffer resumes on other rows, unrefused, if batches lack `id`.

It needs torchdata. Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` keeps `id`.
"""

import random
import sys
import tempfile

import lightning
import torch

import hedgerow
from hedgerow.torch import IterableDataset

try:
    from torchdata.stateful_dataloader import StatefulDataLoader
except ImportError:
    sys.exit(2)


class Shuffled(torch.utils.data.IterableDataset):
    def __init__(self, rows):
        self.rows = rows

    def __iter__(self):
        held = []
        for row in self.rows:
            held.append(row)
            if len(held) > 50:
                yield held.pop(random.randrange(len(held)))
        yield from held


def collate(rows):
    ids = {"id": [row["id"] for row in rows]} if "--control" in sys.argv else {}
    return {"x": torch.tensor([row["x"] for row in rows])} | ids


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch):
        self.seen += batch["x"].tolist() * self.current_epoch
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(pin, steps, checkpoint=None):
    lightning.seed_everything(0)
    loader = StatefulDataLoader(Shuffled(IterableDataset(pin, ["id", "x"])), 10, collate_fn=collate)
    trainer = lightning.Trainer(
        max_steps=steps, logger=False, enable_checkpointing=False, enable_progress_bar=False
    )
    trainer.fit(model := Model(), loader, ckpt_path=checkpoint)
    return trainer, model.seen


with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows(
        {"id": list(map(str, range(200))), "x": list(map(float, range(200)))}
    )
    trainer, seen = fit(pin := store.pin("main", "run"), 30)
    trainer.save_checkpoint(checkpoint := f"{folder}/last.ckpt")
    try:
        seen += fit(pin, 40, checkpoint)[1]
    except hedgerow.InvalidInput as refusal:
        print(refusal)
        sys.exit(0)
print(f"the second epoch trained on {len(seen)} rows, of which {len(set(seen))} differ")
sys.exit(int(len(set(seen)) != 200))
