"""Opening a store's folder, running its collector, and noticing when it is no longer what was opened."""

import asyncio
import errno
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.util import Finalize
from pathlib import Path
from time import monotonic

from hedgerow.backup.destination import SealedObjects, SealedRefs
from hedgerow.collect import epochs
from hedgerow.collect.routine import Collector
from hedgerow.engine import identity
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Log
from hedgerow.engine.identity import Identity, Replaced
from hedgerow.engine.reading.bundler import Bundler
from hedgerow.errors import InvalidInput, Unavailable, WrongStore
from hedgerow.folder.ballast import BallastedObjects
from hedgerow.folder.coordination import FolderBoard, FolderCoordinator
from hedgerow.format import records
from hedgerow.index import histories
from hedgerow.index.feed import Feed
from hedgerow.index.shard import Shard
from hedgerow.storage import rights
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.folder_refs.sqlite import SqliteRefs
from hedgerow.storage.mounts import may_write, private_folder, working_folder
from hedgerow.storage.syncing import make_folder
from hedgerow.util.tasks import spawn

# ------------------------------------------------------------------------------------------------------------
# Opening a store's folder, and noticing when it is no longer what was opened.

BACKUP_LOCK = "backup.lock"
CACHE_BYTES = 2 << 30
STAMP_SECONDS = 1.0
"""A process stamps before its first write, and before any other that comes this long after a stamp."""
_SKIPPED_EPOCHS = 16
"""A collector of 0.3.0 sweeps an epoch in 5 s at the fastest, and its mount may show a removed folder for a minute."""
_LASTING = (
    errno.EEXIST,
    errno.ENOTDIR,
    errno.EACCES,
    errno.EPERM,
    errno.EROFS,
    errno.ENAMETOOLONG,
    errno.ELOOP,
)
"""No retry gets past these."""


