"""Temporary files of recordings that were fetched or decoded, so that all their parts share one copy."""

from __future__ import annotations

import errno
import fcntl
import glob
import os
import shutil
import socket
import tempfile
import threading
import weakref
from collections.abc import Callable, Hashable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path

from hedgerow.storage.mounts import disk_usage
from hedgerow.util import threads

RECENT_FILES, RECENT_BYTES = 64, 1 << 30
_WORTH_KEEPING_BYTES = 4 << 20


class _Folder:
    """It is locked while it has copies, so what a killed process left is known, and deleted by the next."""

    def __init__(self) -> None:
        prefix = f"hedgerow-copies-{socket.gethostname()}-"  # Another host may not see the lock.
        for other in Path(tempfile.gettempdir()).glob(glob.escape(prefix) + "?" * 8):
            with suppress(OSError), ExitStack() as stack:
                if any(other.iterdir()):  # An empty one may be about to be locked.
                    _lock(other, stack)
                    shutil.rmtree(other)
        self.path, stack = tempfile.mkdtemp(prefix=prefix), ExitStack()
        weakref.finalize(self, stack.close)
        _lock(Path(self.path), stack)
        stack.callback(shutil.rmtree, self.path, ignore_errors=True)


def _lock(folder: Path, stack: ExitStack) -> None:
    stack.callback(os.close, descriptor := os.open(folder, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW))
    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)


_folders: weakref.WeakValueDictionary[tuple[int, str], _Folder] = weakref.WeakValueDictionary()
"""By process and TMPDIR."""


class Copy:
    """Its file goes with the last reference to it."""

    def __init__(self) -> None:
        self.lock, self.path, self.size = threading.Lock(), "", 0

    def fill(self, blocks: Iterable[bytes]) -> None:
        key = os.getpid(), tempfile.gettempdir()
        self._folder = _folders[key] = _folders.get(key) or _Folder()
        descriptor, path = tempfile.mkstemp(dir=self._folder.path)
        delete = weakref.finalize(self, Path(path).unlink, missing_ok=True)
        try:
            with open(descriptor, "wb") as file:
                for block in blocks:
                    threads.require_wanted()
                    file.write(block)
                self.size = file.tell()
        except BaseException:
            delete()
            raise
        self.path = path


class Shelf:
    """The parts of one recording are usually neighbours, so it keeps only the latest copies.

    One that has to be made twice shows a shuffled manifest. It stays, while half of TMPDIR's room is left.
    """

    def __init__(self, recent_files: int, keeps: bool) -> None:
        self._lock, self._most, self._keeps = threading.Lock(), recent_files, keeps
        self._recent: dict[Hashable, Copy] = {}
        self._kept: dict[Hashable, Copy] = {}
        self._kept_bytes, self._dropped = 0, set[int]()

    def get(self, key: Hashable, make: Callable[[], Iterable[bytes]]) -> Copy:
        with self._lock:
            if not (copy := self._kept.get(key)):
                copy = self._recent[key] = self._recent.pop(key, Copy())
        with copy.lock:
            if not copy.path:
                self._fill(copy, make)
                self._tidy(key, copy)
        return copy

    def _fill(self, copy: Copy, make: Callable[[], Iterable[bytes]]) -> None:
        """Where room runs out, it gives up the copies that nobody is using, and from then on keeps few."""
        for is_last in False, True:
            try:
                return copy.fill(make())
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                if is_last:
                    raise OSError(
                        error.errno, f"TMPDIR, {tempfile.gettempdir()}, has no room for a copy of it"
                    ) from None
            with self._lock:
                self._recent = {key: each for key, each in self._recent.items() if not each.path}
                self._kept, self._most = {}, max(1, min(self._most // 2, 4))

    def _tidy(self, key: Hashable, new: Copy) -> None:
        with self._lock:
            if hash(key) in self._dropped and self._kept_bytes + RECENT_BYTES < disk_usage(new.path).free:
                self._kept[key], self._kept_bytes = new, self._kept_bytes + new.size
            recent = self._recent
            while len(recent) > self._most or (
                len(recent) > 4 and sum(each.size for each in recent.values()) > RECENT_BYTES
            ):
                if recent.pop(oldest := next(iter(recent))).size > _WORTH_KEEPING_BYTES and self._keeps:
                    self._dropped.add(hash(oldest))

    def clear(self) -> None:
        self._recent, self._kept = {}, {}


_outside_imports = Shelf(1, keeps=False)
_current: ContextVar[Shelf] = ContextVar("shelf", default=_outside_imports)


@contextmanager
def keeping() -> Iterator[None]:
    """For one import. Its threads need a copy of this context."""
    before = _current.set(own := Shelf(RECENT_FILES, keeps=True))
    try:
        yield
    finally:
        _current.reset(before)
        own.clear()


def get(key: Hashable, make: Callable[[], Iterable[bytes]]) -> Copy:
    return _current.get().get(key, make)
