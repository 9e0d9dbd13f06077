"""Between two epochs, a state need not give the last batch again."""

import random
from itertools import islice

import pytest

import hedgerow

pytest.importorskip("lightning")

import torch
from test_composed_loaders import assert_resumes, moved, path, pin  # noqa: F401
from test_lightning_loaders import ROWS, fit
from test_lightning_stops import StatefulLoader
from test_proofs_of_place import Through, assert_refused, shuffled
from torch.utils.data import DataLoader, WeightedRandomSampler, default_collate

from hedgerow.torch import IterableDataset, MapDataset

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore")
ENDS = pytest.mark.parametrize(("stop", "limit"), [(8, None), ("end", None), (5, 5), ("end", 5)])


def seeded():
    return torch.Generator().manual_seed(0)


class Shuffled(DataLoader):
    def __init__(self, pin, size=2):
        super().__init__(MapDataset(pin, ["n"]), size, shuffle=True, generator=seeded())

    def state_dict(self):
        return {"generator": self.generator.get_state()}

    def load_state_dict(self, state):
        self.generator.set_state(state["generator"])


class Counting:
    """It has no length, and counts its epochs."""

    def __init__(self, pin):
        self.pin, self.state = pin, {"epoch": 0}

    def __iter__(self):
        self.state["epoch"] += 1
        return iter(moved(self.pin, self.state["epoch"], 0, batch_size=2))

    def state_dict(self):
        return dict(self.state)

    def load_state_dict(self, state):
        self.state = state


class Augmenting(Counting):
    """Each batch changes its state, which still has no place."""

    def __iter__(self):
        self.state["epoch"] += 1
        rows, order = (
            MapDataset(self.pin, ["n"]),
            random.Random(self.state["epoch"]).sample(range(ROWS), ROWS),
        )
        for at in range(0, ROWS, 2):
            self.state["draws"] = self.state.get("draws", 0) + 1
            yield default_collate([rows[each] for each in order[at : at + 2]])


class Buffering(Counting):
    """Its state lacks the rows that it holds."""

    def __iter__(self):
        self.state["read"], held = self.state.pop("skip", 0), []
        for row in islice(IterableDataset(self.pin, ["n"], batch_size=1), self.state["read"], None):
            self.state["read"] += 1
            held.append(row)
            if len(held) == 3:
                yield held.pop(1)
        yield from held

    def load_state_dict(self, state):
        self.state = state | {"skip": state["read"]}


class Continuing(Buffering):
    def __iter__(self):
        self.state["skip"] = self.state.get("read", 0)
        return super().__iter__()


@pytest.mark.parametrize("max_steps", [-1, 99])
@ENDS
@pytest.mark.parametrize("kind", [Shuffled, Counting, Augmenting])
def test_a_state_with_no_place_resumes_at_an_epochs_end(pin, path, kind, stop, limit, max_steps):
    assert_resumes(lambda *_: kind(pin), path, stop, limit_train_batches=limit, max_steps=max_steps)


@pytest.mark.parametrize("kind", [Shuffled, Counting, Augmenting])
def test_it_is_refused_inside_an_epoch(pin, path, kind):
    fit(lambda *_: kind(pin), path, 4)
    with pytest.raises(hedgerow.InvalidInput, match="other batches"):
        fit(lambda *_: kind(pin), path)


@pytest.mark.parametrize("stop", [4, "end"])
@pytest.mark.parametrize("kind", [Buffering, Continuing])
def test_a_state_that_lacks_its_buffer_resumes_where_a_limit_ended_its_pass(pin, path, kind, stop):
    assert_resumes(lambda *_: kind(pin), path, stop, limit_train_batches=4)


@ENDS
@pytest.mark.parametrize("module", [__name__, StatefulLoader.__module__])
def test_a_place_in_an_order_that_is_lost_shortens_no_epoch(pin, path, module, stop, limit):
    def make(*_):
        (rows := MapDataset(pin, ["n"])).state_dict = dict
        return type("Loader", (StatefulLoader,), {"__module__": module})(rows, 2, shuffle=True)

    fit(make, path, stop, limit_train_batches=limit)
    seen = [row for _, rows in fit(make, path, limit_train_batches=limit) for row in rows]
    assert len(seen) == len(set(seen)) == 2 * (limit or 8)


@pytest.mark.parametrize("stop", [3, 8, "end", 11])
def test_a_samplers_generator_is_kept_though_no_state_holds_it(pin, path, stop):
    def make(*_):
        sampler = WeightedRandomSampler([1] * ROWS, ROWS, replacement=False, generator=seeded())
        return StatefulLoader(MapDataset(pin, ["n"]), 2, sampler=sampler)

    assert_resumes(make, path, stop)


@pytest.mark.parametrize("limit", [5, 6])
def test_two_states_with_no_place_resume_where_a_limit_ended_their_passes(pin, path, limit):
    assert_resumes(lambda *_: [Shuffled(pin), Shuffled(pin, 8)], path, limit, limit_train_batches=limit)


@pytest.mark.parametrize("stop", [8, "end"])
def test_a_place_that_is_a_long_shard_shortens_no_epoch(pin, path, stop):
    class Sharded(Counting):
        def __iter__(self):
            rows, first = MapDataset(self.pin, ["n"]), self.state.pop("first", 0)
            for at in range(first, 8):
                self.state["shard"] = 2 * (at >= 2)
                yield default_collate([rows[at]])

        def load_state_dict(self, state):
            self.state = state | {"first": state["shard"]}

    assert_resumes(lambda *_: Sharded(pin), path, stop)


