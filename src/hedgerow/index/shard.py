"""A shard of the index: it follows the log, keeps the claims of its slots, and answers probes."""

import asyncio
import fcntl
import logging
import math
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from time import monotonic
from typing import NamedTuple, TypeAlias, TypeVar

import numpy as np

from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, NO_SEGMENTS, Claims, Matches
from hedgerow.format.records import PART_PRODUCER
from hedgerow.format.segment import Segment
from hedgerow.index import chain, cover, feed, run, table
from hedgerow.index.chain import Piece, Search, Sources
from hedgerow.index.cover import Cover, Merge
from hedgerow.index.executor import Executor
from hedgerow.index.feed import Fed, Feed, checkpoint
from hedgerow.index.guides import Guides, Unions, guided_sizes
from hedgerow.index.histories import LogProof
from hedgerow.index.interface import ALL, Index, Slots
from hedgerow.index.run import Damaged, Extent, Run, Sought
from hedgerow.index.table import Arrival, Memtable, size_of
from hedgerow.index.twins import Families, Signatures, signature
from hedgerow.storage import own_files
from hedgerow.util.tasks import Cache, map_limited, spawn

T = TypeVar("T")
_Answers: TypeAlias = tuple[list[list[int] | None], list[Matches | None]]

_WAITING_TABLES = 2
_ROUND_CLAIMS = 1 << 21
_UNSYNCED_CLAIMS = 1 << 21
_SLOW_SECONDS = 0.5
_LOST_RETRY_SECONDS = 5
_ASKED_SECONDS = 0.5
"""A lasting shard that has had no question for this long is a standby, and keeps new claims without hashing them."""
_SPARE_SECONDS = 30
"""A saved table's memory is kept this long. Only a busy shard needs it again so soon."""
_OPEN_SECONDS, _FEW_SEGMENTS, _FEW_CLAIMS = 10, 64, 1 << 18
"""A table with more than few is saved this soon. What is not saved must be read from the log after a restart."""
_REST = 1
"""A node rests this many times as long as a merge took, since objects and the journal need the same disk."""

logger = logging.getLogger(__name__)


class Written(NamedTuple):
    """A segment that looks for its rivals, up to a number."""

    object: str
    claims: Sought
    upto: int


