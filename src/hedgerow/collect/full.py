"""Full collection: it frees the commits that no ref reaches, and garbage of any age.

Any published commit can be pinned by its id, so an unreachable one is first *condemned*, which stops that. Once
the operations that began earlier are fenced off, a second mark starts from all that can still be named.
Any part can be named by the hash of a payload, so parts go the same way.
"""

import asyncio
import time
from contextlib import suppress
from datetime import datetime

from hedgerow.api.outcomes import Collected
from hedgerow.collect import (
    deletion,
    epochs,
    holds,
    keys,
    ledger,
    logparts,
    mark,
    parts,
    replaced,
    sparing,
    survivors,
)
from hedgerow.collect.archive import move_packs
from hedgerow.collect.ledger import Names
from hedgerow.collect.retries import with_retries
from hedgerow.collect.sweep import Swept, sweep
from hedgerow.collect.tracing import Tracer
from hedgerow.engine.coordination.lease import Lease, has_lapsed
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Fence
from hedgerow.format import records
from hedgerow.format.published import read_op
from hedgerow.format.records import decode, encode
from hedgerow.storage.copies import misses
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import BULK_KEYS, Entry, prefix_end
from hedgerow.storage.reserve import using_reserve
from hedgerow.util.tasks import map_limited

DUE_BRANCHES = 1000
DUE_SECONDS = 86400
"""A full collection starts by itself once this many branches were deleted by force, or one was this long ago."""
UNDECIDED = b"undecided"
"""The value of `keys.FULL` while any condemned pack may be spared. Once some are gone, so may others' parents be."""
_PART = b"part"
"""The value under which a part is condemned."""
_PACKS_A_READ = BULK_KEYS
_REST_RATIO = 20
_USUAL_PACKS_A_BRANCH = 10
_GRACE_SECONDS = 0.5
_GLANCE_SECONDS = 0.02


async def collect_if_due(engine: Engine) -> None:
    """Collect if one was left unfinished. Once the last is long enough ago, also if enough is unheld, if a node
    that missed it is back, or if the backups or the week for which garbage was kept have ended."""
    last, _ = await keys.load(engine.refs, keys.FULL_REPORT, Collected())
    wanted = keys.FULL, keys.UNFREED, keys.WITHHELD, sparing.SPARED
    unfinished, unfreed, withheld, spared = await engine.refs.get(*wanted)
    unheld = await engine.refs.scan(records.UNHELD, prefix_end(records.UNHELD), DUE_BRANCHES)
    old = any(time.time() - decode(e.value, type=datetime).timestamp() > DUE_SECONDS for _, e in unheld)
    rested = abs(time.time() - last.finished) >= _rest_seconds(last)
    is_released = withheld and not await keys.suffixes(engine.refs, keys.HOLD)
    is_released = is_released or (spared and await sparing.has_ended(engine, spared, last.finished))
    is_due = old or is_released or len(unheld) == DUE_BRANCHES or (unfreed and await _all_answer(engine))
    if unfinished or (rested and is_due):
        await collect(engine, last.epoch)


def _rest_seconds(last: Collected) -> float:
    """Much garbage makes a collection long. If the rest grew with that, each would find more than the last."""
    usual_packs = _USUAL_PACKS_A_BRANCH * DUE_BRANCHES
    return _REST_RATIO * last.seconds * usual_packs / max(last.packs, usual_packs)


async def _all_answer(engine: Engine) -> bool:
    before = misses(engine.objects)
    await engine.objects.epochs()
    return misses(engine.objects) == before


async def resume_if_abandoned(engine: Engine) -> None:
    """Take over from a collection that died and left packs condemned, since requests wait for those."""
    if await _any_condemned(engine):
        running, lease = await engine.refs.get(keys.FULL, keys.FULL_LEASE)
        if running:
            await _collect_unless_running(engine, running, lease)


async def collect(engine: Engine, after: int) -> Collected:
    """Finish a full collection that opened an epoch later than `after`, or wait for another's to finish."""
    refs = with_retries(engine).refs
    while True:
        report, running, lease = await refs.get(keys.FULL_REPORT, keys.FULL, keys.FULL_LEASE)
        if report and (done := decode(report.value, type=Collected)).epoch > after:
            return done
        if collected := await _collect_unless_running(engine, running, lease):
            return collected


