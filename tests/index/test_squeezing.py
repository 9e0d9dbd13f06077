"""Claims and matches come back whole from the forms in which they travel, or are refused."""

import numpy as np
import pytest

from hedgerow.format import segment as segments
from hedgerow.format.claims import (
    Claims,
    Matches,
    claim_addresses,
    divide,
    pack_claims,
    squeeze,
    squeeze_matches,
    unsqueeze,
    unsqueeze_matches,
)
from hedgerow.index.interface import ALL


def random_claims(count, exact=True):
    return Claims(*np.random.default_rng(0).integers(0, 1 << 64, (2, count), np.uint64), exact)


@pytest.mark.parametrize("count", [0, 1, 100, 1 << 16])
@pytest.mark.parametrize("slots", [ALL, 0x00F0000F, 0])
def test_squeezed_ids_keep_all_that_the_index_uses_or_are_refused(slots, count):
    packed = pack_claims(random_claims(count))[0]
    stored = np.frombuffer(packed, segments.CLAIM)
    own = stored[slots >> stored["key"] % 32 & 1 == 1]
    own["detail"] %= 1 << 22
    squeezed = squeeze(None, packed, slots)
    assert unsqueeze(None, squeezed, len(own)) == own.tobytes()
    assert len(squeezed) <= 11.1 * len(own) + 150
    for data in [squeezed + b"\0", *(squeezed[:-cut] for cut in range(1, 15) if squeezed)]:
        with pytest.raises(ValueError, match="malformed"):
            unsqueeze(None, data, len(own))


@pytest.mark.parametrize("slots", [ALL, 0x00F0000F, 0])
def test_squeezed_values_come_back_whole_or_are_refused(slots):
    addresses = np.unique(np.append(np.random.default_rng(0).integers(0, 1 << 33, 5000), np.arange(300)))
    packed = pack_claims(claim_addresses("p", addresses))[0]
    stored = np.frombuffer(packed, segments.CLAIM)
    own = stored[slots >> stored["key"] % 32 & 1 == 1]
    squeezed = squeeze("p", packed, slots)
    assert unsqueeze("p", squeezed, len(own)) == own.tobytes()
    assert len(squeezed) <= 6.5 * len(own)
    for data, count in (squeezed[:-1], len(own) or 1), (squeezed + b"\0", len(own)), (squeezed, len(own) + 1):
        with pytest.raises(ValueError, match="malformed"):
            unsqueeze("p", data, count)


@pytest.mark.parametrize("count", [0, 1, 3000, 200_000])
@pytest.mark.parametrize("exact", [True, False])
def test_matches_find_their_queries_among_divided_claims(exact, count):
    draws, asked, start = np.random.default_rng(count), random_claims(5000, exact), 1000
    squeezed, expected = [], []
    for _, keys, _, places in divide(asked.take(slice(start, None)), bytes(slot % 3 for slot in range(32))):
        own = start + np.frombuffer(places, np.uint16).astype(np.int64)
        assert asked.keys[own].tobytes() == keys
        queries = draws.integers(len(own), size=count)
        bits = draws.integers(1 << 64, size=count, dtype=np.uint64) >> draws.integers(
            64, size=count, dtype=np.uint64
        )
        details = asked.details[own[queries]] if exact else bits
        addresses = draws.integers(1 << 62, size=count) >> draws.integers(62, size=count)
        squeezed.append((squeeze_matches(Matches(queries, details, addresses), exact), start, places))
        expected += zip(own[queries].tolist(), details.tolist(), addresses.tolist(), strict=True)
    found = unsqueeze_matches(squeezed, asked)
    assert sorted(zip(*(it.tolist() for it in found[:3]), strict=True)) == sorted(expected)


def test_neighbouring_rows_take_a_byte_each_and_damage_is_refused():
    asked = random_claims(1000)
    ((*_, places),) = divide(asked, bytes(32))
    squeezed = squeeze_matches(Matches(np.arange(1000), asked.details, (7 << 30) + 4 * np.arange(1000)), True)
    assert len(squeezed) < 1010
    for bad in (
        (squeezed[:-1], 0, places),
        (squeezed + b"\0", 0, places),
        (squeezed, 1, places),
        (squeezed, 0, places[2:]),
    ):
        with pytest.raises(ValueError, match="malformed"):
            unsqueeze_matches([bad], asked)
