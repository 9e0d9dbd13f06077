"""What one process knows of a cluster's nodes, and which of them gets its next call.

A node that fails is *down* until it passes a check of its health, which no call waits for. Any other has a *cost*: the
calls that it has from this process, times how slow it has lately been. A node that costs far more than most is passed
over, and keeps its connections. So is one that says it is *busy*, for as long as the others serve.
`journal/no-stall.md` and `journal/sparing-the-leader.md` have the measurements.
"""

import random
import ssl
import threading
from collections import deque
from collections.abc import Collection, Iterable
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from math import exp, inf, log
from statistics import median_low
from time import monotonic

from hedgerow.api.hosts import MAP_HEADER, MapNews, is_loopback
from hedgerow.api.timeouts import QUIET_SECONDS, SILENCE_SECONDS
from hedgerow.client.http.connection import Address, Connection, parse_address

_MOST_TIMEOUT_FACTOR = 4
"""The silence that a node is allowed grows with each timeout in a row, so that a crowd of clients backs off.
One node that is missed is no sign of an overload, and does not count."""
_HASTE_SECONDS = 10.0
"""After one node has timed out, no other is left in haste for this long: two at once are more likely an overload."""
_CROWD_SECONDS = 10.0
"""A node that says it is crowded is taken to be so for this long."""
_BUSY_SECONDS = 20.0
"""A node that says it is busy is avoided for this long."""
_CHECK_SECONDS = 1.0
_LONGEST_CHECK_SECONDS = 10.0
_MAX_IDLE = 512

_QUICK_SECONDS = 0.02
"""Below this, no answer is slower than another."""
_USUAL_WEIGHT = 0.05
_NEWS_WEIGHT = 0.3
_HALF_LIFE_SECONDS = 5.0
_REFUSAL_SECONDS = 2.0
_REFUSAL_COST = 8
"""It is added, not multiplied: in a failover most nodes refuse a call, and the rest must not get the whole backlog."""
_SPARE_COST = 4
"""A node is passed over if it costs this much more than twice the median."""


@dataclass(eq=False)
class Node:
    address: Address
    nodes: "Nodes"
    calls: set[object] = field(default_factory=set)
    is_down: bool = False
    is_trusted: bool | None = None
    """None until it has answered, or shown a bad certificate."""
    failed_at: float = -inf
    refused_at: float = -inf
    timed_out_at: float = -inf
    crowded_at: float = -inf
    busy_until: float = -inf
    check_at: float = inf
    _heard_at: float = -inf
    _slowness: tuple[float, float] = 0.0, 0.0
    """The logarithm of its answers' times over the usual ones, and when that was."""

    def hear(self) -> None:
        self._heard_at = monotonic()

    def has_spoken_within(self, seconds: float) -> bool:
        return monotonic() - self._heard_at < seconds

    def hear_of_crowd(self) -> None:
        self.crowded_at = monotonic()

    def hear_busy(self) -> None:
        self.busy_until = self.nodes.busy_until = monotonic() + _BUSY_SECONDS

    @property
    def is_crowded(self) -> bool:
        return monotonic() - self.crowded_at < _CROWD_SECONDS

    def is_missed(self) -> bool:
        """Whether it is silent to all our calls, while there is another node to turn to and no sign of an overload.

        A second silent node is such a sign. While it is borne, the rest are asked which of them could take its calls.
        """
        now, others = monotonic(), [node for node in self.nodes.all.values() if node is not self]
        up = [node for node in others if not node.is_down]
        if now - self._heard_at < QUIET_SECONDS or self.is_crowded or not up:
            return False
        if all(now - node.timed_out_at > _HASTE_SECONDS for node in others):
            return True
        if len(up) > 1 and now - self.timed_out_at > _HASTE_SECONDS:
            self.nodes.call_roll(up)
        return False

    @property
    def is_present(self) -> bool:
        """Whether it has been heard since the last roll call."""
        return self._heard_at >= self.nodes.roll_at

    def cost(self) -> float:
        has_refused = monotonic() - self.refused_at < _REFUSAL_SECONDS
        return (len(self.calls) + 1) * exp(self.slowness) + _REFUSAL_COST * has_refused

    @property
    def slowness(self) -> float:
        slowness, at = self._slowness
        return float(slowness * 0.5 ** ((monotonic() - at) / _HALF_LIFE_SECONDS))

    @slowness.setter
    def slowness(self, slowness: float) -> None:
        self._slowness = max(slowness, 0), monotonic()


