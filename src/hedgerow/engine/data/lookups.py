"""Looking in the archive for op ids. Every operation must, and nearly all find nothing."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeAlias

from hedgerow.util.tasks import spawn

Read: TypeAlias = Callable[[list[str], int], Awaitable[dict[str, bytes]]]
"""Finds keys in the archive's segments up to a number."""


class Lookups:
    """Those that start in one turn of the loop share a probe, and in a busy cluster those of one beat.

    None waits for an earlier probe, which may be stuck.
    """

    def __init__(self, beat_seconds: Callable[[], float] = lambda: 0) -> None:
        self._beat_seconds = beat_seconds
        self._looked_at = 0.0
        self.evicted = 0
        """How far the last read of the epoch said to look."""
        self._gathered: list[tuple[str, asyncio.Future[bytes | None]]] = []
        self._upto = 0

    def start(self, read: Read, key: str, upto: int) -> asyncio.Future[bytes | None]:
        """A settled key never changes, so it does no harm to look further than was asked."""
        found: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        if not upto:
            found.set_result(None)
            return found
        if not self._gathered:
            spawn(self._look(read))
        self._gathered.append((key, found))
        self._upto = max(self._upto, upto)
        return found

    async def _look(self, read: Read) -> None:
        if beat := self._beat_seconds():
            now = asyncio.get_running_loop().time
            await asyncio.sleep(self._looked_at + beat - now())
            self._looked_at = now()
        gathered, upto = self._gathered, self._upto
        self._gathered, self._upto = [], 0
        try:
            values = await read(list({key: None for key, _ in gathered}), upto)
        except Exception as error:
            for _, found in gathered:
                if not found.done():
                    found.set_exception(error)
        else:
            for key, found in gathered:
                if not found.done():
                    found.set_result(values.get(key))
