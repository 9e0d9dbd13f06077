"""The archive: keys that never change move out of the ref store into segments, where the index finds them.

A key leaves the ref store only in a round that has read it back from such a segment. So a round that is cut short,
or is wrong about what it saw, can only have a key archived twice.
"""

from contextlib import suppress

import msgspec
import pyarrow as pa

from hedgerow.collect import epochs, keys
from hedgerow.collect.sweep import Swept
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.commits import Packs
from hedgerow.errors import Unavailable
from hedgerow.format import records, segment
from hedgerow.format.claims import claim_ids
from hedgerow.format.index_runs import ARCHIVE_APART
from hedgerow.format.records import encode
from hedgerow.util.tasks import offload

LEAST_KEYS = 1000
LEAST_BYTES = 1 << 20
"""Fewer keys and bytes than these wait for a later round, so that a quiet store makes few segments."""
_SEGMENT_BYTES = 16 << 20


class Step(msgspec.Struct, frozen=True, array_like=True):
    """What one round archived, as readers know from this epoch on."""

    revision: int
    """The round saw every settled key up to this."""
    epoch: int
    segments: tuple[int, ...] = ()
    """Formats 1 to 3 gave none, and their steps could claim keys that they lacked."""


class Archived(msgspec.Struct, frozen=True, array_like=True):
    steps: tuple[Step, ...] = ()
    """Those whose keys may still be in the ref store."""


async def move_packs(engine: Engine, before: int) -> None:
    """Make objects of the packs of earlier epochs that are still inline in the refs. On a full disk they stay
    inline.
    """
    packs = Packs(engine.refs, engine.objects)
    with suppress(Unavailable):
        await packs.move(await packs.inline(range(before)))


class Archiver:
    """One round's work. It is shown the settled keys, in scans that begin after `revision`."""

    def __init__(
        self,
        engine: Engine,
        revision: int,
        steps: list[Step],
        held: dict[str, int],
        restored_at: int,
        is_apart: bool,
    ) -> None:
        self._engine = engine
        self._revision = revision
        self._held = held
        """For each key that was read back, the position of its step."""
        self._restored_at = restored_at
        """The revision of `UNCHANGED`, or 0."""
        self._is_apart = is_apart
        """Whether `ARCHIVE_APART` is set."""
        self._waiting: dict[str, bytes] = {}
        self._waiting_bytes = 0
        self._segments: list[int] = []
        self.taken = 0
        """How many keys are new to the archive."""
        self._resident: list[tuple[Step, list[str]]] = [(step, []) for step in steps]

    @classmethod
    async def open(cls, engine: Engine, revision: int) -> "Archiver":
        archived, _ = await keys.load(engine.refs, keys.ARCHIVED, Archived())
        held: dict[str, int] = {}
        for position, step in enumerate(archived.steps):
            with suppress(Unavailable):  # Its keys are archived again.
                for stored in (await engine.segments.entries(step.segments)).values():
                    found = await engine.segments.read(stored, {"key": pa.string()})
                    held.update(dict.fromkeys(found["key"].to_pylist(), position))
        unchanged, apart = await engine.refs.get(keys.UNCHANGED, ARCHIVE_APART)
        return cls(
            engine, revision, list(archived.steps), held, unchanged.revision if unchanged else 0, bool(apart)
        )

    async def take(self, page: keys.Page) -> None:
        for key, entry in page:
            if 0 < self._restored_at < entry.revision and key.startswith(records.OP):
                await keys.swap(self._engine.refs, {}, {keys.UNCHANGED: None})
                self._restored_at = 0
            if (position := self._held.get(key)) is not None:
                self._resident[position][1].append(key)
            elif entry.revision <= self._revision:
                self.taken += 1
                self._waiting[key] = entry.value
                self._waiting_bytes += len(entry.value)
                if len(self._waiting) == segment.MAX_ROWS or self._waiting_bytes >= _SEGMENT_BYTES:
                    await self._store()

    async def publish(self) -> None:
        """Open the next epoch, whose operations will look in all that has been archived."""
        enough = len(self._waiting) >= LEAST_KEYS or self._waiting_bytes >= LEAST_BYTES
        if self._waiting and (enough or self._segments):
            await self._store()

        def steps(epoch: int) -> dict[str, bytes]:
            new = [Step(self._revision, epoch, tuple(self._segments))] if self._segments else []
            return {
                keys.ARCHIVED: encode(Archived((*(step for step, names in self._resident if names), *new)))
            }

        await epochs.open_next(self._engine.refs, max(self._segments, default=0), steps)

    async def evict(self) -> None:
        """Delete the keys that no open operation, and no later sweep, can look for in the ref store.

        Call it after `publish`, whose epoch has every reader look as far as all the earlier steps.
        """
        swept, _ = await keys.load(self._engine.refs, keys.SWEPT, Swept())
        due = (names for step, names in self._resident if step.epoch - 1 <= swept.epoch)
        await keys.write_in_lanes(self._engine.refs, ((key, None) for names in due for key in names))

    async def _store(self) -> None:
        """If its epoch closes meanwhile, it stores them again. After a few tries, the round's lease stops that."""
        engine = self._engine
        names = pa.array(list(self._waiting), pa.string())
        columns = {"key": names, "value": pa.array(list(self._waiting.values()), pa.binary())}
        claims = claim_ids(engine.store.archive_secret, names)
        fence = await epochs.current(engine.refs)
        while True:
            args = fence.epoch, "", records.ARCHIVE_PRODUCER, tuple(columns), columns, claims
            stored, data, packed = await offload(self._waiting_bytes, segment.encode, *args)
            stored = msgspec.structs.replace(stored, is_indexed_apart=self._is_apart)
            engine.index.announce(stored, packed)
            await engine.objects.put(stored.object, data)
            if number := await engine.committer.append(stored, fence):
                break
            closed, fence = fence, await epochs.current(engine.refs)
            if fence == closed:
                raise Unavailable("the store is being restored")
        self._segments.append(number)
        self._waiting, self._waiting_bytes = {}, 0
