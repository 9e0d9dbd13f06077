"""The embedded store: the engine over a folder, on an event loop in a thread of the caller's process."""

import asyncio
import os
import threading
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa

import hedgerow.service.handlers  # noqa: F401
from hedgerow.collect.routine import Collector
from hedgerow.engine.core import Engine
from hedgerow.engine.log import Log
from hedgerow.engine.reading.bundler import Bundler
from hedgerow.enrich.folder import FolderCoordinator
from hedgerow.errors import InvalidInput, Unauthorized, Unavailable
from hedgerow.format.claims import SLOTS
from hedgerow.format.records import Store
from hedgerow.index.shard import Shard
from hedgerow.request import Request
from hedgerow.service.messages import Operation
from hedgerow.service.registry import serve
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.mounts import may_write, working_folder
from hedgerow.storage.sqlite import SqliteRefs
from hedgerow.tasks import spawn
from hedgerow.threads import Pool

CACHE_BYTES = 2 << 30


class Embedded:
    def __init__(self, folder: str) -> None:
        self._folder = Path(folder)
        self._engine: Engine | None = None
        self._collecting: Engine | None = None
        self._marks: list[Path] = []
        self._opening = asyncio.Lock()

    def send(
        self, request: Request[Any], data: pa.Table | None, deadline: float
    ) -> tuple[Any, pa.Table | None]:
        return asyncio.run_coroutine_threadsafe(self._serve(request, data), _loop(os.getpid())).result()

    async def _serve(self, request: Request[Any], data: pa.Table | None) -> tuple[Any, pa.Table | None]:
        async with self._opening:
            # The folder may have been deleted, or replaced by another store, since it was opened.
            if self._engine is None or not _are_there(self._marks):
                self._engine = await open_folder(self._folder)
                working, store = working_folder(self._folder), self._engine.store
                self._marks = list(
                    filter(Path.is_dir, {_index_folder(at, store) for at in (self._folder, working)})
                )
                self._coordinator = FolderCoordinator(working / "runs")
        # A process that only reads leaves the collecting to others, unless it meets a collection left undone.
        if isinstance(request, Operation):
            if not may_write(self._folder):
                raise Unauthorized(f"this process has no right to write to {self._folder}")
            self._start_collector(self._engine)
        try:
            return await serve(self._engine, self._coordinator, request, data)
        except Unavailable:
            self._start_collector(self._engine)
            raise

    def _start_collector(self, engine: Engine) -> None:
        if self._collecting is not engine and may_write(self._folder):
            self._collecting = engine
            spawn(Collector(engine).run(wanted=partial(_are_there, self._marks)))


async def open_folder(folder: Path) -> Engine:
    def index(store: Store, log: Log) -> Shard:
        if may_write(folder):
            _index_folder(folder, store).mkdir(parents=True, exist_ok=True)
        files = _index_folder(working_folder(folder), store)
        return Shard(files, partial(log.claims, range(SLOTS)), log.collected)

    try:
        if (folder / "cluster.toml").exists() and not (folder / "refs.sqlite").exists():
            raise InvalidInput(f"{folder} is a cluster's folder: connect to the cluster's hedgerow:// URL")
        folder.mkdir(parents=True, exist_ok=True)
        objects = FolderObjects(folder / "objects")
        engine = await Engine.open(SqliteRefs(folder / "refs.sqlite"), objects, CACHE_BYTES, index)
        if may_write(folder):
            engine.bundles.on_miss = Bundler(engine, "embedded").nudge
        return engine
    except (FileExistsError, NotADirectoryError, PermissionError) as error:
        raise InvalidInput(f"{folder} cannot hold a store: {error.strerror}") from None
    except OSError as error:
        raise Unavailable(f"{folder} cannot be opened: {error}") from None


def _index_folder(folder: Path, store: Store) -> Path:
    return folder / "index" / store.id


def _are_there(folders: list[Path]) -> bool:
    return all(map(Path.is_dir, folders))


def _loop(pid: int) -> asyncio.AbstractEventLoop:
    if pid not in _loops:
        loop = asyncio.new_event_loop()
        loop.set_default_executor(Pool(thread_name_prefix="hedgerow"))
        if _loops.setdefault(pid, loop) is loop:
            threading.Thread(target=loop.run_forever, name="hedgerow", daemon=True).start()
    return _loops[pid]


_loops: dict[int, asyncio.AbstractEventLoop] = {}
