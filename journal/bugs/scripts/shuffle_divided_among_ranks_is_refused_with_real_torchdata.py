"""A shuffle under Lightning's `DistributedSamplerWrapper` is refused a resume with torchdata's own loader.

It needs torchdata. Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed.
`--control` resumes from the first step.
"""

import sys
import tempfile

import lightning
import torch
from lightning.fabric.utilities.distributed import DistributedSamplerWrapper

import hedgerow
from hedgerow.torch import MapDataset

try:
    from torchdata.stateful_dataloader import StatefulDataLoader
except ImportError:
    sys.exit(2)

STEP = 1 if "--control" in sys.argv else 3


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch):
        self.seen.append(batch["id"])
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(rows, folder, checkpoint=None):
    shuffle = StatefulDataLoader(rows, shuffle=True).sampler
    loader = StatefulDataLoader(
        rows, 4, sampler=DistributedSamplerWrapper(shuffle, 2, 0)
    )  # as on rank 0 of 2
    saving = lightning.pytorch.callbacks.ModelCheckpoint(
        folder, "{step}", every_n_train_steps=STEP, save_top_k=-1
    )
    trainer = lightning.Trainer(max_epochs=1, logger=False, callbacks=[saving], enable_progress_bar=False)
    trainer.fit(model := Model(), loader, ckpt_path=checkpoint)
    return model.seen


with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows({"id": list(map(str, range(48)))})
    due = fit(rows := MapDataset(store.pin("main", "run"), ["id"]), folder)[STEP:]
    try:
        sys.exit(int(fit(rows, folder, f"{folder}/step={STEP}.ckpt") != due))
    except hedgerow.InvalidInput as refusal:
        sys.exit(str(refusal))
