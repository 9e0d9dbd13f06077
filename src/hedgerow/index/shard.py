"""A shard of the index: it follows the log, keeps the claims of its slots, and answers probes."""

import asyncio
import fcntl
import logging
from bisect import bisect
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import accumulate
from pathlib import Path
from time import monotonic

from hedgerow.errors import Unavailable
from hedgerow.format.claims import Claims, Matches
from hedgerow.index import run
from hedgerow.index.anchors import Anchors
from hedgerow.index.interface import Index
from hedgerow.index.run import Damaged, Run
from hedgerow.index.table import Table
from hedgerow.storage.objects import Bytes
from hedgerow.tasks import spawn

FAN_IN = 8
LARGE_RUN_CLAIMS = 1 << 22
"""Runs of this size are merged by a job of their own, so that small ones do not pile up meanwhile."""
MAX_RUN_CLAIMS = 5 << 24
"""Larger merges would need too much spare disk and memory."""
_WAITING_TABLES = 4
_FILTER_SHARE = 0.25
"""A file's filter and directory, which probes need most, lie within this much of its start."""
_INLINE_LOOKUPS = 8192
"""A probe of more claims times runs goes to a thread, so that a shard can use several cores."""
_SLOW_SECONDS = 0.02
_THREADED_SECONDS = 10
"""After a slow probe, which may have waited for the disk, all probes run in threads for this long."""

logger = logging.getLogger(__name__)


