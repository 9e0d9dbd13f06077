"""Where a shard gets the log's entries, and their claims."""

import struct
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from typing import Protocol, TypeAlias

from hedgerow.errors import Unavailable
from hedgerow.format.claims import SLOTS, Squeezed
from hedgerow.format.segment import CLAIM, Segment
from hedgerow.index.slots import Slots, stretches
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import map_until_failure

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
