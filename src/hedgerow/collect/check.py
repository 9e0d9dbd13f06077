"""Checking a store: every object that the refs reach must be there, whole, in all its copies.

It goes back through the epochs, a few at a time, since what a commit links to is nearly always no newer. So it holds
only those, and the links into earlier ones.

What it cannot read is neither passed nor reported as lost. Unless a proven loss explains it, it raises `Unavailable`.
"""

import asyncio
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import closing, suppress
from functools import partial
from itertools import filterfalse
from typing import NamedTuple

from msgspec.structs import replace

from hedgerow.api.outcomes import Checked, Finding
from hedgerow.collect import compaction, deletion, epochs, inspection, keys, logparts, losses, mark, sparing
from hedgerow.collect.inspection import Inspector, InspectPacks, Progress, SoundPack, Unrecorded
from hedgerow.collect.mark import gone
from hedgerow.collect.names import Names
from hedgerow.collect.sweep import Swept
from hedgerow.collect.tally import Counts, Miscounted
from hedgerow.engine import identity
from hedgerow.engine.cells import index_check
from hedgerow.engine.core import Engine
from hedgerow.errors import Unauthorized, Unavailable
from hedgerow.format import pack, records
from hedgerow.format.pack import Outline, Pointer
from hedgerow.format.published import names_from
from hedgerow.format.segment import Segment
from hedgerow.storage.copies import Auditing, Copies, Mending, NotingLosses, Verdict, verify_copies
from hedgerow.storage.objects import Absent, Lost, epoch_of, hash_of
from hedgerow.util.tasks import abandon, finish, map_limited, spawn

MAX_FINDINGS = 1000
_PACKS_A_STEP = 20_000
_EPOCHS_A_STEP = 1000
_EPOCHS_AT_ONCE = 4


async def check(engine: Engine) -> Checked:
    """It changes nothing, but has damaged copies, a wrong index and lost compacted rows made again."""
    await engine.verify_refs()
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
    return await (await _Check(engine).unrecorded()).give_up()


class _Step(NamedTuple):
    """Some epochs whose packs have been followed."""

    epochs: range
    held: dict[int, set[str]]
    """What the commits need, by epoch. A part may be of a later one."""
    inline: set[str]
    segments: dict[int, Segment]
    left: Progress
    """With the links into earlier epochs."""


class _Verified(NamedTuple):
    """What is stored of one epoch."""

    held: set[str]
    upkeep: set[str]
    """As it was known before the objects were verified."""
    found: dict[str, Copies]
    """Of those that are held, and are not inline."""
    listed: list[str]
    unreached: dict[str, Copies]


