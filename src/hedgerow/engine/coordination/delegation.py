"""Long work in a cluster: dividing it among the fronts, and running it while a client polls."""

import asyncio
import os
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import count
from typing import Any, Generic, Protocol, TypeVar

from hedgerow.api.request import Request
from hedgerow.engine.coordination.answers import Board, Part
from hedgerow.errors import HedgerowError
from hedgerow.util.tasks import abandon, spawn

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Dividing long work among the fronts of a cluster. A delegate only reads, so whatever fails can be done again here.

R = TypeVar("R", bound=Request[Any])

ITEMS_A_REQUEST = 4096
FEW_ITEMS = 64
"""These are not worth a request."""
_ITEMS_AHEAD = 150_000
_GROUPS_AHEAD = 64


class Delegates(Protocol):
    @property
    def count(self) -> int:
        """How many requests keep them all busy."""

    async def call(self, request: Request[T]) -> T: ...


class Divided(Generic[R, T]):
    """Work on groups of objects, which is begun before its results are wanted, in order."""

    def __init__(
        self,
        delegates: Delegates | None,
        request: Callable[[list[str]], R],
        here: Callable[[R], Awaitable[dict[str, T]]],
    ) -> None:
        self._delegates = delegates
        self._request = request
        self._here = here
        self._turns = asyncio.Semaphore(delegates.count if delegates else 1)
        self._groups = deque[tuple[int, list[asyncio.Task[dict[str, T]]]]]()

    @property
    def has_room(self) -> bool:
        """Whether to begin another group before the next is taken."""
        is_short = (
            len(self._groups) < _GROUPS_AHEAD and sum(count for count, _ in self._groups) < _ITEMS_AHEAD
        )
        return is_short if self._delegates else not self._groups

    def begin(self, names: list[str]) -> None:
        count = -(-len(names) // ITEMS_A_REQUEST)
        self._groups.append((len(names), [spawn(self._do(names[at::count])) for at in range(count)]))

    async def take(self) -> dict[str, T]:
        found: dict[str, T] = {}
        for task in self._groups[0][1]:
            found |= await task
        self._groups.popleft()
        return found

    def skip(self) -> None:
        abandon(self._groups.popleft()[1])

    def close(self) -> None:
        while self._groups:
            self.skip()

    async def _do(self, names: list[str]) -> dict[str, T]:
        async with self._turns:
            request = self._request(names)
            if self._delegates and len(names) > FEW_ITEMS:
                with suppress(HedgerowError):
                    answer: dict[str, T] = await self._delegates.call(request)
                    return answer
            return await self._here(request)


# ------------------------------------------------------------------------------------------------------------
# Long work that a client polls for. It runs in one process, whichever the client asks, and only while that asks.
#
# The work can make its front slow, and a client leaves a slow front. Each that it turned to would start the work again.
# So they meet on the board, which is only a cache: if that fails, the work is done twice.

_BEAT, _WAITED, _RESULT, _DEMAND = range(4)
_TICK_SECONDS = 1
_LEAST_SILENT_TICKS, _MOST_SILENT_TICKS = 5, 45
"""Between these, one may be silent for as long as it has worked. Ticks are counted, so a pause condemns nobody."""
_UNWANTED_TICKS = 90


class Dropped(Exception):
    """Nobody waits for the work any more."""


class LongJob:
    def __init__(self, board: Board, name: str, polled: asyncio.Event) -> None:
        """Each poll of this process sets `polled`."""
        self._board, self._name, self._polled = board, name, polled
        self._demand: Part | None = None
        self._unwanted_ticks = 0

    async def result(self, work: Callable[[], Awaitable[bytes]]) -> bytes:
        return found.data if (found := await self._await_another()) else await self._run(work)

    async def _await_another(self) -> Part | None:
        """The count of silent ticks is on the board too, since polls may go to several processes in turn."""
        while beat := await self._board.get(self._name, _BEAT):
            if result := await self._board.get(self._name, _RESULT):
                return result
            waited = await self._board.get(self._name, _WAITED)
            silent_ticks = waited.tally + 1 if waited and waited.data == beat.data else 0
            if silent_ticks >= beat.tally:
                break
            await self._board.put(self._name, _WAITED, Part(silent_ticks, beat.data))
            await asyncio.sleep(_TICK_SECONDS)
            if not self._polled.is_set():  # Only the one that the client is asking may take over.
                raise Dropped
            await self._require_demand()
        return None

    async def _run(self, work: Callable[[], Awaitable[bytes]]) -> bytes:
        async def work_and_post() -> bytes:
            await self._board.put(self._name, _RESULT, Part(0, result := await work()))
            return result

        working = spawn(work_and_post())
        try:
            for patience in count(_LEAST_SILENT_TICKS):
                await self._post(_BEAT, min(patience, _MOST_SILENT_TICKS))
                if (await asyncio.wait([working], timeout=_TICK_SECONDS))[0]:
                    break
                await self._require_demand()
            return working.result()
        except Exception:
            await self._post(_BEAT, 0)
            raise
        finally:
            abandon([working])

    async def _require_demand(self) -> None:
        if self._polled.is_set():
            self._polled.clear()
            self._unwanted_ticks = 0
            await self._post(_DEMAND, 0)
            return
        before, self._demand = self._demand, await self._board.get(self._name, _DEMAND)
        self._unwanted_ticks = (self._unwanted_ticks + 1) * (before == self._demand)
        if self._unwanted_ticks >= _UNWANTED_TICKS:
            raise Dropped

    async def _post(self, number: int, tally: int) -> None:
        await self._board.put(self._name, number, Part(tally, os.urandom(8)))
