"""The front: the HTTP interface that clients call."""

import asyncio
import logging
import re
import socket
from collections.abc import Callable
from contextlib import nullcontext, suppress
from dataclasses import replace
from functools import partial
from http import HTTPStatus
from time import monotonic
from typing import Any, NamedTuple

from msgspec import structs
from prometheus_client import CONTENT_TYPE_LATEST

import hedgerow.service.handlers  # noqa: F401
from hedgerow.api.outcomes import Failure
from hedgerow.api.release import RELEASE
from hedgerow.api.request import Request, RequestClass
from hedgerow.api.timeouts import LIFE_SECONDS, LONGEST_SILENCE_SECONDS
from hedgerow.cluster.calls.connectivity import Reach
from hedgerow.cluster.calls.listener import Acceptor
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.transports import unbuffered
from hedgerow.cluster.front import admission
from hedgerow.cluster.front.access import Tokens
from hedgerow.cluster.front.admission import (
    AT_FULL_COST,
    GUEST_BYTES,
    SIZES,
    Gate,
    Place,
    ReadAdmission,
    SlowLog,
    Visit,
)
from hedgerow.cluster.front.balancing import Gathering, Inbox
from hedgerow.cluster.front.clock import Clock
from hedgerow.cluster.front.exchanges import JOINED_BYTES, Exchange
from hedgerow.cluster.front.forwarding import HANDED_OVER, ON_TRIAL, Deputy
from hedgerow.cluster.front.metrics import FrontMetrics
from hedgerow.cluster.front.ranges import Planner, RangeServer, Seals
from hedgerow.cluster.front.routing_hints import BusyHint, Herald
from hedgerow.cluster.front.transfers import Transfers
from hedgerow.cluster.home.enrich import ClusterCoordinator
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.node.shared_memory import Loads
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.collect.losses import Past
from hedgerow.engine import identity
from hedgerow.engine.coordination import helpers
from hedgerow.engine.coordination.scheduling import caller_waits
from hedgerow.engine.core import Engine
from hedgerow.engine.operations.allowance import briefly, here_or_by_deputy
from hedgerow.errors import HedgerowError, InvalidInput, Unauthorized, Unavailable
from hedgerow.format import records
from hedgerow.format.payloads import APART
from hedgerow.service import messages, wire
from hedgerow.service.audio import PLANNABLE, ReadRanges
from hedgerow.service.registry import REQUESTS, serve
from hedgerow.service.wire import weigh
from hedgerow.storage.copies import NotingLosses
from hedgerow.storage.objects import Bytes, Lost
from hedgerow.storage.reachability import probe
from hedgerow.util import tasks
from hedgerow.util.tasks import offload, pace, spawn
from hedgerow.util.tls import granting_quicker_cipher

_SMALL_BYTES = 16 << 10
"""A body up to this is read before its request is admitted."""
_QUICK: set[RequestClass] = {"ref", "write", "lookup"}
"""Long work, such as a scan, gives way to requests of these classes."""
_STOPPED: set[RequestClass] = {"lookup", "listing", "scan", "question"}
"""Work of these classes stops when its client has gone. An operation goes on, since a resubmission joins it."""
_OWN_TROUBLE = OSError, MemoryError, ImportError
"""A lack of descriptors or memory, or a failing disk, even in a late import. Another node may well succeed."""
_NOT_PACED = nullcontext()
_MAP_SECONDS = 0.5
_CROWD = 256
"""A front with more requests in progress is crowded. It gives fewer signs of life, and accepts connections more
slowly."""
_STATUS_PATH = wire.PATH + messages.Status.__name__
_PLAIN_PATHS = "/alive", "/health", "/ready", "/metrics"


class _Route(NamedTuple):
    name: str
    """For metrics and logs."""
    kind: type[Request[Any]] | None = None
    is_operation: bool = False


