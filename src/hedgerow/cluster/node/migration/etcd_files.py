"""Reading a stopped etcd member's files: how far its Raft log goes, and whether its database is damaged."""

import mmap
import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c

from hedgerow.cluster.node.migration.dump import is_intact

# ------------------------------------------------------------------------------------------------------------
# A stopped etcd member's Raft log, and how far it goes.

_METADATA, _ENTRY, _STATE, _CRC, _SNAPSHOT = range(1, 6)
_SECTOR = 512


class Damaged(Exception):
    pass


class Log(NamedTuple):
    position: tuple[int, int]
    """The term and index of the last entry. Raft orders logs by this pair."""
    committed: int
    """The index of the last entry that is known to be committed."""


def read_log(folder: Path) -> Log:
    """The log in an etcd data folder. Raises `Damaged` if there is none that can be trusted."""
    try:
        files = sorted((folder / "member/wal").glob("*.wal"))
        if not files:
            raise Damaged("it is empty")
        for term, index in _snapshots(folder / "member/snap"):
            starts = [at for at, file in enumerate(files) if int(file.stem[17:], 16) <= index]
            if starts and (log := _replay(files[starts[-1] :], term, index)):
                return log
    except (OSError, ValueError, IndexError, KeyError, TypeError) as error:
        raise Damaged(f"its log cannot be read: {error!r}") from error
    raise Damaged("its log matches no snapshot")


def commit(folder: Path, index: int) -> None:
    """Mark the log as committed up to this entry."""
    file = max((folder / "member/wal").glob("*.wal"))
    records = list(_log_records([file]))
    state = next((message(data) for kind, data, _, _ in reversed(records) if kind == _STATE), {1: 0, 2: 0})
    term = next((message(data)[2] for kind, data, _, _ in reversed(records) if kind == _ENTRY), 0)
    _, _, crc, end = records[-1]
    data = encode(max(state[1], term), state[2], index)
    record = encode(_STATE, google_crc32c.extend(crc, data), data)
    padding = -len(record) % 8
    frame = len(record) | (0x80 | padding) << 56 if padding else len(record)
    os.truncate(file, end)
    with file.open("ab") as output:
        output.write(struct.pack("<Q", frame) + record + bytes(padding))


def _snapshots(folder: Path) -> Iterator[tuple[int, int]]:
    """The terms and indexes from which etcd might replay, in its order of preference."""
    for file in sorted(folder.glob("*.snap"), reverse=True):
        envelope = message(file.read_bytes())
        if google_crc32c.value(envelope[2]) != envelope[1]:
            raise Damaged(f"{file.name} fails its checksum")
        metadata = message(message(envelope[2])[2])
        yield metadata[3], metadata[2]
    yield 0, 0


def _replay(files: list[Path], term: int, index: int) -> Log | None:
    """None if the log does not record that snapshot as committed, in which case etcd would skip it too."""
    position, committed, recorded = (term, index), 0, False
    for kind, data, _, _ in _log_records(files):
        record = message(data)
        if kind == _STATE:
            committed = record[3]
        elif kind == _SNAPSHOT:
            recorded |= (record[2], record[1]) == (term, index)
        elif kind == _ENTRY and record[3] > index:
            if record[3] > position[1] + 1:
                raise Damaged(f"its log has a gap before entry {record[3]}")
            position = record[2], record[3]
    return Log(position, committed) if recorded and committed >= index else None


def _log_records(files: list[Path]) -> Iterator[tuple[int, bytes, int, int]]:
    """The kind and data of each record, with the running checksum and the offset after it."""
    crc = None
    for file in files:
        content = file.read_bytes()
        at = 0
        while at + 8 <= len(content):
            (frame,) = struct.unpack_from("<Q", content, at)
            if not frame:
                break
            start, size, padding = at + 8, frame & (1 << 56) - 1, frame >> 56 & 7
            at = start + size + padding
            try:
                record = message(content[start : start + size])
                kind, data = record[1], record.get(3, b"")
                if crc is None and kind == _CRC:
                    crc = record[2]
                crc = google_crc32c.extend(crc, data)
                intact = crc == record[2]
            except (ValueError, IndexError, KeyError, TypeError):
                intact = False
            if intact:
                yield kind, data, record[2], at
            elif file == files[-1] and _is_torn(content, start, at):
                return
            else:
                raise Damaged(f"{file.name} fails its checksum at byte {start}")


