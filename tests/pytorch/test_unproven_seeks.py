"""A `seek` is checked though the batches have no ids, the ranks are others, or the checkpoint is from 0.7.0."""

from contextlib import suppress
from itertools import count, islice
from types import SimpleNamespace

import pytest

import hedgerow

pytest.importorskip("lightning")

import torch
from test_composed_loaders import assert_resumes, moved, path, pin  # noqa: F401
from test_lightning_loaders import as_of_0_7, fit
from test_lightning_stops import StatefulLoader
from test_proofs_of_place import Through, assert_refused, decoding, filtering, shuffled, swapping
from torch.utils.data import ChainDataset, DataLoader

from hedgerow.torch import IterableDataset, MapDataset

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore")


def through(pin, wrap, done, **options):
    return lambda *_: DataLoader(Through(wrap, moved(pin, 0, done, **options)), None)


def by_twos(items):
    rows = (row for item in decoding(items) for row in item["n"])
    while pair := list(islice(rows, 2)):
        yield {"n": torch.stack(pair)}


def save_as_0_7(path):
    torch.save(as_of_0_7(path)[0], path)


def test_a_seek_past_the_rows_of_a_steady_buffer_without_ids_is_refused(pin, path):
    def by_threes(items):
        items = decoding(items)
        while block := list(islice(items, 3)):
            yield from block

    def at(done):
        return lambda *_: DataLoader(Through(by_threes, moved(pin, 0, done, batch_size=1)), 2)

    assert_refused(at(0), at(6), path, 2, "held rows back")


@pytest.mark.parametrize(("stop", "done"), [(1, 1), (2, 2), (4, 3)])
def test_so_is_one_past_those_of_a_wrapper_that_makes_smaller_batches(pin, path, stop, done):
    before, after = (through(pin, by_twos, each, batch_size=3) for each in (0, done))
    assert_refused(before, after, path, stop, "keep id")


def test_it_resumes_where_it_holds_none(pin, path):
    whole = fit(make := through(pin, by_twos, 0, batch_size=3))
    assert fit(make, path, 3) + fit(through(pin, by_twos, 2, batch_size=3), path) == whole


@pytest.mark.parametrize("shape", [list, torch.tensor, lambda rows: SimpleNamespace(lengths=rows)])
def test_any_column_may_show_that_no_row_is_held(pin, path, shape):
    def packing(items):
        return ({"n": torch.cat(3 * [it["n"]]), "more": shape([0.0, 0.0])} for it in decoding(items))

    assert_resumes(lambda *place: Through(packing, moved(pin, *place, batch_size=2)), path, 3)


def test_a_seek_past_a_row_that_is_held_from_the_first_batch_is_refused(pin, path):
    def with_ids(items):
        return ({"n": item["n"].long()} for item in by_twos(items))

    before, after = (through(pin, with_ids, done, batch_size=3) for done in (0, 1))
    assert_refused(before, after, path, 1, "held rows back")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="so far it has done what a filter does")
def test_a_seek_past_a_row_that_was_the_first_to_be_held_is_refused(pin, path):
    def first_comes_last(items):
        first = next(items := iter(items))
        yield from items
        yield first

    before, after = (through(pin, first_comes_last, done, batch_size=2) for done in (0, 4))
    assert_refused(before, after, path, 3, "held rows back")


@pytest.mark.parametrize("rank", [0, 1])
def test_on_more_ranks_each_is_held_to_the_checkpoint(pin, path, monkeypatch, rank):
    fit(through(pin, iter, 0, max_duration=2), path, 3)
    for name, value in {"world_size": 2, "global_rank": rank, "is_global_zero": not rank}.items():
        monkeypatch.setattr(f"lightning.Trainer.{name}", value)
    with pytest.raises(hedgerow.InvalidInput, match=r"at \(0, 3\) as"):
        fit(through(pin, iter, 4, max_duration=2), path, rank=(rank, 2))
    due = list(moved(pin, 0, 3, max_duration=2, shard=(rank, 2)))
    seen = fit(through(pin, iter, 3, max_duration=2), path, rank=(rank, 2))
    assert [rows for epoch, rows in seen if not epoch] == [batch["n"].tolist() for batch in due]


@pytest.mark.parametrize("is_level", [True, False])
def test_on_fewer_ranks_a_seek_must_suit_all_the_old_ones(pin, path, is_level):
    def part(rank, stop):
        path.unlink(missing_ok=True)
        fit(through(pin, iter, 0, max_duration=2), path, stop, rank=(rank, 2))
        return torch.load(path)

    other, checkpoint = part(1, 2 if is_level else 1)["hedgerow"], part(0, 2)
    checkpoint["hedgerow"] |= {"world_size": 2, "others": {1: other}}
    torch.save(checkpoint, path)
    make = through(pin, iter, 4, max_duration=2)
    if is_level:
        assert fit(make, path) == fit(through(pin, iter, 0, max_duration=2))[4:]
    else:
        with pytest.raises(hedgerow.InvalidInput, match="repeated or skipped"):
            fit(make, path)


