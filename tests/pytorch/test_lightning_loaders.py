"""Whatever the loader, a run sees each row once an epoch, and resumes as if unbroken or is refused.

One process plays each rank in turn, and learns which only in `setup`, as under `ddp`.
"""

import os
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest.mock import patch

import pytest

import hedgerow

lightning = pytest.importorskip("lightning")

import torch  # noqa: E402
from test_lightning_defaults import QUIET, Killed, Wrapper  # noqa: E402
from test_lightning_stops import StatefulLoader  # noqa: E402
from torch.utils.data import DataLoader, Dataset  # noqa: E402

from hedgerow.torch import Batches, IterableDataset, MapDataset, unchecked  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")
ROWS, EPOCHS = 16, 2
HOOKS = "setup", "on_fit_start", "train_dataloader", "on_train_start", "on_train_epoch_start", "training_step"


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    store = hedgerow.connect(tmp_path_factory.mktemp("store"))
    seconds = {"duration": [1.0] * ROWS, "speech": [1 - n / 100 for n in range(ROWS)]}
    main = store.create_branch("main")
    main.import_rows({"id": list(map(str, range(ROWS))), "n": range(ROWS), **seconds})
    store.pin("main", "run")
    main.import_rows({"id": ["3"], "n": [3], "duration": [1.0], "speech": [0.5]}, replace=True)
    store.pin("main", "corrected")
    return store


@pytest.fixture(scope="module")
def pin(store):
    return store.snapshot("run")


class Threaded(Wrapper):
    def __iter__(self):
        with ThreadPoolExecutor(1) as pool:
            yield from pool.submit(list, self.source).result()


class Begun(Wrapper):
    def __init__(self, source):
        self.source, self.items = source, map(dict, source)

    def __iter__(self):
        return self.items


class Hidden(Dataset):
    """No attribute of it leads to its source."""

    source = None

    def __init__(self, source):
        Hidden.source = source

    def __len__(self):
        return ROWS

    def __getitem__(self, index):
        return self.source[index]


def numbers(batch):
    return batch["n"].flatten().tolist()


def fit(make, path=None, stop=None, rank=(0, 1), hook=lambda *_: None, **options):
    """The epoch and rows of each step. `make` takes the program's epoch and steps. `stop` counts steps, or is "end"."""
    seen = []

    class Model(lightning.LightningModule):
        place = 0, 0

        def setup(self, stage):
            self.weight = torch.nn.Parameter(torch.zeros(1))
            os.environ.update(RANK=str(rank[0]), WORLD_SIZE=str(rank[1]))
            hook("setup")

        def on_fit_start(self):
            hook("on_fit_start")

        def on_train_start(self):
            hook("on_train_start")

        def on_train_epoch_start(self):
            hook("on_train_epoch_start")

        def train_dataloader(self):
            loader = make(self.current_epoch, self.place[1] * (self.place[0] == self.current_epoch))
            hook("train_dataloader")
            return loader

        def training_step(self, batch, step):
            hook("training_step")
            seen.append((self.current_epoch, numbers(batch[0] if isinstance(batch, list) else batch)))
            self.place = self.current_epoch, step + 1
            return self.weight.sum()

        def on_train_batch_end(self, *_):
            self.die_at(len(seen))

        def on_train_epoch_end(self):
            self.die_at("end")

        def die_at(self, point):
            if point == stop:
                self.trainer.save_checkpoint(path)
                raise Killed

        def on_save_checkpoint(self, checkpoint):
            checkpoint["place"] = self.place

        def on_load_checkpoint(self, checkpoint):
            self.place = checkpoint["place"]

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    trainer = lightning.Trainer(accelerator="cpu", max_epochs=EPOCHS, **QUIET, **options)
    try:
        with suppress(Killed), patch.dict(os.environ):
            trainer.fit(Model(), ckpt_path=path if path and path.exists() else None)
    except hedgerow.InvalidInput:
        assert not seen, "a refusal comes before the first step"
        raise
    return seen


DATASETS = {
    "by size": lambda pin: Batches(pin, ["n"], batch_size=2),
    "by duration": lambda pin: Batches(pin, ["n"], max_duration=2),
    "rows": lambda pin: IterableDataset(pin, ["n"], shuffle=0, batch_size=2),
}
WORKERS = [{}, {}, {"num_workers": 2}, {"num_workers": 2, "persistent_workers": True}]
STREAMS = {
    "plain": lambda it, workers: DataLoader(it, None, **workers),
    "wrapped dataset": lambda it, workers: DataLoader(Wrapper(it), None, **workers),
    "wrapped loader": lambda it, workers: Wrapper(DataLoader(it, None, **workers)),
    "threaded": lambda it, _: Threaded(DataLoader(it, None)),
    "listed": lambda it, workers: [DataLoader(it, None, **workers), range(2)],
}


