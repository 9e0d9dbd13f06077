"""Words that crowd one cache line of a table are all found, whether they got heads of their own or not."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from hedgerow.format.claims import POSITION_BITS, Claims, pack_claims
from hedgerow.index.chain import Link, Sources
from hedgerow.index.table import Arrival, Memtable, Room


def found(filled, claims):
    matches = Sources([(Link(filled, 1), filled.slots)]).probe(claims)
    return sorted(np.frombuffer(matches, np.int64).reshape(-1, 3).tolist())


@pytest.mark.parametrize("seed", range(6))
def test_a_crowded_table_misses_no_rival_while_it_grows(seed):
    """Among so many words of one line, some have equal filters too."""
    draws = np.random.default_rng(seed)
    table = Memtable(1, room=Room([16, 1 << 10, 1 << 14][seed % 3], 1024))
    keys, bits = draws.integers(1 << 64, size=2000, dtype=np.uint64), np.zeros((0, 2000), np.uint64)
    with ThreadPoolExecutor(1) as thread:
        for _ in range(40):
            words = draws.choice(len(keys), draws.choice([1, 3, 500]), replace=False)
            claims = Claims(keys[words], 1 << draws.integers(8, size=len(words), dtype=np.uint64), False)
            arrivals = [Arrival(pack_claims(claims)[0], False)]
            inserted = thread.submit(table.insert, arrivals)
            rivals = np.argwhere(bits[:, words] & claims.details).tolist()
            met = [[(address >> POSITION_BITS) - 1, query] for query, _, address in found(table, claims)]
            assert sorted(met) == rivals
            assert inserted.result() == [(len(words), not rivals)]
            table.count_in(arrivals, inserted.result())
            bits = np.pad(bits, [(0, 1), (0, 0)])
            bits[-1, words] = claims.details
