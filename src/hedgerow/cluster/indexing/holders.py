"""Which of its holders to ask about a part of the index, and when to ask another."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Generic, NamedTuple, TypeVar

from hedgerow.api.timeouts import INDEX_HEDGE_SECONDS
from hedgerow.cluster.calls.peers import Delay, Peers
from hedgerow.cluster.indexing.protocol import Frequent, Part
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.hedging import Hedging, first_answer
from hedgerow.storage.objects import Absent
from hedgerow.util.tasks import abandon, spawn

Request = TypeVar("Request")
Answer = TypeVar("Answer")

_MARGIN_SECONDS = 0.01
"""A later holder is chosen only if it is this much quicker. A holder that is asked about every segment need not read
the log, so it pays to keep to one."""
_SLOW_SECONDS, _SLOW_BEATS = 0.05, 2.5
"""An answer is slow if it takes more than their sum."""
_SHUNNED_SECONDS = 8
"""How long a busy front leaves a first holder, after a failure, a long stall, or slow answers that outlasted a short
one. It leaves for nothing less, since the later holders hear of claims in bulk and would have to catch up."""
_RECENT_SECONDS = 1
_FAILURE_SECONDS = 1


class Ask(NamedTuple, Generic[Request]):
    part: Part
    request_for: Callable[[Node], Request]
    in_full: Callable[[], Request]
    """The request for a shard that has heard no announcement."""


class _Together:
    """Calls that went to different shares at one time. What delays most of them is the fault of no holder."""

    def __init__(self, count: int) -> None:
        self._others, self._seconds = count - 1, list[float]()

    def common(self, seconds: float | None) -> float:
        """Note that one has ended, or with None failed.

        Returns how long the median other took, or has so far, if that explains most of this one's time.
        """
        if seconds is None or self._others <= 0:
            self._others -= 1
            return 0
        self._seconds.append(seconds)
        median = self._seconds[min((self._others - 1) // 2, len(self._seconds) - 1)]
        return median if median > seconds / 2 else 0


class Holders:
    """Chooses among a part's holders by how quickly each has lately answered.

    Every write waits for one holder of every part, so a slow machine would otherwise set the pace of the whole cluster.
    """

    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._now = asyncio.get_running_loop().time
        self._hedging = Hedging()
        self._delays = defaultdict[str, Delay](Delay)
        self._slow_since: dict[str, float] = {}
        """When each holder gave the first of its latest answers, if those were all slow."""
        self._shunned_until: dict[str, float] = {}
        self._latest: dict[str, float] = {}
        """The seconds that each holder's last answer took."""

    def in_order(self, part: Part, beat_seconds: float = 0) -> Sequence[Node]:
        """A part's holders, with the one that has lately been quickest first."""
        now = self._now()
        if self._expected(part.holders[0], now, beat_seconds) <= _MARGIN_SECONDS:
            return part.holders
        costs = [
            (self._expected(node, now, beat_seconds) + at * _MARGIN_SECONDS, at)
            for at, node in enumerate(part.holders)
        ]
        return [part.holders[at] for _, at in sorted(costs)]

    async def ask(
        self, method: Frequent[Request, Answer], asks: Sequence[Ask[Request]], beat_seconds: float = 0
    ) -> list[Answer]:
        """Ask each part's best holder, and race the others if it fails or is slow.

        While all goes well, this needs no task and only one timer. A holder may wait `beat_seconds` for other fronts'
        claims.
        """
        if not asks:
            return []
        began, orders = self._now(), [self.in_order(each.part, beat_seconds) for each in asks]
        patience, together = INDEX_HEDGE_SECONDS + beat_seconds, _Together(len(asks))
        calls = [
            self._start(method, nodes[0], each, beat_seconds, together)
            for nodes, each in zip(orders, asks, strict=True)
        ]
        try:
            await asyncio.wait(calls, timeout=patience, return_when=asyncio.FIRST_EXCEPTION)
            if all(call.done() and not call.exception() for call in calls):
                return [method.answer(call.result()) for call in calls]
            left = max(began + patience - self._now(), 0)
            races = [spawn(self._race(method, *each, left)) for each in zip(asks, orders, calls, strict=True)]
            try:
                return await asyncio.gather(*races)
            finally:
                abandon(races)
        finally:
            self._hedging.note(self._now() - began >= patience)
            abandon(calls)

    def _start(
        self,
        method: Frequent[Request, Answer],
        node: Node,
        ask: Ask[Request],
        beat_seconds: float = 0,
        together: _Together | None = None,
    ) -> asyncio.Future[bytes]:
        try:
            call = method.start(self._peers, node, ask.request_for(node))
        except Unavailable as error:
            call = asyncio.get_running_loop().create_future()
            call.set_exception(error)
        self._delays[node.name].begin(began := self._now())
        call.add_done_callback(partial(self._note, node, began, beat_seconds, together))
        return call

    async def _race(
        self,
        method: Frequent[Request, Answer],
        ask: Ask[Request],
        nodes: Sequence[Node],
        call: asyncio.Future[bytes],
        seconds_left: float,
    ) -> Answer:
        async def answer_of(node: Node, started: asyncio.Future[bytes] | None = None) -> Answer:
            """A node's answer. Claims cost a shard more than the question, so they are sent only if it lacks them."""
            with suppress(Absent):
                return method.answer(await (started or self._start(method, node, ask)))
            return await method.call(self._peers, node, ask.in_full())

        async def others() -> Answer:
            return await first_answer([partial(answer_of, node) for node in nodes[1:]], INDEX_HEDGE_SECONDS)

        first, began = partial(answer_of, nodes[0], call), self._now()
        if len(nodes) == 1 or (call.done() and not call.exception()):
            return await first()
        try:
            return await first_answer([first, others], self._hedging.delay(seconds_left))
        except Unavailable:
            if self._now() < began + INDEX_HEDGE_SECONDS:
                raise
        # One that failed early may have come back while the others were tried.
        return await first_answer([partial(answer_of, node) for node in nodes], INDEX_HEDGE_SECONDS)

    def _expected(self, node: Node, now: float, beat_seconds: float) -> float:
        seconds = (delay := self._delays[node.name]).expected(now)
        if beat_seconds and seconds < INDEX_HEDGE_SECONDS + beat_seconds:
            seconds = delay.remembered(now) if now < self._shunned_until.get(node.name, 0) else 0
        if not self._peers.is_suspect(node, None):
            return seconds
        return math.inf if self._peers.is_suspect(node, "index") else max(seconds, INDEX_HEDGE_SECONDS)

    def _note(
        self,
        node: Node,
        began: float,
        beat_seconds: float,
        together: _Together | None,
        call: asyncio.Future[bytes],
    ) -> None:
        now, failure = self._now(), None if call.cancelled() else call.exception()
        seconds = _FAILURE_SECONDS if failure and not isinstance(failure, Absent) else now - began
        common = together.common(None if failure else seconds) if together else 0
        self._delays[node.name].end(now, seconds - common if beat_seconds else seconds, is_peak=True)
        if not (failure or call.cancelled()):
            self._latest[node.name] = seconds
            if beat_seconds and seconds > _SLOW_SECONDS:
                common = max(common, self._common_seconds(node, now))
        seconds -= common
        if seconds <= _SLOW_SECONDS + _SLOW_BEATS * beat_seconds:
            self._slow_since.pop(node.name, None)
            return
        is_one_stall = began < self._slow_since.setdefault(node.name, now)
        if beat_seconds and not (is_one_stall and seconds < INDEX_HEDGE_SECONDS + beat_seconds):
            self._shunned_until[node.name] = now + _SHUNNED_SECONDS

    def _common_seconds(self, node: Node, now: float) -> float:
        """The least delay of the other holders that it asks. If all are slow, waking more only adds to the load."""
        return min(
            (
                max(self._latest.get(name, 0), now - it.silent_since if it.calls else 0)
                for name, it in self._delays.items()
                if name != node.name and (it.calls or now < it.timed_at + _RECENT_SECONDS)
            ),
            default=0,
        )
