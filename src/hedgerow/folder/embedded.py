"""The embedded store: the engine over a folder, on an event loop in a thread of the caller's process."""

import asyncio
import os
import threading
import time
import weakref
from collections.abc import Coroutine
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

import pyarrow as pa

import hedgerow.service.handlers  # noqa: F401
from hedgerow.api.request import Request
from hedgerow.backup.protocol import BeginRestore
from hedgerow.engine.identity import Replaced
from hedgerow.errors import Unauthorized, Unavailable
from hedgerow.folder import ballast
from hedgerow.folder.opening import OpenFolder
from hedgerow.service.audio import HoldUpload, PutPart
from hedgerow.service.errands import serve_with_help
from hedgerow.service.messages import (
    AcceptRefs,
    BarTries,
    Check,
    Collect,
    DeleteBranch,
    DeleteBranches,
    Operation,
)
from hedgerow.storage import stalls
from hedgerow.storage.mounts import may_write
from hedgerow.util.tasks import abandon, spawn
from hedgerow.util.threads import Pool

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Keeps a call to a folder within its timeout. As in a cluster, that counts from when the work last moved.
#
# Waiting threads share what one of them has seen, and look the less often the more they are. Otherwise a crowd of them
# would keep the interpreter from the work that they wait for.

LOOK_SECONDS = 0.1
_LOOKS = 3
"""A stall must show at this many in a row, since this process may itself have been paused."""
_CROWD = 32
_LEAST_SECONDS = 1.0
_ONE_TRY_SECONDS = 10.0
"""For a timeout of 0, which asks for one try."""


