"""A connection on which a node's answers to `ReadRanges` go straight into the array that the reader will get.

It runs on an event loop, so that one thread hears all the holders, and aiofastnet takes the TLS records apart in C.
Python's `ssl` would give 16 KiB a call, and hand over the interpreter lock for each.
"""

import asyncio
import ssl
from collections import deque
from collections.abc import Callable, Sequence
from functools import cache, partial
from http import HTTPStatus
from time import monotonic
from typing import Any, cast

import aiofastnet

from hedgerow.api.outcomes import Failure
from hedgerow.api.release import USER_AGENT
from hedgerow.api.timeouts import LONGEST_SILENCE_SECONDS, QUIET_SECONDS
from hedgerow.client.http.connection import ForeignReply, Head
from hedgerow.client.http.nodes import Node, Nodes
from hedgerow.errors import InvalidInput
from hedgerow.service import wire
from hedgerow.service.audio import Misdirected, ReadRanges
from hedgerow.util import sockets
from hedgerow.util.tls import with_quicker_cipher

_TICK_SECONDS = QUIET_SECONDS / 8
_SCRATCH_BYTES = 16 << 10
_MOST_MESSAGE_BYTES = 1 << 20


class Late(TimeoutError):
    """The caller would wait no longer, though the node may be well."""


@cache
def _tls_of(nodes: Nodes) -> ssl.SSLContext | None:
    """A context that trusts the same authorities. The nodes' own cannot be changed, since other threads use it."""
    if nodes.tls and (authorities := nodes.tls.get_ca_certs(binary_form=True)):
        return with_quicker_cipher(ssl.create_default_context(cadata=b"".join(authorities)))
    return nodes.tls


class RangeConnection(asyncio.BufferedProtocol):
    """After any error it is closed. A refusal is a `HedgerowError`, and every other failure an `OSError`."""

    def __init__(self, node: Node) -> None:
        self.is_open = True
        self._node = node
        self._transport: asyncio.Transport | None = None
        self._scratch = memoryview(bytearray(_SCRATCH_BYTES))
        self._input = b""
        self._rooms: Sequence[memoryview] = ()
        self._unfilled: deque[memoryview] = deque()
        self._misdirected: list[Misdirected] = []
        self._answer: asyncio.Future[list[Misdirected]] | None = None
        self._has_heard = False

    async def read(
        self,
        token: str,
        asks: bytes,
        rooms: Sequence[memoryview],
        deadline: float,
        is_late: Callable[[float], bool] = lambda _: False,
    ) -> list[Misdirected]:
        """Fill the room of each ask but those that it returns. An answer that moves outlasts the deadline.

        `is_late` is asked from time to time, with the seconds for which the node has been silent.
        """
        body = wire.encode(ReadRanges(asks), None)
        head = (
            f"POST {wire.PATH}{ReadRanges.__name__} HTTP/1.1\r\nHost: hedgerow\r\n{USER_AGENT}"
            f"Authorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        try:
            if not self._transport:
                await self._wait(asyncio.ensure_future(self._dial()), deadline, is_late)
            if not (self._transport and self.is_open):
                raise ConnectionError("it closed the connection")
            answer = asyncio.Future[list[Misdirected]]()
            self._answer, self._rooms = answer, rooms
            self._transport.write(head.encode() + body)
            await self._wait(answer, deadline, is_late)
            return answer.result()
        except BaseException:
            self.close()
            raise
        finally:
            self._rooms, self._answer = (), None

    def close(self) -> None:
        self.is_open = False
        self._unfilled.clear()
        if self._transport:
            self._transport.abort()

    async def _dial(self) -> None:
        (host, port), tls, loop = self._node.address, _tls_of(self._node.nodes), asyncio.get_running_loop()
        start = partial(
            aiofastnet.create_connection, loop, lambda: self, ssl=tls, server_hostname=host if tls else None
        )
        await sockets.connect(host, port, lambda connection: start(sock=connection))

    async def _wait(
        self, work: asyncio.Future[Any], deadline: float, is_late: Callable[[float], bool]
    ) -> None:
        """Silence is counted in ticks, since another thread may hold the interpreter lock for any time."""
        node, waited, silent = self._node, 0.0, 0.0
        try:
            while not (await asyncio.wait([work], timeout=_TICK_SECONDS))[0]:
                waited, silent = waited + _TICK_SECONDS, 0 if self._has_heard else silent + _TICK_SECONDS
                least = QUIET_SECONDS if node.is_missed() else node.nodes.silence_seconds
                if silent >= max(least, min(waited - silent, LONGEST_SILENCE_SECONDS)):
                    raise TimeoutError("it fell silent")
                if silent > _TICK_SECONDS and is_late(silent):
                    raise Late
                if monotonic() > deadline and not self._unfilled:
                    raise TimeoutError("it did not answer")
                self._has_heard = False
        finally:
            work.cancel()
        work.result()
        self._has_heard = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail(exc if isinstance(exc, ssl.SSLError) else ConnectionError("it closed the connection"))

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._unfilled[0] if self._unfilled else self._scratch

    def buffer_updated(self, nbytes: int) -> None:
        self._has_heard = True
        self._node.hear()
        if self._unfilled:
            return self._advance(nbytes)
        self._input += self._scratch[:nbytes]
        try:
            self._parse()
        except InvalidInput:
            self._fail(ForeignReply())
        except ForeignReply as error:
            self._fail(error)

    def _parse(self) -> None:
        """Take in the head and the message, once they have come."""
        if not self._answer or self._answer.done():
            raise ForeignReply
        while (head := Head.starting(self._input)) and head.is_interim:
            self._input = self._input[head.size :]
            if head.is_crowded:
                self._node.hear_of_crowd()
        if not head or len(body := memoryview(self._input)[head.size :]) < wire.LENGTH_BYTES:
            return
        if (end := wire.message_end(body)) > _MOST_MESSAGE_BYTES:
            raise ForeignReply(head.status)
        if len(body) < end:
            return
        self._node.nodes.note_answer(self._node, head.status)
        if head.status != HTTPStatus.OK:
            return self._fail(wire.decode(body[:end], Failure)[0].exception())
        self._misdirected, self._input, rest = wire.decode(body[:end], ReadRanges.answer)[0], b"", body[end:]
        left_out = {each.at for each in self._misdirected}
        self._unfilled.extend(room for at, room in enumerate(self._rooms) if at not in left_out)
        if head.body_size != end + sum(map(len, self._unfilled)) or len(body) > head.body_size:
            raise ForeignReply(head.status)
        self.is_open = head.keeps_alive
        while rest:
            size = min(len(rest), len(self._unfilled[0]))
            self._unfilled[0][:size], rest = rest[:size], rest[size:]
            self._advance(size)
        self._advance(0)

    def _advance(self, size: int) -> None:
        unfilled = self._unfilled
        if size and size == len(unfilled[0]):
            unfilled.popleft()
        elif size:
            unfilled[0] = unfilled[0][size:]
        if not unfilled and self._answer and not self._answer.done():
            self._answer.set_result(self._misdirected)

    def _fail(self, error: Exception) -> None:
        self.close()
        if self._answer and not self._answer.done():
            self._answer.set_exception(error)
