"""A feed that is told what a plain one would fetch. Writers announce claims, and their questions bring entries."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import takewhile
from typing import TypeAlias

from hedgerow.cluster.indexing.protocol import Announcement, words_producer
from hedgerow.engine.data.segment_log import BLOCK
from hedgerow.format.claims import unsqueeze
from hedgerow.format.segment import Segment
from hedgerow.index.feed import Feed, Log, Slicer
from hedgerow.index.slots import Slots
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import Cache

_Pieces: TypeAlias = dict[Slots, bytes]
"""A segment's squeezed claims, as its writer divided them. That writer may have another cluster file."""

_HEARD_BYTES = 256 << 20
_PASSED_BYTES = 32 << 20
_OVERHEAD_BYTES = 500
_KNOWN_ENTRIES = 16 * BLOCK
_GRACE_SECONDS = 0.25
"""Claims that have not come by then are fetched."""
_IDLE_GRACE_SECONDS = 1
"""While no question waits. To fetch claims costs many times their bytes, when links are probably full already."""
_GRACE_SEGMENTS = 2 * BLOCK
"""Claims that this many segments have overtaken were lost, however lately their entry was read."""
_PAUSE_SECONDS_A_SEGMENT = 0.002
_LONGEST_PAUSE_SECONDS = 0.01


class HearingFeed(Feed):
    def __init__(self, log: Log, slots: Slots) -> None:
        super().__init__(log)
        self._slots = slots
        self._heard: Cache[_Pieces] = Cache(_HEARD_BYTES)
        self._passed: Cache[_Pieces] = Cache(_PASSED_BYTES)
        """By object: the claims still to be taken in, and those that may yet be asked about."""
        self._known: dict[int, tuple[Segment | None, float]] = {}
        """The entries that are still to be taken in, and since when they have been known."""
        self._first = 0
        self.wanted = 0
        """The furthest segment that a question has needed."""
        self._last_round = 0.0
        self.is_live = False
        """Whether it has got to the segments that were logged while it could hear."""
        self._news = asyncio.Event()
        self._now = asyncio.get_running_loop().time

    def hear(self, announced: Announcement) -> None:
        for name, claims in announced.claims.items():
            pieces = {**self._pieces(name), announced.slots: claims}
            _keep(self._passed if self._passed.get(name) else self._heard, name, pieces)
        self._news.set()

    def learn(self, number: int, segment: Segment | None) -> None:
        if self._first <= number < self._first + _KNOWN_ENTRIES and number not in self._known:
            self._known[number] = segment, self._now()

    def hurry(self, upto: int) -> None:
        """A question waits for these segments."""
        if self.wanted < self._first <= upto:
            self._news.set()
        self.wanted = max(self.wanted, upto)

    def heard(self, segment: Segment, slots: Slots) -> Bytes | None:
        """Its packed claims in these slots, and in any others that were announced with them."""
        slicer, producer = Slicer(segment), words_producer(segment)
        pieces = {part: each for part, each in self._pieces(segment.object).items() if part & slots}
        if (unheard := slots & ~sum(pieces)) and slicer.count(unheard):
            return None
        return b"".join([unsqueeze(producer, each, slicer.count(part)) for part, each in pieces.items()])

    async def entries(self, first: int, upto: int) -> Sequence[Segment | None]:
        """A busy shard pauses between rounds, so that their cost, here and at the leader, stays level."""
        least = min(_LONGEST_PAUSE_SECONDS, self._pass(first) * _PAUSE_SECONDS_A_SEGMENT)
        if (pause := self._last_round + least - self._now()) > 0:
            await asyncio.sleep(pause)
        self._last_round = self._now()
        upto, count = max(upto, self.wanted), len(self._known_from(first))
        if not count or (first + count <= upto and count < BLOCK):
            for number, entry in enumerate(await super().entries(first + count, upto), first + count):
                self.learn(number, entry)
        entries = self._known_from(first)
        self.is_live |= not entries
        return entries

    async def all_claims(self, segments: Mapping[int, Segment], slots: Slots) -> dict[int, Bytes | None]:
        """As far as they have been heard. Only overdue ones are fetched."""
        while segments:
            found: dict[int, Bytes | None] = {}
            overdue, left = {}, 0.0
            for number, segment in segments.items():
                if (heard := self.heard(segment, slots)) is not None:
                    found[number] = heard
                elif (left := self._patience(number)) <= 0:
                    overdue[number] = segment
                else:
                    break
            self.is_live |= any(found.values())
            if found or overdue:
                return found | await super().all_claims(overdue, slots)
            self._news.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(left):
                    await self._news.wait()
        return {}

    def _known_from(self, first: int) -> list[Segment | None]:
        known = takewhile(self._known.__contains__, range(first, first + BLOCK))
        return [self._known[number][0] for number in known]

    def _patience(self, number: int) -> float:
        """The seconds for which its claims are still awaited."""
        if not self.is_live or self.wanted - number >= _GRACE_SEGMENTS:
            return 0
        grace = _GRACE_SECONDS if self.wanted >= number else _IDLE_GRACE_SECONDS
        return self._known[number][1] + grace - self._now()

    def _pieces(self, name: str) -> _Pieces:
        return self._heard.get(name) or self._passed.get(name) or {}

    def _pass(self, first: int) -> int:
        """Note that the segments before this one have been taken in. Returns how many of them were not before."""
        if not self._first <= first < self._first + _KNOWN_ENTRIES:
            self._known.clear()
            self.is_live = False
        passed = [self._known.pop(number, None) for number in range(self._first, first if self._known else 0)]
        for name in [each[0].object for each in passed if each and each[0]]:
            if pieces := self._heard.get(name):
                self._heard.discard(name)
                _keep(self._passed, name, pieces)
        self._first = first
        return len(passed)


def _keep(cache: Cache[_Pieces], name: str, pieces: _Pieces) -> None:
    cache.put(name, pieces, sum(map(len, pieces.values())) + _OVERHEAD_BYTES)
