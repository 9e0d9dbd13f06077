"""A table: the claims of the newest segments, hashed in memory until there are enough for a run."""

import weakref
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hedgerow.format.claims import I64, Squeezed
from hedgerow.format.segment import CLAIM
from hedgerow.index import _native
from hedgerow.index.feed import Checkpoints, claims_ids
from hedgerow.index.interface import ALL, Slots
from hedgerow.index.twins import Roster
from hedgerow.storage.objects import Bytes

FULL_CLAIMS = 1 << 20
FULL_SEGMENTS = 1024
"""A table is full at either size, which bounds what a restart must read again."""
_LEAST_SCALE, MOST_SCALE = 4, 16
_MOST_SEGMENTS_SCALE = 8
_SHARE = 4

_spare: dict[int, object] = {}
"""By its `bits`, the heads of a table that is gone. Faulting in fresh memory would cost more than filling it."""
_ready: dict[int, object] = {}
"""Likewise, memory that has been cleared for the next table."""


class Room(NamedTuple):
    claims: int
    segments: int

    @property
    def bits(self) -> int:
        return (self.claims - 1).bit_length()


class Arrival(NamedTuple):
    """A segment, as a table takes it. A twin has a holder for its claims, and a collected or lost one has nothing."""

    claims: Bytes | Squeezed = b""
    exact: bool = True
    signature: bytes = b""
    object: str = ""
    holder: int = 0
    checkpoint: int = 0


def size_of(claims: Bytes | Squeezed) -> int:
    """How many these are, squeezed or packed."""
    return claims.size if isinstance(claims, Squeezed) else len(claims) // CLAIM.itemsize


def room_in(claims: int) -> Room:
    """For a process that lasts, whose index has this many. Tables grow with it, so that there are few runs."""
    share = max(claims // _SHARE // FULL_CLAIMS, _LEAST_SCALE)
    scale = min(1 << share.bit_length() - 1, MOST_SCALE)
    return Room(FULL_CLAIMS * scale, FULL_SEGMENTS * min(scale, _MOST_SEGMENTS_SCALE))


def sparse_room() -> Room:
    """For a log with few claims. An address in a table has 16 bits for its segment."""
    return Room(FULL_CLAIMS // 8, FULL_SEGMENTS * 32)


def prepare(room: Room) -> None:
    """Get the next table's memory ready. It takes long, so call it in a thread."""
    _native.clear(native := _memory_for(room), ALL, True)
    _ready[room.bits] = native


def free_spare() -> None:
    _spare.clear()
    _native.free_released()


def _keep_spare(bits: int, native: object) -> None:
    _native.release(native)
    _spare[bits] = native


def _memory_for(room: Room) -> object:
    return _ready.pop(room.bits, None) or _spare.pop(room.bits, None) or _native.new_table(room.bits)


class Memtable:
    """It holds every claim, in its slots, of the segments from `first` to `last`, but for twins and `lacking`."""

    def __init__(self, first: int, slots: Slots = ALL, room: Room | None = None) -> None:
        self.first, self.last, self.slots, self.size = first, first - 1, slots, 0
        self.id_count = 0
        self.unlinked = 0
        """About how many of its claims the next probe would have to hash first."""
        self.is_sealed = False
        """Whether it is being saved."""
        self._room = room or Room(FULL_CLAIMS, FULL_SEGMENTS)
        self.strangers: dict[str, int] = {}
        """By object, the segments whose claims were all new to it."""
        self._checkpoints: list[int] = []
        """0 for a hole."""
        self.lacking: dict[int, bool] = {}
        self._holders: dict[bytes, int] = {}
        self._twins: list[tuple[int, int]] = []
        self._earlier_holders: set[tuple[bytes, int]] = set()
        self._roster: Roster | None = None
        self.native = _memory_for(self._room)
        _native.clear(self.native, slots)
        weakref.finalize(self, _keep_spare, self._room.bits, self.native).atexit = False

    @property
    def is_full(self) -> bool:
        claims, segments = self._room
        return self.size >= claims or self.last + 1 - self.first >= segments or self.is_sealed

    @property
    def is_nearly_full(self) -> bool:
        return any(left < whole // 4 for left, whole in zip(self.room_left(), self._room, strict=True))

    @property
    def roster(self) -> Roster:
        self._roster = self._roster or Roster.of(
            [*self._holders.items(), *self._earlier_holders], self._twins
        )
        return self._roster

    @property
    def checkpoints(self) -> Checkpoints:
        values = np.array(self._checkpoints, np.int64)
        return Checkpoints(self.first + np.flatnonzero(values), values[values != 0])

    def holes(self) -> I64:
        return self.first + np.flatnonzero(np.array(self._checkpoints) == 0)

    def has_claims_of(self, holders: I64) -> bool:
        return not len(self.roster.unlisted(holders))

    def holder(self, signature: bytes) -> int:
        return self._holders.get(signature, 0)

    def room_left(self) -> Room:
        return Room(self._room.claims - self.size, self._room.segments - (self.last + 1 - self.first))

    def add(
        self, stored_claims: Bytes = b"", exact: bool = True, signature: bytes = b"", checkpoint: int = 0
    ) -> None:
        arrivals = [Arrival(stored_claims, exact, signature, checkpoint=checkpoint)]
        self.count_in(arrivals, self.insert(arrivals))

    def insert(self, arrivals: Sequence[Arrival], links: bool = True) -> list[tuple[int, bool]]:
        """Take the claims of the next segments, in any thread, while others probe. `count_in` must follow.

        Unless it `links` them, they are only appended, which is all that a run needs. If one cannot be taken, it
        stops there, and raises only if that is the first.
        """
        inserted = _native.add(
            self.native, self.last + 1 - self.first, [each[:2] for each in arrivals], links
        )
        self.unlinked = 0 if links else self.unlinked + sum([added for added, _ in inserted])
        return inserted

    def link(self) -> None:
        """Do what the next probe would, in any thread."""
        _native.link(self.native)
        self.unlinked = 0

    def count_in(self, arrivals: Sequence[Arrival], inserted: Sequence[tuple[int, bool]]) -> None:
        for (_, exact, signature, name, holder, checkpoint), (added, are_new) in zip(
            arrivals, inserted, strict=True
        ):
            self.size += added
            self.id_count += added * exact
            self.last += 1
            self._checkpoints.append(checkpoint)
            if checkpoint < 0:
                self.lacking[self.last] = claims_ids(checkpoint)
            if holder:
                self._twins.append((holder, self.last))
                if holder < self.first:
                    self._earlier_holders.add((signature, holder))
            elif signature:
                self._holders.setdefault(signature, self.last)
            if name and are_new:
                self.strangers[name] = self.last
        self._roster = None
