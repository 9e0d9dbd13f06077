"""A feed that is told what a plain one would fetch. Writers announce claims, and their questions bring entries."""

import asyncio
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import takewhile

from hedgerow.cluster.indexing.helping import Helpers, Orders
from hedgerow.cluster.indexing.protocol import OVERHEAD_BYTES, words_producer
from hedgerow.engine.data.segment_log import BLOCK
from hedgerow.errors import Unavailable
from hedgerow.format.claims import Squeezed
from hedgerow.format.segment import Segment
from hedgerow.index.feed import Fed, Feed, Log, count_in
from hedgerow.index.interface import Slots
from hedgerow.index.table import size_of
from hedgerow.util.tasks import Cache, map_limited

_HEARD_BYTES = 256 << 20
_PASSED_BYTES = 32 << 20
_KNOWN_ENTRIES = 16 * BLOCK
_ROUND_ENTRIES = 8 * BLOCK
"""A holder that is far behind takes so many entries at once, since a round waits for its slowest read."""
_FEW_ENTRIES = BLOCK // 4
"""A read that gives fewer has probably come to the log's end."""
_GRACE_SECONDS = 0.25
"""Claims that have not come by then are fetched."""
_IDLE_GRACE_SECONDS = 1
"""The grace while no question waits. To fetch claims costs many times their bytes, when links are probably full
already."""
_GRACE_SEGMENTS = 4 * BLOCK
"""Claims that this many segments have overtaken were lost, however lately their entry was read."""
_PAUSE_SECONDS_A_SEGMENT = 0.002
_LONGEST_PAUSE_SECONDS = 0.02
_PAUSE_BEATS = 0.4