def _is_torn(content: bytes, start: int, end: int) -> bool:
    """Whether a crash cut this record short. Files are allocated ahead, so it then has a sector of zeros."""
    if end > len(content):
        return True
    return any(
        not any(content[max(sector, start) : min(sector + _SECTOR, end)])
        for sector in range(start - start % _SECTOR, end, _SECTOR)
    )


# ------------------------------------------------------------------------------------------------------------
# Looks for proof of damage inside one etcd database, which is a bbolt file.
#
# Each record is filed under its revision and repeats it, and each value ends in a checksum. A database that
# passes may still be wrong: it may have acted on a damaged record that has since been overwritten.

_PAGE = struct.Struct("<8xHH4x")
_META = struct.Struct("<8xI4xQ24xQ")
_BRANCH = struct.Struct("<8xQ")
_LEAF = struct.Struct("<4xIII")
_BUCKET = struct.Struct("<Q8x")
_IS_BRANCH = 1
_REVISION_BYTES = 17
"""A deletion is filed under a longer name."""
_KEY, _MOD_REVISION, _VALUE = 1, 3, 5


def contradicts_itself(database: Path) -> bool:
    with database.open("rb") as file:
        try:
            with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
                previous = b""
                for revision, data in _database_records(content):
                    if revision <= previous or (
                        len(revision) == _REVISION_BYTES and not _fits(revision, data)
                    ):
                        return True
                    previous = revision
        except (ValueError, LookupError, TypeError, OverflowError, RecursionError, struct.error):
            return True
    return False


def _fits(revision: bytes, data: bytes) -> bool:
    record = message(data)
    return record[_MOD_REVISION] == int.from_bytes(revision[:8]) and is_intact(record[_KEY], record[_VALUE])


def _database_records(content: mmap.mmap) -> Iterator[tuple[bytes, bytes]]:
    first = _META.unpack_from(content, _PAGE.size)
    second = _META.unpack_from(content, first[0] + _PAGE.size)
    page_bytes, root, _ = max(first, second, key=lambda meta: meta[2])  # by its transaction's number

    def walk(data: mmap.mmap | bytes, page: int) -> Iterator[tuple[bytes, bytes]]:
        kind, count = _PAGE.unpack_from(data, page)
        for at in range(page + _PAGE.size, page + _PAGE.size + count * _LEAF.size, _LEAF.size):
            if kind == _IS_BRANCH:
                yield from walk(content, _BRANCH.unpack_from(data, at)[0] * page_bytes)
            else:
                offset, key_bytes, value_bytes = _LEAF.unpack_from(data, at)
                value_at = at + offset + key_bytes
                yield data[at + offset : value_at], data[value_at : value_at + value_bytes]

    bucket = dict(walk(content, root * page_bytes))[b"key"]
    [top] = _BUCKET.unpack_from(bucket)
    return walk(content, top * page_bytes) if top else walk(bucket, _BUCKET.size)


# ------------------------------------------------------------------------------------------------------------
# As much of protocol buffers as etcd's files need.


def encode(*values: int | bytes) -> bytes:
    """A protocol buffer whose fields are numbered from 1."""

    def varint(value: int) -> bytes:
        return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)

    return b"".join(
        varint(number << 3) + varint(value)
        if isinstance(value, int)
        else varint(number << 3 | 2) + varint(len(value)) + value
        for number, value in enumerate(values, start=1)
    )


def message(data: bytes) -> dict[int, Any]:
    return dict(fields(data))


def fields(data: bytes) -> Iterator[tuple[int, Any]]:
    """The numbered fields of a protocol buffer. etcd's have only integers and byte strings."""
    at = 0
    while at < len(data):
        tag = data[at]
        value = shift = 0
        while True:
            at += 1
            value |= (data[at] & 127) << shift
            if data[at] < 128:
                break
            shift += 7
            if shift > 63:
                raise ValueError("an integer is too long")
        at += 1
        if tag & 7 == 0:
            yield tag >> 3, value
        elif tag & 7 == 2:
            yield tag >> 3, data[at : at + value]
            at += value
        else:
            raise ValueError("unknown wire type")
