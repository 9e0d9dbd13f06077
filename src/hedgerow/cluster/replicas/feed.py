"""A node's feed: the names of its copies, in the order in which its keeper noticed them.

The other nodes follow it, each from where it left off, so repair costs what has changed. The keeper starts a
feed with a new id whenever it starts. A feed may still name copies that have since gone.
"""

import os
import struct
import time
from collections.abc import Iterable
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64

from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import FeedPage, FeedRequest
from hedgerow.errors import Unavailable

Names: TypeAlias = NDArray[np.bytes_]
"""Object names in binary."""

RECORD = np.dtype("S24")
PAGE_NAMES = 50_000
VERIFIED_NAMES_A_SECOND = 100_000

_HEADER = struct.Struct("<16sQ")
"""The feed's id, and the number of finished scans."""


def pack(names: Iterable[str]) -> Names:
    return np.frombuffer(bytes.fromhex("".join(names)), RECORD)


def unpack(names: Names) -> list[str]:
    return names.tobytes().hex(" ", RECORD.itemsize).split()


def distinct(names: Names) -> Names:
    """Sorted, and each once. Names mostly come in sorted runs, which `np.unique` does not profit from."""
    names = np.sort(names, kind="stable")
    return np.concatenate([names[:1], names[1:][names[1:] != names[:-1]]])


def epochs_of(names: Names) -> NDArray[np.uint32]:
    return names.view(">u4")[:: RECORD.itemsize // 4]


def slots_of(names: Names) -> NDArray[np.uint16]:
    """`slot_of`, for many names."""
    slots: NDArray[np.uint16] = names.view(">u2")[2 :: RECORD.itemsize // 2] >> 4
    return slots


class FeedWriter:
    def __init__(self, disk: Disk, batches: Iterable[Names]) -> None:
        self.length = 0
        self._id = os.urandom(16)
        self._scans = 0
        self._checksum = xxh3_64()
        self._verified_at = time.monotonic()
        self._path = disk.notes / "feed.new"
        self._path.write_bytes(_HEADER.pack(self._id, self._scans))
        for names in batches:
            self.append(names)
        self._path = self._path.replace(disk.notes / "feed")

    def append(self, names: Names) -> None:
        self._write_at(_HEADER.size + self.length * RECORD.itemsize, names.tobytes())
        self._checksum.update(names.tobytes())
        self.length += len(names)

    def end_scan(self) -> None:
        if time.monotonic() - self._verified_at > self.length / VERIFIED_NAMES_A_SECOND:
            self._verify()
        self._scans += 1
        self._write_at(0, _HEADER.pack(self._id, self._scans))

    def _verify(self) -> None:
        """A name that is lost from the feed is one that no other node would ever fetch."""
        found = xxh3_64()
        with open(self._path, "rb") as file:
            file.seek(_HEADER.size)
            while chunk := file.read(1 << 20):
                found.update(chunk)
        if found.digest() != self._checksum.digest():
            raise OSError(f"{self._path} is damaged")
        self._verified_at = time.monotonic()

    def _write_at(self, offset: int, data: bytes) -> None:
        with open(self._path, "r+b") as file:
            if file.read(len(self._id)) != self._id:
                raise OSError(f"{self._path} was replaced")
            file.seek(offset)
            file.write(data)


def read_feed(disk: Disk, request: FeedRequest, layout: str) -> FeedPage:
    try:
        with open(disk.notes / "feed", "rb") as file:
            feed_id, scans = _HEADER.unpack(os.pread(file.fileno(), _HEADER.size, 0))
            start = request.position if feed_id == request.feed_id else 0
            file.seek(_HEADER.size + start * RECORD.itemsize)
            data = file.read(PAGE_NAMES * RECORD.itemsize)
    except (OSError, struct.error):
        raise Unavailable("the keeper has not listed the objects yet") from None
    names = np.frombuffer(data, RECORD, len(data) // RECORD.itemsize)
    return FeedPage(
        feed_id=feed_id,
        position=start + len(names),
        names=names[np.frombuffer(request.slots, np.bool_)[slots_of(names)]].tobytes(),
        more=len(names) == PAGE_NAMES,
        scans=scans,
        whole=disk.whole_layout() is not None,
        layout=layout,
    )
