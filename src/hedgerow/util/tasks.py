"""Tools for the event loop: running tasks together, and sharing it between quick requests and heavy work."""

import asyncio
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Collection,
    Coroutine,
    Hashable,
    Iterable,
    Sequence,
)
from contextvars import ContextVar
from dataclasses import dataclass
from itertools import filterfalse
from time import monotonic
from typing import Any, Generic, TypeVar

from hedgerow.util import _recent

T = TypeVar("T")
U = TypeVar("U")


# ------------------------------------------------------------------------------------------------------------
# Small tools for the event loop.

_OFFLOAD_BYTES = 4 << 20
_ENDING_SECONDS = 5.0
"""A cancelled task has this long to clean up, which is more than a child process has to exit."""
_background: set[asyncio.Task[Any]] = set()


def spawn(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Start a task that runs to its end even if nobody keeps it."""
    task = asyncio.create_task(work)
    _background.add(task)
    task.add_done_callback(_background.discard)
    return task


def abandon(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel tasks whose outcomes no longer matter."""
    for task in tasks:
        if not task.cancel() and not task.cancelled():
            task.exception()  # Otherwise asyncio logs its failure as unnoticed.


def drop_frames(error: BaseException | None) -> None:
    """A future's error is in a cycle with the frames that it passed, which would keep their payloads alive."""
    while error and error.__traceback__:
        error.__traceback__ = None
        error = error.__cause__ or error.__context__


async def finish(tasks: Sequence[asyncio.Task[Any]]) -> None:
    """Wait for all the tasks. The first failure stops the rest."""
    try:
        await asyncio.gather(*tasks)
    finally:
        abandon(tasks)


async def side_by_side(*works: Coroutine[Any, Any, object]) -> None:
    """Run loops that outlive failures. If one fails, or the caller is cancelled, that is raised once all have ended.

    A `TaskGroup` would wait for ever for a task that lost its cancellation, or raise a failure in its place.
    """
    tasks = list(map(asyncio.create_task, works))
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
        for task in tasks:
            if task.done() and not task.cancelled():
                task.result()
    finally:
        cancel_for_good(tasks)
        await asyncio.wait(tasks)


def cancel_for_good(tasks: Collection[asyncio.Task[Any]]) -> None:
    """Cancel until they end. In a `gather`, a failure in the same turn of the loop replaces the cancellation."""
    abandon(tasks)
    if left := [task for task in tasks if not task.done()]:
        left[0].get_loop().call_later(_ENDING_SECONDS, cancel_for_good, left)


async def retry(
    call: Callable[[], Awaitable[T]],
    pauses_seconds: Iterable[float],
    on: type[Exception],
    but: tuple[type[Exception], ...] = (),
) -> T:
    """Call again after each pause, for as long as the call fails with `on`. The last failure is raised."""
    for pause in pauses_seconds:
        try:
            return await call()
        except but:
            raise
        except on:
            await asyncio.sleep(pause)
    return await call()


async def offload(size_bytes: int, work: Callable[..., T], *args: Any) -> T:
    """Compute in a thread if the data is large enough to stall the loop."""
    return await asyncio.to_thread(work, *args) if size_bytes > _OFFLOAD_BYTES else work(*args)


async def map_limited(work: Callable[[T], Awaitable[U]], items: Iterable[T], at_once: int = 32) -> list[U]:
    """Apply `work` to each item, a few at a time. The first failure stops the rest."""
    queue = list(items)
    if len(queue) <= 1:
        return [await work(queue[0])] if queue else []
    results: list[Any] = [None] * len(queue)
    positions = iter(range(len(queue)))

    async def drain() -> None:
        for position in positions:
            results[position] = await work(queue[position])

    await finish([asyncio.create_task(drain()) for _ in range(min(at_once, len(queue)))])
    return results


async def map_eagerly(work: Callable[[T], Awaitable[U]], items: Sequence[T], at_once: int) -> list[U]:
    """`map_limited` for work that seldom waits: it starts no task until an item does."""
    if len(items) <= 1:
        return [await work(item) for item in items]
    results: list[Any] = [None] * len(items)
    left = list(reversed(range(len(items))))
    helpers: list[asyncio.Task[None]] = []

    async def drain() -> None:
        try:
            while left:
                position = left.pop()
                results[position] = await work(items[position])
        finally:
            left.clear()

    def call_helpers() -> None:
        helpers.extend(asyncio.create_task(drain()) for _ in range(min(at_once - 1, len(left))))

    call = asyncio.get_running_loop().call_soon(call_helpers)
    try:
        await drain()
        for helper in helpers:
            await helper
    finally:
        call.cancel()
        abandon(helpers)
    return results


async def map_until_failure(
    work: Callable[[T], Awaitable[U]], items: Sequence[T], at_once: int, on: type[Exception]
) -> list[U]:
    """`map_eagerly`, as far as an item that fails with `on`, so that retries get further. Only the first one raises."""
    results: dict[int, U] = {}
    stop = len(items)

    async def keep(position: int) -> None:
        nonlocal stop
        try:
            if position < stop:
                results[position] = await work(items[position])
        except on:
            if not (stop := min(stop, position)):
                raise

    await map_eagerly(keep, range(stop), at_once)
    return [results[position] for position in range(stop)]


@dataclass(frozen=True)
class Waiting(Generic[T, U]):
    item: T
    answer: asyncio.Future[U]


class Batcher(Generic[T, U]):
    """Hands `work` everything that was submitted while its last call ran. `work` sets each answer."""

    def __init__(self, work: Callable[[list[Waiting[T, U]]], Awaitable[None]]) -> None:
        self._work = work
        self._waiting: list[Waiting[T, U]] = []
        self._running = False

    async def submit(self, item: T) -> U:
        answer: asyncio.Future[U] = asyncio.get_running_loop().create_future()
        self._waiting.append(Waiting(item, answer))
        if not self._running:
            self._running = True
            spawn(self._run())
        answer.add_done_callback(lambda _: abandon([answer]))  # Its caller may have left by then.
        return await asyncio.shield(answer)

    async def _run(self) -> None:
        room_keeper.set(None)
        try:
            while batch := self._waiting:
                self._waiting = []
                try:
                    await self._work(batch)
                except Exception as error:
                    for waiting in batch:
                        if not waiting.answer.done():
                            waiting.answer.set_exception(error)
        finally:
            self._running = False


class Cache(_recent.Recent[T]):
    """Immutable values within a budget of bytes. The least recently used go first."""

    def __init__(self, budget_bytes: int) -> None:
        super().__init__(budget_bytes)
        self._loading: dict[Hashable, list[asyncio.Future[T]]] = {}

    async def load(self, key: Hashable, fetch: Callable[[], Awaitable[tuple[T, int]]]) -> T:
        """Return the cached value, or fetch it with its size, once for all who ask meanwhile."""
        if (value := self.get(key)) is not None:
            return value
        if key not in self._loading:
            self._loading[key] = []
            spawn(self._fill(key, fetch))
        answer: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._loading[key].append(answer)
        return await answer

    async def _fill(self, key: Hashable, fetch: Callable[[], Awaitable[tuple[T, int]]]) -> None:
        """It answers the callers itself. Through `shield`, they would wait for one more turn of a busy loop."""
        room_keeper.set(None)
        waiting = self._loading[key]
        try:
            value, size_bytes = await fetch()
            self.put(key, value, size_bytes)
            for answer in filterfalse(asyncio.Future.done, waiting):
                answer.set_result(value)
        except Exception as error:
            for answer in filterfalse(asyncio.Future.done, waiting):
                answer.set_exception(error)
        finally:
            del self._loading[key]
            abandon(waiting)


# ------------------------------------------------------------------------------------------------------------
# Lets work say how much it is about to read, so that whoever runs it can have it wait for that memory.

room_keeper: ContextVar[Callable[[int], Awaitable[None]] | None] = ContextVar("keeper", default=None)
"""Work that several requests share must have none: those who hold the room may be waiting for it."""


async def wait_for(size_bytes: int) -> None:
    if wait := room_keeper.get():
        await wait(size_bytes)


# ------------------------------------------------------------------------------------------------------------
# Sharing a loop between quick requests and heavy work. See `journal/classes-and-costs.md`.
#
# A quick request takes many turns of the loop, and in each it would wait for a step of every heavy one. So while any is
# in progress, heavy steps go one at a time, and rest for as long as they ran.

_LEAST_REST_SECONDS = 0.001
"""A loop's timers are no finer."""
_LONGEST_REST_SECONDS = 0.02
_ITEMS_A_STEP = 32
_is_quick = ContextVar("is_quick", default=False)


class Pace:
    """A quick request runs inside `with`."""

    def __init__(self) -> None:
        self.quick = 0
        """How many are in progress."""
        self._owed_seconds = 0.0
        self._turns = asyncio.Lock()

    def __enter__(self) -> None:
        self.quick += 1
        _is_quick.set(True)

    def __exit__(self, *_: object) -> None:
        self.quick -= 1
        _is_quick.set(False)

    async def give_way(self) -> None:
        """Call it before each step of work that may be heavy."""
        if not self.quick or _is_quick.get():
            return await asyncio.sleep(0)
        async with self._turns:
            await asyncio.sleep(0)
            while self.quick and self._owed_seconds >= _LEAST_REST_SECONDS:
                began = monotonic()
                await asyncio.sleep(_LEAST_REST_SECONDS)
                self._owed_seconds -= monotonic() - began
        asyncio.get_running_loop().call_soon(self._charge, monotonic())

    async def each(self, items: Iterable[T]) -> AsyncIterator[T]:
        """Items that are each light work, such as columns. It gives way only if there are many."""
        for count, item in enumerate(items, 1):
            if count % _ITEMS_A_STEP == 0:
                await self.give_way()
            yield item

    def _charge(self, began: float) -> None:
        self._owed_seconds = min(max(self._owed_seconds, 0) + monotonic() - began, _LONGEST_REST_SECONDS)


pace = Pace()
"""The process's. Only a front has quick requests, and it has one loop."""
