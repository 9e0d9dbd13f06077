"""Spreading the connections that make small writes over as few of a node's fronts as their load needs."""

import asyncio
import math
import os
import random
import socket
from array import array
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from time import monotonic, process_time
from typing import NamedTuple, Protocol

import psutil

from hedgerow.api.hosts import SMALL_OPERATION_BYTES, WRITERS_PROTOCOL
from hedgerow.cluster.node.shared_memory import Load, Loads

# ------------------------------------------------------------------------------------------------------------
# Gathers the connections that make small writes onto as few of a node's fronts as their load needs.
#
# A busy front has warm caches, shares packets and wakes less, so it spends a third less on a cycle. The kernel deals
# out connections at random. So a front that is not needed ends a writer's connection with its answer, and the client
# dials again. Such a front also passes a writer's new connection to one that is needed, by a handover. An overloaded
# front does likewise. Connections that read or move much data stay where they were dealt, and so use every core. See
# `journal/few-busy-fronts.md`.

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


# ------------------------------------------------------------------------------------------------------------
# How full a front is. Its CPU understates that where it waits for a core, or the host takes its core away.
#
# Such time counts only as far as the machine has idle cores. On one that has none, a second front would not help.

_AMPLE_IDLE_SHARE = 0.15
"""A machine that is idle for this share of its time has a core for a second front."""


class Clocks(NamedTuple):
    """In seconds. The last three are sums over the cores that this process may use."""

    own: float
    queued: float
    """How long the loop's thread has waited for a core."""
    idle: float
    working: float
    stolen: float


def read_clocks() -> Clocks | None:
    """None if the process has no descriptor to spare, or the kernel keeps no such figures."""
    with suppress(OSError):
        queued = int(Path("/proc/thread-self/schedstat").read_bytes().split()[1]) / 1e9
        usable = os.sched_getaffinity(0)
        cores = [each for number, each in enumerate(psutil.cpu_times(percpu=True)) if number in usable]
        idle, stolen = sum(each.idle + each.iowait for each in cores), sum(each.steal for each in cores)
        return Clocks(process_time(), queued, idle, sum(map(sum, cores)) - idle - stolen, stolen)
    return None


def held_up_seconds(before: Clocks, after: Clocks) -> float:
    """For how long the process had work and no core, as far as another process could have had one."""
    own, queued, idle, working, stolen = (max(new - old, 0) for old, new in zip(before, after, strict=True))
    if not working:
        return 0
    return (queued + own * stolen / working) * min(idle / (idle + working + stolen) / _AMPLE_IDLE_SHARE, 1)


class BusyClock:
    def __init__(self) -> None:
        self._last: Clocks | None = None
        self._held_up_seconds = 0.0

    def seconds(self, is_quiet: bool) -> float:
        """The process's CPU, and the time that it was held up. For a quiet one, that is not worth finding out."""
        before, self._last = self._last, None if is_quiet else read_clocks()
        if before and self._last:
            self._held_up_seconds += held_up_seconds(before, self._last)
        return process_time() + self._held_up_seconds


# ------------------------------------------------------------------------------------------------------------
# Passes a writer's new connection to another front of the node, before its TLS handshake.
#
# A handshake can cost as much as half a cycle, and a writer that dials until it meets the right front pays for several.
# So a client says in its first TLS message that it has come to write. See `journal/handing-writers-over.md`.

_HELLO_BYTES = 4096
_OFFER = bytes([len(WRITERS_PROTOCOL)]) + WRITERS_PROTOCOL.encode()
"""How a writer's first TLS message offers its protocol, in ALPN's encoding."""


class Inbox:
    """A socket on which connections arrive. Whoever can send one could as well have dialled the port."""

    def __init__(self, take: Callable[[socket.socket], None]) -> None:
        self._take = take
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._socket.setblocking(False)
        self._socket.bind("")  # The kernel chooses a free name: a zero byte, and five hex digits.
        self.name: bytes = self._socket.getsockname()[1:]
        asyncio.get_running_loop().add_reader(self._socket.fileno(), self._receive)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._socket.fileno())
        self._socket.close()

    def pass_writer(self, connection: socket.socket, to: bytes) -> bool:
        """Pass a connection to the inbox named `to`, and return whether it went. It stays here if it is no writer's, or
        if that inbox is closed or full."""
        with suppress(OSError):
            if _OFFER in connection.recv(_HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT):
                rights = socket.SOL_SOCKET, socket.SCM_RIGHTS, array("i", [connection.fileno()])
                self._socket.sendmsg([b"\0"], [rights], 0, b"\0" + to)
                connection.close()
                return True
        return False

    def _receive(self) -> None:
        with suppress(BlockingIOError):
            while True:
                for descriptor in socket.recv_fds(self._socket, 1, 1)[1]:
                    self._take_if_tcp(descriptor)

    def _take_if_tcp(self, descriptor: int) -> None:
        try:
            connection = socket.socket(fileno=descriptor)
        except OSError:
            return os.close(descriptor)
        if connection.proto != socket.IPPROTO_TCP:
            return connection.close()
        connection.set_inheritable(False)
        self._take(connection)
