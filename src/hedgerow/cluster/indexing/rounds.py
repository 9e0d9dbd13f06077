"""How a front sends its claims and questions to the index's holders: at once, or in rounds when it is busy."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextvars import Context
from functools import partial

from msgspec.structs import replace

from hedgerow.cluster.calls.frames import Waits, waits
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing import protocol
from hedgerow.cluster.indexing.holders import Ask, Holders
from hedgerow.cluster.indexing.protocol import (
    ANNOUNCE,
    ARCHIVE,
    OVERHEAD_BYTES,
    Announcement,
    Answers,
    Found,
    Part,
    Probe,
    Questions,
    Rivals,
    holders_of,
    words_producer,
)
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Node
from hedgerow.format.claims import Claims, pack_claims, squeeze
from hedgerow.format.records import ARCHIVE_PRODUCER
from hedgerow.format.segment import Segment
from hedgerow.index.feed import count_in, in_slots
from hedgerow.index.interface import ALL, Slots, is_patient
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import Cache, spawn

# ------------------------------------------------------------------------------------------------------------
# How long a front gathers what it has for the index. See `journal/the-index-by-rounds.md`.

_BEAT_SECONDS = 1.2e-6
"""The interval grows by this for each announcement that the cluster's holders hear in a second. That is 43 ms at 3,000
writes and twelve holders."""
_STAGING_SHARE = 0.25
"""The interval may be this share of the time that writes take to be stored and logged. Under overload that is long, and
a longer interval hardly shows."""
_SHORTEST_SECONDS, _LONGEST_SECONDS = 0.003, 0.1
_CROWD = 16
"""`_STAGING_SHARE` applies only while so many writes are being stored at once. A few callers would just be slowed."""
_SAMPLE_SECONDS = 0.25
_STALE_SECONDS = 2
_HALF_LIFE_SECONDS = 0.5
_NEWS_WEIGHT = 0.1
_REMEMBERED = 4096


class Beat:
    """The least time between a front's rounds. The numbers of its own segments show how busy the cluster is."""

    def __init__(self, holders: Callable[[], int]) -> None:
        self._holders = holders
        self._announced_at: Cache[float] = Cache(_REMEMBERED)
        self._number = 0
        self._noted_at = -math.inf
        self._seconds = self._staging_seconds = self._rate = 0.0

    def note_announced(self, object: str, now: float) -> None:
        self._announced_at.put(object, now, 1)

    def note_logged(self, object: str, number: int, now: float) -> bool:
        """Note a segment's number, and return whether this process has just written it. A merge may ask about any
        segment."""
        if (announced_at := self._announced_at.get(object)) is None:
            return False
        self._announced_at.discard(object)
        staging_seconds = min(now - announced_at, _STALE_SECONDS)
        self._staging_seconds += (staging_seconds - self._staging_seconds) * _NEWS_WEIGHT
        if (passed := now - self._noted_at) >= _SAMPLE_SECONDS:
            # A stall must not end the rounds, which are needed most just after it.
            rate = self._rate = max(
                (number - self._number) / passed, self._rate * 0.5 ** (passed / _HALF_LIFE_SECONDS)
            )
            seconds = rate * self._holders() * _BEAT_SECONDS
            if rate * self._staging_seconds >= _CROWD:
                seconds = max(seconds, self._staging_seconds * _STAGING_SHARE)
            self._seconds = min(seconds, _LONGEST_SECONDS) if seconds >= _SHORTEST_SECONDS else 0
            self._number, self._noted_at = number, now
        return True

    def seconds(self, now: float) -> float:
        """The interval between rounds, which is 0 unless the cluster is busy."""
        return self._seconds if now - self._noted_at < _STALE_SECONDS else 0


# ------------------------------------------------------------------------------------------------------------
# A front tells every holder of its segments' claims, while it stores them.
#
# In a busy cluster they wait for its next question to that holder. So the holders that nobody asks hear in bulk.

_HELD_BEATS, _LONGEST_HOLD_SECONDS = 10, 0.3
"""Claims are held back for so many rounds, and at most so long. That is less than a front waits before it asks another
holder."""
_EARLY_SHARE = 0.6
"""After this much of that time, claims leave with the next round, whose holder then needs no message of its own."""
_UNSETTLED_SECONDS = 10
_HELD_BYTES = 512 << 10
"""Claims are sent at once when so many bytes of them are held back for one share."""


