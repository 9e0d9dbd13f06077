"""The order of a shuffled scan. It is plain integer arithmetic, and must never change: runs are replayed by it.

The rows are rotated and cut into blocks, and the blocks are permuted. A shard is a stretch of the result. It is
read a buffer at a time, and the rows of each buffer are permuted.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from hedgerow.client.reading.streams import prefetch
from hedgerow.format.claims import I64
from hedgerow.ordering.stream import MIN_BLOCKS, keys_of, noises, permute, power_of_two

_BUFFER_BYTES = 256 << 20
_MAX_BUFFER_ROWS = 1 << 20
_BLOCKS_A_BUFFER = 128
_SHORT_BLOCK = 256
"""Rows in longer blocks are sorted sooner by merging those."""


class Buffer(NamedTuple):
    rows: I64
    """Ascending, for reading."""
    order: I64
    """Indexes into `rows`, for delivery."""


def default_buffer_rows(row_bytes: int) -> int:
    return min(power_of_two(_BUFFER_BYTES // row_bytes), _MAX_BUFFER_ROWS)


def buffers(
    count: int, seed: int, buffer_rows: int, shard: range, skip: int, held_rows: int = 0
) -> Iterator[Buffer]:
    """The buffers of a shard of `count` rows, leaving out the first `skip` rows that they would deliver.

    As many as fit in `held_rows` are given as one, which delivers the same rows in the same order.
    """
    block_rows = min(max(buffer_rows // _BLOCKS_A_BUFFER, 1), power_of_two(count // MIN_BLOCKS))
    blocks = count // block_rows
    rotation = int(keys_of(seed, "rotation")[0]) % max(count, 1)
    step = max(held_rows // buffer_rows, 1) * buffer_rows

    def plan(start: int) -> Buffer:
        stop = min(start + step, shard.stop)
        places = np.arange(start // block_rows, (stop - 1) // block_rows + 1)
        whole = places < blocks
        places[whole] = permute(places[whole], blocks, keys_of(seed, "blocks"))
        rows = (places[:, None] * block_rows + np.arange(block_rows)).reshape(-1)
        rows = rows[start % block_rows :][: stop - start] + rotation
        rows[rows >= count] -= count
        order, full = np.empty_like(rows), len(rows) - len(rows) % buffer_rows
        for first, last in (0, full), (full, len(rows)):
            if size := min(buffer_rows, last - first):
                rows[first:last].reshape(-1, size).sort(kind="stable" if block_rows > _SHORT_BLOCK else None)
                mixed = noises(seed, [f"rows {start + at}" for at in range(first, last, size)], size)
                order[first:last] = (mixed.argsort() + np.arange(first, last, size)[:, None]).reshape(-1)
        if len(rows) > buffer_rows:
            rows, order = _ascending(rows, order)
        return Buffer(rows, order[max(shard.start + skip - start, 0) :])

    return prefetch(plan, shard[skip - skip % buffer_rows :: step] if skip < len(shard) else (), 2)


def _ascending(rows: I64, order: I64) -> Buffer:
    """Sorting each row with its index in its low bits takes a fraction of the time of `argsort`."""
    bits, indexes, places = len(rows).bit_length(), np.arange(len(rows)), np.empty_like(rows)
    tagged = np.sort(rows << bits | indexes)
    places[tagged & (1 << bits) - 1] = indexes
    return Buffer(tagged >> bits, places[order])
