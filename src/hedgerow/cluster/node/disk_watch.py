"""Stops a node's processes from using a data folder whose disk hangs, or which has been moved.

On a hung disk they would answer pings, give clients signs of life and renew leases, for work that never moves.
`DiskWatch` runs in its own threads, since the supervisor's loop may wait for the same disk.
"""

import asyncio
import ctypes
import os
import signal
import ssl
import stat
import struct
import threading
import weakref
from collections import deque
from collections.abc import Mapping
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO, NoReturn

import psutil

from hedgerow.api.timeouts import HUNG_PROBE_SECONDS
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.node.protocol import RESTART, Supervisors
from hedgerow.cluster.settings.config import anchor_environment, majority
from hedgerow.storage.mounts import is_local
from hedgerow.storage.syncing import DELETED, GONE, is_at

# ------------------------------------------------------------------------------------------------------------
# Pauses a node's processes while its disk hangs, so that the node fails in a way that the cluster survives.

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
        """A nameless file on each device of the data folder, whose parts may be mounted apart."""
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
        """Write, sync and read a few bytes on each device. An error counts as an answer: whoever needs the disk meets
        it, and says so."""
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


# ------------------------------------------------------------------------------------------------------------
# Ties a node's processes to the data folder that it started on, so that they store nothing once that is moved.
#
# A move to another disk ends in a deletion. But it first opens every file, which a plain deletion does not. So a folder
# that is deleted or emptied has moved if it may have been copied. If not, the node makes it again, and catches up.
# A copy can escape notice, so only one node does so until its next start, and only if the cluster could lose its disk.
#
# The processes read a link in `/proc`. It leads to the bait, or while there is none to the folder.

_POLL_SECONDS = 0.2
_IN_OPEN, _IN_IGNORED = 0x20, 0x8000
_EVENT = struct.Struct("iIII")
"""See inotify(7). The watch of a file gives no names."""
_libc = ctypes.CDLL(None)


def others_keep_all(map: Map, me: str, deleted: Mapping[str, bool]) -> bool | None:
    """Whether no write would be lost if this node were later started on an old copy. None until enough answer.

    `deleted` says of each that has answered whether its own folder was, since its start.
    """
    voters, is_sole_holder = set(map.voters) - {me}, me in map.layout.machines and not map.layout.f
    if is_sole_holder or any(deleted.values()) or len(voters) < majority(map.voters):
        return False
    return len(voters & deleted.keys()) >= majority(map.voters) or None


class Anchor:
    def __init__(self, bait: Path, secrets: Path) -> None:
        """`bait` is a file of the data folder that no process of the node opens once it is there."""
        self._folder, self._link, self._openings = _Link(bait.parent), _Link(bait.parent), _Openings()
        self._place = self._folder.read()
        self.was_deleted = False
        self._bait, self._secrets = Path(self._place, bait.name), secrets
        self.environment = anchor_environment(self._link.path, self._place)
        self._sees_copies = self._take_bait() and is_local(bait.parent)  # Another host's would not show.

    @property
    def waiting_for(self) -> str | None:
        return None if is_at(self._link.read().removesuffix(DELETED), self._place) else RESTART

    async def keep(self, live: LiveMap, supervisors: Supervisors) -> NoReturn:
        while True:
            await asyncio.to_thread(self.judge, None)
            if self._link.read().endswith(DELETED):
                self.was_deleted = True  # Before it asks, since another may be asking too.
                others = [node for node in live.nodes.values() if node != live.me]
                answers = zip(others, await supervisors.statuses(others), strict=True)
                deleted = {node.id: it.was_deleted for node, it in answers if it}
                await asyncio.to_thread(self.judge, others_keep_all(live.map, live.me.id, deleted))
            await asyncio.sleep(_POLL_SECONDS)

    def judge(self, is_spare: bool | None) -> None:
        """Decide whether the node's processes may go on in a folder that was deleted. They wait for this. `is_spare` is
        what `others_keep_all` says."""
        with suppress(OSError):
            if (found := self._link.read()) == self._place:
                self._take_bait()
            elif found.endswith(DELETED) and (is_spare is False or self._may_have_moved()):
                self._link.point_at(GONE)
            elif found.endswith(DELETED) and is_spare:
                Path(self._place).mkdir(mode=0o700, parents=True, exist_ok=True)
                self._folder.point_at(self._place)
                self._link.point_at(self._place)

    def _may_have_moved(self) -> bool:
        if self._openings.are_any() or self._link.has_other_names() or self.waiting_for:
            return True
        return self._folder.read() != self._place and not (self._sees_copies and self._secrets.exists())

    def _take_bait(self) -> bool:
        """Point the link at the bait, and watch that for openings. The watch comes second, since some kernels tell even
        of this opening."""
        with suppress(OSError):
            self._link.point_at(self._bait)
            return self._openings.watch(self._bait)
        return False


class _Link:
    """A link in `/proc` that keeps its name, whatever it is pointed at."""

    def __init__(self, target: Path) -> None:
        self._descriptor = os.open(target, os.O_PATH)
        weakref.finalize(self, os.close, self._descriptor)
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"

    def read(self) -> str:
        return os.readlink(self.path)

    def has_other_names(self) -> bool:
        """Whether a deleted file still has other names. A copy by hard links leaves those, and opens no file."""
        return stat.S_ISREG((it := os.fstat(self._descriptor)).st_mode) and it.st_nlink > 0

    def point_at(self, target: str | Path) -> None:
        descriptor = os.open(target, os.O_PATH)
        os.dup2(descriptor, self._descriptor, inheritable=False)
        os.close(descriptor)


class _Openings:
    def __init__(self) -> None:
        self._are_any = False
        self._events = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self._events >= 0:
            weakref.finalize(self, os.close, self._events)

    def watch(self, file: Path) -> bool:
        return bool(_libc.inotify_add_watch(self._events, os.fsencode(file), _IN_OPEN) >= 0)

    def are_any(self) -> bool:
        with suppress(OSError):
            while events := os.read(self._events, 4096):
                self._are_any |= any(mask != _IN_IGNORED for _, mask, _, _ in _EVENT.iter_unpack(events))
        return self._are_any
