"""Keeping a few hung calls or reads from holding up the rest."""

import asyncio
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from typing import TypeVar

from hedgerow.api.timeouts import PATIENCE_SECONDS
from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.util.tasks import abandon, spawn

R = TypeVar("R")
T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Calls to many nodes that do not wait long for a few. A node whose disk hangs on reads still answers pings.

_TIMES_SLOWER = 10
_AGAIN_SECONDS = 1
_MISSED_SECONDS = 5


def suspects(peers: Peers) -> set[str]:
    return {id for id, node in peers.live.nodes.items() if peers.is_suspect(node, "blobs")}


class Patience:
    """Repair gives up on a node that hangs, and turns to others. One that is only slow gets ever longer."""

    def __init__(self) -> None:
        self._seconds: dict[str, float] = {}
        """How long each node may take for its next answer."""

    async def wait(self, node: Node, answer: Awaitable[T]) -> T:
        clock = asyncio.get_running_loop().time
        began, seconds = clock(), self._seconds.get(node.id, PATIENCE_SECONDS)
        try:
            async with asyncio.timeout(seconds):
                given = await answer
        except TimeoutError:
            self._seconds[node.id] = 2 * seconds
            raise Unavailable(f"{node.name} gave no answer in {seconds:.0f} s") from None
        self._seconds[node.id] = max(PATIENCE_SECONDS, _TIMES_SLOWER * (clock() - began))
        return given


class Stragglers:
    def __init__(self, peers: Peers) -> None:
        self._placement = Placement.following(peers.live)
        self._peers = peers
        self._overdue: set[str] = set()
        """The nodes that have yet to answer a call that was given up on. They are asked, but not waited for."""
        self._missed_at: dict[str, float] = {}

    async def each(
        self,
        method: Method[R, T],
        nodes: Sequence[Node],
        request: R,
        are_enough: Callable[[Mapping[str, T]], bool] = lambda _: False,
    ) -> dict[str, T]:
        """`Method.each`. Once a majority of zones have answered, a node that is far slower counts as unreachable.

        Until then, a node that failed is asked again while any other has yet to reply: it may have been restarting.
        Nor is a suspect waited for if it has just missed an earlier step of the same work.
        It ends at once if the answers so far `are_enough`.
        """
        clock, answers, took = asyncio.get_running_loop().time, dict[str, T](), [0.0]

        async def ask(node: Node) -> None:
            began = clock()
            if answer := await method.each(self._peers, [node], request):
                answers.update(answer)
                took.append(clock() - began)

        async def ask_again(node: Node) -> None:
            while node.id not in answers:
                await asyncio.sleep(_AGAIN_SECONDS)
                await ask(node)

        calls = {spawn(ask(node)): node for node in nodes}
        waiting, again = set(calls), set[asyncio.Task[None]]()
        try:
            while waiting and not (self._placement().meets_every_put(answers) or are_enough(answers)):
                done, _ = await asyncio.wait(waiting | again, return_when=asyncio.FIRST_COMPLETED)
                waiting, again = waiting - done, again - done
                for call in done:
                    call.result()
                for call, node in calls.items():
                    if call in done and node.id not in answers:
                        again.add(spawn(ask_again(node)))
            abandon(again)
            waiting = {call for call in waiting if self._is_awaited(calls[call], clock())}
            until = clock() + max(PATIENCE_SECONDS, _TIMES_SLOWER * max(took))
            while waiting and not are_enough(answers):
                done, waiting = await asyncio.wait(
                    waiting, timeout=until - clock(), return_when=asyncio.FIRST_COMPLETED
                )
                while waiting and not done:
                    self._watch(calls.pop(call := waiting.pop()).id, call)
            for call in filter(asyncio.Task.done, calls):
                call.result()
            for call, node in calls.items():
                if node.id in answers:
                    self._missed_at.pop(node.id, None)
                elif call.done() or not self._is_awaited(node, clock()):
                    self._missed_at[node.id] = clock()
            return dict(answers)
        finally:
            abandon([*calls, *again])

    def _is_awaited(self, node: Node, now: float) -> bool:
        was_missed = now - self._missed_at.get(node.id, -math.inf) < _MISSED_SECONDS
        return node.id not in self._overdue and not (was_missed and self._peers.is_suspect(node, "blobs"))

    def _watch(self, node: str, call: asyncio.Task[None]) -> None:
        self._overdue.add(node)
        call.add_done_callback(lambda _: self._overdue.discard(node))


# ------------------------------------------------------------------------------------------------------------
# A limit on work at once that hung work cannot use up.


class SoftSemaphore:
    """A turn ends with its work, or after `seconds`. So however slow the work is, it starts at a bounded rate."""

    def __init__(self, at_once: int, seconds: float) -> None:
        self._free = asyncio.Semaphore(at_once)
        self._seconds = seconds

    @asynccontextmanager
    async def take(self) -> AsyncIterator[None]:
        is_held: bool = await self._free.acquire()

        def end() -> None:
            nonlocal is_held
            if is_held:
                is_held = False
                self._free.release()

        timer = asyncio.get_running_loop().call_later(self._seconds, end)
        try:
            yield
        finally:
            timer.cancel()
            end()
