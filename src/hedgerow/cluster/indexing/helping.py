"""Every holder helps one that must read much of the log. See `journal/index-shares.md`.

A segment's claims are worked out from all of its ids, however few slots are wanted. So one machine alone would read and
hash every id of the store, and each new holder of the share would do so again.
"""

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from contextlib import nullcontext, suppress
from functools import partial

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing.protocol import OVERHEAD_BYTES, WORK_OUT, Wanted, words_producer
from hedgerow.cluster.replicas.haste import hurrying
from hedgerow.cluster.settings.config import Node
from hedgerow.engine.incarnation import Replaced
from hedgerow.errors import Unavailable
from hedgerow.format.claims import squeeze
from hedgerow.format.segment import Segment
from hedgerow.index.feed import Feed, Log
from hedgerow.index.slots import Slots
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
_KEPT_BYTES = 32 << 20
"""For the share's other new holders, which ask the same machine about the same segments."""


class Helpers:
    def __init__(self, peers: Peers, incarnation: str, log: Log) -> None:
        self._peers, self._incarnation = peers, incarnation
        self._feed = Feed(log)
        self._kept: Cache[bytes] = Cache(_KEPT_BYTES)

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

        async def work_out(segment: Segment) -> tuple[bytes, int]:
            squeezed = squeeze(words_producer(segment), await self._feed.claims(segment, slots), slots)
            return squeezed, len(squeezed) + OVERHEAD_BYTES

        async def add(segment: Segment) -> None:
            with suppress(Unavailable):
                found[segment.object] = await self._kept.load(
                    (segment.object, slots), partial(work_out, segment)
                )

        with hurrying(self._peers.live.me) if len(wanted.segments) > _FAR_BEHIND else nullcontext():
            await map_limited(add, wanted.segments, _READS_AT_ONCE)
        return found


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
