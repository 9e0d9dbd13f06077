"""A fit that stops by itself inside an epoch, and resumes that cannot be exact."""

import random
from contextlib import suppress
from unittest.mock import Mock

import pytest

import hedgerow

lightning = pytest.importorskip("lightning")

import torch  # noqa: E402
from lightning.pytorch.callbacks import ModelCheckpoint  # noqa: E402
from test_lightning_defaults import DATASETS, LOADERS, QUIET, Killed, by_hand, fit, numbers, pin  # noqa: E402, F401
from torch.utils.data import ConcatDataset, DataLoader, Subset  # noqa: E402

from hedgerow.torch import Batches, IterableDataset, MapDataset, unchecked  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")


class StatefulLoader(DataLoader):
    """Like torchdata's, it goes back to its place by reading so many batches."""

    __module__ = "torchdata.stateful_dataloader"
    given = skipped = 0

    def __iter__(self):
        skipped, self.skipped = self.skipped, 0
        for self.given, batch in enumerate(super().__iter__(), 1):
            if self.given > skipped:
                yield batch

    def state_dict(self):
        return {"given": self.given}

    def load_state_dict(self, state):
        self.skipped = state["given"]


def run(make, path, how=None, steps=0, val=None, **options):
    """The rows of the steps that the last checkpoint holds, after stopping or crashing at so many."""
    seen, kept = [], [0]

    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def train_dataloader(self):
            return make()

        def training_step(self, batch):
            if how and how.startswith("crash") and len(seen) == steps:
                raise Killed
            seen.append(numbers(batch))
            self.trainer.should_stop = bool(how and how.startswith("stop") and len(seen) == steps)
            return self.weight.sum()

        def validation_step(self, batch):
            pass

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    class Saver(lightning.Callback):
        def on_save_checkpoint(self, *_):
            kept[0] = len(seen)

        def on_train_epoch_end(self, trainer, _):
            if how == "stop, save in a hook":
                trainer.save_checkpoint(path)

    callbacks = [Saver()]
    if how in ("stop", "crash", "crash, save each step"):
        every = 1 if how == "crash, save each step" else None
        callbacks += [
            ModelCheckpoint(path.parent, path.stem, every_n_train_steps=every, enable_version_counter=False)
        ]
    quiet = QUIET | {"enable_checkpointing": len(callbacks) > 1}
    trainer = lightning.Trainer(accelerator="cpu", callbacks=callbacks, max_epochs=3, **quiet, **options)
    with suppress(Killed):
        trainer.fit(Model(), val_dataloaders=val, ckpt_path=path if path.exists() else None)
        if how == "stop, save afterwards":
            trainer.save_checkpoint(path)
    return seen[: kept[0]] if how else seen


HOW = ["stop", "stop, save afterwards", "stop, save in a hook", "crash", "crash, save each step"]


@pytest.mark.parametrize("seed", range(60))
def test_a_run_that_stops_twice_takes_the_steps_of_one_that_does_not(pin, tmp_path, seed):  # noqa: F811
    rng = random.Random(seed)
    dataset, limit = DATASETS[rng.choice(list(DATASETS))], rng.choice([None, None, 2, 3])
    loader = rng.choice([*map(LOADERS.get, ["plain", "bare", "pairs"]), lambda it: StatefulLoader(it, None)])
    choices = {
        "val": [None, DataLoader([0])],
        "accumulate_grad_batches": [1, 1, 2, 4],
        "reload_dataloaders_every_n_epochs": [0, 0, 1],
        "val_check_interval": [None, None, 2],
        "check_val_every_n_epoch": [1, 1, 2],
        "max_steps": [-1, 1000],
    }
    options = {name: rng.choice(each) for name, each in choices.items()} | {"limit_train_batches": limit}
    stops, seen = [(rng.choice(HOW), rng.randint(1, 7)) for _ in range(2)], []
    for stop in *stops, ():
        seen += run(lambda: loader(dataset(pin)), tmp_path / "last.ckpt", *stop, **options)
    assert seen == by_hand(dataset(pin), loader, limit), (stops, options)


@pytest.mark.parametrize("steps", [4, 6])
def test_a_limit_on_steps_may_come_or_go(pin, tmp_path, steps):  # noqa: F811
    def make():
        return DataLoader(DATASETS["by size"](pin), None)

    whole, one, other = (
        by_hand(DATASETS["by size"](pin), LOADERS["plain"]),
        tmp_path / "a.ckpt",
        tmp_path / "b.ckpt",
    )
    assert run(make, one, "stop", steps) + run(make, one, max_steps=100) == whole
    assert run(make, other, "stop", 100, max_steps=steps) + run(make, other) == whole


