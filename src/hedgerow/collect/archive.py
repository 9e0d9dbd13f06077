"""The archive: keys that never change move out of the ref store into segments, where the index finds them."""

from contextlib import suppress

import msgspec
import pyarrow as pa

from hedgerow.collect import epochs, keys
from hedgerow.collect.sweep import Swept
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.packs import Packs
from hedgerow.errors import Unavailable
from hedgerow.format import records, segment
from hedgerow.format.claims import claim_ids
from hedgerow.format.records import encode
from hedgerow.util.tasks import offload

LEAST_KEYS = 1000
LEAST_BYTES = 1 << 20
"""Fewer keys and bytes than these wait for a later round, so that a quiet store makes few segments."""
_SEGMENT_BYTES = 16 << 20
_MAX_STEPS = 64


class Step(msgspec.Struct, frozen=True, array_like=True):
    """Every settled key up to this revision is in the archive, as readers know from this epoch on."""

    revision: int
    epoch: int


class Archived(msgspec.Struct, frozen=True, array_like=True):
    steps: tuple[Step, ...] = ()


async def move_packs(engine: Engine, before: int) -> None:
    """Make objects of the packs of earlier epochs that still ride in the refs. On a full disk they ride on."""
    packs = Packs(engine.refs, engine.objects)
    with suppress(Unavailable):
        await packs.move(await packs.riding(range(before)))


class Archiver:
    """One round's work. It must be shown every settled key, in scans that begin after `revision`."""

    def __init__(self, engine: Engine, revision: int, archived: Archived) -> None:
        self._engine = engine
        self._revision = revision
        self._steps = archived.steps
        self._already = self._steps[-1].revision if self._steps else 0
        self._waiting: dict[str, bytes] = {}
        self._waiting_bytes = 0
        self._last_segment = 0
        self.taken = 0
        """How many keys are new to the archive."""
        self._resident: list[tuple[str, int]] = []

    async def take(self, page: keys.Page) -> None:
        for key, entry in page:
            if entry.revision <= self._already:
                self._resident.append((key, entry.revision))
            elif entry.revision <= self._revision:
                self.taken += 1
                self._waiting[key] = entry.value
                self._waiting_bytes += len(entry.value)
                if len(self._waiting) == segment.MAX_ROWS or self._waiting_bytes >= _SEGMENT_BYTES:
                    await self._store()

    async def publish(self) -> None:
        """Open the next epoch, whose operations will look in all that has been archived."""
        enough = len(self._waiting) >= LEAST_KEYS or self._waiting_bytes >= LEAST_BYTES
        if self._waiting and (enough or self._last_segment):
            await self._store()

        def step(epoch: int) -> dict[str, bytes]:
            steps = (*self._steps, Step(self._revision, epoch))[-_MAX_STEPS:]
            return {keys.ARCHIVED: encode(Archived(steps))} if self._last_segment else {}

        await epochs.open_next(self._engine.refs, self._last_segment, step)

    async def evict(self) -> None:
        """Delete the keys that no open operation, and no later sweep, can look for in the ref store.

        Call it after `publish`, whose epoch has every reader look as far as all the earlier steps.
        """
        swept, _ = await keys.load(self._engine.refs, keys.SWEPT, Swept())
        upto = max((step.revision for step in self._steps if step.epoch - 1 <= swept.epoch), default=0)
        leaving = ((key, None) for key, at in self._resident if at <= upto)
        await keys.write_in_lanes(self._engine.refs, leaving)

    async def _store(self) -> None:
        engine = self._engine
        names = pa.array(list(self._waiting), pa.string())
        columns = {"key": names, "value": pa.array(list(self._waiting.values()), pa.binary())}
        claims = claim_ids(engine.store.archive_secret, names)
        fence = await epochs.current(engine.refs)
        args = fence.epoch, "", records.ARCHIVE_PRODUCER, tuple(columns), columns, claims
        stored, data, packed = await offload(self._waiting_bytes, segment.encode, *args)
        engine.index.announce(stored, packed)
        await engine.objects.put(stored.object, data)
        if (number := await engine.committer.append(stored, fence)) is None:
            raise keys.Overtaken
        self._last_segment, self._waiting, self._waiting_bytes = number, {}, 0