class Shard(Index):
    """A chain of runs in files, and then of tables in memory, covers an unbroken start of the log.

    A file is a fact about the log, whoever wrote it and however old it is, so processes can share the folder.
    Its anchors say which log.
    """

    def __init__(
        self,
        folder: Path,
        read_claims: Callable[[int, int], Awaitable[Sequence[Bytes]]],
        collected: Callable[[int, int], Awaitable[bytes]] | None = None,
        anchors: Anchors | None = None,
    ) -> None:
        """`read_claims` is `Log.claims` for the shard's slots, and `collected` is `Log.collected`."""
        self._folder = folder
        self._read_claims = read_claims
        self._collected = collected
        self._anchors = anchors
        self._is_tied = anchors is None
        self._unremovable: set[Path] = set()
        self._wanted = 0
        self._threaded_until = 0.0
        self._saved: list[Run] = []
        self._fresh: list[Table] = []
        self._jobs: dict[str, asyncio.Task[None]] = {}
        folder.mkdir(parents=True, exist_ok=True)
        for outdated in folder.glob(f"*{run.OLD_SUFFIX}"):
            outdated.unlink(missing_ok=True)
        if self._is_tied:
            self._adopt_files()

    @property
    def position(self) -> int:
        chain = self._fresh or self._saved
        return chain[-1].last if chain else 0

    async def probe(self, claims: Claims, upto: int) -> Matches:
        return Matches.decode(await self.probe_encoded(claims, upto))

    async def probe_encoded(self, claims: Claims, upto: int) -> bytes:
        self._wanted = max(self._wanted, upto)
        while True:
            while self.position < upto:
                await self.advance()
            try:
                chain: list[Run | Table] = [*self._saved, *self._fresh]
                began = monotonic()
                if len(claims.keys) * len(chain) > _INLINE_LOOKUPS or began < self._threaded_until:
                    return await asyncio.to_thread(run.probe, chain, claims)
                found = run.probe(chain, claims)
                if monotonic() - began > _SLOW_SECONDS:
                    self._threaded_until = began + _THREADED_SECONDS
                return found
            except Damaged as damage:
                self._drop(damage)

    async def rebuild(self) -> None:
        while writing := [job for name, job in self._jobs.items() if name != "_ingest" and not job.done()]:
            await asyncio.wait(writing)
        self._discard(self._files(), 0)

    async def warm(self) -> None:
        """Read the files through, which fills the page cache far sooner than probes would."""

        def read(path: Path, share: float) -> None:
            with suppress(OSError), path.open("rb", buffering=0) as file:
                end = path.stat().st_size * share
                while file.tell() < end and file.read(1 << 20):
                    pass

        for share in _FILTER_SHARE, 1:
            for path in [each.path for each in self._saved]:
                await asyncio.to_thread(read, path, share)

    async def advance(self) -> None:
        """Take in the next part of the log."""
        await asyncio.shield(self._start(self._ingest))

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

    def _files(self) -> list[Path]:
        return list(set(self._folder.glob(f"*{run.SUFFIX}")) - self._unremovable)

    def _discard(self, files: list[Path], trusted: int) -> None:
        """Start again from those files that end by this segment."""
        for path in files:
            if run.span_of(path)[1] > trusted:
                try:
                    path.unlink(missing_ok=True)
                except PermissionError:  # Another user made the folder.
                    self._unremovable.add(path)
        if self._anchors:
            self._anchors.cut(trusted)
        self._saved, self._fresh = [], []
        self._adopt_files()

    async def _ingest(self) -> None:
        if self._anchors and not self._is_tied:
            files = self._files()  # First, since a file follows its anchor.
            self._discard(files, await self._anchors.trusted())
            self._is_tied = True
            return
        if len(self._fresh) > _WAITING_TABLES:
            await self._start(self._save)
        first = self.position + 1
        for number, claims in enumerate(await self._read_claims(first, self._wanted), first):
            if number == self.position + 1:  # The chain may have changed during the read.
                if not self._fresh or self._fresh[-1].is_full:
                    self._fresh.append(Table(number))
                self._fresh[-1].add(claims)
        if self._due_to_save():
            self._start(self._save)

    def _due_to_save(self) -> bool:
        return bool(self._fresh) and self._fresh[0].is_full

    async def _save(self) -> None:
        """These runs are not synced. Most are merged away before they reach the disk, and any can be made again."""
        with self._scratch("save") as scratch:
            self._adopt_files()
            while scratch and self._due_to_save():
                oldest = self._fresh[:1]
                if self._anchors:
                    with suppress(Unavailable):  # The next anchor covers this run too.
                        await self._anchors.add(oldest[0].last)
                self._adopt_files(await asyncio.to_thread(run.write, oldest, scratch, durable=False))
                self._start(self._merge_small)

    async def _merge_small(self) -> None:
        with self._scratch("merge-small") as scratch:
            while scratch and await self._merge(self._saved[self._end_of_large() :], scratch):
                self._start(self._merge_large)

    async def _merge_large(self) -> None:
        with self._scratch("merge") as scratch:
            while scratch and await self._merge(self._saved[: self._end_of_large()], scratch):
                pass

    def _end_of_large(self) -> int:
        return max(
            (end for end, each in enumerate(self._saved, 1) if each.size >= LARGE_RUN_CLAIMS), default=0
        )

    async def _merge(self, chain: list[Run], scratch: Path) -> bool:
        """Make one merge, if any is due."""
        if not (group := chain[due_to_merge([each.size for each in chain])]):
            return False
        dropped = b""
        with suppress(Unavailable):  # Their claims only take room.
            dropped = await self._collected(group[0].first, group[-1].last) if self._collected else b""
        self._adopt_files(await asyncio.to_thread(run.write, group, scratch, durable=True, dropped=dropped))
        return True

    def _adopt_files(self, *written: Run) -> None:
        """Use the shortest chain of the folder's files, and delete those that it makes redundant."""
        known = {each.path: each for each in (*self._saved, *written)}
        spans = {path: run.span_of(path) for path in {*self._files(), *known}}
        chain: list[Run] = []
        reach = 0
        for path, (first, last) in sorted(spans.items(), key=lambda item: (item[1][0], -item[1][1])):
            if last <= reach:
                asyncio.get_running_loop().run_in_executor(None, _remove, path, known.get(path))
            elif first <= reach + 1:
                with suppress(FileNotFoundError):  # Another process has just merged it.
                    chain.append(known.get(path) or Run(path))
                    reach = last
        self._saved = chain
        self._fresh = [each for each in self._fresh if each.last > reach]
        if self._fresh and self._fresh[0].first > reach + 1:
            self._fresh = []

    def _drop(self, damage: Damaged) -> None:
        """Go back to before a damaged run. Its segments are read again, and the files after it are reused."""
        logger.warning("%s; rebuilding it from the log", damage)
        damage.run.path.unlink(missing_ok=True)
        self._saved = [each for each in self._saved if each.last < damage.run.last]
        self._fresh = []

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


def _remove(path: Path, mapped: Run | None) -> None:
    """Unlinking and unmapping gigabytes takes long, so both happen in the thread that runs this."""
    path.unlink(missing_ok=True)


def due_to_merge(sizes: list[int]) -> slice:
    """The first stretch of a chain whose oldest run is small beside the rest. It is empty if there is none."""
    sums = [0, *accumulate(sizes)]
    for start, size in enumerate(sizes):
        stop = bisect(sums, sums[start] + MAX_RUN_CLAIMS) - 1
        newer = sums[stop] - sums[start + 1]
        if size * (FAN_IN - 1) <= newer or (stop - start >= FAN_IN and size * 2 <= newer):
            return slice(start, stop)
    return slice(0, 0)
