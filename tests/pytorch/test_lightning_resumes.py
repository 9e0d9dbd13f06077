"""Lightning restores its own count of steps. One process plays the first of several ranks."""

import pytest

import hedgerow

lightning = pytest.importorskip("lightning")

import torch  # noqa: E402
from torch.utils.data import DataLoader  # noqa: E402

from hedgerow.torch import Batches  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")
BATCHES, EPOCHS = 12, 3


class Killed(Exception):
    pass


class Model(lightning.LightningModule):
    def __init__(self, pin, ranks, stop=None, path=None, estimates=False, workers=0):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(1))
        self.batches = Batches(pin, ["n"], batch_size=1, shard=(0, ranks), even=True)
        self.ranks, self.stop, self.path, self.estimates, self.workers = ranks, stop, path, estimates, workers
        self.place, self.seen, self.validated = (0, 0), [], []

    def done(self):
        return self.place[1] if self.place[0] == self.current_epoch else 0

    def train_dataloader(self):
        self.batches.seek(self.current_epoch, self.done())
        return DataLoader(self.batches, None, num_workers=self.workers)

    def val_dataloader(self):
        return DataLoader([0])

    def training_step(self, batch):
        self.seen.append((self.current_epoch, int(batch["n"])))
        self.place = self.current_epoch, self.done() + self.ranks
        return self.weight.sum()

    def validation_step(self, _):
        self.validated.append(self.current_epoch)

    def on_train_batch_end(self, *_):
        self.die_at(self.done())

    def on_validation_end(self):
        self.die_at("validation")

    def on_train_epoch_end(self):
        self.die_at("end")
        self.trainer.should_stop = self.current_epoch == EPOCHS - 1

    def die_at(self, point):
        if self.stop == (self.current_epoch, point):
            self.trainer.save_checkpoint(self.path)
            raise Killed

    def on_save_checkpoint(self, checkpoint):
        checkpoint["place"] = self.place

    def on_load_checkpoint(self, checkpoint):
        self.place = checkpoint["place"]

    def configure_optimizers(self):
        assert not self.estimates or self.trainer.estimated_stepping_batches > 0
        return torch.optim.SGD(self.parameters())


@pytest.fixture(scope="module")
def pin(tmp_path_factory):
    store = hedgerow.connect(tmp_path_factory.mktemp("store"))
    store.create_branch("main").import_rows({"id": list(map(str, range(BATCHES))), "n": range(BATCHES)})
    return store.pin("main", "run")


def resumed(pin, folder, before, after, stop, reloads=1, max_steps=-1, **options):
    def fit(model, path):
        quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
        limits = {
            "max_epochs": None if max_steps > 0 else EPOCHS,
            "max_steps": max_steps,
            "num_sanity_val_steps": 0,
        }
        trainer = lightning.Trainer(
            accelerator="cpu", reload_dataloaders_every_n_epochs=reloads, **limits, **quiet
        )
        trainer.fit(model, ckpt_path=path)
        return model

    with pytest.raises(Killed):
        fit(Model(pin, before, stop, folder / "last.ckpt", **options), None)
    return fit(Model(pin, after, **options), folder / "last.ckpt")


def rest(pin, ranks, epoch, done):
    whole, rows = Batches(pin, ["n"], batch_size=1), []
    for each in range(epoch, EPOCHS):
        whole.seek(each, done if each == epoch and isinstance(done, int) else BATCHES * (each == epoch))
        left = [(each, int(batch["n"])) for batch in whole]
        rows += left[: len(left) - len(left) % ranks : ranks]
    return rows


@pytest.mark.parametrize("options", [{}, {"estimates": True}, {"max_steps": 1000}], ids=str)
@pytest.mark.parametrize("stop", [(0, 4), (1, 8), (0, BATCHES), (0, "validation"), (0, "end")], ids=str)
@pytest.mark.parametrize(("before", "after"), [(1, 2), (2, 1), (2, 2)])
def test_every_batch_is_trained_on_once(pin, tmp_path, before, after, stop, options):
    model = resumed(pin, tmp_path, before, after, stop, **options)
    assert model.seen == rest(pin, after, *stop)
    assert set(model.validated) >= {epoch for epoch, _ in model.seen}


def test_with_workers(pin, tmp_path):
    assert resumed(pin, tmp_path, 1, 3, (1, 7), workers=2).seen == rest(pin, 3, 1, 7)


@pytest.mark.parametrize(("before", "after", "done"), [(1, 2, 4), (2, 1, BATCHES)])
def test_a_length_that_would_be_kept_is_refused(pin, tmp_path, before, after, done):
    with pytest.raises(hedgerow.InvalidInput, match="reload_dataloaders_every_n_epochs=1"):
        resumed(pin, tmp_path, before, after, (0, done), reloads=0)


@pytest.mark.parametrize("after", [1, 2])
def test_no_reload_is_needed_where_nothing_is_lost(pin, tmp_path, after):
    model = resumed(pin, tmp_path, 2, after, (0, 4), reloads=0)
    assert len(model.seen) == (EPOCHS * BATCHES - 4) // after
