"""A member's folder. Every call here blocks.

    checkpoint-N   the map at a committed position. It appears by a rename, once it and `batches-N` are synced.
    batches-N      one `_Record` for each sync. The first repeats the standing, and any batches after that position.
    set-aside/     files that were damaged, of another store, or of a history that has parted from the cluster's

A member starts from its newest checkpoint, and the batches of that generation and of all later ones. Nothing is ever
overwritten: a batch whose parent is not the last one cuts off the fork.

The newest `batches` file holds blocks beyond its end, so it takes writes after another program has filled the disk.
"""

import errno
import os
import re
import struct
import threading
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from hedgerow.cluster.journal.consensus.chain import (
    BLANK,
    NO_ANCESTRY,
    Ancestry,
    Batch,
    Chain,
    Position,
    Voters,
)
from hedgerow.cluster.journal.consensus.election import are_foreign
from hedgerow.cluster.journal.consensus.key_map import KeyMap, Rows, decode_rows
from hedgerow.cluster.journal.consensus.member import Saved, store_id
from hedgerow.cluster.journal.consensus.messages import Fate, Standing, Write
from hedgerow.errors import Unavailable
from hedgerow.storage import own_files
from hedgerow.storage.refs import Entry
from hedgerow.storage.reserve import hold_blocks
from hedgerow.storage.syncing import sync_folder

_CHECKPOINT, _BATCHES, _ASIDE = "checkpoint-", "batches-", "set-aside"
_FILES = re.compile(rf"({_CHECKPOINT}|{_BATCHES})[0-9]{{8}}(\.new)?")
_UNTOLD = "untold"
"""An empty file that lies among files that were set aside, until the cluster has noted that they are stale."""
_PAGE_ROWS = 1000
_REPLACE_ATTEMPTS = 5
RESERVE_BYTES = 4 << 20
_TOP_UP_BYTES = RESERVE_BYTES // 8
_SYNCED = os.O_WRONLY | os.O_DSYNC
"""Each write syncs by itself. With a separate call, the thread would wait once more for the interpreter's lock."""


class _Head(msgspec.Struct, frozen=True, array_like=True):
    """The first frame of a checkpoint. Pages of rows follow."""

    store: str
    position: Position
    count: int
    voters: Voters = ()
    ancestry: Ancestry = NO_ANCESTRY


