"""Under Lightning, a loader's whole state is pickled before every step, though no checkpoint is saved.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` has no buffer in its state.
"""

import sys
import tempfile
import time

import lightning
import torch

import hedgerow
from hedgerow.torch import MapDataset


class Loader:
    """Its state has a buffer of 500 decoded clips of 10 s, as a shuffle's would."""

    def __init__(self, pin):
        self.rows, self.held = MapDataset(pin, ["id"]), [torch.rand(160000) for _ in range(500)]

    def __iter__(self):
        return (self.rows[row] for row in range(20))

    def state_dict(self):
        return {} if "--control" in sys.argv else {"held": self.held}

    def load_state_dict(self, state):
        vars(self).update(state)


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.times = torch.nn.Parameter(torch.zeros(1)), []

    def training_step(self, batch):
        self.times.append(time.thread_time())
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows({"id": list(map(str, range(20)))})
    trainer = lightning.Trainer(
        max_epochs=1, logger=False, enable_checkpointing=False, enable_progress_bar=False
    )
    trainer.fit(model := Model(), Loader(store.pin("main", "run")))
print(f"a step takes {(each := (model.times[-1] - model.times[0]) / 19):.3f} s of CPU")
sys.exit(int(each > 0.1))
