"""Leases, by which slow work shows that it is running: to the collector, and to resubmissions of its op id."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from contextvars import Context
from itertools import count
from typing import TypeVar
from weakref import WeakSet

from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.storage.refs import Entry, Refs
from hedgerow.util.tasks import abandon, spawn

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Leases ask the collector to keep an epoch open for slow work. One that lapses only makes the work restart.

SLOW_SECONDS = 2.0
"""Work takes a lease once it has run this long, and renews it as often."""
SILENCE_SECONDS = 1.5 * SLOW_SECONDS
"""A lease that stands still for this long is no longer waited for."""
LAPSE_SECONDS = 10.0
_WATCH_SECONDS = 0.1

_written: WeakSet["Lease"] = WeakSet()
"""This process's leases whose keys may exist."""


class Lease:
    """A key that is rewritten until the `async with` block ends. Quick work never writes it."""

    def __init__(
        self, refs: Refs, key: str | None = None, guards: Callable[[], Mapping[str, int]] = dict
    ) -> None:
        """A `key` that passes from one holder to the next needs `guards` that fail once it has."""
        self._refs = refs
        self.key = key or records.LEASE + os.urandom(8).hex()
        self._guards = guards
        self._epoch: int | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._writing: asyncio.Task[None] | None = None

    async def __aenter__(self) -> "Lease":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.release()

    async def release(self) -> None:
        """A key that stays behind only lapses, so no answer waits long for its delete."""
        if self._timer:
            self._timer.cancel()
        if self._writing:
            await asyncio.wait([spawn(self._delete_after(self._writing))], timeout=SLOW_SECONDS)

    async def _delete_after(self, writing: asyncio.Task[None]) -> None:
        await writing
        await self._write(None)
        _written.discard(self)

    def cover(self, epoch: int) -> None:
        """Note the epoch of an attempt. A retry in a later one takes the lease at once, so it cannot starve."""
        if self._epoch is None:
            self._epoch = epoch
            self._timer = asyncio.get_running_loop().call_later(SLOW_SECONDS, self._renew)
        elif epoch > self._epoch and not self._writing:
            self.hold(epoch)

    def hold(self, epoch: int) -> None:
        """Keep this epoch, and all later ones, open from now."""
        if self._timer:
            self._timer.cancel()
        self._epoch = epoch
        self._renew()

    def _renew(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(SLOW_SECONDS, self._renew)
        _written.add(self)
        if self._writing is None or self._writing.done():
            self._writing = spawn(self._write(records.encode(self._epoch)))

    async def _write(self, value: bytes | None) -> None:
        with suppress(Unavailable):
            await self._refs.commit(self._guards(), {self.key: value})


async def release_all() -> None:
    """For a process that is about to end, so that nobody waits for its leases to lapse."""
    await asyncio.gather(*[it.release() for it in _written])


async def watch(refs: Refs, key: str, seen: Entry, seconds: float, every_seconds: float) -> Entry | None:
    """A lease once it is renewed or given up, or `seen` if it stands still for `seconds`. No clocks are compared."""
    for _ in range(int(seconds / every_seconds)):
        await asyncio.sleep(every_seconds)
        (entry,) = await refs.get(key)
        if entry != seen:
            return entry
    return seen


async def has_lapsed(refs: Refs, key: str, seen: Entry) -> bool:
    return await watch(refs, key, seen, LAPSE_SECONDS, _WATCH_SECONDS) == seen


# ------------------------------------------------------------------------------------------------------------
# A resubmitted op id waits for the attempt that is still running, and then reads its outcome like any replay.
#
# This only saves work. Op records are guarded, so any number of attempts may run at once, and they do when in doubt.
#
# Within a process, attempts take turns. Across processes, one that has become slow keeps a lease, under a
# key that is named for its op id. Another gives way only on seeing that lease renewed, so a dead process holds up
# nobody who is failing over from it. One that has held the lease never gives way, so two cannot starve each other.
#
# A renewal shows that a process lives, not that its work moves. So once the op id has an outcome, nobody waits for the
# lease any more, and a holder that is still at work starts again, which reads that outcome and ends its leases.

_JOIN_WATCH_SECONDS = 0.1


class Running:
    """The operations that this process is working on. One timer finds those that have become slow."""

    def __init__(self) -> None:
        self._waiting: dict[str, list[asyncio.Future[None]]] = {}
        """For each op id, the resubmissions that wait for it."""
        self.quick: dict[Run, float] = {}
        """Oldest first, with the time at which each becomes slow."""
        self.lease_keys = map(f"{records.LEASE}{os.urandom(8).hex()}{{:x}}".format, count())
        self._timer: asyncio.TimerHandle | None = None

    async def alone(self, run: "Run", work: Callable[[], Awaitable[T]]) -> T:
        """Run `work`, which calls `run.before_attempt`. If it has to give way, run it again after the other."""
        while run.op_id in self._waiting:
            self._waiting[run.op_id].append(ended := asyncio.get_running_loop().create_future())
            await ended
        self._waiting[run.op_id] = []
        try:
            while True:
                try:
                    return await work()
                except asyncio.CancelledError:
                    if not run.was_only_interrupted():
                        raise
                finally:
                    self.quick.pop(run, None)
                    if run.contest:
                        await run.withdraw(run.contest)
                await run.follow_other()
        finally:
            for ended in self._waiting.pop(run.op_id):
                if not ended.done():
                    ended.set_result(None)

    def watch(self, run: "Run") -> None:
        loop = run.task.get_loop()
        self.quick[run] = due = loop.time() + SLOW_SECONDS
        if not self._timer:
            self._timer = loop.call_at(due, self._look, loop, due, context=Context())

    def _look(self, loop: asyncio.AbstractEventLoop, now: float) -> None:
        self._timer, now = None, max(now, loop.time())
        for run, due in list(self.quick.items()):
            if due > now:
                self._timer = loop.call_at(due, self._look, loop, due)
                break
            run.take_leases()


class Run:
    """One submission of an op id. While it is quick, it has no key, task or timer."""

    contest: asyncio.Task[None] | None = None
    _taking: asyncio.Task[Lease | None] | None = None
    _lease: Lease | None = None
    _is_interrupted = False
    _epoch = 0

    def __init__(self, running: Running, refs: Refs, op_id: str, is_failover: bool, is_errand: bool) -> None:
        """An errand is meant to run beside its holder, so it has a key of its own."""
        task = asyncio.current_task()
        assert task
        self.op_id, self.task = op_id, task
        self.lease_key = next(running.lease_keys)
        """That of its own lease, which keeps its epoch open, and shows its reservations to be alive."""
        self.key = f"{records.LEASE}{'errand/' if is_errand else ''}{records.OP}{op_id}"
        """That of the op id's lease."""
        self._running, self._refs = running, refs
        self._may_wait = not is_failover
        self._cancellations = task.cancelling()

    def before_attempt(self, epoch: int, found: Entry | None) -> bool:
        """Whether to go on. If not, `follow`, and read the op id again. `found` is under `key`."""
        if found and not self.contest:
            if self._may_wait:
                return False
            self.contest = spawn(self._contend())
        if not self._lease:
            earlier, self._epoch = self._epoch, epoch
            if self not in self._running.quick:
                self._running.watch(self)
            elif epoch > earlier:  # So the closing of epochs cannot starve it.
                self.take_leases()
        return True

    def take_leases(self) -> None:
        """Beside the work, keep its epoch open, and take the op id's lease or find that another has."""
        del self._running.quick[self]
        self.contest = self.contest or spawn(self._contend())
        self._lease = Lease(self._refs, self.lease_key)
        self._lease.hold(self._epoch)

    def was_only_interrupted(self) -> bool:
        """Whether nothing but its contest has cancelled the task."""
        return self._is_interrupted and self.task.cancelling() <= self._cancellations + 1

    async def withdraw(self, contest: asyncio.Task[None]) -> None:
        abandon([contest])
        if self._is_interrupted:
            self.task.uncancel()
        own, taking = self._lease, self._taking
        self.contest = self._lease = self._taking = None
        self._is_interrupted = False
        self.lease_key = next(self._running.lease_keys)  # The delete of the old one may be late.
        try:
            if own:
                await own.release()
        finally:
            if taking:
                await asyncio.wait([spawn(_release(taking))], timeout=SLOW_SECONDS)

    async def follow_other(self) -> None:
        await self.follow((await self._refs.get(self.key))[0])

    async def follow(self, found: Entry | None) -> None:
        """A retry becomes slow while it waits here. Its contest then decides, since the lease may become its own."""
        self._may_wait = False
        with suppress(Unavailable):  # The wait only saves work.
            while found and not self.contest and not await self._is_settled():
                if (after := await self._next(found)) == found:
                    return
                found = after

    async def _contend(self) -> None:
        if await self._take_or_give_way():
            while not await self._is_settled():
                await asyncio.sleep(SLOW_SECONDS)
            # If the outcome is the work's own, it is about to return.
            await asyncio.sleep(SLOW_SECONDS)
        self._is_interrupted = self.task.cancel()

    async def _is_settled(self) -> bool:
        with suppress(Unavailable):
            return (await self._refs.get(records.OP + self.op_id))[0] is not None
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
            await asyncio.sleep(_JOIN_WATCH_SECONDS)

    async def _take(self, found: Entry | None) -> Lease | None:
        guards = {self.key: found.revision if found else 0}
        with suppress(Unavailable):
            if not await self._refs.commit(guards, {self.key: records.encode(self._epoch)}):
                return None
        held = Lease(self._refs, self.key)
        held.hold(self._epoch)  # Even in doubt, so that the key is deleted in the end.
        return held

    async def _next(self, found: Entry) -> Entry | None:
        """The lease once it is renewed or given up, or as it was if its holder stays silent."""
        return await watch(self._refs, self.key, found, SILENCE_SECONDS, _JOIN_WATCH_SECONDS)


async def _release(taking: asyncio.Task[Lease | None]) -> None:
    if held := await taking:
        await held.release()
