"""Finding rows among matches with twins gives what finding them among all the twins' own matches does."""

import asyncio

import numpy as np
import pytest

from hedgerow.engine.cells import lookup
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.graph.version import Version
from hedgerow.format import masks
from hedgerow.format.claims import POSITION_BITS, Matches
from hedgerow.format.pack import Base, Manifest
from hedgerow.format.states import LIVE, MASKED

SIZE = 6


@pytest.mark.parametrize("seed", range(60))
def test_each_row_is_found_in_the_twin_that_holds_it(seed):
    random, states, cuts, pairs, expected = np.random.default_rng(seed), {}, {}, [], []
    holders = np.arange(1, 5)
    for holder in holders.tolist():
        family = [holder, *range(10 * holder, 10 * holder + random.integers(3))]
        pairs += [(holder, twin) for twin in family[1:]]
        # Each position is held by one of the family, or by none.
        owners = random.choice([0, *family], SIZE if random.random() < 0.3 else 1) * np.ones(SIZE, np.int64)
        expected += np.where(owners, owners << POSITION_BITS | np.arange(SIZE), 0).tolist()
        for number in set(owners.tolist()) - {0}:
            count = int((held := owners == number).sum())
            states[number] = LIVE | count | MASKED * (count < SIZE)
            if count < SIZE:
                cuts[number] = masks.encode(masks.cuts_of(held))
    addresses = (holders[:, None] << POSITION_BITS | np.arange(SIZE)).ravel()
    twins = np.array(pairs * (1 + seed % 2), np.int64).reshape(-1, 2).T
    matches = Matches(np.arange(len(addresses)), np.zeros(len(addresses), np.uint64), addresses, twins)
    version = Version(Commits(None, 1 << 20), Manifest(states=states, masks=cuts), Base(), Base())
    assert asyncio.run(lookup.find_rows(version, matches, len(addresses))).tolist() == expected
