"""The order of a shuffled scan. It is plain integer arithmetic, and must never change: runs are replayed by it.

The rows are rotated and cut into blocks, and the blocks are permuted. A shard is a stretch of the result. It is
read a buffer at a time, and the rows of each buffer are permuted.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from hedgerow.client.streams import prefetch
from hedgerow.format.claims import I64
from hedgerow.ordering.permutations import MIN_BLOCKS, keys_of, noise, permute, power_of_two

_BUFFER_BYTES = 256 << 20
_MAX_BUFFER_ROWS = 1 << 20
_BLOCKS_A_BUFFER = 128


class Buffer(NamedTuple):
    rows: I64
    """Ascending, for reading."""
    order: I64
    """Indexes into `rows`, for delivery."""


def default_buffer_rows(row_bytes: int) -> int:
    return min(power_of_two(_BUFFER_BYTES // row_bytes), _MAX_BUFFER_ROWS)


def buffers(count: int, seed: int, buffer_rows: int, shard: range, skip: int) -> Iterator[Buffer]:
    """The buffers of a shard of `count` rows, leaving out the first `skip` rows that they would deliver."""
    block_rows = min(max(buffer_rows // _BLOCKS_A_BUFFER, 1), power_of_two(count // MIN_BLOCKS))
    blocks = count // block_rows
    rotation = int(keys_of(seed, "rotation")[0]) % max(count, 1)

    def plan(start: int) -> Buffer:
        stop = min(start + buffer_rows, shard.stop)
        places = np.arange(start // block_rows, (stop - 1) // block_rows + 1)
        whole = places < blocks
        places[whole] = permute(places[whole], blocks, keys_of(seed, "blocks"))
        rows = (places[:, None] * block_rows + np.arange(block_rows)).reshape(-1)
        rows = rows[start % block_rows :][: stop - start] + rotation
        rows[rows >= count] -= count
        rows.sort(kind="stable")
        order = np.argsort(noise(seed, f"rows {start}", len(rows)))
        return Buffer(rows, order[max(shard.start + skip - start, 0) :])

    return prefetch(plan, shard[skip - skip % buffer_rows :: buffer_rows] if skip < len(shard) else (), 2)
