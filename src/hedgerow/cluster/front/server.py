"""The front: the HTTP interface that clients call."""

import asyncio
import logging
import re
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from http import HTTPStatus
from time import monotonic
from typing import Any

from prometheus_client import CONTENT_TYPE_LATEST

import hedgerow.service.handlers  # noqa: F401
from hedgerow.api.costs import RequestClass
from hedgerow.api.outcomes import Failure
from hedgerow.api.release import RELEASE
from hedgerow.api.request import Request
from hedgerow.cluster.calls.connectivity import Reach
from hedgerow.cluster.calls.listener import Acceptor
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.transports import unbuffered
from hedgerow.cluster.front import appetite
from hedgerow.cluster.front.access import Tokens
from hedgerow.cluster.front.admission import AT_FULL_COST, GUEST_BYTES, SIZES, Gate, Place
from hedgerow.cluster.front.clock import Clock
from hedgerow.cluster.front.deputy import HANDED_OVER, ON_TRIAL, Deputy
from hedgerow.cluster.front.exchanges import JOINED_BYTES, Exchange
from hedgerow.cluster.front.gathering import Gathering
from hedgerow.cluster.front.map_news import Herald
from hedgerow.cluster.front.metrics import FrontMetrics
from hedgerow.cluster.front.slow_log import SlowLog, Visit
from hedgerow.cluster.front.transfers import Transfers
from hedgerow.cluster.home.enrich import ClusterCoordinator
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.node.loads import Loads
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.collect.lost_parts import Past
from hedgerow.engine import identity
from hedgerow.engine.coordination.turns import caller_waits
from hedgerow.engine.core import Engine
from hedgerow.engine.operations.allowance import briefly, here_or_by_deputy
from hedgerow.errors import HedgerowError, InvalidInput, Unauthorized, Unavailable
from hedgerow.format import records
from hedgerow.service import messages, wire
from hedgerow.service.registry import REQUESTS, serve
from hedgerow.service.sizes import weigh
from hedgerow.storage.copies import NotingLosses
from hedgerow.storage.objects import Bytes, Lost
from hedgerow.storage.silence import probe
from hedgerow.util.pace import pace
from hedgerow.util.tasks import offload, spawn

_SMALL_BYTES = 16 << 10
"""A body up to this is read before its request is admitted."""
_QUICK: set[RequestClass] = {"ref", "write", "lookup"}
_STOPPED: set[RequestClass] = {"lookup", "listing", "scan", "question"}
"""Work of these classes stops when its client has gone. An operation goes on, since a resubmission joins it."""
_SECOND_GATES: dict[RequestClass, str] = {
    "lookup": "answer",
    "scan": "answer",
    "listing": "comparison",
    "ref": "comparison",
    "write": "comparison",
    "upload": "comparison",
}
_OWN_TROUBLE = OSError, MemoryError, ImportError
"""A lack of descriptors or memory, or a failing disk, even in a late import. Another node may well succeed."""
_LIFE_SECONDS = 0.2
"""Between signs of life. The first must come well within the client's `HASTY_SECONDS`."""
_MAP_SECONDS = 0.5
_CROWD = 256
_STATUS_PATH = wire.PATH + messages.Status.__name__
_PLAIN_PATHS = "/alive", "/health", "/ready", "/metrics"

logger = logging.getLogger(__name__)


