"""The body of a request or an answer over HTTP: a length, a MessagePack message, padding, and an Arrow stream.

In a request, light columns may come before the stream: their `START`, then a length, the columns and padding.
"""

import asyncio
import struct
import weakref
from collections.abc import Callable, Iterator
from functools import cache
from typing import Annotated, Any

import msgspec
import pyarrow as pa

from hedgerow import values
from hedgerow.api import limits
from hedgerow.api.hosts import PROTOCOL
from hedgerow.api.release import RELEASE
from hedgerow.api.request import LISTS_BYTES
from hedgerow.errors import InvalidInput
from hedgerow.service.messages import Attach, ImportRows
from hedgerow.values import LIGHT_TYPES, MOST_LIGHT_BYTES, Placed, Sent, read_light_page

# ------------------------------------------------------------------------------------------------------------
# The plain columns of a small request, sent as light pages. That halves the bytes of ids and numbers.
#
# A write's pages are checked, hashed as the values that they stand for, and then stored as they came.

START = b"hedgepag"
"""An Arrow stream starts otherwise."""
UNCUT_START = b"hedgerow"
"""Clients of 0.8.0 send each column as one page, which cannot be stored as it is."""
_MOST_GROWTH = 8
_encode_into = msgspec.msgpack.Encoder().encode_into
_decode = msgspec.msgpack.Decoder(
    Annotated[list[Placed], msgspec.Meta(min_length=1, max_length=limits.MAX_COLUMNS)]
).decode


class _UncutColumn(msgspec.Struct, array_like=True, gc=False):
    place: Annotated[int, msgspec.Meta(ge=0)]
    """Among all the table's columns."""
    name: str
    type: str
    page: memoryview


class _UncutColumns(msgspec.Struct, array_like=True, gc=False):
    rows: Annotated[int, msgspec.Meta(gt=0, le=MOST_LIGHT_BYTES)]
    columns: Annotated[list[_UncutColumn], msgspec.Meta(min_length=1, max_length=limits.MAX_COLUMNS)]


_decode_uncut = msgspec.msgpack.Decoder(_UncutColumns).decode


def append_light(sent: Sent, body: bytearray) -> bool:
    """False if a node would refuse them, so that the table must go whole as Arrow."""
    if not 0 < len(sent.light) <= limits.MAX_COLUMNS:
        return False
    _encode_into(sent.light, body, start := len(body))
    return _have_room(sent.light, len(body) - start)


def decode_light(encoded: memoryview, rest: pa.Table | None) -> Sent:
    """Raises `ValueError` or `msgspec.DecodeError`. It reads no page."""
    if not _have_room(light := _decode(_bounded(encoded)), len(encoded)):
        raise ValueError("its light pages stand for too many bytes")
    rows = len(rest) if rest is not None and rest.num_columns else light[0].column.count
    if {each.column.count for each in light} != {rows}:
        raise ValueError("its columns differ in length")
    return Sent(light, rest)


def decode_light_uncut(encoded: memoryview, rest: pa.Table | None) -> pa.Table:
    """Raises as `decode_light` does, before it takes more than its room."""
    given, room = _decode_uncut(_bounded(encoded)), _room_for(len(encoded))
    names, arrays = ([], []) if rest is None else (rest.column_names, rest.columns)
    for column in given.columns:
        if column.type not in LIGHT_TYPES:
            raise ValueError(f"a light column cannot have the type {column.type!r:.40}")
        array = read_light_page(LIGHT_TYPES[column.type], column.page, given.rows, room)
        room -= array.get_total_buffer_size()
        names.insert(min(column.place, len(names)), column.name)
        arrays.insert(min(column.place, len(arrays)), array)
    return pa.Table.from_arrays(arrays, names, metadata=None if rest is None else rest.schema.metadata)


def _bounded(encoded: memoryview) -> memoryview:
    if len(encoded) > 2 * MOST_LIGHT_BYTES:
        raise ValueError("its light columns are too large")
    return encoded


def _room_for(size_bytes: int) -> int:
    """The most that this many bytes of light columns may expand to."""
    return min(_MOST_GROWTH * size_bytes, MOST_LIGHT_BYTES)


