"""Scans that choose their rows, or their order, in the client."""

from collections import deque
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import chain, groupby

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.client.reading import shuffle
from hedgerow.client.reading.filters import Group, Passed, Stretch, positions_in
from hedgerow.client.reading.streams import BATCH_BYTES, BATCH_ROWS, Source, prefetch
from hedgerow.filters.bits import are_narrow
from hedgerow.format import links
from hedgerow.format.claims import I64
from hedgerow.format.links import LINK
from hedgerow.service import messages
from hedgerow.service.questions import Sift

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
    source: Source, columns: list[str], passed: Passed | None, buffers: Iterable[shuffle.Buffer], step: int
) -> Iterator[pa.RecordBatch]:
    """The rows of each buffer in its order, in batches of `step` rows."""
    asked: deque[shuffle.Buffer] = deque()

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
            sizes[read : read + len(table), names.index("payload")] += links.unread_bytes(table)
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
