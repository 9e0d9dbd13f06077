"""In a busy cluster, a front sends each share one message a round, with all of the round's claims and questions.

Every share hears of every write, and a message costs both ends more than its claims do.
See `journal/the-index-by-rounds.md`.
"""

import asyncio
import math
from collections.abc import Mapping, Sequence
from contextvars import Context
from functools import partial

from msgspec.structs import replace

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.traffic import Waits, waits
from hedgerow.cluster.indexing import protocol
from hedgerow.cluster.indexing.announcing import Announcer
from hedgerow.cluster.indexing.beat import Beat
from hedgerow.cluster.indexing.holders import Ask, Holders
from hedgerow.cluster.indexing.protocol import Answers, Found, Part, Probe, Questions, Rivals
from hedgerow.cluster.settings.config import Node
from hedgerow.format.claims import Claims, pack_claims, squeeze
from hedgerow.index.feed import count_in
from hedgerow.index.interface import is_patient
from hedgerow.index.slots import Slots
from hedgerow.util.tasks import spawn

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