def _have_room(light: list[Placed], size_bytes: int) -> bool:
    return sum([each.column.nbytes for each in light]) <= _room_for(size_bytes)


# ------------------------------------------------------------------------------------------------------------
# The body of a request or an answer over HTTP: a length, a MessagePack message, padding, and an Arrow stream.

PATH = f"/v{PROTOCOL}/"
LENGTH_BYTES = 4
_encode = msgspec.msgpack.Encoder().encode
_LARGE_BUFFER_BYTES = 128 << 10
_LIGHT_DECODERS: dict[bytes, Callable[[memoryview, pa.Table | None], values.Data]] = {
    START: decode_light,
    UNCUT_START: decode_light_uncut,
}
_MALFORMED = msgspec.DecodeError, pa.ArrowException, OSError, ValueError, RecursionError, struct.error


def encode(message: Any, table: pa.Table | None) -> bytes | memoryview:
    head = _counted(_encode(message))
    return head if table is None else _with_table(head, table)


def encode_request(message: Any, data: values.Data | None) -> bytes | memoryview:
    if data is None:
        return encode(message, None)
    head = _counted(_encode(message))
    body = bytearray(head + bytes(-len(head) % 8) + START + bytes(LENGTH_BYTES))
    start, sent = len(body), values.Sent.of(data)
    if not append_light(sent, body):
        return _with_table(head, values.as_table(data))
    body[start - LENGTH_BYTES : start] = (len(body) - start).to_bytes(LENGTH_BYTES, "little")
    return memoryview(body) if sent.rest is None else _with_table(bytes(body), sent.rest)


def _counted(part: bytes) -> bytes:
    return len(part).to_bytes(LENGTH_BYTES, "little") + part


def _with_table(head: bytes, table: pa.Table | None) -> bytes | memoryview:
    if table is None:
        return head
    head += bytes(-len(head) % 8)
    size = pa.MockOutputStream()
    _write(size, table)
    body = allocate(len(head) + size.size())
    sink = pa.FixedSizeBufferWriter(pa.py_buffer(body))
    sink.write(head)
    _write(sink, table)
    return body


def encode_parts(message: Any, table: pa.Table | None) -> list[bytes | memoryview]:
    """The same body in parts. A table of a few large buffers is not copied."""
    if table is None or table.get_total_buffer_size() < _LARGE_BUFFER_BYTES * (table.num_columns + 4):
        return [encode(message, table)]
    head = bytes(encode(message, None))
    parts = _Parts([head + bytes(-len(head) % 8)])
    _write(pa.PythonFile(parts, "w"), table)
    return parts


class _Parts(list[bytes | memoryview]):
    closed = False

    def write(self, data: bytes | pa.Buffer) -> None:
        self.append(memoryview(data).cast("B"))


def allocate(size: int) -> memoryview:
    """Room for a body, aligned for Arrow and not cleared."""
    return memoryview(values.allocate(size)).cast("B") if size else memoryview(bytearray())


def decode(body: bytes | bytearray | memoryview, type: Any) -> tuple[Any, pa.Table | None]:
    message, stream = _divide(body)
    try:
        return _decoder(type)(message), _table(stream)
    except _MALFORMED as error:
        raise _unreadable(error) from None


def decode_request(body: bytes | bytearray | memoryview, type: Any) -> tuple[Any, values.Data | None]:
    """`decode`, but it refuses a body that would take far more memory than its own size. A write keeps its pages."""
    message, stream = _divide(body)
    if len(message) > LISTS_BYTES:
        raise InvalidInput(f"apart from its Arrow data, a request may have {LISTS_BYTES:,} bytes")
    try:
        if not stream:
            return _decoder(type)(message), None
        if decode_light := _LIGHT_DECODERS.get(bytes(stream[: len(START)])):
            light, stream = _divide(stream[len(START) :])
        check_stream(stream)
        request, table = _decoder(type)(message), _table(stream)
        data = decode_light(light, table) if decode_light else table
        return request, data if type in (ImportRows, Attach) else values.as_table(data)
    except _MALFORMED as error:
        if isinstance(error, msgspec.ValidationError) and "unknown field" in str(error):
            raise InvalidInput(f"hedgerow {RELEASE} cannot honour this {type.__name__}: {error}") from None
        raise _unreadable(error) from None


