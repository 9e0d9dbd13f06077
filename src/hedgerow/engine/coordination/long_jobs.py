"""Long work that a client polls for. It runs in one process, whichever the client asks, and only while that asks.

The work can make its front slow, and a client leaves a slow front. Each that it turned to would start the work again.
So they meet on the board, which is only a cache: if that fails, the work is done twice.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable
from itertools import count

from hedgerow.engine.coordination.answers import Board, Part
from hedgerow.util.tasks import abandon, spawn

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
