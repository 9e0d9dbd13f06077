"""Checking a store: every object that the refs reach must be there, whole, in all its copies."""

from collections.abc import Sequence
from contextlib import suppress

from hedgerow.api.outcomes import Checked, Finding
from hedgerow.collect import deletion, epochs, keys, logparts, mark, parts, sparing
from hedgerow.collect.ledger import Names
from hedgerow.collect.sweep import Swept
from hedgerow.engine import identity
from hedgerow.engine.cells import index_check
from hedgerow.engine.core import Engine
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.format import records
from hedgerow.format.pack import StoredCommit
from hedgerow.format.segment import Segment
from hedgerow.storage.copies import Copies, verify_copies
from hedgerow.storage.objects import Absent, Damaged, epoch_of

MAX_FINDINGS = 1000
_SEGMENTS_AT_ONCE = 64


async def check(engine: Engine) -> Checked:
    """It changes nothing, except that a wrong index is rebuilt, a cluster repairs damaged copies, and writes stop
    counting on a part that is lost."""
    collections = await engine.refs.get(keys.FULL, keys.FULL_REPORT)
    report = await _Check(engine).run()
    if report.missing and await engine.refs.get(keys.FULL, keys.FULL_REPORT) != collections:
        raise Unavailable("a full collection ran during the check")
    return report


class _Check:
    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._report = Checked()
        self._mark = mark.Mark(self._read)
        self._kept = Names()
        self._parts = Names()
        self._seals: dict[int, bytes] = {}
        self._unread: set[str] = set()
        self._is_unreadable = False
        self._is_complete = True
        """Whether all could be followed. If not, what seems orphaned may lie behind the damage."""

    async def run(self) -> Checked:
        engine = self._engine
        closed = (await epochs.oldest_open(engine.refs)).epoch
        await self._mark.walk(await self._heads())
        await self._follow_log()
        upkeep = await self._upkeep()
        self._kept.update(upkeep)
        riding = await self._riding()
        spared = await sparing.spared(engine)
        for epoch in sorted(
            {
                *self._kept.epochs(),
                *self._parts.epochs(),
                *self._mark.packs.epochs(),
                *await engine.objects.epochs(),
            }
        ):
            names = self._kept.of(epoch) | self._parts.of(epoch) | self._mark.packs.of(epoch)
            await self._verify(sorted(names), upkeep, riding)
            if epoch < closed and self._is_complete:
                self._report.orphaned += len(set(await engine.objects.names(epoch)) - names - spared)
        await self._test_index()
        if kept := await deletion.why_kept(engine):
            self._report.kept = identity.advice(kept)
        return self._report

    async def _test_index(self) -> None:
        """Segments that are lost or damaged have been reported, and no index can get past them."""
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
            if segment and self._mark.holds(number, segment) and copies:
                batch[number] = segment
                if len(batch) == _SEGMENTS_AT_ONCE:
                    await test()
        if batch:
            await test()

    async def _riding(self) -> set[str]:
        """Any other pack that has been marked is an object by now."""
        epochs = range(max(self._mark.packs.epochs(), default=0) + 1)
        return set(await self._engine.commits.packs.riding(epochs)) - self._unread

    async def _heads(self) -> set[str]:
        try:
            return await mark.heads(self._engine)
        except (Absent, Damaged) as error:
            self._is_complete = False
            self._lose("the parked refs", str(error))
            return set()

    async def _read(self, name: str) -> list[StoredCommit]:
        try:
            commits = await mark.read_commits(self._engine, name)
        except Unavailable:
            if (await verify_copies(self._engine.objects, [name]))[name].good:
                raise
            self._is_complete = False
            self._unread.add(name)  # `_verify` reports it.
            return []
        for commit in commits:
            self._seals.update(zip(commit.segments, commit.seals, strict=False))  # Format 1 has none.
        return commits

    async def _follow_log(self) -> None:
        try:
            await parts.unnamed(self._engine, self._mark)
            async for number, segment in logparts.entries(self._engine, 1):
                if segment and self._mark.holds(number, segment):
                    (self._parts if segment.producer == records.PART_PRODUCER else self._kept).add(
                        segment.object
                    )
                    if self._seals.pop(number, None) not in (None, segment.seal()):
                        self._is_unreadable = True
                        self._report.damaged += 1
                        self._note(Finding("damaged", f"segment {number}", "its commit vouches for another"))
                elif self._mark.wrote(number):
                    self._lose(f"segment {number}", "its entry in the log is erased")
        except Unavailable as error:
            self._is_complete = False
            self._lose("the log", str(error))

    async def _upkeep(self) -> set[str]:
        swept, _ = await keys.load(self._engine.refs, keys.SWEPT, Swept())
        names = set()
        try:
            async for name in mark.upkeep(self._engine, swept.epoch):
                names.add(name)
        except Unavailable as error:
            self._is_complete = False
            self._lose("the archive", str(error))
        return names

    async def _verify(self, names: Sequence[str], upkeep: set[str], riding: set[str]) -> None:
        """The packs that ride in the refs were hashed when they were read."""
        found = await verify_copies(self._engine.objects, [name for name in names if name not in riding])
        self._report.objects += len(riding.intersection(names))
        if self._is_complete and any(not found[name].good for name in upkeep.intersection(names)):
            replaced = upkeep - await self._upkeep()
            found = {name: copies for name, copies in found.items() if name not in replaced}
        self._report.objects += len(found)
        for name, copies in found.items():
            if not (copies.good or copies.unreachable) and name in self._parts.of(epoch_of(name)):
                with suppress(HedgerowError):  # The store may be read-only.
                    await self._engine.refs.commit({}, {records.UNFIT + name: b""})
            if not (copies.good or copies.damaged):
                self._lose(name, _describe(copies))
            elif copies.damaged:
                self._is_unreadable |= not copies.good
                self._report.damaged += 1
                self._note(Finding("damaged", name, _describe(copies)))
            elif copies.missing or copies.unreachable:
                self._report.short_of_copies += 1

    def _lose(self, what: str, detail: str) -> None:
        self._report.missing += 1
        self._note(Finding("missing", what, detail))

    def _note(self, finding: Finding) -> None:
        if len(self._report.findings) < MAX_FINDINGS:
            self._report.findings.append(finding)


def _describe(copies: Copies) -> str:
    conditions = ((field, getattr(copies, field)) for field in copies.__struct_fields__)
    return "; ".join(f"{condition} on {', '.join(nodes)}" for condition, nodes in conditions if nodes)
