"""Two spare files, which become SQLite's WAL and its index on a full disk. Commits then need no new block.

Room that is freed may go to another program, or to the blocks that a file system reserves for root. These files are
lent by a hard link, so they come back when SQLite deletes its names. Nothing may truncate one, since it may be lent.
"""

import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from hedgerow.storage import locks, rights
from hedgerow.storage.folder_refs import sqlite_layout as layout
from hedgerow.storage.mounts import file_system, statvfs
from hedgerow.storage.syncing import sync_folder

_COPYING_ON_WRITE = {"apfs", "bcachefs", "btrfs", "f2fs", "zfs"}
_INDEX_BYTES = 32 << 10
_FULL_BYTES = 24 << 20
"""They are lent if less is free. That is more than a ballast which was just given up can leave."""


def hold(main: Path, wal_bytes: int) -> None:
    """Have spare files for a WAL of this size. A new index gets a new WAL, since the index's lock guards both."""
    is_new = False
    for path, size in zip(_spares(main), (_INDEX_BYTES, wal_bytes), strict=True):
        if is_new := is_new or not path.exists() or path.stat().st_size < size:
            rights.put_file(path, b"", like=main, room_bytes=size)


def lend_if_full(main: Path) -> int | None:
    """Call it only while nobody has the database open, or can open it.

    If it lends them, it returns a descriptor that has locked the index, or else SQLite would truncate that.
    """
    disk = statvfs(main)
    if disk.f_bavail * disk.f_frsize >= _FULL_BYTES:
        return None
    _, wal, index = layout.files_of(main)
    places = dict(zip(_spares(main), (index, wal), strict=True))
    with ExitStack() as files:
        try:
            new_index, new_wal = (files.enter_context(_draft(*each, main)) for each in places.items())
            # The users of a database that has been replaced may still have them.
            if not locks.try_lock(new_index.fileno(), layout.INDEX_USERS):
                return None
            sync_folder(wal.parent)  # Or a power cut could bring back the last loan, half overwritten.
            _overwrite(new_index, b"")
            if not _is_at(os.fstat(new_wal.fileno()), wal):
                _overwrite(new_wal, _with_a_header(wal.read_bytes() if wal.exists() else b""))
            os.replace(new_index.name, index)
            os.replace(new_wal.name, wal)
        except OSError:
            return None
        sync_folder(wal.parent)
        return os.dup(new_index.fileno())


def could_lend(main: Path) -> bool:
    """Whether the database would open on a full disk, if it were closed now."""
    _, wal, index = layout.files_of(main)
    with suppress(OSError):
        return file_system(main.parent) not in _COPYING_ON_WRITE and all(
            _suits(found := spare.lstat(), 1, place, main) and found.st_size >= place.stat().st_size
            for spare, place in zip(_spares(main), (index, wal), strict=True)
        )
    return False


def _suits(spare: os.stat_result, own_names: int, place: Path, main: Path) -> bool:
    names, model = own_names + _is_at(spare, place), main.stat()
    return (spare.st_nlink, spare.st_mode, spare.st_gid) == (names, model.st_mode, model.st_gid)


def _spares(main: Path) -> tuple[Path, Path]:
    return main.parent / "writer/room-for-index", main.parent / "writer/room-for-log"


@contextmanager
def _draft(spare: Path, place: Path, main: Path) -> Iterator[BinaryIO]:
    """It is opened under a second name, since `hold` may give its own to another file."""
    (draft := spare.with_suffix(".draft")).unlink(missing_ok=True)
    os.link(spare, draft, follow_symlinks=False)
    try:
        with open(draft, "r+b", 0, opener=lambda path, flags: os.open(path, flags | os.O_NOFOLLOW)) as file:
            if not _suits(os.fstat(file.fileno()), 2, place, main):
                raise PermissionError(f"{spare} is another folder's too, or has other rights than {main}")
            yield file
    finally:
        draft.unlink(missing_ok=True)


def _is_at(file: os.stat_result, place: Path) -> bool:
    return place.exists() and os.path.samestat(file, place.stat())


def _with_a_header(wal: bytes) -> bytes:
    """A reader of a copy takes an unchanged header to mean an unchanged main file. SQLite ignores a made-up one."""
    return wal if len(wal) >= layout.WAL_HEADER_BYTES else b"\0" + os.urandom(layout.WAL_HEADER_BYTES - 1)


def _overwrite(file: BinaryIO, content: bytes) -> None:
    """The rest becomes zeros, since it may hold commits of an earlier loan."""
    rest = memoryview(content.ljust(os.fstat(file.fileno()).st_size, b"\0"))
    while rest:
        rest = rest[file.write(rest) :]
    os.fsync(file.fileno())
