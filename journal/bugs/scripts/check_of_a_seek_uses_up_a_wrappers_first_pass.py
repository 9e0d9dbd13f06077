"""A wrapper seeds its first pass's noise by `done`. From a checkpoint of 0.7.0, it draws other rows.

HEDGEROW_070 is that release's `bin` folder. With --control the present release saves the checkpoint.
"""

import os
import random
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import lightning
import torch

import hedgerow
from hedgerow.torch import Batches, MapDataset


class Noisy:
    def __init__(self, pin, done):
        batches = Batches(pin, ["n"], batch_size=4)
        if done:
            batches.seek(0, done)
        self.loader = torch.utils.data.DataLoader(batches, batch_size=None)
        self.noise, self.done = MapDataset(pin, ["n"]), done

    def __iter__(self):
        done, self.done = self.done, 0
        for step, batch in enumerate(self.loader, done):
            yield batch | {"noise": int(self.noise[random.Random(step).randrange(20)]["n"])}


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch):
        self.seen.append((batch["n"].tolist(), batch["noise"]))
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(folder, name, done=0):
    saving = lightning.pytorch.callbacks.ModelCheckpoint(
        folder / name, "{step}", every_n_train_steps=2, save_top_k=-1
    )
    trainer = lightning.Trainer(max_epochs=1, logger=False, enable_progress_bar=False, callbacks=[saving])
    loader = Noisy(hedgerow.connect(folder / "store").snapshot("run"), done)
    trainer.fit(model := Model(), loader, ckpt_path=folder / "first/step=2.ckpt" if done else None)
    return model.seen


def begin(folder):
    store = hedgerow.connect(folder / "store")
    store.create_branch("main").import_rows({"id": list(map(str, range(20))), "n": list(range(20))})
    store.pin("main", "run")
    fit(folder, "first")


def shows(folder):
    environment = dict(os.environ)
    if "--control" not in sys.argv:
        (old,) = Path(os.environ["HEDGEROW_070"]).parent.glob("lib/*/site-packages/hedgerow")
        (folder / "hedgerow").symlink_to(old)
        environment["PYTHONPATH"] = str(folder)
    subprocess.run([sys.executable, __file__, "--begin", folder], env=environment, check=True)
    due, seen = fit(folder, "whole")[2:], fit(folder, "second", 2)
    print("Unbroken:", due, "resumed:", seen)
    return seen != due


if __name__ == "__main__":
    if "--begin" in sys.argv:
        sys.exit(begin(Path(sys.argv[2])))
    with tempfile.TemporaryDirectory() as scratch:
        try:
            outcome = int(shows(Path(scratch)))
        except Exception:
            traceback.print_exc()
            outcome = 2
    sys.exit(outcome)
