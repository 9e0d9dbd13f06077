"""Scans that choose their rows, or their order, in the client."""

from collections import deque
from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.client import shuffle
from hedgerow.client.filters import Filter, Passed
from hedgerow.client.streams import BATCH_BYTES, BATCH_ROWS, Source, prefetch
from hedgerow.format.claims import I64
from hedgerow.service import messages

_SAMPLE_ROWS = 16
_SAMPLE_BYTES = 32 << 20
_JOINED_BYTES = 1 << 30
_TAKES_AT_ONCE = 4


def filtered(source: Source, columns: list[str], filter: Filter) -> Iterator[pa.RecordBatch]:
    """All the rows that pass, as they are found."""
    step = batch_rows(sample_bytes(source, columns), columns)
    yield from source.at(_split(filter.positions(source), step), columns)


def passed_between(
    source: Source, columns: list[str], passed: Passed, rows: range
) -> Iterator[pa.RecordBatch]:
    step = batch_rows(sample_bytes(source, columns), columns)
    groups = (np.arange(start, min(start + step, rows.stop)) for start in rows[::step])
    yield from source.at(map(passed.positions, groups), columns)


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


def sample_bytes(source: Source, columns: list[str]) -> dict[str, int]:
    """The mean size of each column in a few evenly spaced rows. It depends on their values alone."""
    totals = dict.fromkeys(columns, 0)
    count = 0
    while count < min(_SAMPLE_ROWS, source.rows) and sum(totals.values()) < _SAMPLE_BYTES:
        position = source.rows * count // min(_SAMPLE_ROWS, source.rows)
        row = source.session.fetch(messages.Take(source.commit, columns), pa.table({"position": [position]}))
        for name, column in zip(columns, row.columns, strict=True):
            totals[name] += int(values.row_bytes(column)[0])
        count += 1
    return {name: max(total // max(count, 1), 1) for name, total in totals.items()}


def batch_rows(sizes: dict[str, int], columns: list[str]) -> int:
    return min(max(BATCH_BYTES // sum(sizes[name] for name in columns), 1), BATCH_ROWS)


def _split(groups: Iterable[I64], step: int) -> Iterator[I64]:
    return (group[start : start + step] for group in groups for start in range(0, len(group), step))


def _canonical(table: pa.Table) -> pa.RecordBatch:
    return pa.record_batch(list(map(values.canonical, table.columns)), schema=table.schema)
