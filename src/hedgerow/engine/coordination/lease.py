"""Leases ask the collector to keep an epoch open for slow work. One that lapses only makes the work restart."""

import asyncio
import os
from collections.abc import Callable, Mapping
from contextlib import suppress
from weakref import WeakSet

from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.storage.refs import Entry, Refs
from hedgerow.util.tasks import spawn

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
