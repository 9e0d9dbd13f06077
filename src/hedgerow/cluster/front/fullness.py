"""How full a front is. Its CPU understates that where it waits for a core, or the host takes its core away.

Such time counts only as far as the machine has idle cores. On one that has none, a second front would not help.
"""

import os
from contextlib import suppress
from pathlib import Path
from time import process_time
from typing import NamedTuple

import psutil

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
