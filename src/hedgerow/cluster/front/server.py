"""The front: the HTTP interface that clients call."""

import asyncio
import logging
import re
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import replace
from functools import partial
from http import HTTPStatus
from importlib.metadata import version
from time import monotonic
from typing import Any, TypeAlias

from prometheus_client import CONTENT_TYPE_LATEST

import hedgerow.service.handlers  # noqa: F401
from hedgerow.api import limits
from hedgerow.api.access import Caller
from hedgerow.api.outcomes import Failure
from hedgerow.api.request import Request
from hedgerow.cluster.calls.connectivity import Reach
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.front.access import Tokens
from hedgerow.cluster.front.admission import Gate, Place
from hedgerow.cluster.front.clock import Clock
from hedgerow.cluster.front.exchanges import JOINED_BYTES, Exchange
from hedgerow.cluster.front.gathering import Gathering
from hedgerow.cluster.front.listener import Acceptor
from hedgerow.cluster.front.metrics import FrontMetrics
from hedgerow.cluster.home.enrich import ClusterCoordinator
from hedgerow.cluster.node.loads import Loads
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.engine.coordination.turns import caller_waits
from hedgerow.engine.core import Engine
from hedgerow.enrich import protocol
from hedgerow.errors import HedgerowError, InvalidInput, Unauthorized, Unavailable
from hedgerow.format import records
from hedgerow.service import changes, messages, wire
from hedgerow.service.registry import REQUESTS, serve
from hedgerow.service.sizes import weigh
from hedgerow.util.tasks import offload, spawn

_HELD_BYTES = 128 << 20
_UNSENT_BYTES = 512 << 20
_SMALL_BYTES = 16 << 10
_WRITES_AT_ONCE = 12
_READS_AT_ONCE = 8
_LOOKUPS_AT_ONCE = 32
_OTHERS_AT_ONCE = 256
_HEARTBEATS_AT_ONCE = 8192
_LIFE_SECONDS = 0.25
_CROWD = 256
_STATUS_PATH = wire.PATH + messages.Status.__name__
_PLAIN_PATHS = "/alive", "/health", "/metrics"

