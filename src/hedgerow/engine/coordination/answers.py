"""Answers that many readers want, such as which rows of a commit pass a filter. Each part is worked out once.

An answer never changes, so a board is only a cache: if it forgets a part or cannot be reached, the work is done again.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from time import monotonic
from typing import Any, NamedTuple, Protocol

from hedgerow.engine.coordination.scheduling import FairSemaphore, Turn, Unwanted, caller_waits
from hedgerow.errors import Unavailable
from hedgerow.util.tasks import Cache

CLAIM_SECONDS = 5.0
"""How long others wait for a process that has claimed a part."""
MAX_PARTS = 1 << 22
_AT_ONCE = 2
_POLL_SECONDS = 0.02
_ENTRY_BYTES = 300


class Part(NamedTuple):
    tally: int
    """A count of what it holds. A reader needs the tallies of all the parts, and the data of few."""
    data: bytes


class Board(Protocol):
    """Where a store's processes share parts. A question is named by its hash."""

    async def tallies(self, question: str) -> dict[int, int]: ...

    async def get(self, question: str, number: int) -> Part | None: ...

    async def claim(self, question: str, number: int) -> bool:
        """Whether the caller should work the part out, since it is not there and nobody else is doing so."""

    async def put(self, question: str, number: int, part: Part | None) -> None:
        """End a claim."""


class MemoryBoard:
    def __init__(self, budget_bytes: int) -> None:
        self._parts: Cache[Part] = Cache(budget_bytes * 7 // 8)
        self._tallies: Cache[dict[int, int]] = Cache(budget_bytes // 8)
        self._claims: Cache[float] = Cache(1 << 12)

    async def tallies(self, question: str) -> dict[int, int]:
        return dict(self._tallies.get(question) or {})

    async def get(self, question: str, number: int) -> Part | None:
        return self._parts.get((question, number))

    async def claim(self, question: str, number: int) -> bool:
        key = question, number
        if self._parts.get(key) or monotonic() < (self._claims.get(key) or 0):
            return False
        self._claims.put(key, monotonic() + CLAIM_SECONDS, 1)
        return True

    async def put(self, question: str, number: int, part: Part | None) -> None:
        self._claims.discard((question, number))
        if part:
            self._parts.put((question, number), part, len(part.data) + _ENTRY_BYTES)
            tallies = self._tallies.get(question) or {}
            tallies[number] = part.tally
            self._tallies.put(question, tallies, _ENTRY_BYTES + 100 * len(tallies))


class Answers:
    """One process's way to the board."""

    def __init__(self, board: Board, cache_bytes: int) -> None:
        self.board = board
        self._parts: Cache[Part] = Cache(cache_bytes * 7 // 8)
        self._whole: Cache[dict[int, int]] = Cache(cache_bytes // 8)
        self.derived: Cache[Any] = Cache(cache_bytes)
        """What this process has made of some parts, by all that it depends on."""
        self._turns, self._aside = FairSemaphore(_AT_ONCE), FairSemaphore(_AT_ONCE)
        self._callers: dict[tuple[str, int], list[Callable[[], bool]]] = {}

    async def tallies(self, question: str, parts: int) -> dict[int, int]:
        """Those that are known by now, of so many parts."""
        if (found := self._whole.get(question)) is None:
            found = await self.board.tallies(question)
            self.keep_if_whole(question, parts, found)
        return found

    def keep_if_whole(self, question: str, parts: int, tallies: dict[int, int]) -> None:
        if len(tallies) == parts:
            self._whole.put(question, tallies, _ENTRY_BYTES + 100 * parts)

    async def known(self, question: str, number: int) -> Part | None:
        """A part, if somebody has worked it out."""
        return self._parts.get((question, number)) or await self.board.get(question, number)

    async def post(self, question: str, number: int, part: Part) -> None:
        """For a part that is only a hint, or that says itself what it is true of. It replaces any earlier one."""
        await self.board.claim(question, number)
        await self.board.put(question, number, part)

    def turn(self, question: str) -> Turn:
        """For a little work that only the current request wants."""
        return Turn(self._turns, self._aside, question, caller_waits.get())

    async def part(self, question: str, number: int, work: Callable[[int], Awaitable[Part]]) -> Part:
        """`work` runs in `scheduling.current_turn`, which ends it once all who asked for the part have gone."""
        key, waits = (question, number), caller_waits.get()

        def is_wanted() -> bool:
            return any(each() for each in self._callers.get(key, ()))

        async def fetch() -> tuple[Part, int]:
            while not (part := await self.board.get(question, number) or await attempt()):
                await asyncio.sleep(_POLL_SECONDS)
            return part, len(part.data) + _ENTRY_BYTES

        async def attempt() -> Part | None:
            part = None
            # The turn comes before the claim, which would lapse in a queue.
            async with Turn(self._turns, self._aside, question, is_wanted):
                if await self.board.claim(question, number):
                    try:
                        part = await work(number)
                    finally:
                        await self.board.put(question, number, part)
            return part

        (callers := self._callers.setdefault(key, [])).append(waits)
        try:
            while waits():
                with suppress(Unwanted):  # It may have been ending as this caller came.
                    return await self._parts.load(key, fetch)
            raise Unavailable("the client has stopped waiting")
        finally:
            callers.remove(waits)
            if not callers:
                del self._callers[key]
