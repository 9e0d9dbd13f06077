"""Tells a slow call to a bucket from a bucket that this machine cannot reach.

An upload may rightly take hours, and the server is silent throughout. So while calls wait and none ends, small reads
are sent beside them. If those get no answer either, the calls fail, and their clients turn to other machines.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress

from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Lost, Objects, object_name
from hedgerow.util.tasks import spawn

TICK_SECONDS = 1.0
"""Silence is counted in ticks, so a pause of this process adds none."""
_QUIET_TICKS = 2
_LOST_TICKS = 8
_NEVER_STORED = object_name(0, b"")


async def probe(objects: Objects) -> None:
    """Raises `Unavailable` unless a read gets an answer."""
    with suppress(Lost):
        await objects.get(_NEVER_STORED)


class Reachability:
    def __init__(self, label: str, ask: Callable[[], Awaitable[None]]) -> None:
        self._label = label
        self._ask = ask
        self._waiting: set[asyncio.Timeout] = set()
        self._probes: set[asyncio.Task[None]] = set()
        self._silent_ticks = 0
        self._watching: asyncio.Task[None] | None = None

    @asynccontextmanager
    async def over_call(self) -> AsyncIterator[None]:
        if not self._watching or self._watching.done():
            self._watching = spawn(self._watch())
        try:
            async with asyncio.timeout(None) as limit:
                if asyncio.current_task() not in self._probes:  # Their answers count however late they are.
                    self._waiting.add(limit)
                try:
                    yield
                finally:
                    self._waiting.discard(limit)
        except TimeoutError:
            raise Unavailable(f"{self._label} does not answer") from None
        except Lost:
            self._silent_ticks = 0
            raise
        self._silent_ticks = 0

    async def _watch(self) -> None:
        while self._waiting:
            if self._silent_ticks >= _QUIET_TICKS:
                self._probes.add(task := spawn(self._probe()))
                task.add_done_callback(self._probes.discard)
            await asyncio.sleep(TICK_SECONDS)
            self._silent_ticks += bool(self._waiting)
            while self._silent_ticks >= _LOST_TICKS and self._waiting:
                self._waiting.pop().reschedule(0)

    async def _probe(self) -> None:
        with suppress(Unavailable):
            await self._ask()
