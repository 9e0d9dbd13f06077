"""Checking a store: every object that the refs reach must be there, whole, in all its copies.

What it cannot read is neither passed nor reported as lost. Unless a proven loss explains it, it raises `Unavailable`.
"""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress

from hedgerow.api.outcomes import Checked, Finding
from hedgerow.collect import deletion, epochs, keys, logparts, lost_parts, mark, parts, sparing, untidy
from hedgerow.collect.counts import Counts, Miscounted
from hedgerow.collect.ledger import Names
from hedgerow.collect.sweep import Swept
from hedgerow.engine import identity
from hedgerow.engine.cells import index_check
from hedgerow.engine.core import Engine
from hedgerow.errors import Unauthorized, Unavailable
from hedgerow.format import pack, records
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.published import commit_in
from hedgerow.format.records import decode, encode
from hedgerow.format.segment import Segment
from hedgerow.storage.copies import NotingLosses, Verdict, verify_copies
from hedgerow.storage.objects import Absent, Lost
from hedgerow.storage.refs import BULK_KEYS

MAX_FINDINGS = 1000
UNRECORDED = "collector/unrecorded/"
"""Each key lists commits whose op records an operator has given up."""
_SEGMENTS_AT_ONCE = 64


async def check(engine: Engine) -> Checked:
    """It changes nothing, except that a wrong index is rebuilt, and a cluster repairs copies and notes losses."""
    collections = await engine.refs.get(keys.FULL, keys.FULL_REPORT)
    objects, checking = engine.objects, _Check(engine)
    noted = await objects.losses() if isinstance(objects, NotingLosses) else set()
    report = await checking.run()
    if report.missing and await engine.refs.get(keys.FULL, keys.FULL_REPORT) != collections:
        raise Unavailable("a full collection ran during the check")
    if isinstance(objects, NotingLosses) and (verdicts := await checking.verdicts(noted)):
        await objects.judge_losses(verdicts)
    return report


async def give_up_lost_records(engine: Engine) -> list[str]:
    """Have no later check report the op records that are gone now. Returns their op ids."""
    lost = await _Check(engine).lost_records()
    commits = sorted(lost)
    for start in range(0, len(commits), BULK_KEYS):
        await engine.refs.commit(
            {}, {UNRECORDED + commits[start]: encode(commits[start : start + BULK_KEYS])}
        )
    return sorted(lost.values())


