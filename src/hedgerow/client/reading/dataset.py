"""A snapshot as an Arrow dataset, to which DuckDB hands the columns and the filter of each query."""

from collections import deque
from collections.abc import Generator, Iterator
from contextlib import closing, contextmanager
from copy import deepcopy
from operator import methodcaller
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
from pyarrow.fs import LocalFileSystem

from hedgerow import values
from hedgerow.client.reading import streams
from hedgerow.client.reading.dialects import DUCKDB, exact_for_duckdb
from hedgerow.client.reading.readable import Snapshot
from hedgerow.client.reading.streams import BATCH_ROWS
from hedgerow.errors import HedgerowError
from hedgerow.filters import frozen, parse
from hedgerow.filters.comparisons import UNKNOWN

PLACEHOLDER = "\trow"
"""No column can have a tab in its name."""
_FIRST_ROWS = 32
_DICTIONARY = pa.dictionary(pa.int32(), pa.string())
_NO_FILE = "/dev/null/a snapshot has no files: read it by scanner(), to_table() or to_batches()"


def stored_names(snapshot: Snapshot) -> dict[str, str]:
    """The snapshot's name for each column of its dataset."""
    return dict(zip(DUCKDB.names(names := snapshot.schema.names), names, strict=True))


def shown_schema(snapshot: Snapshot, dictionaries: bool) -> pa.Schema:
    types = (
        _DICTIONARY
        if dictionaries and field.type == pa.string() and field.name != "id"
        else DUCKDB.type(field.type)
        for field in snapshot.schema
    )
    return pa.schema(zip(stored_names(snapshot), types, strict=True))


class Dataset(ds.FileSystemDataset):  # type: ignore[misc]
    """Every way to read it goes through `scanner`.

    Arrow's C++ cannot call that, so it is shown a file that cannot exist: it then fails, rather than finds no rows.
    """

    def __init__(self, snapshot: Snapshot, schema: pa.Schema, where: pc.Expression | None = None) -> None:
        format = ds.IpcFileFormat()
        super().__init__([format.make_fragment(_NO_FILE, LocalFileSystem())], schema, format)
        self._snapshot, self._where = snapshot, frozen(where)
        self.failures: deque[HedgerowError] = deque(maxlen=1)
        """The latest error of its scanners. Arrow's C stream passes on only its text."""

    def __reduce__(self) -> tuple[Any, ...]:
        if self._where is None:
            options = {"dictionaries": True} if _DICTIONARY in self.schema.types else {}
            return methodcaller("to_dataset", **options), (self._snapshot,)
        return methodcaller("filter", self._where), (Dataset(self._snapshot, self.schema),)

    def scanner(self, columns: Any = None, filter: pc.Expression | None = None, **options: Any) -> "Scanner":
        return Scanner(self._snapshot, self, columns, self._and(filter), options.get("batch_size"))

    def filter(self, expression: pc.Expression) -> "Dataset":
        return Dataset(self._snapshot, self.schema, self._and(expression))

    def _and(self, filter: pc.Expression | None) -> pc.Expression | None:
        if filter is None or self._where is None:
            return self._where if filter is None else filter
        return self._where & filter


class Countable(Dataset):
    """It has a first column of nulls, to be hidden by a view. For `count(*)`, DuckDB reads a table's first column."""

    def __init__(self, snapshot: Snapshot) -> None:
        self._shown = Dataset(snapshot, shown_schema(snapshot, dictionaries=True))
        super().__init__(snapshot, self._shown.schema.insert(0, pa.field(PLACEHOLDER, pa.bool_())))
        self.failures = self._shown.failures

    def scanner(self, columns: Any = None, filter: pc.Expression | None = None, **options: Any) -> Any:
        if columns == [PLACEHOLDER]:
            return _Counter(self._shown.scanner(None, filter))
        if PLACEHOLDER in (columns := self.schema.names if columns is None else columns):
            columns = {name: UNKNOWN if name == PLACEHOLDER else pc.field(name) for name in columns}
        return self._shown.scanner(columns, filter, **options)


