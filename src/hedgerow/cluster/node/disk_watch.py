"""Pauses a node's processes while its disk hangs, so that the node fails in a way that the cluster survives.

They would otherwise answer pings, give clients signs of life and renew leases, for work that never moves.
It runs in threads of its own, since the supervisor's loop may wait for the same disk.
"""

import asyncio
import os
import signal
import ssl
import threading
from collections import deque
from collections.abc import Mapping
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO

import psutil

from hedgerow.api.timeouts import HUNG_PROBE_SECONDS
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.node.protocol import Supervisors
from hedgerow.cluster.settings.config import majority

_TIMES_SLOWER = 4
_TICK_SECONDS = 0.5
_REST_SECONDS = 1
_PROBES_REMEMBERED = 20


def can_be_spared(map: Map, seconds: float, others: Mapping[str, float]) -> bool:
    """Whether most zones, and most members, have only far quicker disks. A load that slows all pauses none."""
    quick = {id for id, longest in others.items() if longest * _TIMES_SLOWER <= seconds}
    zones = {it.zone for it in map.machines if it.storage and it.state == "active"}
    slow = {it.zone for it in map.machines if it.storage and it.state == "active" and it.id not in quick}
    return len(quick.intersection(map.voters)) >= majority(map.voters) and len(zones - slow) > map.layout.f


class DiskWatch(AbstractContextManager["DiskWatch"]):
    def __init__(self, live: LiveMap, tls: ssl.SSLContext) -> None:
        self._live = live
        self._me = live.me
        self._tls = tls
        self._files: dict[int, IO[bytes]] = {}
        """One with no name on each device of the data folder, whose parts may be mounted apart."""
        self._waits = deque([0.0], _PROBES_REMEMBERED)
        """The seconds of each probe. They are counted in ticks, so a pause of the whole machine adds none."""
        self._paused: set[psutil.Process] = set()
        self._ending = threading.Event()

    @property
    def longest_seconds(self) -> float:
        return max(self._waits.copy())

    @property
    def waiting_for(self) -> str | None:
        return f"the disk of {self._me.data} to answer" if self._waits[-1] >= HUNG_PROBE_SECONDS else None

    def __enter__(self) -> "DiskWatch":
        threading.Thread(target=self._watch, name="disk watch", daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._ending.set()

    def _watch(self) -> None:
        while not self._ending.wait(_REST_SECONDS):
            with suppress(OSError, RuntimeError):  # It lacks descriptors or threads for the moment.
                try:
                    self._time_a_probe()
                finally:
                    self._waits.append(0)
                    self._resume()

    def _time_a_probe(self) -> None:
        (probe := threading.Thread(target=self._probe, name="disk probe", daemon=True)).start()
        probe.join(_TICK_SECONDS)
        while probe.is_alive():
            self._waits[-1] += _TICK_SECONDS
            if self.waiting_for and asyncio.run(self._can_be_spared()) and probe.is_alive():
                self._pause()
            else:
                self._resume()
            probe.join(_TICK_SECONDS)

    def _probe(self) -> None:
        """An error is an answer too. Whoever needs the disk meets it, and says so."""
        root, folders = Path(self._me.data), {}
        with suppress(OSError):
            folders = {path.stat().st_dev: path for path in (*root.iterdir(), root) if path.is_dir()}
        for device in self._files.keys() - folders:
            self._files.pop(device).close()
        for device, folder in folders.items():
            with suppress(OSError):
                if device not in self._files:
                    self._files[device] = TemporaryFile(buffering=0, dir=folder)  # noqa: SIM115
                os.pwrite(file := self._files[device].fileno(), os.urandom(8), 0)
                os.fdatasync(file)
                os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
                os.pread(file, 8, 0)

    async def _can_be_spared(self) -> bool:
        nodes = [node for node in self._live.nodes.values() if node.zone != self._live.me.zone]
        async with Supervisors(self._tls) as supervisors:
            statuses = await supervisors.statuses(nodes)
        others = {node.id: it.disk_seconds for node, it in zip(nodes, statuses, strict=True) if it}
        return can_be_spared(self._live.map, self._waits[-1], others)

    def _pause(self) -> None:
        self._paused.update(psutil.Process().children())
        self._signal(signal.SIGSTOP)

    def _resume(self) -> None:
        self._signal(signal.SIGCONT)
        self._paused.clear()

    def _signal(self, number: int) -> None:
        for process in self._paused:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)
