"""Parking: once refs are many, the idlest move out of the ref store into sorted tables, in three rounds.

1. The ref is flagged as leaving, and takes in its merge record. From then on, deleting it leaves a tombstone.
2. Leaving refs and tombstones go into a table, which is published with a new epoch.
3. Once the earlier epochs have closed, the keys that have not changed since are deleted.
"""

import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from hedgerow.collect import deletion, epochs, keys, retention, sparing
from hedgerow.engine.coordination.lease import Lease
from hedgerow.engine.core import Engine
from hedgerow.engine.landing.batch import joined, stored_holders
from hedgerow.engine.sorted_tables import Pairs, SortedTables, TableWriter
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.records import Epoch, Ref, encode, ref_in
from hedgerow.storage.objects import epoch_of
from hedgerow.util.tasks import map_limited

T = TypeVar("T")

MAX_RESIDENT = 50_000
"""Only the refs beyond this many are parked."""
IDLE_SECONDS = 60.0
QUIET_SECONDS = 100.0
"""While there are under half as many, this long passes between two counts."""
_TIER_RATIO = 2
_REFS_AT_ONCE = 64
"""In one transaction, which fails if any of them has changed."""
_BATCHES_AT_ONCE = 4


class Parked(msgspec.Struct, frozen=True, array_like=True):
    """Every leaving ref and tombstone up to this revision is in the tables, as readers know from this epoch on."""

    revision: int = 0
    epoch: int = 0
    replaced: tuple[str, ...] = ()
    """The roots of the tables that the last one took in."""


class Parker:
    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._refs = engine.refs
        self._tables = SortedTables(engine.objects)
        self._quiet_until = 0.0

    async def round(self) -> None:
        """Take each ref one step on."""
        if time.monotonic() < self._quiet_until:
            return
        revision = (await epochs.current(self._refs)).revision
        parked, guard = await keys.load(self._refs, keys.PARKED, Parked())
        staying: list[tuple[int, str, Ref]] = []
        waiting: Pairs = []
        tabled: list[tuple[str, int]] = []
        async for page in keys.pages(self._refs, records.REF):
            for key, entry in page:
                if (ref := ref_in(entry)) and not ref.leaving:
                    staying.append((entry.revision, key, ref))
                elif entry.revision <= parked.revision:
                    tabled.append((key, entry.revision))
                elif entry.revision <= revision:
                    waiting.append((key, encode(replace(ref, leaving=False)) if ref else records.TOMBSTONE))
        if len(staying) < MAX_RESIDENT / 2 and not (waiting or tabled):
            self._quiet_until = time.monotonic() + QUIET_SECONDS
            return
        now = (await self._engine.now()).timestamp()
        idle = sorted(each for each in staying if abs(now - each[2].updated.timestamp()) >= IDLE_SECONDS)
        await _in_batches(self._flag, idle[: max(0, len(staying) - MAX_RESIDENT)])
        if (waiting or tabled) and (await epochs.oldest_open(self._refs)).epoch >= parked.epoch:
            await self._delete_tables(parked.replaced)
            await _in_batches(self._evict, tabled)
            if waiting and not await sparing.Look.if_due(self._engine):  # It says which tables to spare.
                with suppress(keys.Overtaken):  # They wait for the next round, and the table is swept.
                    await self._publish(waiting, revision, guard)

    async def _flag(self, batch: list[tuple[int, str, Ref]]) -> None:
        entries = await self._refs.get(*(records.MERGED + ref.line for _, _, ref in batch))
        guards: dict[str, int] = {}
        changes: dict[str, bytes | None] = {}
        for (revision, key, ref), record in zip(batch, entries, strict=True):
            merged = joined(ref.merged, stored_holders(record))
            guards[key] = revision
            changes[key] = encode(replace(ref, merged=merged, tabled=True, leaving=True))
            if record:
                guards[records.MERGED + ref.line] = record.revision
                changes[records.MERGED + ref.line] = None
        await self._refs.commit(guards, changes)

    async def _evict(self, batch: list[tuple[str, int]]) -> None:
        await self._refs.commit(dict(batch), {key: None for key, _ in batch})

    async def _delete_tables(self, roots: tuple[str, ...]) -> None:
        for root in roots:
            try:
                async for names in self._tables.objects(root, skip_absent=True):
                    await deletion.delete(self._engine, names)
            except Unavailable:  # An earlier round may have deleted it, though too few answer to prove that.
                await deletion.note_untidy(self._refs, [epoch_of(root)])

    async def _publish(self, waiting: Pairs, revision: int, guard: int) -> None:
        """Write one table, which takes in the newest others until the next is much larger."""
        async with Lease(self._refs) as lease:
            fence = await epochs.current(self._refs)
            lease.cover(fence.epoch)
            stack = (await keys.load(self._refs, records.EPOCH, Epoch(0)))[0].parked
            taken, count = 0, len(waiting)
            while taken < len(stack) and stack[taken].count <= _TIER_RATIO * count:
                taken, count = taken + 1, count + stack[taken].count
            writer = TableWriter(self._engine.objects, fence.epoch)
            async for run in self._tables.merged(stack[:taken], "", waiting):
                for key, value in run:
                    if value or taken < len(stack):  # In the oldest table, a tombstone has nothing to hide.
                        await writer.add(key, value)
            roots = tuple(table.root for table in stack[:taken])
            for root in roots:
                old = [name async for names in self._tables.objects(root) for name in names]
                await sparing.spare_replaced(self._engine, old)
                if len(old) <= retention.MOST_KEPT:
                    await keys.write_paced(
                        self._refs, (await retention.keeping_replaced(self._engine, old)).items()
                    )
            await epochs.open_next(
                self._refs,
                beside=lambda epoch: {keys.PARKED: encode(Parked(revision, epoch, roots))},
                parked=(await writer.finish(), *stack[taken:]),
                guards={keys.PARKED: guard, **fence.guard()},
            )


async def _in_batches(change: Callable[[list[T]], Awaitable[None]], items: list[T]) -> None:
    """A batch whose guards fail is left for the next round."""
    batches = (items[start : start + _REFS_AT_ONCE] for start in range(0, len(items), _REFS_AT_ONCE))
    await map_limited(change, batches, _BATCHES_AT_ONCE)
