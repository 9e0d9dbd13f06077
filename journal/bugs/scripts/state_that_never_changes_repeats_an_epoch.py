"""A stream goes on from epoch to epoch, and its state is only its seed. A resume under Lightning repeats rows.

With --control its state is its place.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import lightning
import torch

import hedgerow
from hedgerow.torch import MapDataset


class Stream:
    def __init__(self, rows):
        self.rows, self.seed, self.at = rows, 0, 0

    def __iter__(self):
        while True:
            self.at += 1
            yield {"n": torch.tensor(self.rows[self.at]["n"])}

    def state_dict(self):
        return {"at": self.at} if "--control" in sys.argv else {"seed": self.seed}

    def load_state_dict(self, state):
        vars(self).update(state)


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch):
        self.seen.append(int(batch["n"]))
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(rows, folder, epochs, checkpoint=None):
    saving = lightning.pytorch.callbacks.ModelCheckpoint(folder, "last")
    trainer = lightning.Trainer(
        max_epochs=epochs, limit_train_batches=2, logger=False, enable_progress_bar=False, callbacks=[saving]
    )
    trainer.fit(model := Model(), Stream(rows), ckpt_path=checkpoint)
    return model.seen


def shows(folder):
    store = hedgerow.connect(folder / "store")
    store.create_branch("main").import_rows({"id": list(map(str, range(48))), "n": list(range(48))})
    rows = MapDataset(store.pin("main", "run"), ["n"])
    due, seen = fit(rows, folder / "whole", 2), fit(rows, folder / "first", 1)
    try:
        seen += fit(rows, folder / "second", 2, folder / "first/last.ckpt")
    except hedgerow.InvalidInput as error:
        print("Refused:", error)
        return False
    print("Unbroken:", due, "resumed:", seen)
    return seen != due


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        try:
            outcome = int(shows(Path(scratch)))
        except Exception:
            traceback.print_exc()
            outcome = 2
    sys.exit(outcome)
