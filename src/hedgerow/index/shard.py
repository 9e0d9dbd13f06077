"""A shard of the index: it follows the log, keeps the claims of its slots, and answers probes."""

import asyncio
import fcntl
import logging
import resource
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from time import monotonic

import numpy as np

from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, Claims, Matches
from hedgerow.format.segment import Segment
from hedgerow.index import chain, cover, run, table
from hedgerow.index.chain import NO_SEGMENTS, Piece, Sources
from hedgerow.index.checkpoints import Checkpoints
from hedgerow.index.cover import Cover, Merge
from hedgerow.index.feed import Feed
from hedgerow.index.interface import Index
from hedgerow.index.run import Damaged, Extent, Run
from hedgerow.index.slots import ALL, Slots
from hedgerow.index.table import Memtable
from hedgerow.index.twins import Families, signature
from hedgerow.storage import own_files
from hedgerow.util.tasks import Cache, spawn

_WAITING_TABLES = 2
_ROUND_CLAIMS = 1 << 21
_UNSYNCED_CLAIMS = 1 << 21
_INLINE_CLAIMS = 1 << 15
"""A larger probe goes to a thread. For a smaller one, that would cost more than it frees."""
_SLOW_SECONDS = 0.02
_THREADED_SECONDS = 10
"""After a slow probe that may have waited for the disk, all probes run in threads for this long."""

logger = logging.getLogger(__name__)


