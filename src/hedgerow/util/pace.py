"""Sharing a loop between quick requests and heavy work. See `journal/classes-and-costs.md`.

A quick request takes many turns of the loop, and in each it would wait for a step of every heavy one. So while any is
in progress, heavy steps go one at a time, and rest for as long as they ran.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable
from contextvars import ContextVar
from time import monotonic
from typing import TypeVar

T = TypeVar("T")

_LEAST_REST_SECONDS = 0.001
"""A loop's timers are no finer."""
_LONGEST_REST_SECONDS = 0.02
_ITEMS_A_STEP = 32
_is_quick = ContextVar("is_quick", default=False)


class Pace:
    """A quick request runs inside `with`."""

    def __init__(self) -> None:
        self.quick = 0
        """How many are in progress."""
        self._owed_seconds = 0.0
        self._turns = asyncio.Lock()

    def __enter__(self) -> None:
        self.quick += 1
        _is_quick.set(True)

    def __exit__(self, *_: object) -> None:
        self.quick -= 1
        _is_quick.set(False)

    async def give_way(self) -> None:
        """Call it before each step of work that may be heavy."""
        if not self.quick or _is_quick.get():
            return await asyncio.sleep(0)
        async with self._turns:
            await asyncio.sleep(0)
            while self.quick and self._owed_seconds >= _LEAST_REST_SECONDS:
                began = monotonic()
                await asyncio.sleep(_LEAST_REST_SECONDS)
                self._owed_seconds -= monotonic() - began
        asyncio.get_running_loop().call_soon(self._charge, monotonic())

    async def each(self, items: Iterable[T]) -> AsyncIterator[T]:
        """Items that are each light work, such as columns. It gives way only if there are many."""
        for count, item in enumerate(items, 1):
            if count % _ITEMS_A_STEP == 0:
                await self.give_way()
            yield item

    def _charge(self, began: float) -> None:
        self._owed_seconds = min(max(self._owed_seconds, 0) + monotonic() - began, _LONGEST_REST_SECONDS)


pace = Pace()
"""The process's. Only a front has quick requests, and it has one loop."""
