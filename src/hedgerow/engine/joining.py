"""A resubmitted op id waits for the attempt that is still running, and then reads its outcome like any replay.

This only saves work. Op records are guarded, so any number of attempts may run at once, and they do when in doubt.

Within a process, attempts take turns. Across processes, one that has become slow keeps a *claim*: a lease under a
key that is named for its op id. Another gives way only on seeing that claim renewed, so a dead process holds up
nobody who is failing over from it. One that has held the claim never gives way, so two cannot starve each other.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from hedgerow.engine import lease
from hedgerow.engine.lease import Lease
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.storage.refs import Entry, Refs
from hedgerow.tasks import abandon, spawn

T = TypeVar("T")

_SILENCE_SECONDS = 1.5 * lease.SLOW_SECONDS
"""A claim that stands still for this long is no longer waited for."""
_WATCH_SECONDS = 0.1


class Claim:
    def __init__(self, refs: Refs, op_id: str, is_failover: bool) -> None:
        self.key = f"{records.LEASE}{records.OP}{op_id}"
        self._refs = refs
        self._may_wait = not is_failover
        self._epoch = 0
        self._lease = Lease(refs, self.key)
        self._interrupt = asyncio.timeout(None)
        self._timer: asyncio.TimerHandle | None = None
        self._contest: asyncio.Task[None] | None = None
        self._taking: asyncio.Task[bool] | None = None

    async def around(self, work: Callable[[], Awaitable[T]]) -> T:
        """Run `work`, which calls `before_attempt`. If it has to give way, run it again when the other has ended."""
        async with self._lease:
            while True:
                try:
                    async with self._interrupt:
                        return await work()
                except TimeoutError:
                    if not self._interrupt.expired():
                        raise
                finally:
                    await self._stop()
                self._interrupt = asyncio.timeout(None)
                await self._follow((await self._refs.get(self.key))[0])

    async def before_attempt(self, epoch: int, found: Entry | None) -> bool:
        """Whether to go on. If not, time has passed, and the op id must be read again. `found` is under `key`."""
        self._epoch = epoch
        if self._timer is None:
            if found and self._may_wait:
                await self._follow(found)
                return False
            delay = 0 if found else lease.SLOW_SECONDS
            self._timer = asyncio.get_running_loop().call_later(delay, self._start_contest)
        return True

    def _start_contest(self) -> None:
        self._contest = spawn(self._take_or_give_way())

    async def _take_or_give_way(self) -> None:
        while True:
            with suppress(Unavailable):
                (found,) = await self._refs.get(self.key)
                if found and (after := await self._next(found)) != found:
                    if after:
                        return self._interrupt.reschedule(0)
                    found = None
                self._taking = spawn(self._take(found))
                if await asyncio.shield(self._taking):
                    return
            await asyncio.sleep(_WATCH_SECONDS)

    async def _take(self, found: Entry | None) -> bool:
        guards = {self.key: found.revision if found else 0}
        with suppress(Unavailable):
            if not await self._refs.commit(guards, {self.key: records.encode(self._epoch)}):
                return False
        self._lease.hold(self._epoch)  # Even in doubt, so that the key is deleted in the end.
        return True

    async def _follow(self, found: Entry | None) -> None:
        self._may_wait = False
        while found and (after := await self._next(found)) != found:
            found = after

    async def _next(self, found: Entry) -> Entry | None:
        """The claim once it is renewed or given up, or as it was if its holder stays silent."""
        for _ in range(int(_SILENCE_SECONDS / _WATCH_SECONDS)):
            await asyncio.sleep(_WATCH_SECONDS)
            if (now := (await self._refs.get(self.key))[0]) != found:
                return now
        return found

    async def _stop(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._contest:
            abandon([self._contest])
        if self._taking:
            await self._taking
        self._timer = self._contest = self._taking = None
