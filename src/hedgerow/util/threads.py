"""A thread pool for the library's own work inside a caller's process."""

import threading
from collections.abc import Callable
from concurrent import futures
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from operator import attrgetter
from queue import SimpleQueue
from types import TracebackType
from typing import Any, Literal, ParamSpec, TypeVar

from hedgerow.util.giving_up import Interest

P = ParamSpec("P")
T = TypeVar("T")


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