class _Held:
    """The claims in one share that some holder has yet to be told."""

    def __init__(self, nodes: list[Node]) -> None:
        self.nodes = nodes
        self.claims: list[tuple[str, bytes]] = []
        self.told = Counter[str]()
        """How many of the claims each holder has been told, by its id."""
        self.size_bytes = 0


class Announcer:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._loop = asyncio.get_running_loop()
        self._hearers = peers.live.derived(partial(_hearers, peers.live))
        self._held: dict[Slots, _Held] = {}
        self._due_at = 0.0
        self._unsettled_until: dict[Slots, float] = {}
        self._timer: asyncio.Handle | None = None

    def announce(self, segment: Segment, packed: Bytes, beat_seconds: float) -> None:
        producer, is_full = words_producer(segment), False
        for slots, nodes in self._hearers().items():
            if segment.producer != ARCHIVE_PRODUCER if slots == ARCHIVE else segment.is_indexed_apart:
                continue
            if squeezed := squeeze(producer, in_slots(segment, packed, slots or ALL), slots or ALL):
                held = self._held.get(slots) or self._held.setdefault(slots, _Held(nodes))
                held.claims.append((segment.object, squeezed))
                held.size_bytes += len(squeezed) + OVERHEAD_BYTES
                is_full |= held.size_bytes >= _HELD_BYTES
        if is_full or not beat_seconds:
            self.release()
        elif not self._timer:
            seconds = min(_HELD_BEATS * beat_seconds, _LONGEST_HOLD_SECONDS)
            self._due_at = self._loop.time() + seconds * _EARLY_SHARE
            self._timer = self._loop.call_later(seconds, self.release)

    def take(self, slots: Slots, node: Node) -> dict[str, bytes]:
        """What a holder has yet to be told, for a question to bring.

        For a while after the share's first holder was passed over, the others are told now too. Fronts may differ in
        whom they ask, and their questions wait there for these claims.
        """
        if not (held := self._held.get(slots)):
            return {}
        now = self._loop.time()
        if node.id != held.nodes[0].id:
            self._unsettled_until[slots] = now + _UNSETTLED_SECONDS
        if now < self._unsettled_until.get(slots, 0):
            self._tell(slots, held, [it for it in held.nodes if it.id != node.id])
        told, held.told[node.id] = held.told[node.id], len(held.claims)
        return dict(held.claims[told:])

    def release_if_due(self) -> None:
        if self._timer and self._loop.time() >= self._due_at:
            self.release()

    def release(self) -> None:
        if self._timer:
            self._timer.cancel()
        everything, self._held, self._timer = self._held, {}, None
        for slots, held in everything.items():
            self._tell(slots, held, held.nodes)

    def _tell(self, slots: Slots, held: _Held, nodes: Iterable[Node]) -> None:
        alike: dict[int, list[Node]] = {}
        for node in nodes:
            if (told := held.told[node.id]) < len(held.claims):
                alike.setdefault(told, []).append(node)
                held.told[node.id] = len(held.claims)
        for told, some in alike.items():
            ANNOUNCE.tell(self._peers, some, Announcement(slots, dict(held.claims[told:])))


def _hearers(live: LiveMap, map: Map) -> dict[Slots, list[Node]]:
    """The nodes that are told of each share's claims. That includes those that are still making the share."""
    shares = ARCHIVE, *(it.slots for it in (*map.index, *map.next_index))
    holders = {slots: holders_of(map, slots) for slots in shares}
    return {slots: [live.node(id) for id in ids] for slots, ids in holders.items() if ids}


# ------------------------------------------------------------------------------------------------------------
# In a busy cluster, a front sends each share one message a round, with all of the round's claims and questions.
#
# Every share hears of every write, and a message costs both ends more than its claims do.
# See `journal/the-index-by-rounds.md`.

_HASTY_BEAT_SECONDS = 0.02
"""Reads and merges wait at most this long for a round, since they may ask many questions in turn."""
_ROUND_CLAIMS = 4 * protocol.PROBE_CLAIMS


