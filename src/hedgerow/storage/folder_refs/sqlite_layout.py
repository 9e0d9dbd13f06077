"""The few places in SQLite's files that we read or lock ourselves.

A database has a main file, a write-ahead log (WAL), and an index of that which its processes share.
See https://sqlite.org/fileformat2.html and https://sqlite.org/walformat.html.
"""

import struct
from pathlib import Path
from typing import NamedTuple

import numpy as np

from hedgerow.storage.locks import Range

MAIN_HEADER_BYTES, WAL_HEADER_BYTES, INDEX_HEADER_BYTES = 100, 32, 136

DAMAGED_WAL = "a commit in its -wal fails its checksum"

MAIN_USERS = Range((1 << 30) + 2, 510)
"""Every connection shares it. One that can have it alone as it closes empties the WAL, and deletes it and the index."""
INDEX_USERS = Range(128)
"""Likewise. One that can have it alone as it opens *recovers*: it takes every whole transaction in the WAL."""
INDEX_READERS = Range(123, 5)

_INDEX = struct.Struct("=I9x?HI4x8s8s96x")
_INDEX_VERSION, _INDEX_COPY_BYTES = 3007000, 48
_FRAME_HEADER_BYTES = 24


class Index(NamedTuple):
    """The header of the index. A transaction is committed once this counts it, which is after the WAL's sync."""

    is_big_endian: bool
    """How the WAL's checksums read its words."""
    page_bytes: int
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
        is_there = len(wal) >= last + frame_bytes and wal[last + 16 : last + 24] == self._stored_checksum()
        return wal[: last + frame_bytes] if is_there else None

    def finds_damage(self, wal: bytes) -> bool:
        """Whether a frame that this counts fails its checksum. A recovery would drop it, and all later commits."""
        frame_bytes = _FRAME_HEADER_BYTES + self.page_bytes
        end = WAL_HEADER_BYTES + self.frames * frame_bytes
        last = wal[end - frame_bytes : end] if self.frames and len(wal) >= end else b""
        if last[8:16] != self.salt and last[16:24] != self._stored_checksum():
            return False  # This WAL never had those frames, or has overwritten them.
        words = np.frombuffer(wal, ">u4" if self.is_big_endian else "<u4", end // 4)
        header, frames = words[None, :8], words[8:].reshape(self.frames, -1)
        stored = np.frombuffer(header[:, 6:].tobytes() + frames[:, 4:6].tobytes(), ">u4").reshape(-1, 2)
        if (_checksums(np.zeros((1, 2)), header[:, :6]) != stored[:1]).any():
            return True
        if wal[16:24] != self.salt:
            return False  # It has started again.
        sums = _checksums(stored[:-1], np.hstack([frames[:, :2], frames[:, 6:]]))
        return bool((sums != stored[1:]).any() or (frames[:, 2:4] != header[:, 4:6]).any())

    def _stored_checksum(self) -> bytes:
        return struct.pack(">II", *struct.unpack("=II", self.checksum))


def _checksums(starts: np.ndarray, words: np.ndarray) -> np.ndarray:
    """SQLite's checksum of each row of words, continued from that row's start."""
    first, second = sums = starts.T.astype(np.uint32)
    for even, odd in zip(words.T[::2], words.T[1::2], strict=True):
        first += even + second
        second += odd + first
    return sums.T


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
