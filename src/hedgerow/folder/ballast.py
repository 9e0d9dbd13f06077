"""A file that really holds room beside a folder's refs, since another program can take the reserve.

A collection must commit before it can delete. The file grows with what is stored, so a small store stays small.
"""

import errno
import os
import tempfile
import threading
import time
from contextlib import suppress
from itertools import chain, islice
from pathlib import Path

from hedgerow.storage import rights, syncing
from hedgerow.storage.folder_refs import sqlite_room
from hedgerow.storage.joined import JoinedObjects
from hedgerow.storage.mounts import disk_usage
from hedgerow.storage.objects import Bytes
from hedgerow.storage.reserve import reserve_bytes

MOST_BYTES = 8 << 20
"""Twice what the WAL has when it is checkpointed."""
_STORED_A_BYTE = 4
_STEP_BYTES = 64 << 10
"""A process adds to it each time that it has stored this much."""
_FEW_OBJECTS, _LEAST_BYTES = 64, 512 << 10
_SPENT_BYTES = 1
"""Its size once it was given up. It is then filled at once, when there is room again."""
_PATH = "writer/ballast"
_FOR_A_TURN = "writer/ballast-for-a-turn"
"""Where hosts take turns, one that is to collect must first copy the refs."""
_LOOK_SECONDS = 2
_EMPTY_FILES = 16
"""Beside it, they hold inodes."""


class BallastedObjects(JoinedObjects):
    def __init__(self, store: Path) -> None:
        super().__init__(store / "objects")
        self._counting = threading.Lock()
        self._uncounted_bytes = 0
        self._has_written = False
        self._next_look = 0.0

    def _write(self, name: str, data: Bytes) -> None:
        super()._write(name, data)
        with self._counting, suppress(OSError):
            self._uncounted_bytes += memoryview(data).nbytes
            if (stored_bytes := self._uncounted_bytes) >= _STEP_BYTES:
                self._uncounted_bytes = 0
                _grow(self._store, stored_bytes // _STORED_A_BYTE)
            elif not self._has_written and self._was_filled_by_small_programs():
                _grow(self._store, _STEP_BYTES)
            self._has_written = True
            if time.monotonic() > self._next_look:
                self._next_look = time.monotonic() + _LOOK_SECONDS
                _hold_room_for_refs(self._store)

    def _fill(self, descriptor: int, rest: memoryview) -> None:
        (syncing.write_in_steps if len(rest) > syncing.STEP_BYTES else super()._fill)(descriptor, rest)

    def _was_filled_by_small_programs(self) -> bool:
        """Whether there are many objects and little ballast, since no process stored a step's worth."""
        if _size(self._store / _PATH) >= _LEAST_BYTES:
            return False
        names = chain.from_iterable(map(self.list_names, self.list_epochs()))
        return any(islice(names, _FEW_OBJECTS, None))


def give_up_if_full(store: Path, *, tries: bool) -> None:
    """Only one who `tries` to take room learns of a quota."""
    with suppress(OSError):
        if (
            disk_usage(store).free < MOST_BYTES + (turn_bytes := _size(store / _FOR_A_TURN))
            or _lacks_inodes(store)
            or (tries and _is_over_quota(store, _LEAST_BYTES + turn_bytes))
        ):
            for path in store / _FOR_A_TURN, *_empty_files(store):
                path.unlink(missing_ok=True)
            with open(os.open(store / _PATH, os.O_WRONLY | os.O_NOFOLLOW), "wb") as file:
                file.truncate(_SPENT_BYTES)


def refill_if_spent(store: Path) -> None:
    with suppress(OSError):
        _grow(store, 0)
        _hold_room_for_refs(store)


def _grow(store: Path, more_bytes: int) -> None:
    path, size, wanted = store / _PATH, 0, more_bytes
    with suppress(FileNotFoundError):
        wanted = MOST_BYTES if (size := path.stat().st_size) == _SPENT_BYTES else size + more_bytes
    if (count := min(wanted, MOST_BYTES) - size) <= 0:
        return
    if size == _SPENT_BYTES and _is_over_quota(store, 2 * MOST_BYTES):
        return
    if _has_room(store, count):
        rights.mkdir(path.parent, like=store / "objects")
        _extend(path, size, count)
        for empty in _empty_files(store) if size <= _SPENT_BYTES else ():
            with suppress(FileExistsError), open(empty, "xb") as file:
                rights.match(file.fileno(), path.parent)
        _hold_room_for_refs(store)


def _hold_room_for_refs(store: Path) -> None:
    """As much again for their WAL, which is made anew each time that it doubles. Or else enough for a copy of them."""
    if (held_bytes := _size(store / _PATH)) < _LEAST_BYTES:
        return
    if (turns := store / "refs.turns").exists():
        refs_bytes = max((_size(it) + _size(f"{it}-wal") for it in turns.glob("*/refs.sqlite")), default=0)
        if (count := refs_bytes - (size := _size(store / _FOR_A_TURN))) > 0 and _has_room(store, count):
            _extend(store / _FOR_A_TURN, size, count)
    elif _has_room(store, held_bytes):
        sqlite_room.hold(store / "refs.sqlite", 1 << held_bytes.bit_length() - 1)


def _has_room(store: Path, size_bytes: int) -> bool:
    disk = disk_usage(store)
    return disk.free - size_bytes >= max(reserve_bytes(disk.total), MOST_BYTES) and not _lacks_inodes(store)


def _extend(path: Path, size: int, count: int) -> None:
    """Its bytes are random, since a file system may compress."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o666), "wb") as file:
        rights.match(file.fileno(), path.parent)
        file.seek(size)
        file.write(os.urandom(count))


def _size(path: Path | str) -> int:
    with suppress(FileNotFoundError):
        return os.path.getsize(path)
    return 0


def _empty_files(store: Path) -> list[Path]:
    return [store / f"{_PATH}-{number}" for number in range(_EMPTY_FILES)]


def _is_over_quota(store: Path, size_bytes: int) -> bool:
    try:
        with tempfile.TemporaryFile(dir=(store / _PATH).parent) as file:
            os.posix_fallocate(file.fileno(), 0, size_bytes)
    except OSError as error:
        return error.errno == errno.EDQUOT
    return False


def _lacks_inodes(store: Path) -> bool:
    disk = os.statvfs(store)
    return disk.f_files > 0 and disk.f_favail < 4 * _EMPTY_FILES
