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
from torch.utils.data import DataLoader, Dataset, SubsetRandomSampler  # noqa: E402

from hedgerow.torch import Batches, IterableDataset, MapDataset  # noqa: E402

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
        self.seeks = False
        if self.kind in STREAMS:
            self.dataset = DATASETS[rng.choice(list(DATASETS))](pin)
            self.seeks = isinstance(self.dataset, Batches) and rng.random() < 0.5
            self.loader = STREAMS[self.kind](self.dataset, workers)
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
        return self.loader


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
        has_proof = program.kind in ("plain", "stateful") or program.seeks or stop in ("end", steps)
        for rank in ((each, ranks) for each in range(ranks)):
            whole, path = run(seed, rank, **options), tmp_path / f"{seed}-{rank[0]}.ckpt"
            rows += [(epoch, row) for epoch, batch in whole for row in batch]
            batches = [batch for _, batch in whole]
            assert program.kind not in STREAMS or batches[:steps] != batches[steps:], seed
            first = run(seed, rank, path, stop, **options)
            if has_proof:
                assert first + run(seed, rank, path, **options) == whole, seed
            else:
                with pytest.raises(hedgerow.InvalidInput, match="from the end of an epoch"):
                    run(seed, rank, path, **options)
        refused[not has_proof] += 1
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
            return StatefulLoader(MapDataset(pin, ["n"]), 2)
        return DataLoader(DATASETS[training](pin), None, collate_fn=hook)

    first, rest = (fit(make, tmp_path / "c", each, hook=hook, max_steps=99) for each in (stop, None))
    assert first + rest == fit(make)
    assert read == len(read) * [list(map(numbers, DATASETS["rows"](pin)))]


def as_of_0_7(path):
    checkpoint = torch.load(path)
    saved = {
        name: checkpoint["hedgerow"][name] for name in ("step", "steps", "began", "next_epoch", "is_counted")
    }
    for name in "identity", "rank", "is_moved", "end":
        del saved["began"][name]
    checkpoint["hedgerow"] = saved
    return checkpoint, saved


@pytest.mark.parametrize(("stop", "is_old"), [(0, False), (3, False), (3, True)])
def test_a_first_batch_that_is_skipped_counts(pin, tmp_path, stop, is_old):
    bad = numbers(next(iter(DATASETS["by size"](pin))))

    def make(*_):
        return DataLoader(
            DATASETS["by size"](pin), None, collate_fn=lambda it: None if numbers(it) == bad else it
        )

    first = fit(make, path := tmp_path / "c", stop)
    if is_old:
        checkpoint, saved = as_of_0_7(path)
        saved["step"] = 1
        torch.save(checkpoint, path)
    assert first + fit(make, path) == fit(make)


CHANGES = {
    "pin": lambda pins, n: Batches(pins[n], ["n"], batch_size=2),
    "second source": lambda pins, n: Batches([(pins[0], 1), (pins[n], 1)], ["n"], batch_size=2),
    "duration": lambda pins, n: Batches(pins[0], ["n"], max_duration=2, duration=["duration", "speech"][n]),
    "order": lambda pins, n: Batches(pins[0], ["n"], max_duration=2, order=1 + n),
    "shard": lambda pins, n: Batches(pins[0], ["n"], batch_size=2, shard=(n, 2)),
    "pin of rows": lambda pins, n: IterableDataset(pins[n], ["n"], batch_size=2),
    "where": lambda pins, n: IterableDataset(pins[0], ["n"], batch_size=2, where=["n < 8", "n >= 8"][n]),
    "pin by index": lambda pins, n: StatefulLoader(MapDataset(pins[n], ["n"]), 2),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_checkpoint_names_all_that_decides_the_sequence(store, tmp_path, change):
    pins = store.snapshot("run"), store.snapshot("corrected")
    before, after = (lambda *_, n=n: CHANGES[change](pins, n) for n in range(2))
    first = fit(before, tmp_path / "c", 2)
    with pytest.raises(hedgerow.InvalidInput, match="other batches"):
        fit(after, tmp_path / "c")
    assert first + fit(before, tmp_path / "c") == fit(before)


@pytest.mark.parametrize("second", ["by size", "by index"])
def test_each_of_several_datasets_must_prove_its_place(pin, tmp_path, second):
    def make(epoch, steps):
        (moved := Batches(pin, ["n"], batch_size=2, shuffle=5)).seek(epoch, steps)
        sampled = DataLoader(Hidden(MapDataset(pin, ["n"])), 2, sampler=SubsetRandomSampler(range(ROWS)))
        return [moved, DATASETS[second](pin) if second in DATASETS else sampled]

    fit(make, tmp_path / "c", 2)
    with pytest.raises(hedgerow.InvalidInput, match=r"on each dataset|starts again"):
        fit(make, tmp_path / "c")


@pytest.mark.parametrize("workers", [0, 2])
def test_a_pass_that_train_dataloader_begins_follows_the_trainer(pin, tmp_path, workers):
    def plain(*_):
        return DataLoader(DATASETS["by size"](pin), None, num_workers=workers)

    def begun(*_):
        return Begun(plain())

    assert fit(begun, tmp_path / "c", 11, reload_dataloaders_every_n_epochs=1) == fit(plain)[:11]
    with pytest.raises(hedgerow.InvalidInput, match="call seek"):
        fit(begun, tmp_path / "c")
    early = begun()
    with pytest.raises(hedgerow.InvalidInput, match="began without the trainer"):
        fit(lambda *_: early, tmp_path / "c")


def test_a_seek_that_is_left_from_the_last_epoch_is_refused(pin, tmp_path):
    def make(epoch, _):
        (batches := DATASETS["by size"](pin)).seek(epoch, 3 * epoch)
        return DataLoader(batches, None)

    fit(make, tmp_path / "c", 3, limit_train_batches=3)
    with pytest.raises(hedgerow.InvalidInput, match=r"seek\(1, 3\) skips some"):
        fit(make, tmp_path / "c", limit_train_batches=3, reload_dataloaders_every_n_epochs=1)


def test_so_is_a_state_that_would_empty_an_epoch(pin, tmp_path):
    class Own(StatefulLoader):
        pass

    def make(*_):
        return Own(MapDataset(pin, ["n"]), 2)

    assert fit(make, tmp_path / "c", ROWS // 2) + fit(make, tmp_path / "c") == fit(make)
    (as_0_7_saved_it := torch.load(tmp_path / "c")).pop("hedgerow")
    torch.save(as_0_7_saved_it, tmp_path / "c")
    with pytest.raises(hedgerow.InvalidInput, match="the loader's state"):
        fit(make, tmp_path / "c")
