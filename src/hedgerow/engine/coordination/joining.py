"""A resubmitted op id waits for the attempt that is still running, and then reads its outcome like any replay.

This only saves work. Op records are guarded, so any number of attempts may run at once, and they do when in doubt.

Within a process, attempts take turns. Across processes, one that has become slow keeps a lease, under a
key that is named for its op id. Another gives way only on seeing that lease renewed, so a dead process holds up
nobody who is failing over from it. One that has held the lease never gives way, so two cannot starve each other.

A renewal shows that a process lives, not that its work moves. So once the op id has an outcome, nobody waits for the
lease any more, and a holder that is still at work starts again, which reads that outcome and ends its leases.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from hedgerow.engine.coordination import lease
from hedgerow.engine.coordination.lease import Lease
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.storage.refs import Entry, Refs
from hedgerow.util.tasks import abandon, spawn

T = TypeVar("T")

_WATCH_SECONDS = 0.1


class Turns:
    """The op ids that this process is working on, each with those who wait for it."""

    def __init__(self) -> None:
        self._waiting: dict[str, list[asyncio.Future[None]]] = {}

    async def take(self, op_id: str, work: Callable[[], Awaitable[T]]) -> T:
        while op_id in self._waiting:
            self._waiting[op_id].append(ended := asyncio.get_running_loop().create_future())
            await ended
        self._waiting[op_id] = []
        try:
            return await work()
        finally:
            for ended in self._waiting.pop(op_id):
                if not ended.done():
                    ended.set_result(None)


class OpLease:
    def __init__(self, refs: Refs, op_id: str, is_failover: bool, is_errand: bool) -> None:
        """An errand is meant to run beside its holder, so it has a key of its own."""
        self.key = f"{records.LEASE}{'errand/' if is_errand else ''}{records.OP}{op_id}"
        self._record_key = records.OP + op_id
        self._refs = refs
        self._may_wait = not is_failover
        self._epoch = 0
        self._interrupt = asyncio.timeout(None)
        self._contest: asyncio.Task[None] | None = None
        self._taking: asyncio.Task[Lease | None] | None = None

    async def around(self, work: Callable[[], Awaitable[T]]) -> T:
        """Run `work`, which calls the next two methods. If it has to give way, run it again after the other."""
        while True:
            try:
                async with self._interrupt:
                    return await work()
            except TimeoutError:
                if not self._interrupt.expired():
                    raise
            finally:
                if self._contest:
                    await self._withdraw(self._contest)
            self._interrupt = asyncio.timeout(None)
            await self._follow((await self._refs.get(self.key))[0])

    async def before_attempt(self, epoch: int, found: Entry | None) -> bool:
        """Whether to go on. If not, time has passed, and the op id must be read again. `found` is under `key`."""
        self._epoch = epoch
        if found and not self._contest:
            if self._may_wait:
                await self._follow(found)
                return False
            self.contest()
        return True

    def contest(self) -> None:
        """The work has become slow. Beside it, take the lease, or find that another has."""
        self._contest = self._contest or spawn(self._contend())

    async def _contend(self) -> None:
        if await self._take_or_give_way():
            while not await self._is_settled():
                await asyncio.sleep(lease.SLOW_SECONDS)
            await asyncio.sleep(
                lease.SLOW_SECONDS
            )  # If the outcome is the work's own, it is about to return.
        self._interrupt.reschedule(0)

    async def _is_settled(self) -> bool:
        with suppress(Unavailable):
            return (await self._refs.get(self._record_key))[0] is not None
        return False

    async def _take_or_give_way(self) -> bool:
        """Whether it took the lease."""
        while True:
            with suppress(Unavailable):
                (found,) = await self._refs.get(self.key)
                if found and (after := await self._next(found)) != found:
                    if after:
                        return False
                    found = None
                self._taking = spawn(self._take(found))
                if await asyncio.shield(self._taking):
                    return True
            await asyncio.sleep(_WATCH_SECONDS)

    async def _take(self, found: Entry | None) -> Lease | None:
        guards = {self.key: found.revision if found else 0}
        with suppress(Unavailable):
            if not await self._refs.commit(guards, {self.key: records.encode(self._epoch)}):
                return None
        held = Lease(self._refs, self.key)
        held.hold(self._epoch)  # Even in doubt, so that the key is deleted in the end.
        return held

    async def _follow(self, found: Entry | None) -> None:
        """A retry becomes slow while it waits here. Its contest then decides, since the lease may become its own."""
        self._may_wait = False
        with suppress(Unavailable):  # The wait only saves work.
            while found and not self._contest and not await self._is_settled():
                if (after := await self._next(found)) == found:
                    return
                found = after

    async def _next(self, found: Entry) -> Entry | None:
        """The lease once it is renewed or given up, or as it was if its holder stays silent."""
        return await lease.watch(self._refs, self.key, found, lease.SILENCE_SECONDS, _WATCH_SECONDS)

    async def _withdraw(self, contest: asyncio.Task[None]) -> None:
        abandon([contest])
        taking, self._contest, self._taking = self._taking, None, None
        if taking:
            await asyncio.wait([spawn(_release(taking))], timeout=lease.SLOW_SECONDS)


async def _release(taking: asyncio.Task[Lease | None]) -> None:
    if held := await taking:
        await held.release()