class Front:
    def __init__(
        self,
        cluster: Cluster,
        me: Node,
        peers: Peers,
        reach: Reach,
        kept: Callable[[], str] = str,
        refs: JournalRefs | None = None,
    ) -> None:
        self._kept = kept
        self._reach = reach
        self._deputy = Deputy(cluster, me, lambda: refs.leader if refs else me, peers.live.active)
        self._refs = refs
        self._live = peers.live
        self._herald = Herald(peers.live)
        self._cluster = cluster
        self._me = me
        self._secrets = Secrets(cluster.secrets)
        self._survey = Survey(cluster, peers)
        self._surveying: asyncio.Task[str | None] | None = None
        self._past: Past | None = None
        self._coordinator = ClusterCoordinator(peers)
        self.engine: Engine | None = None
        """None until the refs can be reached."""
        self._refusal: str | None = None
        self._working: dict[Exchange, tuple[float, float]] = {}
        """Each request in progress, when it came, and when its client last heard from us."""
        self._is_showing_life = self._is_cut_off = False
        self._gates, self._handed_over_gates = _gates(), _gates()
        self._transfers = Transfers(me.data)
        self._slow = SlowLog()
        gates = *self._gates.values(), *self._handed_over_gates.values()
        self._metrics = FrontMetrics(me, peers, lambda: sum(gate.waiting for gate in gates))
        self._gathering = Gathering(Loads())
        self._clock = Clock.of(peers)
        self._tokens = Tokens(
            self._secrets.admin_token,
            lambda: self._ready().refs,
            self._clock.now_against,
            refs.vigil if refs else None,
        )
        self._tokens_awake = Tokens(
            self._secrets.admin_token, partial(JournalRefs, cluster, peers), Clock.of(peers).now_against
        )
        """It is unused, and so remembers nothing, until this machine has slept."""

    async def listen(self) -> None:
        tls = unbuffered(self._secrets.server_context()) if self._cluster.tls else None
        host, port = self._me.listen_host(), self._me.ports["front"]
        Acceptor(partial(Exchange, self._answer), host, port, tls, is_crowded=self._is_crowded)
        spawn(self._metrics.report_forever())
        spawn(self._slow.watch_forever())

    def start(self, engine: Engine) -> None:
        self.engine = replace(engine, now=self._clock.now)
        spawn(self._clock.keep_forever())
        spawn(self._gathering.run())

    def refuse(self, reason: str) -> None:
        """Say why there is no engine yet. Clients go on to the other nodes, which may be set up rightly."""
        self._refusal = f"{self._me.name} refuses to serve: {reason}"

    async def _status(self) -> dict[str, Any]:
        disagreement = self._clock.disagreement()
        waiting = {self._me.name: f"the time: {disagreement}"} if disagreement else None
        if self._refs:
            with suppress(Unavailable, TimeoutError):  # A command that has just returned must show.
                async with asyncio.timeout(_MAP_SECONDS):
                    await self._live.fresh()
        status = await self._survey.status(self._count_needed, waiting)
        return status | {"move": await self._survey.progress(self._refs) if self._refs else ""}

    async def _count_needed(self) -> int:
        engine = self._ready()
        assert isinstance(engine.objects, NotingLosses)
        lost = await engine.objects.losses()
        if not self._past or self._past.lost != lost:
            self._past = Past(engine, lost)
        try:
            return len(lost - await self._past.names())
        except Lost:  # What it remembers may have been collected.
            self._past = None
            raise

    def _is_crowded(self) -> bool:
        return len(self._working) > _CROWD

    async def _show_life(self) -> None:
        """Tell each waiting client that its request is still being worked on.

        In a crowd these signs would slow the work, so there they get rarer the longer a client has waited.
        A node that is cut off gives none, which sends its clients to the others. It can still report its status.
        """
        while self._working:
            is_crowded = self._is_crowded()
            await asyncio.sleep(_LIFE_SECONDS / (2 if is_crowded else 4))
            now = monotonic()
            waiting = {key: it for key, it in self._working.items() if now - it[0] > _LIFE_SECONDS / 2}
            self._is_cut_off = bool(waiting) and self._reach.is_lost()
            for http, (began, told) in waiting.items():
                if self._is_cut_off and http.head.path != _STATUS_PATH:
                    continue
                pause = min(told - began, wire.LONGEST_SILENCE_SECONDS) / 3 if is_crowded else 0
                if now - told >= max(pause, _LIFE_SECONDS):
                    self._working[http] = began, now
                    http.show_life(is_crowded)
        self._is_showing_life = False

    async def _answer(self, http: Exchange) -> None:
        name = http.head.path.removeprefix(wire.PATH)
        visit = Visit(
            name if name in REQUESTS or name == messages.Status.__name__ else "other", self._me.name
        )
        self._slow.running.add(visit)
        outcome = "its client had gone"
        try:
            outcome = await self._answer_or_refuse(http, visit)
        finally:
            if visit.place:
                visit.place.leave()
            self._slow.end(visit, outcome)

    async def _answer_or_refuse(self, http: Exchange, visit: Visit) -> str:
        name, began = visit.name, visit.began
        try:
            if http.head.path in _PLAIN_PATHS:
                await self._answer_plainly(http)
                return "ok"
            self._working[http] = began, began
            if self._is_crowded() and not self._is_cut_off:
                http.show_life(is_crowded=True)  # The next may be too late to keep the client.
            if not self._is_showing_life:
                self._is_showing_life = True
                spawn(self._show_life())
            try:
                parts = await self._serve(http, visit)
            except Unavailable:
                await self._refuse_if_admitted_asleep(http, visit)
                raise
            finally:
                http.stops_if_lost = False
                del self._working[http]
        except HedgerowError as error:
            failure = error
        except Exception as error:
            logger.exception("%s failed", http.head.path)
            kind = Unavailable if isinstance(error, _OWN_TROUBLE) else HedgerowError
            failure = kind(f"{self._me.name} failed with {error!r}; its log has more")
        else:
            ready, size = monotonic(), sum(map(len, parts))
            self._metrics.count(name, "ok", ready - began, http.received_bytes, size)
            is_write = issubclass(REQUESTS.get(name, object), messages.Operation)
            http.keeps_alive &= self._gathering.keeps(http, is_write, http.received_bytes, size)
            if visit.place and size > JOINED_BYTES:
                await self._transfers.send(http, visit.place, parts)
                visit.waited("sending", ready)
            else:
                await self._send(http, visit, HTTPStatus.OK, parts)
            return "ok"
        refusal = Failure.of(failure)
        self._metrics.count(name, refusal.error, monotonic() - began, http.received_bytes, 0)
        await self._send(http, visit, _status(failure), [wire.encode(refusal, None)])
        return refusal.error

    async def _refuse_if_admitted_asleep(self, http: Exchange, visit: Visit) -> None:
        """If the token ended while this machine was suspended, its client need not doubt that nothing was written."""
        if not (self._refs and (vigil := self._refs.vigil) and vigil.has_slept):
            return
        try:
            await self._tokens_awake.caller(http.head.authorization.removeprefix("Bearer "))
        except Unauthorized:
            if vigil.has_run_none_since(visit.began):
                raise

    async def _send(self, http: Exchange, visit: Visit, status: HTTPStatus, parts: list[Bytes]) -> None:
        if place := visit.place:
            visit.place = None
            place.leave()
        await http.send(status, parts)

    async def _answer_plainly(self, http: Exchange) -> None:
        status, text = HTTPStatus.OK, "alive"
        if http.head.path == "/metrics":
            return await http.send(status, [await self._metrics.text()], CONTENT_TYPE_LATEST)
        if http.head.path != "/alive" and self._refusal and not self.engine:
            status, text = HTTPStatus.CONFLICT, self._refusal
        elif http.head.path != "/alive":
            if disagreement := self._clock.disagreement():
                raise Unavailable(disagreement)
            await self._ready().refs.get(records.STORE)
            if self._cluster.s3:
                await probe(self._ready().objects)
            text = "serving"
            if http.head.path == "/ready":
                lack = await self._lack()
                status = HTTPStatus.SERVICE_UNAVAILABLE if lack else HTTPStatus.OK
                text = f"{self._me.name} {lack or 'is ready'}"
        await http.send(status, [text.encode()], "text/plain; charset=utf-8")

    async def _lack(self) -> str | None:
        """Anyone may ask, and the answer takes calls to every role. So callers share a survey that is under way."""
        assert self._refs
        if not self._surveying or self._surveying.done():
            self._surveying = spawn(self._survey.lack(self._me, self._refs))
        return await asyncio.shield(self._surveying)

    async def _serve(self, http: Exchange, visit: Visit) -> list[Bytes]:
        path, size = http.head.path, http.head.size
        if not path.startswith(wire.PATH) and re.match(r"/v\d+/", path):
            raise InvalidInput(
                f"{self._me.name} runs hedgerow {RELEASE}, and does not serve this client's release: "
                "install the same one"
            )
        is_operation = issubclass(REQUESTS.get(visit.name, object), messages.Operation)
        secret = http.head.authorization.removeprefix("Bearer ")
        caller = await self._tokens.caller(secret, calls_the_refs=is_operation)
        visit.token = caller.token
        if path == _STATUS_PATH:
            return [wire.encode(await self._status() | {"kept": self._kept()}, None)]
        http.header = await self._herald.answer(http.head.map)
        kind = REQUESTS.get(visit.name)
        if kind is None or size is None:
            raise InvalidInput(f"{path!r:.80} is not a request, or came without its length")
        if is_operation:
            caller.require("write")  # Before an upload is read.
        if size > kind.cost.most_bytes:
            raise InvalidInput(f"a request may have {kind.cost.most_bytes:,} bytes, not {size:,}")
        if size <= _SMALL_BYTES:
            request, data = wire.decode_request(await http.read(), kind)
        else:
            body = await self._receive(http, visit, kind, size)
            request, data = await offload(size, wire.decode_request, body, kind)
            del body  # Columns that have been expanded do not need it.
        # Data may stand for far more than its size, as a dictionary's does.
        size = max(size, await weigh(data)) if data and is_operation else size
        request_class, cost_bytes = request.own_cost.of(size, len(data) if data else 0)
        http.stops_if_lost = (request_class in _STOPPED and not is_operation) or kind is messages.TryMerge
        await self._admit(http, visit, request_class, cost_bytes + request.answer_bytes)
        caller_waits.set(lambda: http.is_open)
        if request_class == "scan":
            await pace.give_way()
        with pace if request_class in _QUICK else nullcontext(), self._appetite(http, visit, request_class):
            here = partial(serve, self._ready(), self._coordinator, caller, request, data)
            if http.head.query and (trial := ON_TRIAL.fullmatch(http.head.query)):
                answer, table = await briefly(here, int(trial[1]))
            else:
                answer, table = await here_or_by_deputy(
                    here,
                    lambda: http.head.query != HANDED_OVER and self._deputy.exists(),
                    partial(self._deputy.serve, secret, request, data),
                )
        if _must_leave_a_mark(request) and not (engine := self._ready()).role:
            await identity.stamp(engine.refs, engine.objects, engine.store)
        if table is None:
            return [wire.encode(answer, None)]
        return list(await offload(table.get_total_buffer_size() // 8, wire.encode_parts, answer, table))

    def _gates_for(self, http: Exchange) -> dict[str, Gate]:
        is_handed_over = (query := http.head.query) and (query == HANDED_OVER or ON_TRIAL.fullmatch(query))
        return self._handed_over_gates if is_handed_over else self._gates

    def _appetite(
        self, http: Exchange, visit: Visit, request_class: RequestClass
    ) -> AbstractContextManager[None]:
        if not (name := _SECOND_GATES.get(request_class)):
            return nullcontext()
        gate = self._gates_for(http)[name]
        return appetite.Appetite(visit, gate, keeps_all=name == "answer", moves=request_class == "lookup")

    async def _receive(self, http: Exchange, visit: Visit, kind: type[Request[Any]], size: int) -> Bytes:
        place = await self._admit(http, visit, *kind.cost.of(size))
        began = monotonic()
        body = await self._transfers.receive(http, place, size)
        visit.waited("receiving", began)
        return body

    async def _admit(
        self, http: Exchange, visit: Visit, request_class: RequestClass, cost_bytes: int
    ) -> Place:
        """A request that was admitted to be read is admitted again, if it then proves to need more."""
        gate, former = self._gates_for(http)[request_class], visit.place
        weight = gate.weight(cost_bytes)
        needed = cost_bytes if former and former.room in AT_FULL_COST else weight
        if former and former.gate is gate and needed <= 2 * former.held:
            former.keep(needed)
            place = former
        else:
            place = visit.place = Place(gate, visit.token, weight, cost_bytes)
            if former:
                former.leave()
            if not gate.admit_now(place):
                began = monotonic()
                await gate.admit(place, is_back=bool(former and former.gate is gate))
                visit.waited(f"gate of {request_class}s", began)
        if not http.is_open:
            raise Unavailable("the client has stopped waiting")
        return place

    def _ready(self) -> Engine:
        if self.engine is None:
            raise Unavailable(self._refusal or f"{self._me.name} is starting, and cannot reach the refs yet")
        return self.engine


def _gates() -> dict[str, Gate]:
    first: dict[str, Gate] = {name: Gate(*size, GUEST_BYTES.get(name, 0)) for name, size in SIZES.items()}
    return first | {name: Gate(*appetite.SIZE) for name in _SECOND_GATES.values()}


def _must_leave_a_mark(request: Request[Any]) -> bool:
    """These leave no object, so refs that lacked them would look right. Branches come and go too often for that."""
    return isinstance(request, messages.Protect) or (
        isinstance(request, messages.CreateRef) and request.kind == "pin"
    )


def _status(error: HedgerowError) -> HTTPStatus:
    if isinstance(error, Unavailable):
        return HTTPStatus.SERVICE_UNAVAILABLE
    if isinstance(error, Unauthorized):
        return HTTPStatus.FORBIDDEN
    return HTTPStatus.INTERNAL_SERVER_ERROR if type(error) is HedgerowError else HTTPStatus.BAD_REQUEST
