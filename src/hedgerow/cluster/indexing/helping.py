"""Every holder helps one that must read much of the log. See `journal/index-shares.md`.

A segment's claims are worked out from all of its ids, however few slots are wanted. So one machine alone would read and
hash every id of the store, and each new holder of the share would do so again.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import nullcontext, suppress
from functools import partial
from itertools import islice

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing.protocol import OVERHEAD_BYTES, WORK_OUT, Wanted, words_producer
from hedgerow.cluster.replicas.throttle import hurrying
from hedgerow.cluster.settings.config import Node
from hedgerow.engine.identity import Replaced
from hedgerow.errors import Unavailable
from hedgerow.format.claims import squeeze
from hedgerow.format.segment import Segment
from hedgerow.index.feed import Feed, Log, in_slots
from hedgerow.index.interface import ALL, Slots
from hedgerow.index.twins import signature
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import Cache, abandon, map_limited, spawn

_OWN_SEGMENTS = 8
"""A holder reads so few by itself."""
_WAIT_SECONDS, _TIMES_SLOWER = 2, 3
"""A helper is left if it is this far behind most others. If all are slow, doing their work again would not help."""
_IDLE_SECONDS = 0.25
"""A holder whose own part is done waits this long, or `_TIMES_SLOWER` times what that took, and then does others'."""
_SILENCE_SECONDS = 15
_READS_AT_ONCE = 1024
_FAR_BEHIND = 200
"""Only a holder that lacks much of the log asks one helper about so many segments."""
_KEPT_BYTES, _KEPT_SECONDS = 96 << 20, 30
"""For the other holders, of any share, which ask the same machine about the same segments after a restart."""
_LIST_CLAIMS, _LIST_SEGMENTS, _LISTS_AHEAD = 1 << 21, 512, 2


