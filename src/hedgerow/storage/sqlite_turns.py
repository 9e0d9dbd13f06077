"""Starts a host's turn at a shared folder with a WAL and an index whose cached pages are their own.

A FUSE server that goes by paths takes a new file for the one that another host deleted under that name, while a program
here has the old one open. Whatever that program then reads lands in the new file's cache. The two are told apart only
if the name is deleted through this mount.
"""

import errno
import os
import sqlite3
import tempfile
from contextlib import closing, suppress
from pathlib import Path

from hedgerow.errors import Unavailable
from hedgerow.storage import cached_pages, rights
from hedgerow.storage import sqlite_layout as layout
from hedgerow.storage.mounts import refresh
from hedgerow.storage.syncing import sync_folder

_NO_ROOM = errno.ENOSPC, errno.EDQUOT, errno.EFBIG


def clear_wal(main: Path, descriptor: int) -> None:
    """Leave every commit in the main file, and no WAL or index. Nobody else may have the database open.

    With no room or no right for that, the WAL stays for SQLite to recover: a full disk is collected by a commit.
    """
    _, wal, index = layout.files_of(main)
    try:
        if has_wal := wal.exists():
            _empty(wal, index, descriptor)
            wal.unlink()
        else:
            _make_and_delete(wal, like=main)
        with suppress(FileNotFoundError):
            index.unlink()
        _make_and_delete(index, like=main)
        if has_wal:
            sync_folder(wal.parent)
    except OSError as error:
        if not (isinstance(error, PermissionError) or error.errno in _NO_ROOM):
            raise
    except sqlite3.OperationalError as error:  # The copy grows as the WAL is applied.
        if error.sqlite_errorcode != sqlite3.SQLITE_FULL:
            raise


def secure_wal(wal: Path) -> bytes:
    """Write the server's bytes again, in case it has failed to sync them, and return them."""
    with wal.open("r+b") as file:
        frames = _read(file.fileno(), wal)
        _write(file.fileno(), frames)
    sync_folder(wal.parent)
    return frames


def _empty(wal: Path, index: Path, descriptor: int) -> None:
    """A recovery and a checkpoint, of the server's bytes. SQLite's own would read through the cache."""
    if len(frames := secure_wal(wal)) <= layout.WAL_HEADER_BYTES:
        return
    with tempfile.TemporaryDirectory(prefix="hedgerow-") as folder:
        size = (copy := Path(folder, "db")).write_bytes(cached_pages.read_past(descriptor))
        Path(folder, "db-wal").write_bytes(frames)
        with closing(sqlite3.connect(copy)) as db:
            db.executescript("PRAGMA synchronous = OFF; PRAGMA wal_checkpoint(TRUNCATE)")
        whole = copy.read_bytes()
    index.unlink(missing_ok=True)  # So that readers of a copy take the whole WAL too.
    sync_folder(index.parent)
    try:
        _write(descriptor, whole)
    except OSError:
        os.ftruncate(descriptor, size)  # The WAL has the rest, and the next commit may need the room.
        raise


def _read(descriptor: int, path: Path) -> bytes:
    """Even a read past the cache ends at the cached size, which may be the old file's."""
    refresh(path)
    content = cached_pages.read_past(descriptor)
    refresh(path)
    if len(content) != path.stat().st_size:
        raise Unavailable(f"{path} changed its size while it was read")
    return content


def _write(descriptor: int, content: bytes) -> None:
    done = 0
    while done < len(content):
        done += os.pwrite(descriptor, memoryview(content)[done:], done)
    os.fsync(descriptor)


def _make_and_delete(path: Path, like: Path) -> None:
    with path.open("xb") as file:
        rights.match(file.fileno(), like)  # A kill may leave it to another user.
    path.unlink()
