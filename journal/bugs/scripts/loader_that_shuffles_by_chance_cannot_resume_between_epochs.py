"""A loader with a state draws each epoch's order by chance. Lightning's resume from an epoch's end is refused.

With --control each epoch has the same order.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import lightning
import torch

import hedgerow
from hedgerow.torch import MapDataset


class Shuffled:
    def __init__(self, rows):
        self.rows, self.at = rows, 0

    def __len__(self):
        return 4

    def __iter__(self):
        order = torch.arange(len(self.rows)) if "--control" in sys.argv else torch.randperm(len(self.rows))
        while self.at < len(self):
            self.at += 1
            batch = torch.tensor([self.rows[int(order[self.at])]["n"]])
            is_last, self.at = self.at == len(self), self.at % len(self)
            yield batch
            if is_last:
                return

    def state_dict(self):
        return {"at": self.at}

    def load_state_dict(self, state):
        self.at = state["at"]


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.steps = torch.nn.Parameter(torch.zeros(1)), 0

    def training_step(self, batch):
        self.steps += 1
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(rows, folder, epochs, checkpoint=None):
    saving = lightning.pytorch.callbacks.ModelCheckpoint(folder, "last")
    trainer = lightning.Trainer(
        max_epochs=epochs, logger=False, enable_progress_bar=False, callbacks=[saving]
    )
    trainer.fit(model := Model(), Shuffled(rows), ckpt_path=checkpoint)
    return model.steps


def shows(folder):
    store = hedgerow.connect(folder / "store")
    store.create_branch("main").import_rows({"id": list(map(str, range(1000))), "n": list(range(1000))})
    rows = MapDataset(store.pin("main", "run"), ["n"])
    fit(rows, folder / "first", 1)
    try:
        steps = fit(rows, folder / "second", 2, folder / "first/last.ckpt")
    except hedgerow.InvalidInput as error:
        print("Refused:", error)
        return True
    print("Steps of the second epoch:", steps)
    return steps != 4


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        try:
            outcome = int(shows(Path(scratch)))
        except Exception:
            traceback.print_exc()
            outcome = 2
    sys.exit(outcome)
