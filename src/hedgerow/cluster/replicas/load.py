"""How quick and how full one process has found each machine, and the choice of owners that follows.

A machine's cost is the logarithm of its delay, so that only ratios count, with a bounded term for its room.
journal/chosen-copies.md has the measurements.
"""

import random
from collections import defaultdict
from dataclasses import dataclass
from math import log, prod
from statistics import median
from time import monotonic

import numpy as np

from hedgerow.cluster.calls.delays import NEWS_WEIGHT, Delay
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.settings.config import Node
from hedgerow.storage.naming import MOST_CHOICES

BYTES_A_CHOICE = 4 << 10
"""Trying a name costs about as much as hashing this much more."""
DOUBLING_BYTES = 512 << 10
"""A put of this size is expected to take twice as long as a tiny one."""
LEAST_DELAY_SECONDS = 0.004
"""Below this, a machine is simply idle."""
FAILURE_SECONDS = 5.0
"""What a refusal counts as."""
NOISE = 0.25
"""It keeps writers that know the same from all choosing the same."""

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
    """Its delay is that of a tiny put."""

    free_share: float = 1
    usual_seconds: float = 0
    """Refusals are left out of it, or they would make later puts wait longer for a disk that hangs."""

    def room(self, now: float) -> float:
        """A machine that has not been tried lately may be empty, or nobody would ever find out."""
        return max(self.free_share, 1e-9) if now - self.timed_at < ROOM_KNOWN_SECONDS else 1


class Load:
    """One event loop reports to it, and any thread may choose."""

    def __init__(self, peers: Peers) -> None:
        self._placement = Placement.following(peers.live)
        self._me = peers.live.me
        self._peers = peers
        self._machines = defaultdict[str, _Machine](_Machine)

    def begin(self, node: Node) -> float:
        self._machines[node.id].begin(now := monotonic())
        return now

    def end(self, node: Node, began: float, size_bytes: int, free_share: float | None) -> None:
        """A put has ended. If it failed, there is no `free_share`."""
        machine, now = self._machines[node.id], monotonic()
        seconds = FAILURE_SECONDS if free_share is None else (now - began) / _weight(size_bytes)
        machine.end(now, seconds)
        if free_share is not None:
            machine.free_share = free_share
            machine.usual_seconds += NEWS_WEIGHT * (seconds - machine.usual_seconds)

    def expected_seconds(self, node: Node, size_bytes: int) -> float:
        return self._expected(node, monotonic()) * _weight(size_bytes)

    def usual_seconds(self, size_bytes: int) -> float:
        delays = [it.usual_seconds for it in self._machines.copy().values() if it.usual_seconds]
        return median(delays or [LEAST_DELAY_SECONDS]) * _weight(size_bytes)

    def choices(self, size_bytes: int) -> int:
        placement = self._placement()
        if len(placement.layout.machines) <= (owners := _count_owners(placement, size_bytes)):
            return 1
        most = min(8 * prod(map(len, _rivals(placement, owners))), MOST_CHOICES)
        return min(most, 16 + size_bytes // BYTES_A_CHOICE)

    def choose(self, hash_starts: bytes, size_bytes: int) -> int:
        count = _count_owners(placement := self._placement(), size_bytes)
        costs = {id: cost for rivals in _rivals(placement, count) for id, cost in self._costs(rivals).items()}
        by_position = np.array([costs[id] for id in placement.layout.machines])
        owners = placement.layout.table()[np.frombuffer(hash_starts, ">u2") >> 4, :count]
        return int(by_position[owners].sum(axis=1).argmin())

    def _expected(self, node: Node, now: float) -> float:
        is_suspect = self._peers.is_suspect(node, None) and node.id != self._me.id
        return max(
            self._machines[node.id].expected(now), FAILURE_SECONDS if is_suspect else LEAST_DELAY_SECONDS
        )

    def _costs(self, rivals: list[Node]) -> dict[str, float]:
        now, machines = monotonic(), [self._machines[node.id] for node in rivals]
        delays = [self._expected(node, now) for node in rivals]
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


def _count_owners(placement: Placement, size_bytes: int) -> int:
    return len(placement.layout.owners(0, placement.usual_k(size_bytes)))


def _rivals(placement: Placement, owners: int) -> list[list[Node]]:
    """The groups whose machines can take bytes off each other."""
    teams = list(placement.zones.values())
    return [[node for team in teams for node in team]] if owners < len(teams) else teams


def _weight(size_bytes: int) -> float:
    return 1 + size_bytes / DOUBLING_BYTES
