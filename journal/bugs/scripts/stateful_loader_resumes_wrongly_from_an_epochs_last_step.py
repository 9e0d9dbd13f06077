"""From the checkpoint of an epoch's last step, a `StatefulDataLoader` repeats or skips rows, unrefused.

It needs torchdata. Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed.
`--control` resumes from the step before.
"""

import sys
import tempfile

import lightning
import torch

import hedgerow
from hedgerow.torch import MapDataset

try:
    from torchdata.stateful_dataloader import StatefulDataLoader
except ImportError:
    sys.exit(2)

STEP = 7 if "--control" in sys.argv else 8


class Onward(torch.utils.data.IterableDataset):
    """Each epoch has the next 40 rows."""

    def __init__(self, rows):
        self.rows, self.state = rows, {"epoch": 0, "done": 0}

    def __iter__(self):
        while self.state["done"] < 40:
            self.state["done"] += 1
            yield self.rows[40 * self.state["epoch"] + self.state["done"] - 1]
        self.state = {"epoch": self.state["epoch"] + 1, "done": 0}

    def state_dict(self):
        return dict(self.state)

    def load_state_dict(self, state):
        self.state = dict(state)


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch):
        self.seen.append(int(batch["id"][0]))
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(pin, kind, folder, checkpoint=None):
    rows, limit = MapDataset(pin, ["id"]), 8 if kind == "limited" else None
    dataset = torch.utils.data.Subset(rows, range(50)) if limit else Onward(rows)
    saving = lightning.pytorch.callbacks.ModelCheckpoint(
        folder, "{step}", every_n_train_steps=STEP, save_top_k=-1
    )
    trainer = lightning.Trainer(
        max_epochs=2, limit_train_batches=limit, logger=False, callbacks=[saving], enable_progress_bar=False
    )
    trainer.fit(model := Model(), StatefulDataLoader(dataset, 5), ckpt_path=checkpoint)
    return model.seen


with tempfile.TemporaryDirectory() as folder:
    store, faults = hedgerow.connect(f"{folder}/store"), []
    store.create_branch("main").import_rows({"id": list(map(str, range(200)))})
    pin = store.pin("main", "run")
    for kind in "onward", "limited":
        due = fit(pin, kind, saved := f"{folder}/{kind}")[STEP:]
        if (seen := fit(pin, kind, saved, f"{saved}/step={STEP}.ckpt")) != due:
            faults.append(f"{kind}: the batches began at the rows {seen}, not {due}")
print(*faults or ["both resumed exactly"], sep="\n")
sys.exit(int(bool(faults)))
