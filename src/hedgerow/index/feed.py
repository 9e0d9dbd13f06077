"""Where a shard gets the log's entries, and their claims."""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from typing import Protocol

from hedgerow.errors import Unavailable
from hedgerow.format.claims import SLOTS
from hedgerow.format.segment import CLAIM, Segment
from hedgerow.index.slots import ALL, Slots, stretches
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import map_until_failure

_FETCHES_AT_ONCE = 256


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
        slicer, held = Slicer(segment), stretches(slots)
        if not slicer.spans(slots):
            return b""
        packed = await self.log.packed_claims(segment, range(held[0].start, held[-1].stop))
        return packed if slots == ALL else b"".join(slicer.parts(packed, slots, held[0].start))

    async def all_claims(self, segments: Mapping[int, Segment], slots: Slots) -> dict[int, Bytes | None]:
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


class Slicer:
    """Divides a segment's packed claims by slot."""

    def __init__(self, segment: Segment) -> None:
        self._segment = segment
        self._bounds = segment.slot_bounds()

    def spans(self, slots: Slots) -> list[tuple[int, int]]:
        """Where the claims in these slots start and stop, if there are any."""
        spans = ((self._bounds[each.start], self._bounds[each.stop]) for each in stretches(slots))
        return [(start, stop) for start, stop in spans if start < stop]

    def count(self, slots: Slots) -> int:
        return sum(stop - start for start, stop in self.spans(slots)) // CLAIM.itemsize

    def parts(self, packed: Bytes, slots: Slots, first_slot: int = 0) -> list[memoryview]:
        """Those in these slots, out of the claims from `first_slot` on."""
        view, offset = memoryview(packed), self._bounds[first_slot]
        return [view[start - offset : stop - offset] for start, stop in self.spans(slots)]
