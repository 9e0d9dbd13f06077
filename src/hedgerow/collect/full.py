"""Full collection: it frees the commits that no ref reaches, and garbage of any age.

Any published commit can be pinned by its id, so one that the `tally` finds unheld is first *condemned*, which stops
that. Once the operations that began earlier are fenced off, a second look spares whatever is held by all that can
still be named. Any part can be named by the hash of a payload, so parts go the same way.
"""

import asyncio
import logging
import math
import random
from contextlib import suppress
from dataclasses import replace
from datetime import datetime
from typing import Any

from hedgerow.api.outcomes import Collected
from hedgerow.collect import compaction, deletion, epochs, keys, logparts, mark, retention, sparing
from hedgerow.collect.archive import move_packs
from hedgerow.collect.epochs import Ledger
from hedgerow.collect.mark import gone
from hedgerow.collect.names import Names
from hedgerow.collect.sweep import Swept, delete_retired, sweep
from hedgerow.collect.tally import Counts, Garbage, Miscounted, Tally
from hedgerow.collect.tracing import Tracer
from hedgerow.engine.coordination.lease import Lease, has_lapsed
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Fence
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.published import read_op
from hedgerow.format.records import decode, encode
from hedgerow.storage.copies import misses
from hedgerow.storage.objects import Lost, epoch_of
from hedgerow.storage.refs import BULK_KEYS, Entry, prefix_end
from hedgerow.storage.reserve import using_reserve
from hedgerow.util.tasks import abandon, map_limited, retry, spawn

logger = logging.getLogger(__name__)
DUE_BRANCHES = 1000
DUE_SECONDS = 86400
"""A full collection starts by itself once this many branches were deleted by force, or one was this long ago."""
UNDECIDED = b"undecided"
"""The value of `keys.FULL` while any condemned pack may be spared. Once some are gone, so may others' parents be."""
_PART = b"part"
"""The value under which a part is condemned."""
_PACKS_A_READ = BULK_KEYS
_PACKS_A_TURN = 500_000
"""More garbage than this is freed in several turns, so that it fits in memory."""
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
    now = (await engine.now()).timestamp()
    old = any(now - decode(e.value, type=datetime).timestamp() > DUE_SECONDS for _, e in unheld)
    rested = abs(now - last.finished) >= _rest_seconds(last)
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
    if running and lease and not await _has_died(engine, lease):
        return None
    await engine.verify_refs()
    stage = running.value if running and await _any_condemned(engine) else UNDECIDED
    guards = {keys.FULL: running.revision if running else 0}
    with suppress(keys.Overtaken):
        taken = await keys.swap(engine.refs, guards, {keys.FULL: stage, keys.FULL_LEASE: b""})
        return await _Collection(plain, {keys.FULL: taken}).run(withdraw=stage == UNDECIDED)
    return None


async def _has_died(engine: Engine, lease: Entry) -> bool:
    """Whether a collection's lease lapses. Its process's other leases are watched meanwhile, and not afterwards."""
    others = spawn(epochs.oldest_leased(engine.refs, (await epochs.current(engine.refs)).epoch + 1))
    try:
        if has_died := await has_lapsed(engine.refs, keys.FULL_LEASE, lease):
            await others
        return has_died
    finally:
        abandon([others])


async def _any_condemned(engine: Engine) -> bool:
    return bool(await engine.refs.scan(records.CONDEMNED, prefix_end(records.CONDEMNED), 1))