class HearingFeed(Feed):
    def __init__(self, log: Log, slots: Slots, helpers: Helpers) -> None:
        super().__init__(log)
        self._slots = slots
        self._orders = Orders(helpers, slots)
        self._heard: Cache[bytes] = Cache(_HEARD_BYTES)
        self._passed: Cache[bytes] = Cache(_PASSED_BYTES)
        """By object: the squeezed claims still to be taken in, and those that may yet be asked about."""
        self._known: dict[int, tuple[Segment | None, float]] = {}
        """The entries that are still to be taken in, and since when they have been known."""
        self._is_outdated = False
        """Whether one of the known entries has been collected since. Others probably have too, and each would cost a
        round."""
        self._first = 0
        self.wanted = 0
        """The furthest segment that a question has needed."""
        self.beat_seconds = 0.0
        """The interval between the rounds of the front that last asked about a write."""
        self._last_round = 0.0
        self.is_live = False
        """Whether it has got to the segments that were logged while it could hear."""
        self._is_closed = False
        self._news = asyncio.Event()
        self._now = asyncio.get_running_loop().time

    def close(self) -> None:
        self._is_closed = True

    def hear(self, announced: Mapping[str, bytes]) -> None:
        for name, claims in announced.items():
            _keep(self._passed if self._passed.get(name) else self._heard, name, claims)
        if announced:
            self._news.set()

    def learn(self, number: int, segment: Segment | None) -> None:
        if self._first <= number < self._first + _KNOWN_ENTRIES and number not in self._known:
            self._known[number] = segment, self._now()

    def hurry(self, upto: int) -> None:
        """Note that a question waits for the segments up to this one."""
        if self.wanted < self._first <= upto:
            self._news.set()
        self.wanted = max(self.wanted, upto)

    def heard(self, segment: Segment) -> Squeezed | None:
        """A segment's claims in all of the share's slots, if they have been heard."""
        return self._counted(segment, self._heard.get(segment.object) or self._passed.get(segment.object))

    async def entries(self, first: int, upto: int) -> Sequence[Segment | None]:
        """The next entries of the log. A busy shard pauses between rounds, so that their cost, here and at the leader,
        stays level."""
        if self._is_closed:
            raise Unavailable("that share of the index has moved")
        least = min(_LONGEST_PAUSE_SECONDS, (taken := self._pass(first)) * _PAUSE_SECONDS_A_SEGMENT)
        if self.is_live and 0 < taken < BLOCK:
            least = max(least, self.beat_seconds * _PAUSE_BEATS)
        if (pause := self._last_round + least - self._now()) > 0:
            await asyncio.sleep(pause)
        self._last_round = self._now()
        upto, count = max(upto, self.wanted), len(self._known_from(first))
        if self._is_outdated:
            await self._read_blocks(range(first, first + count, BLOCK))
            self._is_outdated = False
        if count < BLOCK and upto - first > _ROUND_ENTRIES:
            await self._read_blocks(range(first, first + _ROUND_ENTRIES, BLOCK))
        elif not self.is_live and count < _ROUND_ENTRIES // 2:
            await self._read_ahead(first + count, first + _ROUND_ENTRIES, upto)
        elif not count or (first + count <= upto and count < BLOCK):
            for number, entry in enumerate(await super().entries(first + count, upto), first + count):
                self.learn(number, entry)
        entries = self._known_from(first)
        self.is_live |= not entries
        return entries[: self._count_at_hand(first, entries) or None]

    def _count_at_hand(self, first: int, entries: Sequence[Segment | None]) -> int:
        """How many entries come before the first whose claims are awaited. A round takes only those, or each would go
        through all that wait."""
        for number, it in enumerate(entries, first):
            if it and not self._heard.get(it.object) and count_in(it, self._slots):
                return number - first if self._patience(number) > 0 else len(entries)
        return len(entries)

    async def _read_ahead(self, start: int, stop: int, upto: int) -> None:
        """While it catches up. The helpers can then read the whole tail at once, and not a round at a time."""
        while start < stop:
            for number, entry in enumerate(entries := await super().entries(start, upto), start):
                self.learn(number, entry)
            if len(entries) < _FEW_ENTRIES:
                return
            start += len(entries)

    async def _read_blocks(self, starts: range) -> None:
        async def read(start: int) -> None:
            for number, entry in enumerate((await self.log.read(start, BLOCK))[:BLOCK], start):
                self._known.pop(number, None)
                self.learn(number, entry)

        await map_limited(read, starts)

    async def erased(self, numbers: Iterable[int]) -> set[int]:
        erased = await super().erased(numbers)
        self._is_outdated |= bool(erased)
        return erased

    async def all_claims(self, segments: Mapping[int, Segment], slots: Slots) -> Fed:
        """The claims of these segments, as far as they have been heard. Only overdue ones are fetched."""
        while segments:
            found: Fed = {}
            overdue, left = {}, 0.0
            for number, segment in segments.items():
                if (heard := self.heard(segment)) is not None:
                    found[number] = heard
                elif (left := self._patience(number)) <= 0:
                    overdue[number] = segment
                else:
                    break
            self.is_live = self.is_live or any(it and size_of(it) for it in found.values())
            if found or overdue:
                return await self._with_fetched(found, overdue, slots)
            self._news.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(left):
                    await self._news.wait()
        return {}

    async def _with_fetched(self, found: Fed, segments: Mapping[int, Segment], slots: Slots) -> Fed:
        if not segments:
            return found
        given = await self._orders.fill(segments, self._overdue_from(max(segments) + 1))
        found |= {
            at: self._counted(it, given[it.object]) for at, it in segments.items() if it.object in given
        }
        left = {at: it for at, it in segments.items() if at not in found}
        try:
            return found | await super().all_claims(left, slots)
        except Unavailable:
            if not found or min(left) < min(found):
                raise
            return found

    def _counted(self, segment: Segment, squeezed: bytes | None) -> Squeezed | None:
        size = count_in(segment, self._slots)
        return Squeezed.of(words_producer(segment), squeezed or b"", size) if squeezed or not size else None

    def _known_from(self, first: int) -> list[Segment | None]:
        known = takewhile(self._known.__contains__, range(first, first + _ROUND_ENTRIES))
        return [self._known[number][0] for number in known]

    def _overdue_from(self, first: int) -> dict[int, Segment]:
        return {
            number: it
            for number, it in enumerate(self._known_from(first), first)
            if it
            and self._patience(number) <= 0
            and count_in(it, self._slots)
            and not self._heard.get(it.object)
        }

    def _patience(self, number: int) -> float:
        """The seconds for which this segment's claims are still awaited."""
        if not self.is_live or self.wanted - number >= _GRACE_SEGMENTS:
            return 0
        grace = _GRACE_SECONDS if self.wanted >= number else _IDLE_GRACE_SECONDS
        return self._known[number][1] + grace - self._now()

    def _pass(self, first: int) -> int:
        """Note that the segments before this one have been taken in. Returns how many of them were not before."""
        if not self._first <= first < self._first + _KNOWN_ENTRIES:
            self._known.clear()
            self.is_live = False
        passed = [self._known.pop(number, None) for number in range(self._first, first if self._known else 0)]
        for name in [each[0].object for each in passed if each and each[0]]:
            if claims := self._heard.get(name):
                self._heard.discard(name)
                _keep(self._passed, name, claims)
        self._first = first
        return len(passed)


def _keep(cache: Cache[bytes], name: str, claims: bytes) -> None:
    cache.put(name, claims, len(claims) + OVERHEAD_BYTES)
