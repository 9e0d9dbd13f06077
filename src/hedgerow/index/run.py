"""A run: the claims of a range of segments, packed for probing in a mapped file. `native/run.h` gives its layout."""

import os
import re
import struct
import zlib
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeAlias

import numpy as np
from xxhash import xxh3_64_intdigest

from hedgerow.format.claims import I64, NO_SEGMENTS, Claims, Mask, Squeezed, among
from hedgerow.index import _native
from hedgerow.index.feed import Checkpoints
from hedgerow.index.interface import Slots
from hedgerow.index.twins import Roster

Sought: TypeAlias = Claims | Squeezed
Lanes: TypeAlias = tuple[object, int] | tuple[()]
"""A guide and a bit for each of some lanes, or nothing."""

SUFFIX = ".run5"
"""Each layout has its own."""
OLD_SUFFIXES = ".run", ".run2", ".run3", ".run4"

OLD_NAME = re.compile(
    rf"[0-9]+-[0-9a-f-]+({'|'.join(map(re.escape, OLD_SUFFIXES))})|[0-9]+-[0-9a-f]+\.anchor"
)
NAME = re.compile(rf"([0-9]{{1,14}})-([0-9]{{1,14}})-([0-9a-f]{{8}}){SUFFIX}")

HEADER_BYTES = 448
_HEAD = struct.Struct("<4Q")
"""Of the ending: the size and the checksum of the holes, and the sizes of the checkpoints and the roster."""


class Extent(NamedTuple):
    """What a run covers, as the name of its file says."""

    first: int
    last: int
    slots: Slots

    @classmethod
    def of(cls, name: str) -> "Extent":
        """It covers nothing if that is no such name."""
        named = NAME.fullmatch(name)
        return cls(int(named[1]), int(named[2]), int(named[3], 16)) if named else cls(0, 0, 0)

    def name(self) -> str:
        return f"{self.first}-{self.last}-{self.slots:08x}{SUFFIX}"


class Parts(NamedTuple):
    """Where each part of a run's file starts."""

    tags: int
    id_entries: int
    spilled_tags: int
    value_entries: int
    coverage: int
    ending: int


class Run:
    """It holds every claim, in its slots, of the segments from `first` to `last`, but for twins and `lacking`."""

    def __init__(self, path: Path, found_at: Path | None = None) -> None:
        """Raises `Damaged`."""
        self.path = path
        self.first, self.last, self.slots = Extent.of(path.name)
        with (found_at or path).open("rb", buffering=0) as file:
            try:
                opened = _native.open_run(file.fileno(), self.first, self.last, self.slots)
            except _native.Damaged:
                raise Damaged(path) from None
        self.native, self.id_count, self.value_count, starts, self._file = opened
        self.size_bytes = os.fstat(self._file).st_size
        self.size, self.parts = self.id_count + self.value_count, Parts(*starts)
        self.seed = int.from_bytes(self.read(0, 8), "little")
        """The random start of its header."""
        head = self.read(self.parts.ending, _HEAD.size)
        self._holes_bytes, self._holes_checksum, size, roster_bytes = _HEAD.unpack(head)
        rest = self.read(self.parts.ending + _HEAD.size + self._holes_bytes, size + roster_bytes)
        if not (roster := Roster.decode(rest[size:], xxh3_64_intdigest(head + rest[:size], self.seed))):
            raise Damaged(path)
        self.roster = roster
        self.checkpoints = Checkpoints(*np.frombuffer(rest[:size], np.int64).reshape(2, -1))
        self.lacking = self.checkpoints.lacking()
        self.has_holes = bool(self._holes_bytes)
        self._unlisted_holders = NO_SEGMENTS
        """Those that are known to be here, though the roster has let them go."""
        self.lane: Lanes = ()
        """Where its ids are marked, once they are."""
        self.fetch: Callable[[Sequence[Sought]], Awaitable[None]] | None = None
        """While its file has gaps, this fills those that searches for some claims read. Nothing else may read it."""

    def needed_blocks(self, asked: Sequence[Sought], are_present: Mask, block_bits: int) -> I64:
        """The absent blocks of its file that these searches read first. Those may lead to more. Raises `Damaged`."""
        states = are_present.astype(np.uint8)
        try:
            for claims in asked:
                _native.survey(self.native, claims, block_bits, states)
        except _native.Damaged:
            raise Damaged(self.path) from None
        return np.flatnonzero(states > 1)

    def holder(self, signature: bytes) -> int:
        return self.roster.holder(signature)

    def holes(self) -> I64:
        """They are read each time, since they are seldom needed. Raises `Damaged`."""
        data = self.read(self.parts.ending + _HEAD.size, self._holes_bytes)
        if xxh3_64_intdigest(data) != self._holes_checksum:
            raise Damaged(self.path)
        return np.frombuffer(data and zlib.decompress(data), np.int64).cumsum()

    def has_claims_of(self, holders: I64) -> bool:
        unlisted = self.roster.unlisted(holders)
        if among(unlisted, self._unlisted_holders).all():
            return True
        try:
            absent = [self.holes(), self.roster.twins[1], np.fromiter(self.lacking, np.int64)]
        except Damaged:
            return False
        if np.isin(unlisted, np.concatenate(absent)).any():
            return False
        self._unlisted_holders = np.union1d(self._unlisted_holders, unlisted)
        return True

    def belies(self, later: Roster, holders: I64) -> bool:
        """Whether it has another segment in the place of one of these. A holder is listed while it has a checkpoint."""
        unlisted = self.roster.unlisted(holders)
        others = unlisted[among(unlisted, self.checkpoints.numbers)].tolist()
        are_explained = not others or {*self.lacking, *self.roster.twins[1].tolist()}.issuperset(others)
        return not (are_explained and self.roster.agrees_with(later, holders))

    def read(self, offset: int, count: int) -> bytes:
        """Damage can ask for any number of bytes."""
        is_there = offset + count <= os.fstat(self._file).st_size
        if not is_there or len(data := os.pread(self._file, count, offset)) < count:
            raise Damaged(self.path)
        return data


def ending(checkpoints: Checkpoints, holes: I64, roster: Roster, seed: int) -> bytes:
    """What follows the mapped part. The roster's checksum covers the head and the checkpoints too."""
    packed = zlib.compress(np.diff(holes, prepend=0).tobytes(), 1) if len(holes) else b""
    kept = np.stack(checkpoints).tobytes()
    head = _HEAD.pack(len(packed), xxh3_64_intdigest(packed), len(kept), roster.encoded_bytes)
    return head + packed + kept + roster.encode(xxh3_64_intdigest(head + kept, seed))


class Damaged(Exception):
    def __init__(self, path: Path) -> None:
        super().__init__(f"the index's file {path.name} is damaged")
        self.path = path


def new_seed() -> int:
    return int.from_bytes(os.urandom(8), "little")