async def _collect_unless_running(
    plain: Engine, running: Entry | None, lease: Entry | None
) -> Collected | None:
    engine = with_retries(plain)
    if running and lease and not await has_lapsed(engine.refs, keys.FULL_LEASE, lease):
        return None
    stage = running.value if running and await _any_condemned(engine) else UNDECIDED
    guards = {keys.FULL: running.revision if running else 0}
    with suppress(keys.Overtaken):
        taken = await keys.swap(engine.refs, guards, {keys.FULL: stage, keys.FULL_LEASE: b""})
        return await _Collection(plain, {keys.FULL: taken}).run(withdraw=stage == UNDECIDED)
    return None


async def _any_condemned(engine: Engine) -> bool:
    return bool(await engine.refs.scan(records.CONDEMNED, prefix_end(records.CONDEMNED), 1))


class _Collection:
    def __init__(self, engine: Engine, guard: dict[str, int]) -> None:
        self._engine = with_retries(engine)
        self._objects = engine.objects
        self._refs = self._engine.refs
        self._guard = guard
        self._tracer = Tracer(self._engine, engine)
        self._mark = mark.Mark(self._tracer.read)
        self._freed = 0

    async def run(self, withdraw: bool) -> Collected:
        """With `withdraw`, the packs that an earlier collection condemned are spared first, since ours may be slow."""
        async with Lease(self._refs, keys.FULL_LEASE, lambda: self._guard) as alive:
            alive.hold(0)
            if withdraw:
                await self._withdraw()
            with using_reserve():
                return await self._collect()

    async def _withdraw(self) -> None:
        async for page in keys.pages(self._refs, records.CONDEMNED):
            await keys.delete_paced(self._refs, (key for key, _ in page), self._guard)
            await self._enter(UNDECIDED)

    async def _collect(self) -> Collected:
        began = asyncio.get_running_loop().time()
        await holds.release_lapsed(self._refs)
        await keys.swap(self._refs, self._guard, {keys.WITHHELD: None})
        start = await epochs.open_next(self._refs)
        await self._sweep_before(start)
        await move_packs(self._engine, start.epoch)
        oldest_upload = await parts.oldest_upload(self._refs, start.epoch)
        await self._mark.walk(await mark.heads(self._engine))
        await self._condemn(start.epoch)
        await self._condemn_parts(oldest_upload)
        await self._mark_again(start.epoch)
        packs = await self._decide()
        await survivors.record(self._engine, self._mark.packs, start.epoch)
        await sparing.forget_ended(self._engine)
        missed = misses(self._objects)
        segments = await self._delete(start.epoch)
        unfreed = None if misses(self._objects) == missed else b""
        async for page in keys.pages(self._refs, records.UNHELD):
            await keys.write_in_lanes(self._refs, ((k, None) for k, e in page if e.revision < start.revision))
        seconds = asyncio.get_running_loop().time() - began
        (withheld,) = await self._refs.get(keys.WITHHELD)
        report = Collected(self._freed, packs, segments, seconds, time.time(), start.epoch, bool(withheld))
        ending = {keys.FULL: None, keys.FULL_LEASE: None, keys.FULL_REPORT: encode(report)}
        await keys.swap(self._refs, self._guard, ending | {keys.UNFREED: unfreed})
        return report

    async def _sweep_before(self, fence: Fence) -> None:
        """Close and sweep every earlier epoch. On a busy store, quick operations get a moment to finish."""
        log_end = await self._refs.get(records.LOG_END)
        await asyncio.sleep(_GLANCE_SECONDS)
        if await self._refs.get(records.LOG_END) != log_end:
            await asyncio.sleep(_GRACE_SECONDS)
        while not await epochs.close_before(self._refs, fence.epoch):
            pass
        while (await keys.load(self._refs, keys.SWEPT, Swept()))[0].epoch < fence.epoch - 1:
            with suppress(keys.Overtaken):
                self._freed += await sweep(self._engine)

    async def _condemn(self, before: int) -> None:
        """Ledgers list the packs, since a listing of the objects would leave out those on absent nodes."""
        searched = await survivors.epochs_to_search(self._engine, self._mark.packs, before)
        async for published in ledger.read(self._engine, searched):
            unmarked = sorted(published.packs() - self._mark.packs.of(published.epoch))
            await self._condemn_unless_gone(unmarked, b"")

    async def _condemn_parts(self, before: int) -> None:
        unnamed = await parts.unnamed(self._engine, self._mark)
        await self._condemn_unless_gone(sorted(name for name in unnamed if epoch_of(name) < before), _PART)

    async def _condemn_unless_gone(self, names: list[str], kind: bytes) -> None:
        async def condemn(batch: list[str]) -> None:
            gone = await self._engine.read_settled([records.GONE + name for name in batch])
            condemned = (name for name, note in zip(batch, gone, strict=True) if note is None)
            await keys.write_paced(
                self._refs, ((records.CONDEMNED + name, kind) for name in condemned), self._guard
            )

        batches = (names[at : at + _PACKS_A_READ] for at in range(0, len(names), _PACKS_A_READ))
        await map_limited(condemn, batches, keys.LANES)

    async def _mark_again(self, since: int) -> None:
        """Mark from every pack that is too new to be condemned, and from every head that a ref has had since then.

        A head that the scan of the refs misses was moved or deleted meanwhile, which left an op record.
        """
        while True:
            fence = await epochs.open_next(self._refs)
            async with Lease(self._refs) as lease:
                lease.hold(fence.epoch)
                await self._sweep_before(fence)
                heads = await mark.heads(self._engine)
                async for page in keys.pages(self._refs, records.OP):
                    named = (read_op(e.value)[0] for _, e in page if e.revision > fence.revision)
                    heads.update(filter(None, named))
                if (await self._refs.get(*fence.guard()))[0]:
                    break  # The epoch is still open, so none of those records had left for the archive.
        self._tracer.forget()
        await self._mark.walk(heads)
        async for published in ledger.read(self._engine, range(since, fence.epoch)):
            await self._mark.walk(published.packs())

    async def _decide(self) -> int:
        """Spare each condemned pack or part, or record it as gone. Those of a crashed collection are among them."""
        unnamed = await parts.unnamed(self._engine, self._mark)
        await self._enter(b"")
        count, epoch, marked = 0, 0, set[str]()
        async for page in keys.pages(self._refs, records.CONDEMNED):
            gone = []
            for key, entry in page:
                name = key.removeprefix(records.CONDEMNED)
                if epoch_of(name) != epoch:
                    epoch, marked = epoch_of(name), self._mark.packs.of(epoch_of(name))
                if name in unnamed if entry.value == _PART else name not in marked:
                    gone.append((records.GONE + name, b""))
                    count += entry.value != _PART
            await keys.write_in_lanes(self._refs, gone, self._guard)
            await keys.write_in_lanes(self._refs, ((key, None) for key, _ in page), self._guard)
        # Without this, a rival could have spared our condemned packs before we read them.
        await keys.swap(self._refs, self._guard, {keys.FULL_LEASE: b""})
        return count

    async def _enter(self, stage: bytes) -> None:
        """The new revision stops any late write that would condemn or spare a pack."""
        self._guard = {keys.FULL: await keys.swap(self._refs, self._guard, {keys.FULL: stage})}

    async def _delete(self, before: int) -> int:
        """Erase the entries of unmarked segments, and then delete every unmarked object of the swept epochs."""
        engine, kept, dead = self._engine, Names(), []
        unnamed: dict[int, str] = {}
        async for number, segment in logparts.entries(engine, 1):
            if segment and epoch_of(segment.object) < before:
                if self._mark.holds(number, segment):
                    kept.add(segment.object)
                elif segment.producer == records.PART_PRODUCER:
                    unnamed[number] = segment.object
                else:
                    dead.append(number)
        gone = await engine.read_settled([records.GONE + name for name in unnamed.values()])
        for (number, name), note in zip(unnamed.items(), gone, strict=True):
            if note is None:  # A write may name it at any moment.
                kept.add(name)
            else:
                dead.append(number)
        await logparts.erase(engine, sorted(dead))
        await replaced.make_room(engine, self._objects)
        swept, _ = await keys.load(self._refs, keys.SWEPT, Swept())
        async for name in mark.upkeep(engine, swept.epoch):
            kept.add(name)

        async def free(epoch: int) -> int:
            if epoch >= before:
                return await self._delete_unopened(epoch)
            return await deletion.delete_others(engine, epoch, kept.of(epoch) | self._mark.packs.of(epoch))

        self._freed += sum(await map_limited(free, await engine.objects.epochs(), keys.LANES))
        return len(dead)

    async def _delete_unopened(self, epoch: int) -> int:
        """What lies in an epoch that has yet to open was left by a history that an operator gave up."""
        if epoch <= (await epochs.current(self._refs)).epoch:
            return 0
        names = await self._engine.objects.names(epoch)
        is_unopened = epoch > (await epochs.current(self._refs)).epoch
        return await deletion.delete(self._engine, names) if is_unopened else 0