_Answer: TypeAlias = tuple[list[bytes | memoryview], Place | None]
"""Its parts, and the room that it holds until it is sent."""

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
        self._working: dict[Exchange, tuple[float, float]] = {}
        """Each request in progress, when it came, and when its client last heard from us."""
        self._is_showing_life = False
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
        self._gathering = Gathering(Loads())
        self._clock = Clock.of(cluster, peers)
        self._tokens = Tokens(self._secrets.admin_token, lambda: self._ready().refs, self._clock.now_against)

    async def listen(self) -> None:
        tls = self._secrets.server_context() if self._cluster.tls else None
        Acceptor(partial(Exchange, self._answer), self._me.listen_host(), self._me.ports["front"], tls)
        spawn(self._metrics.report_forever())

    def start(self, engine: Engine) -> None:
        self.engine = replace(engine, now=self._clock.now)
        spawn(self._clock.keep_forever())
        spawn(self._gathering.run())

    def refuse(self, reason: str) -> None:
        """Say why there is no engine yet. Clients go on to the other nodes, which may be set up rightly."""
        self._refusal = f"{self._me.name} refuses to serve: {reason}"

    async def _show_life(self) -> None:
        """Tell each waiting client that its request is still being worked on.

        In a crowd these signs would slow the work, so there they get rarer the longer a client has waited.
        A node that is cut off gives none, which sends its clients to the others. It can still report its status.
        """
        while self._working:
            is_crowded = len(self._working) > _CROWD
            await asyncio.sleep(_LIFE_SECONDS * (2 if is_crowded else 1))
            now = monotonic()
            waiting = {key: it for key, it in self._working.items() if now - it[0] > _LIFE_SECONDS}
            is_cut_off = bool(waiting) and self._reach.is_lost()
            for http, (began, told) in waiting.items():
                if is_cut_off and http.head.path != _STATUS_PATH:
                    continue
                pause = min(told - began, wire.LONGEST_SILENCE_SECONDS) / 3 if is_crowded else 0
                if now - told >= pause:
                    self._working[http] = began, now
                    http.show_life()
        self._is_showing_life = False

    async def _answer(self, http: Exchange) -> None:
        began, name = monotonic(), http.head.path.removeprefix(wire.PATH)
        try:
            if name in _PLAIN_PATHS:
                return await self._answer_plainly(http)
            self._working[http] = began, began
            if not self._is_showing_life:
                self._is_showing_life = True
                spawn(self._show_life())
            try:
                parts, room = await self._serve(http, name)
            finally:
                del self._working[http]
        except HedgerowError as error:
            failure = error
        except Exception as error:
            logger.exception("%s failed", http.head.path)
            failure = HedgerowError(f"{self._me.name} failed with {error!r}; its log has more")
        else:
            with room or nullcontext():
                sizes = http.received_bytes, sum(map(len, parts))
                self._metrics.count(name, "ok", monotonic() - began, *sizes)
                is_write = issubclass(REQUESTS.get(name, object), messages.Operation)
                http.head.keeps_alive &= self._gathering.keeps(http, is_write, *sizes)
                return await http.send(HTTPStatus.OK, parts)
        refusal = Failure.of(failure)
        known = name if name in REQUESTS else "other"
        self._metrics.count(known, refusal.error, monotonic() - began, http.received_bytes, 0)
        await http.send(_status(failure), [wire.encode(refusal, None)])

    async def _answer_plainly(self, http: Exchange) -> None:
        status, text = HTTPStatus.OK, "alive"
        if http.head.path == "/metrics":
            return await http.send(status, [await self._metrics.text()], CONTENT_TYPE_LATEST)
        if http.head.path == "/health" and self._refusal and not self.engine:
            status, text = HTTPStatus.CONFLICT, self._refusal
        elif http.head.path == "/health":
            await self._ready().refs.get(records.STORE)
            text = "serving"
        await http.send(status, [text.encode()], "text/plain; charset=utf-8")

    async def _serve(self, http: Exchange, name: str) -> _Answer:
        path, size = http.head.path, http.head.size
        if not path.startswith(wire.PATH) and re.match(r"/v\d+/", path):
            raise InvalidInput(
                f"{self._me.name} runs hedgerow {version('hedgerow')}, and does not serve this client's release: "
                "install the same one"
            )
        caller = await self._tokens.caller(http.head.authorization.removeprefix("Bearer "))
        if path == _STATUS_PATH:
            return [wire.encode(await self._survey.status() | {"kept": self._kept()}, None)], None
        kind = REQUESTS.get(name)
        if kind is None or size is None:
            raise wire.no_such_request(path)
        if issubclass(kind, messages.Operation):
            caller.require("write")  # Before an upload is read.
        if size > limits.MAX_WRITE_BYTES:
            raise InvalidInput(f"a request may have {limits.MAX_WRITE_BYTES:,} bytes, not {size:,}")
        if size <= _SMALL_BYTES:
            return await self._run(http, kind, size, caller)
        with await self._memory.enter(wire.room_for(size)):
            return await self._run(http, kind, size, caller)

    async def _run(self, http: Exchange, kind: type[Request[Any]], size: int, caller: Caller) -> _Answer:
        request, data = await offload(size, wire.decode_request, await http.read(), kind)
        # Data that will grow, as a dictionary's does, counts as several writes.
        growth = max(0, await weigh(data) - size) if data and isinstance(request, messages.Operation) else 0
        with await self._gates.get(kind, self._others).enter(1 + growth * _WRITES_AT_ONCE // _HELD_BYTES):
            if not http.is_open:
                raise Unavailable("the client has stopped waiting")
            caller_waits.set(lambda: http.is_open)
            answer, table = await serve(self._ready(), self._coordinator, caller, request, data)
            size = table.get_total_buffer_size() if table else 0
            # Inside the gate, so that no more answers are made while these wait.
            room = await self._unsent.enter(size) if size > JOINED_BYTES else None
        try:
            return await offload(size // 8, wire.encode_parts, answer, table), room
        except BaseException:
            with room or nullcontext():
                raise

    def _ready(self) -> Engine:
        if self.engine is None:
            raise Unavailable(self._refusal or f"{self._me.name} is starting, and cannot reach the refs yet")
        return self.engine


def _status(error: HedgerowError) -> HTTPStatus:
    if isinstance(error, Unavailable):
        return HTTPStatus.SERVICE_UNAVAILABLE
    if isinstance(error, Unauthorized):
        return HTTPStatus.FORBIDDEN
    return HTTPStatus.INTERNAL_SERVER_ERROR if type(error) is HedgerowError else HTTPStatus.BAD_REQUEST
