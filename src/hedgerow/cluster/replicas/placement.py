"""Where objects go: the owners that a map gives, and the choice among them by speed and room."""

import random
from collections import defaultdict
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass
from functools import lru_cache
from math import log
from statistics import median
from time import monotonic
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from hedgerow.cluster.calls.peers import NEWS_WEIGHT, Delay, Peers, ranked
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import SLOTS, Layout, Map
from hedgerow.cluster.settings.config import Node
from hedgerow.storage.coding.pieces import choose_k
from hedgerow.storage.naming import MOST_CHOICES

# ------------------------------------------------------------------------------------------------------------
# Where one map puts objects, with its machines as nodes to call.
#
# A name's slot has a row. The first of the row are the object's *owners*, and the rest its *spares*. Each takes the
# fragment with the number of its position. If it cannot, another machine of its zone may *stand in*.


def slot_of(name: str) -> int:
    return int(name[8:11], 16)


class Placement:
    def __init__(self, map: Map, live: LiveMap) -> None:
        self.map, self.layout = map, map.layout
        self.by_id = {id: live.node(id) for id in map.zones()}
        self.nodes = list(self.by_id.values())
        """Every machine that may hold something, the dead and the retiring too."""
        self.zones: dict[str, list[Node]] = {}
        """The machines that take puts."""
        self.zone_of = {id: self.by_id[id].zone for id in self.layout.machines}
        for id in self.layout.machines:
            self.zones.setdefault(self.by_id[id].zone, []).append(self.by_id[id])

    @classmethod
    def following(cls, live: LiveMap) -> "Callable[[], Placement]":
        return live.derived(lambda map: cls(map, live))

    def usual_k(self, size_bytes: int) -> int:
        return usual_k(self.layout, size_bytes)

    def row(self, name: str) -> list[Node]:
        return [self.by_id[id] for id in self.layout.row(slot_of(name))]

    def owners(self, name: str, k: int) -> list[Node]:
        return [self.by_id[id] for id in self.layout.owners(slot_of(name), k)]

    def stand_ins(self, name: str, node: Node) -> list[Node]:
        return ranked(str(slot_of(name)), (it for it in self.zones[node.zone] if it != node))

    def meets_every_put(self, ids: Container[str]) -> bool:
        """Whether one of these took each acknowledged object. Any machine of a zone may have taken its fragment."""
        return all(
            len({self.by_id[id].zone for id in layout.machines if id not in ids}) <= layout.f
            for layout in self.map.layouts
        )

    def can_take_a_put(self, ids: Container[str]) -> bool:
        return sum(any(it.id in ids for it in team) for team in self.zones.values()) > self.layout.f


def usual_k(layout: Layout, size_bytes: int) -> int:
    """How many fragments it takes to read an object of this size, if every machine was well when it was put."""
    return choose_k(size_bytes, layout.k, layout.f, layout.width)


# ------------------------------------------------------------------------------------------------------------
# How quick and how full one process has found each machine, and the choice of owners that follows.
#
# A machine's cost is the logarithm of its delay, so that only ratios count, with a bounded term for its room.
# journal/chosen-copies.md has the measurements.

_Ranking: TypeAlias = tuple[Sequence[float], Sequence[float]]
"""Each slot's cost, and the lowest of those in order."""

LEAST_TRIES, MOST_TRIES = 16, MOST_CHOICES // 8
BYTES_A_TRY = 4 << 10
"""A name is good if a better one would take so many tries, on average. One costs about as much as hashing this."""
DOUBLING_BYTES = 512 << 10
"""A put of this size is expected to take twice as long as a tiny one."""
LEAST_DELAY_SECONDS = 0.004
"""Below this, a machine is simply idle."""
FAILURE_SECONDS = 5.0
"""The delay that a failed put counts as, and that a suspect machine is taken to have."""
OUTLOOK_SECONDS = 0.1
"""Puts share one view of the machines for this long."""
NOISE = 0.25
"""Noise in the costs keeps writers that know the same from all choosing the same machines."""

ROOM_KNOWN_SECONDS = 600
ROOM_WEIGHT = 20
ROOM_BOUND = 0.75
"""Room outweighs a delay of up to twice the usual, and never that of a machine in trouble."""
OWN_ROOM_SHARE = 0.98
OWN_DELAY_RATIO = 3
OWN_COST = -4.0
"""A writer keeps a copy, which saves a transfer, unless it is this much fuller or slower than the rest."""


@dataclass(slots=True)
class _Machine(Delay):
    """What is known of one machine. Its delay is scaled to that of a tiny put."""

    free_share: float = 1
    usual_seconds: float = 0
    """Its mean delay, without failures, which would make puts wait longer for a disk that hangs."""

    def room(self, now: float) -> float:
        """Its free share. One that has not been tried lately counts as empty, or nobody would ever find out that it has
        room."""
        return max(self.free_share, 1e-9) if now - self.timed_at < ROOM_KNOWN_SECONDS else 1


