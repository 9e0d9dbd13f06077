"""The order of a shuffled scan. It is plain integer arithmetic, and must never change: runs are replayed by it.

The rows are rotated and cut into blocks, and the blocks are permuted. A shard is a stretch of the result. It is
read a buffer at a time, and the rows of each buffer are permuted.
"""

from collections.abc import Iterator
from hashlib import blake2b
from typing import NamedTuple

import numpy as np

from hedgerow.client.streams import prefetch
from hedgerow.format.claims import I64, U64

_BUFFER_BYTES = 256 << 20
_MAX_BUFFER_ROWS = 1 << 20
_BLOCKS_A_BUFFER = 128
_MIN_BLOCKS = 1024
_ROUNDS = 6
_STRATA = 256
_GOLDEN_RATIO = np.uint64(0x9E3779B97F4A7C15)
_MOST_STRATUM_BLOCK_ROWS = 64


class Buffer(NamedTuple):
    rows: I64
    """Ascending, for reading."""
    order: I64
    """Indexes into `rows`, for delivery."""


def default_buffer_rows(row_bytes: int) -> int:
    return min(_power_of_two(_BUFFER_BYTES // row_bytes), _MAX_BUFFER_ROWS)


def buffers(count: int, seed: int, buffer_rows: int, shard: range, skip: int) -> Iterator[Buffer]:
    """The buffers of a shard of `count` rows, leaving out the first `skip` rows that they would deliver."""
    block_rows = min(max(buffer_rows // _BLOCKS_A_BUFFER, 1), _power_of_two(count // _MIN_BLOCKS))
    blocks = count // block_rows
    rotation = int(_keys(seed, "rotation")[0]) % max(count, 1)

    def plan(start: int) -> Buffer:
        stop = min(start + buffer_rows, shard.stop)
        places = np.arange(start // block_rows, (stop - 1) // block_rows + 1)
        whole = places < blocks
        places[whole] = _permute(places[whole], blocks, _keys(seed, "blocks"))
        rows = (places[:, None] * block_rows + np.arange(block_rows)).reshape(-1)
        rows = rows[start % block_rows :][: stop - start] + rotation
        rows[rows >= count] -= count
        rows.sort(kind="stable")
        order = np.argsort(noise(seed, f"rows {start}", len(rows)))
        return Buffer(rows, order[max(shard.start + skip - start, 0) :])

    return prefetch(plan, shard[skip - skip % buffer_rows :: buffer_rows] if skip < len(shard) else (), 2)


def stratified(count: int, seed: int, start: int, stop: int) -> I64:
    """Part of another permutation of blocks, in which each turn takes one block from every stratum of the rows.

    A turn goes round by golden steps, so any long stretch is a fair sample, even of rows that are sorted.
    """
    block_rows = min(_MOST_STRATUM_BLOCK_ROWS, _power_of_two(count // _MIN_BLOCKS))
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
        within = _permute(turns[at], size, _keys(seed, "turns")) + shifts[stratum[at]]
        places[at] = firsts[stratum[at]] + within % size
    rows: I64 = (places[:, None] * block_rows + np.arange(block_rows)).reshape(-1)
    return (rows[start % block_rows :][: stop - start] + int(_keys(seed, "rotation")[0]) % count) % count


def noise(seed: int, purpose: str, count: int) -> U64:
    """Distinct numbers that look random."""
    return _mix(np.arange(count, dtype=np.uint64) + _keys(seed, purpose)[0])


def _power_of_two(at_most: int) -> int:
    return 1 << max(at_most.bit_length() - 1, 0)


def _keys(seed: int, purpose: str) -> U64:
    return np.frombuffer(blake2b(f"{seed} {purpose}".encode(), digest_size=8 * _ROUNDS).digest(), "<u8")


def _mix(words: U64) -> U64:
    """SplitMix64's finaliser. It is a bijection, so sorting by it meets no ties."""
    words = (words ^ words >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    words = (words ^ words >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return words ^ words >> np.uint64(31)


def _permute(numbers: I64, count: int, keys: U64) -> I64:
    """Map numbers below `count` through a Feistel network, again and again until they are below it too."""
    bits = np.uint64(max((count.bit_length() + 1) // 2, 4))
    mask = (np.uint64(1) << bits) - np.uint64(1)
    mapped = numbers.astype(np.uint64)
    todo = np.arange(len(mapped))
    while len(todo):
        left, right = mapped[todo] >> bits, mapped[todo] & mask
        for key in keys:
            left, right = right, left ^ _mix(right + key) & mask
        mapped[todo] = left << bits | right
        todo = todo[mapped[todo] >= count]
    return mapped.view(np.int64)
