"""A run: the claims of a range of segments, packed for probing in a mapped file. `native/run.h` gives its layout."""

import os
import re
from pathlib import Path
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from hedgerow.format.claims import I64
from hedgerow.index import _native
from hedgerow.index.checkpoints import lacking
from hedgerow.index.slots import Slots
from hedgerow.index.twins import Roster

SUFFIX = ".run5"
"""Each layout has its own."""
OLD_SUFFIXES = ".run", ".run2", ".run3", ".run4"

OLD_NAME = re.compile(
    rf"[0-9]+-[0-9a-f-]+({'|'.join(map(re.escape, OLD_SUFFIXES))})|[0-9]+-[0-9a-f]+\.anchor"
)
NAME = re.compile(rf"([0-9]{{1,14}})-([0-9]{{1,14}})-([0-9a-f]{{8}}){SUFFIX}")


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
            self.native, self.id_count, self.value_count, starts = opened
            self.size, self.parts = self.id_count + self.value_count, Parts(*starts)
            file.seek(self.parts.ending)
            rest, seed = file.readall(), _seed_of(file.fileno())
        size = 8 + 8 * int.from_bytes(rest[:8], "little")
        counted, encoded = rest[:size], rest[size:]
        if not (roster := Roster.decode(encoded, xxh3_64_intdigest(counted, seed))):
            raise Damaged(path)
        self.roster = roster
        self.checkpoints: I64 = np.frombuffer(counted, np.int64)[1:]
        self.lacking = lacking(self.first, self.checkpoints)
        self.lane: tuple[object, int] | tuple[()] = ()
        """Its guide and its place there, once it has one."""

    def holder(self, signature: bytes) -> int:
        return self.roster.holder(signature)


def ending(checkpoints: I64, roster: Roster, seed: int) -> bytes:
    """What follows the mapped part. The roster's checksum covers both."""
    counted = np.append(len(checkpoints), checkpoints).tobytes()
    return counted + roster.encode(xxh3_64_intdigest(counted, seed))


class Damaged(Exception):
    def __init__(self, path: Path) -> None:
        super().__init__(f"the index's file {path.name} is damaged")
        self.path = path


def new_seed() -> int:
    return int.from_bytes(os.urandom(8), "little")


def _seed_of(file: int) -> int:
    """The random start of the file's header."""
    return int.from_bytes(os.pread(file, 8, 0), "little")