class OpenFolder:
    """Stamps come before writes and never in the background, so that an idle folder stands still for a backup."""

    def __init__(self, path: Path, engine: Engine, refs: SqliteRefs, opened: Identity) -> None:
        self.engine = engine
        working = working_folder(path)
        self.coordinator = FolderCoordinator(working / "runs")
        engine.answers.board = FolderBoard(working / "answers")
        self._path = path
        self._signs = list(filter(os.path.isdir, {_index_folder(at, opened) for at in (path, working)}))
        """They go when the folder is deleted, or when another process starts a new history in it."""
        self._seen = opened
        self._seen_at = monotonic()
        self._has_stamped = self._is_outdated = False
        self._collecting: asyncio.Task[None] | None = None
        self._refs = refs

    @classmethod
    async def at(cls, path: Path, *, even_torn: bool = False) -> "OpenFolder":
        """Refs that have gone back in time without their objects are refused, unless `even_torn`."""
        opened: list[Identity] = []

        def index(found: Identity, log: Log) -> Shard:
            opened.append(found)
            if may_write(path):
                with suppress(OSError):  # It is only a sign, and a umask or a full disk may forbid it.
                    rights.mkdir(path / "index", like=path / "objects")
                    rights.mkdir(_index_folder(path, found))
            folder = _index_folder(working_folder(path), found)
            try:
                folder.mkdir(parents=True, exist_ok=True)
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                with suppress(OSError):  # It may be full too.
                    folder = _index_folder(private_folder(path), found)
            return Shard(folder, Feed(log))

        try:
            refs = SqliteRefs(path / "refs.sqlite")
            objects: FolderObjects = BallastedObjects(path)
            await _check_place(path, objects)
            await refs.verify(reads_rows=False)
            if (opening := await identity.read(refs)) is None and (path / BACKUP_LOCK).exists():
                raise WrongStore(identity.UNFINISHED)
            if opening and opening.role == records.BACKUP:
                await refs.close()
                refs, objects = SealedRefs(path / "refs.sqlite"), SealedObjects(path / "objects")
            found = await identity.survey(refs, objects, (await identity.open_store(refs, objects)).store)
            if found.is_torn and not even_torn:
                raise WrongStore(f"{identity.advice(found.kept)}. Look for a newer refs.sqlite, or its -wal")
            engine = await Engine.open(refs, objects, CACHE_BYTES, index)
            # It would save a millisecond, but keep `gc` from freeing much here. See journal/riding-packs.md.
            engine.commits.packs.may_inline = False
        except WrongStore as error:
            await refs.close()  # The operator is about to move these files.
            raise WrongStore(f"{path}: {error}") from None
        except OSError as error:
            if error.errno in _LASTING or (error.errno == errno.ENOENT and not os.path.exists(path)):
                raise InvalidInput(f"{path} cannot hold a store: {error.strerror}") from None
            raise Unavailable(f"{path} cannot be opened: {error}") from None
        if may_write(path) and not engine.role:
            engine.bundles.on_miss = Bundler(engine, "embedded").nudge
        return cls(path, engine, refs, opened[0])

    async def is_current(self, *, writes: bool) -> bool:
        """Whether the folder still holds the store, and the history, that were opened. It stamps if that is due."""
        if self._refs.is_replaced():
            await self.close()
        writes = writes and not self.engine.role
        is_first = writes and not self._has_stamped
        is_due = writes and self._seen.is_older_than(STAMP_SECONDS)
        if self._is_there() and (is_first or is_due or monotonic() - self._seen_at > STAMP_SECONDS):
            await self._look()
            if self._is_there() and (is_first or (writes and self._seen.is_older_than(STAMP_SECONDS))):
                await self._stamp()
                await self._look()
                self._has_stamped = True
                if is_first and self._is_there():
                    self._remove_other_indexes()
        return self._is_there()

    def start_collector(self) -> None:
        if not (self._collecting or self.engine.role) and may_write(self._path):
            self._collecting = start_collector(self.engine, self._is_there)

    async def close(self) -> None:
        """Let go of all that would keep its memory and its files."""
        self.outdate()
        if self._collecting:
            self._collecting.cancel()
        self._collecting = None
        self.engine.bundles.on_miss = lambda: None
        await self._refs.close()

    def outdate(self) -> None:
        self._is_outdated = True

    async def _stamp(self) -> None:
        """The first also stops any process of 0.3.0 on another host, which sees none of our changes to the refs.

        It goes on while there is an index folder with the store's id, and the history's new name has that removed.
        """
        refs, objects, store = self.engine.refs, self.engine.objects, self.engine.store
        if not self._seen.revision and not (await identity.survey(refs, objects, store)).kept:
            for _ in range(_SKIPPED_EPOCHS):
                await epochs.open_next(refs)
        await identity.stamp(refs, objects, store, renames=True)

    async def _look(self) -> None:
        try:
            found = await identity.read(self.engine.refs)
        except Replaced:
            found = None
        if found and found.continues(self._seen):
            self._seen, self._seen_at = found, monotonic()
        else:
            self.outdate()

    def _is_there(self) -> bool:
        return not self._is_outdated and all(map(Path.is_dir, self._signs))

    def _remove_other_indexes(self) -> None:
        for sign in self._signs:
            histories.remove_all(sign.parent, but=sign.name)


async def open_folder(path: Path) -> Engine:
    return (await OpenFolder.at(path)).engine


async def _check_place(path: Path, objects: FolderObjects) -> None:
    """SQLite would make empty refs, whose files could spoil the right ones when those are put back."""
    if not ((refs := path / "refs.sqlite").exists() or (path / "refs.turns").exists()):
        if (path / "cluster.toml").exists():
            raise InvalidInput(f"{path} is a cluster's folder: connect to the cluster's hedgerow:// URL")
        make_folder(path)
        if (contents := await identity.describe_contents(objects)) and not refs.exists():
            raise WrongStore(f"refs.sqlite is missing, but the folder holds {contents}. Put it back")


def _index_folder(path: Path, found: Identity) -> Path:
    return path / "index" / found.history.mark.history


# ------------------------------------------------------------------------------------------------------------
# A folder's collector, which runs in a program that may end at any time.

EXIT_SECONDS = 30.0


def start_collector(engine: Engine, wanted: Callable[[], bool]) -> asyncio.Task[None]:
    """The program's exit waits for what was overdue, or a folder that only short ones use would never be collected."""
    collector, is_over = Collector(engine), threading.Event()
    running, first_turn = spawn(collector.run(wanted=wanted)), spawn(collector.finish_first_turn())

    def wait() -> None:
        with suppress(KeyboardInterrupt):  # The refs have yet to be closed.
            is_over.wait(EXIT_SECONDS)

    at_exit = Finalize(None, wait, exitpriority=0)

    def stop_waiting(_: object) -> None:
        first_turn.cancel()
        at_exit.cancel()
        is_over.set()

    running.add_done_callback(stop_waiting)
    first_turn.add_done_callback(stop_waiting)
    return running
