"""A loader whose state is the generator of its shuffles is refused a resume from an epoch's last step. 0.7.0 was exact.

Exits 1 while the bug shows, and 0 once it is right. `--control` gives it a list in place of the `MapDataset`.
"""

import sys
import tempfile

import lightning
import torch

import hedgerow
from hedgerow.torch import MapDataset


class Loader(torch.utils.data.DataLoader):
    def state_dict(self):
        return {"generator": self.generator.get_state()}

    def load_state_dict(self, state):
        self.generator.set_state(state["generator"])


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
    loader = Loader(rows, 6, shuffle=True, generator=torch.Generator().manual_seed(0))
    saving = lightning.pytorch.callbacks.ModelCheckpoint(
        folder, "{step}", every_n_train_steps=8, save_top_k=-1
    )
    trainer = lightning.Trainer(max_epochs=3, logger=False, callbacks=[saving], enable_progress_bar=False)
    trainer.fit(model := Model(), loader, ckpt_path=checkpoint)
    return model.seen


with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows({"id": list(map(str, range(48)))})
    rows = MapDataset(store.pin("main", "run"), ["id"])
    if "--control" in sys.argv:
        rows = [rows[at] for at in range(48)]
    due = fit(rows, folder)[8:]
    try:
        sys.exit(int(fit(rows, folder, f"{folder}/step=8.ckpt") != due))
    except hedgerow.InvalidInput as refusal:
        sys.exit(str(refusal))