class _Collection:
    def __init__(self, engine: Engine, guard: dict[str, int]) -> None:
        self._engine = with_retries(engine)
        self._objects = engine.objects
        self._refs = self._engine.refs
        self._guard = guard
        self._tracer = Tracer(self._engine, engine)
        self._freed = self._packs = self._segments = 0

    async def run(self, withdraw: bool) -> Collected:
        """With `withdraw`, the packs that an earlier collection condemned are spared first, since ours may be slow."""
        async with Lease(self._refs, keys.FULL_LEASE, lambda: self._guard) as alive:
            alive.hold(0)
            if withdraw:
                await self._withdraw()
            counts = await Counts.load(self._engine)
            try:
                with using_reserve():
                    return await self._collect(counts)
            except Miscounted as error:
                await keys.swap(self._refs, self._guard, {keys.COUNTS: None})
                logger.warning("the full collection starts again, and reads all history: %s", error)
                raise (Unavailable(str(error)) if counts.is_new else keys.Overtaken) from error

    async def _withdraw(self) -> None:
        async for page in keys.pages(self._refs, records.CONDEMNED):
            await keys.delete_paced(self._refs, (key for key, _ in page), self._guard)
            await self._enter(UNDECIDED)

    async def _collect(self, counts: Counts) -> Collected:
        began = asyncio.get_running_loop().time()
        await retention.release_lapsed_holds(self._refs)
        await keys.swap(self._refs, self._guard, {keys.WITHHELD: None})
        last, _ = await keys.load(self._refs, keys.FULL_REPORT, Collected())
        missed, start = misses(self._objects), await epochs.open_next(self._refs)
        tally = Tally(self._engine, self._tracer, counts, lambda: self._guard)
        await tally.doubt_old_epochs(start.epoch)
        while not await self._free(tally, start):
            await self._enter(UNDECIDED)
            start = await epochs.open_next(self._refs)
        await (tidier := Tidier(self._engine, tally)).run(range(max(1, last.epoch), start.epoch))
        unfreed = b"" if misses(self._objects) != missed or tidier.has_left_doubts else None
        async for page in keys.pages(self._refs, records.UNHELD):
            await keys.write_in_lanes(self._refs, ((k, None) for k, e in page if e.revision < start.revision))
        seconds = asyncio.get_running_loop().time() - began
        (withheld,) = await self._refs.get(keys.WITHHELD)
        freed = self._freed + tidier.freed, self._packs, self._segments
        spared = await sparing.count_garbage(self._engine)
        report = Collected(
            *freed, seconds, (await self._engine.now()).timestamp(), start.epoch, bool(withheld), spared
        )
        ending = {keys.FULL: None, keys.FULL_LEASE: None, keys.FULL_REPORT: encode(report)}
        await keys.swap(self._refs, self._guard, ending | {keys.UNFREED: unfreed})
        return report

    async def _free(self, tally: Tally, start: Fence) -> bool:
        """Free garbage from before this epoch. Returns whether that was all."""
        await self._sweep_before(start)
        await move_packs(self._engine, start.epoch)
        is_all = await self._condemn(tally, start.epoch)
        garbage = await self._look_again(tally, start.epoch)
        await self._decide(garbage)
        await sparing.forget_ended(self._engine)
        names = sorted({*garbage.packs, *garbage.segments.values()})
        async with deletion.noting_untidy(self._refs, names):
            await compaction.drop_rows(self._engine, garbage.segments)
            await tally.release(garbage)
            await logparts.erase_and_count(self._engine, sorted(garbage.segments))
            await retention.make_room(self._engine, self._objects)
            self._freed += await deletion.delete(self._engine, names)
        self._freed += await delete_retired(self._engine, start.epoch)
        self._segments += len(garbage.segments)
        return is_all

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

    async def _condemn(self, tally: Tally, before: int) -> bool:
        """Returns whether it came to the end of the garbage."""
        oldest_upload = await retention.oldest_upload(self._refs, before)

        async def old(names: list[str], are_parts: bool) -> list[str]:
            return [name for name in names if epoch_of(name) < (oldest_upload if are_parts else before)]

        heads = await mark.heads(self._engine)
        await tally.count(before, heads)
        self._tracer.forget()
        garbage = await tally.garbage(heads, before, old, _PACKS_A_TURN)
        await self._condemn_unless_gone(sorted(garbage.packs), b"")
        await self._condemn_unless_gone(sorted(garbage.parts), _PART)
        return len(garbage.packs) < _PACKS_A_TURN

    async def _condemn_unless_gone(self, names: list[str], kind: bytes) -> None:
        async def condemn(batch: list[str]) -> None:
            ended = await gone(self._engine, batch)
            condemned = ((records.CONDEMNED + name, kind) for name in batch if name not in ended)
            await keys.write_paced(self._refs, condemned, self._guard)

        batches = (names[at : at + _PACKS_A_READ] for at in range(0, len(names), _PACKS_A_READ))
        await map_limited(condemn, batches, keys.LANES)

    async def _look_again(self, tally: Tally, before: int) -> Garbage:
        """Only what is condemned or gone may go. So every other pack holds what it links to, as the refs do."""

        async def doomed(names: list[str], _: bool) -> set[str]:
            others = [name for name in names if name not in condemned and epoch_of(name) < before]
            return condemned.intersection(names) | await gone(self._engine, others)

        condemned = set(await keys.suffixes(self._refs, records.CONDEMNED))
        fence, heads = await self._fence_off()
        await tally.count(fence.epoch, heads)
        self._tracer.forget()
        return await tally.garbage(heads, before, doomed, math.inf)

    async def _fence_off(self) -> tuple[Fence, set[str]]:
        """Close all epochs but a new one. Returns that, and every head that a ref has had since it opened.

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
                    return fence, heads  # The epoch is still open, so none of those records was archived.

    async def _decide(self, garbage: Garbage) -> None:
        """Spare each condemned pack or part, or record it as gone. Those of a crashed collection are among them."""
        await self._enter(b"")
        async for page in keys.pages(self._refs, records.CONDEMNED):
            names = [key.removeprefix(records.CONDEMNED) for key, _ in page]
            ended = [name for name in names if name in garbage.packs or name in garbage.parts]
            self._packs += len(garbage.packs.intersection(ended))
            await keys.write_in_lanes(self._refs, ((records.GONE + name, b"") for name in ended), self._guard)
            await keys.write_in_lanes(self._refs, ((key, None) for key, _ in page), self._guard)
        # Without this, a rival could have spared our condemned packs before we read them.
        await keys.swap(self._refs, self._guard, {keys.FULL_LEASE: b""})

    async def _enter(self, stage: bytes) -> None:
        """The new revision stops any late write that would condemn or spare a pack."""
        self._guard = {keys.FULL: await keys.swap(self._refs, self._guard, {keys.FULL: stage})}


# ------------------------------------------------------------------------------------------------------------
# An engine whose calls outlast a failover, so that one lost call does not undo an hour of marking.

_PAUSES_SECONDS = (0.05, 0.2, 0.5, 1, 2, 4)


def with_retries(engine: Engine) -> Engine:
    """A repeated commit may be applied twice, or report a failed guard because the first try was applied."""
    parts: dict[str, Any] = {
        part: _Retrying(getattr(engine, part)) for part in ("refs", "objects", "log", "index", "segments")
    }
    return replace(engine, **parts)


class _Retrying:
    def __init__(self, target: Any) -> None:
        self._target = target

    def misses(self) -> int:
        return misses(self._target)

    def __getattr__(self, name: str) -> Any:
        method = getattr(self._target, name)
        return lambda *args: retry(lambda: method(*args), _PAUSES_SECONDS, Unavailable, but=(Lost,))


# ------------------------------------------------------------------------------------------------------------
# The end of a full collection: deleting the garbage that only a listing shows.

_EPOCHS_AT_ONCE = 64
DOUBTED_ENTRIES = 1_000_000
"""Of the epochs that are only in doubt, a collection lists the newest, with about this many entries of the log."""
PATROLLED_ENTRIES = 1000
_NEW_A_PATROLLED = 8
_ENTRIES_A_LISTING = 16
"""A collection patrols old epochs with about that many entries of the log, or with a share of the new ones."""


class Tidier:
    def __init__(self, engine: Engine, tally: Tally) -> None:
        self.freed = 0
        self.has_left_doubts = False
        self._engine = engine
        self._tally = tally
        self._upkeep = Names()
        self._noted: set[int] = set()

    async def run(self, new: range) -> None:
        """Search the epochs since the last collection for strays, and the untidy ones for all that nothing names."""
        engine, missed = self._engine, misses(self._engine.objects)
        notes = await keys.suffixes(engine.refs, keys.UNTIDY)
        listed = {name: decode(entry.value, type=list[int]) for name, entry in notes.items()}
        listed = await self._affordable(listed)
        self.has_left_doubts = len(listed) < len(notes)
        self._noted = {epoch for each in listed.values() for epoch in each if epoch < new.stop}
        stored = await engine.objects.epochs()
        await self._patrol([epoch for epoch in stored if 0 < epoch < new.start], new)
        if not self._noted.isdisjoint(stored):
            await self._find_upkeep()
        due = [epoch for epoch in stored if epoch in new or epoch in self._noted]
        for at in range(0, len(due), _EPOCHS_AT_ONCE):
            swept = [epoch for epoch in due[at : at + _EPOCHS_AT_ONCE] if epoch]
            await map_limited(
                self._tidy, [each async for each in epochs.read_ledgers(engine, swept)], keys.LANES
            )
        for epoch in (epoch for epoch in stored if not 0 < epoch < new.stop):
            await self._delete_unopened(epoch)
        if misses(engine.objects) != missed:
            return await deletion.note_untidy(engine.refs, new)
        done = ({keys.UNTIDY + name: notes[name].revision} for name in listed if listed[name][-1] < new.stop)
        await map_limited(lambda guard: engine.refs.commit(guard, dict.fromkeys(guard)), done, keys.LANES)

    async def _affordable(self, notes: dict[str, list[int]]) -> dict[str, list[int]]:
        chosen = {name: epochs for name, epochs in notes.items() if not name.endswith(deletion.DOUBT)}
        left = DOUBTED_ENTRIES
        for name in sorted(notes.keys() - chosen.keys(), key=notes.__getitem__, reverse=True):
            if left > 0:
                chosen[name] = notes[name]
                left -= await self._cost(notes[name])
        return chosen

    async def _cost(self, epochs: list[int]) -> int:
        return _ENTRIES_A_LISTING * len(epochs) + sum(map(len, await self._tally.spans(epochs)))

    async def _patrol(self, old: list[int], new: range) -> None:
        """Take some old epochs for untidy, since a late put or an old disk brings garbage back with no note.

        One that is too large for what is left is taken by lot, so that the mean cost holds.
        """
        left = max(PATROLLED_ENTRIES, sum(map(len, await self._tally.spans(new))) // _NEW_A_PATROLLED)
        start = random.randrange(len(old)) if old else 0
        for epoch in old[start:] + old[:start]:
            cost = await self._cost([epoch])
            if random.randrange(cost) >= left:
                return
            self._noted.add(epoch)
            left -= cost

    async def _find_upkeep(self) -> None:
        async for name in mark.upkeep(self._engine, 0, lambda epochs: not self._noted.isdisjoint(epochs)):
            if epoch_of(name) in self._noted:
                self._upkeep.add(name)
        async for names in self._tally.counts.objects():
            self._upkeep.update(name for name in names if epoch_of(name) in self._noted)

    async def _tidy(self, published: Ledger) -> None:
        engine, epoch = self._engine, published.epoch
        left = set(await engine.objects.names(epoch))
        if epoch in self._noted:
            packs = left & published.packs()
            left -= (packs - await gone(engine, packs)) | self._upkeep.of(epoch)
            for span in await self._tally.spans([epoch]):
                left -= {it.object async for _, it in logparts.entries(engine, span.start, span[-1]) if it}
        else:
            left -= published.names()
        freed = await deletion.delete(engine, sorted(left - await self._tally.knows(sorted(left))))
        self.freed += freed

    async def _delete_unopened(self, epoch: int) -> None:
        """What lies in an epoch that has never opened was left by a history that an operator gave up."""

        async def is_unopened() -> bool:
            return not 0 < epoch <= (await epochs.current(self._engine.refs)).epoch

        if await is_unopened() and (names := await self._engine.objects.names(epoch)) and await is_unopened():
            self.freed += await deletion.delete(self._engine, names)