class _Record(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    standing: Standing
    committed: Position
    batches: list[Batch]


_encode = msgspec.msgpack.encode
_decode_record = msgspec.msgpack.Decoder(_Record).decode


def pages(rows: Rows) -> Iterator[Rows]:
    items = iter(rows.items())
    while page := dict(islice(items, _PAGE_ROWS)):
        yield page


class Image(NamedTuple):
    """The map and the voters at one position."""

    store: str
    rows: int
    pages: Iterable[bytes]
    voters: Voters
    ancestry: Ancestry

    @classmethod
    def of(cls, rows: Rows, voters: Voters = (), ancestry: Ancestry = NO_ANCESTRY) -> "Image":
        """The image of these rows, in pieces that are each quick to encode and to decode."""
        encoded = (it for page in pages(rows) for it in KeyMap(page).view().encoded())
        return cls(store_id(rows), len(rows), encoded, voters, ancestry)


def exists(folder: Path) -> bool:
    """Whether a journal has been founded or copied here, even if it is damaged now."""
    return bool(_generations(folder, _CHECKPOINT) or _generations(folder, _BATCHES))


def untold(folder: Path) -> list[Path]:
    """A file for each stale journal that was set aside, and for a loss. Delete it once the cluster knows."""
    return sorted([*folder.glob(f"{_ASIDE}/*/{_UNTOLD}"), *folder.glob(_UNTOLD)])


def found(folder: Path, entries: Iterable[tuple[str, Entry]] = (), revision: int = 0) -> None:
    """Make a journal that starts with these keys, and goes on after `revision`, unless there is one. It is atomic."""
    if exists(folder):
        return
    rows: Rows = {key: (value, written) for key, (value, written) in sorted(entries)}
    digest = blake3()
    for page in pages(rows):
        digest.update(_encode(page))
    position = Position(0, max([revision, *(written for _, written in rows.values())]), digest.digest(16))
    draft = folder.with_name(folder.name + ".new")
    for leftover in (draft, folder):
        own_files.remove(leftover, _FILES)
    files = Files(draft)
    files.replace_all(Standing(0, True, store_id(rows)), position, rows, [])
    files.close()
    for stray in folder.iterdir() if folder.exists() else ():  # Only an empty folder can be replaced.
        stray.rename(draft / stray.name)
    draft.rename(folder)
    sync_folder(folder.parent)


class Files:
    """A member's files. Use them from one thread, except for `finish_checkpoint`."""

    def __init__(self, folder: Path) -> None:
        self.damage: str | None = None
        """What `load` found wrong. If anything, `replace_all` must come before any `write`."""
        self.checkpoint_bytes = self.batch_bytes = 0
        self._folder = folder
        self._standing = Standing()
        self._generation = 0
        self._descriptor = -1
        self._offset = self._top_up_at = 0
        self._finishing = threading.Lock()
        self._loaded: dict[tuple[str, int], int] = {}

    def load(self) -> Saved:
        """All that can be read. Of damaged files that is a true beginning of the journal, which is not sound.

        The last record is written again. After a failed write, Linux serves from its cache what the disk never got,
        and a sync then writes nothing. If that fails, this raises, and the files stay as they were.
        """
        rows: Rows = {}
        chain, self._loaded = Chain(BLANK), self._sizes()
        checkpoints = _generations(self._folder, _CHECKPOINT)
        self._generation = self._newest_generation()
        try:
            if not checkpoints:
                raise _Damage("there is no checkpoint")
            chain, rows = self._load_checkpoint(checkpoints[-1])
            for generation in range(checkpoints[-1], self._generation + 1):
                last = self._load_batches(generation, chain)
        except (_Damage, OSError, ValueError) as error:
            self.damage = str(error)
            self._standing = replace(self._standing, is_sound=False)
        else:
            self._descriptor = os.open(self._path(_BATCHES, self._generation), _SYNCED)
            if os.fstat(self._descriptor).st_size != self._offset:  # It would give up the reserve.
                os.ftruncate(self._descriptor, self._offset)
            self._offset -= len(last) + HEAD_BYTES
            self._write_frame(last)
            os.fsync(self._descriptor)
            sync_folder(self._folder)
        return Saved(self._standing, rows, chain)

    def write(self, writes: Sequence[Write]) -> None:
        """Make these durable, with one sync unless one has a snapshot."""
        batches: list[Batch] = []
        for at, write in enumerate(writes):
            if snapshot := write.snapshot:
                standing = writes[at - 1].standing if at else self._standing
                is_sound = standing.is_sound and not are_foreign(standing.store, write.standing.store)
                if write.fate != "replaced":
                    self._set_aside(write.fate)
                standing = replace(write.standing, is_sound=is_sound and write.fate != "stale")
                self.replace_all(
                    standing, snapshot.position, snapshot.state, [], snapshot.voters, snapshot.ancestry
                )
                batches.clear()
            batches += write.batches
        self._append(_Record(writes[-1].standing, writes[-1].committed, batches))

    def replace_all(
        self,
        standing: Standing,
        position: Position,
        rows: Rows,
        batches: list[Batch],
        voters: Voters = (),
        ancestry: Ancestry = NO_ANCESTRY,
    ) -> None:
        """Put this journal in place of the one on disk, which stays whole until then.

        It begins again if a file or the folder is deleted under it.
        """
        for _ in range(_REPLACE_ATTEMPTS - 1):
            with suppress(FileNotFoundError):
                return self._replace_all(standing, position, Image.of(rows, voters, ancestry), batches)
        return self._replace_all(standing, position, Image.of(rows, voters, ancestry), batches)

    def note_loss(self) -> None:
        """Note that the journal has lost committed batches, for `untold` to find."""
        _publish(self._folder / _UNTOLD, [])

    def _set_aside(self, fate: Fate) -> None:
        """Copy the journal's files aside. The copy is on disk before the journal is replaced, so that no crash can lose
        both."""
        aside = self._folder / _ASIDE / f"parted-{self._generation}"
        aside.mkdir(parents=True, exist_ok=True)
        with self._finishing:
            for path in own_files.files(self._folder, _FILES):
                if not path.suffix:
                    _publish(aside / path.name, [path.read_bytes()])
        if fate == "stale":
            _publish(aside / _UNTOLD, [])
        sync_folder(aside.parent)
        sync_folder(self._folder)

    def _replace_all(
        self, standing: Standing, position: Position, image: Image, batches: list[Batch]
    ) -> None:
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_folder(self._folder.parent)
        self._generation = self._newest_generation()
        keep = bool(self.damage) or are_foreign(standing.store, self._standing.store)
        generation = self.begin_checkpoint(
            standing if self.damage else self._standing, position, batches, needs_reserve=False
        )
        self.finish_checkpoint(generation, position, image, keep)
        self._append(_Record(standing, position, []))
        self.damage = None

    def begin_checkpoint(
        self, standing: Standing, position: Position, batches: list[Batch], needs_reserve: bool = True
    ) -> int:
        """Start a generation, whose checkpoint will be at `position`. `batches` are all that follow that.

        Writes can go on after a `FileNotFoundError` or a `NoRoom` from this or from `finish_checkpoint`.
        """
        generation = self._generation + 1
        first = frame(_encode(_Record(standing, position, batches)), 0)
        path = self._path(_BATCHES, generation)
        _publish(path, [first], RESERVE_BYTES * needs_reserve)
        descriptor, self._top_up_at = os.open(path, _SYNCED), 0
        with suppress(OSError):  # The older file's reserve is freed.
            os.ftruncate(self._descriptor, os.fstat(self._descriptor).st_size)
        self.close()
        self._descriptor = descriptor
        self._generation, self._standing, self._offset, self.batch_bytes = generation, standing, len(first), 0
        return generation

    def finish_checkpoint(
        self, generation: int, position: Position, image: Image, keep: bool = False
    ) -> None:
        """Write a generation's checkpoint, and remove or `keep` the older files. Writes may go on meanwhile."""

        def frames() -> Iterator[bytes]:
            head = _Head(image.store, position, image.rows, image.voters, image.ancestry)
            yield (framed := frame(_encode(head), 0))
            offset = len(framed)
            for page in image.pages:
                yield (framed := frame(page, offset))
                offset += len(framed)

        aside = self._folder / _ASIDE / str(generation)
        with self._finishing:
            self.checkpoint_bytes = _publish(self._path(_CHECKPOINT, generation), frames())
            for path in own_files.files(self._folder, _FILES):
                if int(path.stem.rpartition("-")[2]) >= generation:
                    continue
                if keep:
                    aside.mkdir(parents=True, exist_ok=True)
                    path.rename(aside / path.name)
                else:
                    path.unlink()

    def are_in_place(self) -> bool:
        """Whether the files are still where the next start will look, as against deleted or swapped."""
        try:
            current = os.stat(self._path(_BATCHES, self._generation))
            checkpoints, batches = (
                _generations(self._folder, _CHECKPOINT),
                _generations(self._folder, _BATCHES),
            )
        except OSError:
            return False
        is_ours = os.path.samestat(current, os.fstat(self._descriptor)) and current.st_size == self._offset
        return is_ours and bool(checkpoints) and set(range(checkpoints[-1], self._generation)) <= set(batches)

    def require_no_new_ones(self) -> None:
        """Raise if a journal has appeared since `load`. Call this until the first write: a disk may be mounted late,
        and what it holds must then be loaded."""
        if any(size > self._loaded.get(file, 0) for file, size in self._sizes().items()):
            raise Unavailable(f"a journal has appeared in {self._folder}")

    def _sizes(self) -> dict[tuple[str, int], int]:
        """The size of each of the journal's files, by name and inode."""
        with suppress(OSError):
            found = {it.name: it.stat() for it in own_files.files(self._folder, _FILES)}
            return {(name, it.st_ino): it.st_size for name, it in found.items()}
        return {}

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1

    def _append(self, record: _Record) -> None:
        self.batch_bytes += len(payload := _encode(record)) + HEAD_BYTES
        self._write_frame(payload)
        self._standing = record.standing

    def _write_frame(self, payload: bytes) -> None:
        data = memoryview(frame(payload, self._offset))
        if self._offset >= self._top_up_at:
            self._top_up_at = self._offset + _TOP_UP_BYTES
            with suppress(OSError):
                hold_blocks(self._descriptor, self._offset, RESERVE_BYTES)
        while data:
            written = os.pwrite(self._descriptor, data, self._offset)
            data, self._offset = data[written:], self._offset + written

    def _load_checkpoint(self, generation: int) -> tuple[Chain, Rows]:
        path = self._path(_CHECKPOINT, generation)
        payloads, self.checkpoint_bytes, _ = unframe(path.read_bytes())
        rows: Rows = {}
        for page in payloads[1:]:
            rows.update(decode_rows(page))
        if not payloads or (head := msgspec.msgpack.decode(payloads[0], type=_Head)).count != len(rows):
            raise _Damage(f"{path} is damaged at byte {self.checkpoint_bytes}")
        return Chain(head.position, head.voters, head.ancestry), rows

    def _load_batches(self, generation: int, chain: Chain) -> bytes:
        """Add a file's batches to the chain, and return its last record. Only that can be torn, since each earlier one
        was synced before the next was written."""
        path = self._path(_BATCHES, generation)
        data = path.read_bytes()
        payloads, self._offset, is_damaged = unframe(data)
        for payload in payloads:
            record = _decode_record(payload)
            for batch in record.batches:
                if not (batch.after in chain and batch.is_intact()):
                    raise _Damage(f"{path} does not follow from the checkpoint")
                chain.add(batch)
            chain.commit(record.committed)
            self._standing = record.standing
        self.batch_bytes += self._offset
        if is_damaged or not payloads or (self._offset < len(data) and generation < self._generation):
            raise _Damage(f"{path} is damaged at byte {self._offset}")
        return bytes(payloads[-1])

    def _newest_generation(self) -> int:
        on_disk = _generations(self._folder, _CHECKPOINT) + _generations(self._folder, _BATCHES)
        return max([self._generation, *on_disk])

    def _path(self, kind: str, generation: int) -> Path:
        return self._folder / f"{kind}{generation:08d}"


class NoRoom(OSError):
    """A new file did not fit, and nothing has changed."""


class _Damage(Exception):
    pass


def _generations(folder: Path, kind: str) -> list[int]:
    paths = own_files.files(folder, re.compile(kind + "[0-9]{8}"))
    return sorted(int(path.name.removeprefix(kind)) for path in paths)


def _publish(path: Path, pieces: Iterable[bytes], reserve_bytes: int = 0) -> int:
    """Make a file appear whole, or not at all. Returns its size."""
    draft = path.with_suffix(".new")
    try:
        with draft.open("wb") as file:
            if reserve_bytes:
                hold_blocks(file.fileno(), 0, reserve_bytes)
            for piece in pieces:
                file.write(piece)
            file.flush()
            os.fsync(file.fileno())
            size = file.tell()
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        draft.unlink(missing_ok=True)
        raise NoRoom(error.errno, error.strerror, str(path)) from None
    draft.rename(path)
    sync_folder(path.parent)
    return size


# ------------------------------------------------------------------------------------------------------------
# The checksummed frames of which the journal's files are made.

_MAGIC = b"HJF1"
_HEAD = struct.Struct("<4sIQ")
"""The magic, the length of the payload, and its checksum. That is seeded with the frame's offset in its file."""
HEAD_BYTES = _HEAD.size


class Contents(NamedTuple):
    payloads: list[memoryview]
    """Those before the first frame that does not check."""
    end: int
    is_damaged: bool
    """Whether another frame follows a bad one. Each is synced before the next is written, so no crash leaves that."""


def frame(payload: bytes, offset: int) -> bytes:
    return _HEAD.pack(_MAGIC, len(payload), xxh3_64_intdigest(payload, offset)) + payload


def unframe(data: bytes) -> Contents:
    payloads: list[memoryview] = []
    end = 0
    while (payload := _payload_at(data, end)) is not None:
        payloads.append(payload)
        end += _HEAD.size + len(payload)
    later = data.find(_MAGIC, end + 1)
    while later >= 0 and _payload_at(data, later) is None:
        later = data.find(_MAGIC, later + 1)
    return Contents(payloads, end, later >= 0 or _is_followed(data, end))


def _is_followed(data: bytes, offset: int) -> bool:
    """Whether a frame begins where this one says that it ends, be that one good or bad."""
    if offset + _HEAD.size > len(data):
        return False
    magic, length, _ = _HEAD.unpack_from(data, offset)
    return bool(magic == _MAGIC and data.startswith(_MAGIC, offset + _HEAD.size + length))


def _payload_at(data: bytes, offset: int) -> memoryview | None:
    if offset + _HEAD.size > len(data):
        return None
    magic, length, checksum = _HEAD.unpack_from(data, offset)
    payload = memoryview(data)[offset + _HEAD.size :][:length]
    is_whole = magic == _MAGIC and len(payload) == length
    return payload if is_whole and xxh3_64_intdigest(payload, offset) == checksum else None
