"""Of two training loaders, one has only its epoch as a state. The control has that one alone, which is refused.

With `--torchdata`, both are its loaders, and the first has a sampler with no seed.
"""

import logging
import random
import sys
import tempfile
import warnings

import lightning
import torch
from torch.utils.data import DataLoader

import hedgerow
from hedgerow.torch import Batches, MapDataset

STEPS, SAVED = 6, 4


class Loader:
    state = 0

    def __init__(self, dataset):
        self.dataset = dataset

    def __len__(self):
        return STEPS

    def state_dict(self):
        return {"state": self.state}

    def load_state_dict(self, saved):
        self.state = saved["state"]


class ByEpoch(Loader):
    def __iter__(self):
        self.state += 1
        order = random.Random(self.state).sample(range(4 * STEPS), 4 * STEPS)
        for step in range(STEPS):
            yield {"id": [self.dataset[at]["id"] for at in order[4 * step : 4 * step + 4]]}


class ByPlace(Loader):
    def __iter__(self):
        self.dataset.seek(*divmod(self.state, STEPS))
        for batch in DataLoader(self.dataset, batch_size=None):
            self.state += 1
            yield batch


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch, _):
        self.seen.append(batch["speech"]["id"])
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD([self.weight], 0.1)


def fit(checkpoint=None):
    loaders = {"speech": ByEpoch(MapDataset(store.snapshot("speech"), ["id"]))}
    if "--control" not in sys.argv:
        loaders["noise"] = ByPlace(Batches(store.snapshot("noise"), ["id"], batch_size=4))
    if "--torchdata" in sys.argv:
        from torchdata.stateful_dataloader import StatefulDataLoader

        for name in loaders:
            rows = MapDataset(store.snapshot(name), ["id"])
            sampler = torch.utils.data.RandomSampler(rows) if name == "speech" else None
            loaders[name] = StatefulDataLoader(rows, 4, sampler=sampler)
    saver = lightning.pytorch.callbacks.ModelCheckpoint(
        folder, "{step}", save_top_k=-1, every_n_train_steps=SAVED
    )
    trainer = lightning.Trainer(max_epochs=1, logger=False, enable_progress_bar=False, callbacks=[saver])
    trainer.fit(model := Model(), loaders, ckpt_path=checkpoint)
    return model.seen


warnings.simplefilter("ignore")
logging.disable(logging.CRITICAL)
with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    for name in "speech", "noise":
        store.create_branch(name).import_rows({"id": [f"{name}{at}" for at in range(4 * STEPS)]})
    unbroken = fit()
    try:
        resumed = fit(f"{folder}/step={SAVED}.ckpt")
    except hedgerow.InvalidInput as error:
        print("refused:", error)
        sys.exit(0)
    print("unbroken:", unbroken[SAVED:], "\nresumed: ", resumed)
    print(
        "trained on twice:",
        {id for ids in unbroken[:SAVED] for id in ids} & {id for ids in resumed for id in ids},
    )
    sys.exit(resumed != unbroken[SAVED:])
