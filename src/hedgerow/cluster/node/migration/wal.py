"""A stopped etcd member's Raft log, and how far it goes."""

import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from hedgerow.cluster.node.migration.protobuf import encode, message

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
    records = list(_records([file]))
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
    for kind, data, _, _ in _records(files):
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


def _records(files: list[Path]) -> Iterator[tuple[int, bytes, int, int]]:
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
