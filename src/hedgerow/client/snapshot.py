"""`Snapshot`: reading the content of one commit."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import chain, islice
from numbers import Integral
from typing import TYPE_CHECKING, Any

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api import limits
from hedgerow.api.limits import is_key_column, key_column
from hedgerow.client import lineage
from hedgerow.client.reading import filters, notebook, questions, scans, streams
from hedgerow.client.reading.scans import buffers, default_buffer_rows
from hedgerow.client.reading.streams import Source
from hedgerow.client.session import Session
from hedgerow.client.tables import id_table
from hedgerow.errors import InvalidInput, NotFound
from hedgerow.filters import Where, as_bytes, frozen, parse
from hedgerow.filters.bits import are_narrow
from hedgerow.service import messages
from hedgerow.util.caching import cached_property

if TYPE_CHECKING:
    import polars
    import pyarrow.dataset


@dataclass(frozen=True)
class Snapshot:
    """An immutable view of one commit. It works from many threads, after a fork, and pickled."""

    session: Session = field(repr=False, compare=False)
    id: str

    @classmethod
    def at(cls, session: Session, ref: str) -> Snapshot:
        description = session.call(messages.Describe(ref))
        snapshot = cls(session, description.id)
        vars(snapshot)["_description"] = description
        return snapshot

    @cached_property
    def schema(self) -> pa.Schema:
        return pa.ipc.read_schema(pa.py_buffer(self._description.schema))

    def keys(self) -> dict[str, int]:
        """How many rows have a revision of each "producer/key"."""
        return dict(self._description.counts)

    def count(self, column: str | None = None, *, where: Where | None = None) -> int:
        """The rows, those that have a revision of "producer/key", or those that pass a filter."""
        if where is not None:
            if column is not None:
                raise InvalidInput("count takes a column or a filter, not both")
            return self._passed(where).count()
        if isinstance(column, str) and is_key_column(column):
            return self._description.counts.get(column, 0)
        self._select(None if column is None else [column])
        return self._description.rows

    def scan(
        self,
        columns: Sequence[str] | None = None,
        shard: tuple[int, int] | None = None,
        *,
        where: Where | None = None,
        shuffle: int | None = None,
        buffer_rows: int | None = None,
        start: int = 0,
    ) -> pa.RecordBatchReader:
        """Stream the rows. The same arguments always give the same bytes.

        `where` keeps the rows for which a filter, as text or an Arrow expression, is true. `shuffle` is a seed; it
        mixes blocks from all over the commit in a buffer of `buffer_rows`, by default about 256 MB. `shard=(i, n)` then
        gives one of n parts that differ by a row at most, and `start` leaves out that many of its first rows.

        In `where`, the store evaluates these of Arrow's functions: comparisons, logic, `isin`, tests for null
        and NaN, arithmetic, `abs`, `floor`, `ceil`, casts, the common ones for text and patterns, and `year`
        to `hour`. Any other is evaluated by each reader, and is refused in a subset.
        """
        schema = self._select(columns)
        names, start = schema.names, whole_number("start", start, 0)
        seed = None if shuffle is None else whole_number("shuffle, a seed,", shuffle, 0)
        if buffer_rows is not None:
            buffer_rows = whole_number("buffer_rows", buffer_rows, 1)
        index, count = _shard(shard)
        passed = None if where is None else self._passed(where)

        def batches() -> Iterator[pa.RecordBatch]:
            source = self._source
            if passed and count == 1 and seed is None and not start:
                return scans.filtered(source, schema, passed.groups(None))
            total = passed.count() if passed else source.rows
            rows = range(total * index // count, total * (index + 1) // count)
            if seed is not None:
                size = buffer_rows or default_buffer_rows(sum(self._sizes.values()))
                held = buffer_rows or default_buffer_rows(sum(self._sizes[name] for name in names))
                planned = buffers(total, seed, size, rows, start, held)
                found = scans.shuffled(source, names, passed, planned, scans.batch_rows(self._sizes, names))
            elif passed:
                found = scans.filtered(source, schema, passed.groups(rows[start:]))
            else:
                found = source.between(rows.start + start, rows.stop, names)
            return streams.counted(found, len(rows[start:]))

        return streams.reader(schema, batches())

    def get(self, ids: Any, columns: Sequence[str] | None = None) -> pa.Table:
        """The rows of these ids, in the order asked."""
        request = messages.Get(self.id, self._select(columns).names)
        return self._source.look_up(request, id_table(ids))

    def take(
        self, positions: Any, columns: Sequence[str] | None = None, *, where: Where | None = None
    ) -> pa.Table:
        """The rows at these positions of `scan(where=where)`, in the order asked."""
        schema, total = self._select(columns), self.count(where=where)
        try:
            wanted = np.asarray(positions)
        except ValueError:  # Lists of different lengths.
            wanted = np.asarray(None)
        if wanted.shape == (0,):
            return pa.Table.from_batches([], schema)
        if wanted.ndim != 1 or wanted.dtype.kind not in "iu" or not 0 <= wanted.min() <= wanted.max() < total:
            raise InvalidInput(f"positions must be a list of whole numbers below {total:,}")
        wanted = wanted.astype(np.int64)
        asked = pa.table({"position": wanted if where is None else self._passed(where).positions(wanted)})
        return self._source.look_up(messages.Take(self.id, schema.names), asked)

    def head(
        self, rows: int = 10, columns: Sequence[str] | None = None, *, where: Where | None = None
    ) -> pa.Table:
        """The first rows, or the first that pass a filter. It looks no further than it must."""
        rows = min(whole_number("rows", rows, 0), self.count())
        if where is None:
            return self.take(np.arange(rows), columns)
        groups = map(filters.positions_in, self._passed(where).groups(None))
        return self.take(list(islice(chain.from_iterable(groups), rows)), columns)

    def to_dataset(self, *, dictionaries: bool = False) -> pyarrow.dataset.Dataset:
        """An Arrow dataset for DuckDB. Each query reads only the columns and rows that it needs.

        DuckDB passes comparisons with constants and `in` lists to the store. For `like` or a join, it reads
        the query's columns for every row.

        With `dictionaries`, columns of text other than `id` are Arrow dictionaries. DuckDB sees the same text, and
        groups by a column with few distinct values in a quarter of the time. It is off by default, since pyarrow
        and pandas would show other types: turn it on for DuckDB. `journal/filters-that-skip.md` has the figures.

        SQL ignores case, so the dataset numbers names that differ only in case: `"Speaker#1"` and
        `"speaker#2"`.

        DuckDB gets float16 as float32, and Polars gets an interval as bytes. Both get a decimal of over 38
        digits as text.

        pyarrow's `sort_by`, `join` and `write_dataset` refuse the dataset, which has no files. Give them
        `to_table()` or a scan.

        A query is refused if it reads a time that its engine would change: for DuckDB, a span with
        nanoseconds or a date that it takes for infinity, and for Polars, more seconds than fit as
        milliseconds.
        """
        from hedgerow.client.reading.dataset import Dataset, shown_schema

        return Dataset(self, shown_schema(self, dictionaries))

    def to_polars(self) -> polars.LazyFrame:
        """A `LazyFrame`. Each query reads only the columns and rows that it needs."""
        from hedgerow.client.reading.to_polars import lazy_frame

        return lazy_frame(self)

    def missing(self, producer: str, key: str, ids: Any = None) -> pa.RecordBatchReader:
        """The ids, of all rows or of those given, that have no revision of a key."""
        if ids is not None:
            request, asked = messages.MissingAmong(self.id, producer, key), id_table(ids)
            step = limits.MAX_READ_ROWS
            parts = (asked.slice(start, step) for start in range(0, max(len(asked), 1), step))
            return pa.concat_tables(self.session.fetch(request, part) for part in parts).to_reader()
        count = self.count() - self.count(_checked_column(producer, key))
        return streams.reader(
            self._select(["id"]), streams.counted(self._source.missing(producer, key, count), count)
        )

    def stale(self, producer: str, key: str) -> pa.RecordBatchReader:
        """The ids whose value of a key `enrich` computed from inputs that have changed since."""
        _checked_column(producer, key)
        pages = questions.stale_pages(self.session, self.id, producer, [key], with_ids=True)
        batches = (batch for _, rows in pages for batch in rows.select(["id"]).to_batches() if len(batch))
        return streams.reader(self._select(["id"]), batches)

    def stale_counts(self) -> dict[str, int]:
        """How many stale values there are of each "producer/key" that has any."""
        return questions.stale_counts(self.session, self.id, self.keys())

    def lineage(self) -> dict[str, Any]:
        """How it was made, undone work included: its `imports`, `producers` and `filters`, and `is_complete`.

        `imports`: Each has a `source`: a path as `import` was given it, or `None` for `import_rows`. A URL
        loses its user, password and query.

        `producers`: By name: its `keys`, and the `inputs`, `function` and `messages` of `enrich`. Several
        functions are joined by commas.

        `filters`: The text of each subset on its way, in order, up to 4,096 characters.

        `is_complete`: False if some work was not recorded: that of a release or client before 0.9.0, or
        behind a `copy`.
        """
        return lineage.read(self.session, self.id)

    def __len__(self) -> int:
        return self.count()

    def __bool__(self) -> bool:
        """Even an empty snapshot is one."""
        return True

    def _repr_html_(self) -> str:
        narrow = [each.name for each in islice(self.schema, notebook.MOST_COLUMNS) if are_narrow([each])]
        first = self.head(notebook.FIRST_ROWS, narrow)
        clips = []
        if "payload" in self._names and len(first):
            clips = notebook.players_as_html(self._source, self.schema, self.head(len(first), ["id"]))
        return notebook.as_html(self.id, self.count(), self.schema, self.keys(), first, clips)

    def __arrow_c_schema__(self) -> Any:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any:
        """A fresh scan of everything, for any library that reads Arrow streams."""
        return self.scan().__arrow_c_stream__(requested_schema)

    def digest(self) -> str:
        """A hash of a full scan's contents and order."""
        hasher = values.Hasher(self.schema)
        for batch in self.scan():
            hasher.update(batch)
        return hasher.hexdigest()

    @cached_property
    def _description(self) -> messages.Description:
        return self.session.call(messages.Describe(self.id))

    @cached_property
    def _names(self) -> frozenset[str]:
        return frozenset(self.schema.names)

    @cached_property
    def _source(self) -> Source:
        return Source(self.session, self.id, self._description.rows)

    @cached_property
    def _sizes(self) -> dict[str, int]:
        return scans.sample_bytes(self._source, self.schema)

    def _passed(self, where: Where) -> filters.Passed:
        """The latest filter's rows are remembered, and travel with the snapshot to loader workers."""
        latest, passed = vars(self).get("_latest_passed", (None, None))
        if not (said := as_bytes(where)) or said != latest:
            passed = filters.passed(self._source, parse(frozen(where)), self.schema)
            vars(self)["_latest_passed"] = said, passed
        assert isinstance(passed, filters.Passed)
        return passed

    def _select(self, columns: Sequence[str] | None) -> pa.Schema:
        if columns is None:
            return self.schema
        names = list(columns) if isinstance(columns, Iterable) and not isinstance(columns, str) else []
        if not names or not all(isinstance(name, str) for name in names) or len(set(names)) < len(names):
            raise InvalidInput(f"columns must be a list of distinct names, not {columns!r:.200}")
        for name in names:
            if name not in self._names:
                raise NotFound(f"there is no column {name!r}")
        return pa.schema([self.schema.field(name) for name in names])


def whole_number(what: str, value: object, least: int) -> int:
    if isinstance(value, bool) or not isinstance(value, Integral) or int(value) < least:
        raise InvalidInput(f"{what} must be a whole number of at least {least}, not {value!r:.80}")
    return int(value)


def _shard(shard: tuple[int, int] | None) -> tuple[int, int]:
    match shard:
        case None:
            return 0, 1
        case (int() | np.integer() as index, int() | np.integer() as count) if 0 <= index < count:
            return int(index), int(count)
    raise InvalidInput(f"shard must be (i, n) with 0 <= i < n, not {shard!r}")


def _checked_column(producer: str, key: str) -> str:
    if not (isinstance(producer, str) and isinstance(key, str)):
        raise InvalidInput(f"a producer and a key are text, not {producer!r:.80} and {key!r:.80}")
    return key_column(producer, key)
