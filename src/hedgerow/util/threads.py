"""The library's own threads in a caller's process: their pool, stopping their retries, and large stacks."""

import threading
from collections.abc import Callable
from concurrent import futures
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from contextvars import ContextVar
from functools import partial
from operator import attrgetter
from queue import SimpleQueue
from types import TracebackType
from typing import Any, Literal, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# A thread pool for the library's own work inside a caller's process.


class _Condition(threading.Condition):
    """Python's own takes and frees its lock in Python code, where Ctrl-C can leave it taken."""

    __enter__ = property(attrgetter("_lock.__enter__"))
    __exit__ = property(attrgetter("_lock.__exit__"))


class Pool(ThreadPoolExecutor):
    """Python closes every pool when the main thread ends, though other threads may go on using the store.

    From then on, this one starts a thread for each piece of work, since a piece may wait for its submitter.
    Its work is given up if its block fails, or if it is shut down with no wait.
    """

    def __init__(self, max_workers: int | None = None, thread_name_prefix: str = "") -> None:
        super().__init__(max_workers, thread_name_prefix)
        self._room = threading.Semaphore(self._max_workers)
        self._late: set[Future[Any]] = set()
        self._interest = Interest()
        self._idle_semaphore._cond.__class__ = _Condition  # type: ignore[attr-defined]

    def _adjust_thread_count(self) -> None:
        """Ctrl-C can leave a starting thread stuck, so the main thread starts only one that nobody need wait for."""
        adjust = super()._adjust_thread_count
        has_enough = self._idle_semaphore._value or len(self._threads) >= self._max_workers
        if threading.current_thread() is not threading.main_thread() or has_enough:
            return adjust()
        ended = SimpleQueue[Exception | None]()

        def start() -> None:
            try:
                adjust()
                ended.put(None)
            except Exception as error:
                ended.put(error)

        threading.Thread(target=start, daemon=True).start()
        if error := ended.get():
            raise error

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> Literal[False]:
        try:
            self.shutdown(wait=error is None)
        finally:
            self._interest.give_up()  # Ctrl-C may have come during that wait.
        self.shutdown()
        return False

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        call = self._interest.bound(partial(fn, *args, **kwargs))
        try:
            future = super().submit(call)
            future._condition.__class__ = _Condition
            return future
        except KeyboardInterrupt:
            # It may have come while a thread started. Python would wait for that one at exit, and never wake it.
            threading._register_atexit(super().shutdown, False)  # type: ignore[attr-defined]
            raise
        except RuntimeError as error:
            if "cannot schedule new futures" not in str(error):
                raise
        done: Future[T] = Future()

        def work() -> None:
            try:
                done.set_result(call())
            except BaseException as error:
                done.set_exception(error)
            finally:
                self._late.discard(done)
                self._room.release()

        self._room.acquire()
        done.set_running_or_notify_cancel()
        self._late.add(done)
        try:
            threading.Thread(target=work).start()
        except RuntimeError:  # Python 3.12 starts no threads during exit handlers
            work()
        return done

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        super().shutdown(wait, cancel_futures=cancel_futures)
        if wait:
            futures.wait(self._late.copy())
        else:
            self._interest.give_up()


# ------------------------------------------------------------------------------------------------------------
# Telling threads that nobody waits for their work any more, so that they stop retrying it.
#
# Ctrl-C reaches only the main thread, and Python waits for the others before it exits.


class Interest:
    """Someone's wish for work that other threads do."""

    def __init__(self) -> None:
        self._is_lost = False

    def give_up(self) -> None:
        """It takes no lock, so a signal's handler may call it."""
        self._is_lost = True

    def bound(self, work: Callable[[], T]) -> Callable[[], T]:
        """The work, for another thread. It is given up with this interest, or with any that its maker serves."""
        return partial(_serving, (*_interests(), self), work)


_program = Interest()
"""Every thread serves it."""
_served: ContextVar[tuple[Interest, ...]] = ContextVar("served", default=())


def give_up_everything() -> None:
    _program.give_up()


def begin_anew() -> None:
    """Work that was given up stays so, and later work is wanted."""
    global _program
    if _program._is_lost:
        _program = Interest()


def watch() -> Callable[[], bool]:
    """It tells whether the work that begins now has been given up."""
    interests = _interests()
    return lambda: any(each._is_lost for each in interests)


def require_wanted() -> None:
    """For long work that waits for nothing."""
    if watch()():
        raise CancelledError


def _interests() -> tuple[Interest, ...]:
    return _served.get() or (_program,)


def _serving(interests: tuple[Interest, ...], work: Callable[[], T]) -> T:
    before = _served.set(interests)
    try:
        return work()
    finally:
        _served.reset(before)


# ------------------------------------------------------------------------------------------------------------
# Room for a library's recursion, which would otherwise end the process.

_STACK_BYTES = 256 << 20
"""Only the pages that are used take memory."""


def on_a_large_stack(function: Callable[[], T]) -> T:
    """It runs on the caller's own if no thread can be had."""
    outcome: Future[T] = Future()

    def run() -> None:
        try:
            outcome.set_result(function())
        except BaseException as error:
            outcome.set_exception(error)

    thread = threading.Thread(target=run, name="hedgerow-stack", daemon=True)
    usual = threading.stack_size(_STACK_BYTES)
    try:
        thread.start()
    except RuntimeError:
        return function()
    finally:
        if usual != _STACK_BYTES:  # Otherwise another caller has set it, and puts it back.
            threading.stack_size(usual)
    thread.join()
    return outcome.result()
