"""A stopped etcd member's Raft log: how far it goes, and who votes at its end."""

import json
import os
import struct
from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import google_crc32c
import msgspec

from hedgerow.cluster.secrets import write_private
from hedgerow.cluster.supervisor.protobuf import encode, fields, message

FILE_BYTES = 64 << 20

_METADATA, _ENTRY, _STATE, _CRC, _SNAPSHOT = range(1, 6)
_CONFIGURATION_CHANGE = 1
_ADD_VOTER, _REMOVE, _ADD_LEARNER = 0, 1, 3
_FOUNDING_TERM = 1
_SECTOR = 512


class Damaged(Exception):
    pass


class Identity(msgspec.Struct, frozen=True):
    member_id: int
    cluster_id: int


class Log(msgspec.Struct, frozen=True):
    member_id: int
    position: tuple[int, int]
    """The term and index of the last entry. Raft orders logs by this pair."""
    voters: frozenset[int]
    """The members that vote both before and after the entries not yet known to be committed."""
    learner: bool
    committed: int = 0
    """The index of the last entry that is known to be committed."""
    seats: dict[str, Identity] = {}
    """The `voters`, by the URLs at which their peers call them."""
    promotion: int | None = None
    """The entry that makes this member a voter, if it lies beyond `committed`.

    The member may be the only one left with the writes that follow, and then it has to lead. So the entry counts in
    `voters`, and must be marked as committed before the member starts.
    """


@dataclass
class _Snapshot:
    term: int = 0
    index: int = 0
    voters: list[int] = field(default_factory=list)
    learners: list[int] = field(default_factory=list)
    urls: dict[int, str] = field(default_factory=dict)


def read_log(folder: Path) -> Log | None:
    """The log in an etcd data folder, or None if it has none. Raises `Damaged` if it cannot be trusted."""
    try:
        files = sorted((folder / "member/wal").glob("*.wal"))
        if not files:
            return None
        for snapshot in _snapshots(folder / "member/snap"):
            starts = [at for at, file in enumerate(files) if int(file.stem[17:], 16) <= snapshot.index]
            if starts and (log := _replay(files[starts[-1] :], snapshot)):
                return log
    except (OSError, ValueError, IndexError, KeyError, TypeError) as error:
        raise Damaged(f"the log cannot be read: {error!r}") from error
    raise Damaged("the log matches no snapshot")


def commit(folder: Path, index: int) -> None:
    """Mark the log as committed up to this entry."""
    file = max((folder / "member/wal").glob("*.wal"))
    records = list(_records([file]))
    state = next(message(data) for kind, data, _, _ in reversed(records) if kind == _STATE)
    _, _, crc, end = records[-1]
    term = next((message(data)[2] for kind, data, _, _ in reversed(records) if kind == _ENTRY), 0)
    data = encode(max(state[1], term), state[2], index)
    with file.open("r+b") as output:
        output.truncate(end)
        output.seek(end)
        output.write(_framed(crc, (_STATE, data)))
        output.flush()
        os.fsync(output.fileno())


def create(folder: Path, identity: Identity) -> None:
    """Write the empty log of a member.

    Left to itself, etcd first asks every other member who it is, and waits 10 s or twice that for a paused one.
    """
    file = folder / f"member/wal/{0:016x}-{0:016x}.wal"
    file.parent.mkdir(mode=0o700)
    metadata = encode(identity.member_id, identity.cluster_id)
    write_private(file, _framed(0, (_CRC, b""), (_METADATA, metadata), (_SNAPSHOT, encode(0, 0))))
    with file.open("r+b") as output:
        os.posix_fallocate(output.fileno(), 0, FILE_BYTES)


def _framed(crc: int, *records: tuple[int, bytes]) -> bytes:
    """Records of a kind and data each, as they follow the running checksum `crc` in a file."""
    framed = b""
    for kind, data in records:
        crc = google_crc32c.extend(crc, data)
        record = encode(kind, crc, data)
        padding = -len(record) % 8
        frame = len(record) | (0x80 | padding) << 56 if padding else len(record)
        framed += struct.pack("<Q", frame) + record + bytes(padding)
    return framed


