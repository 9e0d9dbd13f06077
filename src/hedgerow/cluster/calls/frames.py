"""The frames that nodes exchange. One connection carries any number of calls at once.

HTTP/1.1 needs a connection for each call in flight, and then a slow moment brings a storm of TLS handshakes.
"""

import asyncio
import socket
import struct
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from enum import IntEnum
from typing import TypeAlias, cast

from hedgerow.api.hosts import PROTOCOL
from hedgerow.cluster.calls.traffic import BYTES, MESSAGES, SENDS, counts
from hedgerow.storage.objects import Bytes

Body: TypeAlias = Bytes | list[Bytes]
"""A list arrives joined, and spares the sender that copy."""

_HEAD = struct.Struct("<IIBB")
"""The length of the body, the call's number, the `Kind`, and the length of the method's name."""
_LONGEST_HEAD_BYTES = _HEAD.size + 255
_JOINED_BYTES = 32 << 10
_WRITE_BYTES = 512 << 10
_KEEP_ALIVE = (
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5),
)
"""A peer that loses power closes nothing. Without probes, an idle connection to it would fail its next call."""


class Kind(IntEnum):
    HELLO = 0
    """The caller's first frame. Its body is the `greeting`."""
    CALL = 1
    PING = 2
    ANSWER = 3
    UNAVAILABLE = 4
    ABSENT = 5
    ALIVE = 6
    TELL = 7
    """A call that wants no answer."""


def greeting(secret: str) -> bytes:
    """Nodes of another release fail it, as strangers do. Their supervisors say why."""
    return f"{PROTOCOL} {secret}".encode()


def size_of(body: Body) -> int:
    return sum(map(len, body)) if isinstance(body, list) else len(body)


class Framed(asyncio.Protocol):
    max_body_bytes = 2**32

    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        self._chunks: list[Bytes] = []
        self._outgoing: deque[Bytes] = deque()
        self._outgoing_bytes = 0
        self._is_paused = False
        self._held = 0

    def on_frame(self, kind: int, number: int, method: bytes, body: bytes) -> None:
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        with suppress(OSError):  # It may have been closed already.
            if connection := transport.get_extra_info("socket"):
                for option in _KEEP_ALIVE:
                    connection.setsockopt(*option)

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport = None

    def send(self, kind: Kind, number: int = 0, method: bytes = b"", body: Body = b"") -> None:
        """Small frames of one turn of the loop leave together: a packet costs far more than a frame."""
        if type(body) is bytes:
            parts: Sequence[Bytes] = (body,)
            size = len(body)
        else:
            parts = [memoryview(part).cast("B") for part in (body if isinstance(body, list) else [body])]
            size = sum(map(len, parts))
        if not self._outgoing:
            asyncio.get_running_loop().call_soon(self._flush)
        head = _HEAD.pack(size, number, kind, len(method)) + method
        self._outgoing.append(head)
        self._outgoing += parts
        self._outgoing_bytes += len(head) + size
        counts[MESSAGES] += 1
        counts[BYTES] += len(head) + size

    def unsent_bytes(self) -> int:
        return self._outgoing_bytes + (self.transport.get_write_buffer_size() if self.transport else 0)

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        asyncio.get_running_loop().call_soon(self._flush)

    def _flush(self) -> None:
        """Write a little at a time: TLS keeps, for good, a buffer as large as the most that it ever held."""
        while self._outgoing and not self._is_paused and self.transport and not self.transport.is_closing():
            counts[SENDS] += 1
            if self._outgoing_bytes <= _JOINED_BYTES:
                joined, self._outgoing_bytes = b"".join(self._outgoing), 0
                self._outgoing.clear()
                return self.transport.writelines([joined])
            small: list[Bytes] = []
            room = _WRITE_BYTES
            while self._outgoing and len(self._outgoing[0]) <= min(room, _JOINED_BYTES):
                small.append(self._outgoing.popleft())
                room -= len(small[-1])
            pieces: list[Bytes] = [b"".join(small)] if small else []
            if self._outgoing and room:
                large = memoryview(self._outgoing.popleft())
                if len(large) > room:
                    self._outgoing.appendleft(large[room:])
                pieces.append(large[:room])
            self._outgoing_bytes -= sum(map(len, pieces))
            self.transport.writelines(pieces)

    def abort(self) -> None:
        if self.transport:
            self.transport.abort()
            self.transport = None

    def data_received(self, data: bytes) -> None:
        at = self._finish_frame(data) if self._chunks else 0
        while len(data) - at >= _HEAD.size and self.transport:
            length, number, kind, method_length = _HEAD.unpack_from(data, at)
            if length > self.max_body_bytes:
                return self.abort()
            if (end := (start := at + _HEAD.size + method_length) + length) > len(data):
                break
            self.on_frame(kind, number, data[at + _HEAD.size : start], data[start:end])
            at = end
        if at < len(data):
            self._chunks, self._held = [memoryview(data)[at:]], len(data) - at

    def _finish_frame(self, data: bytes) -> int:
        """Go on with a frame whose start came earlier. Returns how much of the data belongs to it."""
        self._chunks.append(memoryview(data))
        self._held += len(data)
        if len(self._chunks[0]) < _LONGEST_HEAD_BYTES:
            self._chunks = [memoryview(b"".join(self._chunks))]
        if self._held < _HEAD.size:
            return len(data)
        length, number, kind, method_length = _HEAD.unpack_from(first := self._chunks[0])
        if length > self.max_body_bytes:
            self.abort()
        if (spare := self._held - (start := _HEAD.size + method_length) - length) < 0 or not self.transport:
            return len(data)
        chunks, self._chunks, self._held = self._chunks, [], 0
        chunks[-1] = chunks[-1][: len(chunks[-1]) - spare]
        chunks[0] = chunks[0][start:]
        self.on_frame(kind, number, bytes(first[_HEAD.size : start]), b"".join(chunks))
        return len(data) - int(spare)