class Helpers:
    def __init__(self, peers: Peers, incarnation: str, log: Log) -> None:
        self._peers, self._incarnation = peers, incarnation
        self._feed = Feed(log)
        self._kept: Cache[Bytes] = Cache(_KEPT_BYTES)
        self._forgetting: asyncio.TimerHandle | None = None

    def lists_ahead(self) -> int:
        """A list waits for its slowest read, which is long on full links. The more helpers, the less each has of it."""
        return max(_LISTS_AHEAD, sum(it.index for it in self._peers.live.nodes.values()) * 3 // 4)

    async def ask(self, segments: Mapping[int, Segment], slots: Slots) -> dict[str, bytes]:
        """By object, the squeezed claims of as many as the others could read."""
        found: dict[str, bytes] = {}
        if len(segments) <= _OWN_SEGMENTS:
            return found
        peers = self._peers
        nodes = [it for it in peers.live.nodes.values() if it.index]
        well = [it for it in nodes if not (peers.is_suspect(it, "index") or peers.is_avoided(it, "index"))]
        if len(well) <= 1:
            return found

        clock = asyncio.get_running_loop().time
        began, is_idle, one_at_a_time = clock(), asyncio.Event(), asyncio.Lock()

        async def stand_in(wanted: Wanted) -> dict[str, bytes]:
            await is_idle.wait()
            async with one_at_a_time:
                return await self.answer(wanted)

        async def ask(node: Node, wanted: Wanted) -> None:
            """The helper races this holder, so one that is still starting holds nothing up."""
            call = spawn(WORK_OUT.call(peers, node, wanted))
            tries = [call] if node == peers.live.me else [call, spawn(stand_in(wanted))]
            try:
                done, _ = await asyncio.wait(tries, return_when=asyncio.FIRST_COMPLETED)
                if not call.done():
                    peers.avoid(node, "index")
                found.update(done.pop().result())
            except Unavailable:
                peers.avoid(node, "index")
            finally:
                abandon(tries)
            if node == peers.live.me:
                patience = max(_IDLE_SECONDS, _TIMES_SLOWER * (clock() - began))
                asyncio.get_running_loop().call_later(patience, is_idle.set)

        lists = defaultdict[Node, list[Segment]](list)
        for number, segment in segments.items():
            usual = nodes[number % len(nodes)]
            lists[usual if usual in well else well[number // len(nodes) % len(well)]].append(segment)
        calls = {spawn(ask(node, Wanted(self._incarnation, slots, it))): node for node, it in lists.items()}
        try:
            for straggler in await _stragglers(set(calls)):
                peers.avoid(calls[straggler], "index")
        finally:
            abandon(calls)
        return found

    async def answer(self, wanted: Wanted) -> dict[str, bytes]:
        if wanted.incarnation != self._incarnation:
            raise Replaced
        found, slots = {}, wanted.slots

        async def work_out(segment: Segment) -> tuple[Bytes, int]:
            return (packed := await self._feed.claims(segment, ALL)), len(packed) + OVERHEAD_BYTES

        async def add(segment: Segment) -> None:
            with suppress(Unavailable):
                packed = await self._kept.load(segment.object, partial(work_out, segment))
                own = in_slots(segment, packed, slots)
                found[segment.object] = squeeze(words_producer(segment), own, slots)

        with hurrying(self._peers.live.me) if len(wanted.segments) > _FAR_BEHIND else nullcontext():
            await map_limited(add, wanted.segments, _READS_AT_ONCE)
        if self._forgetting:
            self._forgetting.cancel()
        self._forgetting = asyncio.get_running_loop().call_later(_KEPT_SECONDS, self._forget)
        return found

    def _forget(self) -> None:
        self._kept = Cache(_KEPT_BYTES)


class Orders:
    """What one holder has asked of the helpers. They read its next segments while it takes in the last."""

    def __init__(self, helpers: Helpers, slots: Slots) -> None:
        self._helpers, self._slots = helpers, slots
        self._placed: dict[str, asyncio.Task[dict[str, bytes]]] = {}
        """By object."""

    async def fill(self, due: Mapping[int, Segment], later: Mapping[int, Segment]) -> dict[str, bytes]:
        """As `Helpers.ask`, for those that are due."""
        near = {it.object for it in (*due.values(), *later.values())}
        self._placed = {name: order for name, order in self._placed.items() if name in near}
        self._place(self._unplaced(due))
        orders = {self._placed.pop(name): None for name in {it.object: None for it in due.values()}}
        if len(due) > _OWN_SEGMENTS:
            room = max(0, self._helpers.lists_ahead() - len({*self._placed.values()}))
            for segments in islice(_in_lists(self._unplaced(later)), room):
                self._place(segments)
        return {name: claims for order in orders for name, claims in (await order).items()}

    def _unplaced(self, segments: Mapping[int, Segment]) -> dict[int, Segment]:
        return {number: it for number, it in segments.items() if it.object not in self._placed}

    def _place(self, segments: Mapping[int, Segment]) -> None:
        if segments:
            order = spawn(self._helpers.ask(segments, self._slots))
            self._placed |= {it.object: order for it in segments.values()}


def _in_lists(segments: Mapping[int, Segment]) -> Iterator[dict[int, Segment]]:
    """Without twins, or a last few that a holder would read by itself."""
    found, signatures, claims = {}, set(), 0
    for number, segment in segments.items():
        if (signed := signature(segment)) not in signatures:
            signatures.add(signed or None)
            found[number], claims = segment, claims + segment.claim_count
        if claims >= _LIST_CLAIMS or len(found) >= _LIST_SEGMENTS:
            yield found
            found, claims = {}, 0
    if len(found) > _OWN_SEGMENTS:
        yield found


async def _stragglers(calls: set[asyncio.Task[None]]) -> set[asyncio.Task[None]]:
    """Wait for the others."""
    clock, waiting = asyncio.get_running_loop().time, calls
    began = clock()
    while 2 * len(waiting) > len(calls):
        done, waiting = await asyncio.wait(
            waiting, timeout=_SILENCE_SECONDS, return_when=asyncio.FIRST_COMPLETED
        )
        if not done:
            return waiting
    done, waiting = await asyncio.wait(calls, timeout=max(_WAIT_SECONDS, _TIMES_SLOWER * (clock() - began)))
    for call in done:
        call.result()
    return waiting