class Shard(Index):
    """For each slot, a chain of runs in files and of tables in memory covers an unbroken start of the log.

    A file is a fact about the log, whoever wrote it and however old it is, so processes can share the folder.
    Its checkpoints say which log.
    """

    def __init__(
        self,
        folder: Path,
        feed: Feed,
        slots: Slots = ALL,
        *,
        checkpointed: bool = True,
        is_lasting: bool = False,
    ) -> None:
        """Each process that starts must fill a table again, so only a lasting one has large tables."""
        self._folder = folder
        self._feed = feed
        self._slots = slots
        self._is_lasting = is_lasting
        self._checkpoints = Checkpoints(folder, feed.log.read) if checkpointed else None
        self._is_tied = not checkpointed
        self._unremovable: set[Path] = set()
        self._wanted = self._blocks_read = 0
        self._threaded_until = 0.0
        self._runs: dict[Path, Run] = {}
        self._cover = Cover(slots, [])
        self._families = Families()
        self._collected: Cache[I64] = Cache(4)
        """For the last few merges, since a large one comes back for each slot."""
        self._jobs: dict[str, asyncio.Task[None]] = {}
        folder.mkdir(parents=True, exist_ok=True)
        for outdated in own_files.files(folder, run.OLD_NAME):
            self._unlink(outdated)
        if self._is_tied:
            self._adopt_files()

    @property
    def position(self) -> int:
        return self._cover.position

    async def probe(self, claims: Claims, upto: int) -> Matches:
        """The claims must be in the shard's slots."""
        return await self._probe(claims, upto)

    async def overlapping(self, segment: Segment, claims: Claims, upto: int) -> list[int]:
        numbers: list[int] = (await self._probe(claims, upto, segment.object)).segments().tolist()
        return numbers

    async def rebuild(self) -> None:
        while writing := [job for name, job in self._jobs.items() if name != "_ingest" and not job.done()]:
            await asyncio.wait(writing)
        self._discard(self._files(), 0)

    async def warm(self) -> None:
        """Read the files through, which fills the page cache far sooner than probes would."""

        def read(path: Path, start: int, end: int) -> None:
            with suppress(OSError), path.open("rb", buffering=0) as file:
                file.seek(start)
                while file.tell() < end and file.read(1 << 20):
                    pass

        spans = [(path, *span) for path, each in self._runs.items() for span in each.hot_spans]
        # What every probe needs is read again last, in case the rest has pushed it out.
        for span in (*spans, *((path, 0, 1 << 62) for path in self._runs), *spans):
            await asyncio.to_thread(read, *span)

    def offer(self) -> list[Extent] | None:
        """The runs that others may copy, once it knows that they are of this log. Some may be of other slots."""
        return [Extent.of(path.name) for path in self._files()] if self._is_tied else None

    def worth_copying(self, offered: Collection[Extent]) -> list[Extent]:
        return self._cover.worth_copying(offered)

    async def adopt(self, extent: Extent, copy: Path) -> None:
        """Take in a copy of a run that a shard of the same log has offered."""
        if self._checkpoints:
            await self._checkpoints.add(extent.last)
        copy.rename(self._folder / extent.name())
        self._adopt_files()

    def delete_others(self) -> None:
        """Delete the runs that have none of its slots."""
        for path in self._files():
            if not Extent.of(path.name).slots & self._slots:
                self._unlink(path)

    async def advance(self) -> None:
        """Take in the next part of the log."""
        await asyncio.shield(self._start(self._ingest))

    async def _probe(self, claims: Claims, upto: int, own_object: str = "") -> Matches:
        self._wanted = max(self._wanted, upto)
        while True:
            while self.position < upto:
                await self.advance()
            try:
                families, sources = self._families, self._cover.sources.for_rivals_of(own_object, upto)
                found = Matches.unpack(await self._search(sources, claims))
                return found._replace(twins=families.of(found.numbers())) if families else found
            except Damaged as damage:
                self._drop(damage)

    async def _search(self, sources: Sources, claims: Claims) -> bytes:
        began = monotonic()
        if len(claims.keys) > _INLINE_CLAIMS or began < self._threaded_until:
            return await asyncio.to_thread(sources.probe, claims)
        found = sources.probe(claims)
        if monotonic() - began > _SLOW_SECONDS:
            before, self._blocks_read = self._blocks_read, resource.getrusage(resource.RUSAGE_SELF).ru_inblock
            if self._blocks_read > before:
                self._threaded_until = began + _THREADED_SECONDS
        return found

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

        task = self._jobs.get(job.__name__)
        if task is None or task.done():
            task = self._jobs[job.__name__] = spawn(guarded())
        return task

    async def _ingest(self) -> None:
        if self._checkpoints and not self._is_tied:
            files = self._files()  # First, since a file follows its checkpoint.
            self._discard(files, await self._checkpoints.trusted())
            self._is_tied = True
            return
        if len(self._cover.closed_tables()) >= _WAITING_TABLES:
            await self._start(self._save)
        first, slots = self.position + 1, self._cover.lagging
        wanted = self._cover.limit and self._cover.limit + 1 - first
        entries = (await self._feed.entries(first, self._wanted))[: wanted or None]
        claims = await self._feed.all_claims(self._lacking(first, entries), slots)
        for number, entry in enumerate(entries, first):
            if (number, slots) != (self.position + 1, self._cover.lagging):
                break  # The cover has changed during the reads.
            holder = self._cover.holder(signature(entry)) if entry else 0
            if entry and not holder and number not in claims:
                break
            filling = self._cover.open_table or self._new_table()
            if holder:
                filling.add_twin(holder)
                self._families.note(np.array([[holder], [number]]))
            elif entry and (stored := claims[number]) is not None:
                if filling.add(stored, entry.claims_ids, signature(entry)):
                    filling.strangers[entry.object] = number
            else:
                filling.add()
            if filling is not self._cover.open_table or filling.is_full or number == self._cover.limit:
                self._arrange(filling)
        if self._due_to_save():
            self._start(self._save)

    def _lacking(self, first: int, entries: Sequence[Segment | None]) -> dict[int, Segment]:
        """The segments whose claims must be read, as far as one round goes."""
        lacking, coming = {}, set()
        room = _ROUND_CLAIMS
        for number, entry in enumerate(entries, first):
            if entry and not ((signed := signature(entry)) in coming or self._cover.holder(signed)):
                lacking[number] = entry
                coming.add(signed or None)
                if (room := room - entry.claim_count) < 0:
                    break
        return lacking

    def _new_table(self) -> Memtable:
        room = table.room_in(self._cover.size(), self.position) if self._is_lasting else None
        return Memtable(self.position + 1, self._cover.lagging, room)

    def _due_to_save(self) -> Memtable | None:
        return min(self._cover.closed_tables(), key=lambda each: each.first, default=None)

    async def _save(self) -> None:
        """Small runs are not synced. Most are merged away before they reach the disk, and any can be made again."""
        with self._scratch("save") as scratch:
            self._adopt_files()
            while scratch and (oldest := self._due_to_save()):
                oldest.is_sealed = True
                if self._checkpoints:
                    with suppress(Unavailable):  # The next checkpoint covers this run too.
                        await self._checkpoints.add(oldest.last)
                durable = oldest.size > _UNSYNCED_CLAIMS
                self._adopt_files(
                    await asyncio.to_thread(chain.write, [oldest], oldest.slots, scratch, durable=durable)
                )
                self._start(self._merge)

    async def _merge(self) -> None:
        with self._scratch("merge") as scratch:
            while scratch and (merge := self._cover.next_merge()):
                collected = await self._collected_in(merge)
                needed = self._cover.needed_after(merge)
                self._adopt_files(
                    await asyncio.to_thread(
                        chain.write, *merge, scratch, durable=True, collected=collected, needed=needed
                    )
                )
                self._families.forget(collected)

    async def _collected_in(self, merge: Merge) -> I64:
        first, last = merge.runs[0].first, merge.runs[-1].last

        async def read() -> tuple[I64, int]:
            flags = np.frombuffer(await self._feed.log.collected(first, last), np.uint8)
            return first + np.flatnonzero(flags), 1

        try:
            return await self._collected.load((first, last), read)
        except Unavailable:  # Their claims only take room.
            return NO_SEGMENTS

    def _files(self) -> set[Path]:
        return set(own_files.files(self._folder, run.NAME)) - self._unremovable

    def _adopt_files(self, *written: Run) -> None:
        """Use the folder's files, and delete those that others make redundant."""
        opened = list(written)
        for path in self._files() - self._runs.keys() - {each.path for each in written}:
            try:
                if Extent.of(path.name).slots & self._slots:
                    opened.append(Run(path))
            except FileNotFoundError:  # Another process has just merged it.
                continue
            except Damaged as damage:
                logger.warning("%s; rebuilding it from the log", damage)
                self._unlink(path)
        for each in opened:
            self._runs[each.path] = each
            self._families.note(each.roster.twins)
        useless = [self._runs.pop(each.path) for each in cover.redundant(self._slots, self._runs.values())]
        self._arrange()
        for each in useless:
            self._unlink(each.path)  # That is quick while the file is open.

    def _arrange(self, *new: Memtable) -> None:
        tables = [piece for piece in self._cover.pieces if isinstance(piece, Memtable)]
        pieces: dict[Piece, None] = dict.fromkeys([*self._runs.values(), *tables, *new])
        while orphan := (arranged := Cover(self._slots, pieces)).orphan():
            del pieces[orphan]
            if isinstance(orphan, Run):
                self._unlink(self._runs.pop(orphan.path).path)
        self._cover = arranged

    def _drop(self, damage: Damaged) -> None:
        """Go back to before a damaged run. Its segments are read again, and the files after it are reused."""
        logger.warning("%s; rebuilding it from the log", damage)
        self._unlink(damage.path)
        self._runs.pop(damage.path, None)
        self._arrange()

    def _discard(self, files: set[Path], trusted: int) -> None:
        """Start again from those files that end by this segment."""
        for path in files:
            if Extent.of(path.name).last > trusted:
                self._unlink(path)
        if self._checkpoints:
            self._checkpoints.cut(trusted)
        self._runs, self._cover, self._families = {}, Cover(self._slots, []), Families()
        self._adopt_files()

    def _unlink(self, path: Path) -> None:
        try:
            path.unlink(missing_ok=True)
        except PermissionError:  # Another user made the folder.
            self._unremovable.add(path)

    @contextmanager
    def _scratch(self, job: str) -> Iterator[Path | None]:
        """The job's scratch file, or None while another process does that job."""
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
