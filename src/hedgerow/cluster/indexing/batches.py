"""In a busy cluster, what a front has for the shards leaves together, on a beat.

Every shard hears of every write, and a message costs both ends more than its claims do. See
`journal/what-a-shard-costs.md`.
"""

import asyncio
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextvars import Context
from functools import partial

from msgspec.structs import replace

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.traffic import Waits, waits
from hedgerow.cluster.indexing import protocol
from hedgerow.cluster.indexing.holders import Ask, Holders
from hedgerow.cluster.indexing.protocol import Announcement, Answers, Found, Part, Probe, Questions, Rivals
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Node
from hedgerow.format.claims import Claims, pack_claims, squeeze
from hedgerow.format.segment import Segment
from hedgerow.index.slots import Slots
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import spawn

_BEAT_SECONDS = 1.2e-6
"""For each announcement that the cluster's shards hear in a second: 30 ms at 2,500 writes and ten shards."""
_SHORTEST_BEAT_SECONDS, _LONGEST_BEAT_SECONDS = 0.003, 0.05
_HELD_BEATS, _LONGEST_HOLD_SECONDS = 10, 0.12
"""Announcements wait longer than questions, since nobody needs one until its segment has been stored and logged."""
_SAMPLE_SECONDS = 0.25
_STALE_SECONDS = 1


class Beat:
    """The least time between a front's batches. The numbers of its own segments show how busy the cluster is."""

    def __init__(self, shards: Callable[[], int]) -> None:
        self._shards = shards
        self._number = 0
        self._noted_at = self._seconds = 0.0

    def note(self, number: int, now: float) -> None:
        if (passed := now - self._noted_at) >= _SAMPLE_SECONDS:
            rate = (number - self._number) / passed if self._number else 0
            self._seconds = min(rate * self._shards() * _BEAT_SECONDS, _LONGEST_BEAT_SECONDS)
            self._number, self._noted_at = number, now

    def seconds(self, now: float) -> float:
        is_busy = self._seconds >= _SHORTEST_BEAT_SECONDS and now - self._noted_at < _STALE_SECONDS
        return self._seconds if is_busy else 0


class _Batch(Waits):
    """Each request that it serves has waited for its calls."""

    def __init__(self) -> None:
        self.claims = 0
        self.questions: dict[Slots, Questions] = {}
        self.written: dict[int, Claims] = {}
        self.askers: list[tuple[asyncio.Future[Mapping[Slots, Answers]], Waits | None]] = []

    def add(self, role: str, method: str, node: str, seconds: float) -> None:
        for _, each in self.askers:
            if each:
                each.add(role, method, node, seconds)

    def in_full(self, asked: Questions) -> Questions:
        def with_claims(each: Rivals) -> Rivals:
            packed = pack_claims(self.written[each.number])[0]
            return replace(each, claims=squeeze(protocol.words_producer(each.segment), packed, asked.slots))

        return replace(asked, rivals=list(map(with_claims, asked.rivals)))