class _Check:
    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._report = Checked()
        self._heads = Names()
        self._waiting: defaultdict[int, set[str]] = defaultdict(set)
        self._packs: defaultdict[int, set[str]] = defaultdict(set)
        """By epoch, those to be read, and those that were and are to be verified, with the segments of sound ones."""
        self._segments: defaultdict[int, dict[int, Segment]] = defaultdict(dict)
        """By epoch, those that have yet to be verified."""
        self._upkeep, self._counts = Names(), Names()
        self._retired = Names()
        """The next rounds delete these, so they are no orphans."""
        self._swept = 0
        self._earlier = Progress()
        """What an interrupted check has done."""
        self._closed = 0
        self._done: list[int] = []
        """The totals of the epochs before that one, which was the oldest that was open."""
        self._orphans: dict[int, bytes] = {}
        """Their hashes, by epoch. An older commit may yet name a part."""
        self._unrecorded = Unrecorded(engine)
        self._indexes = dict(engine.index.copies())
        self._rebuilt: list[str] = []
        self._inspector: Inspector | None = None
        self._index_failure: Unavailable | None = None
        self._unread: dict[str, Unavailable] = {}
        """The packs at which the walk stopped."""
        self._stops: dict[str, Callable[[], Awaitable[None]]] = {}
        """What else could not be followed to its end, and how to try again."""
        self._lost: set[str] = set()
        """The objects with no good copy."""
        self._gone: set[str] = set()
        """Those of which there is not even a damaged one."""
        self._unproved: set[str] = set()
        """Those that a machine which is away may bring back."""
        self._remains: set[str] = set()
        """The objects with no good copy that no ref was seen to reach."""
        self._is_unreadable = False

    @property
    def _is_complete(self) -> bool:
        """Whether all could be followed. If not, what seems orphaned may lie behind the damage."""
        return not (self._unread or self._stops)

    async def run(self) -> Checked:
        engine, report = self._engine, self._report
        self._closed = (await epochs.oldest_open(engine.refs)).epoch
        await self._follow("the parked refs", self._find_heads)
        await self._follow("the log", self._find_archive)
        await self._follow("the archive", self._find_upkeep)
        counts = await Counts.load(engine)
        are_counts_lost = True
        with suppress(Miscounted):  # They are made again.
            async for names in counts.objects():
                self._counts.update(names)
            are_counts_lost = False
        await self._resume()
        self._inspector = Inspector(engine, self._swept, self._is_due, self._inspection)
        with closing(self._inspector):
            await self._go_back(set(await engine.objects.epochs()))
        await self._conclude()
        if not (report.kept or counts.is_new):
            with suppress(Unauthorized, Unavailable):
                await deletion.note_untidy(engine.refs, [*self._orphans, *map(epoch_of, self._remains)])
        if self._remains and self._is_complete and not (report.kept or self._lost):
            with suppress(Unauthorized, Unavailable):
                await self._call_for_a_collection(are_counts_lost)
        if self._lost:
            with suppress(Unauthorized, Unavailable):
                await compaction.drop_objects(engine, self._lost.__contains__)
        await inspection.save_progress(engine.refs, None)
        return report

    async def unrecorded(self) -> Unrecorded:
        """The commits that `run` would report for lacking their records."""
        await self._find_heads()
        stop = (await epochs.current(self._engine.refs)).epoch + 1
        while stop or self._waiting:
            stop, commits = await self._walk(stop)
            await self._unrecorded.look_for({it: commit.op_id for it, commit in commits.items()})
            self._packs.clear()
        return self._unrecorded

    async def verdicts(self, noted: set[str]) -> dict[str, Verdict]:
        """On the objects with no good copy, and on those that were noted as such before the check began."""
        past = set[str]()
        if self._gone and self._is_complete:
            with suppress(Unavailable):
                past = await losses.Past(self._engine, self._gone).names()
        is_whole = self._is_complete and not self._report.resumed
        found: dict[str, Verdict] = dict.fromkeys(noted if is_whole else (), "not lost")
        for name in sorted(self._lost, key=lambda it: (it not in noted, it in past, it))[
            : len(noted) + MAX_FINDINGS
        ]:
            found[name] = "only in history" if name in past else "lost"
        return {name: verdict for name, verdict in found.items() if name not in self._unproved}

    async def _go_back(self, stored: set[int]) -> None:
        """The holders verify one step's objects while this process reads the next one's packs."""
        reading = spawn(self._read_step((await epochs.current(self._engine.refs)).epoch + 1))
        is_last, saved_at = False, time.monotonic()
        try:
            while not is_last:
                first = (step := await reading).epochs.start
                if not (is_last := not first):
                    reading = spawn(self._read_step(first))
                await self._verify_step(step, stored)
                is_further = 0 < first < (self._earlier.first or self._closed)
                if is_further and time.monotonic() - saved_at >= inspection.SAVE_SECONDS:
                    await self._save(step.left)
                    saved_at = time.monotonic()
        finally:
            abandon([reading])

    async def _verify_step(self, step: _Step, stored: set[int]) -> None:
        """The holders verify a few epochs at once. They are judged in order."""
        is_spared, objects = await sparing.spared(self._engine), self._engine.objects
        own = (epoch for epoch in step.epochs if epoch in stored or self._upkeep.hashes(epoch))
        due = set(filter(self._is_due, own))
        order, ahead = sorted({*due, *step.held}), deque[asyncio.Task[_Verified]]()

        async def look(epoch: int) -> _Verified:
            upkeep = self._upkeep.of(epoch)
            held = step.held.get(epoch, set()) | (upkeep if epoch in due else set())
            known = (
                await objects.verify_epoch(epoch) if epoch in due and isinstance(objects, Auditing) else {}
            )

            async def verify(names: set[str]) -> dict[str, Copies]:
                found = {name: known[name] for name in names.intersection(known)}
                return found | await verify_copies(objects, sorted(names.difference(known)))

            found = await verify(held - step.inline)
            listed = await objects.names(epoch) if epoch in due else []
            unreached = set(listed) - held if isinstance(objects, Mending) else set()
            return _Verified(held, upkeep, found, listed, await verify(unreached))

        try:
            for at, epoch in enumerate(order):
                ahead.extend(spawn(look(it)) for it in order[at + len(ahead) : at + _EPOCHS_AT_ONCE])
                await self._judge_epoch(epoch, await ahead.popleft(), is_spared)
        finally:
            abandon(ahead)
        await self._test_index(step.segments)

    async def _judge_epoch(self, epoch: int, verified: _Verified, is_spared: Callable[[str], bool]) -> None:
        before, held, listed = self._totals(), verified.held, verified.listed
        await self._judge_held(epoch, verified)
        self._judge_unreached(verified.unreached)
        if epoch < self._closed:
            earlier = names_from(epoch, self._orphans.pop(epoch, b""))
            orphans = earlier.union(filterfalse(is_spared, listed)) - held - self._counts.of(epoch)
            orphans -= self._retired.of(epoch)
            self._report.orphaned += len(orphans) - len(earlier)
            if orphans:
                self._orphans[epoch] = b"".join(map(hash_of, orphans))
            sums = zip(self._done, self._totals(), before, strict=True)
            self._done = [done + new - old for done, new, old in sums]

    async def _conclude(self) -> None:
        await self._explain_stops()
        if self._index_failure and not (self._report.missing or self._is_unreadable):
            raise self._index_failure
        await self._report_unrecorded()
        self._report.orphaned *= self._is_complete
        if kept := await deletion.why_kept(self._engine):
            self._report.kept = identity.advice(kept)

    def _totals(self) -> list[int]:
        return [self._report.objects, self._report.short_of_copies, self._report.orphaned]

    def _is_due(self, epoch: int) -> bool:
        return not self._earlier.first <= epoch < self._earlier.stop

    async def _resume(self) -> None:
        """What has been collected since is passed over."""
        self._earlier = earlier = await inspection.load_progress(self._engine.refs)
        report = self._report
        report.objects, report.short_of_copies, report.orphaned = earlier.counts
        report.resumed, self._done, self._orphans = report.objects, earlier.counts, dict(earlier.orphans)
        for epoch in [epoch for epoch in self._segments if not self._is_due(epoch)]:
            del self._segments[epoch]
        self._await(set(earlier.packs) - await gone(self._engine, earlier.packs))
        async for number, segment in logparts.chosen(self._engine, earlier.segments):
            if segment:
                self._keep(number, segment)

    async def _save(self, left: Progress) -> None:
        if self._is_complete and not (
            self._report.findings or self._unrecorded.op_ids or self._index_failure
        ):
            left = replace(
                left, counts=self._done, saved=time.time(), orphans=inspection.oldest_progress(self._orphans)
            )
            await inspection.save_progress(self._engine.refs, left)

    async def _follow(self, what: str, follow: Callable[[], Awaitable[None]]) -> None:
        try:
            await follow()
        except Unavailable:
            self._stops.setdefault(what, follow)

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

    @property
    def _tests_index(self) -> bool:
        """Segments that are lost or damaged have been reported, and no index can get past them."""
        return bool(self._indexes) and not (
            self._report.missing or self._is_unreadable or self._index_failure
        )

    async def _test_index(self, segments: dict[int, Segment]) -> None:
        try:
            for batch in index_check.batches(segments):
                wrong = (
                    await index_check.mend(self._engine, dict(self._indexes), batch)
                    if self._tests_index
                    else {}
                )
                for name, number in wrong.items():
                    if self._indexes.pop(name, None):
                        self._rebuilt.append(name)
                        self._report.damaged += 1
                        self._note(
                            Finding("damaged", name, f"it was wrong about segment {number}, and is rebuilt")
                        )
        except Unavailable as error:  # A loss that is found later may explain it.
            self._index_failure = error

    def _inspection(self, packs: list[str]) -> InspectPacks:
        return InspectPacks(self._engine.store.name, packs, self._tests_index, list(self._rebuilt))

    async def _inline(self) -> set[str]:
        """Any other pack that has been read is an object by now."""
        epochs = range(min(self._packs, default=0), max(self._packs, default=0) + 1)
        return set(await self._engine.commits.packs.inline(epochs)) - self._unread.keys()

    async def _find_heads(self) -> None:
        self._heads.update(await mark.heads(self._engine))

    async def _find_archive(self) -> None:
        async for number, segment in logparts.entries(self._engine, 1):
            if segment and segment.producer == records.ARCHIVE_PRODUCER:
                self._keep(number, segment)

    def _await(self, packs: Iterable[str]) -> None:
        for name in packs:
            if self._is_due(epoch := epoch_of(name)):
                self._waiting[epoch].add(name)

    def _keep(self, number: int, segment: Segment, is_unmet: bool = False) -> None:
        """`is_unmet` if the interrupted check never came to the commit that needs it."""
        if self._is_due(epoch := epoch_of(segment.object)) or is_unmet:
            self._segments[epoch][number] = segment

    async def _read_step(self, stop: int) -> _Step:
        """Follow the packs of some epochs before this one."""
        first, commits = await self._walk(stop)
        op_ids = {it: commit.op_id for it, commit in commits.items()}
        looking = spawn(self._follow("the op records", partial(self._unrecorded.look_for, op_ids)))
        await finish([looking, spawn(self._follow("the log", partial(self._find_segments, commits)))])
        inline, segments = await self._inline(), dict[int, Segment]()
        held, self._packs = self._packs, defaultdict(set)
        for epoch in [epoch for epoch in self._segments if epoch >= first]:
            segments |= (own := self._segments.pop(epoch))
            held[epoch].update(it.object for it in own.values())
        packs = sorted(name for names in self._waiting.values() for name in names)
        entries = (each for own in self._segments.values() for each in own.items())
        numbers = sorted(number for number, it in entries if it.producer != records.ARCHIVE_PRODUCER)
        return _Step(
            range(first, stop), held, inline, segments, Progress(first, self._closed, [], packs, numbers)
        )

    async def _walk(self, stop: int) -> tuple[int, dict[Pointer, Outline]]:
        commits, first, count = dict[Pointer, Outline](), stop, 0
        while first == stop or (first > max(0, stop - _EPOCHS_A_STEP) and count < _PACKS_A_STEP):
            first = max(0, first - 1)
            self._await(self._heads.of(first))
            sound, known = await self._read_epoch(first) if first in self._waiting else ({}, {})
            count += self._follow_sound(first, sound)
            while (epoch := max(self._waiting, default=-1)) >= first:
                wave = sorted(self._waiting.pop(epoch) - self._packs[epoch])
                self._packs[epoch].update(wave)
                if unknown := [name for name in wave if name not in known]:
                    known |= zip(unknown, await map_limited(self._read, unknown), strict=True)
                for name in wave:
                    commits.update((pack.pointer(name, at), it) for at, it in enumerate(known[name]))
                    self._await(mark.linked_packs(name, known[name]))
                count += self._follow_sound(first, sound)
                count += len(wave)
            if not first:
                break
        return first, commits

    def _follow_sound(self, epoch: int, sound: dict[str, SoundPack]) -> int:
        """Follow the links from the waiting packs for as long as they lead to these. Returns how many it came to."""
        if not sound:
            return 0
        held, left, count = self._packs[epoch], list(self._waiting.pop(epoch, ())), len(sound)
        others = set[str]()
        while left:
            if found := sound.pop(name := left.pop(), None):
                held.add(name)
                held.update(found.objects)
                left += found.links
            elif name not in held:
                others.add(name)
        self._await(others)
        return count - len(sound)

    async def _read_epoch(self, epoch: int) -> tuple[dict[str, SoundPack], dict[str, list[Outline]]]:
        """Its packs all at once. Following the parents would take a call for each."""
        sound, others = await self._inspector.of(epoch) if self._inspector else ({}, [])
        return sound, await mark.read_quickly(self._engine.objects, others)

    async def _read(self, name: str) -> list[Outline]:
        try:
            return Outline.of(await mark.read_commits(self._engine, name))
        except Unavailable as error:
            if not isinstance(error, Lost) and not await mark.is_lost(self._engine, name):
                raise
            self._unread[name] = error  # `_judge_held` reports it.
            return []

    async def _report_unrecorded(self) -> None:
        for commit_id, record in (await self._unrecorded.confirmed()).items():
            fate = "it was run again" if record else "a resubmission would run it again"
            what = f"the op id {self._unrecorded.op_ids[commit_id]!r}"
            self._lose(what, f"the record that it made commit {commit_id} is gone, so {fate}")
            self._report.unrecorded += 1

    async def _find_segments(self, commits: Mapping[Pointer, Outline]) -> None:
        numbers, seals, met, unmet = set[int](), dict[int, bytes](), set[int](), set[int]()
        for commit_id, commit in commits.items():
            numbers.update(commit.segments)
            unmet.update(commit.segments if epoch_of(commit_id) < self._earlier.first else ())
            seals.update(zip(commit.segments, commit.seals, strict=False))  # Format 1 has none.
        while wave := numbers - met:
            met |= wave
            async for number, segment in logparts.chosen(self._engine, wave):
                if segment is None:
                    self._lose(f"segment {number}", "its entry in the log is erased")
                    continue
                self._keep(number, segment, number in unmet)
                numbers.update(segment.parts)
                unmet.update(segment.parts if number in unmet else ())
                if seals.get(number) not in (None, segment.seal()):
                    self._is_unreadable = True
                    self._report.damaged += 1
                    self._note(Finding("damaged", f"segment {number}", "its commit vouches for another"))

    async def _find_upkeep(self) -> None:
        self._swept, found = (await keys.load(self._engine.refs, keys.SWEPT, Swept()))[0].epoch, Names()
        self._upkeep = found
        async for name in mark.upkeep(self._engine, self._swept):
            found.add(name)
        self._retired.update(
            await keys.suffixes(self._engine.refs, records.RETIRED)
        )  # Last, since objects move here.

    async def _judge_held(self, epoch: int, verified: _Verified) -> None:
        """The packs that are inline in the refs were hashed when they were read."""
        found, upkeep = verified.found, verified.upkeep
        self._report.objects += len(verified.held) - len(found)
        if self._is_complete and any(not found[name].is_readable for name in upkeep.intersection(found)):
            await self._follow("the archive", self._find_upkeep)
            replaced = upkeep - self._upkeep.of(epoch) if self._is_complete else set()
            found = {name: copies for name, copies in found.items() if name not in replaced}
        self._report.objects += len(found)
        for name, copies in sorted(each for each in found.items() if not each[1].is_perfect):
            if not copies.is_readable:
                self._lost.add(name)
                if copies.damaged and copies.unreachable:
                    self._unproved.add(name)
            if not (copies.is_readable or copies.damaged):
                if copies.unreachable:
                    await self._prove_absent(name)
                self._gone.add(name)
                self._lose(name, copies.describe())
            elif copies.damaged:
                self._is_unreadable |= not copies.is_readable
                self._report.damaged += 1
                self._note(Finding("damaged", name, copies.describe()))
            else:
                self._report.short_of_copies += 1

    def _judge_unreached(self, found: Mapping[str, Copies]) -> None:
        """A pin by id, or newer refs, may yet need them. So they are mended like any other, if they can be."""
        for name, copies in sorted(each for each in found.items() if not each[1].is_perfect):
            if copies.is_readable and copies.damaged:
                self._report.damaged += 1
                self._note(Finding("damaged", name, copies.describe()))
            elif copies.is_gone and copies.state == "lost":
                self._remains.add(name)

    async def _call_for_a_collection(self, are_counts_lost: bool) -> None:
        """Until one has freed the remains, `status` cannot tell them from a loss. Lost counts are made again."""
        are_counts_lost |= any(name in self._counts.of(epoch_of(name)) for name in self._remains)
        await self._engine.refs.commit(
            {}, {keys.UNFREED: b"", **dict.fromkeys([keys.COUNTS] * are_counts_lost)}
        )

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