class _Round(Waits):
    """The questions of one round. The time of its calls is added to the waits of every request that asked one."""

    def __init__(self) -> None:
        self.claims = 0
        self.due = math.inf
        self.questions: dict[Slots, Questions] = {}
        self.written: dict[int, Claims] = {}
        self.askers: list[tuple[asyncio.Future[Mapping[Slots, Answers]], Waits | None]] = []

    def add(self, role: str, method: str, node: str, seconds: float) -> None:
        for _, each in self.askers:
            if each:
                each.add(role, method, node, seconds)

    def in_full(self, asked: Questions) -> Questions:
        def squeezed(each: Rivals) -> bytes:
            packed = pack_claims(self.written[each.number])[0]
            return squeeze(protocol.words_producer(each.segment), packed, asked.slots)

        return replace(asked, announced={each.segment.object: squeezed(each) for each in asked.rivals})


class Rounds:
    def __init__(
        self,
        parts: Sequence[Part],
        peers: Peers,
        incarnation: str,
        holders: Holders,
        announcer: Announcer,
        beat: Beat,
    ) -> None:
        self._live, self._incarnation = peers.live, incarnation
        self._holders, self._announcer, self._beat = holders, announcer, beat
        self._parts = {part.slots: part for part in parts}
        self._quiet_parts = {part.slots: protocol.nearest_first(peers.live, part) for part in parts}
        self._loop = asyncio.get_running_loop()
        self._round = _Round()
        self._sent_at = 0.0
        self._timer: asyncio.Handle | None = None

    async def rivals(self, asked: Rivals, claims: Claims) -> list[list[int] | None]:
        """The answer of each part in which the segment has claims."""
        is_new = self._beat.note_logged(asked.segment.object, asked.number, self._loop.time())
        self._round.written[asked.number] = claims
        places = [
            (slots, _append(self._of(slots).rivals, asked))
            for slots in self._parts
            if count_in(asked.segment, slots)
        ]
        answers = await self._answers(0, is_new)
        return [answers[slots].rivals[at] for slots, at in places]

    async def probes(self, asked: Sequence[tuple[Part, Probe]]) -> list[Found | None]:
        places = [(part.slots, _append(self._of(part.slots).probes, probe)) for part, probe in asked]
        answers = await self._answers(sum([len(probe.keys) for _, probe in asked]) // 8, is_patient.get())
        return [answers[slots].probes[at] for slots, at in places]

    def _of(self, slots: Slots) -> Questions:
        if (questions := self._round.questions.get(slots)) is None:
            questions = self._round.questions[slots] = Questions(
                self._incarnation, slots, [], [], self._live.map.voters_term, {}
            )
        return questions

    def _answers(self, claims: int, may_wait: bool) -> asyncio.Future[Mapping[Slots, Answers]]:
        answers: asyncio.Future[Mapping[Slots, Answers]] = self._loop.create_future()
        self._round.askers.append((answers, waits.get()))
        self._round.claims += claims
        beat = self._beat.seconds(now := self._loop.time())
        due = max(now, self._sent_at + (beat if may_wait else min(beat, _HASTY_BEAT_SECONDS)))
        if not beat or claims >= protocol.PROBE_CLAIMS or self._round.claims >= _ROUND_CLAIMS:
            self._send()
        elif due < self._round.due:
            if self._timer:
                self._timer.cancel()
            self._round.due, self._timer = due, self._loop.call_later(due - now, self._send)
        return answers

    def _send(self) -> None:
        if self._timer:
            self._timer.cancel()
        round, self._round, self._timer, self._sent_at = self._round, _Round(), None, self._loop.time()
        Context().run(spawn, self._ask(round))

    async def _ask(self, round: _Round) -> None:
        waits.set(round)
        if not (beat := self._beat.seconds(self._loop.time())):
            self._announcer.release()
        elif protocol.ARCHIVE not in self._parts:
            self._loop.call_soon(self._announcer.release_if_due)
        parts = self._parts if beat else self._quiet_parts
        asks = [
            Ask(parts[slots], partial(self._with_claims, asked, beat), partial(round.in_full, asked))
            for slots, asked in round.questions.items()
        ]
        answers, failure = {}, None
        try:
            found = await self._holders.ask(protocol.ASK, asks, beat)
            answers = dict(zip(round.questions, found, strict=True))
        except Exception as error:
            failure = error
        for asker, _ in round.askers:
            if not asker.done():
                asker.set_exception(failure) if failure else asker.set_result(answers)

    def _with_claims(self, asked: Questions, beat: float, node: Node) -> Questions:
        return replace(asked, announced=self._announcer.take(asked.slots, node), beat_seconds=beat)


def _append(items: list[protocol.Request], item: protocol.Request) -> int:
    """Append an item, and return its position."""
    items.append(item)
    return len(items) - 1
