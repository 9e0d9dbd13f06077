"""A snapshot as a Polars `LazyFrame`.

Polars evaluates a query's filter itself, since Arrow would order NaN otherwise. Only rows that pass are read whole.
"""

from collections.abc import Iterator

import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
from polars.io.plugins import register_io_source

from hedgerow.client.reading import scans
from hedgerow.client.reading.dialects import POLARS
from hedgerow.client.reading.filters import Stretch
from hedgerow.client.reading.readable import Snapshot
from hedgerow.filters.bits import SPAN_ROWS

_ID = pl.col("id")


def lazy_frame(snapshot: Snapshot) -> pl.LazyFrame:
    def frames(
        columns: list[str] | None, predicate: pl.Expr | None, limit: int | None, _: int | None
    ) -> Iterator[pl.DataFrame]:
        names = snapshot.schema.names if columns is None else columns or ["id"]
        return _read(snapshot, names, predicate, limit)

    return register_io_source(frames, schema=_frame(snapshot.take([])).schema, is_pure=True)


def _frame(rows: pa.RecordBatch | pa.Table) -> pl.DataFrame:
    return pl.DataFrame(POLARS.table(rows, rows.column_names))


def _read(
    snapshot: Snapshot, names: list[str], predicate: pl.Expr | None, limit: int | None
) -> Iterator[pl.DataFrame]:
    """`limit` counts rows before the filter."""
    source, stop = snapshot._source, snapshot.count() if limit is None else min(limit, snapshot.count())
    if predicate is None:
        return map(_frame, source.between(0, stop, names))
    tested = list(dict.fromkeys(predicate.meta.root_names())) or ["id"]
    if limit is None and (ids := _possible_ids(predicate)) is not None:
        batches = snapshot.scan(list(dict.fromkeys(names + tested)), where=pc.field("id").isin(ids))
    elif set(names) <= set(tested):
        batches = source.between(0, stop, tested)
    else:
        stretches = _stretches(source.between(0, stop, tested), predicate)
        return map(_frame, scans.filtered(source, snapshot._select(names), stretches))
    return (_frame(batch).filter(predicate).select(map(pl.selectors.by_name, names)) for batch in batches)


def _stretches(batches: Iterator[pa.RecordBatch], predicate: pl.Expr) -> Iterator[Stretch]:
    start = 0
    for batch in batches:
        passes = _frame(batch).with_columns(predicate.alias("\t"))["\t"].fill_null(False).to_numpy()
        yield from (Stretch(start + at, passes[at:][:SPAN_ROWS]) for at in range(0, len(passes), SPAN_ROWS))
        start += len(passes)


def _possible_ids(predicate: pl.Expr) -> pa.Array | None:
    """Ids among which are those of all the rows that pass. An operation is known by building it again."""
    if len(operands := predicate.meta.pop()) != 2:
        return None
    is_same = predicate.meta.eq
    for one, other in operands, operands[::-1]:
        if is_same(one & other) or is_same(one | other):
            listed = [ids for ids in map(_possible_ids, operands) if ids is not None]
            if is_same(one & other):
                return min(listed, key=len, default=None)
            return pa.concat_arrays(listed) if len(listed) == 2 else None
        tests = one == other, other == one, one.is_in(other)
        if one.meta.eq(_ID) and not other.meta.root_names() and any(map(is_same, tests)):
            values = pl.select(other).to_series()
            values = values.explode() if values.dtype.is_nested() else values
            return values.to_arrow().cast(pa.string()) if values.dtype == pl.String else None
    return None
