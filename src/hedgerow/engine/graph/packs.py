"""Where packs are kept. A small one *rides* in the transaction that publishes it, and becomes an object later.

Its key leaves the ref store only once the object is durable, and never comes back. So a reader that finds no key, and
then looks among the objects, cannot miss it.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.storage.objects import Bytes, Damaged, Objects, epoch_of, epoch_prefix, is_intact
from hedgerow.storage.refs import REIGN, Refs
from hedgerow.storage.rereading import reread
from hedgerow.storage.urgency import is_background, putting_in_background, putting_urgently
from hedgerow.util.tasks import Cache, map_limited, spawn

RIDING_BYTES = 8 << 10
"""A larger pack is an object first."""
QUEUE_RIDING_BYTES = 64 << 10
"""Each front reads the pack at a busy trunk's head once a beat. As an object, it would cost each a second trip."""
MOVE_SECONDS = 2.0
"""In a cluster, by when most readers of a pack have come, and enough packs have gathered to share their syncs."""
_ENOUGH_PACKS = 32
_MOST_WAITS = 5
"""With fewer packs it waits again, since each would wake three machines and their disks."""
_PACKS_AT_ONCE = 256
_PUTS_AT_ONCE = 64
_KNOWN_OBJECTS = 1024
_OWN_PACKS = 8192


class Packs:
    def __init__(self, refs: Refs, objects: Objects) -> None:
        self.may_ride = True
        """Not in a folder: each opening is a cold start, and only a pack tells a lost write from a refused one."""
        self.riding_bytes = RIDING_BYTES
        self.move_seconds: float | None = None
        """If set, the packs that this process lands become objects after such waits. The collector moves any others."""
        self._refs = refs
        self._objects = objects
        self._landed: list[str] = []
        self._newest_epoch = 0
        self._known_objects: Cache[bool] = Cache(_KNOWN_OBJECTS)
        self._own: Cache[bool] = Cache(_OWN_PACKS)

    def is_own(self, name: str) -> bool:
        """Whether it is one of the last that this process stored."""
        return bool(self._own.get(name))

    async def store(self, name: str, data: bytes) -> None:
        self._own.put(name, True, 1)
        with putting_urgently(not is_background()):
            await self._objects.put(name, data)

    async def stage(self, name: str, data: bytes) -> dict[str, bytes]:
        """The changes that must go with the transaction that publishes a pack."""
        self._newest_epoch = max(self._newest_epoch, epoch_of(name))
        if self.may_ride and len(data) <= self.riding_bytes:
            return {records.PACK + name: data}
        await self.store(name, data)
        return {}

    def landed(self, name: str, data: bytes) -> None:
        if self.move_seconds is not None and len(data) <= self.riding_bytes:
            if not self._landed:
                spawn(self._move_later(self.move_seconds))
            self._landed.append(name)

    def note_object(self, name: str) -> None:
        """A busy trunk's packs are too large to ride, and each fork would ask the leader for one in vain."""
        self._known_objects.put(name, True, 1)

    async def read(self, name: str) -> Bytes:
        """Look first where a pack of its age is likely to be."""
        self._newest_epoch = max(self._newest_epoch, epoch_of(name))
        if self.may_ride and epoch_of(name) + 1 >= self._newest_epoch and not self._known_objects.get(name):
            with suppress(Unavailable):
                if data := await self._riding(name, REIGN):  # A stale answer does if it has the pack.
                    return data
        return await self.read_old(name)

    async def read_old(self, name: str) -> Bytes:
        with suppress(Unavailable):
            return await self._objects.get(name)
        if data := await self._riding(name):
            return data
        return await reread(self._objects.get, name)

    async def riding(self, epochs: range) -> list[str]:
        """The packs of these epochs that are not yet known to be objects."""
        names: list[str] = []
        start, end = (records.PACK + epoch_prefix(epoch) for epoch in (epochs.start, epochs.stop))
        while page := await self._refs.scan(start, end, _PACKS_AT_ONCE):
            names += [key.removeprefix(records.PACK) for key, _ in page]
            start = page[-1][0] + "\0"
        return names

    async def move(self, names: Sequence[str]) -> None:
        """Make objects of those that still ride."""
        for start in range(0, len(names), _PACKS_AT_ONCE):
            batch = names[start : start + _PACKS_AT_ONCE]
            entries = zip(batch, await self._refs.get(*(records.PACK + name for name in batch)), strict=True)
            packs = {name: it.value for name, it in entries if it and is_intact(name, it.value)}
            if packs:
                await map_limited(lambda pack: self.store(*pack), packs.items(), _PUTS_AT_ONCE)
                await self._refs.commit({}, {records.PACK + name: None for name in packs})

    async def _move_later(self, seconds: float) -> None:
        for _ in range(_MOST_WAITS):
            await asyncio.sleep(seconds)
            if len(self._landed) >= _ENOUGH_PACKS:
                break
        names, self._landed = self._landed, []
        with suppress(Unavailable), putting_in_background():
            await self.move(names)

    async def _riding(self, name: str, *beside: str) -> bytes | None:
        entry, *_ = await self._refs.get(records.PACK + name, *beside)
        if entry and not is_intact(name, entry.value):
            raise Damaged(f"the pack {name} is damaged in the refs")
        return entry.value if entry else None
