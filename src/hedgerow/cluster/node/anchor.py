"""Ties a node's processes to the data folder that it started on, so that they store nothing once that is moved.

A move to another disk ends in a deletion. But it first opens every file, which a plain deletion does not. So a folder
that is deleted or emptied has moved if it may have been copied. If not, the node makes it again, and catches up.
A copy can escape notice, so only one node does so until its next start, and only if the cluster could lose its disk.

The processes read a link in `/proc`. It leads to the bait, or while there is none to the folder.
"""

import asyncio
import ctypes
import os
import stat
import struct
import weakref
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.node.protocol import RESTART, Supervisors
from hedgerow.cluster.settings.config import majority
from hedgerow.cluster.settings.passing import anchor_environment
from hedgerow.storage.mounts import is_local
from hedgerow.storage.syncing import DELETED, GONE, is_at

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
        """After a deletion, the node's processes wait for this. `is_spare` is what `others_keep_all` says."""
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
        """The watch comes second, since some kernels tell even of this opening."""
        with suppress(OSError):
            self._link.point_at(self._bait)
            return self._openings.watch(self._bait)
        return False


class _Link:
    """It keeps its name, whatever it leads to."""

    def __init__(self, target: Path) -> None:
        self._descriptor = os.open(target, os.O_PATH)
        weakref.finalize(self, os.close, self._descriptor)
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"

    def read(self) -> str:
        return os.readlink(self.path)

    def has_other_names(self) -> bool:
        """For a file that was deleted. A copy by hard links opens none."""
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
