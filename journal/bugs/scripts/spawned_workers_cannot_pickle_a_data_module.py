"""Under Lightning, a loader with spawned workers cannot start if its `collate_fn` is a method of the data module.

Exits with 1 while the bug shows. `--control` forks the workers.
"""

import pickle
import sys
import tempfile

import lightning
import torch
from torch.utils.data import DataLoader

import hedgerow
from hedgerow.torch import Batches


class Data(lightning.LightningDataModule):
    def __init__(self, dataset):
        super().__init__()
        self.dataset = dataset

    def collate(self, batch):
        return batch

    def train_dataloader(self):
        start = "fork" if "--control" in sys.argv else "spawn"
        return DataLoader(
            self.dataset, None, collate_fn=self.collate, num_workers=1, multiprocessing_context=start
        )


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.ones(1))

    def training_step(self, batch, number):
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def trains(dataset):
    trainer = lightning.Trainer(max_epochs=2, accelerator="cpu", barebones=True)
    try:
        trainer.fit(Model(), datamodule=Data(dataset))
    except (pickle.PicklingError, AttributeError, TypeError) as error:
        print(f"{type(dataset).__name__}: {error!r}")
    return trainer.global_step == 4


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        store = hedgerow.connect(folder)
        store.create_branch("main").import_rows({"id": list("abcd"), "n": [1, 2, 3, 4]})
        datasets = Batches(store.pin("main", "run"), ["n"], batch_size=2), [1, 2]
        sys.exit(int(False in list(map(trains, datasets))))