@cache
def _decoder(type: Any) -> Callable[[memoryview], Any]:
    return msgspec.msgpack.Decoder(type).decode


def _table(stream: memoryview) -> pa.Table | None:
    return pa.ipc.open_stream(pa.py_buffer(stream)).read_all() if len(stream) else None


def message_end(body: memoryview) -> int:
    return LENGTH_BYTES + int.from_bytes(body[:LENGTH_BYTES], "little")


def _divide(body: bytes | bytearray | memoryview) -> tuple[memoryview, memoryview]:
    view = memoryview(body)
    if (end := message_end(view)) > len(view):
        raise _unreadable("it is cut short")
    return view[LENGTH_BYTES:end], view[end + -end % 8 :]


def _unreadable(reason: object) -> InvalidInput:
    return InvalidInput(f"the message cannot be read: {reason}")


def _write(sink: pa.NativeFile, table: pa.Table) -> None:
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)


# ------------------------------------------------------------------------------------------------------------
# Checking that an Arrow stream takes no more memory than its size suggests, before pyarrow unpacks any of it.
#
# pyarrow cannot say without unpacking, so this follows the fields that Arrow's `Message.fbs` and `Schema.fbs` number.

_CONTINUATION = -1
_V5 = 4
_SCHEMA, _DICTIONARY, _RECORD_BATCH = 1, 2, 3
_TIMESTAMP, _UNION = 10, 14
_LEAST_TABLE_BYTES = 8


def check_stream(stream: memoryview) -> None:
    """Raises `ValueError` or `struct.error`."""
    while len(stream):
        (length,), stream = struct.unpack_from("<i", stream), stream[4:]
        if length == _CONTINUATION:
            (length,), stream = struct.unpack_from("<i", stream), stream[4:]
        if not length:
            return
        if not 0 < length <= len(stream) or (body_bytes := _Metadata(stream[:length]).check()) < 0:
            raise ValueError("an Arrow message has a wrong length")
        stream = stream[length + body_bytes :]


class _Metadata:
    """One message's FlatBuffer. A table is its offset there, or 0 if it is absent.

    The format lets many tables point at one text or list, which pyarrow would copy for each. So every visit is paid
    for from the message's size, which is enough unless something is shared.
    """

    def __init__(self, data: memoryview) -> None:
        self._data = data
        self._left_bytes = len(data)

    def check(self) -> int:
        """Returns the size of the body that follows."""
        message = self._read("<I", 0)
        kind, header = self._number("<B", message, 1), self._follow(message, 2)
        batch = self._follow(header, 1) if kind == _DICTIONARY else header if kind == _RECORD_BATCH else 0
        if self._number("<h", message, 0) < _V5 or self._follow(batch, 3):
            raise ValueError("Arrow data must be uncompressed, and in the format of Arrow 1.0 or later")
        self._visit_pairs(message, 4)
        if kind == _SCHEMA:
            self._visit_pairs(header, 2)
            self._visit_fields(header)
        return self._number("<q", message, 3)

    def _visit_fields(self, schema: int) -> None:
        fields = list(self._tables(schema, 1))
        while fields:
            self._visit_vector(field := fields.pop(), 0)
            if self._number("<B", field, 2) in (_TIMESTAMP, _UNION):  # Its zone, or its codes.
                self._visit_vector(self._follow(field, 3), 1)
            fields += self._tables(field, 5)
            self._visit_pairs(field, 6)

    def _visit_pairs(self, table: int, slot: int) -> None:
        for pair in self._tables(table, slot):
            self._visit_vector(pair, 0)
            self._visit_vector(pair, 1)

    def _tables(self, table: int, slot: int) -> Iterator[int]:
        first, count = self._visit_vector(table, slot, _LEAST_TABLE_BYTES)
        return (at + self._read("<I", at) for at in range(first, first + 4 * count, 4))

    def _visit_vector(self, table: int, slot: int, item_bytes: int = 1) -> tuple[int, int]:
        """Where the items of a text or list start, and how many there are."""
        count = self._read("<I", vector) if (vector := self._follow(table, slot)) else 0
        self._left_bytes -= count * item_bytes
        if self._left_bytes < 0:
            raise ValueError("Arrow names, fields or metadata would unpack to more than their own size")
        return vector + 4, count

    def _follow(self, table: int, slot: int) -> int:
        return (at := self._find(table, slot)) and at + self._read("<I", at)

    def _number(self, format: str, table: int, slot: int) -> int:
        return (at := self._find(table, slot)) and self._read(format, at)

    def _find(self, table: int, slot: int) -> int:
        if not table:
            return 0
        slots, at = table - self._read("<i", table), 4 + 2 * slot
        offset = self._read("<H", slots + at) if at < self._read("<H", slots) else 0
        return offset and table + offset

    def _read(self, format: str, at: int) -> int:
        return int(struct.unpack_from(format, self._data, at)[0])


