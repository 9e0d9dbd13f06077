"""Neither a loader's state nor a program's `seek` is believed. A right one resumes, and a wrong one is refused."""

import random
from collections import Counter
from itertools import islice

import pytest

import hedgerow

pytest.importorskip("lightning")

import test_lightning_defaults
import torch
from lightning.fabric.utilities.distributed import DistributedSamplerWrapper
from test_composed_loaders import assert_resumes, moved, path, pin  # noqa: F401
from test_lightning_defaults import Wrapper
from test_lightning_loaders import ROWS, Threaded, as_of_0_7, fit, numbers
from test_lightning_stops import StatefulLoader, run
from torch.utils.data import (
    ChainDataset,
    ConcatDataset,
    DataLoader,
    DistributedSampler,
    RandomSampler,
    Subset,
    default_collate,
)

from hedgerow.torch import Batches, IterableDataset, MapDataset

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore")


class Through(torch.utils.data.IterableDataset):
    def __init__(self, function, *sources):
        self.function, self.sources = function, sources

    def __iter__(self):
        return iter(self.function(*self.sources))


def ahead(items):
    held = []
    for item in items:
        held.append(item)
        if len(held) == 3:
            yield held.pop(0)
    yield from held


def swapping(items):
    items = iter(items)
    while block := list(islice(items, 4)):
        yield from reversed(block)


def filtering(items):
    return (item for item in items if numbers(item)[0] % 3)


def decoding(items):
    """Its batches no longer show their rows."""
    return ({"n": item["n"] + 0.5} for item in items)


def assert_refused(before, after, path, stop, match, **options):
    fit(before, path, stop, **options)
    with pytest.raises(hedgerow.InvalidInput, match=match):
        fit(after, path, **options)


@pytest.mark.parametrize("wrap", [iter, list, ahead, filtering, decoding, Threaded])
def test_just_the_seeks_that_go_on_at_the_next_batch_are_accepted(pin, path, wrap):
    rng, outcomes = random.Random(wrap.__name__), Counter()
    for error in 0, 0, 0, 1, -1, 2:
        ranks, stop = rng.choice([1, 2]), rng.randint(2, 3)
        options = {rng.choice(["batch_size", "max_duration"]): 1, "shard": (0, ranks)}

        def at(done, options=options):
            return lambda *_: DataLoader(Through(wrap, moved(pin, 0, done, **options)), None)

        path.unlink(missing_ok=True)
        whole, seen = fit(at(0)), fit(at(0), path, stop)
        taken = list(map(numbers, moved(pin, 0, 0, **options))).index([int(seen[-1][1][0])]) + 1
        try:
            assert seen + fit(at((taken + error) * ranks), path) == whole
            outcomes["resumed"] += 1
        except hedgerow.InvalidInput:
            assert error
            outcomes["refused"] += 1
    assert outcomes == {"resumed": 3, "refused": 3}


@pytest.mark.parametrize("wrap", [iter, decoding])
def test_what_workers_read_ahead_does_not_count(pin, path, wrap):
    def off_by(error):
        def make(epoch, steps):
            source = moved(pin, epoch, steps and steps + error, batch_size=2)
            return DataLoader(Through(wrap, source), None, num_workers=2)

        return make

    assert_refused(off_by(0), off_by(1), path, 3, r"at \(0, 3\) as")
    assert fit(off_by(0), path) == fit(off_by(0))[3:]


def test_a_wrapper_that_holds_rows_back_resumes_only_while_it_holds_none(pin, path):
    def make(*place):
        return Through(swapping, moved(pin, *place, batch_size=2))

    assert_refused(make, make, path, 2, "held rows back")
    path.unlink()
    assert_resumes(make, path, 4)


@pytest.mark.parametrize("stop", [2, 10])
def test_a_later_part_of_a_chain_must_not_be_moved(pin, path, stop):
    def make(*place):
        return ChainDataset([moved(pin, *place, batch_size=4, shuffle=seed) for seed in range(2)])

    assert_refused(make, make, path, stop, "its own count")


def test_a_cycle_that_would_end_the_epoch_is_refused(pin, path):
    def make(*place):
        return [moved(pin, *place, batch_size=2), moved(pin, *place, batch_size=8)]

    assert_refused(make, make, path, 2, "none of the rest")


def test_a_wrappers_own_walk_through_rows_is_no_lookup(pin, path):
    def make(*place):
        return Through(
            lambda *both: map(list, zip(*both, strict=False)),
            moved(pin, *place, batch_size=2),
            MapDataset(pin, ["n"]),
        )

    assert_refused(make, make, path, 3, "same rows as at the epoch's start")


def test_a_stale_seek_of_a_wrapper_is_refused_under_a_limit(pin, path):
    def make(epoch, _):
        return Wrapper(moved(pin, epoch, 3 * epoch, batch_size=2))

    assert_refused(
        make,
        make,
        path,
        3,
        r"seek\(1, 3\) skips some",
        limit_train_batches=3,
        reload_dataloaders_every_n_epochs=1,
    )


def shuffled(seed):
    return random.Random(seed).sample(range(ROWS), ROWS)


