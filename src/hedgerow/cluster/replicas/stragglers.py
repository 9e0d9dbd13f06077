"""Calls to many nodes that do not wait long for a few. A node whose disk hangs on reads still answers pings."""

import asyncio
from collections.abc import Sequence
from typing import TypeVar

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.settings.config import Node
from hedgerow.util.tasks import abandon, spawn

PATIENCE_SECONDS = 15
_TIMES_SLOWER = 10

R = TypeVar("R")
T = TypeVar("T")


class Stragglers:
    def __init__(self, placement: Placement, peers: Peers) -> None:
        self._placement = placement
        self._peers = peers
        self._overdue: set[str] = set()
        """The nodes that have yet to answer a call that was given up on. They are asked, but not waited for."""

    async def each(self, method: Method[R, T], nodes: Sequence[Node], request: R) -> dict[str, T]:
        """`Method.each`. Once a majority of zones have answered, a node that is far slower counts as unreachable."""
        clock, answers = asyncio.get_running_loop().time, dict[str, T]()

        async def ask(node: Node) -> None:
            answers.update(await method.each(self._peers, [node], request))

        began, calls = clock(), {spawn(ask(node)): node.name for node in nodes}
        waiting = set(calls)
        try:
            while waiting and len(self._placement.zones_within(set(answers))) < self._placement.majority:
                _, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
            if waiting := {call for call in waiting if calls[call] not in self._overdue}:
                patience = max(PATIENCE_SECONDS, _TIMES_SLOWER * (clock() - began))
                _, waiting = await asyncio.wait(waiting, timeout=patience)
            for call in waiting:
                self._watch(calls.pop(call), call)
            for call in filter(asyncio.Task.done, calls):
                call.result()
            return dict(answers)
        finally:
            abandon(calls)

    def _watch(self, node: str, call: asyncio.Task[None]) -> None:
        self._overdue.add(node)
        call.add_done_callback(lambda _: self._overdue.discard(node))
