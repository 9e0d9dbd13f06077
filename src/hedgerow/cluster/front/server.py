"""The front: the HTTP interface that clients call."""

import asyncio
import logging
import re
from collections.abc import Callable
from contextlib import AsyncExitStack
from dataclasses import replace
from http import HTTPStatus
from importlib.metadata import version
from time import monotonic
from typing import Any

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST

import hedgerow.service.handlers  # noqa: F401
from hedgerow import limits
from hedgerow.access import Caller
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.config import Cluster, Node
from hedgerow.cluster.enriching import ClusterCoordinator
from hedgerow.cluster.front.accepting import Acceptor
from hedgerow.cluster.front.access import Tokens
from hedgerow.cluster.front.admission import Gate
from hedgerow.cluster.front.clock import Clock
from hedgerow.cluster.front.metrics import FrontMetrics
from hedgerow.cluster.reach import Reach
from hedgerow.cluster.secrets import Secrets
from hedgerow.cluster.status import Survey
from hedgerow.engine.core import Engine
from hedgerow.enrich import protocol
from hedgerow.errors import HedgerowError, InvalidInput, Unauthorized, Unavailable
from hedgerow.format import records
from hedgerow.outcomes import Failure
from hedgerow.request import Request
from hedgerow.service import changes, messages, wire
from hedgerow.service.registry import REQUESTS, serve
from hedgerow.service.weighing import weigh
from hedgerow.tasks import offload, spawn

_HELD_BYTES = 128 << 20
_UNSENT_BYTES = 512 << 20
_SEND_BYTES = 4 << 20
_JOINED_BYTES = 64 << 10
_SMALL_BYTES = 16 << 10
_WRITES_AT_ONCE = 12
_READS_AT_ONCE = 8
_LOOKUPS_AT_ONCE = 32
_OTHERS_AT_ONCE = 256
_HEARTBEATS_AT_ONCE = 8192
_STALLED_UPLOAD_SECONDS = 10
_STALLED_ANSWER_SECONDS = 20
_LIFE_SECONDS = 0.25
_CROWD = 256
_STATUS_PATH = wire.PATH + messages.Status.__name__

logger = logging.getLogger(__name__)


