"""Dividing long work among the fronts of a cluster. A delegate only reads, so whatever fails can be done again here."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, Generic, Protocol, TypeVar

from hedgerow.api.request import Request
from hedgerow.errors import HedgerowError
from hedgerow.util.tasks import abandon, spawn

T = TypeVar("T")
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