class Batches:
    def __init__(
        self, peers: Peers, holders: Holders, parts: Sequence[Part], incarnation: str, beat: Beat
    ) -> None:
        self._peers, self._holders, self._incarnation = peers, holders, incarnation
        self._parts = {part.slots: part for part in parts}
        self._hearers = peers.live.derived(partial(_hearers, peers.live))
        self._loop = asyncio.get_running_loop()
        self._beat = beat
        self._batch = _Batch()
        self._sent_at = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._held: dict[Slots, dict[str, bytes]] = {}
        self._held_claims = 0
        self._hold: asyncio.TimerHandle | None = None

    def announce(self, segment: Segment, packed: Bytes) -> None:
        if self._held_claims + segment.claim_count > protocol.PROBE_CLAIMS:
            self._release()
        producer = protocol.words_producer(segment)
        for slots in _with_claims(segment, self._hearers()):
            self._held.setdefault(slots, {})[segment.object] = squeeze(producer, packed, slots)
        self._held_claims += segment.claim_count
        if not (seconds := min(self._beat.seconds(self._loop.time()) * _HELD_BEATS, _LONGEST_HOLD_SECONDS)):
            self._release()
        elif not self._hold:
            self._hold = self._loop.call_later(seconds, self._release)

    async def rivals(self, asked: Rivals, claims: Claims) -> list[list[int] | None]:
        """The answer of each part in which the segment has claims."""
        self._beat.note(asked.number, self._loop.time())
        self._batch.written[asked.number] = claims
        places = [
            (slots, _append(self._of(slots).rivals, asked))
            for slots in _with_claims(asked.segment, self._parts)
        ]
        answers = self._answers(0)
        if any(asked.segment.object in each for each in self._held.values()):
            self._release()  # Later writes wait for it now.
        found = await answers
        return [found[slots].rivals[at] for slots, at in places]

    async def probes(self, asked: Sequence[tuple[Part, Probe]]) -> list[Found | None]:
        places = [(part.slots, _append(self._of(part.slots).probes, probe)) for part, probe in asked]
        answers = await self._answers(sum(map(len, (probe.keys for _, probe in asked))) // 8)
        return [answers[slots].probes[at] for slots, at in places]

    def _of(self, slots: Slots) -> Questions:
        if (questions := self._batch.questions.get(slots)) is None:
            questions = self._batch.questions[slots] = Questions(
                self._incarnation, slots, [], [], self._peers.live.map.voters_term
            )
        return questions

    def _answers(self, claims: int) -> asyncio.Future[Mapping[Slots, Answers]]:
        answers: asyncio.Future[Mapping[Slots, Answers]] = self._loop.create_future()
        self._batch.askers.append((answers, waits.get()))
        self._batch.claims += claims
        now = self._loop.time()
        left = self._sent_at + self._beat.seconds(now) - now
        if left <= 0 or self._batch.claims >= protocol.PROBE_CLAIMS:
            self._send()
        elif not self._timer:
            self._timer = self._loop.call_later(left, self._send)
        return answers

    def _send(self) -> None:
        if self._timer:
            self._timer.cancel()
        batch, self._batch, self._timer, self._sent_at = self._batch, _Batch(), None, self._loop.time()
        Context().run(spawn, self._ask(batch))

    def _release(self) -> None:
        if self._hold:
            self._hold.cancel()
        held, self._held, self._held_claims, self._hold = self._held, {}, 0, None
        for slots, claims in held.items():
            protocol.ANNOUNCE.tell(self._peers, self._hearers().get(slots, ()), Announcement(slots, claims))

    async def _ask(self, batch: _Batch) -> None:
        waits.set(batch)
        asks = [
            Ask(self._parts[slots], asked, partial(batch.in_full, asked))
            for slots, asked in batch.questions.items()
        ]
        answers, failure = {}, None
        try:
            answers = dict(zip(batch.questions, await self._holders.ask(protocol.ASK, asks), strict=True))
        except Exception as error:
            failure = error
        for asker, _ in batch.askers:
            if not asker.done():
                asker.set_exception(failure) if failure else asker.set_result(answers)


def _hearers(live: LiveMap, map: Map) -> dict[Slots, list[Node]]:
    """Those that are still making a share hear of writes too."""
    shares = *map.index, *map.next_index
    return {it.slots: [live.node(id) for id in map.index_holders(it.slots)] for it in shares}


def _with_claims(segment: Segment, shares: Iterable[Slots]) -> list[Slots]:
    bounds = segment.slot_bounds()
    used = sum([1 << slot for slot, start in enumerate(bounds[:-1]) if start < bounds[slot + 1]])
    return [slots for slots in shares if slots & used]


def _append(items: list[protocol.Request], item: protocol.Request) -> int:
    """Returns its place."""
    items.append(item)
    return len(items) - 1
