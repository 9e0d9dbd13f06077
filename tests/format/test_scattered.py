"""The native steps of a scan agree with a dictionary."""

import numpy as np
import pytest

from hedgerow.engine.data.rowset import RowSet
from hedgerow.format import _scattered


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
    picks = _scattered.pick(rows.words, rows.masks, rows.before, stored, *np.array(entries).T)
    wanted = [(row, highest.get(row, 0) >> 16) for row in addresses]
    assert [entries[at] if at >= 0 else None for at in np.frombuffer(picks, np.int64)] == [
        None if entry[1] in (0, 7) else entry for entry in wanted
    ]


def test_a_match_of_no_query_is_refused():
    rows, one = RowSet.of(np.arange(5)), np.ones(1, np.int64)
    with pytest.raises(ValueError, match="do not fit"):
        _scattered.place(rows.masks, rows.before, one, one, one)
