"""Gathers the connections that make small writes onto as few of a node's fronts as their load needs.

A busy front has warm caches, shares packets and wakes less, so it spends a third less on a cycle. The kernel deals
out connections at random. So a front that is not needed ends a writer's connection with its answer, and the client
dials again. Such a front also passes a writer's new connection to one that is needed, by `handover`. An overloaded
front does likewise. Connections that read or move much data stay where they were dealt, and so use every core. See
`journal/few-busy-fronts.md`.
"""

import asyncio
import math
import random
from time import monotonic, process_time
from typing import Protocol

from hedgerow.api.hosts import SMALL_OPERATION_BYTES
from hedgerow.cluster.front.fullness import BusyClock
from hedgerow.cluster.node.shared_memory import Load, Loads

FULL_CORES = 0.85
"""Fronts are filled to this. The fuller one is, the more requests share each turn of its loop, and each message."""
OVERLOADED_CORES = 0.95
_RELIEVING_CORES = 0.75
"""An overloaded front sheds only while another has less than this, or the two would take turns."""
_JOINING_SHARE = 0.6
"""Writes that join a busy front share its messages and wake-ups, so each costs at most this much of its mean."""
_CAUTIOUS_SECONDS = 60.0
"""For this long after a front had to shed, writes are taken to cost in full."""
_QUIET_CORES = 0.2
LARGE_ANSWER_BYTES = 256 << 10
_TICK_SECONDS = 0.25
_IDLE_TICK_SECONDS = 1.0
_STALE_SECONDS = 1.5
"""A front that has shown no load for this long is paused or dead, and has no room."""
_MEMORY_SECONDS = 3.0
_PEAK_SECONDS = 10.0
_LEAST_WRITES = 4.0
"""With fewer a second on the node, the handshakes would cost more than they save."""
_SHED_SHARE = 1 / 6
"""In one tick, an overloaded front ends this share of the connections that it serves."""


class Connection(Protocol):
    is_gathered: bool
    """Whether it is on this front because of its small writes."""
    is_large: bool
    """Whether it has moved much data."""


class Gathering:
    def __init__(self, loads: Loads) -> None:
        self.inbox = b""
        """The name of this front's `Inbox`, if it has one."""
        self._loads = loads
        self._load = Load(monotonic(), 0.0, 0.0, 0.0)
        self._cpu_seconds = process_time()
        self._is_spare = self._is_overloaded = False
        self._served: set[int] = set()
        self._writes = self._shed = 0

    def keeps(self, connection: Connection, is_write: bool, request_bytes: int, answer_bytes: int) -> bool:
        """Whether the connection should outlive the answer that is about to be sent."""
        if request_bytes > SMALL_OPERATION_BYTES or answer_bytes > LARGE_ANSWER_BYTES:
            connection.is_large = True
        elif is_write and not connection.is_large:
            self._writes += 1
            if self._is_spare:
                return False
            connection.is_gathered = True
        if self._is_overloaded:
            self._served.add(id(connection))
            if connection.is_gathered and self._shed < (len(self._served) - 1) * _SHED_SHARE:
                self._shed += 1
                return False
        return True

    def better_inbox(self, now: float) -> bytes | None:
        """The inbox of a front that would keep a new writer, if this front would not."""
        if not (self._is_spare or self._is_overloaded):
            return None
        taking = [load for load in self._loads.all() if load.inbox and now - load.at < _STALE_SECONDS]
        roomy = [load for load in taking if load.cores < FULL_CORES]
        return random.choice(roomy or taking).inbox if taking else None

    async def run(self) -> None:
        clock = BusyClock()
        while True:
            await asyncio.sleep(_TICK_SECONDS if self._load.writes > 0.1 else _IDLE_TICK_SECONDS)
            self.tick(monotonic(), clock.seconds(is_quiet=self._load.cores < _QUIET_CORES))

    def tick(self, now: float, cpu_seconds: float) -> None:
        seconds = now - self._load.at
        kept = math.exp(-seconds / _MEMORY_SECONDS)
        writes = kept * self._load.writes + (1 - kept) * self._writes / seconds
        cores = (self._load.cores + (cpu_seconds - self._cpu_seconds) / seconds) / 2
        peak_cores = max(cores, self._load.peak_cores * math.exp(-seconds / _PEAK_SECONDS))
        shed_at = now if self._shed else self._load.shed_at
        self._load, self._cpu_seconds = Load(now, cores, peak_cores, writes, shed_at), cpu_seconds
        self._served, self._writes, self._shed = set(), 0, 0

        loads = self._loads.all()
        loads[self._loads.row] = self._load
        live = [row for row, load in enumerate(loads) if now - load.at < _STALE_SECONDS]
        order = sorted(live, key=lambda row: -loads[row].writes)
        place = order.index(self._loads.row)
        ahead, rest = [loads[row] for row in order[:place]], [loads[row] for row in order[place:]]
        if any(now - loads[row].shed_at < _CAUTIOUS_SECONDS for row in live):
            room = sum(max(FULL_CORES - load.peak_cores, 0) for load in ahead)
        else:
            room = sum(max(OVERLOADED_CORES - load.peak_cores, 0) for load in ahead) / _JOINING_SHARE
        # A front may be busy with large requests, which stay. So writes are weighed at what they cost those ahead.
        writes_ahead, writes_left = sum(load.writes for load in ahead), sum(load.writes for load in rest)
        self._is_spare = (
            writes_ahead + writes_left >= _LEAST_WRITES
            and sum(load.peak_cores for load in ahead) * writes_left < room * writes_ahead
        )
        least_cores = min(loads[row].cores for row in live)
        self._is_overloaded = cores > OVERLOADED_CORES and least_cores < _RELIEVING_CORES
        takes_writers = not (self._is_spare or self._is_overloaded)
        self._loads.show(self._load._replace(inbox=self.inbox if takes_writers else b""))
