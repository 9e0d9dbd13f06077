"""The few places in SQLite's files that we read or lock ourselves.

A database has a main file, a write-ahead log (WAL), and an index of that which its processes share.
See https://sqlite.org/fileformat2.html and https://sqlite.org/walformat.html.
"""

import struct
from pathlib import Path
from typing import NamedTuple

from hedgerow.storage.byte_locks import Range

MAIN_HEADER_BYTES, WAL_HEADER_BYTES, INDEX_HEADER_BYTES = 100, 32, 136

MAIN_USERS = Range((1 << 30) + 2, 510)
"""Every connection shares it. One that can have it alone as it closes empties the WAL, and deletes it and the index."""
INDEX_USERS = Range(128)
"""Likewise. One that can have it alone as it opens *recovers*: it takes every whole transaction in the WAL."""
INDEX_READERS = Range(123, 5)

_INDEX = struct.Struct("=I12xI4x8s8s96x")
_INDEX_VERSION, _INDEX_COPY_BYTES = 3007000, 48
_FRAME_HEADER_BYTES = 24


class Index(NamedTuple):
    """The header of the index. A transaction is committed once this counts it, which is after the WAL's sync."""

    frames: int
    checksum: bytes
    salt: bytes
    """That of the WAL, which draws a new one whenever it starts again."""

    @classmethod
    def parse(cls, header: bytes) -> "Index | None":
        """None while it is being made or changed. If it stays so, the next process to look recovers."""
        size = _INDEX_COPY_BYTES
        if len(header) != INDEX_HEADER_BYTES or header[:size] != header[size : 2 * size]:
            return None
        version, *fields = _INDEX.unpack(header)
        return cls(*fields) if version == _INDEX_VERSION else None

    def committed(self, wal: bytes) -> bytes | None:
        """The part of a WAL that this counts, or None if the WAL lacks it."""
        if not self.frames or wal[16:24] != self.salt:
            return b""
        frame_bytes = _FRAME_HEADER_BYTES + int.from_bytes(wal[8:12])
        last = WAL_HEADER_BYTES + (self.frames - 1) * frame_bytes
        checksum = struct.pack(">II", *struct.unpack("=II", self.checksum))
        is_there = len(wal) >= last + frame_bytes and wal[last + 16 : last + 24] == checksum
        return wal[: last + frame_bytes] if is_there else None


def files_of(main: Path) -> tuple[Path, Path, Path]:
    """The main file, the WAL and the index. SQLite follows a link to find the other two."""
    real = main.resolve() if main.is_symlink() else main
    return main, Path(f"{real}-wal"), Path(f"{real}-shm")


def generation(index_header: bytes) -> bytes:
    """It changes before any committed page is overwritten: it is the salt, and `nBackfillAttempted`."""
    return index_header[32:40] + index_header[128:132]


def is_fenced(main: bytes) -> bool:
    """Whether `user_version` says that every writer syncs the index. Releases before 0.6.0 did not."""
    return any(main[60:64])
