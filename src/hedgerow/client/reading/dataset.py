"""A snapshot as an Arrow dataset, to which DuckDB hands the columns and the filter of each query."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
from pyarrow.fs import LocalFileSystem

from hedgerow.filters import parse

if TYPE_CHECKING:
    from hedgerow.client.snapshot import Snapshot

_FIRST_ROWS = 32
_NO_FILE = "/dev/null/a snapshot has no files: read it by scanner(), to_table() or to_batches()"


class Dataset(ds.FileSystemDataset):  # type: ignore[misc]
    """Every way to read it goes through `scanner`.

    Arrow's C++ cannot call that, so it is shown a file that cannot exist: it then fails, rather than finds no rows.
    """

    def __init__(self, snapshot: "Snapshot", where: pc.Expression | None = None) -> None:
        format = ds.IpcFileFormat()
        super().__init__([format.make_fragment(_NO_FILE, LocalFileSystem())], snapshot.schema, format)
        self._snapshot, self._where = snapshot, where

    def __reduce__(self) -> tuple[Any, ...]:
        return Dataset, (self._snapshot, self._where)

    def scanner(self, columns: Any = None, filter: pc.Expression | None = None, **options: Any) -> "Scanner":
        return Scanner(self._snapshot, columns, self._and(filter), options.get("batch_size"))

    def filter(self, expression: pc.Expression) -> "Dataset":
        return Dataset(self._snapshot, self._and(expression))

    def _and(self, filter: pc.Expression | None) -> pc.Expression | None:
        if filter is None or self._where is None:
            return self._where if filter is None else filter
        return self._where & filter


class Scanner:
    """What `pyarrow.dataset.Scanner` does, on demand.

    That class would read on in the background once a query has reached its limit, and abort the process at its exit.
    """

    def __init__(
        self, snapshot: "Snapshot", columns: Any, where: pc.Expression | None, batch_size: int | None
    ) -> None:
        self._snapshot, self._where, self._batch_size = snapshot, where, batch_size
        self._columns = snapshot.schema.names if columns is None else columns
        used = self._columns
        if isinstance(used, dict):
            used = [name for expression in used.values() for name in parse(expression).columns]
        self._read = list(dict.fromkeys(used)) or ["id"]
        self.dataset_schema = snapshot.schema
        self.projected_schema = self._project(snapshot.take([], self._read)).schema

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.projected_schema, self.to_batches())

    def to_batches(self) -> Iterator[pa.RecordBatch]:
        """A few rows come first, so that a query with a small limit starts no scan."""
        start = 0
        if self._where is None:
            yield from self.head(start := _FIRST_ROWS).to_batches(self._batch_size)
        for batch in self._snapshot.scan(self._read, where=self._where, start=start):
            yield from self._project(pa.table(batch)).to_batches(self._batch_size)

    def to_table(self) -> pa.Table:
        return self.to_reader().read_all()

    def head(self, num_rows: int) -> pa.Table:
        return self._project(self._snapshot.head(num_rows, self._read, where=self._where))

    def take(self, indices: Any) -> pa.Table:
        return self._project(self._snapshot.take(indices, self._read, where=self._where))

    def count_rows(self) -> int:
        return self._snapshot.count(where=self._where)

    def _project(self, table: pa.Table) -> pa.Table:
        if isinstance(self._columns, dict):
            return ds.InMemoryDataset(table).to_table(columns=self._columns)
        return table.select(self._columns)
