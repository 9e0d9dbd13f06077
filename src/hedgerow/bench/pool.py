"""This machine's processes, each with its own connection to the store."""

import contextlib
import multiprocessing
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_EXCEPTION, ProcessPoolExecutor, wait
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Barrier
from typing import Any, TypeVar

from hedgerow import Store
from hedgerow.bench.plan import plan_of
from hedgerow.bench.settings import Settings

T = TypeVar("T")

PROGRESS_SECONDS = 5.0

_store: Store
_ticks: "Synchronized[int]"
_barrier: Barrier


def say(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def tick() -> None:
    """Counts a unit of progress, from within a task."""
    with _ticks.get_lock():
        _ticks.value += 1


class Processes:
    def __init__(self, pool: ProcessPoolExecutor, ticks: "Synchronized[int]", settings: Settings) -> None:
        self._pool = pool
        self._ticks = ticks
        self._settings = settings

    def run(self, unit: str, task: Callable[..., T], arguments: list[tuple[Any, ...]]) -> list[T]:
        """Calls `task(store, settings, *each)` for each of the arguments, and shows the ticks as `unit`."""
        self._ticks.value = before = 0
        began = time.monotonic()
        futures = [self._pool.submit(_call, task, self._settings, *each) for each in arguments]
        while True:
            done, pending = wait(futures, PROGRESS_SECONDS, FIRST_EXCEPTION)
            results = [future.result() for future in futures if future in done]
            if not pending:
                return results
            count = self._ticks.value
            rate, before = (count - before) / PROGRESS_SECONDS, count
            say(f"{time.monotonic() - began:5.0f} s: {count:,} {unit} on this machine, {rate:.1f} a second")


@contextlib.contextmanager
def start_processes(connect: Callable[[], Store], settings: Settings) -> Iterator[Processes]:
    """Yields once every process has connected and has worked out the plan."""
    context = multiprocessing.get_context("spawn")
    ticks = context.Value("q", 0)
    shared = connect, ticks, context.Barrier(settings.processes)
    pool = ProcessPoolExecutor(settings.processes, context, _start, shared)
    others = set(multiprocessing.active_children())
    try:
        processes = Processes(pool, ticks, settings)
        processes.run("processes started", _warm_up, [()] * settings.processes)
        yield processes
    except BaseException:
        for process in set(multiprocessing.active_children()) - others:
            process.terminate()
        raise
    finally:
        pool.shutdown(cancel_futures=True)


def run_apart(work: Callable[..., T], *arguments: Any) -> T:
    """Calls it in a process that has ended on return. An embedded store writes for as long as its process lives."""
    others = set(multiprocessing.active_children())
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), _start_apart) as pool:
        try:
            return pool.submit(work, *arguments).result()
        except KeyboardInterrupt:
            for process in set(multiprocessing.active_children()) - others:
                process.terminate()
            raise


def _start_apart() -> None:
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Its parent passes it on, once.
    signal.signal(signal.SIGTERM, signal.default_int_handler)


def _start(connect: Callable[[], Store], ticks: "Synchronized[int]", barrier: Barrier) -> None:
    global _store, _ticks, _barrier
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    _store, _ticks, _barrier = connect(), ticks, barrier


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def _warm_up(store: Store, settings: Settings) -> None:
    plan_of(settings).table(0)
    tick()
    _barrier.wait()


def _call(task: Callable[..., T], *arguments: Any) -> T:
    return task(_store, *arguments)
