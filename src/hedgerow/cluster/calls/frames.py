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
from io import BytesIO
from itertools import groupby
from typing import TypeAlias, cast

from hedgerow.api.hosts import NODE_PROTOCOL
from hedgerow.cluster.calls.traffic import BYTES, MESSAGES, SENDS, counts
from hedgerow.storage.objects import Bytes

Body: TypeAlias = Bytes | list[Bytes]
"""A body may be given as a list of parts, which spares the sender a copy. It arrives joined."""

_HEAD = struct.Struct("<IIBB")
"""The length of the body, the call's number, the `Kind`, and the length of the method's name."""
_JOINED_BYTES = 32 << 10
_RECORD_BYTES = 16 << 10
_WRITE_BYTES = 768 << 10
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
    DECLINED = 8
    CANCEL = 9
    """Nobody waits for this call any more. It is still answered, perhaps by `UNAVAILABLE`."""


def greeting(secret: str) -> bytes:
    """What a caller must send first. A node of another protocol is refused as a stranger is, and its supervisor says
    why."""
    return f"{NODE_PROTOCOL} {secret}".encode()


def size_of(body: Body) -> int:
    return sum(map(len, body)) if isinstance(body, list) else len(body)


def _with_small_joined(pieces: list[Bytes]) -> list[Bytes]:
    """Join each run of small pieces, since TLS makes a record for each piece."""
    runs = groupby(pieces, lambda piece: len(piece) <= _RECORD_BYTES)
    return [piece for is_small, run in runs for piece in ([b"".join(run)] if is_small else run)]


class Framed(asyncio.Protocol):
    max_body_bytes = 2**32

    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        self._head = b""
        """The start of a frame, short of its body."""
        self._unfinished: tuple[int, int, bytes, BytesIO] | None = None
        """A frame whose body is being copied into place. `BytesIO` takes and gives its bytes without a copy."""
        self._lacking_bytes = 0
        self._outgoing: deque[Bytes] = deque()
        self._outgoing_bytes = 0
        self._is_paused = False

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
            given = body if isinstance(body, list) else [body]
            parts = [part if type(part) is bytes else memoryview(part).cast("B") for part in given]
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
            pieces: list[Bytes] = []
            room = _WRITE_BYTES
            while self._outgoing and room:
                if len(part := self._outgoing.popleft()) > room:
                    self._outgoing.appendleft(memoryview(part)[room:])
                    part = memoryview(part)[:room]
                pieces.append(part)
                room -= len(part)
            self._outgoing_bytes -= _WRITE_BYTES - room
            self.transport.writelines(_with_small_joined(pieces))

    def abort(self) -> None:
        if self.transport:
            self.transport.abort()
            self.transport = None

    def data_received(self, data: bytes) -> None:
        at = 0
        if self._unfinished:
            kind, number, method, body = self._unfinished
            at = body.write(memoryview(data)[: self._lacking_bytes])
            self._lacking_bytes -= at
            if self._lacking_bytes or not self.transport:
                return
            self._unfinished = None
            self.on_frame(kind, number, method, body.getvalue())
        elif self._head:
            data = self._head + data
        while len(data) - at >= _HEAD.size and self.transport:
            length, number, kind, method_length = _HEAD.unpack_from(data, at)
            if length > self.max_body_bytes:
                return self.abort()
            if (start := at + _HEAD.size + method_length) > len(data):
                break
            method, at = data[at + _HEAD.size : start], start + length
            if at <= len(data):
                self.on_frame(kind, number, method, data[start:at])
            else:
                self._unfinished = kind, number, method, (body := BytesIO(bytes(length)))
                self._lacking_bytes = length - body.write(memoryview(data)[start:])
        self._head = data[at:]