class Program:
    def __init__(self, pin, seed, rank):
        rng = random.Random(seed)
        workers, self.looks_in = rng.choice(WORKERS), rng.choice([None, "before", "before", *HOOKS])
        self.kind = rng.choice([*STREAMS, "plain", "plain", "sampled", "sampled", "stateful"])
        self.seeks = self.is_unchecked = False
        if self.kind in STREAMS:
            self.dataset = DATASETS[rng.choice(list(DATASETS))](pin)
            self.seeks = isinstance(self.dataset, Batches) and rng.random() < 0.5
            self.loader = STREAMS[self.kind](self.dataset, workers)
            self.is_unchecked = self.seeks and self.kind != "plain" and seed % 3 > 0
        else:
            dataset = rng.choice([Hidden, lambda it: it])(MapDataset(pin, ["n"]))
            sampler = rng.choice([list, lambda it: it])(range(rank[0], ROWS, rank[1]))
            self.loader = DataLoader(dataset, 2, sampler=sampler, **workers)
            if self.kind == "stateful":
                self.loader, self.looks_in = StatefulLoader(dataset, 2, sampler=sampler), None
        self.hook("before")

    def hook(self, name):
        if name == self.looks_in:
            self.looks_in = None
            next(iter(self.loader[0] if self.kind == "listed" else self.loader))

    def make(self, epoch, steps):
        if self.seeks:
            self.dataset.seek(epoch, steps * int(os.environ["WORLD_SIZE"]) % (ROWS // 2))
        return unchecked(self.loader) if self.is_unchecked else self.loader


@pytest.mark.parametrize("first_seed", range(0, 72, 12))
def test_any_loader_resumes_exactly_or_is_refused(pin, tmp_path, first_seed):
    def run(seed, rank, *saving, **options):
        program = Program(pin, seed, rank)
        return fit(program.make, *saving, rank=rank, hook=program.hook, **options)

    refused = Counter()
    for seed in range(first_seed, first_seed + 12):
        rng, program = random.Random(f"run {seed}"), Program(pin, seed, (0, 1))
        ranks = rng.choice([1, 2])
        steps, rows = ROWS // 2 // ranks, []
        stop = rng.choice(["end", *rng.choices(range(1, EPOCHS * steps), k=4)])
        options = {"max_steps": rng.choice([-1, 99]), "reload_dataloaders_every_n_epochs": rng.choice([0, 1])}
        is_at_an_end = stop in ("end", steps) and program.kind != "stateful"
        resumes = program.kind == "plain" or program.is_unchecked or is_at_an_end
        for rank in ((each, ranks) for each in range(ranks)):
            whole, path = run(seed, rank, **options), tmp_path / f"{seed}-{rank[0]}.ckpt"
            rows += [(epoch, row) for epoch, batch in whole for row in batch]
            batches = [batch for _, batch in whole]
            assert program.kind not in STREAMS or batches[:steps] != batches[steps:], seed
            first = run(seed, rank, path, stop, **options)
            if resumes:
                assert first + run(seed, rank, path, **options) == whole, seed
            else:
                with pytest.raises(hedgerow.InvalidInput, match="Only a plain"):
                    run(seed, rank, path, **options)
        refused[not resumes] += 1
        assert sorted(rows) == [(epoch, row) for epoch in range(EPOCHS) for row in range(ROWS)], seed
    assert refused[True] and refused[False]


@pytest.mark.parametrize("stop", [3, 11, "end"])
@pytest.mark.parametrize("training", ["by size", "by index"])
def test_any_other_dataset_reads_as_with_no_trainer(pin, tmp_path, stop, training):
    other, read = DATASETS["rows"](pin), []

    def hook(given):
        read.append(list(map(numbers, other)))
        return given

    def make(*_):
        if training == "by index":
            return unchecked(StatefulLoader(MapDataset(pin, ["n"]), 2))
        return DataLoader(DATASETS[training](pin), None, collate_fn=hook)

    first, rest = (fit(make, tmp_path / "c", each, hook=hook, max_steps=99) for each in (stop, None))
    assert first + rest == fit(make)
    assert read == len(read) * [list(map(numbers, DATASETS["rows"](pin)))]


@pytest.mark.parametrize("stop", [0, 3])
def test_a_first_batch_that_is_skipped_counts(pin, tmp_path, stop):
    bad = numbers(next(iter(DATASETS["by size"](pin))))

    def make(*_):
        return DataLoader(
            DATASETS["by size"](pin), None, collate_fn=lambda it: None if numbers(it) == bad else it
        )

    first = fit(make, path := tmp_path / "c", stop)
    assert first + fit(make, path) == fit(make)


CHANGES = {
    "pin": lambda pins, n: Batches(pins[n], ["n"], batch_size=2),
    "second source": lambda pins, n: Batches([(pins[0], 1), (pins[n], 1)], ["n"], batch_size=2),
    "duration": lambda pins, n: Batches(pins[0], ["n"], max_duration=2, duration=["duration", "speech"][n]),
    "order": lambda pins, n: Batches(pins[0], ["n"], max_duration=2, order=1 + n),
    "shard": lambda pins, n: Batches(pins[0], ["n"], batch_size=2, shard=(n, 2)),
    "pin of rows": lambda pins, n: IterableDataset(pins[n], ["n"], batch_size=2),
    "where": lambda pins, n: IterableDataset(pins[0], ["n"], batch_size=2, where=["n < 8", "n >= 8"][n]),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_checkpoint_names_all_that_decides_the_sequence(store, tmp_path, change):
    pins = store.snapshot("run"), store.snapshot("corrected")
    before, after = (lambda *_, n=n: CHANGES[change](pins, n) for n in range(2))
    first = fit(before, tmp_path / "c", 2)
    with pytest.raises(hedgerow.InvalidInput, match="other batches"):
        fit(after, tmp_path / "c")
    assert first + fit(before, tmp_path / "c") == fit(before)


@pytest.mark.parametrize(("size", "ranks"), [(1, 1), (6, 1), (2, 2)])
def test_a_checkpoint_that_is_saved_at_a_refusal_keeps_the_place(pin, tmp_path, size, ranks):
    class Saving(lightning.Callback):
        def on_exception(self, trainer, *_):
            trainer.save_checkpoint(path)

    def reading(size):
        return lambda *_: DataLoader(IterableDataset(pin, ["n"], shuffle=0, batch_size=size), None)

    first = fit(reading(2), path := tmp_path / "c", 3)
    for _ in range(2):
        with pytest.raises(hedgerow.InvalidInput):
            fit(reading(size), path, rank=(0, ranks), callbacks=[Saving()])
    assert first + fit(reading(2), path) == fit(reading(2))


def test_each_rank_may_have_its_own_filter(pin, tmp_path):
    def reading(where):
        return lambda *_: IterableDataset(pin, ["n"], where=where, shard=(0, 1), batch_size=2)

    fit(reading("n < 8"), path := tmp_path / "c", 1, rank=(0, 2))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("lightning.Trainer.is_global_zero", False)
        assert fit(reading("n >= 8"), path, rank=(1, 2)) == fit(reading("n >= 8"), rank=(1, 2))[1:]


@pytest.mark.parametrize("then", [{"batch_size": 2}, {"batch_size": None, "in_order": False}], ids=str)
def test_steps_that_workers_gave_in_another_order_are_no_place(pin, tmp_path, then):
    def loading(workers):
        return lambda *_: DataLoader(DATASETS["by size"](pin), num_workers=workers, **then)

    fit(loading(2), tmp_path / "c", 1)
    for workers in 2, 0:
        with pytest.raises(hedgerow.InvalidInput, match="batch_size=None and in_order=True"):
            fit(loading(workers), tmp_path / "c")


@pytest.mark.parametrize("workers", [0, 2])
def test_a_pass_that_train_dataloader_begins_follows_the_trainer(pin, tmp_path, workers):
    def plain(*_):
        return DataLoader(DATASETS["by size"](pin), None, num_workers=workers)

    def begun(*_):
        return Begun(plain())

    assert fit(begun, tmp_path / "c", 11, reload_dataloaders_every_n_epochs=1) == fit(plain)[:11]
    early = begun()
    for make in begun, lambda *_: early:
        with pytest.raises(hedgerow.InvalidInput, match="Only a plain"):
            fit(make, tmp_path / "c")


def test_a_seek_that_is_left_from_the_last_epoch_is_refused(pin, tmp_path):
    def make(epoch, _):
        (batches := DATASETS["by size"](pin)).seek(epoch, 3 * epoch)
        return DataLoader(batches, None)

    fit(make, tmp_path / "c", 3, limit_train_batches=3)
    with pytest.raises(hedgerow.InvalidInput, match=r"seek\(1, 3\) skips some"):
        fit(make, tmp_path / "c", limit_train_batches=3, reload_dataloaders_every_n_epochs=1)


@pytest.mark.parametrize("stop", [3, ROWS // 2])
def test_torchdatas_count_is_not_added_to_a_plain_loaders_place(pin, tmp_path, stop):
    def make(*_):
        return StatefulLoader(DATASETS["by duration"](pin), None)

    assert fit(make, tmp_path / "c", stop) + fit(make, tmp_path / "c") == fit(make)