class Outlook:
    """How long a tiny put to each machine is expected to take, by id."""

    def __init__(self, placement: Placement, made_at: float, delays: dict[str, float], usual: float) -> None:
        self.placement, self.made_at, self.delays = placement, made_at, delays
        self._usual, self._longest = usual, max(delays.values())
        self.costs: dict[bool, NDArray[np.float32]] = {}
        self.rankings: dict[int, _Ranking] = {}

    def usual_seconds(self, size_bytes: int) -> float:
        return self._usual * _weight(size_bytes)

    def slower_than(self, seconds: float, size_bytes: int) -> list[str]:
        limit = seconds / _weight(size_bytes)
        return [id for id, delay in self.delays.items() if delay > limit] if self._longest > limit else []


class Load:
    """Times this process's puts, and finds names whose owners are quick. One event loop reports to it, and any thread
    may choose."""

    def __init__(self, peers: Peers) -> None:
        self._placement = Placement.following(peers.live)
        self._me = peers.live.me
        self._peers = peers
        self._machines = defaultdict[str, _Machine](_Machine)
        self._outlook: Outlook | None = None

    def begin(self, node: Node) -> float:
        self._machines[node.id].begin(now := monotonic())
        return now

    def end(self, node: Node, began: float, size_bytes: int, free_share: float | None) -> None:
        """A call has ended. If it failed, there is no `free_share`."""
        machine, now = self._machines[node.id], monotonic()
        seconds = FAILURE_SECONDS if free_share is None else (now - began) / _weight(size_bytes)
        machine.end(now, seconds)
        if free_share is not None:
            machine.free_share = free_share
            machine.usual_seconds += NEWS_WEIGHT * (seconds - machine.usual_seconds)

    def expected_seconds(self, node: Node, size_bytes: int) -> float:
        return self._expected(node, monotonic()) * _weight(size_bytes)

    def outlook(self) -> Outlook:
        now, placement, known = monotonic(), self._placement(), self._outlook
        if known and known.placement is placement and now < known.made_at + OUTLOOK_SECONDS:
            return known
        delays = {node.id: self._expected(node, now) for node in placement.nodes}
        timed = [it.usual_seconds for it in self._machines.copy().values() if it.usual_seconds]
        self._outlook = known = Outlook(placement, now, delays, median(timed or [LEAST_DELAY_SECONDS]))
        return known

    def good_names(self, size_bytes: int) -> Callable[[bytes], bool] | None:
        placement = (outlook := self.outlook()).placement
        if len(placement.layout.machines) <= (
            count := placement.layout.count_owners(placement.usual_k(size_bytes))
        ):
            return None
        if (ranking := outlook.rankings.get(count)) is None:
            ranking = outlook.rankings[count] = self._ranking(outlook, count)
        costs, in_order = ranking
        tries = min(LEAST_TRIES + size_bytes // BYTES_A_TRY, MOST_TRIES)
        limit = max(in_order[SLOTS // tries], in_order[0] + NOISE)
        return lambda start: costs[int.from_bytes(start) >> 4] <= limit

    def _ranking(self, outlook: Outlook, count: int) -> _Ranking:
        """The cost of each slot, for objects with so many owners."""
        layout, teams = outlook.placement.layout, list(outlook.placement.zones.values())
        if (has_spares := count < len(teams)) not in outlook.costs:
            # The groups whose machines can take bytes off each other.
            groups = [[node for team in teams for node in team]] if has_spares else teams
            found = {id: cost for rivals in groups for id, cost in self._costs(outlook, rivals).items()}
            outlook.costs[has_spares] = np.array([found[id] for id in layout.machines], np.float32)
        costs = _ownership(layout, count) @ outlook.costs[has_spares]
        count = SLOTS // LEAST_TRIES + 1
        return costs.data, np.sort(np.partition(costs, count)[:count]).data

    def _expected(self, node: Node, now: float) -> float:
        is_suspect = self._peers.is_suspect(node, None) and node.id != self._me.id
        return max(
            self._machines[node.id].expected(now), FAILURE_SECONDS if is_suspect else LEAST_DELAY_SECONDS
        )

    def _costs(self, outlook: Outlook, rivals: list[Node]) -> dict[str, float]:
        now, machines = outlook.made_at, [self._machines[node.id] for node in rivals]
        delays = [outlook.delays[node.id] for node in rivals]
        usual_delay = median(delays)
        usual_share = median([machine.room(now) for machine in machines])
        costs = {}
        for node, machine, delay in zip(rivals, machines, delays, strict=True):
            room = machine.room(now) / usual_share
            cost = min(max(-ROOM_WEIGHT * log(room), -ROOM_BOUND), ROOM_BOUND) + random.gauss(0, NOISE)
            if node.id == self._me.id:
                cost += OWN_COST * (room >= OWN_ROOM_SHARE and delay <= OWN_DELAY_RATIO * usual_delay)
                delay = max(delay, usual_delay)  # Its own disk always looks quick, with no link in the way.
            costs[node.id] = cost + log(delay)
        return costs


@lru_cache(32)
def _ownership(layout: Layout, count: int) -> NDArray[np.float32]:
    """For each slot and machine, 1 if that is among the first so many of the row."""
    found = np.zeros((SLOTS, len(layout.machines)), np.float32)
    np.put_along_axis(found, layout.table()[:, :count], 1, axis=1)
    return found


def _weight(size_bytes: int) -> float:
    return 1 + size_bytes / DOUBLING_BYTES
