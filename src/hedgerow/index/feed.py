"""Where a shard gets the log's entries and their claims, and the checkpoints that tie a run to that log."""

import struct
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple, Protocol, TypeAlias

import numpy as np

from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, NO_SEGMENTS, SLOTS, Squeezed, among, distinct
from hedgerow.format.segment import CLAIM, Segment
from hedgerow.index.interface import Slots, stretches
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import map_limited, map_until_failure

# ------------------------------------------------------------------------------------------------------------
# Where a shard gets the log's entries, and their claims.

Fed: TypeAlias = dict[int, Bytes | Squeezed | None]
"""By their segments' numbers: claims, packed or squeezed."""

_FETCHES_AT_ONCE = 256
_SLOT_END = struct.Struct("<I4x")


class Log(Protocol):
    """What the index needs of `engine.data.segment_log.Log`."""

    async def read(self, first: int, count: int) -> Sequence[Segment | None]: ...

    async def follow(self, first: int, upto: int) -> Sequence[Segment | None]: ...

    async def packed_claims(self, segment: Segment, slots: range) -> Bytes: ...

    async def is_lost(self, segment: Segment) -> bool: ...

    async def collected(self, first: int, last: int) -> bytes: ...


class Feed:
    def __init__(self, log: Log) -> None:
        self.log = log

    async def entries(self, first: int, upto: int) -> Sequence[Segment | None]:
        """The next entries from `first`. The log is known to reach `upto`."""
        return await self.log.follow(first, upto)

    async def claims(self, segment: Segment, slots: Slots) -> Bytes:
        """A segment's packed claims in these slots. The index has no other source."""
        if not count_in(segment, slots):
            return b""
        held = stretches(slots)
        packed = await self.log.packed_claims(segment, range(held[0].start, held[-1].stop))
        return in_slots(segment, packed, slots, held[0].start)

    async def all_claims(self, segments: Mapping[int, Segment], slots: Slots) -> Fed:
        """The claims of these segments, or of those before the first that fails, so that retries get further.

        None is for one that has been collected meanwhile, and for one whose object is lost.
        """

        async def fetch(number: int) -> Bytes | None:
            segment = segments[number]
            try:
                return await self.claims(segment, slots)
            except Unavailable:
                if (await self.log.read(number, 1))[0] and not await self.log.is_lost(segment):
                    raise
                return None

        fetched = await map_until_failure(fetch, list(segments), _FETCHES_AT_ONCE, Unavailable)
        return dict(zip(segments, fetched, strict=False))

    async def erased(self, numbers: Iterable[int]) -> set[int]:
        return {number for number in numbers if not (await self.log.read(number, 1))[0]}

    async def has_any(self, numbers: Iterable[int]) -> bool:
        """Whether the claims of one of these segments can be read."""
        for number in numbers:
            with suppress(Unavailable):
                if segment := (await self.log.read(number, 1))[0]:
                    await self.log.packed_claims(segment, range(SLOTS))
                    return True
        return False


def count_in(segment: Segment, slots: Slots) -> int:
    """How many of its claims are in these slots."""
    size = 0
    for each in stretches(slots):
        size += _start(segment, each.stop) - _start(segment, each.start)
    return size // CLAIM.itemsize


def in_slots(segment: Segment, packed: Bytes, slots: Slots, first_slot: int = 0) -> Bytes:
    """Its packed claims in these slots, out of those from `first_slot` on."""
    view, offset = memoryview(packed), _start(segment, first_slot)
    parts = [
        view[_start(segment, it.start) - offset : _start(segment, it.stop) - offset]
        for it in stretches(slots)
    ]
    return parts[0] if len(parts) == 1 else b"".join(parts)


def _start(segment: Segment, slot: int) -> int:
    """One of its `slot_bounds`."""
    return _SLOT_END.unpack_from(segment.slots, _SLOT_END.size * (slot - 1))[0] if slot else 0


