"""Seeded permutations, of which any part can be worked out alone."""

from hashlib import blake2b

import numpy as np

from hedgerow.format.claims import I64, U64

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
