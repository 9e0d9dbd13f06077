"""The frames that nodes exchange. One connection carries any number of calls at once.

HTTP/1.1 needs a connection for each call in flight, and then a slow moment brings a storm of TLS handshakes.
"""

import asyncio
import struct
from enum import IntEnum
from typing import cast

from hedgerow.storage.objects import Bytes

_HEAD = struct.Struct("<IIBB")
"""The length of the body, the call's number, the `Kind`, and the length of the method's name."""
_JOINED_BYTES = 32 << 10


class Kind(IntEnum):
    HELLO = 0
    """The caller's first frame. Its body is the peer secret."""
    CALL = 1
    PING = 2
    ANSWER = 3
    UNAVAILABLE = 4
    ABSENT = 5
    ALIVE = 6
    TELL = 7
    """A call that wants no answer."""


class Framed(asyncio.Protocol):
    max_body_bytes = 2**32

    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        self._chunks: list[Bytes] = []
        self._outgoing: list[Bytes] = []
        self._held = 0
        self._needed = _HEAD.size

    def on_frame(self, kind: int, number: int, method: bytes, body: bytes) -> None:
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport = None

    def send(self, kind: Kind, number: int = 0, method: bytes = b"", body: Bytes = b"") -> None:
        """Small frames of one turn of the loop leave together: a packet costs far more than a frame."""
        view = memoryview(body).cast("B")
        if not self._outgoing:
            asyncio.get_running_loop().call_soon(self._flush)
        self._outgoing.append(_HEAD.pack(len(view), number, kind, len(method)) + method)
        if len(view) <= _JOINED_BYTES:
            self._outgoing.append(view)
        else:
            self._flush(view)

    def _flush(self, *large: Bytes) -> None:
        outgoing, self._outgoing = self._outgoing, []
        if outgoing and self.transport and not self.transport.is_closing():
            self.transport.writelines([b"".join(outgoing), *large])

    def abort(self) -> None:
        if self.transport:
            self.transport.abort()
            self.transport = None

    def data_received(self, data: bytes) -> None:
        self._chunks.append(memoryview(data))
        self._held += len(data)
        while self._held >= self._needed and self.transport:
            if len(self._chunks[0]) < _HEAD.size:
                self._chunks = [memoryview(b"".join(self._chunks))]
            length, number, kind, method_length = _HEAD.unpack_from(self._chunks[0])
            if length > self.max_body_bytes:
                return self.abort()
            self._needed = _HEAD.size + method_length + length
            if self._held >= self._needed:
                method = self._take(_HEAD.size + method_length)[_HEAD.size :]
                self._needed = _HEAD.size
                self.on_frame(kind, number, method, self._take(length))

    def _take(self, count: int) -> bytes:
        self._held -= count
        whole = 0
        while whole < len(self._chunks) and len(self._chunks[whole]) <= count:
            count -= len(self._chunks[whole])
            whole += 1
        taken, self._chunks = self._chunks[:whole], self._chunks[whole:]
        if count:
            taken.append(self._chunks[0][:count])
            self._chunks[0] = self._chunks[0][count:]
        return b"".join(taken)