class Nodes:
    """All the threads and tokens of a process share it, so that each failure is met once."""

    def __init__(self, addresses: Iterable[Address], tls: ssl.SSLContext | None) -> None:
        self.all = {address: Node(address, self) for address in addresses}
        """It is replaced, and never changed, since other threads may be reading it."""
        self._map, self._learning = MapNews(), threading.Lock()
        self.map_header = _header(self._map)
        self._given, self._listed = set(self.all), set[Address]()
        self.tls = tls
        self._idle: deque[Connection] = deque()
        self._usual: dict[type, float] = {}
        """For each kind of request, the logarithm of the seconds that it takes."""
        self._timeout_factor = 1
        self.roll_at = -inf
        self.busy_until = -inf
        """The latest of any node's."""
        self._refused_since = inf
        """The first refusal since a node that is not busy last served a call."""

    @property
    def silence_seconds(self) -> float:
        return SILENCE_SECONDS * self._timeout_factor

    def choose(
        self, wanted: Connection | None, newest: bool, failed: Node | None
    ) -> tuple[Connection | None, Node]:
        """An idle connection to a fit node, or else the node of least cost. `failed` has just failed this caller."""
        for node in self.all.values():
            if node.is_down and node.check_at <= monotonic() and not self._spares_checks():
                self._start_check(node)
        avoided = self.avoided()
        if failed:
            node = self._cheapest(failed, avoided)
            return self._take([each for each in list(self._idle) if each.address == node.address]), node
        connection = self._take([wanted] if wanted else [], avoided) or self._take(
            list(self._idle)[:: -1 if newest else 1], avoided
        )
        if connection:
            return connection, self.all.get(connection.address) or Node(connection.address, self)
        return None, self._cheapest(None, avoided)

    def avoided(self) -> Collection[Address]:
        """The busy nodes, if the others outnumber them and have not refused every call for longer than a failover.

        In a failover a busy node has no calls, and so would seem the cheapest. But it is the leader that has failed.
        """
        if (now := monotonic()) >= self.busy_until or now - self._refused_since > SILENCE_SECONDS:
            return ()
        up = [node for node in self.all.values() if not node.is_down]
        busy = {node.address for node in up if now < node.busy_until}
        return busy if len(up) > 2 * len(busy) else ()

    def _spares_checks(self) -> bool:
        """A check costs a handshake, which an overloaded cluster cannot afford. A lone caller needs only one node."""
        nodes = self.all.values()
        is_overloaded = self._timeout_factor == _MOST_TIMEOUT_FACTOR or any(it.is_crowded for it in nodes)
        return is_overloaded and not any(it.calls for it in nodes)

    def call_roll(self, nodes: list[Node]) -> None:
        """Seldom, since it costs each a handshake."""
        if monotonic() - self.roll_at > _HASTE_SECONDS:
            self.roll_at = monotonic()
            for node in nodes:
                self._start_check(node)

    def learn(self, news: MapNews, addresses: set[Address]) -> None:
        """Follow the cluster's machines, if the URL named several, and any as the cluster does.

        One address alone means that node, and unknown ones may be tunnels or proxies.
        """
        with self._learning:
            if not news.is_later_than(self._map):
                return
            self._map, self.map_header = news, _header(news)
            self._listed |= addresses
            if len(self._given) > 1 and self._given & self._listed:
                safe = {it for it in addresses if self.tls or is_loopback(it[0])}
                if wanted := safe | (self._given - self._listed):
                    self.all = {it: self.all.get(it) or self._unchecked(it) for it in wanted}

    def reaches_most(self) -> bool:
        """Whether it calls most of the cluster's nodes, and they are up. Until it has heard of them, it hopes so."""
        nodes, listed = self.all, self._map.addresses
        if not listed:
            return len(nodes) > 1
        up = sum(not node.is_down for it in listed if (node := nodes.get(parse_address(it))))
        return 2 * up > len(listed)

    def _unchecked(self, address: Address) -> Node:
        """No call goes to it before it has passed a check."""
        return Node(address, self, is_down=True, failed_at=monotonic(), check_at=0)

    def keep(self, connection: Connection) -> None:
        if connection.reusable and len(self._idle) < _MAX_IDLE:
            self._idle.append(connection)
        else:
            connection.close()

    def note_answer(self, node: Node, status: int) -> None:
        self._timeout_factor = 1
        node.is_down, node.is_trusted = False, True
        if status == HTTPStatus.SERVICE_UNAVAILABLE:
            node.refused_at = monotonic()
            self._refused_since = min(self._refused_since, node.refused_at)
        elif monotonic() >= node.busy_until:
            self._refused_since = inf

    def note_time(self, node: Node, kind: type, seconds: float) -> None:
        taken = log(max(seconds, _QUICK_SECONDS))
        usual = self._usual.get(kind, taken)
        self._usual[kind] = usual + _USUAL_WEIGHT * (taken - usual)
        node.slowness += _NEWS_WEIGHT * (taken - usual - node.slowness)

    def note_failure(self, node: Node, error: OSError) -> None:
        node.failed_at = now = monotonic()
        if isinstance(error, TimeoutError):
            node.timed_out_at = now
            are_most_present = 2 * sum(it.is_present for it in self.all.values()) > len(self.all)
            if not (node.is_down or node.is_missed() or (are_most_present and not node.is_present)):
                self._timeout_factor = min(self._timeout_factor + 1, _MOST_TIMEOUT_FACTOR)
        if not node.is_down:
            node.is_down, node.check_at = True, now + _CHECK_SECONDS
        if all(each.is_down for each in self.all.values()):  # Retired ones of the URL may be back.
            with self._learning:
                self.all = {it: self._unchecked(it) for it in self._given} | self.all

    def doubt(self, node: Node) -> None:
        """It is down until it passes a check, which begins at once."""
        if not node.is_down:
            node.is_down, node.failed_at = True, monotonic()
            self._start_check(node)

    def may_trust_any(self) -> bool:
        return any(node.is_trusted or not node.is_down for node in self.all.values())

    def _cheapest(self, failed: Node | None, avoided: Collection[Address] = ()) -> Node:
        nodes = list(self.all.values())
        others = [node for node in nodes if node is not failed and node.address not in avoided] or nodes
        if up := [node for node in others if not node.is_down]:
            if failed and failed.is_down:
                up = [node for node in up if node.is_present] or up
            return min(up, key=lambda node: node.cost() + random.random())
        if failed and not failed.is_down and random.random() < 0.5:
            return failed
        # The last to have failed is the likeliest to fail again.
        return random.choice(sorted(others, key=lambda node: node.failed_at)[:-1] or others)

    def _take(self, connections: list[Connection], avoided: Collection[Address] = ()) -> Connection | None:
        most_cost = 0.0
        for connection in connections:
            if connection.address in avoided:
                continue
            node = self.all.get(connection.address) or self._unchecked(connection.address)
            if not node.is_down and (cost := node.cost()) > 2 + _SPARE_COST:
                most_cost = most_cost or self._most_cost()
                if cost > most_cost:
                    continue
            with suppress(ValueError):  # Another thread has it.
                self._idle.remove(connection)
                if not node.is_down and connection.is_idle():
                    return connection
                connection.close()
        return None

    def _most_cost(self) -> float:
        costs = [node.cost() for node in self.all.values() if not node.is_down]
        return 2 * median_low(costs or [1]) + _SPARE_COST

    def _start_check(self, node: Node) -> None:
        node.check_at = inf
        with suppress(RuntimeError):  # The interpreter is ending.
            threading.Thread(target=self._check, args=(node,), daemon=True).start()

    def _check(self, node: Node) -> None:
        """A node that has been down for long is asked less often."""
        try:
            with suppress(OSError), ExitStack() as stack:
                connection = stack.enter_context(closing(Connection(node.address, self.tls, SILENCE_SECONDS)))
                if connection.post("/health", "", b"", monotonic() + SILENCE_SECONDS)[0] == HTTPStatus.OK:
                    node.is_down, connection.watch = False, node
                    stack.pop_all()
                    self.keep(connection)  # It has cost the node a handshake.
                node.hear()
        finally:
            now = monotonic()
            node.check_at = now + min(max(now - node.failed_at, _CHECK_SECONDS), _LONGEST_CHECK_SECONDS)


def _header(news: MapNews) -> str:
    return (b"%b: %b\r\n" % (MAP_HEADER, news._replace(addresses=()).text())).decode()
