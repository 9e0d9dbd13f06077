"""A program that tells its dataset nothing gets a new order in each epoch, and an exact resume or a refusal."""

import pickle
import random
from contextlib import suppress
from importlib import import_module
from itertools import islice

import pytest

import hedgerow

lightning = pytest.importorskip("lightning")

import torch  # noqa: E402
from torch.utils.data import DataLoader  # noqa: E402

from hedgerow.torch import Batches, IterableDataset  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")
ROWS, EPOCHS = 12, 3
QUIET = dict.fromkeys(
    ("logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"), False
)


class Killed(Exception):
    pass


class Wrapper(torch.utils.data.IterableDataset):
    def __init__(self, source):
        self.source = source

    def __len__(self):
        return len(self.source)

    def __iter__(self):
        yield from self.source


@pytest.fixture(scope="module")
def pin(tmp_path_factory):
    store = hedgerow.connect(tmp_path_factory.mktemp("store"))
    rows = {"id": list(map(str, range(ROWS))), "n": range(ROWS), "duration": [1.0] * ROWS}
    store.create_branch("main").import_rows(rows)
    return store.pin("main", "run")


DATASETS = {
    "by size": lambda pin, **more: Batches(pin, ["n"], batch_size=2, **more),
    "by duration": lambda pin, **more: Batches(pin, ["n"], max_duration=2, **more),
    "rows": lambda pin: IterableDataset(pin, ["n"], shuffle=0, batch_size=2),
}
LOADERS = {
    "plain": lambda dataset: DataLoader(dataset, None),
    "bare": lambda dataset: dataset,
    "pairs": lambda dataset: DataLoader(dataset, 2),
    "workers": lambda dataset: DataLoader(dataset, None, num_workers=2),
    "persistent": lambda dataset: DataLoader(dataset, None, num_workers=2, persistent_workers=True),
    "wrapped": lambda dataset: DataLoader(Wrapper(dataset), None),
}
HOOKS = [
    *("on_train_batch_start", "on_before_backward", "on_train_batch_end"),
    *("on_validation_end", "on_train_epoch_end", "on_train_epoch_start"),
]


def numbers(batch):
    return batch["n"].flatten().tolist()