@pytest.mark.parametrize("trial", [2, 32])
@pytest.mark.parametrize("wrap", [iter, filtering])
def test_a_wrong_seek_is_refused_with_a_checkpoint_of_0_7(pin, path, monkeypatch, wrap, trial):
    monkeypatch.setattr("hedgerow.torch.ledgers._TRIAL_STEPS", trial, raising=False)
    whole, seen = (fit(through(pin, wrap, 0, batch_size=1), *stop) for stop in [(), (path, 5)])
    done = [batch["n"].tolist() for batch in moved(pin, 0, 0, batch_size=1)].index(seen[-1][1]) + 1
    save_as_0_7(path)
    for wrong in done - 1, done + 1:
        with pytest.raises(hedgerow.InvalidInput, match="repeated or skipped"):
            fit(through(pin, wrap, wrong, batch_size=1), path)
    assert seen + fit(through(pin, wrap, done, batch_size=1), path) == whole


def test_so_is_one_past_a_buffer(pin, path):
    fit(through(pin, swapping, 0, batch_size=2), path, 2)
    save_as_0_7(path)
    with pytest.raises(hedgerow.InvalidInput, match="held rows back"):
        fit(through(pin, swapping, 2, batch_size=2), path)


def test_so_is_one_on_other_ranks(pin, path):
    fit(through(pin, iter, 0, max_duration=2), path, 3)
    save_as_0_7(path)
    with pytest.raises(hedgerow.InvalidInput, match="done=3"):
        fit(through(pin, iter, 4, max_duration=2), path, rank=(0, 2))
    assert fit(through(pin, iter, 3, max_duration=2), path, rank=(0, 2))


def rows_from(pin, epoch, steps):
    (rows := IterableDataset(pin, ["n"], shuffle=0, batch_size=2)).set_epoch(epoch, steps, layout=(1, 0))
    return Through(iter, rows)


def seeking_by_itself(pin, epoch, steps):
    places = [(epoch, steps)]

    def read(batches):
        if places:
            batches.seek(*places.pop())
        return batches

    return Through(read, moved(pin, 0, 0, batch_size=2))


class Budgeted(Through):
    """Its first pass has only the steps that are left of six."""

    def __init__(self, pin, epoch, steps):
        self.source, self.done = moved(pin, epoch, steps, batch_size=1), steps

    def __iter__(self):
        done, self.done = self.done, 0
        return islice(self.source, 6 - done)


RECIPES = {
    "told its place once": lambda *given: DataLoader(Budgeted(*given), None),
    "wrapper": lambda pin, *place: Through(decoding, moved(pin, *place, batch_size=2)),
    "rows": rows_from,
    "seeking by itself": seeking_by_itself,
    "several": lambda pin, epoch, steps: [
        moved(pin, epoch, steps, batch_size=2),
        moved(pin, epoch, steps % 2, batch_size=8),
    ],
    "chain": lambda pin, epoch, steps: ChainDataset(
        [
            moved(pin, epoch, done, batch_size=4, shuffle=n)
            for n, done in enumerate([min(steps, 4), max(steps - 4, 0)])
        ]
    ),
}


@pytest.mark.parametrize("stops", [[3], [5], [11], [3, 2]])
@pytest.mark.parametrize("recipe", RECIPES)
def test_a_right_seek_resumes_from_0_7(pin, path, recipe, stops):
    def make(*place):
        return RECIPES[recipe](pin, *place)

    seen = []
    for stop in stops:
        seen += fit(make, path, stop)
        save_as_0_7(path)
    assert seen + fit(make, path) == fit(make)


def test_so_does_one_of_a_loader_that_reads_otherwise_each_time(pin, path):
    def at(done):
        passes = count(1)
        return through(pin, lambda items: islice(items, 0, None, next(passes)), done, batch_size=1)

    fit(at(0), path, 3)
    save_as_0_7(path)
    assert fit(at(3), path)


def test_several_shuffles_are_refused_a_checkpoint_of_0_7_as_they_were(pin, path):
    def make(*_):
        return [StatefulLoader(MapDataset(pin, ["n"]), 2, shuffle=True) for _ in range(2)]

    fit(make, path, 3)
    torch.save({name: part for name, part in torch.load(path).items() if name != "hedgerow"}, path)
    with pytest.raises(hedgerow.InvalidInput, match="several loaders"):
        fit(make, path)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the checkpoint is that of a right one")
def test_a_state_of_0_7_that_leads_to_other_rows_is_refused(pin, path):
    def ordered(seed):
        return lambda *_: StatefulLoader(MapDataset(pin, ["n"]), 2, sampler=shuffled(seed))

    fit(ordered(0), path, 3)
    torch.save({name: part for name, part in torch.load(path).items() if name != "hedgerow"}, path)
    with pytest.raises(hedgerow.InvalidInput):
        fit(ordered(1), path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new passes get the old ones' counts")
def test_several_states_of_0_7_from_an_epochs_last_step_shorten_no_epoch(pin, path):
    def make(*_):
        streams = (IterableDataset(pin, ["n"], batch_size=2, shuffle=n) for n in range(2))
        return [StatefulLoader(Through(iter, each), None) for each in streams]

    seen = fit(make, path, 8)
    save_as_0_7(path)
    with suppress(hedgerow.InvalidInput):
        assert seen + fit(make, path) == fit(make)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="its epoch cannot be read again")
def test_a_wrong_seek_in_a_loaders_own_pass_is_refused_with_a_checkpoint_of_0_7(pin, path):
    def at(done):
        return lambda *_: DataLoader(seeking_by_itself(pin, 0, done), None)

    fit(at(0), path, 3)
    save_as_0_7(path)
    with pytest.raises(hedgerow.InvalidInput):
        fit(at(4), path)
