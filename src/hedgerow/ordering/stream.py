"""Seeded permutations, and the stream into which they mix the rows of several sources."""

from collections.abc import Iterator
from hashlib import blake2b
from itertools import accumulate

import numpy as np

from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64, U64

# ------------------------------------------------------------------------------------------------------------
# The rows of several sources, mixed into one stream.


class Stream:
    """Each source has so many rows, and gives its share of the stream, repeating them if it must.

    A row is known by its position among those of all the sources, laid end to end.
    """

    def __init__(self, counts: list[int], shares: list[int]) -> None:
        self._counts, self.shares = counts, shares
        self._firsts = [0, *accumulate(counts)]
        self.length = sum(shares)
        if self.length >= 1 << 62:
            raise InvalidInput("the weights are so unequal that an epoch would never end")

    def between(self, seed: int | None, start: int, stop: int) -> I64:
        """The rows of a stretch of the stream, ascending."""
        return np.concatenate(list(self.by_source(seed, start, stop)))

    def by_source(self, seed: int | None, start: int, stop: int) -> Iterator[I64]:
        """The same, a source at a time."""
        left = self.length
        for source, (count, share) in enumerate(zip(self._counts, self.shares, strict=True)):
            low, high = start * share // left, stop * share // left
            start, stop, left = start - low, stop - high, left - share
            own_seed = None if seed is None else seed + (source << 128)
            yield np.sort(_cycled(count, own_seed, low, high)) + self._firsts[source]

    def may_repeat_within(self, rows: int) -> bool:
        """Whether a stretch this long may hold a row twice. Rounding adds up to a row for each source."""
        return any(
            min(share, share * rows // self.length + len(self.shares)) > count
            for count, share in zip(self._counts, self.shares, strict=True)
            if count
        )

    def divide(self, rows: I64) -> list[tuple[int, I64]]:
        """Ascending rows as positions in each source that has any."""
        parts = np.split(rows, rows.searchsorted(self._firsts[1:-1]))
        return [(source, part - self._firsts[source]) for source, part in enumerate(parts) if len(part)]


def _cycled(count: int, seed: int | None, start: int, stop: int) -> I64:
    """A stretch of a source's shuffled rows, repeated without end."""
    rounds, rest = divmod(stop - start, count)
    start %= count
    spans = (start, min(start + rest, count)), (0, start + rest - count)
    parts = [
        np.arange(low, high) if seed is None else stratified(count, seed, low, high)
        for low, high in spans
        if low < high
    ]
    return np.concatenate([np.arange(rounds * count) % count, *parts])


# ------------------------------------------------------------------------------------------------------------
# Seeded permutations, of which any part can be worked out alone.

MIN_BLOCKS = 1024
_ROUNDS = 6
_TABLE_NUMBERS = 1024
_STRATA = 256
_GOLDEN_RATIO = np.uint64(0x9E3779B97F4A7C15)
_MOST_STRATUM_BLOCK_ROWS = 64


def stratified(count: int, seed: int, start: int, stop: int) -> I64:
    """Part of another permutation of blocks, in which each turn takes one block from every stratum of the rows.

    A turn goes round by golden steps, so any long stretch is a fair sample, even of rows that are sorted.
    """
    block_rows = min(_MOST_STRATUM_BLOCK_ROWS, power_of_two(count // MIN_BLOCKS))
    blocks = count // block_rows
    strata = min(_STRATA, blocks)
    sizes = blocks // strata + (np.arange(strata) < blocks % strata)
    order = np.argsort(np.arange(strata, dtype=np.uint64) * _GOLDEN_RATIO)
    firsts = np.empty(strata, np.int64)
    firsts[order] = np.cumsum(sizes[order]) - sizes[order]
    shifts = (noise(seed, "shifts", strata) >> np.uint64(2)).view(np.int64)
    places = np.arange(start // block_rows, (stop - 1) // block_rows + 1)
    turns, stratum = np.divmod(places, strata)
    for size in {int(sizes[0]), int(sizes[-1])}:
        at = (sizes[stratum] == size) & (turns < size)
        within = permute(turns[at], size, keys_of(seed, "turns")) + shifts[stratum[at]]
        places[at] = firsts[stratum[at]] + within % size
    rows: I64 = (places[:, None] * block_rows + np.arange(block_rows)).reshape(-1)
    return (rows[start % block_rows :][: stop - start] + int(keys_of(seed, "rotation")[0]) % count) % count


def noise(seed: int, purpose: str, count: int) -> U64:
    """Distinct numbers that look random."""
    return noises(seed, [purpose], count).reshape(-1)


def noises(seed: int, purposes: list[str], count: int) -> U64:
    """A row of `noise` for each purpose."""
    firsts = np.array([keys_of(seed, purpose)[0] for purpose in purposes])
    return _mix(np.arange(count, dtype=np.uint64) + firsts[:, None])


def power_of_two(at_most: int) -> int:
    return 1 << max(at_most.bit_length() - 1, 0)


def keys_of(seed: int, purpose: str) -> U64:
    return np.frombuffer(blake2b(f"{seed} {purpose}".encode(), digest_size=8 * _ROUNDS).digest(), "<u8")


def _mix(words: U64) -> U64:
    """SplitMix64's finaliser. It is a bijection, so sorting by it meets no ties."""
    words = (words ^ words >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    words = (words ^ words >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return words ^ words >> np.uint64(31)


def permute(numbers: I64, count: int, keys: U64) -> I64:
    """Map numbers below `count` through a Feistel network, again and again until they are below it too."""
    bits = np.uint64(max((count.bit_length() + 1) // 2, 4))
    domain = 1 << 2 * int(bits)
    # Few numbers go round many times, and a table makes each round one step.
    table = _feistel(np.arange(domain, dtype=np.uint64), bits, keys) if domain <= _TABLE_NUMBERS else None
    mapped = numbers.astype(np.uint64)
    todo = np.arange(len(mapped))
    while len(todo):
        mapped[todo] = _feistel(mapped[todo], bits, keys) if table is None else table[mapped[todo]]
        todo = todo[mapped[todo] >= count]
    return mapped.view(np.int64)


def _feistel(numbers: U64, bits: np.uint64, keys: U64) -> U64:
    mask = (np.uint64(1) << bits) - np.uint64(1)
    left, right = numbers >> bits, numbers & mask
    for key in keys:
        left, right = right, left ^ _mix(right + key) & mask
    mapped: U64 = left << bits | right
    return mapped
