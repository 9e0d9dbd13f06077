"""Scans that choose their rows, or their order, in the client."""

from collections import deque
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import chain, groupby
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.client.reading.filters import Group, Passed, Stretch, positions_in
from hedgerow.client.reading.streams import BATCH_BYTES, BATCH_ROWS, Source, prefetch
from hedgerow.filters.bits import are_narrow
from hedgerow.format import payloads
from hedgerow.format.claims import I64
from hedgerow.format.payloads import LINK
from hedgerow.ordering.stream import MIN_BLOCKS, keys_of, noises, permute, power_of_two
from hedgerow.service import messages
from hedgerow.service.questions import Sift

# ------------------------------------------------------------------------------------------------------------
# The order of a shuffled scan. It is plain integer arithmetic, and must never change: runs are replayed by it.
#
# The rows are rotated and cut into blocks, and the blocks are permuted. A shard is a stretch of the result. It is
# read a buffer at a time, and the rows of each buffer are permuted.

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


# ------------------------------------------------------------------------------------------------------------
# Scans that choose their rows, or their order, in the client.

_SAMPLE_ROWS = 16
_SAMPLE_BYTES = 32 << 20
_JOINED_BYTES = 1 << 30
_TAKES_AT_ONCE = 4
_FEW_ROWS = 16
_FEW_NARROW_ROWS = 1024
_SPARSEST_SIFT = 16


def filtered(source: Source, schema: pa.Schema, groups: Iterable[Group]) -> Iterator[pa.RecordBatch]:
    columns, is_narrow = schema.names, are_narrow(schema)
    few = _FEW_NARROW_ROWS if is_narrow else _FEW_ROWS

    def sift(group: Group) -> pa.Table | I64:
        """The rows, or else their positions."""
        if (
            is_narrow
            and isinstance(group, Stretch)
            and np.count_nonzero(group.passes) * _SPARSEST_SIFT > len(group.passes)
        ):
            request = Sift(source.commit, group.start, np.packbits(group.passes).tobytes(), columns)
            if (table := source.session.exchange(request)[1]) is not None:
                return table
        return positions_in(group)

    sifted = prefetch(sift, groups) if is_narrow else map(sift, groups)
    for is_read, found in groupby(sifted, lambda each: isinstance(each, pa.Table)):
        if is_read:
            yield from chain.from_iterable(map(pa.Table.to_batches, found))
        else:
            yield from source.at((part for it in found for part in _sized(source, columns, it, few)), columns)


def _sized(source: Source, columns: list[str], positions: I64, few: int) -> Iterator[I64]:
    """Divide more than a `few` positions into batches, by the sizes of the first pieces among which they lie."""
    if len(positions) <= few:
        return _split([positions], few)
    start = int(positions[0])
    stop = min(int(positions[-1]) + 1, start + BATCH_ROWS)
    pieces = source.session.call(messages.ListPieces(source.commit, start, stop, columns))
    widest = max(size_bytes // (last - first) for _, first, last, size_bytes in pieces)
    return _split([positions], min(max(BATCH_BYTES // max(widest, 1), 1), BATCH_ROWS))


def shuffled(
    source: Source, columns: list[str], passed: Passed | None, buffers: Iterable[Buffer], step: int
) -> Iterator[pa.RecordBatch]:
    """The rows of each buffer in its order, in batches of `step` rows."""
    asked: deque[Buffer] = deque()

    def groups() -> Iterator[I64]:
        for buffer in buffers:
            asked.append(buffer)
            yield from _split([passed.positions(buffer.rows) if passed else buffer.rows], step)

    held: list[pa.RecordBatch] = []
    for batch in source.at(groups(), columns):
        held.append(batch)
        if sum(map(len, held)) == len(asked[0].rows):
            yield from _reordered(held, asked.popleft().order, step)


def _reordered(held: list[pa.RecordBatch], order: I64, step: int) -> Iterator[pa.RecordBatch]:
    """Empty `held`, and give its rows in this order."""
    table = pa.Table.from_batches(held)
    held.clear()
    if table.nbytes > _JOINED_BYTES:
        return (_canonical(table.slice(index, 1)) for index in order.tolist())
    table = table.combine_chunks()
    return prefetch(lambda part: _canonical(table.take(part)), _split([order], step), _TAKES_AT_ONCE)


def sample_bytes(source: Source, schema: pa.Schema) -> dict[str, int]:
    """The mean size of each column in a few evenly spaced rows. It depends on their values alone.

    The sample ends with the row that takes it to `_SAMPLE_BYTES`. Only columns whose values differ in size are read.
    """
    names, types, count = schema.names, schema.types, min(_SAMPLE_ROWS, source.rows)
    if not count:
        return dict.fromkeys(names, 1)
    sizes = np.repeat([list(map(_null_bytes, types))], count, axis=0)
    varying = [at for at, type in enumerate(types) if values.varies(type)]
    positions = pa.table({"position": source.rows * np.arange(count) // count})
    read = 0
    for table in source.answers(
        messages.Take(source.commit, [names[at] for at in varying]), positions, as_links=True
    ):
        for at in varying:
            if (column := table[names[at]]).null_count < len(column):
                sizes[read : read + len(table), at] = values.row_bytes(column)
        if LINK in table.column_names:  # So a shuffle of other columns needs no source.
            sizes[read : read + len(table), names.index("payload")] += payloads.unread_bytes(table)
        if sizes[: (read := read + len(table))].sum() >= _SAMPLE_BYTES:
            break
    sample = sizes[: sizes.sum(axis=1).cumsum().searchsorted(_SAMPLE_BYTES) + 1]
    return dict(zip(names, np.maximum(sample.sum(axis=0) // len(sample), 1).tolist(), strict=True))


@lru_cache(4096)
def _null_bytes(type: pa.DataType) -> int:
    return int(values.row_bytes(pa.nulls(1, values.bare_type(type)))[0])


def batch_rows(sizes: dict[str, int], columns: list[str]) -> int:
    return min(max(BATCH_BYTES // sum(sizes[name] for name in columns), 1), BATCH_ROWS)


def _split(groups: Iterable[I64], step: int) -> Iterator[I64]:
    return (group[start : start + step] for group in groups for start in range(0, len(group), step))


def _canonical(table: pa.Table) -> pa.RecordBatch:
    return pa.record_batch(list(map(values.canonical, table.columns)), schema=table.schema)