def _snapshots(folder: Path) -> Iterator[_Snapshot]:
    """The places from which etcd might replay, in its order of preference."""
    for file in sorted(folder.glob("*.snap"), reverse=True):
        envelope = message(file.read_bytes())
        if google_crc32c.value(envelope[2]) != envelope[1]:
            raise Damaged(f"{file.name} fails its checksum")
        snapshot = message(envelope[2])
        metadata = message(snapshot[2])
        members = list(fields(metadata[1]))
        voters, learners = ([member for kind, member in members if kind == wanted] for wanted in (1, 2))
        yield _Snapshot(metadata[3], metadata[2], voters, learners, _urls_in(snapshot[1]))
    yield _Snapshot()


def _urls_in(store: bytes) -> dict[int, str]:
    """A snapshot's data is a tree of keys in JSON, with a folder for each member."""
    members = json.loads(store)["Root"]["Children"]["0"]["Children"]["members"]["Children"]
    return {
        int(name, 16): json.loads(member["Children"]["raftAttributes"]["Value"])["peerURLs"][0]
        for name, member in members.items()
        if "raftAttributes" in member["Children"]
    }


def _replay(files: list[Path], snapshot: _Snapshot) -> Log | None:
    """None if the log does not record `snapshot` as committed, in which case etcd would skip it too."""
    member_id = cluster_id = committed = 0
    recorded = False
    entries: list[tuple[int, bytes | None]] = []
    for kind, data, _, _ in _records(files):
        record = message(data)
        if kind == _METADATA:
            member_id, cluster_id = record[1], record[2]
        elif kind == _STATE:
            committed = record[3]
        elif kind == _SNAPSHOT:
            recorded |= (record[2], record[1]) == (snapshot.term, snapshot.index)
        elif kind == _ENTRY and record[3] > snapshot.index:
            offset = record[3] - snapshot.index - 1
            if offset > len(entries):
                raise Damaged(f"the log has a gap before entry {record[3]}")
            entries[offset:] = [(record[2], record[4] if record[1] == _CONFIGURATION_CHANGE else None)]
    if not recorded or committed < snapshot.index:
        return None
    voters, learners, urls = _members(snapshot, entries)
    settled = _members(snapshot, entries[: committed - snapshot.index])[0]
    promotion = None
    if member_id in voters - settled:
        promotion = snapshot.index + bisect_left(
            range(len(entries)), True, key=lambda count: member_id in _members(snapshot, entries[:count])[0]
        )
        settled = _members(snapshot, entries[: promotion - snapshot.index])[0]
    voters &= settled
    return Log(
        member_id=member_id,
        position=(entries[-1][0] if entries else snapshot.term, snapshot.index + len(entries)),
        voters=frozenset(voters),
        learner=member_id in learners,
        committed=committed,
        seats={url: Identity(member, cluster_id) for member, url in urls.items() if member in voters},
        promotion=promotion,
    )


def _members(
    snapshot: _Snapshot, entries: list[tuple[int, bytes | None]]
) -> tuple[set[int], set[int], dict[int, str]]:
    """The voters and learners after these entries, and the peer URL of each."""
    voters, learners, urls = set(snapshot.voters), set(snapshot.learners), dict(snapshot.urls)
    for term, data in entries:
        if data is None:
            continue
        change = message(data)
        kind, member = change[2], change[3]
        for url in json.loads(change.get(4) or "{}").get("peerURLs") or ():
            urls[member] = url
        if kind == _ADD_LEARNER:
            learners.add(member)
        elif kind == _REMOVE:
            voters.discard(member)
            learners.discard(member)
        elif kind == _ADD_VOTER and (member in learners or term == _FOUNDING_TERM):
            voters.add(member)
            learners.discard(member)
    return voters, learners, urls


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