def fit(make, path=None, stop=None, val=None, estimates=False, package=lightning, **options):
    """The rows of each step. `stop` is a hook and how many of its calls pass before a checkpoint and a crash."""
    seen = []

    class Model(package.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def train_dataloader(self):
            return make()

        def training_step(self, batch):
            self.batch = batch
            return self.weight.sum()

        def optimizer_step(self, *given):
            super().optimizer_step(*given)
            seen.append(numbers(self.batch))

        def validation_step(self, batch):
            pass

        def configure_optimizers(self):
            assert not estimates or self.trainer.estimated_stepping_batches
            return torch.optim.SGD(self.parameters())

    def die(trainer, *_):
        if next(calls, None) is None:
            trainer.save_checkpoint(path)
            raise Killed

    killer, calls = package.Callback(), iter(range(stop[1] if stop else 0))
    if stop:
        setattr(killer, stop[0], die)
    options = {"max_epochs": None if "max_steps" in options else EPOCHS} | options
    trainer = package.Trainer(accelerator="cpu", callbacks=killer, num_sanity_val_steps=0, **QUIET, **options)
    with suppress(Killed):
        trainer.fit(Model(), val_dataloaders=val, ckpt_path=path if path and path.exists() else None)
        if path:
            trainer.save_checkpoint(path)
    return seen


def by_hand(dataset, loader, limit=None):
    steps = []
    for epoch in range(EPOCHS):
        dataset.set_epoch(epoch)
        steps += map(numbers, islice(loader(dataset), limit))
    return steps


@pytest.mark.parametrize("loader", LOADERS)
@pytest.mark.parametrize("dataset", DATASETS)
def test_each_epoch_has_its_own_order(pin, dataset, loader):
    made = LOADERS[loader](DATASETS[dataset](pin))
    seen, expected = fit(lambda: made), by_hand(DATASETS[dataset](pin), LOADERS[loader])
    assert seen == expected and seen[: len(seen) // EPOCHS] != seen[-len(seen) // EPOCHS :]


@pytest.mark.parametrize("seed", [*range(80), 138, 207, 296, 313, 466])
def test_a_run_that_is_killed_twice_takes_the_steps_of_one_that_is_not(pin, tmp_path, seed):
    rng = random.Random(seed)
    dataset, name = DATASETS[rng.choice(list(DATASETS))], rng.choice(list(LOADERS))
    loader, limit = LOADERS[name], rng.choice([None, None, 2])
    expected = by_hand(dataset(pin), loader, limit)
    options = {"reload_dataloaders_every_n_epochs": rng.choice([0, 0, 1, 2]), "limit_train_batches": limit}
    options |= rng.choice([{}, {"max_steps": len(expected)}])
    options |= {"val": rng.choice([None, DataLoader([0])]), "estimates": rng.random() < 0.2}
    stops = [(hook, rng.randrange(EPOCHS if "_b" not in hook else 8)) for hook in rng.choices(HOOKS, k=2)]
    seen = []
    try:
        for stop in *stops, None:
            seen += fit(lambda: loader(dataset(pin)), tmp_path / "last.ckpt", stop, **options)
    except hedgerow.InvalidInput as refusal:
        assert name == "wrapped" and "Only a plain" in str(refusal), (stops, options)
        expected = expected[: len(seen)]
    assert seen == expected, (name, stops, options)


@pytest.mark.parametrize("steps", [4, 6, 8])
def test_a_run_goes_on_from_its_max_steps(pin, tmp_path, steps):
    loader = DataLoader(DATASETS["by size"](pin), None)
    first, rest = (fit(lambda: loader, tmp_path / "last.ckpt", max_steps=most) for most in (steps, 18))
    assert first + rest == by_hand(DATASETS["by size"](pin), LOADERS["plain"])


def test_batches_with_no_length_resume_on_any_ranks(pin, tmp_path):
    def on(ranks, stop):
        loader = DataLoader(DATASETS["by duration"](pin, shard=(0, ranks)), None)
        return fit(lambda: loader, tmp_path / "last.ckpt", stop, max_epochs=1)

    whole = list(map(numbers, DATASETS["by duration"](pin)))
    assert on(2, ("on_train_batch_end", 0)) + on(1, ("on_train_batch_end", 0)) + on(2, None) == [
        whole[at] for at in (0, 2, 3, 5)
    ]


def test_spawned_workers_follow_too(pin, tmp_path):
    def make():
        options = {"num_workers": 1, "persistent_workers": True, "multiprocessing_context": "spawn"}
        return DataLoader(DATASETS["by size"](pin), None, **options)

    first = fit(lambda: DataLoader(DATASETS["by size"](pin), None), tmp_path / "c", ("on_train_batch_end", 7))
    assert first + fit(make, tmp_path / "c") == by_hand(DATASETS["by size"](pin), LOADERS["plain"])


def test_later_epochs_follow_on_from_the_programs_own(pin):
    (dataset := DATASETS["by size"](pin)).seek(5, 4)
    seen, expected = fit(lambda: DataLoader(dataset, None)), []
    for epoch, done in (5, 4), (6, 0), (7, 0):
        dataset.seek(epoch, done)
        expected += map(numbers, dataset)
    assert seen == expected


def test_validation_keeps_its_order(pin):
    read = []
    val = DataLoader(
        DATASETS["by size"](pin), None, collate_fn=lambda batch: read.append(numbers(batch)) or 0
    )
    fit(lambda: DataLoader(DATASETS["by size"](pin), None), val=val)
    assert read == EPOCHS * list(map(numbers, DATASETS["by size"](pin)))


def test_the_standalone_package_has_the_callback_too(pin):
    package = import_module("pytorch_lightning")
    seen = fit(lambda: DataLoader(DATASETS["by size"](pin), None), package=package)
    assert seen == by_hand(DATASETS["by size"](pin), LOADERS["plain"])
    [callback] = pickle.loads(pickle.dumps(package.Trainer(**QUIET).callbacks))
    assert isinstance(callback, package.Callback)


def test_a_checkpoint_of_other_data_has_nothing_of_hedgerows(tmp_path):
    fit(lambda: DataLoader([{"n": 1}]), tmp_path / "last.ckpt")
    assert "hedgerow" not in torch.load(tmp_path / "last.ckpt")
