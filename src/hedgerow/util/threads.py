"""A thread pool for the library's own work inside a caller's process."""

import threading
from collections.abc import Callable
from concurrent import futures
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class Pool(ThreadPoolExecutor):
    """Python closes every pool when the main thread ends, though other threads may go on using the store.

    From then on, this one starts a thread for each piece of work, since a piece may wait for its submitter.
    """

    def __init__(self, max_workers: int | None = None, thread_name_prefix: str = "") -> None:
        super().__init__(max_workers, thread_name_prefix)
        self._room = threading.Semaphore(self._max_workers)
        self._late: set[Future[Any]] = set()

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        try:
            return super().submit(fn, *args, **kwargs)
        except RuntimeError as error:
            if "cannot schedule new futures" not in str(error):
                raise
        done: Future[T] = Future()

        def work() -> None:
            try:
                done.set_result(fn(*args, **kwargs))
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