class _Check:
    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._report = Checked()
        self._mark = mark.Mark(self._read)
        self._kept = Names()
        self._heads: set[str] = set()
        self._upkeep: set[str] = set()
        self._seals: dict[int, bytes] = {}
        self._op_ids: dict[Pointer, str] = {}
        """Those of the commits whose op records have yet to be looked for."""
        self._unrecorded: dict[Pointer, str] = {}
        self._unread: dict[str, Unavailable] = {}
        """The packs at which the walk stopped."""
        self._stops: dict[str, Callable[[], Awaitable[None]]] = {}
        """What else could not be followed to its end, and how to try again."""
        self._lost: set[str] = set()
        """The objects with no good copy."""
        self._gone: set[str] = set()
        """Those of which there is not even a damaged one."""
        self._is_unreadable = False

    @property
    def _is_complete(self) -> bool:
        """Whether all could be followed. If not, what seems orphaned may lie behind the damage."""
        return not (self._unread or self._stops)

    async def run(self) -> Checked:
        engine = self._engine
        closed = (await epochs.oldest_open(engine.refs)).epoch
        await self._follow("the parked refs", self._find_heads)
        await self._mark.walk(self._heads)
        await self._follow("the op records", self._look_for_records)
        await self._follow("the log", self._follow_log)
        await self._follow("the archive", self._find_upkeep)
        upkeep = self._upkeep
        self._kept.update(upkeep)
        riding = await self._riding()
        is_spared = await sparing.spared(engine)
        counts, counted, orphaned = await Counts.load(engine), Names(), []
        with suppress(Miscounted):  # They are made again.
            async for own in counts.objects():
                counted.update(own)
        for epoch in sorted(
            {
                *self._kept.epochs(),
                *self._mark.packs.epochs(),
                *await engine.objects.epochs(),
            }
        ):
            names = self._kept.of(epoch) | self._mark.packs.of(epoch)
            await self._verify(sorted(names), upkeep, riding)
            if epoch < closed and self._is_complete:
                others = set(await engine.objects.names(epoch)) - names - counted.of(epoch)
                self._report.orphaned += (count := sum(not is_spared(name) for name in others))
                orphaned += [epoch] * bool(count)
        await self._explain_stops()
        await self._test_index()
        await self._report_unrecorded()
        if kept := await deletion.why_kept(engine):
            self._report.kept = identity.advice(kept)
        elif not counts.is_new:
            with suppress(Unauthorized, Unavailable):
                await untidy.note(engine.refs, orphaned)
        return self._report

    async def lost_records(self) -> dict[Pointer, str]:
        """The op ids of the commits that `run` would report for lacking their records."""
        await self._mark.walk(await mark.heads(self._engine))
        await self._look_for_records()
        return {it: self._unrecorded[it] for it in await self._still_unrecorded()}

    async def verdicts(self, noted: set[str]) -> dict[str, Verdict]:
        """On the objects with no good copy, and on those that were noted as such before the check began."""
        past = set[str]()
        if self._gone and self._is_complete:
            with suppress(Unavailable):
                past = await lost_parts.Past(self._engine, self._gone).names()
        found: dict[str, Verdict] = dict.fromkeys(noted if self._is_complete else (), "not lost")
        for name in sorted(self._lost, key=lambda it: (it not in noted, it in past, it))[
            : len(noted) + MAX_FINDINGS
        ]:
            found[name] = "only in history" if name in past else "lost"
        return found

    async def _follow(self, what: str, follow: Callable[[], Awaitable[None]]) -> None:
        if what not in self._stops:
            try:
                await follow()
            except Unavailable:
                self._stops[what] = follow

    async def _explain_stops(self) -> None:
        """A stop is a finding only if it repeats, and some object is known to be lost."""
        for name, error in self._unread.items():
            if name not in self._lost:
                raise Unavailable(f"a commit could not be read for a while: {error}")
        for what, follow in self._stops.items():
            try:
                await follow()
            except Unavailable as error:
                if not (self._lost or isinstance(error, Lost)):
                    raise
                self._lose(what, str(error))
            else:
                raise Unavailable(f"{what} could not be read for a while")

    async def _test_index(self) -> None:
        """Segments that are lost or damaged have been reported, and no index can get past them.

        An index may lack a part, which was lost when it came by.
        """
        if self._report.missing or self._is_unreadable:
            return
        copies = dict(self._engine.index.copies())
        batch: dict[int, Segment] = {}

        async def test() -> None:
            for name, number in (await index_check.mend(self._engine, copies, batch)).items():
                del copies[name]
                self._report.damaged += 1
                self._note(Finding("damaged", name, f"it was wrong about segment {number}, and is rebuilt"))
            batch.clear()

        async for number, segment in logparts.entries(self._engine, 1):
            if (
                segment
                and segment.producer != records.PART_PRODUCER
                and self._mark.holds(number, segment)
                and copies
            ):
                batch[number] = segment
                if len(batch) == _SEGMENTS_AT_ONCE:
                    await test()
        if batch:
            await test()

    async def _riding(self) -> set[str]:
        """Any other pack that has been marked is an object by now."""
        epochs = range(max(self._mark.packs.epochs(), default=0) + 1)
        return set(await self._engine.commits.packs.riding(epochs)) - self._unread.keys()

    async def _find_heads(self) -> None:
        self._heads = await mark.heads(self._engine)

    async def _read(self, name: str) -> list[StoredCommit]:
        try:
            commits = await mark.read_commits(self._engine, name)
        except Unavailable as error:
            if not isinstance(error, Lost) and not await mark.is_lost(self._engine, name):
                raise
            self._unread[name] = error  # `_verify` reports it.
            return []
        for position, commit in enumerate(commits):
            self._seals.update(zip(commit.segments, commit.seals, strict=False))  # Format 1 has none.
            self._op_ids[pack.pointer(name, position)] = commit.op_id
        if len(self._op_ids) >= BULK_KEYS:
            await self._follow("the op records", self._look_for_records)
        return commits

    async def _look_for_records(self) -> None:
        waiting, self._op_ids = self._op_ids, {}
        try:
            self._unrecorded.update({it: waiting[it] for it in await self._misrecorded(waiting)})
        except Unavailable:
            self._op_ids |= waiting
            raise

    async def _misrecorded(self, op_ids: Mapping[Pointer, str]) -> dict[Pointer, bytes | None]:
        """The commits that their op ids' records do not name, with those records."""
        found = await self._engine.read_settled([records.OP + op_id for op_id in op_ids.values()])
        return {it: record for it, record in zip(op_ids, found, strict=True) if commit_in(record) != it}

    async def _still_unrecorded(self) -> dict[Pointer, bytes | None]:
        """They are looked for again, since the index may have been wrong."""
        async for page in keys.pages(self._engine.refs, UNRECORDED):
            for _, entry in page:
                for given_up in decode(entry.value, type=list[Pointer]):
                    self._unrecorded.pop(given_up, None)
        return await self._misrecorded(self._unrecorded)

    async def _report_unrecorded(self) -> None:
        for commit_id, record in (await self._still_unrecorded()).items():
            fate = "it was run again" if record else "a resubmission would run it again"
            what = f"the op id {self._unrecorded[commit_id]!r}"
            self._lose(what, f"the record that it made commit {commit_id} is gone, so {fate}")
            self._report.unrecorded += 1

    async def _follow_log(self) -> None:
        await parts.unnamed(self._engine, self._mark)
        async for number, segment in logparts.entries(self._engine, 1):
            if segment and self._mark.holds(number, segment):
                self._kept.add(segment.object)
                if self._seals.pop(number, None) not in (None, segment.seal()):
                    self._is_unreadable = True
                    self._report.damaged += 1
                    self._note(Finding("damaged", f"segment {number}", "its commit vouches for another"))
            elif self._mark.wrote(number):
                self._lose(f"segment {number}", "its entry in the log is erased")

    async def _find_upkeep(self) -> None:
        swept, _ = await keys.load(self._engine.refs, keys.SWEPT, Swept())
        self._upkeep = set()
        async for name in mark.upkeep(self._engine, swept.epoch):
            self._upkeep.add(name)

    async def _verify(self, names: Sequence[str], upkeep: set[str], riding: set[str]) -> None:
        """The packs that ride in the refs were hashed when they were read."""
        found = await verify_copies(self._engine.objects, [name for name in names if name not in riding])
        self._report.objects += len(riding.intersection(names))
        if self._is_complete and any(not found[name].is_readable for name in upkeep.intersection(names)):
            await self._follow("the archive", self._find_upkeep)
            replaced = upkeep - self._upkeep if self._is_complete else set()
            found = {name: copies for name, copies in found.items() if name not in replaced}
        self._report.objects += len(found)
        for name, copies in found.items():
            if not copies.is_readable:
                self._lost.add(name)
            if not (copies.is_readable or copies.damaged):
                if copies.unreachable:
                    await self._prove_absent(name)
                self._gone.add(name)
                self._lose(name, copies.describe())
            elif copies.damaged:
                self._is_unreadable |= not copies.is_readable
                self._report.damaged += 1
                self._note(Finding("damaged", name, copies.describe()))
            elif copies.missing or copies.unreachable:
                self._report.short_of_copies += 1

    async def _prove_absent(self, name: str) -> None:
        """Enough of the others may vouch that those who do not answer have no copy either."""
        with suppress(Absent):
            await self._engine.objects.get(name)
            raise Unavailable(f"object {name} could not be read for a while")

    def _lose(self, what: str, detail: str) -> None:
        self._report.missing += 1
        self._note(Finding("missing", what, detail))

    def _note(self, finding: Finding) -> None:
        if len(self._report.findings) < MAX_FINDINGS:
            self._report.findings.append(finding)
