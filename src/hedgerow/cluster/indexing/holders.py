"""Whom to ask about a part of the index, and when to ask its standby."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Generic, NamedTuple, TypeVar

from hedgerow.cluster.calls.peers import Peers, first_answer
from hedgerow.cluster.indexing.protocol import PROBE, Frequent, Part, Probe, Question
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Absent
from hedgerow.util.tasks import abandon, spawn

Request = TypeVar("Request", bound=Question)
Answer = TypeVar("Answer")

HEDGE_SECONDS = 0.35
_TRIAL_SECONDS = 3


class Ask(NamedTuple, Generic[Request]):
    part: Part
    request: Request
    in_full: Callable[[], Request] | None = None
    """The request for a shard that has heard no announcement."""


class Holders:
    """A holder that its standby has beaten is passed over, until it answers a trial quickly."""

    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._now = asyncio.get_running_loop().time
        self._next_trials: dict[str, float] = {}

    def in_order(self, part: Part) -> Sequence[Node]:
        return (
            sorted(part.holders, key=self._ailments) if any(self._ailments(part.holders[0])) else part.holders
        )

    async def ask(self, method: Frequent[Request, Answer], asks: Sequence[Ask[Request]]) -> list[Answer]:
        """While all goes well, it needs no task and one timer."""
        if not asks:
            return []
        if self._next_trials:
            self._try_again(asks)
        began, orders = self._now(), [self.in_order(each.part) for each in asks]
        calls = [
            self._start(method, nodes[0], each.request) for nodes, each in zip(orders, asks, strict=True)
        ]
        try:
            await asyncio.wait(calls, timeout=HEDGE_SECONDS, return_when=asyncio.FIRST_EXCEPTION)
            if all(call.done() and not call.exception() for call in calls):
                return [method.answer(call.result()) for call in calls]
            left = max(began + HEDGE_SECONDS - self._now(), 0)
            races = [spawn(self._race(method, *each, left)) for each in zip(asks, orders, calls, strict=True)]
            try:
                return await asyncio.gather(*races)
            finally:
                abandon(races)
        finally:
            abandon(calls)

    def _start(
        self, method: Frequent[Request, Answer], node: Node, request: Request
    ) -> asyncio.Future[bytes]:
        try:
            return method.start(self._peers, node, request)
        except Unavailable as error:
            failed: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
            failed.set_exception(error)
            return failed

    async def _race(
        self,
        method: Frequent[Request, Answer],
        ask: Ask[Request],
        nodes: Sequence[Node],
        call: asyncio.Future[bytes],
        seconds_left: float,
    ) -> Answer:
        async def in_full(node: Node) -> tuple[Node, Answer]:
            return node, await method.call(self._peers, node, ask.in_full() if ask.in_full else ask.request)

        async def first() -> tuple[Node, Answer]:
            with suppress(Absent):
                return nodes[0], method.answer(await call)
            return await in_full(nodes[0])

        async def standbys() -> tuple[Node, Answer]:
            return await first_answer([partial(in_full, node) for node in nodes[1:]], HEDGE_SECONDS)

        if call.done() and not call.exception():
            return method.answer(call.result())
        winner, answer = await (first_answer([first, standbys], seconds_left) if nodes[1:] else first())
        if winner is not nodes[0]:
            self._next_trials.pop(winner.name, None)
            for node in nodes[: nodes.index(winner)]:
                self._next_trials[node.name] = self._now() + _TRIAL_SECONDS
        return answer

    def _ailments(self, node: Node) -> tuple[bool, bool]:
        return self._peers.is_suspect(node, "index"), node.name in self._next_trials

    def _try_again(self, asks: Sequence[Ask[Request]]) -> None:
        async def trial(node: Node, like: Question) -> None:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(HEDGE_SECONDS / 2):
                    await PROBE.call(self._peers, node, Probe(like.incarnation, like.slots, like.upto))
                self._next_trials.pop(node.name, None)

        now = self._now()
        for part, request, _ in asks:
            for node in part.holders:
                if self._next_trials.get(node.name, now) < now:
                    self._next_trials[node.name] = now + _TRIAL_SECONDS
                    spawn(trial(node, request))
