"""The frames that nodes exchange, and the counts of that traffic."""

import asyncio
import os
import socket
import struct
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from contextvars import ContextVar
from enum import IntEnum
from io import BytesIO
from itertools import groupby
from pathlib import Path
from time import monotonic
from typing import NamedTuple, TypeAlias, cast

from hedgerow.api.hosts import NODE_PROTOCOL
from hedgerow.storage.objects import Bytes
from hedgerow.util.memory_files import OwnTable

# ------------------------------------------------------------------------------------------------------------
# The frames that nodes exchange. One connection carries any number of calls at once.
#
# HTTP/1.1 needs a connection for each call in flight, and then a slow moment brings a storm of TLS handshakes.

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


# ------------------------------------------------------------------------------------------------------------
# What a process sends to the others, and where a request waits for them.

_NAME = "hedgerow-traffic"
_MOST_UNSUMMED = 256


class Traffic(NamedTuple):
    """What a process has sent to other nodes since it started, without what TLS and TCP add."""

    sends: int = 0
    """Writes to a connection. One may carry many messages, or a part of a large one."""
    messages: int = 0
    calls: int = 0
    """The messages that want an answer."""
    bytes: int = 0


SENDS, MESSAGES, CALLS, BYTES = range(len(Traffic._fields))


_table = OwnTable(_NAME, 8 * len(Traffic._fields))
counts = _table.view.cast("Q")
"""The counts lie in a file, so that a supervisor can read them from a process that is too busy to answer."""
count_apart = _table.renew
"""A forked process calls this, or it would add to its parent's counts."""


def traffic_of(pid: int) -> Traffic:
    """A process's counts. They are all zero if it counts nothing, or has ended."""
    with suppress(OSError):
        for file in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if _NAME in os.readlink(file):
                    return Traffic(*memoryview(file.read_bytes()).cast("Q"))
    return Traffic()


class Waits:
    """The calls that have ended, of the task that set this in `waits` and of the tasks that it started."""

    def __init__(self) -> None:
        self.began = monotonic()
        self._ended: dict[tuple[str, str], tuple[int, float, float, str]] = {}
        self._latest: list[tuple[str, str, str, float]] = []
        """The calls that are not summed yet. Few requests are ever logged, so that is put off."""

    def add(self, role: str, method: str, node: str, seconds: float) -> None:
        self._latest.append((role, method, node, seconds))
        if len(self._latest) > _MOST_UNSUMMED:
            self._sum()

    def _sum(self) -> None:
        for role, method, node, seconds in self._latest:
            calls, total, longest, slowest = self._ended.get((role, method), (0, 0.0, -1.0, ""))
            if seconds > longest:
                longest, slowest = seconds, node
            self._ended[role, method] = calls + 1, total + seconds, longest, slowest
        self._latest.clear()

    def __str__(self) -> str:
        """The longest waits first. Calls may overlap, so their times can add up to more than the request's."""
        self._sum()
        return ", ".join(
            f"{role} {method} {total:.3f} s in {calls} (longest {longest:.3f} s, on {node})"
            for (role, method), (calls, total, longest, node) in sorted(
                self._ended.items(), key=lambda item: -item[1][1]
            )
        )


waits: ContextVar[Waits | None] = ContextVar("waits", default=None)
