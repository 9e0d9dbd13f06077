"""The records of a log. Any process appends to it, and may die in the middle, so gaps can lie anywhere.

A writer holds a shared lock on the file while it appends. So whoever gets the exclusive lock knows that no
record is under way.
"""

import errno
import fcntl
import os
import struct
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from operator import attrgetter
from typing import NamedTuple

from xxhash import xxh3_64_digest

from hedgerow.storage.coding.fragments import is_sound
from hedgerow.storage.folder import read_without_waiting
from hedgerow.storage.locks import pread_past
from hedgerow.storage.objects import Bytes, digest_of, epoch_prefix
from hedgerow.storage.reserve import punch_hole

LARGEST_BYTES = 2 << 20
DIGEST_BYTES = 20
SEAL_BYTES = 8

_MAGIC = b"\xffhedgerw"
_ERASED_MAGIC = b"\0" + _MAGIC[1:]
"""Before format 4, erasing a torn record could take the first byte of the next."""
_FIELDS = struct.Struct("<8s20sI8s")
"""The magic, the object's hash and length, and random bytes. Their checksum, the seal, ends header and record."""
_START = struct.Struct(_FIELDS.format.removesuffix("8s"))
HEADER_BYTES = _FIELDS.size + SEAL_BYTES
_FRAME_BYTES = HEADER_BYTES + SEAL_BYTES
_NONCE_BYTES = 8
_OF_A_FRAGMENT = 1 << 31
"""Added to the length. The first two of the random bytes are then its k and its number."""
_SEARCH_BYTES = 64 << 10
_BLOCK_BYTES = 4096
_FOLIO_BYTES = 2 << 20
"""The most that Linux caches as one piece."""


class Record(NamedTuple):
    digest: bytes
    """Its key without the epoch: the object's hash, and for a fragment two more bytes."""
    offset: int
    length: int
    """Of the object."""

    @property
    def start(self) -> int:
        """Of the object."""
        return self.offset + HEADER_BYTES

    @property
    def end(self) -> int:
        return self.offset + self.length + _FRAME_BYTES


class Position(NamedTuple):
    """The end of a record, from which a walk can go on."""

    offset: int = 0
    seal: bytes = b""
    """If the log no longer has these bytes before the offset, it was cut or replaced."""
    doubt: int = 0
    """Up to here, what looks like a record may be part of a torn record's object."""


def frame(epoch: int, digest: bytes, data: Bytes, nonce: bytes = b"") -> tuple[bytes, Bytes, bytes]:
    """No seal has the magic's first byte, or the next record could complete one that was cut short, and be lost."""
    length = len(data) + _OF_A_FRAGMENT * bool(held := digest[DIGEST_BYTES:])
    fields = _FIELDS.pack(_MAGIC, digest, length, held + (nonce or os.urandom(_NONCE_BYTES)))
    seal = xxh3_64_digest(fields, epoch)
    return frame(epoch, digest, data, seal) if _MAGIC[0] in seal else (fields + seal, data, seal)


def frames(epoch: int, objects: Sequence[tuple[bytes, Bytes]]) -> list[Bytes]:
    """`frame` for each hash and object, with one system call."""
    drawn, parts = os.urandom(len(objects) * _NONCE_BYTES), list[Bytes]()
    for at, (digest, data) in enumerate(objects):
        parts += frame(epoch, digest, data, drawn[at * _NONCE_BYTES : (at + 1) * _NONCE_BYTES])
    return parts


def glance(header: Bytes, offset: int) -> Record | None:
    """What a header says, if it looks like one."""
    magic, digest, length, nonce = _FIELDS.unpack_from(header)
    if length >= _OF_A_FRAGMENT:
        digest, length = digest + nonce[:2], length - _OF_A_FRAGMENT
    return Record(digest, offset, length) if magic == _MAGIC and length <= LARGEST_BYTES else None


def _runs(
    records: Iterable[Record], gap_bytes: int, most_bytes: int
) -> Iterator[tuple[int, int, list[Record]]]:
    """Records that lie close together, in order, with their start and end."""
    start, end, run = 0, 0, list[Record]()
    for record in sorted(records, key=attrgetter("offset")):
        _, offset, length = record
        stop = offset + length + _FRAME_BYTES
        if not run or offset > end + gap_bytes or stop > start + most_bytes:
            if run:
                yield start, end, run
            start, end, run = offset, stop, []
        elif stop > end:
            end = stop
        run.append(record)
    if run:
        yield start, end, run