class Front:
    def __init__(
        self, cluster: Cluster, me: Node, peers: Peers, reach: Reach, kept: Callable[[], str] = str
    ) -> None:
        self._kept = kept
        self._reach = reach
        self._cluster = cluster
        self._me = me
        self._secrets = Secrets(cluster.secrets)
        self._survey = Survey(cluster, peers)
        self._coordinator = ClusterCoordinator(cluster, peers)
        self.engine: Engine | None = None
        """None until the refs can be reached."""
        self._refusal: str | None = None
        self._working: dict[int, tuple[web.BaseRequest, float, float]] = {}
        """Each request in progress, when it came, and when its client last heard from us."""
        self._memory = Gate(_HELD_BYTES)
        self._unsent = Gate(_UNSENT_BYTES)
        # Each kind of work has its own gate, so that merges never wait behind uploads or scans.
        writes, reads, lookups = Gate(_WRITES_AT_ONCE), Gate(_READS_AT_ONCE), Gate(_LOOKUPS_AT_ONCE)
        self._gates: dict[type, Gate] = {
            messages.ImportRows: writes,
            messages.Attach: writes,
            messages.Read: reads,
            messages.Take: reads,
            messages.MissingIn: reads,
            protocol.FindGaps: reads,
            protocol.ReadGaps: reads,
            messages.Get: lookups,
            messages.MissingAmong: lookups,
            changes.Compare: lookups,
            protocol.Sync: Gate(_HEARTBEATS_AT_ONCE),
        }
        self._others = Gate(_OTHERS_AT_ONCE)
        gates = self._memory, writes, reads, lookups, self._others
        self._metrics = FrontMetrics(me, peers, lambda: sum(gate.waiting for gate in gates))
        self._clock = Clock.of(cluster, peers)
        self._tokens = Tokens(self._secrets.admin_token, lambda: self._ready().refs, self._clock.now)

    async def listen(self) -> None:
        server = web.Server(
            self._answer, access_log=None, read_bufsize=1 << 16, auto_decompress=False, keepalive_timeout=600
        )
        tls = self._secrets.server_context() if self._cluster.tls else None
        Acceptor(server, self._me.listen_host(), self._me.ports["front"], tls)
        spawn(self._metrics.report_forever())
        spawn(self._show_life())

    def start(self, engine: Engine) -> None:
        self.engine = replace(engine, now=self._clock.now)
        spawn(self._clock.keep_forever())

    def refuse(self, reason: str) -> None:
        """Say why there is no engine yet. Clients go on to the other nodes, which may be set up rightly."""
        self._refusal = f"{self._me.name} refuses to serve: {reason}"

    async def _show_life(self) -> None:
        """Tell each waiting client that its request is still being worked on.

        In a crowd these signs would slow the work, so there they get rarer the longer a client has waited.
        A node that is cut off gives none, which sends its clients to the others. It can still report its status.
        """
        while True:
            is_crowded = len(self._working) > _CROWD
            await asyncio.sleep(_LIFE_SECONDS * (2 if is_crowded else 1))
            now = monotonic()
            waiting = {key: it for key, it in self._working.items() if now - it[1] > _LIFE_SECONDS}
            is_cut_off = bool(waiting) and self._reach.is_lost()
            for key, (http, began, told) in waiting.items():
                if is_cut_off and http.raw_path != _STATUS_PATH:
                    continue
                pause = min(told - began, wire.LONGEST_SILENCE_SECONDS) / 3 if is_crowded else 0
                if now - told >= pause and http.transport and not http.transport.is_closing():
                    self._working[key] = http, began, now
                    http.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    async def _answer(self, http: web.BaseRequest) -> web.StreamResponse:
        began, name = monotonic(), http.raw_path.removeprefix(wire.PATH)
        try:
            if http.raw_path == "/alive":
                return web.Response(text="alive")
            if http.raw_path == "/health":
                if self._refusal and not self.engine:
                    return web.Response(status=HTTPStatus.CONFLICT, text=self._refusal)
                await self._ready().refs.get(records.STORE)
                return web.Response(text="serving")
            if http.raw_path == "/metrics":
                return web.Response(
                    body=await self._metrics.text(), headers={"Content-Type": CONTENT_TYPE_LATEST}
                )
            async with AsyncExitStack() as until_sent:
                self._working[id(http)] = http, began, began
                try:
                    parts = await self._serve(http, name, until_sent)
                finally:
                    del self._working[id(http)]
                size = sum(map(len, parts))
                self._metrics.count(name, "ok", monotonic() - began, http.content.total_bytes, size)
                if size <= _JOINED_BYTES:
                    return web.Response(body=b"".join(parts))
                return await _stream(http, parts, size)
        except HedgerowError as error:
            failure = error
        except Exception as error:
            logger.exception("%s failed", http.raw_path)
            failure = HedgerowError(f"{self._me.name} failed with {error!r}; its log has more")
        refusal = Failure.of(failure)
        known = name if name in REQUESTS else "other"
        self._metrics.count(known, refusal.error, monotonic() - began, http.content.total_bytes, 0)
        return web.Response(status=_status(failure), body=wire.encode(refusal, None))

    async def _serve(
        self, http: web.BaseRequest, name: str, until_sent: AsyncExitStack
    ) -> list[bytes | memoryview]:
        if not http.raw_path.startswith(wire.PATH) and re.match(r"/v\d+/", http.raw_path):
            raise InvalidInput(
                f"{self._me.name} runs hedgerow {version('hedgerow')}, and does not serve this client's release: "
                "install the same one"
            )
        caller = await self._tokens.caller(http.headers.get("Authorization", "").removeprefix("Bearer "))
        if http.raw_path == _STATUS_PATH:
            return [wire.encode(await self._survey.status() | {"kept": self._kept()}, None)]
        kind = REQUESTS.get(name)
        size = http.content_length
        if kind is None or size is None:
            raise InvalidInput(f"{http.raw_path!r:.80} is not a request, or came without its length")
        if issubclass(kind, messages.Operation):
            caller.require("write")  # Before an upload is read.
        if size > limits.MAX_WRITE_BYTES:
            raise InvalidInput(f"a request may have {limits.MAX_WRITE_BYTES:,} bytes, not {size:,}")
        if size <= _SMALL_BYTES:
            return await self._run(http, kind, size, caller, until_sent)
        async with self._memory.enter(size):
            return await self._run(http, kind, size, caller, until_sent)

    async def _run(
        self,
        http: web.BaseRequest,
        kind: type[Request[Any]],
        size: int,
        caller: Caller,
        until_sent: AsyncExitStack,
    ) -> list[bytes | memoryview]:
        request, data = await offload(size, wire.decode_request, await _read(http, size), kind)
        # Data that will grow, as a dictionary's does, counts as several writes.
        growth = max(0, await weigh(data) - size) if data and isinstance(request, messages.Operation) else 0
        async with self._gates.get(kind, self._others).enter(1 + growth * _WRITES_AT_ONCE // _HELD_BYTES):
            if http.transport is None or http.transport.is_closing():
                raise Unavailable("the client has stopped waiting")
            answer, table = await serve(self._ready(), self._coordinator, caller, request, data)
            size = table.get_total_buffer_size() if table else 0
            if size > _JOINED_BYTES:  # Inside the gate, so that no more answers are made while these wait.
                await until_sent.enter_async_context(self._unsent.enter(size))
        return await offload(size // 8, wire.encode_parts, answer, table)

    def _ready(self) -> Engine:
        if self.engine is None:
            raise Unavailable(self._refusal or f"{self._me.name} is starting, and cannot reach the refs yet")
        return self.engine


async def _stream(http: web.BaseRequest, parts: list[bytes | memoryview], size: int) -> web.StreamResponse:
    """Send a large body without joining it to its headers, which would copy it."""
    response = web.StreamResponse(headers={"Content-Length": str(size)})
    try:
        await response.prepare(http)
        for part in parts:
            for at in range(0, len(part), _SEND_BYTES):
                async with asyncio.timeout(_STALLED_ANSWER_SECONDS):
                    await response.write(memoryview(part)[at : at + _SEND_BYTES])
    except (TimeoutError, ConnectionError):
        if http.transport:
            http.transport.abort()
    return response


async def _read(http: web.BaseRequest, size: int) -> memoryview:
    body = wire.allocate(size)
    at = 0
    try:
        while at < size:
            async with asyncio.timeout(_STALLED_UPLOAD_SECONDS):
                chunk, _ = await http.content.readchunk()
            if not chunk:
                raise ConnectionError
            body[at : at + len(chunk)] = chunk
            at += len(chunk)
    except (TimeoutError, ConnectionError, web.RequestPayloadError):
        raise Unavailable("the request stalled or was cut short") from None
    return body


def _status(error: HedgerowError) -> HTTPStatus:
    if isinstance(error, Unavailable):
        return HTTPStatus.SERVICE_UNAVAILABLE
    if isinstance(error, Unauthorized):
        return HTTPStatus.FORBIDDEN
    return HTTPStatus.INTERNAL_SERVER_ERROR if type(error) is HedgerowError else HTTPStatus.BAD_REQUEST
