"""The body of a request or an answer over HTTP: a length, a MessagePack message, padding, and an Arrow stream.

In a request, light columns may come before the stream: their `START`, then a length, the columns and padding.
"""

import struct
from collections.abc import Callable
from functools import cache
from typing import Any

import msgspec
import pyarrow as pa

from hedgerow import values
from hedgerow.api.hosts import PROTOCOL
from hedgerow.api.release import RELEASE
from hedgerow.api.request import LISTS_BYTES
from hedgerow.errors import InvalidInput
from hedgerow.service import arrow_streams, light_columns
from hedgerow.service.messages import Attach, ImportRows

PATH = f"/v{PROTOCOL}/"
LENGTH_BYTES = 4
_encode = msgspec.msgpack.Encoder().encode
_LARGE_BUFFER_BYTES = 128 << 10
_LIGHT_DECODERS: dict[bytes, Callable[[memoryview, pa.Table | None], values.Data]] = {
    light_columns.START: light_columns.decode,
    light_columns.UNCUT_START: light_columns.decode_uncut,
}
_MALFORMED = msgspec.DecodeError, pa.ArrowException, OSError, ValueError, RecursionError, struct.error


def encode(message: Any, table: pa.Table | None) -> bytes | memoryview:
    head = _counted(_encode(message))
    return head if table is None else _with_table(head, table)


def encode_request(message: Any, data: values.Data | None) -> bytes | memoryview:
    if data is None:
        return encode(message, None)
    head = _counted(_encode(message))
    body = bytearray(head + bytes(-len(head) % 8) + light_columns.START + bytes(LENGTH_BYTES))
    start, sent = len(body), values.Sent.of(data)
    if not light_columns.append(sent, body):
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
        if decode_light := _LIGHT_DECODERS.get(bytes(stream[: len(light_columns.START)])):
            light, stream = _divide(stream[len(light_columns.START) :])
        arrow_streams.check(stream)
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