@contextmanager
def locked(descriptor: int) -> Iterator[bool]:
    """Take the exclusive lock if it is free, and say whether it was."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        yield False
        return
    try:
        yield True
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)


class LogFile:
    """An open log, as long as it was when opened. Unless it `waits`, a read of the disk raises `OSError`."""

    def __init__(self, descriptor: int, epoch: int, waits: bool) -> None:
        self.descriptor = descriptor
        self.epoch = epoch
        self.waits = waits
        self.met_bad_sector = False
        self.skips_the_cache = False
        self.status = os.fstat(descriptor)
        self.size = self.status.st_size
        self._ahead: tuple[int, Bytes] = 0, b""

    def read(self, offset: int, length: int) -> Bytes:
        return self.read_from(self.descriptor, offset, min(length, self.size - offset))

    def read_from(self, descriptor: int, offset: int, length: int) -> Bytes:
        if length <= 0:
            return b""
        if not self.waits:
            return read_without_waiting(descriptor, offset, length)
        parts, end = [], offset + length
        while offset < end and (part := self._read_some(descriptor, offset, end - offset)):
            parts.append(part)
            offset += len(part)
        return b"".join(parts)

    def reaches(self, position: Position) -> bool:
        return not position.offset or self.read(position.offset - SEAL_BYTES, SEAL_BYTES) == position.seal

    def read_object(self, record: Record, offset: int = 0, length: int | None = None) -> Bytes | None:
        """A part of the object, or with no length all of it, unless the record around it is damaged."""
        if length is not None:
            return self.read(record.start + offset, min(length, record.length - offset))
        return self._object_in(record, memoryview(self.read(record.offset, record.end - record.offset)))

    def _object_in(self, record: Record, data: memoryview) -> Bytes | None:
        header = bytes(data[:HEADER_BYTES])
        is_usual = (  # As most are, at a third of the cost of parsing it.
            header.startswith(_START.pack(_MAGIC, record.digest, record.length))
            and len(record.digest) == DIGEST_BYTES
            and xxh3_64_digest(header[:-SEAL_BYTES], self.epoch) == header[-SEAL_BYTES:] == data[-SEAL_BYTES:]
        )
        if is_usual:
            return data[HEADER_BYTES:-SEAL_BYTES]
        if self._parse(header, record.offset) != record or data[-SEAL_BYTES:] != header[-SEAL_BYTES:]:
            return None
        return data[HEADER_BYTES:-SEAL_BYTES]

    def is_intact(self, record: Record) -> bool:
        return self._is_sound(record, self.read_object(record))

    def intact(self, records: Iterable[Record]) -> Iterator[Record]:
        """Those for which `is_intact` holds, in the log's order."""
        return (it for it, data in self.read_objects(records, _SEARCH_BYTES) if self._is_sound(it, data))

    def read_objects(
        self, records: Iterable[Record], gap_bytes: int = _BLOCK_BYTES
    ) -> Iterator[tuple[Record, Bytes | None]]:
        """`read_object` for each, in the log's order. Neighbours share one read."""
        for start, end, run in _runs(records, gap_bytes, LARGEST_BYTES):
            data = memoryview(b"")
            with suppress(OSError):  # A bad sector spoils only the record that has it.
                data = memoryview(self._pread(self.descriptor, end - start, start))
            for it in run:
                if (stop := it.offset - start + it.length + _FRAME_BYTES) > len(data):
                    yield it, self.read_object(it)
                else:
                    yield it, self._object_in(it, data[it.offset - start : stop])

    def _is_sound(self, record: Record, data: Bytes | None) -> bool:
        if data is not None and len(record.digest) == DIGEST_BYTES:
            return digest_of(data) == record.digest
        return data is not None and is_sound(epoch_prefix(self.epoch) + record.digest.hex(), data)

    def walk(self, start: Position) -> Iterator[tuple[Record, Position | None]]:
        """Each record from here on, with its end. Only a log that waits searches beyond a gap.

        The end is None behind a record that is cut short but may yet be finished: a later walk may differ.
        """
        at, _, doubt = start
        settled = True
        header = bytes(self.read(at, HEADER_BYTES))
        while header:
            record = self._parse(header, at)
            if record and record.end <= self.size:
                seam = self._seam(record)
                seal = seam[:SEAL_BYTES]
                is_sealed = seal == header[-SEAL_BYTES:] and not self._is_overlapped(record, seal)
                if is_sealed and (at >= doubt or self.is_intact(record)):
                    at, header = record.end, seam[SEAL_BYTES:]
                    yield record, Position(at, seal, doubt) if settled else None
                    continue
            if not self.waits:
                return
            if record and record.end > self.size and settled:
                with self.at_rest() as settled:
                    pass
            at = self._search(at + 1)
            header, doubt = bytes(self.read(at, HEADER_BYTES)), at + LARGEST_BYTES

    @contextmanager
    def at_rest(self) -> Iterator[bool]:
        """Whether the log is as it was opened, and stays so for the length of the context."""
        with locked(self.descriptor) as alone:
            yield alone and os.fstat(self.descriptor).st_size == self.size

    def is_linked(self) -> bool:
        """False once its last object is deleted. A file written beside it would then keep the epoch listed."""
        return os.fstat(self.descriptor).st_nlink > 0

    def erase(self, start: int, end: int) -> None:
        """Zero these bytes, and free every block of theirs that then holds nothing else."""
        self._punch(start, end)
        for block in {start - start % _BLOCK_BYTES, end - end % _BLOCK_BYTES}:
            if self.read(block, _BLOCK_BYTES) == bytes(_BLOCK_BYTES) and not self.met_bad_sector:
                self._punch(block, block + _BLOCK_BYTES)

    def settle(self, records: Iterable[Record]) -> None:
        """Make the next reads of these show what the disk has. The cache keeps what a failed write left there."""
        os.fdatasync(self.descriptor)
        for first, last, _ in _runs(records, 0, self.size):
            start, end = first // _FOLIO_BYTES, -(-last // _FOLIO_BYTES)
            extent = start * _FOLIO_BYTES, (end - start) * _FOLIO_BYTES
            os.posix_fadvise(self.descriptor, *extent, os.POSIX_FADV_DONTNEED)

    def _pread(self, descriptor: int, length: int, offset: int) -> bytes:
        return (pread_past if self.skips_the_cache else os.pread)(descriptor, length, offset)

    def _read_some(self, descriptor: int, offset: int, length: int) -> bytes:
        """Linux stops short, with no error, before a block that it cannot read. Only that block is given as zeros."""
        in_block = min(length, _BLOCK_BYTES - offset % _BLOCK_BYTES)
        for tried in sorted({length, in_block}, reverse=True):
            try:
                return self._pread(descriptor, tried, offset)
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
        self.met_bad_sector = True
        return bytes(in_block)

    def _is_overlapped(self, record: Record, seal: bytes) -> bool:
        """Whether it was cut short, and the next record's start completes its seal. Only those of format 2 can be."""
        return _MAGIC[0] in seal and any(
            self._parse(bytes(self.read(at, HEADER_BYTES)), at)
            for at in range(record.end - SEAL_BYTES, record.end)
        )

    def _seam(self, record: Record) -> bytes:
        """Its seal and the next header. Among small records, one read from the page cache has many."""
        at, (start, chunk) = record.end - SEAL_BYTES, self._ahead
        if start <= at <= start + len(chunk) - _FRAME_BYTES:
            return bytes(chunk[at - start : at - start + _FRAME_BYTES])
        if record.length < _BLOCK_BYTES:
            with suppress(OSError):
                self._ahead = (
                    at,
                    read_without_waiting(self.descriptor, at, min(_SEARCH_BYTES, self.size - at)),
                )
        return bytes(self.read(at, _FRAME_BYTES))

    def _punch(self, start: int, end: int) -> None:
        if not punch_hole(self.descriptor, start, end - start):
            os.pwrite(self.descriptor, bytes(end - start), start)

    def _parse(self, header: bytes, offset: int) -> Record | None:
        fields = header[: _FIELDS.size]
        if fields.startswith(_ERASED_MAGIC):
            fields = _MAGIC + fields[len(_MAGIC) :]
        if xxh3_64_digest(fields, self.epoch) != header[_FIELDS.size :]:
            return None
        return glance(fields, offset)

    def _search(self, at: int) -> int:
        """Where the next header starts, or else the end of the log."""
        while at < self.size:
            with suppress(OSError):
                at = max(at, os.lseek(self.descriptor, at, os.SEEK_DATA) - 1)
            chunk, found = bytes(self.read(at, _SEARCH_BYTES + HEADER_BYTES)), 0
            while (found := chunk.find(_MAGIC[1:], found + 1)) >= 0:
                if self._parse(chunk[found - 1 : found - 1 + HEADER_BYTES], 0):
                    return at + found - 1
            at += _SEARCH_BYTES
        return self.size
