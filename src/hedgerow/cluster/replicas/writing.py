"""Writes an object to its owners, and returns when what they have on disk covers it.

A put makes `tries`, whose fragments travel in `rounds`.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from time import monotonic

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.traffic import waits
from hedgerow.cluster.map.coverage import Report, coverage
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.holder import Holder
from hedgerow.cluster.replicas.load import Load
from hedgerow.cluster.replicas.messages import PUT, REPORT, SKIM, Reports, Stale
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.rounds import Post
from hedgerow.cluster.replicas.stragglers import Stragglers
from hedgerow.cluster.replicas.tries import Haste, TooFew, Try
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.codec import NUMBERS
from hedgerow.storage.objects import Bytes, epoch_of
from hedgerow.storage.urgency import is_urgent
from hedgerow.util.tasks import abandon, offload, spawn

RESTART_SECONDS = 1.0
"""A node that may have lost copies waits this long before it catches up, so a quicker put has ended by then."""
CONFIRM_SECONDS = 5
"""If the holders take longer to confirm a slow put, the other nodes are asked too."""


@dataclass
class _Skim:
    answer: asyncio.Task[Reports | None]
    names: list[str]
    callers: int = 0


class Writer:
    def __init__(self, disk: Disk, peers: Peers) -> None:
        self.load = Load(peers)
        self._placement = Placement.following(peers.live)
        self._holder = Holder(disk, peers.live)
        self._peers = peers
        self._inspections = Stragglers(peers)
        self._post = Post(self._holder, peers, self.load)
        self._haste = Haste()
        self._skims: dict[str, _Skim] = {}

    async def put(self, name: str, data: Bytes) -> None:
        """Store an object durably. Fragments of another layout or k do not count, so a change of either starts the put
        again."""
        self._haste.earn(len(data))
        data = bytes(data)  # Stragglers outlive the caller's buffer.
        away: set[Node] = set()
        most, may_wait, began, post = NUMBERS, not is_urgent(), monotonic(), self._post
        while True:
            placement = self._placement()
            lagging = {node.id for node in (*away, *filter(post.lags, placement.nodes))}
            k = min(_choose_k(placement, len(data), lagging), most)
            numbers = range(placement.layout.count_owners(k))
            made = await offload(len(data) - len(data) // k, fragments.encode, name, data, k, numbers)
            round = post.round_for(placement, len(data) // k)
            attempt = Try(round, self._haste, name, data, k, away)
            post.puts += 1
            try:
                try:
                    attempt.begin(made, lagging)
                    post.join(round, attempt, may_wait=may_wait)
                    await attempt.ended
                finally:
                    post.puts -= 1
                    attempt.end()
                break
            except Stale as error:
                await self._peers.live.at_least(error.since)
                if self._placement().layout.since < error.since:
                    raise
            except TooFew as error:
                if not (most := k - 1):
                    raise Unavailable(str(error)) from None
            may_wait = False
        if waiting := waits.get():
            waiting.add(
                "blobs", PUT.name, placement.by_id[next(reversed(attempt.holders))].name, monotonic() - began
            )
        assert round.left_at is not None
        if monotonic() - round.left_at >= RESTART_SECONDS:
            # A node that lost its copy before the last one was stored may have caught up without finding any.
            # The order of the answers does not tell which was last.
            await self._confirm(placement, [placement.by_id[id] for id in attempt.holders], name)

    async def _confirm(self, placement: Placement, holders: list[Node], name: str) -> None:
        """Check after a slow put that the object is still covered.

        A holder's disk may hang on reads, or it may have handed its fragment over. So any others that have it will do.
        """
        asked = spawn(self._are_enough(placement, holders, name))
        try:
            while True:
                await asyncio.wait([asked], timeout=CONFIRM_SECONDS)
                if (has_ended := asked.done()) and asked.result():
                    return
                # What is reported is durable, so those who have it are holders too, and are confirmed in turn.
                are_enough = partial(_are_covering, placement, name)
                replies = await self._inspections.each(REPORT, placement.nodes, [name], are_enough)
                others = [placement.by_id[id] for id, reply in replies.items() if reply.found[0].sound]
                with suppress(TimeoutError):
                    async with asyncio.timeout(CONFIRM_SECONDS):
                        if are_enough(replies) and await self._are_enough(placement, others, name):
                            return
                if has_ended:
                    gone = ", ".join(node.name for node in holders if node not in others) or "a node"
                    raise Unavailable(f"{gone} lost object {name} while it was being stored, or went away")
        finally:
            abandon([asked])

    async def _are_enough(self, placement: Placement, nodes: list[Node], name: str) -> bool:
        """Whether what these nodes have covers the object. The puts of a slow round ask together, or their questions
        would add to an overload."""
        skims = {node.id: self._skim_of(node) for node in nodes}
        for skim in skims.values():
            skim.names.append(name)
            skim.callers += 1
        try:
            await asyncio.wait([skim.answer for skim in skims.values()])
        finally:
            for skim in skims.values():
                skim.callers -= 1
                if not skim.callers:
                    skim.answer.cancel()
        replies = ((id, skim, skim.answer.result()) for id, skim in skims.items())
        reports = {id: reply.report(skim.names.index(name)) for id, skim, reply in replies if reply}
        return _is_covered(placement, name, reports)

    def _skim_of(self, node: Node) -> _Skim:
        """The next question to this node, which has yet to be sent and can take more names."""

        async def ask() -> Reports | None:
            del self._skims[node.id]
            if node == self._peers.live.me:
                return await self._holder.report(skim.names, verifies=False)
            return (await SKIM.each(self._peers, [node], skim.names)).get(node.id)

        if node.id not in self._skims or not self._skims[node.id].callers:
            self._skims[node.id] = _Skim(spawn(ask()), [])
        skim = self._skims[node.id]
        return skim


def _choose_k(placement: Placement, size_bytes: int, lagging: set[str]) -> int:
    if (k := placement.usual_k(size_bytes)) == 1 or not lagging:
        return k
    well = sum(not all(it.id in lagging for it in team) for team in placement.zones.values())
    return max(min(k, well - placement.layout.f), 1)


def _are_covering(placement: Placement, name: str, replies: Mapping[str, Reports]) -> bool:
    return _is_covered(placement, name, {id: reply.report(0) for id, reply in replies.items()})


def _is_covered(placement: Placement, name: str, reports: Mapping[str, Report]) -> bool:
    return coverage(placement.map, epoch_of(name), reports).state == "covered"