_OTHER = _Route("other")
_PLAIN = _Route("other")
_ROUTES = {
    wire.PATH + name: _Route(name, kind, issubclass(kind, messages.Operation))
    for name, kind in (REQUESTS | {ReadRanges.__name__: ReadRanges}).items()
} | {_STATUS_PATH: _Route(messages.Status.__name__), **dict.fromkeys(_PLAIN_PATHS, _PLAIN)}
_MAY_LEAVE_A_MARK = messages.Protect, messages.CreateRef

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
        self._busy = BusyHint(peers.live, refs) if refs else None
        self._cluster = cluster
        self._me = me
        self._secrets = Secrets(cluster.secrets)
        seals = Seals(self._secrets.peer_secret)
        self._planner, self._ranges = Planner(peers.live, seals), RangeServer(peers.live, seals)
        self._survey = Survey(cluster, peers)
        self._surveying: asyncio.Task[str | None] | None = None
        self._past: Past | None = None
        self._coordinator = ClusterCoordinator(peers)
        self.engine: Engine | None = None
        """None until the refs can be reached."""
        self._refusal: str | None = None
        self._working: dict[Exchange, tuple[float, float]] = {}
        """The requests in progress, oldest first: when each came, and when its client last heard from us."""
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
            refs.suspend_detector if refs else None,
        )
        self._tokens_awake = Tokens(
            self._secrets.admin_token, partial(JournalRefs, cluster, peers), Clock.of(peers).now_against
        )
        """A second cache of tokens, first used after this machine was suspended, when the main one may hold tokens that
        have ended."""

    async def listen(self) -> None:
        tls = (
            granting_quicker_cipher(unbuffered(self._secrets.server_context())) if self._cluster.tls else None
        )
        host, port = self._me.listen_host(), self._me.ports["front"]

        def passes_on(connection: socket.socket) -> bool:
            better = self._gathering.better_inbox(monotonic())
            return better is not None and inbox.pass_writer(connection, better)

        serving = partial(Exchange, self._answer)
        acceptor = Acceptor(serving, host, port, tls, is_crowded=self._is_crowded, passes_on=passes_on)
        if tls:
            self._gathering.inbox = (inbox := Inbox(acceptor.take)).name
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
        status, clients = await asyncio.gather(
            self._survey.status(self._count_needed, waiting), self._metrics.clients()
        )
        return status | {
            "clients": clients,
            "move": await self._survey.progress(self._refs) if self._refs else "",
        }

    async def _count_needed(self) -> int:
        engine = self._ready()
        assert isinstance(engine.objects, NotingLosses)
        lost = await engine.objects.losses()
        if not self._past or self._past.lost != lost:
            self._past = Past(engine, lost)
        try:
            return len(lost - await self._past.names())
        except Lost:  # The history that `_past` remembers may have been collected.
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
            await asyncio.sleep(LIFE_SECONDS / (2 if is_crowded else 4))
            now = monotonic()
            oldest, _ = next(iter(self._working.values()), (now, now))
            self._is_cut_off = now - oldest > LIFE_SECONDS / 2 and self._reach.is_lost()
            due = now - LIFE_SECONDS
            for http, (began, told) in [each for each in self._working.items() if each[1][1] <= due]:
                if self._is_cut_off and http.head.path != _STATUS_PATH:
                    continue
                if not is_crowded or now - told >= min(told - began, LONGEST_SILENCE_SECONDS) / 3:
                    self._working[http] = began, now
                    http.show_life(is_crowded)
        self._is_showing_life = False

    async def _answer(self, http: Exchange) -> None:
        name, kind, is_operation = route = _ROUTES.get(http.head.path, _OTHER)
        self._slow.running.add(visit := Visit(name, self._me.name))
        began, outcome = visit.began, "its client had gone"
        try:
            try:
                if route is _PLAIN:
                    await self._answer_plainly(http)
                    outcome = "ok"
                    return
                self._working[http] = began, began
                if len(self._working) > _CROWD or not self._is_showing_life:
                    self._begin_to_show_life(http)
                try:
                    parts = await self._serve(http, visit, kind, is_operation)
                except Unavailable:
                    await self._refuse_if_admitted_asleep(http, visit)
                    raise
                finally:
                    http.stops_if_lost = False
                    del self._working[http]
            except Exception as error:
                outcome = await self._refuse(http, visit, error)
                return
            ready, size, place = monotonic(), sum(map(len, parts)), visit.place
            self._metrics.count(
                (name, "ok", visit.token, visit.release), ready - began, http.received_bytes, size
            )
            if is_operation and self._busy:
                http.header += self._busy.header(ready)
            if not self._gathering.keeps(http, is_operation, http.received_bytes, size):
                http.keeps_alive = False
            if place and size > JOINED_BYTES:
                await self._transfers.send(http, place, parts)
                visit.waited("sending", ready)
            elif size > JOINED_BYTES or len(parts) > 1 or not http.send_now(parts[0]):
                await self._send(http, visit, HTTPStatus.OK, parts)
            outcome = "ok"
        finally:
            if visit.place:
                visit.place.leave()
            self._slow.end(visit, outcome)

    def _begin_to_show_life(self, http: Exchange) -> None:
        if self._is_crowded() and not self._is_cut_off:
            http.show_life(is_crowded=True)  # The loop's next sign may come too late to keep the client.
        if not self._is_showing_life:
            self._is_showing_life = True
            spawn(self._show_life())

    async def _refuse(self, http: Exchange, visit: Visit, error: Exception) -> str:
        """Answer with an error, and return its name for the log."""
        if not isinstance(error, HedgerowError):
            logger.exception("%s failed", http.head.path)
            kind = Unavailable if isinstance(error, _OWN_TROUBLE) else HedgerowError
            error = kind(f"{self._me.name} failed with {error!r}; its log has more")
        refusal = Failure.of(error)
        labels = visit.name, refusal.error, visit.token, visit.release
        self._metrics.count(labels, monotonic() - visit.began, http.received_bytes, 0)
        await self._send(http, visit, _status(error), [wire.encode(refusal, None)])
        return refusal.error

    async def _refuse_if_admitted_asleep(self, http: Exchange, visit: Visit) -> None:
        """Raise `Unauthorized` if the request's token ended while this machine was suspended, and nothing was written
        for it.

        The client then gets a final refusal, where `Unavailable` would leave it in doubt.
        """
        if not (
            self._refs and (suspend_detector := self._refs.suspend_detector) and suspend_detector.has_slept
        ):
            return
        try:
            await self._tokens_awake.caller(http.head.token)
        except Unauthorized:
            if suspend_detector.has_run_none_since(visit.began):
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
        """What keeps this node from being ready, if anything. `/ready` needs no token, and its answer takes calls to
        every role, so callers share a survey that is under way."""
        assert self._refs
        if not self._surveying or self._surveying.done():
            self._surveying = spawn(self._survey.lack(self._me, self._refs))
        return await asyncio.shield(self._surveying)

    async def _serve(
        self, http: Exchange, visit: Visit, kind: type[Request[Any]] | None, is_operation: bool
    ) -> list[Bytes]:
        """Authenticate, read, admit and run one request. Returns the parts of its answer."""
        head = http.head
        if not kind and not head.path.startswith(wire.PATH) and re.match(r"/v\d+/", head.path):
            raise InvalidInput(
                f"{self._me.name} runs hedgerow {RELEASE}, and does not serve this client's release: "
                "install the same one"
            )
        caller = await self._tokens.caller(head.token, is_operation)
        visit.token, visit.release = caller.token, "" if head.query else head.release
        if not kind and head.path == _STATUS_PATH:
            return [wire.encode(await self._status() | {"kept": self._kept()}, None)]
        if head.map:
            http.header = await self._herald.answer(head.map)
        if not kind:
            raise InvalidInput(
                f"{head.path!r:.80} is not a request of hedgerow {RELEASE}, which {self._me.name} runs. "
                "Upgrade the cluster to this client's release"
            )
        if (size := head.size) is None:
            raise InvalidInput(f"{head.path} came without its length")
        if is_operation:
            caller.require("write")  # Before an upload is read.
        if size > kind.cost.most_bytes:
            raise InvalidInput(f"a request may have {kind.cost.most_bytes:,} bytes, not {size:,}")
        gates = self._handed_over_gates if head.query and _is_handed_over(head.query) else self._gates
        if size <= _SMALL_BYTES:
            request, data = wire.decode_request(http.read_now() or await http.read(), kind)
        else:
            body = await self._receive(http, visit, gates, kind, size)
            request, data = await offload(size, wire.decode_request, body, kind)
            del body  # Columns that have been expanded do not need it.
        if request.since:
            await self._require_version(request)
        rows = 0 if data is None else len(data)
        if is_operation and data:  # Data can expand far beyond its size, as a dictionary does.
            size = max(size, await weigh(data))
        request_class, cost_bytes = request.own_cost.of(size, rows)
        http.stops_if_lost = kind is messages.TryMerge or (not is_operation and request_class in _STOPPED)
        place = _place_at(gates[request_class], visit, cost_bytes + request.answer_bytes)
        if not place.held:
            await _wait_at_gate(visit, place, request_class)
        if not http.is_open:
            raise Unavailable("the client has stopped waiting")
        caller_waits.set(http.client_waits)
        if request_class == "question":  # Helpers ask no others, so no fronts can wait for each other.
            helpers.available.set(self._deputy.helpers(head.token) if is_operation else ())
        if request_class == "scan":
            await pace.give_way()
            if isinstance(request, ReadRanges):
                return await self._ranges.serve(self._ready().objects, caller.token, request)
        if takes_plan := kind in PLANNABLE and request.takes_plan:
            request = structs.replace(
                request, takes_plan=not self._cluster.s3
            )  # No node holds a bucket's objects.
        here = partial(serve, self.engine or self._ready(), self._coordinator, caller, request, data)
        hunger = (
            ReadAdmission(visit, place.weight, gates, request_class)
            if request_class in admission.READ_CLASSES
            else None
        )
        tasks.room_keeper.set(hunger)
        try:
            with pace if request_class in _QUICK else _NOT_PACED:
                if head.query and (trial := ON_TRIAL.fullmatch(head.query)):
                    answer, table = await briefly(here, int(trial[1]))
                else:
                    answer, table = await here_or_by_deputy(
                        here,
                        bool if head.query == HANDED_OVER else self._deputy.exists,
                        partial(self._deputy.serve, head.token, request, data),
                    )
        finally:
            if hunger:
                tasks.room_keeper.set(None)
                hunger.end()
        if kind in _MAY_LEAVE_A_MARK and _must_leave_a_mark(request) and not (engine := self._ready()).role:
            await identity.stamp(engine.refs, engine.objects, engine.store)
        if table is None:
            return [wire.encode(answer, None)]
        if takes_plan and APART in table.column_names:
            table = await offload(256 * len(table), self._planner.planned, caller.token, table)
        return list(await offload(table.get_total_buffer_size() // 8, wire.encode_parts, answer, table))

    async def _require_version(self, request: Request[Any]) -> None:
        if not (self._live.map.has(request.since) or (await self._live.fresh()).has(request.since)):
            raise InvalidInput(
                f"this {type(request).__name__} came with hedgerow {request.since}, and the cluster is at version "
                f"{self._live.map.cluster_version} until `hedgerow cluster finalize` is run"
            )

    async def _receive(
        self, http: Exchange, visit: Visit, gates: dict[str, Gate], kind: type[Request[Any]], size: int
    ) -> Bytes:
        request_class, cost_bytes = kind.cost.of(size)
        if not (place := _place_at(gates[request_class], visit, cost_bytes)).held:
            await _wait_at_gate(visit, place, request_class)
        if not http.is_open:
            raise Unavailable("the client has stopped waiting")
        began = monotonic()
        body = await self._transfers.receive(http, place, size)
        visit.waited("receiving", began)
        return body

    def _ready(self) -> Engine:
        if self.engine is None:
            raise Unavailable(self._refusal or f"{self._me.name} is starting, and cannot reach the refs yet")
        return self.engine


def _gates() -> dict[str, Gate]:
    first: dict[str, Gate] = {name: Gate(*size, GUEST_BYTES.get(name, 0)) for name, size in SIZES.items()}
    return first | {name: Gate(*admission.READ_GATE_SIZE) for name in admission.READ_GATE_NAMES}


def _is_handed_over(query: str) -> bool:
    return query == HANDED_OVER or bool(ON_TRIAL.fullmatch(query))


def _place_at(gate: Gate, visit: Visit, cost_bytes: int) -> Place:
    """A request's place at a gate, which holds nothing yet if the request must wait.

    A request that was admitted to read its body keeps that place, unless it has proved to need over twice as much.
    """
    weight = gate.weight(cost_bytes)
    if (former := visit.place) and former.gate is gate:
        needed = cost_bytes if former.room in AT_FULL_COST else weight
        if needed <= 2 * former.held:
            former.keep(needed)
            return former
    place = visit.place = Place(gate, visit.token, weight, cost_bytes)
    if former:
        place.is_back = former.gate is gate
        former.leave()
    gate.admit_now(place)
    return place


async def _wait_at_gate(visit: Visit, place: Place, request_class: RequestClass) -> None:
    began = monotonic()
    await place.gate.admit(place, place.is_back)
    visit.waited(f"gate of {request_class}s", began)


def _must_leave_a_mark(request: Request[Any]) -> bool:
    """Whether to record among the objects that the refs have come this far.

    Pins and protections store no object, so refs from before them would not be found out as old. Nor do branches, but
    they come and go too often to mark.
    """
    return isinstance(request, messages.Protect) or (
        isinstance(request, messages.CreateRef) and request.kind == "pin"
    )


def _status(error: HedgerowError) -> HTTPStatus:
    if isinstance(error, Unavailable):
        return HTTPStatus.SERVICE_UNAVAILABLE
    if isinstance(error, Unauthorized):
        return HTTPStatus.FORBIDDEN
    return HTTPStatus.INTERNAL_SERVER_ERROR if type(error) is HedgerowError else HTTPStatus.BAD_REQUEST