@pytest.mark.parametrize(
    ("before", "after"),
    [
        (lambda it: Batches(it, ["n"], max_duration=2), lambda it: Batches(it, ["n"], max_duration=3)),
        (DATASETS["by size"], lambda it: Batches(it, ["n"], batch_size=2, shuffle=1)),
        (DATASETS["rows"], lambda it: IterableDataset(it, ["n"], shuffle=1, batch_size=2)),
    ],
)
def test_a_place_among_other_batches_is_refused(pin, tmp_path, before, after):  # noqa: F811
    run(lambda: DataLoader(before(pin), None), tmp_path / "inside.ckpt", "stop", 2)
    with pytest.raises(hedgerow.InvalidInput, match="other batches"):
        run(lambda: DataLoader(after(pin), None), tmp_path / "inside.ckpt")
    run(lambda: DataLoader(before(pin), None), tmp_path / "end.ckpt", "stop", 6)
    assert sum(map(len, run(lambda: DataLoader(after(pin), None), tmp_path / "end.ckpt"))) == 24


@pytest.mark.parametrize("how", ["stop", "crash, save each step"])
@pytest.mark.parametrize("wrap", [lambda it: it, lambda it: ConcatDataset([Subset(it, range(12))])])
def test_a_sampler_that_would_start_again_is_refused(pin, tmp_path, how, wrap):  # noqa: F811
    def make():
        return DataLoader(wrap(MapDataset(pin, ["n"])), 2, shuffle=True)

    run(make, tmp_path / "inside.ckpt", how, 2)
    with pytest.raises(hedgerow.InvalidInput, match="Only a plain"):
        run(make, tmp_path / "inside.ckpt")
    steps = run(make, tmp_path / "end.ckpt", how, 6) + run(make, tmp_path / "end.ckpt")
    assert sorted(row for step in steps for row in step) == sorted(3 * list(range(12)))


def test_an_unchecked_loader_that_keeps_its_samplers_place_resumes(pin, tmp_path):  # noqa: F811
    def make():
        return unchecked(StatefulLoader(MapDataset(pin, ["n"]), 2))

    assert run(make, tmp_path / "c.ckpt", "stop", 2) + run(make, tmp_path / "c.ckpt") == 3 * list(
        map(numbers, make())
    )


def test_other_data_is_left_as_lightning_has_it_and_needs_no_shared_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(torch.UntypedStorage, "_new_shared", Mock(side_effect=RuntimeError("no /dev/shm")))

    def make():
        return DataLoader([{"n": n} for n in range(4)])

    assert len(run(make, tmp_path / "c.ckpt", "stop", 2) + run(make, tmp_path / "c.ckpt")) == 2 + 8


def test_a_fit_inside_another_leaves_it_its_epochs(pin):  # noqa: F811
    def probe(batch):
        fit(lambda: DataLoader([{"n": 1}]), max_epochs=1)
        return batch

    seen = fit(lambda: DataLoader(DATASETS["by size"](pin), None, collate_fn=probe), limit_train_batches=2)
    assert seen == by_hand(DATASETS["by size"](pin), LOADERS["plain"], 2)


@pytest.mark.parametrize("keeps_its_epoch", [True, False])
def test_a_seek_from_an_epochs_last_step_does_not_skip_the_next_epoch(pin, tmp_path, keeps_its_epoch):  # noqa: F811
    batches, seen = Batches(pin, None, batch_size=4), []
    steps = len(batches)

    class Model(lightning.LightningModule):
        epoch = done = 0

        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def train_dataloader(self):
            batches.seek(self.epoch if keeps_its_epoch else self.current_epoch, self.done)
            return DataLoader(batches, batch_size=None)

        def training_step(self, batch):
            seen.append(batch["id"])
            self.done += 1
            return self.weight.sum()

        def on_train_epoch_end(self):  # Lightning leaves this out for the epoch that it resumes behind.
            self.epoch, self.done = self.epoch + 1, 0

        def on_save_checkpoint(self, checkpoint):
            checkpoint["place"] = self.epoch, self.done

        def on_load_checkpoint(self, checkpoint):
            self.epoch, self.done = checkpoint["place"]

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    def train(resumed=None):
        saver = ModelCheckpoint(tmp_path / "saved", "{step}", save_top_k=-1, every_n_train_steps=steps)
        options = QUIET | {"enable_checkpointing": True, "reload_dataloaders_every_n_epochs": 1}
        lightning.Trainer(max_epochs=2, callbacks=[saver], **options).fit(Model(), ckpt_path=resumed)

    train()
    last_step = tmp_path / "saved" / f"step={steps}.ckpt"
    if keeps_its_epoch:
        train(last_step)
        assert seen[2 * steps :] == seen[steps : 2 * steps]
    else:
        with pytest.raises(hedgerow.InvalidInput, match=rf"seek\(1, {steps}\) skips all"):
            train(last_step)
