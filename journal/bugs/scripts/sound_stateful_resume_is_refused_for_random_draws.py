"""A `StatefulDataLoader` whose state is right is refused a resume if its items are partly random. 0.7.0 resumed it.

It needs torchdata. Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed.
`--control` draws nothing at random.
"""

import random
import sys
import tempfile

import lightning
import torch

import hedgerow
from hedgerow.torch import IterableDataset, MapDataset

try:
    from torchdata.stateful_dataloader import StatefulDataLoader
except ImportError:
    sys.exit(2)

draw = (lambda _: 0) if "--control" in sys.argv else random.Random().randrange


class Speakers(torch.utils.data.Dataset):
    """Item n is any one of speaker n's four clips."""

    def __init__(self, pin):
        self.rows = MapDataset(pin, ["id", "x"])

    def __len__(self):
        return 50

    def __getitem__(self, speaker):
        return self.rows[4 * speaker + draw(4)] | {"x": speaker}


class Crops(torch.utils.data.IterableDataset):
    def __init__(self, pin):
        self.rows = IterableDataset(pin, ["x"], transform=lambda row: row | {"length": 16000 + draw(64000)})

    def __len__(self):
        return 200

    def __iter__(self):
        yield from self.rows


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch):
        self.seen += batch["x"].tolist()
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(dataset, folder, checkpoint=None):
    saving = lightning.pytorch.callbacks.ModelCheckpoint(
        folder, "{step}", every_n_train_steps=4, save_top_k=-1
    )
    trainer = lightning.Trainer(max_epochs=1, logger=False, callbacks=[saving], enable_progress_bar=False)
    trainer.fit(model := Model(), StatefulDataLoader(dataset, 5), ckpt_path=checkpoint)
    return model.seen


with tempfile.TemporaryDirectory() as folder:
    store, faults = hedgerow.connect(f"{folder}/store"), []
    store.create_branch("main").import_rows(
        {"id": list(map(str, range(200))), "x": list(map(float, range(200)))}
    )
    pin = store.pin("main", "run")
    for kind in Speakers, Crops:
        seen = fit(kind(pin), saved := f"{folder}/{kind.__name__}")[:20]
        try:
            seen += fit(dataset := kind(pin), saved, f"{saved}/step=4.ckpt")
            faults += [f"{kind.__name__}: other rows"] * (sorted(seen) != list(range(len(dataset))))
        except hedgerow.InvalidInput as refusal:
            faults.append(f"{kind.__name__}: {refusal}")
print(*faults or ["both resumed exactly"], sep="\n")
sys.exit(int(bool(faults)))
