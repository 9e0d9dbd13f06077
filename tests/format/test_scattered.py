"""The native steps of a scan agree with a dictionary."""

import numpy as np
import pytest

from hedgerow.engine.data.rowset import RowSet
from hedgerow.format import _scattered
from hedgerow.format.claims import Matches


def in_stretches(entries):
    return [tuple(each.T) for each in np.array_split(np.array(entries), 11)]


@pytest.mark.parametrize("seed", range(10))
def test_each_row_gets_its_highest_value_and_that_segments_entry(seed):
    rng = np.random.default_rng(seed)
    rows, *segments = (
        RowSet.of(np.unique(rng.integers(1, 3000, rng.choice([1, 30, 4000])))) for _ in range(9)
    )
    matches, entries, highest = [], [], {}
    for number, segment in rng.permutation(list(enumerate(range(8), 1))).tolist():
        held = segments[segment]
        for query in np.flatnonzero(np.isin(rows.words, held.words)).tolist():
            at = held.words.searchsorted(rows.words[query])
            matches.append((query, int(held.masks[at]), number << 16 | int(held.before[at])))
        for position, row in enumerate(held.addresses.tolist()):
            highest[row] = max(highest.get(row, 0), number << 16 | position)
            entries += [(row, number)] * (number != 7)
    found, addresses = np.array(matches, np.uint64).reshape(-1, 3).T, rows.addresses.tolist()
    stored = np.frombuffer(_scattered.place(rows.masks, rows.before, *found), np.int64)
    assert stored.tolist() == [highest.get(row, 0) for row in addresses]
    picks = _scattered.pick(rows.words, rows.masks, rows.before, in_stretches(entries), stored)
    wanted = [(row, highest.get(row, 0) >> 16) for row in addresses]
    assert [entries[at] if at >= 0 else None for at in np.frombuffer(picks, np.int64)] == [
        None if entry[1] in (0, 7) else entry for entry in wanted
    ]


@pytest.mark.parametrize("seed", range(10))
def test_each_row_gets_its_last_entry_that_is_not_skipped(seed):
    def draw(count):
        return rng.integers(1, 6, count) << 16 | rng.integers(0, 700, count)

    rng = np.random.default_rng(seed)
    rows = RowSet.of(np.unique(draw([1, 30, 3000, 50_000][seed % 4])))
    entries = np.stack([draw(5000), rng.integers(0, 5, 5000) << 13 | rng.integers(0, 4, 5000)], axis=1)
    found, is_skipped = in_stretches(entries), rng.random(5000) < seed % 3 / 3
    last = {row: at for at, row in enumerate(entries[:, 0].tolist()) if not is_skipped[at]}
    picks = _scattered.pick_any(rows.words, rows.masks, rows.before, found, np.flatnonzero(is_skipped))
    assert np.frombuffer(picks, np.int64).tolist() == [last.get(row, -1) for row in rows.addresses.tolist()]
    assert set(np.frombuffer(_scattered.numbers_in(found), np.int64)) == set(entries[:, 1])
    with pytest.raises(ValueError, match="do not fit"):
        _scattered.pick_any(rows.words, rows.masks, rows.before, found, np.array([3, 2]))


def test_a_match_of_no_query_is_refused():
    rows, one = RowSet.of(np.arange(5)), np.ones(1, np.int64)
    with pytest.raises(ValueError, match="do not fit"):
        _scattered.place(rows.masks, rows.before, one, one, one)


@pytest.mark.parametrize("seed", range(5))
def test_matches_move_to_the_twins_of_just_these_holders(seed):
    random = np.random.default_rng(seed)
    numbers = random.integers(1, 9, 500) + (random.integers(0, 4, 500) << 14)  # Many share their low bits.
    holders = np.unique(random.choice(numbers, 3))
    moved = Matches(np.arange(500), np.zeros(500, np.uint64), numbers << 16 | 7).moved(holders, holders + 100)
    (expected,) = np.isin(numbers, holders).nonzero()
    assert moved.queries.tolist() == expected.tolist()
    assert moved.addresses.tolist() == (numbers[expected] + 100 << 16 | 7).tolist()
