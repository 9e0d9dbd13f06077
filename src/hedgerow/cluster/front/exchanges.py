"""HTTP/1.1 for the front: one request at a time on a connection, with its body read straight into one buffer.

A general server copies a body twice and builds a dozen objects for a request, which was a quarter of a front's work.
"""

import asyncio
import fcntl
import os
import re
import socket
import termios
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import lru_cache
from http import HTTPStatus
from time import monotonic
from typing import cast

import httptools

from hedgerow.api.hosts import CROWDED_HEADER, MAP_HEADER
from hedgerow.cluster.calls import idle
from hedgerow.errors import Unavailable
from hedgerow.service import wire
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import pace, spawn

JOINED_BYTES = 64 << 10
STALLED_UPLOAD_SECONDS = 10
STALLED_ANSWER_SECONDS = 20
IDLE_SECONDS = 600
_LINGER_SECONDS = 10
"""A refused upload is read and dropped for this long. Closing at once could destroy the refusal on its way."""
_HEAD_BYTES = 16 << 10
_SEND_BYTES = _READ_BYTES = 1 << 20
_COPIED_BYTES = 128 << 10
"""Enough to fill a transport, which then says when the socket has room again."""
_END = b"\r\n\r\n"
_AGENT = re.compile(rb"hedgerow/([\w.+]{1,24})")
_CROWDED = CROWDED_HEADER + b": 1\r\n"
_STATUS_LINES = {status: f"HTTP/1.1 {status.value} {status.phrase}\r\n".encode() for status in HTTPStatus}
_ANSWER_HEAD = b"%bContent-Length: %b\r\nContent-Type: %b\r\nConnection: %b\r\n%b\r\n"
_BINARY = b"application/octet-stream"
_USUAL_ANSWER = _ANSWER_HEAD % (_STATUS_LINES[HTTPStatus.OK], b"%d", _BINARY, b"keep-alive", b"%b") + b"%b"

_scratch = memoryview(bytearray(2 * _HEAD_BYTES))
"""Shared by the connections of the process's one loop. Each takes its bytes out at once."""


class Head:
    """A request's line and headers. A malformed head has no path. Requests with the same text share one, so it must not
    be changed."""

    def __init__(self, text: bytes) -> None:
        self.path = self.query = self.authorization = ""
        self.size: int | None = None
        self.map = b""
        self.release = "0.8.0"
        """The client's release. Of those that are served, only 0.8.0 does not name itself."""
        self.is_bodiless = self.keeps_alive = self.is_chunked = False
        self._parser = httptools.HttpRequestParser(self)
        try:
            self._parser.feed_data(text)
        except httptools.HttpParserUpgrade:
            self.keeps_alive = False
        except httptools.HttpParserError:
            self.path, self.keeps_alive, self.is_bodiless = "", False, False
        finally:
            del self._parser  # It refers back to this.
        self.unread_bytes = 2**64 if self.is_chunked or not self.path else self.size or 0
        """A body of unknown length never ends."""
        self.token = self.authorization.removeprefix("Bearer ")

    def on_url(self, url: bytes) -> None:
        self.path, _, self.query = url.decode(errors="replace").partition("?")

    def on_header(self, name: bytes, value: bytes) -> None:
        if (name := name.lower()) == b"content-length":
            self.size = int(value)
        elif name == b"authorization":
            self.authorization = value.strip().decode(errors="replace")
        elif name == MAP_HEADER:
            self.map = value
        elif name == b"user-agent":
            self.release = agent[1].decode() if (agent := _AGENT.fullmatch(value)) else ""
        elif name == b"transfer-encoding":
            self.is_chunked = True

    def on_headers_complete(self) -> None:
        self.keeps_alive = self._parser.should_keep_alive() and not self.is_chunked
        self.is_bodiless = self._parser.get_method() == b"HEAD"


_parsed = lru_cache(256)(Head)
"""Heads are cached, since a client's small requests of one kind have the same head, or a few."""


