"""What a log holds: its index, sorted by hash, and then the tail of records that were appended since.

The index is a cache. It is never fsynced, and is made again from the log if it does not match.
Only a process that holds the lock on the epoch's folder replaces it, or erases records.
"""

import errno
import math
import os
import struct
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_digest

from hedgerow.storage.object_logs.records import (
    DIGEST_BYTES,
    HEADER_BYTES,
    SEAL_BYTES,
    LogFile,
    Position,
    Record,
    locked,
)

LOG = "log"
KEPT = np.dtype([("name", "S24"), ("k", "u1"), ("number", "u1"), ("length", "<u8")])
"""A copy or a fragment, with the length of what is stored."""

LONGEST_TAIL = 512
LONGEST_QUIET_TAIL = 4
QUIET_SECONDS = 1
LOCK_SECONDS = 10

_ENTRIES_A_FIND = 400
"""One `find` takes about as long as sifting this many entries."""
_TRUSTED_ENTRIES, _TRUSTED_SECONDS, _MOST_TRUSTED = 4096, 10, 4096
"""An index of so many entries is verified only so often while its file stays the same. In a move, many reads miss."""
_verified: set[tuple[str, bytes, int, float]] = set()
_MOST_DISK_RATIO = 1.04
_LEAST_WASTE_BYTES = 8 << 10
_SHORT_RUN_BYTES = 128 << 10
"""A run wastes about one block, at its ends."""
_GATHERED_BYTES = 32 << 20
"""They are copied in memory, while deletions wait."""
_INDEX = "index"
_DRAFT = "index.new"
_EDITION = 1
"""An index of another edition is made again. Those of edition 0 may lack the record after a torn one."""
_FIELDS = struct.Struct("<Q8sQQ8s")
"""The `Position` that the index reaches, and the count and checksum of its entries. Their own checksum follows."""
_HEADER_BYTES = _FIELDS.size + 8
_ENTRY = struct.Struct("<20sQI")
"""An object's hash, its record's offset, and its length. A fragment has its k and number in the offset's last bytes."""
_OFFSET_BITS = 48
_OFFSET_MASK = (1 << _OFFSET_BITS) - 1
_ENTRIES = np.dtype([("digest", f"V{DIGEST_BYTES}"), ("offset", "<u8"), ("length", "<u4")])
_NAMES = np.dtype([("epoch", ">u4"), ("digest", f"V{DIGEST_BYTES}")])


class View(NamedTuple):
    """What a process remembers of a log, so that it reads each record's header once."""

    header: bytes
    """Of the index file, whether or not that was of use."""
    position: Position = Position()
    indexed: int = 0
    checksum: bytes = xxh3_64_digest(b"")
    tail: bytes = b""
    has_blind_spot: bool = False
    """A part of the log could not be read. It may be readable again, so this view must not be kept."""


