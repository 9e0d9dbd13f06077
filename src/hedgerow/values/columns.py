"""The columns of a write, which stay in light pages from its client to its segment where they can."""

from collections.abc import Iterable
from typing import Annotated, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from hedgerow.errors import InvalidInput
from hedgerow.values.layout import canonical
from hedgerow.values.light import MOST_LIGHT_BYTES, Column, Light, as_array


class Placed(msgspec.Struct, array_like=True, gc=False):
    place: Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]
    """Among all the table's columns."""
    name: str
    column: Light


class Sent(msgspec.Struct, frozen=True):
    """A table whose values are yet to be checked."""

    light: list[Placed]
    rest: pa.Table | None
    """The other columns, and the schema's metadata, if there are any."""

    @classmethod
    def of(cls, table: "Data") -> "Sent":
        if isinstance(table, Sent):
            return table
        if not table.num_rows or table.get_total_buffer_size() > MOST_LIGHT_BYTES:
            return cls([], table)
        light, others, schema = [], [], table.schema
        for place, (name, column) in enumerate(zip(schema.names, table.columns, strict=True)):
            if paged := Light.of(column):
                light.append(Placed(place, name, paged))
            else:
                others.append(place)
        return cls(light, table.select(others) if others or not light or schema.metadata else None)

    def __len__(self) -> int:
        return self.light[0].column.count if self.light else len(self.rest or ())

    @property
    def metadata(self) -> dict[bytes, bytes] | None:
        return None if self.rest is None else self.rest.schema.metadata

    def named(self) -> tuple[list[str], list[pa.ChunkedArray | Light]]:
        names, columns = ([], []) if self.rest is None else (self.rest.column_names, self.rest.columns)
        for each in self.light:
            names.insert(each.place, each.name)
            columns.insert(each.place, each.column)
        return names, columns


Data: TypeAlias = pa.Table | Sent


def as_table(data: Data) -> pa.Table:
    if not isinstance(data, Sent):
        return data
    try:
        names, columns = data.named()
        return pa.Table.from_arrays(list(map(as_array, columns)), names, metadata=data.metadata)
    except ValueError as error:
        raise InvalidInput(f"a column cannot be read: {error}") from None


class Columns(dict[str, Column]):
    """One or more of equal length, each canonical or in checked pages. They do not change."""

    __slots__ = "_table", "nbytes", "rows"

    def __init__(self, columns: Iterable[tuple[str, Column]]) -> None:
        super().__init__(columns)
        self.rows = len(next(iter(self.values())))
        self.nbytes: int = sum([column.nbytes for column in self.values()])
        self._table: pa.Table | None = None

    @classmethod
    def of(cls, table: pa.Table) -> "Columns":
        return cls(zip(table.column_names, map(canonical, table.columns), strict=True))

    @property
    def table(self) -> pa.Table:
        if self._table is None:
            self._table = pa.Table.from_arrays(list(map(as_array, self.values())), list(self))
        return self._table

    def without(self, name: str) -> "Columns":
        return Columns([pair for pair in self.items() if pair[0] != name])

    def part(self, rows: slice) -> "Columns":
        return self if rows.stop - rows.start == self.rows else Columns.of(self.table[rows])

    def take(self, order: NDArray[np.int64]) -> "Columns":
        """`order` is not empty."""
        return Columns(
            [
                (name, column.take(order) if isinstance(column, Light) else canonical(column.take(order)))
                for name, column in self.items()
            ]
        )