# ------------------------------------------------------------------------------------------------------------
# The tie between a run and the log from which it was made.
#
# A segment's checkpoint is the end of its object's name. The object is unique, so a log that has it at that number has
# the same entries before it too, and a run keeps only its newest checkpoints. That log need not have erased the same
# entries, since the store may have been put back to before a collection. So a run also lists its *holes*: the segments
# that it left out as collected.
#
# A negative checkpoint says that the run lacks the segment's claims, because its object was lost.

KEPT = 8192
"""If all of a run's newest so many segments are collected, it is made again."""
_STRETCH = 512
"""As many as lie in one object of the log."""
_READS_AT_ONCE = 8
_CLAIMS_IDS = 1 << 60
"""Above the end of the name, in a negative checkpoint."""


def checkpoint(segment: Segment) -> int:
    return int(segment.object[-15:], 16) or 1


def of_lost(segment: Segment) -> int:
    return -(checkpoint(segment) | _CLAIMS_IDS * segment.claims_ids)


def claims_ids(lost: int) -> bool:
    return -lost > _CLAIMS_IDS


class Checkpoints(NamedTuple):
    """Those of the newest segments that are no holes, and of all the lost, in order."""

    numbers: I64
    values: I64

    @classmethod
    def join(cls, parts: Sequence[tuple["Checkpoints", int]], holes: I64) -> "Checkpoints":
        """Each part counts from the segment that is given with it."""
        joined = np.hstack([np.stack(part)[:, part.numbers >= floor] for part, floor in parts])
        numbers, values = joined[:, ~among(joined[0], holes)]
        are_kept = values < 0
        are_kept[-KEPT:] = True
        return cls(numbers[are_kept], values[are_kept])

    def lacking(self) -> dict[int, bool]:
        """The lost segments, and whether each claims ids."""
        return {number: claims_ids(value) for number, value in np.stack(self).T[self.values < 0].tolist()}

    async def agree(self, log: Log, first: int, last: int) -> bool:
        """Whether this log has the segments from `first` to `last` that these come from, or has erased them."""
        for stretch in range(last // _STRETCH, first // _STRETCH - 1, -1):
            start, stop = max(first, stretch * _STRETCH), min(last + 1, (stretch + 1) * _STRETCH)
            if len(entries := await _read(log, start, stop - start)) < stop - start:
                return False
            if held := {number: it for number, it in enumerate(entries, start) if it}:
                noted = dict(np.stack(self).T[slice(*self.numbers.searchsorted((start, stop)))].tolist())
                known = [(noted[number], it) for number, it in held.items() if number in noted]
                return max(held) in noted and all(its in (checkpoint(it), of_lost(it)) for its, it in known)
        return True


class Erasures:
    """Those of a log. The runs of different slots have the same holes, so it remembers what it has found."""

    def __init__(self, log: Log) -> None:
        self._log = log
        self._found = NO_SEGMENTS

    async def include(self, holes: I64) -> bool:
        holes = holes[~among(holes, self._found)]

        async def has_erased(stretch: int) -> bool:
            bounds = holes.searchsorted((stretch * _STRETCH, (stretch + 1) * _STRETCH))
            some = holes[slice(*bounds)].tolist()
            entries = await _read(self._log, some[0], count := some[-1] + 1 - some[0])
            return len(entries) == count and not any(entries[number - some[0]] for number in some)

        if not all(await map_limited(has_erased, distinct(holes // _STRETCH).tolist(), _READS_AT_ONCE)):
            return False
        if len(holes):
            self._found = np.sort(np.append(self._found, holes))
        return True


async def _read(log: Log, first: int, count: int) -> Sequence[Segment | None]:
    """Fewer only if the log ends."""
    entries: list[Segment | None] = []
    while len(entries) < count and (more := await log.read(first + len(entries), count - len(entries))):
        entries += more
    return entries[:count]