# ------------------------------------------------------------------------------------------------------------
# The size of a request's Arrow data once expanded, which is checked before anything expands it.

_FEW_CHUNKS = 256
_CHUNK_BYTES = 32 << 10
"""Joining one more chunk of one array takes about as long as the work on this many bytes."""
_MOST_FOR_CHUNKS = 64 << 20
"""Enough to take it off the loop and out of the quick requests' class. Admission counts it as memory too."""
_last: list[tuple[weakref.ref[pa.Table], int]] = []
"""A front weighs a request to admit it, and its handler does so next."""


async def weigh(data: values.Data) -> int:
    """The bytes that the data stands for, or that its chunks cost. It is refused if it has more than a write may."""
    light, rest = (data.light, data.rest) if isinstance(data, values.Sent) else ([], data)
    if len(data) > limits.MAX_WRITE_ROWS:
        raise InvalidInput(f"a write may have {limits.MAX_WRITE_ROWS:,} rows, not {len(data):,}")
    if (columns := len(light) + (0 if rest is None else rest.num_columns)) > limits.MAX_COLUMNS:
        raise InvalidInput(f"a write may have {limits.MAX_COLUMNS} columns, not {columns}")
    size_bytes = sum([each.column.nbytes for each in light])
    return size_bytes + (0 if rest is None else await _weigh_table(rest, limits.MAX_WRITE_BYTES - size_bytes))


async def _weigh_table(data: pa.Table, most_bytes: int) -> int:
    for table, size_bytes in _last:
        if table() is data:
            return size_bytes
    try:
        columns = list(zip(data.column_names, data.columns, strict=True))
    except UnicodeDecodeError:
        raise InvalidInput("the name of a column is not UTF-8") from None
    is_quick = all(values.is_flat(each.type) and each.num_chunks <= _FEW_CHUNKS for _, each in columns)
    size_bytes = (
        _weigh(columns, most_bytes) if is_quick else await asyncio.to_thread(_weigh, columns, most_bytes)
    )
    _last[:] = [(weakref.ref(data), size_bytes)]
    return size_bytes


def _weigh(columns: list[tuple[str, pa.ChunkedArray]], most_bytes: int) -> int:
    room, joins = most_bytes, 0
    for name, column in columns:
        try:
            column.validate()
            joins += (column.num_chunks - 1) * _arrays_in(type := values.logical_type(column.type))
            if not values.is_flat(type) and (width := values.padding_bytes(type)) > limits.MAX_WRITE_BYTES:
                raise InvalidInput(
                    f"one value of its type takes {width:,} bytes, and a write may have {limits.MAX_WRITE_BYTES:,}"
                )
            for chunk in column.iterchunks():
                if (room := room - values.expanded_bytes(chunk, room)) < 0:
                    raise InvalidInput(
                        f"it takes the data over the limit of {limits.MAX_WRITE_BYTES:,} bytes"
                    )
        except (InvalidInput, pa.ArrowException, IndexError, UnicodeDecodeError) as error:
            raise InvalidInput(f"the column {name!r:.80}: {error}") from None
    return max(most_bytes - room, min(joins * _CHUNK_BYTES, _MOST_FOR_CHUNKS))


def _arrays_in(type: pa.DataType) -> int:
    return 1 + sum(_arrays_in(type.field(at).type) for at in range(type.num_fields))