class _Counter:
    """A scanner that gives a null for each row of another."""

    def __init__(self, rows: "Scanner") -> None:
        self._rows = rows

    def to_reader(self) -> pa.RecordBatchReader:
        nulls = pa.record_batch({PLACEHOLDER: pa.nulls(BATCH_ROWS, pa.bool_())})

        def batches() -> Iterator[pa.RecordBatch]:
            for left in range(self._rows.count_rows(), 0, -len(nulls)):
                yield nulls[:left]

        return streams.reader(nulls.schema, batches())


class Scanner:
    """What `pyarrow.dataset.Scanner` does, on demand.

    That class would read on in the background once a query has reached its limit, and abort the process at its exit.
    """

    def __init__(
        self,
        snapshot: Snapshot,
        dataset: Dataset,
        columns: Any,
        where: pc.Expression | None,
        batch_size: int | None,
    ) -> None:
        schema, self._failures = dataset.schema, dataset.failures
        self._snapshot, self._batch_size, self.dataset_schema = snapshot, batch_size, schema
        self._stored = stored_names(snapshot)
        self._where = None if where is None else parse(frozen(where)).with_columns(self._as_stored)
        if isinstance(columns, dict):
            columns = {name: frozen(expression) for name, expression in columns.items()}
        self._columns = schema.names if columns is None else deepcopy(columns)
        used = self._columns
        if isinstance(used, dict):
            used = [name for expression in used.values() for name in parse(expression).columns]
        self._used = list(dict.fromkeys(used)) or schema.names[:1]
        self._read = [self._stored.get(name, name) for name in self._used]
        with self._noting_failure():
            self.projected_schema = self._project(snapshot.take([], self._read)).schema

    def to_reader(self) -> pa.RecordBatchReader:
        """DuckDB reads by this, so it refuses what that would change."""

        def batches() -> Iterator[pa.RecordBatch]:
            with self._noting_failure(), closing(self._batches()) as read:
                yield from map(exact_for_duckdb, read)

        return streams.reader(self.projected_schema, batches())

    def to_batches(self) -> Iterator[pa.RecordBatch]:
        return streams.StaysFailed(self._batches())

    def _batches(self) -> Generator[pa.RecordBatch, None, None]:
        """A few rows come first, so that a query with a small limit starts no scan."""
        start = 0
        with self._noting_failure():
            if self._where is None:
                yield from self.head(start := _FIRST_ROWS).to_batches(self._batch_size)
            for batch in self._snapshot.scan(self._read, where=self._where, start=start):
                yield from self._project(pa.table(batch)).to_batches(self._batch_size)

    @contextmanager
    def _noting_failure(self) -> Iterator[None]:
        try:
            yield
        except HedgerowError as error:
            self._failures.append(error)
            raise

    def to_table(self) -> pa.Table:
        return streams.reader(self.projected_schema, self._batches()).read_all()

    def head(self, num_rows: int) -> pa.Table:
        return self._project(self._snapshot.head(num_rows, self._read, where=self._where))

    def take(self, indices: Any) -> pa.Table:
        return self._project(self._snapshot.take(indices, self._read, where=self._where))

    def count_rows(self) -> int:
        with self._noting_failure():
            return self._snapshot.count(where=self._where)

    def _as_stored(self, path: list[str]) -> pc.Expression:
        """What gives a field of the dataset, in its type there: DuckDB must get the same rows as by its own test."""
        found, shown, stored = [], self.dataset_schema, self._snapshot.schema
        for name in path:
            if not isinstance(shown, pa.Schema | pa.StructType) or (at := shown.get_field_index(name)) < 0:
                return pc.field(*path)
            found.append(stored.field(at).name)
            shown, stored = (values.storage_type(each.field(at).type) for each in (shown, stored))
        is_alike = shown in (stored, _DICTIONARY) or shown.num_fields
        return pc.field(*found) if is_alike else pc.field(*found).cast(shown)

    def _project(self, table: pa.Table) -> pa.Table:
        table = DUCKDB.table(table, self._used)
        for at, name in enumerate(self._used):
            if self.dataset_schema.field(name).type == _DICTIONARY:
                encoded = pa.chunked_array(map(values.as_dictionary, table[at].chunks), _DICTIONARY)
                table = table.set_column(at, name, encoded)
        if isinstance(self._columns, dict):
            return ds.InMemoryDataset(table).to_table(columns=self._columns)
        return table.select(self._columns)