class Listing:
    """One log, for the length of one call. Raises `FileNotFoundError` if the epoch has none."""

    def __init__(self, folder: str, epoch: int, known: View | None, waits: bool, flags: int) -> None:
        self._folder = folder
        self._index: int | None = None
        self._unsettled = b""
        descriptor = os.open(f"{folder}/{LOG}", flags)
        try:
            with suppress(FileNotFoundError):
                self._index = os.open(f"{folder}/{_INDEX}", os.O_RDONLY)
            self.log = LogFile(descriptor, epoch, waits)
            self._catch_up(self._start(known))
        except BaseException:
            self._close(descriptor)
            raise

    def close(self) -> None:
        self._close(self.log.descriptor)

    def find(self, digest: bytes) -> list[Record]:
        """The records of a key, from the part of the index where its hash belongs. Damage can mislead it."""
        return [record for record in self.find_any(digest[:DIGEST_BYTES]) if record.digest == digest]

    def find_any(self, digest: bytes) -> list[Record]:
        """`find` for all the keys of an object."""
        parts = self._entries_around(digest), self.view.tail, self._unsettled
        return [record for part in parts for record in self._in(part, digest)]

    def find_many(self, digests: Collection[bytes]) -> dict[bytes, list[Record]]:
        """`find` for each, leaving out those that have no record."""
        found: dict[bytes, list[Record]] = {}
        for record in self.find_all({digest[:DIGEST_BYTES] for digest in digests}):
            if record.digest in digests:
                found.setdefault(record.digest, []).append(record)
        return found

    def find_all(self, digests: Collection[bytes]) -> list[Record]:
        """`find_any` for each."""
        if len(digests) * _ENTRIES_A_FIND <= self.view.indexed + len(self.view.tail) // _ENTRY.size:
            return [record for digest in digests for record in self.find_any(digest)]
        return self._sift(digests)

    def search_all(self, digests: Collection[bytes]) -> list[Record]:
        """`find_all` that gives nothing of an object only if the whole index has just been verified."""
        found = self.find_all(digests)
        is_all = len({it.digest[:DIGEST_BYTES] for it in found}) == len(digests)
        return found if is_all else self._made_sure(found, digests)

    def _made_sure(self, found: list[Record], digests: Collection[bytes]) -> list[Record]:
        if self._index is None or self.view.indexed < _TRUSTED_ENTRIES:
            return self._sift(digests)
        status, period = os.fstat(self._index), time.monotonic() // _TRUSTED_SECONDS
        if (state := (self._folder, self.view.header, status.st_ctime_ns, period)) not in _verified:
            found = self._sift(digests)
            if len(_verified) >= _MOST_TRUSTED:
                _verified.clear()
            if self.view.indexed:
                _verified.add(state)
        return found

    def _sift(self, digests: Collection[bytes]) -> list[Record]:
        entries = np.frombuffer(self._entries() + self._unsettled, _ENTRIES)
        records = map(_record, entries[_likely(entries, digests)].tolist())
        return [it for it in records if it.digest[:DIGEST_BYTES] in digests and it.end <= self.log.size]

    def search(self, digest: bytes) -> list[Record]:
        """`find`, once the whole index has just been verified."""
        records = self._made_sure(self.find_any(digest[:DIGEST_BYTES]), {digest[:DIGEST_BYTES]})
        return [record for record in records if record.digest == digest]

    def kept(self) -> NDArray[np.void]:
        """One `KEPT` for each record."""
        entries = np.frombuffer(self._entries() + self._unsettled, _ENTRIES)
        names = np.empty(len(entries), _NAMES)
        names["epoch"], names["digest"] = self.log.epoch, entries["digest"]
        kept, held = np.empty(len(entries), KEPT), entries["offset"] >> _OFFSET_BITS
        kept["name"], kept["length"] = names.view(KEPT["name"]), entries["length"]
        kept["k"], kept["number"] = np.maximum(held & 255, 1), held >> 8
        return kept

    def in_order(self, offset: int, most: int) -> list[Record]:
        """The first records that start at this offset or later."""
        entries = np.frombuffer(self._entries() + self._unsettled, _ENTRIES)
        later = entries[entries["offset"] & _OFFSET_MASK >= offset]
        return list(map(_record, later[np.argsort(later["offset"] & _OFFSET_MASK)[:most]].tolist()))

    def save_if_due(self) -> None:
        is_quiet = abs(time.time() - self.log.status.st_mtime) > QUIET_SECONDS
        is_long = len(self.view.tail) > _ENTRY.size * (LONGEST_QUIET_TAIL if is_quiet else LONGEST_TAIL)
        if is_long or (self.view.header and not self.view.indexed):
            with suppress(OSError), changing(self._folder, 0):
                if self.log.is_linked() and self._saved_header() == self.view.header:
                    self._save(self._entries())

    def settle(self, digests: Collection[bytes]) -> None:
        self.log.settle(self.find_all(digests))

    def torn_beyond(self, length: int) -> list[bytes]:
        """The hashes of the records that end beyond this length of the log, and are not intact."""
        entries = np.frombuffer(self._entries() + self._unsettled, _ENTRIES)
        ends = (entries["offset"] & _OFFSET_MASK) + entries["length"] + HEADER_BYTES + SEAL_BYTES
        records = sorted(map(_record, entries[ends > length].tolist()), key=lambda record: record.offset)
        return [record.digest for record in records if not self.log.is_intact(record)]

    def note_synced(self) -> None:
        os.fdatasync(self.log.descriptor)
        with suppress(OSError), changing(self._folder, 0):
            if self.log.is_linked() and not self.view.has_blind_spot:
                write_synced(self._folder, self.log.size)

    def scattered(self) -> list[Record]:
        """The first records in short runs between holes, if the log takes much more disk than its records need."""
        entries = np.frombuffer(self._entries(), _ENTRIES)
        entries = entries[np.argsort(entries["offset"] & _OFFSET_MASK)]
        starts, sizes = entries["offset"] & _OFFSET_MASK, entries["length"] + HEADER_BYTES + SEAL_BYTES
        if self.log.status.st_blocks * 512 <= _MOST_DISK_RATIO * sizes.sum() + _LEAST_WASTE_BYTES:
            return []
        runs = np.cumsum(starts != np.roll(starts + sizes, 1))
        is_short = np.bincount(runs, sizes)[runs] < _SHORT_RUN_BYTES
        return list(map(_record, entries[is_short][np.cumsum(sizes[is_short]) <= _GATHERED_BYTES].tolist()))

    def erase(self, digests: Collection[bytes], before: int = _OFFSET_MASK) -> None:
        """Their records `before` this offset. Call it while `changing`.

        If it is cut short, the index may still list what is gone.
        """
        entries = np.frombuffer(self._entries(), _ENTRIES)
        doomed, likely = np.zeros(len(entries), np.bool_), _likely(entries, digests)
        doomed[likely] = [_record(entry).digest in digests for entry in entries[likely].tolist()]
        doomed &= (entries["offset"] & _OFFSET_MASK) < before
        if doomed.all():
            with self.log.at_rest() as at_rest:
                if at_rest and not self._unsettled and not self.view.has_blind_spot:
                    return self._unlink(_DRAFT, _INDEX, SYNCED, LOG)
        if doomed.any():
            for record in map(_record, entries[doomed].tolist()):
                self.log.erase(record.offset, min(record.end, self.view.position.offset - SEAL_BYTES))
            os.fdatasync(self.log.descriptor)
            try:
                self._save(entries[~doomed].tobytes())
            except OSError:
                self._unlink(_DRAFT, _INDEX)

    def _start(self, known: View | None) -> View:
        header = b""
        if self._index is not None:
            header = bytes(self.log.read_from(self._index, 0, _HEADER_BYTES))
        if known and known.header == header and self.log.reaches(known.position):
            return known
        if self._checksum(header[: _FIELDS.size]) == header[_FIELDS.size :]:
            offset, seal, doubt, count, checksum = _FIELDS.unpack_from(header)
            if self.log.reaches(position := Position(offset, seal, doubt)):
                return View(header, position, count, checksum)
        return View(header)

    def _catch_up(self, view: View) -> None:
        self.view, position = view, view.position
        if position.offset == self.log.size:
            return
        settled: list[bytes] = []
        unsettled: list[bytes] = []
        for record, end in self.log.walk(position):
            (settled if end else unsettled).append(_entry(record))
            position = end or position
            if len(settled) > LONGEST_TAIL and not self.log.waits:
                raise BlockingIOError
        self.view = view._replace(
            position=position,
            tail=b"".join([view.tail, *settled]),
            has_blind_spot=view.has_blind_spot or self.log.met_bad_sector,
        )
        self._unsettled = b"".join(unsettled)

    def _entries(self) -> bytes:
        """Those of the index, verified, and of the tail."""
        indexed = self._read_entries(0, self.view.indexed)
        if xxh3_64_digest(indexed) != self.view.checksum:
            self._catch_up(View(self.view.header))
            return self.view.tail
        return indexed + self.view.tail

    def _entries_around(self, digest: bytes) -> bytes:
        """Guess the place as if hashes were spread evenly, and then bisect: a node may own, or have, only some."""
        low, high = 0, self.view.indexed
        guess, reach = int.from_bytes(digest[:4]) * high >> 32, math.isqrt(high) + 16
        while True:
            first, stop = max(guess - reach, low), min(guess + reach, high)
            entries = self._read_entries(first, stop)
            least, most = entries[:DIGEST_BYTES], entries[-_ENTRY.size :][:DIGEST_BYTES]
            if first > low and digest < least:
                high = first
            elif stop < high and digest > most:
                low = stop
            elif digest in (least, most):  # Its other records may lie just outside.
                return self._read_entries(max(first - reach, 0), min(stop + reach, self.view.indexed))
            else:
                return entries
            guess = (low + high) // 2

    def _read_entries(self, first: int, stop: int) -> bytes:
        if self._index is None:
            return b""
        start = _HEADER_BYTES + first * _ENTRY.size
        return bytes(self.log.read_from(self._index, start, (stop - first) * _ENTRY.size))

    def _in(self, entries: bytes, digest: bytes) -> Iterator[Record]:
        found = -1
        while (found := entries.find(digest, found + 1, len(entries) - _ENTRY.size + DIGEST_BYTES)) >= 0:
            record = _record(_ENTRY.unpack_from(entries, found))
            if found % _ENTRY.size == 0 and record.end <= self.log.size:
                yield record

    def _saved_header(self) -> bytes:
        with suppress(FileNotFoundError), open(f"{self._folder}/{_INDEX}", "rb") as file:
            return file.read(_HEADER_BYTES)
        return b""

    def _save(self, entries: bytes) -> None:
        if self.view.has_blind_spot:
            raise OSError(errno.EIO, "a part of the log cannot be read")
        ordered = np.sort(np.frombuffer(entries, f"S{_ENTRY.size}"), kind="stable").tobytes()
        fields = _FIELDS.pack(*self.view.position, len(ordered) // _ENTRY.size, xxh3_64_digest(ordered))
        with open(f"{self._folder}/{_DRAFT}", "wb") as file:
            file.writelines((fields, self._checksum(fields), ordered))
        os.rename(file.name, f"{self._folder}/{_INDEX}")

    def _checksum(self, fields: bytes) -> bytes:
        return xxh3_64_digest(fields, _EDITION << 32 | self.log.epoch)

    def _unlink(self, *files: str) -> None:
        for file in files:
            with suppress(FileNotFoundError):
                os.unlink(f"{self._folder}/{file}")

    def _close(self, descriptor: int) -> None:
        os.close(descriptor)
        if self._index is not None:
            os.close(self._index)


def _likely(entries: NDArray[np.void], digests: Collection[bytes]) -> NDArray[np.intp]:
    """The indexes of the entries whose hashes start as one of these does."""
    if not digests:
        return np.zeros(0, np.intp)
    wanted = np.frombuffer(b"".join(digest[:8] for digest in digests), ">u8").astype(np.uint64)
    starts = entries.view(">u8")[:: _ENTRY.size // 8].astype(np.uint64)
    near = np.flatnonzero((wanted.min() <= starts) & (starts <= wanted.max()))  # Most callers go in order.
    return near[np.isin(starts[near], wanted)]


def _entry(record: Record) -> bytes:
    held = int.from_bytes(record.digest[DIGEST_BYTES:], "little")
    return _ENTRY.pack(record.digest, held << _OFFSET_BITS | record.offset, record.length)


def _record(entry: tuple[bytes, int, int]) -> Record:
    digest, offset, length = entry
    if held := offset >> _OFFSET_BITS:
        digest += held.to_bytes(2, "little")
    return Record(digest, offset & _OFFSET_MASK, length)


@contextmanager
def changing(folder: str, timeout_seconds: float = LOCK_SECONDS) -> Iterator[None]:
    """Hold the lock on an epoch's folder. Its holder may be paused, so the wait has an end."""
    deadline = time.monotonic() + timeout_seconds
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        while True:
            with locked(descriptor) as alone:
                if alone:
                    yield
                    return
            if time.monotonic() >= deadline:
                raise TimeoutError(0, "another process is changing the log")
            time.sleep(0.005)
    finally:
        os.close(descriptor)


# ------------------------------------------------------------------------------------------------------------
# How much of a log is known to have reached the disk. A power cut can leave a hole in any record beyond that.
#
# The note is never fsynced: an older one, or none, only has more records hashed.

SYNCED = "synced"
_LENGTH_BYTES = 8


def read_synced(folder: str) -> int | None:
    with suppress(OSError), open(f"{folder}/{SYNCED}", "rb") as file:
        note = file.read(2 * _LENGTH_BYTES)
        if note == _encode(length := int.from_bytes(note[:_LENGTH_BYTES])):
            return length
    return None


def write_synced(folder: str, length: int) -> None:
    with open(os.open(f"{folder}/{SYNCED}", os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        file.write(_encode(length))


def _encode(length: int) -> bytes:
    data = length.to_bytes(_LENGTH_BYTES)
    return data + xxh3_64_digest(data)
