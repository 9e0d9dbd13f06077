"""Light pages, which hold flat columns without nulls, and the columns of a write that stay in that form.

A call to pyarrow costs a busy node more than a hundred values do, so `Light` and `Flat` make no array until asked.
"""

import struct
from collections.abc import Iterable
from itertools import accumulate, pairwise
from typing import Annotated, ClassVar, NamedTuple, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from hedgerow.errors import InvalidInput
from hedgerow.values import _light
from hedgerow.values.assembly import Layout, allocate, assemble, shape
from hedgerow.values.layout import canonical

# ------------------------------------------------------------------------------------------------------------
# Flat columns without nulls, as light pages. `assemble` reads those as it does serialized batches.

PAGE_BYTES = 64 << 10
MOST_LIGHT_BYTES = 4 << 20
_Bounds: TypeAlias = Annotated[list[int], msgspec.Meta(max_length=2 * MOST_LIGHT_BYTES // PAGE_BYTES)]
"""Those of the pages in a request. Any two pages in a row stand for more than `PAGE_BYTES`."""
_NUMBERS = [f"{kind}{bits}" for kind in ("int", "uint") for bits in (8, 16, 32, 64)] + ["float", "double"]
LIGHT_TYPES = {name: pa.type_for_alias(name) for name in ("string", "binary", *_NUMBERS)}
_KINDS = {type.id: name for name, type in LIGHT_TYPES.items()}
_WIDTHS = {name: shape(type)[1] for name, type in LIGHT_TYPES.items()} | {"string": 0, "binary": 0}
_START = np.zeros(1, np.int64)
_COUNTING, _COUNTING_PAGE = 6, struct.Struct("<IIIq")
COUNTING_BYTES = _COUNTING_PAGE.size
"""Any other page of 64-bit integers that is as short has only one."""
_LEAST_COUNTED = 64
"""With fewer values a page on average, finding the pages would take longer than reading the values."""


class Paged(NamedTuple):
    """Page `i` holds the values from `starts[i]`, in the bytes from `offsets[i]`. Both lists end with an end."""

    starts: list[int]
    offsets: list[int]
    data: bytes | memoryview


class _LikeAnArray(msgspec.Struct, frozen=True, array_like=True, gc=False):
    kind: str
    """Among `LIGHT_TYPES`."""
    count: Annotated[int, msgspec.Meta(gt=0, lt=1 << 31)]
    null_count: ClassVar[int] = 0

    @property
    def type(self) -> pa.DataType:
        return LIGHT_TYPES[self.kind]

    def __len__(self) -> int:
        return self.count


class Flat(_LikeAnArray, frozen=True):
    """The buffers of a canonical array. Numbers have no offsets."""

    offsets: bytes
    data: bytes

    def array(self) -> pa.Array:
        buffers = (self.offsets, self.data) if self.offsets else (self.data,)
        return pa.Array.from_buffers(self.type, self.count, [None, *map(pa.py_buffer, buffers)])


class Light(_LikeAnArray, frozen=True):
    """The pages of a column, as a request sends them and a segment stores them."""

    nbytes: Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]
    """Those of its array."""
    starts: _Bounds
    offsets: _Bounds
    pages: memoryview

    @classmethod
    def of(cls, column: pa.ChunkedArray) -> "Light | None":
        """None unless it has such a type and no null. Of malformed buffers, Arrow can say more."""
        if not (kind := _KINDS.get(column.type.id)) or column.null_count:
            return None
        try:
            array = column.chunk(0) if column.num_chunks == 1 else pa.concat_arrays(column.chunks)
            return cls(kind, len(array), *_encode(array, _WIDTHS[kind], PAGE_BYTES))
        except ValueError:
            return None

    def expand(self) -> Flat:
        """This is also the check of pages from outside. Unless it raises `ValueError`, they may be stored."""
        if (width := _WIDTHS.get(self.kind)) is None:
            raise ValueError(f"light pages cannot have the type {self.kind!r:.40}")
        offsets, data, is_ascii = _light.expand(
            self.pages, self.starts, self.offsets, width, self.count, self.nbytes, PAGE_BYTES
        )
        flat = Flat(self.kind, self.count, offsets, data)
        if not is_ascii and self.kind == "string":
            flat.array().validate(full=True)
        return flat

    def take(self, order: NDArray[np.int64]) -> "Light":
        flat, width = self.expand(), _WIDTHS[self.kind]
        buffers = _light.gather(flat.offsets, flat.data, width, order)
        return Light(self.kind, len(order), *_light.encode(*buffers, width, 0, len(order), PAGE_BYTES))

    def may_contain(self, byte: bytes) -> bool:
        """False only if no value has this byte. The pages must have been checked."""
        return _light.may_contain(self.pages, self.offsets, byte)

    def get_total_buffer_size(self) -> int:
        return self.nbytes


Column: TypeAlias = pa.Array | Light


def as_array(column: Column | Flat) -> pa.Array:
    flat = column.expand() if isinstance(column, Light) else column
    return flat.array() if isinstance(flat, Flat) else flat


def light_pages(column: Column, page_bytes: int = PAGE_BYTES) -> Paged | None:
    """None if it has nulls, or a type that no light page can hold."""
    if isinstance(column, Light):
        return Paged(column.starts, column.offsets, column.pages)
    layout, width, _ = shape(column.type)
    if column.null_count or not (layout == Layout.BYTES or (layout == Layout.FIXED and width)):
        return None
    return Paged(*_encode(column, width * (layout == Layout.FIXED), page_bytes)[1:])


def counting_pages(column: Column) -> Paged | None:
    """A page for each run of 64-bit integers that count up by one, if the runs are long."""
    if not isinstance(column, pa.Int64Array) or column.null_count:
        return None
    numbers = column.to_numpy()
    breaks = np.flatnonzero(numbers[1:] != numbers[:-1] + 1) + 1
    if (len(breaks) + 1) * _LEAST_COUNTED > len(numbers):
        return None
    bounds = [0, *breaks.tolist(), len(numbers)]
    return light_pages(counting([(numbers[start], stop - start) for start, stop in pairwise(bounds)]))


def counting(runs: list[tuple[int, int]]) -> Light:
    """A column for a segment, and not for a request. Each run has a first number, and how many count up from it."""
    pages = b"".join(_COUNTING_PAGE.pack(_COUNTING, count, 8, first) for first, count in runs)
    starts, offsets = (
        [0, *accumulate(count for _, count in runs)],
        [*range(0, len(pages) + 1, COUNTING_BYTES)],
    )
    return Light("int64", starts[-1], 8 * starts[-1], starts, offsets, memoryview(pages))


def counted_ends(pages: bytes | bytearray | memoryview) -> list[int]:
    """The first and the last number of each of some pages of `COUNTING_BYTES`."""
    runs = _COUNTING_PAGE.iter_unpack(pages)
    return [end for _, count, _, first in runs for end in (first, first + count - 1)]


def _encode(array: pa.Array, width: int, page_bytes: int) -> tuple[int, list[int], list[int], memoryview]:
    buffers = array.buffers()
    offsets, data = b"" if width else buffers[1], buffers[-1] or b""
    return _light.encode(offsets, data, width, array.offset, len(array), page_bytes)


def length_range(array: pa.Array | Flat) -> tuple[int, int]:
    """The bytes of the shortest and the longest of one or more strings or binaries."""
    if isinstance(array, Flat):
        return _light.length_range(array.offsets)
    return _light.length_range(array.buffers()[1].slice(4 * array.offset, 4 * len(array) + 4))


def read_light_page(type: pa.DataType, page: memoryview, count: int, most_bytes: int) -> pa.Array:
    """Raises `ValueError` if the page is malformed, or its values would take more than `most_bytes`."""

    def within_room(size: int) -> pa.Buffer:
        nonlocal most_bytes
        if (most_bytes := most_bytes - size) < 0:
            raise ValueError("a light page stands for too many bytes")
        return allocate(size)

    return assemble(type, [(0, count, page)], (_START, _START, np.array([count])), count, within_room)


# ------------------------------------------------------------------------------------------------------------
# The columns of a write, which stay in light pages from its client to its segment where they can.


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
