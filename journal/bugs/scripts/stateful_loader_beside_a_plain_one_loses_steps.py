"""A StatefulDataLoader beside a plain one resumes from an epoch's last step, and the next epoch is cut short.

It needs torchdata. With --control the checkpoint is that of the epoch's end.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import lightning
import torch

import hedgerow
from hedgerow.torch import IterableDataset


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch):
        self.seen.append([part["n"].tolist() for part in batch])
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(pins, folder, checkpoint=None):
    from torchdata.stateful_dataloader import StatefulDataLoader

    steps = None if "--control" in sys.argv else 5
    saving = lightning.pytorch.callbacks.ModelCheckpoint(
        folder, "{step}", every_n_train_steps=steps, save_top_k=-1
    )
    trainer = lightning.Trainer(max_epochs=2, logger=False, enable_progress_bar=False, callbacks=[saving])
    datasets = [IterableDataset(pin, ["n"], shuffle=0, batch_size=4) for pin in pins]
    loaders = [
        StatefulDataLoader(datasets[0], batch_size=None),
        torch.utils.data.DataLoader(datasets[1], batch_size=None),
    ]
    trainer.fit(model := Model(), loaders, ckpt_path=checkpoint)
    return model.seen


def shows(folder):
    store, pins = hedgerow.connect(folder / "store"), []
    for name, rows in ("a", range(20)), ("b", range(100, 112)):
        store.create_branch(name).import_rows({"id": list(map(str, rows)), "n": list(rows)})
        pins.append(store.pin(name, f"run-{name}"))
    due = fit(pins, folder / "whole")[5:]
    try:
        seen = fit(pins, folder / "resumed", folder / "whole/step=5.ckpt")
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