class _Sight:
    """The last that any thread saw of a folder's waits."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._stale_at = 0.0
        self._longest = 0.0, ""

    def longest(self, loop: asyncio.AbstractEventLoop, now: float) -> tuple[float, str]:
        if now >= self._stale_at:
            self._stale_at = now + LOOK_SECONDS / 2
            loop.call_soon_threadsafe(lambda: None)
            self._longest = stalls.longest(self._folder)
        return self._longest


_sight_of = lru_cache(64)(_Sight)


class Watch:
    def __init__(self, folder: Path, deadline: float) -> None:
        self._folder, self._deadline = folder, deadline
        self._loop_moved_at = time.monotonic()
        left = deadline - self._loop_moved_at
        self._patience = max(left, _LEAST_SECONDS) if left > 0 else _ONE_TRY_SECONDS
        self._loop_seconds = 0.0
        self._stalled_looks = 0
        self.pause_seconds = LOOK_SECONDS
        """Until the next look."""

    def is_waiting(self) -> bool:
        return stalls.longest(self._folder)[0] >= _LEAST_SECONDS

    def look(self, loop: asyncio.AbstractEventLoop, loop_thread: int) -> None:
        """Raises `Unavailable` once time is up. The loop reads files too: if it is woken and does not run, it hangs."""
        now, loop_seconds = time.monotonic(), time.clock_gettime(time.pthread_getcpuclockid(loop_thread))
        if loop_seconds != self._loop_seconds:
            self._loop_seconds, self._loop_moved_at = loop_seconds, now
        waited, reason = _sight_of(self._folder).longest(loop, now)
        left = self._patience - max(waited, now - self._loop_moved_at)
        self._stalled_looks = self._stalled_looks + 1 if left <= 0 else 0
        if self._stalled_looks >= _LOOKS and now >= self._deadline:
            raise Unavailable(reason or f"the disk of {self._folder} does not answer")
        self.pause_seconds = max(
            LOOK_SECONDS, min(LOOK_SECONDS * threading.active_count() / _CROWD, left / 4)
        )


# ------------------------------------------------------------------------------------------------------------
# The embedded store: the engine over a folder, on an event loop in a thread of the caller's process.

KEPT_OPEN = 2
"""Of the folders that nobody uses any more, the last few stay open, for programs that connect for each call."""
_STEP_SECONDS = 0.5
_Write = Operation | BarTries | DeleteBranches | HoldUpload | PutPart


class Embedded:
    def __init__(self, folder: str) -> None:
        self._path = Path(folder)
        self._open: OpenFolder | None = None
        self._opening = asyncio.Lock()
        self._users: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
        self._serving = 0

    def keep_open_for(self, user: object) -> None:
        """For as long as that object lives."""
        self._users[id(user)] = user

    def send(
        self, request: Request[Any], data: pa.Table | None, deadline: float
    ) -> tuple[Any, pa.Table | None]:
        watch = Watch(self._path, deadline)
        while True:
            answer = run(self._serve(request, data), watch=watch)
            # "Not yet" would start the caller's timeout again.
            if not (isinstance(request, Collect | Check) and answer[0] is None and watch.is_waiting()):
                return answer

    async def _serve(self, request: Request[Any], data: pa.Table | None) -> tuple[Any, pa.Table | None]:
        used = _used.setdefault(os.getpid(), {})
        is_new = not used.pop(self, False)
        used[self] = True
        self._serving += 1
        try:
            if is_new:
                await self._close_unused(used)
            return await self._answer(request, data)
        finally:
            self._serving -= 1

    @staticmethod
    async def _close_unused(used: dict["Embedded", bool]) -> None:
        folders = []
        for unused in [each for each in used if not (each._users or each._serving)][:-KEPT_OPEN]:
            folders.append(unused._open)
            unused._open = None
            del used[unused]
        for folder in filter(None, folders):
            await folder.close()

    async def _answer(self, request: Request[Any], data: pa.Table | None) -> tuple[Any, pa.Table | None]:
        if isinstance(request, _Write | Collect | AcceptRefs | BeginRestore) and not may_write(self._path):
            raise Unauthorized(f"this process has no right to write to {self._path}")
        if frees := isinstance(request, Collect | DeleteBranch | DeleteBranches):
            ballast.give_up_if_full(self._path, tries=isinstance(request, Collect))
        try:
            answer = await self._ask_engine(request, data)
        except Unavailable:
            if frees:
                ballast.give_up_if_full(self._path, tries=True)
            raise
        if isinstance(request, Collect):
            ballast.refill_if_spent(self._path)
        return answer

    async def _ask_engine(self, request: Request[Any], data: pa.Table | None) -> tuple[Any, pa.Table | None]:
        async with self._opening:
            folder = await self._ready_for(request)
        # A process that only reads leaves the collecting to others, unless it meets a collection left undone.
        if isinstance(request, _Write):
            folder.start_collector()
        try:
            return await serve_with_help(folder.engine, folder.coordinator, request, data)
        except Replaced:
            folder.outdate()
            raise
        except Unavailable:
            folder.start_collector()
            raise

    async def _ready_for(self, request: Request[Any]) -> OpenFolder:
        while True:
            if self._open is None:
                self._open = await OpenFolder.at(self._path, even_torn=isinstance(request, AcceptRefs))
            if await self._open.is_current(writes=isinstance(request, _Write | Collect)):
                if not isinstance(request, AcceptRefs):
                    return self._open
                folder, self._open = self._open, None
                return folder
            self._open = None


def run(work: Coroutine[Any, Any, T], *, watch: Watch | None = None) -> T:
    """Wait for work on the loop. Ctrl-C can leave the lock of a thread's future taken, which would stop the loop.

    The work ends with the call, since the caller may go on to change the data that it reads.
    """
    loop, begun, ended = event_loop(os.getpid()), set[asyncio.Task[T]](), SimpleQueue[asyncio.Task[T]]()

    def begin() -> None:
        begun.add(task := spawn(work))
        task.add_done_callback(begun.discard)  # Or a failure would hold its callers' frames in a cycle.
        task.add_done_callback(ended.put)

    try:
        loop.call_soon_threadsafe(begin)
        while True:
            try:
                ended.put(ended.get(timeout=watch.pause_seconds if watch else LOOK_SECONDS))
                break
            except Empty:
                pass
            if watch:
                watch.look(loop, _threads[loop])
    except BaseException:
        loop.call_soon_threadsafe(abandon, begun)
        _finish_step(loop)
        raise
    return ended.get().result()


def _finish_step(loop: asyncio.AbstractEventLoop) -> None:
    """Cancelled work runs on until it next waits. A loop that hangs on its disk is not waited for."""
    loop.call_soon_threadsafe((heard := SimpleQueue[None]()).put, None)
    with suppress(Empty):
        heard.get(timeout=_STEP_SECONDS)


def event_loop(pid: int) -> asyncio.AbstractEventLoop:
    if pid not in _loops:
        loop = asyncio.new_event_loop()
        loop.set_default_executor(Pool(thread_name_prefix="hedgerow"))
        # In this order, Ctrl-C cannot leave a loop that nothing runs.
        (thread := threading.Thread(target=loop.run_forever, name="hedgerow", daemon=True)).start()
        _threads[loop] = thread.ident or 0
        if _loops.setdefault(pid, loop) is not loop:
            loop.call_soon_threadsafe(loop.stop)
    return _loops[pid]


_loops: dict[int, asyncio.AbstractEventLoop] = {}
_threads: dict[asyncio.AbstractEventLoop, int] = {}
_used: dict[int, dict[Embedded, bool]] = {}
"""For each process, the folders that it may have open, with the last used at the end."""
