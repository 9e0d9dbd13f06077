"""Ties a node's processes to the data folder that it started on, so that they store nothing once that is moved.

A move to another disk ends in a deletion. But it first opens every file, which a plain deletion does not. So a folder
that is deleted or emptied has moved if it may have been copied. If not, the node makes it again, and catches up.
"""

import asyncio
import ctypes
import errno
import os
import struct
import weakref
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import psutil

from hedgerow.cluster.node.protocol import RESTART
from hedgerow.cluster.settings.passing import anchor_environment
from hedgerow.storage.mounts import is_local
from hedgerow.storage.syncing import DELETED

_POLL_SECONDS = 0.2
_IN_OPEN, _IN_IGNORED = 0x20, 0x8000
_EVENT = struct.Struct("iIII")
"""See inotify(7). The watch of a file gives no names."""
_libc = ctypes.CDLL(None, use_errno=True)


class Anchor:
    def __init__(self, folder: Path, bait: Path, secrets: Path) -> None:
        """`bait` is a file in the folder that no process of the node opens once it is there."""
        self._descriptor = os.open(folder, os.O_PATH)
        weakref.finalize(self, os.close, self._descriptor)
        self._link = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        self._place = os.readlink(self._link)
        self.environment = anchor_environment(self._link, self._place)
        self._bait, self._secrets = _Bait(bait), secrets
        self._sees_copies = self._bait.is_watched and is_local(folder)  # Another host's would not show.

    @property
    def waiting_for(self) -> str | None:
        return None if os.readlink(self._link) in (self._place, self._place + DELETED) else RESTART

    async def keep(self) -> NoReturn:
        while True:
            if await asyncio.to_thread(self.find_a_move):
                for worker in psutil.Process().children():  # They may have made files again meanwhile.
                    with suppress(psutil.NoSuchProcess):
                        worker.kill()
            await asyncio.sleep(_POLL_SECONDS)

    def find_a_move(self) -> bool:
        """Whether the folder has just gone to another disk. The node's processes wait for this after a deletion."""
        if (found := os.readlink(self._link)) not in (self._place, self._place + DELETED):
            return False
        is_deleted = found != self._place
        is_emptied = self._bait.has_gone() or is_deleted
        is_in_doubt = is_deleted and not (self._sees_copies and os.path.exists(self._secrets))
        has_moved = is_in_doubt or (is_emptied and self._bait.was_opened())
        if has_moved or is_deleted:
            with suppress(OSError):  # No process has made it again yet.
                self._point_at("/" if has_moved else self._place)
        return has_moved

    def _point_at(self, folder: str) -> None:
        """The link keeps its name. Any other folder than its own stands for a move."""
        descriptor = os.open(folder, os.O_PATH)
        os.dup2(descriptor, self._descriptor, inheritable=False)
        os.close(descriptor)


class _Bait:
    """Whichever file has this path."""

    def __init__(self, path: Path) -> None:
        self._path = os.fsencode(path)
        self._was_opened = False
        self._events = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self._events >= 0:
            weakref.finalize(self, os.close, self._events)
        self._watch: int = _libc.inotify_add_watch(self._events, self._path, _IN_OPEN)
        self.is_watched = self._watch >= 0

    def has_gone(self) -> bool:
        """Whether there is none, or another than at the last call."""
        if (watch := _libc.inotify_add_watch(self._events, self._path, _IN_OPEN)) < 0:
            return ctypes.get_errno() == errno.ENOENT
        last, self._watch = self._watch, watch
        return bool(last != watch)

    def was_opened(self) -> bool:
        with suppress(OSError):
            while events := os.read(self._events, 4096):
                self._was_opened |= any(mask != _IN_IGNORED for _, mask, _, _ in _EVENT.iter_unpack(events))
        return self._was_opened