class Exchange(asyncio.BufferedProtocol):
    """A connection. `answer` is called for each request, may read its body, and must send one answer."""

    head: Head
    _transport: asyncio.Transport
    _task: asyncio.Task[None]

    def __init__(self, answer: Callable[["Exchange"], Awaitable[None]]) -> None:
        self.received_bytes = 0
        """How much of the current request's body has been read."""
        self.moved_bytes = 0
        """The bytes of all large bodies on this connection so far, in either direction."""
        self.keeps_alive = False
        """Whether the connection outlives the current answer. `answer` may clear it."""
        self.stops_if_lost = False
        """While it is set, `answer` is cancelled if the client goes."""
        self.is_gathered = self.is_large = False
        """See `Gathering`."""
        self.header = b""
        """More lines for the head of the current answer."""
        self._shown_bytes = 0
        self._is_interrupted = False
        self._answer = answer
        self._loop = asyncio.get_running_loop()
        self._held = b""
        """What has come, and nobody has asked for yet."""
        self._unfilled: memoryview | None = None
        self._unread_bytes = 0
        self._is_reading = True
        self._is_full = self._is_dropping = self._is_lost = False
        self._news: asyncio.Future[bool] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._timeout_seconds = self._deadline = self._timer_due = 0.0

    @property
    def is_open(self) -> bool:
        return not (self._is_lost or self._transport.is_closing())

    def client_waits(self) -> bool:
        return self.is_open

    @property
    def waits_for_client(self) -> bool:
        return self._news is not None

    def read_now(self) -> bytes | None:
        """The body, if it has all come."""
        if (size := self._unread_bytes) > len(held := self._held):
            return None
        self._held, self.received_bytes, self._unread_bytes = held[size:], size, 0
        return held[:size]

    async def read(self) -> Bytes:
        if (held := self.read_now()) is not None:
            return held
        await self.fill(body := wire.allocate(self._unread_bytes))
        return body

    async def fill(self, room: memoryview) -> int:
        """Read on in the body. Returns how many bytes came: all, unless it was interrupted."""
        start, self._held = self._held[: len(room)], self._held[len(room) :]
        room[: len(start)], self._unfilled, self._is_interrupted = start, room[len(start) :], False
        try:
            while self._unfilled and not self._is_interrupted:
                if not await self._wait(STALLED_UPLOAD_SECONDS):
                    raise Unavailable("the request stalled or was cut short")
        finally:
            count, self._unfilled = len(room) - len(self._unfilled), None
            self.received_bytes += count
            self._unread_bytes -= count
        return count

    def interrupt(self) -> None:
        """Make the `fill` or `write` that is waiting return."""
        self._is_interrupted = True
        self._wake()

    def abort(self) -> None:
        self._transport.abort()

    def show_life(self, is_crowded: bool = False) -> None:
        """Send a sign of life: status 102 if more of the request has come since the last sign, and otherwise 100."""
        if self.is_open and not self._is_full:
            has_moved, self._shown_bytes = self.moved_bytes > self._shown_bytes, self.moved_bytes
            status = HTTPStatus.PROCESSING if has_moved else HTTPStatus.CONTINUE
            self._transport.write(_STATUS_LINES[status] + _CROWDED * is_crowded + b"\r\n")

    def send_now(self, body: Bytes) -> bool:
        """Send a small answer of success, if the connection is ready for it and goes on. Otherwise use `send`."""
        if self._unread_bytes or self._is_full or self.head.is_bodiless or not self.keeps_alive:
            return False
        if self.is_open:
            self._transport.write(_USUAL_ANSWER % (len(body), self.header, body))
        return True

    async def send(self, status: HTTPStatus, parts: Sequence[Bytes], content_type: str = "") -> None:
        pieces = self.begin_answer(status, parts, content_type)
        if len(pieces) == 1 and not self._is_full and self.is_open:
            self._transport.write(pieces.pop())
        if pieces or self._is_full:
            await self.write(pieces)

    def begin_answer(
        self, status: HTTPStatus, parts: Sequence[Bytes], content_type: str = ""
    ) -> deque[Bytes]:
        """The pieces to `write`. A large body is not joined, which would copy it."""
        if self._unread_bytes <= len(self._held):
            self._held, self._unread_bytes = self._held[self._unread_bytes :], 0
        size = sum(map(len, parts))
        head = _ANSWER_HEAD % (
            _STATUS_LINES[status],
            b"%d" % size,
            content_type.encode() or _BINARY,
            b"keep-alive" if self._is_reusable() else b"close",
            self.header,
        )
        pieces: list[Bytes] = [head]
        if not self.head.is_bodiless and size <= JOINED_BYTES:
            pieces = [b"".join([head, *parts])]
        elif not self.head.is_bodiless:
            views = [memoryview(part) for part in parts]
            pieces += (
                view[at : at + _SEND_BYTES] for view in views for at in range(0, len(view), _SEND_BYTES)
            )
        return deque(pieces)

    async def write(self, pieces: deque[Bytes]) -> None:
        """Take and send all the pieces, unless it is interrupted. A client that stops reading is hung up on."""
        self._is_interrupted, queued = False, None
        while self.is_open and not self._is_interrupted:
            if not self._is_full:
                if not pieces:
                    return
                self._hand_over(pieces)
                queued = None
                if pieces:
                    await pace.give_way()
            elif not await self._wait(STALLED_ANSWER_SECONDS / 2) and self.is_open:
                before, queued = queued, self._queued()
                if queued == before:
                    self.abort()
        if not self.is_open:
            pieces.clear()

    def _hand_over(self, pieces: deque[Bytes]) -> None:
        """Give the transport the next piece.

        Without TLS the transport keeps what it cannot send, and a view would keep the whole answer in memory. So this
        writes to the socket itself, and hands over only a small copy.
        """
        piece, transport = pieces.popleft(), self._transport
        if isinstance(piece, memoryview) and not transport.get_extra_info("ssl_object"):
            sent = 0
            if not transport.get_write_buffer_size():
                with suppress(OSError):  # The transport meets the same error.
                    sent = os.write(transport.get_extra_info("socket").fileno(), piece)
            if rest := piece[sent + _COPIED_BYTES :]:
                pieces.appendleft(rest)
            self.moved_bytes += sent
            piece = bytes(piece[sent : sent + _COPIED_BYTES])
        self.moved_bytes += len(piece)
        if len(piece) <= JOINED_BYTES:
            return transport.write(piece)
        self._cork(True)
        transport.write(piece)
        self._cork(False)

    def _cork(self, is_on: bool) -> None:
        """Hold back partial packets, or send them. TLS writes 16 KiB at a time, and each write would be a packet that
        wakes the client."""
        with suppress(OSError):
            self._transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_on)

    def _queued(self) -> bytes:
        """How much the kernel has yet to send. That shows a slow client's progress, since a writer is woken only once
        megabytes have gone."""
        return fcntl.ioctl(self._transport.get_extra_info("socket").fileno(), termios.TIOCOUTQ, bytes(4))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._task = spawn(self._serve())

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_lost = True
        if self.stops_if_lost:
            self._task.cancel()
        self._wake()

    def pause_writing(self) -> None:
        self._is_full = True

    def resume_writing(self) -> None:
        self._is_full = False
        self._wake()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._unfilled[:_READ_BYTES] if self._unfilled else _scratch

    def buffer_updated(self, nbytes: int) -> None:
        if self._unfilled:
            self.moved_bytes += nbytes
            self._unfilled, self._deadline = self._unfilled[nbytes:], monotonic() + self._timeout_seconds
            if nbytes == _READ_BYTES or not self._unfilled:
                # The rest of a TLS record may wait in OpenSSL, of which the socket gives no sign. Resuming looks there.
                self._transport.pause_reading()
                self._transport.resume_reading()
            if not self._unfilled:
                self._wake()
        elif not self._is_dropping:
            held = self._held = self._held + _scratch[:nbytes]
            if len(held) > _HEAD_BYTES:
                self._is_reading = False
                self._transport.pause_reading()
            if not self._is_full:
                self._wake()

    async def _serve(self) -> None:
        abort, waiting = self.abort, idle.waiting
        try:
            while True:
                while not (self._held and self._begin()):
                    waiting[abort] = now = monotonic()
                    try:
                        if not (news := self._expect(IDLE_SECONDS, now)) or not await news:
                            return
                    finally:
                        waiting.pop(abort, None)
                if not self.head.path:
                    await self.send(HTTPStatus.BAD_REQUEST, [b"the request is not valid HTTP"], "text/plain")
                    return
                await self._answer(self)
                if self._is_full:
                    await self.write(deque())
                if self._unread_bytes or not self.keeps_alive:
                    break
            if self._unread_bytes:
                self._held, self._is_dropping = b"", True
                await self._wait(_LINGER_SECONDS)
        finally:
            self._transport.close()
            if self._timer:
                self._timer.cancel()

    def _begin(self) -> bool:
        """Take the next request's head, if it has come. One that is too long counts as malformed."""
        held = self._held
        if (end := held.find(_END, 0, _HEAD_BYTES) + len(_END)) >= len(_END):
            head = self.head = _parsed(held[:end])
        elif len(held) > _HEAD_BYTES:
            head = self.head = _parsed(b"")
        else:
            return False
        self._held, self.received_bytes, self._unread_bytes = held[end:], 0, head.unread_bytes
        self._shown_bytes, self.keeps_alive, self.header = self.moved_bytes, head.keeps_alive, b""
        return True

    def _is_reusable(self) -> bool:
        return self.keeps_alive and not self._unread_bytes

    async def _wait(self, timeout_seconds: float) -> bool:
        return bool((news := self._expect(timeout_seconds, monotonic())) and await news)

    def _expect(self, timeout_seconds: float, now: float) -> asyncio.Future[bool] | None:
        """A future for whether the connection has news in time, or None if it is closed. One timer serves many waits,
        since a timer costs as much as a read."""
        if not self.is_open:
            return None
        self._timeout_seconds, self._deadline = timeout_seconds, now + timeout_seconds
        if not self._timer or self._timer_due > self._deadline:
            self._set_timer()
        if not (self._is_reading or self._is_full):
            self._is_reading = True
            self._transport.resume_reading()
        news = self._news = self._loop.create_future()
        return news

    def _wake(self, is_in_time: bool = True) -> None:
        if news := self._news:
            self._news = None
            if not news.done():
                news.set_result(is_in_time)

    def _set_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer_due = self._deadline
        self._timer = self._loop.call_later(self._deadline - monotonic(), self._check)

    def _check(self) -> None:
        self._timer = None
        if self._news and monotonic() < self._deadline:
            self._set_timer()
        elif self._news:
            self._wake(is_in_time=False)
