"""A StatefulDataLoader with no `seek` stands beside a plain loader. From a checkpoint of 0.7.0 it begins again.

It needs torchdata, and HEDGEROW_070 as the `bin` folder of that release. With --control both have their `seek`.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import lightning
import torch
from torch.utils.data import DataLoader

import hedgerow
from hedgerow.torch import Batches


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch):
        self.seen.append([part["n"].tolist() for part in batch])
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(pin, folder, checkpoint=None):
    from torchdata.stateful_dataloader import StatefulDataLoader

    saving = lightning.pytorch.callbacks.ModelCheckpoint(
        folder, "{step}", every_n_train_steps=2, save_top_k=-1
    )
    trainer = lightning.Trainer(max_epochs=1, logger=False, enable_progress_bar=False, callbacks=[saving])
    one, other = (Batches(pin, ["n"], batch_size=4, shuffle=seed) for seed in (0, 5))
    if checkpoint:
        one.seek(0, 2)
        if "--control" in sys.argv:
            other.seek(0, 2)
    loaders = [DataLoader(one, batch_size=None), StatefulDataLoader(other, batch_size=None)]
    trainer.fit(model := Model(), loaders, ckpt_path=checkpoint)
    return model.seen


def save(folder):
    store = hedgerow.connect(folder / "store")
    store.create_branch("main").import_rows({"id": list(map(str, range(20))), "n": list(range(20))})
    fit(store.pin("main", "run"), folder / "old")


def shows(folder):
    (folder / "hedgerow").symlink_to(next(Path(os.environ["HEDGEROW_070"]).parent.glob("lib/*/*/hedgerow")))
    paths = os.pathsep.join([str(folder), *sys.path])
    subprocess.run(
        [sys.executable, __file__, "--save", folder], env=os.environ | {"PYTHONPATH": paths}, check=True
    )
    pin = hedgerow.connect(folder / "store").snapshot("run")
    due = fit(pin, folder / "whole")[2:]
    try:
        seen = fit(pin, folder / "resumed", folder / "old/step=2.ckpt")
    except hedgerow.InvalidInput as error:
        print("Refused:", error)
        return False
    print("Unbroken:", due, "resumed:", seen)
    return seen != due


if __name__ == "__main__":
    if "--save" in sys.argv:
        sys.exit(save(Path(sys.argv[-1])))
    with tempfile.TemporaryDirectory() as scratch:
        try:
            outcome = int(shows(Path(scratch)))
        except Exception:
            traceback.print_exc()
            outcome = 2
    sys.exit(outcome)