def test_a_loader_that_shuffles_by_chance_keeps_no_cursor(pin, path):
    class Drawing(Counting):
        def __iter__(self):
            self.state["epoch"] += 1
            rows = MapDataset(self.pin, ["n"])
            return (default_collate([rows[at]]) for at in torch.randperm(ROWS).tolist())

    with torch.random.fork_rng():
        torch.manual_seed(0)
        fit(lambda *_: Drawing(pin), path, "end")
        assert sorted(row for _, [row] in fit(lambda *_: Drawing(pin), path)) == list(range(ROWS))


def in_order(pin):
    return StatefulLoader(MapDataset(pin, ["n"]), 2)


def streamed(pin):
    return StatefulLoader(Through(iter, IterableDataset(pin, ["n"], batch_size=2)), None)


def drawn(pin, seed):
    return StatefulLoader(MapDataset(pin, ["n"]), 2, sampler=shuffled(seed))


@pytest.mark.parametrize("other", [in_order, streamed])
@pytest.mark.parametrize("kind", [lambda pin, _: Augmenting(pin), drawn])
def test_no_loader_proves_the_place_of_another(pin, path, kind, other):
    before, after = (lambda *_, n=n: [kind(pin, n), other(pin)] for n in range(2))
    assert_refused(before, after, path, 4, "other batches")


def test_nor_does_one_sampler_that_of_another_in_the_same_loader(pin, path):
    def both(seed):
        parts = drawn(pin, seed), in_order(pin)
        return lambda *_: StatefulLoader(Through(lambda: map(list, zip(*parts, strict=True))), None)

    assert_refused(both(0), both(1), path, 4, "other batches")
    assert fit(both(0), path) == fit(both(0))[4:]


@ENDS
@pytest.mark.parametrize("other", [in_order, streamed])
@pytest.mark.parametrize("kind", [Shuffled, Augmenting])
def test_each_of_two_loaders_ends_its_own_pass(pin, path, kind, other, stop, limit):
    assert_resumes(lambda *_: [kind(pin), other(pin)], path, stop, limit_train_batches=limit)


def plain(pin):
    return DataLoader(IterableDataset(pin, ["n"], batch_size=2), None)


def short(pin):
    return StatefulLoader(IterableDataset(pin, ["n"], batch_size=6, shuffle=0), None)


@pytest.mark.parametrize("max_steps", [-1, 99])
@ENDS
@pytest.mark.parametrize("kinds", [(short, streamed), (short, plain), (in_order, plain), (Augmenting, plain)])
def test_no_new_pass_gets_an_old_ones_place_beside_any_loader(pin, path, kinds, stop, limit, max_steps):
    assert_resumes(
        lambda *_: [it(pin) for it in kinds], path, stop, limit_train_batches=limit, max_steps=max_steps
    )


@pytest.mark.parametrize("wrap", [lambda it: it, lambda it: Through(iter, it)])
def test_a_count_does_not_add_to_a_seek_beside_a_plain_loader(pin, path, wrap):
    def make(*place):
        counted = StatefulLoader(wrap(moved(pin, *place, batch_size=2)), None)
        return [counted, DataLoader(moved(pin, *place, batch_size=2, shuffle=1), None)]

    assert_resumes(make, path, 3)


def test_a_stale_seek_is_refused_beside_a_state(pin, path):
    def at(*place):
        return lambda *_: [in_order(pin), moved(pin, *place, batch_size=2)]

    assert_refused(at(0, 0), at(1, 3), path, "end", "skips some")


@pytest.mark.xfail(
    strict=True, raises=hedgerow.InvalidInput, reason="its next passes neither start again nor go on"
)
def test_a_state_that_lacks_its_buffer_resumes_just_before_its_stream_wraps_round(pin, path):
    class Wrapping(Continuing):
        def __iter__(self):
            self.state["read"] = self.state.get("read", 0) % 12
            return super().__iter__()

    assert_resumes(lambda *_: Wrapping(pin), path, 7, limit_train_batches=7)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nine tenths of a pass count as a whole one")
def test_a_place_in_the_first_tenth_shortens_no_epoch(pin, path):
    class Sharded(Counting):
        """Its first shard has one row, and its second all the others."""

        def __iter__(self):
            rows, first = MapDataset(self.pin, ["n"]), self.state.pop("first", 0)
            for at in range(first, ROWS):
                self.state["shard"] = min(at, 1)
                yield default_collate([rows[at]])

        def load_state_dict(self, state):
            self.state = state | {"first": state["shard"]}

    assert_resumes(lambda *_: Sharded(pin), path, "end")


@pytest.mark.xfail(strict=True, raises=hedgerow.InvalidInput, reason="its passes seem to go on from a cursor")
def test_a_loader_that_shuffles_by_a_generator_of_its_own_keeps_no_cursor(pin, path):
    chance = random.Random(0)  # Both runs draw from it, so to the second it is as good as unseeded.

    class Drawing(Counting):
        def __iter__(self):
            self.state["epoch"] += 1
            rows = MapDataset(self.pin, ["n"])
            return (default_collate([rows[at]]) for at in chance.sample(range(ROWS), ROWS))

    fit(lambda *_: Drawing(pin), path, "end")
    assert sorted(row for _, [row] in fit(lambda *_: Drawing(pin), path)) == list(range(ROWS))
