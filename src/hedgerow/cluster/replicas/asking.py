"""Makes the calls that searches need: one to each holder for many reads, and others beside one that is late."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import cache
from typing import NamedTuple, TypeAlias

from hedgerow.api.timeouts import HUNG_READ_SECONDS, READ_HEDGE_SECONDS
from hedgerow.cluster.calls.peers import Peers, Score
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import READ
from hedgerow.cluster.replicas.search import Search
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.fragments import Given, Read
from hedgerow.storage.hedging import Hedging
from hedgerow.storage.object_logs.objects import BYTES_A_READ
from hedgerow.util.tasks import offload, spawn

HEDGE_SECONDS = READ_HEDGE_SECONDS
"""A call is due after this, plus time for its bytes and for each of its reads."""
HEDGE_BYTES_PER_SECOND = 20 << 20
HEDGE_SECONDS_A_READ = 0.001
READS_A_CALL = 1024
LONGEST_AVOIDED_SECONDS = 60
_EMPTY_SECONDS, _EMPTY_MISSES, _MISSES_A_HIT = 2, 8, 3
"""A holder that lacks most of what it is asked for has lost its disk, and is read around for this long."""

_Answer: TypeAlias = asyncio.Task[list[Given | None]]


class _Call(NamedTuple):
    id: str
    asks: list[tuple[Search, Read]]
    due: float


class _Such:
    """The ids that pass a test."""

    def __init__(self, test: Callable[[str], bool]) -> None:
        self._test = test
        self._known: dict[object, bool] = {}

    def __contains__(self, id: object) -> bool:
        if id not in self._known:
            self._known[id] = self._test(str(id))
        return self._known[id]


class Asker:
    def __init__(self, disk: Disk, peers: Peers) -> None:
        self._disk = disk
        self._peers = peers
        self._hedging = Hedging()
        self._left: defaultdict[str, dict[_Answer, float]] = defaultdict(dict)
        """For each machine, its calls that nobody waits for any more, and when they were due."""
        self._misses: dict[str, tuple[int, float]] = {}
        """For each machine, by how many its misses have lately outweighed its hits, and until when."""

    def nearness(self) -> Callable[[str], tuple[Score, bool, float]]:
        """A key that sorts the holders of whole copies. Reads that share it go to few machines."""
        peers, me = self._peers, self._peers.live.me

        @cache
        def distance(id: str) -> tuple[Score, bool, float]:
            node = peers.live.node(id)
            score = max(peers.score(node, "blobs"), Score.BEHIND if self._left[id] else Score.WELL)
            return score, not (me.storage and node.zone == me.zone), random.random()

        return distance

    async def run(self, searches: Sequence[Search], on_hang: Callable[[], bool]) -> None:
        """Run the searches until each has its data, or has given up. If only calls that seem hung are left, `on_hang`
        is called, and may end the wait."""
        clock, calls, late = asyncio.get_running_loop().time, dict[_Answer, _Call](), set[_Answer]()
        left, changed = set(searches), list(searches)
        try:
            while True:
                calls |= await self._advance(changed, {calls[answer].id for answer in late})
                left.difference_update(it for it in changed if it.data is not None or not it.lead)
                if not left:
                    return
                timely = [call.due for answer, call in calls.items() if answer not in late]
                grace = 0 if timely and self._hedging.has_credit() else HUNG_READ_SECONDS
                until = (min(timely) if timely else max(call.due for call in calls.values())) + grace
                if (is_hung := not timely and until <= clock()) and on_hang():
                    return
                wait = None if is_hung else until - clock()
                done, _ = await asyncio.wait(calls, timeout=wait, return_when=asyncio.FIRST_COMPLETED)
                if not done:  # This process may have been the slow one, and the answers be at hand.
                    done, _ = await asyncio.wait(calls, timeout=0.002, return_when=asyncio.FIRST_COMPLETED)
                touched: list[tuple[Search, Read]] = []
                for answer, (id, asks, due) in list(calls.items()):
                    if answer in done:
                        del calls[answer]
                        self._note_misses(id, answer.result(), clock())
                        for (search, read), given in zip(asks, answer.result(), strict=False):
                            search.note((id, read), given)
                        if rest := [it for it in asks[len(answer.result()) :] if it[0] in left]:
                            calls |= self._send(id, rest)
                        if answer not in late:
                            self._hedging.note(clock() > due)
                        late.discard(answer)
                        touched += asks[: len(answer.result())]
                    elif not done and answer not in late and due + grace <= until:
                        self._hedging.note(True)
                        late.add(answer)
                        touched += asks
                changed = [search for search in dict(touched) if search in left]
        finally:
            for answer, call in calls.items():
                self._leave(answer, call)

    async def _advance(self, searches: Iterable[Search], late: set[str]) -> dict[_Answer, _Call]:
        ailing, asks = _Such(self._is_ailing), defaultdict[str, list[tuple[Search, Read]]](list)
        while searches:
            for search in searches:
                for id, read in search.needs(ailing, late):
                    asks[id].append((search, read))
            if ready := [search for search in searches if search.is_ready]:
                size_bytes = sum(it.span.length if it.span else it.size_bytes for it in ready)
                await offload(size_bytes, _finish, ready)
            searches = [search for search in ready if search.data is None]
        return {answer: call for id, each in asks.items() for answer, call in self._send(id, each).items()}

    def _send(self, id: str, asks: list[tuple[Search, Read]]) -> dict[_Answer, _Call]:
        """Send reads to one holder, in as many calls as they need. Each is due after those before it, since they share
        a link and a disk."""
        calls, due = dict[_Answer, _Call](), asyncio.get_running_loop().time() + HEDGE_SECONDS
        first = size_bytes = 0
        for count, (_, (_, start, stop)) in enumerate(asks, 1):
            size_bytes += (stop or 0) - start
            if count == len(asks) or size_bytes >= BYTES_A_READ or count - first == READS_A_CALL:
                due += (BYTES_A_READ if stop is None else size_bytes) / HEDGE_BYTES_PER_SECOND
                due += (count - first) * HEDGE_SECONDS_A_READ
                call = _Call(id, asks[first:count], due)
                calls[spawn(self._call(id, [read for _, read in call.asks]))] = call
                first, size_bytes = count, 0
        return calls

    async def _call(self, id: str, reads: list[Read]) -> list[Given | None]:
        with suppress(Unavailable):
            if id == self._peers.live.me.id:
                return await self._disk.objects.give(reads)
            return await READ.call(self._peers, self._peers.live.node(id), reads)
        return [None] * len(reads)

    def _leave(self, answer: _Answer, call: _Call) -> None:
        """Keep track of a call that nobody waits for any more. While it lasts, it is the only sign that its holder's
        disk hangs."""
        left, timer = (
            self._left[call.id],
            answer.get_loop().call_later(LONGEST_AVOIDED_SECONDS, answer.cancel),
        )
        left[answer] = call.due
        answer.add_done_callback(left.pop)
        answer.add_done_callback(lambda _: timer.cancel())

    def _note_misses(self, id: str, answer: list[Given | None], now: float) -> None:
        if (misses := answer.count(None)) or id in self._misses:
            count, until = self._misses.pop(id, (0, 0))
            count = count * (now < until) + misses - _MISSES_A_HIT * (len(answer) - misses)
            if count > 0:
                self._misses[id] = min(count, 2 * _EMPTY_MISSES), now + _EMPTY_SECONDS

    def _is_ailing(self, id: str) -> bool:
        misses, until = self._misses.get(id, (0, 0))
        if misses >= _EMPTY_MISSES and asyncio.get_running_loop().time() < until:
            return True
        if (left := self._left[id]) and next(
            iter(left.values())
        ) + HUNG_READ_SECONDS < asyncio.get_running_loop().time():
            return True
        return id != self._peers.live.me.id and self._peers.is_suspect(self._peers.live.node(id), "blobs")


def _finish(searches: Iterable[Search]) -> None:
    for search in searches:
        search.finish()