class Shard(Index):
    """For each slot, a chain of runs in files and of tables in memory covers an unbroken start of the log.

    A file is a fact about the log, whoever wrote it and however old it is, so processes can share the folder.
    Its checkpoints say which log, and each file that another wrote is tested before it is used.
    """

    def __init__(
        self,
        folder: Path,
        feed: Feed,
        slots: Slots = ALL,
        *,
        checkpointed: bool = True,
        is_lasting: bool = False,
        is_sparse: bool = False,
        on_rebuild: Callable[[], None] = lambda: None,
        find_runs: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """Each process that starts must fill a table again, so only a lasting one has large tables.

        A sparse one is for a log in which few segments make claims, and few of those are ever found. Its tables are
        small and span many segments, and it keeps nothing in memory for a run but what the page cache does.

        `find_runs` is awaited before each read of the log, and may `adopt` runs that spare it.
        """
        self._folder = folder
        self._feed = feed
        self._slots = slots
        self._is_lasting, self._is_sparse = is_lasting, is_sparse
        self._on_rebuild = on_rebuild
        self._find_runs = find_runs
        self._is_checkpointed = checkpointed
        self._is_tied = not checkpointed
        self._unremovable: set[Path] = set()
        self._wanted = 0
        self._asked_until = -math.inf if is_lasting else math.inf
        self._retry_lost_at = 0.0
        self._freed: set[int] = set()
        """The lost segments that have been collected since they came by."""
        self._executor = Executor(folder, is_lasting)
        self._filling: Memtable | None = None
        """The table that a thread may be adding to."""
        self._open_until = math.inf
        self._freeing: asyncio.TimerHandle | None = None
        self._prepared_after = 0
        """The first segment of the last table whose successor has been prepared."""
        self._runs: dict[Path, Run] = {}
        self._cover = Cover(slots, [])
        self._families = Families()
        self._signatures = Signatures()
        self._guides = Guides(slots)
        self._unions = Unions(slots)
        self._proof = LogProof(folder, feed.log)
        self._collected: Cache[I64] = Cache(4)
        """For the last few merges, since a large one comes back for each slot."""
        self._jobs: dict[str, asyncio.Task[None]] = {}
        self._has_made_folder = False
        with suppress(OSError):  # On a full disk it answers from memory, and its jobs try again.
            self._make_folder()
        for outdated in own_files.files(folder, run.OLD_NAME):
            self._unlink(outdated)
        if self._is_tied:
            self._use_found(self._open_files())

    @property
    def position(self) -> int:
        return self._cover.position

    @property
    def is_standby(self) -> bool:
        return asyncio.get_running_loop().time() >= self._asked_until

    async def matches(self, claims: Claims, upto: int) -> Matches | None:
        return (await self.answer(upto, [], [claims]))[1][0]

    async def met(self, number: int, segment: Segment, claims: Claims, upto: int) -> list[int] | None:
        return (await self.answer(upto, [Written(segment.object, claims, upto)], []))[0][0]

    async def answer(self, upto: int, written: Sequence[Written], probes: Sequence[Claims]) -> _Answers:
        """`met` and `matches`, for several at once. The claims must be in the shard's slots."""

        async def look(sources: Sources, families: Families) -> _Answers:
            searches = [
                Search(
                    claims,
                    sources.without_rivals_of(name, last),
                    True,
                    chain.CROWD,
                    sieve=self._unions.sieve(sources, claims),
                )
                for name, claims, last in written
            ]
            if self._unions.are_due:
                self._start(self._unite)
            searches += [
                Search(claims, crowd=chain.CROWD, sieve=self._unions.sieve_for_reader(sources, claims))
                for claims in probes
            ]
            found = await self._executor.search(sources, searches)
            lacking = self._lost(sources)

            def rivals(met: bytes, claims: Sought) -> list[int]:
                if not (met or lacking):
                    return []
                return families.with_twins({*memoryview(met).cast("q"), *_of_kind(lacking, claims)})

            def matches(met: bytes, claims: Claims) -> Matches:
                return _with(lacking, claims, families.unpack(met))

            of_written = zip(found[: len(written)], written, strict=True)
            of_probes = zip(found[len(written) :], probes, strict=True)
            return (
                [None if it is None else rivals(it, each.claims) for it, each in of_written],
                [None if it is None else matches(it, claims) for it, claims in of_probes],
            )

        return await self._ask(upto, [*(each.claims for each in written), *probes], look)

    async def crowd(self, claims: Claims, upto: int, left_out: I64 | None) -> Matches:
        async def look(sources: Sources, families: Families) -> Matches:
            holders = None if left_out is None else families.wholly_among(left_out)
            found = await self._executor.run_unbounded(chain.search, sources, claims, holders)
            return _with(self._lost(sources), claims, families.added_to(found))

        return await self._ask(upto, [claims], look)

    async def rebuild(self) -> None:
        while writing := [job for name, job in self._jobs.items() if name != "_ingest" and not job.done()]:
            await asyncio.wait(writing)
        for path in self._files():
            self._unlink(path)
        self._runs, self._cover, self._families = {}, Cover(self._slots, []), Families()
        self._guides, self._unions = Guides(self._slots), Unions(self._slots)
        self._on_rebuild()

    async def lacking(self, upto: int = 0, age_seconds: float = math.inf) -> set[int]:
        await self.reach(upto)
        return set(self._lost(self._cover.sources))

    async def warm(self) -> None:
        """Read the ids of the files through, which fills the page cache far sooner than probes would."""

        def read(path: Path, start: int, end: int) -> None:
            with suppress(OSError), path.open("rb", buffering=0) as file:
                file.seek(start)
                while file.tell() < end and file.read(1 << 20):
                    pass

        parts = {path: each.parts for path, each in self._runs.items()}
        tags = [(path, it.tags, it.id_entries) for path, it in parts.items()]
        tags += [(path, it.spilled_tags, it.value_entries) for path, it in parts.items()]
        entries = [(path, it.id_entries, it.spilled_tags) for path, it in parts.items()]
        # What every probe needs is read again last, in case the rest has pushed it out.
        for span in tags if self._is_sparse else (*tags, *entries, *tags):
            await asyncio.to_thread(read, *span)

    def extents(self) -> list[Extent]:
        """What its runs and tables cover, even beyond a gap."""
        return [Extent(it.first, it.last, it.slots) for it in {*self._runs.values(), *self._cover.pieces}]

    async def adopt(self, runs: Sequence[Run]) -> list[Run]:
        """Use runs whose holes are known to be erased from this log. Returns those that are of another log."""
        families, others = self._families, await self._disagreeing(runs)
        if families is self._families:  # Otherwise it is being rebuilt.
            self._use_found([each for each in runs if each not in others])
        return others

    def uses(self, run: Run) -> bool:
        return self._runs.get(run.path) is run

    def note_whole(self, run: Run) -> None:
        """The file of an adopted run has no more gaps."""
        run.fetch = None
        self._arrange()
        self._start(self._guide)

    def give_up(self, run: Run) -> None:
        """The gaps in the file of an adopted run cannot be filled."""
        if self.uses(run):
            del self._runs[run.path]
            self._arrange()

    async def advance(self) -> None:
        """Take in the next part of the log."""
        await asyncio.shield(self._start(self._ingest))

    async def reach(self, upto: int) -> None:
        self._wanted = max(self._wanted, upto)
        while self.position < upto:
            await self.advance()

    async def _ask(
        self, upto: int, asked: Sequence[Sought], look: Callable[[Sources, Families], Awaitable[T]]
    ) -> T:
        while True:
            await self.reach(upto)
            if (lacking := self._lost(self._cover.sources)) and monotonic() >= self._retry_lost_at:
                self._retry_lost_at = math.inf
                spawn(self._retry_lost(lacking))
            sources, families = self._cover.sources, self._families
            if self._is_lasting:
                self._asked_until = asyncio.get_running_loop().time() + _ASKED_SECONDS
            for each in sources.unlinked():  # A search would do it too, but perhaps on the loop.
                await self._executor.run(each.unlinked, each.link)
            try:
                await sources.fetch_for(asked)
                return await look(sources, families)
            except Damaged as damage:
                self._drop(damage)

    def _lost(self, sources: Sources) -> dict[int, bool]:
        return {number: kind for number, kind in sources.lacking().items() if number not in self._freed}

    async def _retry_lost(self, numbers: Collection[int]) -> None:
        try:
            with suppress(Unavailable):
                self._freed |= await self._feed.erased(numbers)
            if await self._feed.has_any(numbers):
                logger.warning("a segment that was lost is back; rebuilding the index from the log")
                await self.rebuild()
        finally:
            self._retry_lost_at = monotonic() + _LOST_RETRY_SECONDS

    def _make_folder(self) -> None:
        """Where processes share it, only once: that it has been deleted tells the others of a new history."""
        if self._has_made_folder and self._is_lasting:
            for folder in self._folder.parent, self._folder:
                folder.mkdir(exist_ok=True)
        elif not self._has_made_folder:
            self._folder.mkdir(parents=True, exist_ok=True)
            self._has_made_folder = True

    def _start(self, job: Callable[[], Awaitable[None]]) -> asyncio.Task[None]:
        """Run each kind of job once at a time."""

        async def guarded() -> None:
            try:
                await job()
            except Damaged as damage:
                self._drop(damage)
            except OSError as error:
                logger.warning("the index cannot write its files: %s", error)
                await asyncio.sleep(1)
                with suppress(OSError):
                    self._make_folder()

        task = self._jobs.get(job.__name__)
        if task is None or task.done():
            task = self._jobs[job.__name__] = spawn(guarded())
        return task

    async def _ingest(self) -> None:
        if not self._is_tied:
            await self._adopt_files()
            self._is_tied = True
            return
        if self._find_runs:
            await self._find_runs()
        began = monotonic()
        self._unions.drop_idle()
        if self._signatures.is_worn:
            self._signatures = Signatures(it.roster for it in self._cover.pieces | {*self._runs.values()})
        if len(self._cover.closed_tables()) >= _WAITING_TABLES:
            await self._start(self._save)
        first, slots, saved = self.position + 1, self._cover.lagging, monotonic()
        wanted = self._cover.limit and self._cover.limit + 1 - first
        entries, listed = (await self._feed.entries(first, self._wanted))[: wanted or None], monotonic()
        claims, read = await self._feed.all_claims(self._lacking(first, entries), slots), monotonic()
        if erased := await self._feed.erased(number for number, it in claims.items() if it is None):
            entries = [None if number in erased else it for number, it in enumerate(entries, first)]
        number = first
        while count := await self._fill(number, slots, entries[number - first :], claims):
            number += count
        self._seal_if_overdue()
        if self._due_to_save():
            self._start(self._save)
        if self._proof.is_due(self.position):
            self._start(self._vouch)
        if self._is_lasting and self._wanted >= first and (now := monotonic()) - began > _SLOW_SECONDS:
            logger.warning(
                "the index was slow from segment %d to %d: %.2f s for its disk, %.2f for the log,"
                " %.2f for claims and %.2f to hash them",
                *(first, number - 1, saved - began, listed - saved, read - listed, now - read),
            )

    async def _fill(self, first: int, slots: Slots, entries: Sequence[Segment | None], claims: Fed) -> int:
        """Put as many of these segments as it can into one table, and say how many."""
        if not entries:
            return 0
        families, filling = self._families, self._cover.open_table or await self._new_table(first, slots)
        before = self._cover
        if (first, slots, families) != (self.position + 1, before.lagging, self._families):
            return 0  # The cover has changed during the reads.
        if not (arrivals := self._arrivals(filling, entries, claims)):
            return 0
        self._filling = filling
        try:
            size = sum([size_of(each.claims) for each in arrivals])
            links = not self.is_standby
            size += filling.unlinked * links
            inserted = await self._executor.run(size, filling.insert, arrivals, links)
            filling.count_in(arrivals := arrivals[: len(inserted)], inserted)
        finally:
            self._filling = None
        if families is not self._families:
            return 0  # It is being rebuilt.
        if twins := [(each.holder, number) for number, each in enumerate(arrivals, first) if each.holder]:
            families.note(np.array(twins).T)
        if self._is_lasting and self._prepared_after != filling.first and filling.is_nearly_full:
            self._prepared_after = filling.first
            room = self._room_in(before.size() + filling.room_left().claims)
            spawn(asyncio.to_thread(table.prepare, room))
        is_closed = filling.is_full or filling.last == before.limit
        if is_closed or self._cover is not before or filling is not before.open_table:
            self._arrange(filling)
        return len(arrivals)

    def _seal_if_overdue(self) -> None:
        it, is_old = self._cover.open_table, asyncio.get_running_loop().time() >= self._open_until
        if it and is_old and (it.last - it.first >= _FEW_SEGMENTS or it.size >= _FEW_CLAIMS):
            it.is_sealed = True
            self._arrange()

    def _arrivals(self, filling: Memtable, entries: Sequence[Segment | None], claims: Fed) -> list[Arrival]:
        arrivals, coming = [], dict[bytes, int]()
        room, segments = filling.room_left()
        for number, entry in enumerate(entries[:segments], filling.last + 1):
            signed = signature(entry) if entry else b""
            if entry and (stored := claims.get(number)) is not None:
                arrivals.append(Arrival(stored, entry.claims_ids, signed, entry.object, 0, checkpoint(entry)))
                self._signatures.note(signed)
                coming.setdefault(signed, number if signed else 0)
                room -= size_of(stored)
            elif not entry:
                arrivals.append(Arrival())
            elif number in claims:
                is_part = entry.producer == PART_PRODUCER  # Its claims could only save uploads.
                arrivals.append(Arrival(checkpoint=(checkpoint if is_part else feed.of_lost)(entry)))
            elif holder := coming.get(signed) or self._holder(signed):
                arrivals.append(Arrival(signature=signed, holder=holder, checkpoint=checkpoint(entry)))
            else:
                break
            if room <= 0 or number == self._cover.limit:
                break
        return arrivals

    def _lacking(self, first: int, entries: Sequence[Segment | None]) -> dict[int, Segment]:
        """The segments whose claims must be read, as far as one round goes."""
        lacking, coming = {}, set()
        room = _ROUND_CLAIMS
        for number, entry in enumerate(entries, first):
            if entry and not ((signed := signature(entry)) in coming or self._holder(signed)):
                lacking[number] = entry
                coming.add(signed or None)
                if (room := room - entry.claim_count) < 0:
                    break
        return lacking

    def _holder(self, signed: bytes) -> int:
        return self._cover.holder(signed) if signed in self._signatures else 0

    async def _new_table(self, first: int, slots: Slots) -> Memtable:
        if not self._is_lasting:
            return Memtable(first, slots)
        self._open_until = asyncio.get_running_loop().time() + _OPEN_SECONDS
        return await asyncio.to_thread(Memtable, first, slots, self._room_in(self._cover.size()))

    def _room_in(self, claims: int) -> table.Room:
        return table.sparse_room() if self._is_sparse else table.room_in(claims)

    def _due_to_save(self) -> Memtable | None:
        still = (each for each in self._cover.closed_tables() if each is not self._filling)
        return min(still, key=lambda each: each.first, default=None)

    async def _save(self) -> None:
        """Small runs are not synced. Most are merged away before they reach the disk, and any can be made again."""
        with self._scratch("save") as scratch:
            await self._adopt_others()
            while scratch and (oldest := self._due_to_save()):
                oldest.is_sealed = True
                durable = oldest.size > _UNSYNCED_CLAIMS
                lane = self._guides.lane_for(oldest)
                saved = await self._executor.in_thread(
                    chain.write, [oldest], oldest.slots, scratch, durable=durable, lane=lane
                )
                self._guides.note_saved(saved, lane)
                self._use(saved)
                self._start(self._merge)
                if self._is_lasting:
                    if self._freeing:
                        self._freeing.cancel()
                    self._freeing = asyncio.get_running_loop().call_later(_SPARE_SECONDS, table.free_spare)

    async def _merge(self) -> None:
        with self._scratch("merge") as scratch:
            guided = guided_sizes() if self._is_lasting and not self._is_sparse else range(0)
            await self._adopt_others()
            while scratch and (merge := self._cover.next_merge(guided)):
                began = monotonic()
                collected = await self._collected_in(merge)
                needed = self._cover.needed_after(merge)
                merged = await asyncio.to_thread(
                    chain.write, *merge, scratch, durable=True, collected=collected, needed=needed
                )
                self._guides.note_merged(merged, merge.runs)
                self._use(merged)
                self._families.forget(collected)
                if self._is_lasting:
                    await asyncio.sleep((monotonic() - began) * _REST)

    async def _guide(self) -> None:
        while not self._is_sparse:
            try:
                if not await self._guides.extend(self._whole_runs):
                    return
            except Damaged as damage:
                self._drop(damage)
            self._arrange()

    async def _unite(self) -> None:
        while self._unions.are_due:
            await self._unions.renew(self._whole_runs())

    async def _vouch(self) -> None:
        with suppress(Unavailable):  # It is tried again with the next run.
            if self._proof.is_due(self.position):
                await self._proof.write(list(self._runs.values()))
            if self._proof.lacks(runs := list(self._runs.values())):
                await self._proof.expect(runs)

    async def _collected_in(self, merge: Merge) -> I64:
        first, last = merge.runs[0].first, merge.runs[-1].last

        async def read() -> tuple[I64, int]:
            flags = np.frombuffer(await self._feed.log.collected(first, last), np.uint8)
            return first + np.flatnonzero(flags), 1

        try:
            return await self._collected.load((first, last), read)
        except Unavailable:  # Their claims only take room.
            return NO_SEGMENTS

    def _whole_runs(self) -> list[Run]:
        return [each for each in self._runs.values() if not each.fetch]

    def _files(self) -> set[Path]:
        return set(own_files.files(self._folder, run.NAME)) - self._unremovable

    async def _adopt_others(self) -> None:
        with suppress(Unavailable):  # They only spare it work.
            await self._adopt_files()

    async def _adopt_files(self) -> None:
        """Use the folder's files that are of this log, and delete the others."""
        families, found = self._families, self._open_files()
        if self._is_checkpointed:
            for each in await self._of_other_logs(found):
                logger.info("the index's file %s was made from another log", each.path.name)
                self._unlink(each.path)
                found.remove(each)
        if families is self._families:  # Otherwise it is being rebuilt.
            self._use_found([each for each in found if each.path not in self._runs])

    async def _disagreeing(self, runs: Sequence[Run]) -> list[Run]:
        agree = await map_limited(lambda it: it.checkpoints.agree(self._feed.log, it.first, it.last), runs)
        return [each for each, agrees in zip(runs, agree, strict=True) if not agrees]

    async def _of_other_logs(self, runs: list[Run]) -> list[Run]:
        others, erasures = await self._disagreeing(runs), feed.Erasures(self._feed.log)
        for each in await self._proof.unvouched([each for each in runs if each not in others]):
            with suppress(Damaged):
                if await erasures.include(each.holes()):
                    continue
            others.append(each)
        return others

    def _open_files(self) -> list[Run]:
        opened = []
        for path in self._files() - self._runs.keys():
            try:
                if Extent.of(path.name).slots & self._slots:
                    opened.append(Run(path))
            except FileNotFoundError:  # Another process has just merged it.
                continue
            except Damaged as damage:
                logger.warning("%s; rebuilding it from the log", damage)
                self._unlink(path)
        return opened

    def _use_found(self, found: list[Run]) -> None:
        """The twins of a run that it writes are known already. Those of different slots are mostly the same."""
        for twins in {each.roster.twins.tobytes(): each.roster.twins for each in found}.values():
            self._families.note(twins)
        self._use(*found)

    def _use(self, *opened: Run) -> None:
        """Take in these runs, and delete those that others make redundant."""
        for each in opened:
            self._runs[each.path] = each
            self._signatures.note_all(each.roster)
        useless = [self._runs.pop(each.path) for each in cover.redundant(self._slots, self._runs.values())]
        self._arrange()
        if opened and self._is_lasting:
            self._start(self._guide)
        if self._is_checkpointed and self._proof.lacks(opened):
            self._start(self._vouch)
        for each in useless:
            self._unlink(each.path)  # That is quick while the file is open.

    def _arrange(self, *new: Memtable) -> None:
        tables = [piece for piece in self._cover.pieces if isinstance(piece, Memtable)]
        pieces: dict[Piece, None] = dict.fromkeys([*self._runs.values(), *tables, *new])
        while misfits := (arranged := Cover(self._slots, pieces)).misfits():
            for each in misfits:
                del pieces[each]
                if isinstance(each, Run):
                    self._unlink(self._runs.pop(each.path).path)
        self._cover = arranged

    def _drop(self, damage: Damaged) -> None:
        """Go back to before a damaged run. Its segments are read again, and the files after it are reused."""
        logger.warning("%s; rebuilding it from the log", damage)
        self._unlink(damage.path)
        self._runs.pop(damage.path, None)
        self._arrange()

    def _unlink(self, path: Path) -> None:
        try:
            path.unlink(missing_ok=True)
        except PermissionError:  # Another user made the folder.
            self._unremovable.add(path)

    @contextmanager
    def _scratch(self, job: str) -> Iterator[Path | None]:
        """The job's scratch file, or None while another process does that job."""
        self._make_folder()
        with (self._folder / f"{job}.lock").open("w") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                yield None
                return
            try:
                yield self._folder / f"{job}.tmp"
            finally:
                fcntl.flock(lock, fcntl.LOCK_UN)  # A forked child would keep it past our close.


def _of_kind(lacking: Mapping[int, bool], claims: Sought) -> list[int]:
    return [number for number, claims_ids in lacking.items() if claims_ids == claims.exact]


def _with(lacking: Mapping[int, bool], claims: Claims, found: Matches) -> Matches:
    return found._replace(lacking=np.array(_of_kind(lacking, claims), np.int64)) if lacking else found