STATES = {
    "sampler": lambda pin, n: StatefulLoader(MapDataset(pin, ["n"]), 2, sampler=shuffled(n)),
    "subset": lambda pin, n: StatefulLoader(Subset(MapDataset(pin, ["n"]), range(n, ROWS, 2)), 2),
    "one row of a subset": lambda pin, n: StatefulLoader(
        Subset(MapDataset(pin, ["n"]), [0, 8 + n, 1, 10 + n, 2, 3]), 2
    ),
    "unread part": lambda pin, n: StatefulLoader(
        ConcatDataset(MapDataset(pin, ["n"], where=it) for it in ("n < 8", ["n >= 8", "n <= 7"][n])), 2
    ),
}


@pytest.mark.parametrize("stop", [1, 2])
@pytest.mark.parametrize("change", STATES)
def test_a_state_that_leads_to_other_rows_is_refused(pin, path, change, stop):
    before, after = (lambda *_, n=n: STATES[change](pin, n) for n in range(2))
    assert_refused(before, after, path, stop, "other batches")
    assert fit(before, path) == fit(before)[stop:]


class Late(StatefulLoader):
    """It counts a batch once the next is asked for."""

    def state_dict(self):
        return {"given": max(self.given - 1, 0)}


@pytest.mark.parametrize("loader", [StatefulLoader, Late])
@pytest.mark.parametrize("wrap", [iter, decoding, ahead, swapping])
def test_a_state_resumes_twice(pin, path, loader, wrap):
    def make(*_):
        return loader(Through(wrap, Batches(pin, ["n"], max_duration=2)), None)

    assert fit(make, path, 3) + fit(make, path, 7) + fit(make, path) == fit(make)


def test_a_state_outlives_its_fit(pin, tmp_path):
    def make():
        return StatefulLoader(MapDataset(pin, ["n"]), 2)

    seen = run(make, tmp_path / "c.ckpt", "stop, save afterwards", 3) + run(make, tmp_path / "c.ckpt")
    assert seen == 3 * list(map(numbers, make()))


def test_a_state_is_restored_though_the_steps_are_estimated_first(pin, path):
    def fit(*saving):
        return test_lightning_defaults.fit(
            lambda: StatefulLoader(MapDataset(pin, ["n"]), 2), *saving, estimates=True
        )

    assert fit(path, ("on_train_batch_end", 2)) + fit(path) == fit()


@pytest.mark.parametrize("stop", [8, "end"])
def test_a_sampler_knows_its_epoch_before_a_resumed_pass_begins(pin, path, stop):
    class Eager(DataLoader):
        """As one with workers is."""

        def __iter__(self):
            return iter(list(super().__iter__()))

    assert_resumes(
        lambda *_: Eager(MapDataset(pin, ["n"]), 2, sampler=DistributedSampler(range(ROWS), 1, 0)), path, stop
    )


@pytest.mark.parametrize("size", ["batch_size", "max_duration"])
def test_a_state_of_0_7_is_believed_unless_it_counts_a_batch_too_many(pin, path, size):
    def make(*_):
        return StatefulLoader(Wrapper(Batches(pin, ["n"], **{size: 2})), None)

    seen = fit(make, path, 3)
    checkpoint, saved = as_of_0_7(path)
    torch.save(checkpoint, path)
    assert "mark" not in saved
    if size == "batch_size":
        assert seen + fit(make, path) == fit(make)
    else:
        with pytest.raises(hedgerow.InvalidInput, match="read ahead"):
            fit(make, path)


@pytest.mark.parametrize("max_steps", [-1, 99])
@pytest.mark.parametrize("stop", [5, "end"])
def test_the_end_of_a_limited_epoch_resumes(pin, path, stop, max_steps):
    class Prompt(StatefulLoader):
        """Like torchdata's, it uses its state as a pass is made."""

        __module__ = StatefulLoader.__module__

        def __iter__(self):
            skipped, self.skipped = self.skipped, 0
            return islice(super().__iter__(), skipped, None)

    assert_resumes(
        lambda *_: Prompt(MapDataset(pin, ["n"]), 2), path, stop, limit_train_batches=5, max_steps=max_steps
    )


def test_a_shuffle_that_lightning_divides_among_the_ranks_resumes(pin, path):
    def make(*_):
        sampler = RandomSampler(range(ROWS), generator=torch.Generator().manual_seed(0))
        return StatefulLoader(MapDataset(pin, ["n"]), 2, sampler=DistributedSamplerWrapper(sampler, 2, 0))

    assert fit(make, path, 5) + fit(make, path, 1) + fit(make, path) == fit(make)


@pytest.mark.parametrize("stop", [1, 3, 5])
def test_a_shuffle_whose_batches_show_no_rows_must_give_the_same_batch(pin, path, stop):
    def noisy(items):
        return (item | {"noise": torch.rand(4)} for item in decoding(items))

    def through(order):
        return lambda *_: StatefulLoader(
            Through(lambda it: noisy(order(it)), Batches(pin, ["n"], batch_size=2)), None
        )

    before, after = through(swapping), through(lambda it: swapping(swapping(it)))
    assert_refused(before, after, path, stop, "other batches")
    assert fit(before, path) == fit(before)[stop:]


