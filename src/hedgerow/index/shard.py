"""A shard of the index: it follows the log, keeps the claims of its slots, and answers probes."""

import asyncio
import fcntl
import logging
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from time import monotonic

from hedgerow.errors import Unavailable
from hedgerow.format.claims import Claims, Matches
from hedgerow.index import run
from hedgerow.index.interface import Index
from hedgerow.index.run import Damaged, Run
from hedgerow.storage.objects import Bytes
from hedgerow.tasks import offload, spawn

FAN_IN = 8
SAVE_CLAIMS = 1 << 20
SAVE_SEGMENTS = 1024
"""Runs in memory go to a file at either size, which bounds what a restart must read again."""
MAX_RUN_CLAIMS = 1 << 26
"""Larger merges would need too much spare disk and memory."""
_INLINE_CLAIMS = 4096
_SLOW_SECONDS = 0.02
_THREADED_SECONDS = 10
"""After a slow probe, which may have waited for the disk, all probes run in threads for this long."""

logger = logging.getLogger(__name__)


class Shard(Index):
    """Files and memory hold a chain of runs over an unbroken start of the log.

    A file is a fact about the log, whoever wrote it and however old it is, so processes can share the folder.
    """

    def __init__(
        self,
        folder: Path,
        read_claims: Callable[[int, int], Awaitable[Sequence[Bytes]]],
        collected: Callable[[int, int], Awaitable[bytes]] | None = None,
    ) -> None:
        """`read_claims` is `Log.claims` for the shard's slots, and `collected` is `Log.collected`."""
        self._folder = folder
        self._read_claims = read_claims
        self._collected = collected
        self._wanted = 0
        self._threaded_until = 0.0
        self._saved: list[Run] = []
        self._fresh: list[Run] = []
        self._jobs: dict[str, asyncio.Task[None]] = {}
        folder.mkdir(parents=True, exist_ok=True)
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
                chain, began = self._saved + self._fresh, monotonic()
                if len(claims.keys) > _INLINE_CLAIMS or began < self._threaded_until:
                    return await asyncio.to_thread(run.probe, chain, claims)
                found = run.probe(chain, claims)
                if monotonic() - began > _SLOW_SECONDS:
                    self._threaded_until = began + _THREADED_SECONDS
                return found
            except Damaged as damage:
                self._drop(damage)

    async def warm(self) -> None:
        """Read the files through, which fills the page cache far sooner than probes would."""

        def read_through(path: Path) -> None:
            with suppress(OSError), path.open("rb", buffering=0) as file:
                while file.read(1 << 20):
                    pass

        for each in self._saved:
            assert each.path
            await asyncio.to_thread(read_through, each.path)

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

    async def _ingest(self) -> None:
        if sum(each.size for each in self._fresh) > 8 * SAVE_CLAIMS:
            await self._start(self._merge_fresh)
        first = self.position + 1
        if claims := await self._read_claims(first, self._wanted):
            built = await offload(sum(map(len, claims)), run.build, first, claims)
            if first <= self.position + 1 <= built.last:
                self._fresh.append(built)
                self._start(self._merge_fresh)

    async def _merge_fresh(self) -> None:
        while True:
            if self._due_to_save():
                with self._scratch("save") as scratch:
                    self._adopt_files()
                    if scratch and self._due_to_save():
                        self._adopt_files(await asyncio.to_thread(run.merge, self._fresh[:], scratch))
                        self._start(self._merge_saved)
            if not (group := _due_to_merge(self._fresh)):
                return
            merged = await offload(sum(each.size for each in group) << 7, run.merge, group)
            if group[0] in self._fresh:
                at = self._fresh.index(group[0])
                self._fresh[at : at + len(group)] = [merged]

    async def _merge_saved(self) -> None:
        with self._scratch("merge") as scratch:
            while scratch and (group := _due_to_merge(self._saved)):
                dropped = b""
                with suppress(Unavailable):  # Their claims only take room.
                    dropped = (
                        await self._collected(group[0].first, group[-1].last) if self._collected else b""
                    )
                self._adopt_files(await asyncio.to_thread(run.merge, group, scratch, dropped))

    def _due_to_save(self) -> bool:
        claims = sum(each.size for each in self._fresh)
        return claims >= SAVE_CLAIMS or (claims > 0 and self.position - self._fresh[0].first >= SAVE_SEGMENTS)

    def _adopt_files(self, *written: Run) -> None:
        """Use the shortest chain of the folder's files, and delete those that it makes redundant."""
        known = {each.path: each for each in (*self._saved, *written)}
        spans = {path: run.span_of(path) for path in {*self._folder.glob("*.run"), *known} if path}
        chain: list[Run] = []
        reach = 0
        for path, (first, last) in sorted(spans.items(), key=lambda item: (item[1][0], -item[1][1])):
            if last <= reach:
                asyncio.get_running_loop().run_in_executor(None, _remove, path, known.get(path))
            elif first <= reach + 1:
                with suppress(FileNotFoundError):  # Another process has just merged it.
                    chain.append(known.get(path) or run.load(path))
                    reach = last
        self._saved = chain
        self._fresh = [each for each in self._fresh if each.last > reach]
        if self._fresh and self._fresh[0].first > reach + 1:
            self._fresh = []

    def _drop(self, damage: Damaged) -> None:
        """Go back to before a damaged run. Its segments are read again, and the files after it are reused."""
        logger.warning("%s; rebuilding it from the log", damage)
        if damage.run.path:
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


def _due_to_merge(chain: list[Run]) -> list[Run]:
    """The longest end of the chain whose oldest run is small beside the rest."""
    group: list[Run] = []
    newer = 0
    for at in reversed(range(len(chain))):
        size = chain[at].size
        if size + newer > MAX_RUN_CLAIMS:
            break
        if size * (FAN_IN - 1) <= newer or (len(chain) - at >= FAN_IN and size * 2 <= newer):
            group = chain[at:]
        newer += size
    return group
