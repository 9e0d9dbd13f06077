"""A spawned worker gets a pickle of the trainer, if its loader refers to a data module or the model."""

import pickle

import pytest

lightning = pytest.importorskip("lightning")

import torch  # noqa: E402
from test_lightning_defaults import QUIET  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")


class Model(lightning.LightningModule):
    def on_train_start(self):
        self.copied = pickle.loads(pickle.dumps(self.trainer))

    def training_step(self, batch):
        self.on_train_start()

    def configure_optimizers(self):
        return torch.optim.SGD([torch.nn.Parameter(torch.zeros(1))])


def test_a_trainer_is_pickled_while_it_fits_or_resumes(tmp_path):
    for steps, path in (1, None), (2, tmp_path / "c"):
        trainer = lightning.Trainer(accelerator="cpu", max_steps=steps, **QUIET)
        trainer.fit(model := Model(), torch.utils.data.DataLoader([7]), ckpt_path=path)
        trainer.save_checkpoint(tmp_path / "c")
        assert list(model.copied.train_dataloader) == [7]