@pytest.mark.parametrize("how", ["stop", "stop, save in a hook", "stop, save afterwards"])
def test_the_end_of_an_epoch_that_0_7_saved_nothing_of_loses_no_epoch(pin, tmp_path, how):
    def make():
        return DataLoader(MapDataset(pin, ["n"]), 2)

    seen = run(make, path := tmp_path / "c.ckpt", how, 8, max_steps=99)
    torch.save({name: part for name, part in torch.load(path).items() if name != "hedgerow"}, path)
    assert seen + run(make, path, max_steps=99) == 3 * list(map(numbers, make()))


def test_a_number_that_a_transform_adds_names_no_row(pin, path):
    crops = iter(range(1000))

    def make(*_):
        rows = IterableDataset(pin, ["n"], transform=lambda row: {"crop": next(crops)} | row)
        return StatefulLoader(Wrapper(rows), 2)

    assert_resumes(make, path, 3)


def test_a_datasets_own_state_is_kept_at_an_epochs_last_step(pin, path):
    (dataset := Wrapper(Batches(pin, ["n"], max_duration=2))).state_dict = dict
    fit(lambda *_: StatefulLoader(dataset, None), path, 8)
    assert torch.load(path)["loops"]["fit_loop"]["state_dict"]["combined_loader"] == [{"given": 8}]


@pytest.mark.parametrize("seed", range(4))
def test_a_state_resumes_though_an_index_leads_to_a_row_by_chance(pin, path, seed):
    rows, rng = MapDataset(pin, ["n"]), random.Random(seed)

    def any_clips(speakers):
        return {"n": torch.tensor([rows[2 * each + rng.randrange(2)]["n"] // 2 for each in speakers])}

    assert_resumes(lambda *_: StatefulLoader(range(8), 2, collate_fn=any_clips), path, 2)


def test_a_batch_of_nothing_but_a_drawn_row_resumes_unless_that_is_always_another(pin, path):
    def drawing(row):
        return lambda *_: StatefulLoader(
            range(8), 2, collate_fn=lambda _: {"n": torch.tensor(noise[row()]["n"])}
        )

    noise, rng = MapDataset(pin, ["n"]), random.Random(0)
    assert_refused(drawing(lambda: 0), drawing(lambda: 1), path, 2, "other batches")
    assert len(fit(drawing(lambda: rng.randrange(1, ROWS)), path)) == 6


def test_noise_that_is_drawn_by_chance_hides_no_other_subset(pin, path):
    rows, rng = MapDataset(pin, ["n"]), random.Random(0)

    def noisy(batch):
        return default_collate(batch) | {"noise": rows[rng.randrange(12, ROWS)]}

    before, after = (
        lambda *_, n=n: StatefulLoader(Subset(rows, range(n, 12, 2)), 2, collate_fn=noisy) for n in range(2)
    )
    assert_refused(before, after, path, 2, "other batches")


def buffered(items):
    """A shuffle, which keeps its first two items to the end."""
    items = iter(items)
    held = list(islice(items, 2))
    yield from items
    yield from held


@pytest.mark.parametrize("stop", [1, 3])
@pytest.mark.parametrize("outer", [iter, Threaded])
def test_no_seek_resumes_a_buffer_whose_batches_show_no_rows(pin, path, stop, outer):
    def at(done):
        return lambda *_: Through(lambda it: outer(decoding(buffered(it))), moved(pin, 0, done, batch_size=2))

    fit(at(0), path, stop)
    for done in range(stop, stop + 3):
        with pytest.raises(hedgerow.InvalidInput, match="keep id"):
            fit(at(done), path)


@pytest.mark.parametrize("stop", [1, 2])
def test_a_wrapper_that_only_joins_items_needs_no_ids(pin, path, stop):
    def joining(items):
        items = decoding(items)
        return ({"n": torch.cat([one["n"], next(items)["n"]])} for one in items)

    assert_resumes(
        lambda epoch, steps: Through(joining, moved(pin, epoch, 2 * steps, batch_size=2)), path, stop
    )


def test_a_checkpoint_that_lacks_the_other_ranks_is_refused(pin, path):
    def make(*_):
        return STATES["sampler"](pin, 0)

    fit(make, path, 2)
    (checkpoint := torch.load(path))["hedgerow"]["world_size"] = 2
    torch.save(checkpoint, path)
    with pytest.raises(hedgerow.InvalidInput, match="each of these ranks"):
        fit(make, path)


def test_a_limited_epoch_ends_under_a_sampler_that_uses_its_state_late(pin, path):
    class Lazy(list):
        next_yielded = None

        def __iter__(self):
            skipped, self.next_yielded = self.next_yielded, None
            yield from self[skipped:]

    class Loader(StatefulLoader):
        __module__ = StatefulLoader.__module__

        def load_state_dict(self, state):
            self.sampler.next_yielded = 2 * state["given"]

    assert_resumes(
        lambda *_: Loader(MapDataset(pin, ["n"]), 2, sampler=Lazy(range(ROWS))),
        path,
        5,
        limit_train_batches=5,
    )
