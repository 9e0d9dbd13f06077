"""Streams of a commit's rows, fetched a few requests ahead."""

import os
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cache, partial
from itertools import chain
from time import monotonic
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.request import Request
from hedgerow.client.session import Session
from hedgerow.errors import HedgerowError, InvalidInput, NotFound, Unavailable
from hedgerow.format.claims import I64
from hedgerow.service import messages
from hedgerow.service.audio import FindLinked
from hedgerow.service.messages import Piece
from hedgerow.util.threads import Interest, Pool

T = TypeVar("T")
U = TypeVar("U")
BATCH_ROWS = 1 << 18
BATCH_BYTES = 16 << 20
WINDOW_ROWS = 1 << 19
WINDOW_BYTES = 32 << 20
"""A plain scan's batches may be as large as a full segment, since its time goes with their number."""
_BATCH_PIECES = 1024
_JOINED_PIECES = 256
"""What a piece that stands for many tiny segments counts as."""
_PREFETCH = 8
_MOST_PREFETCH = 16
_LEAST_PREFETCH = 2
_AHEAD_SECONDS = 2.0
_MOST_THREADS = 512
_SHARE_ROWS = 100
_SEARCH_ROWS = 1 << 20
_SHARED_ROWS = range(2 * _SHARE_ROWS, 16_384)
"""The look-ups that are shared among a cluster's processes. Shares of a larger one would read the same pages."""
_level = ContextVar("level", default=0)
"""How many prefetches this thread works within. A task waits only for the next level's, so none waits for its own."""


@dataclass(frozen=True)
class Source:
    """A commit, and how many rows it has."""

    session: Session
    commit: str
    rows: int

    def between(self, start: int, stop: int, columns: list[str]) -> Iterator[pa.RecordBatch]:
        """The rows from `start` to `stop`."""

        def read(window: list[Piece]) -> tuple[list[Piece], Any]:
            with suppress(
                InvalidInput
            ):  # If it proves too large, it is read by position, which stops in time.
                request = messages.Read(self.commit, window, columns, self.session.is_remote)
                return window, self.session.exchange(request)
            return window, None

        windows = _windows(self._pieces(start, stop, columns), WINDOW_ROWS, WINDOW_BYTES)
        for window, answer in self._stream(read, windows, _MOST_PREFETCH):
            first, start = start, start + sum(piece[2] - piece[1] for piece in window)
            if answer:
                yield from list(counted(_restored(*answer).to_batches(), start - first))
            else:
                yield from self.at([np.arange(first, start)], columns)

    def at(self, groups: Iterable[I64], columns: list[str]) -> Iterator[pa.RecordBatch]:
        """The rows at each group of positions. A group makes one batch, or more if it turns out large."""
        request = messages.Take(self.commit, columns, self.session.is_remote)
        asked = (pa.table({"position": positions}) for positions in groups)
        for wanted, answer in self._stream(lambda each: (each, self.session.exchange(request, each)), asked):
            first = _restored(*answer)
            yield from first.to_batches()
            if len(first) < len(wanted):
                for table in self.answers(request, wanted.slice(len(first))):
                    yield from table.to_batches()

    def look_up(self, request: messages.Get | messages.Take, wanted: pa.Table) -> pa.Table:
        """The rows of `wanted`, in its order."""
        if len(wanted) in _SHARED_ROWS and self.session.is_remote:
            step = max(-(-len(wanted) // _PREFETCH), _SHARE_ROWS)
            shares = (wanted.slice(start, step) for start in range(0, len(wanted), step))
            with suppress(InvalidInput, NotFound):  # A refusal must count and number all the rows asked for.
                answered = prefetch(lambda share: pa.concat_tables(self.answers(request, share)), shares)
                return pa.concat_tables(answered)
        return pa.concat_tables(self.answers(request, wanted))

    def answers(self, request: Request[Any], wanted: pa.Table, as_links: bool = False) -> Iterator[pa.Table]:
        """Ask until every row of `wanted` is answered."""
        step, exchange = BATCH_ROWS, self.session.exchange_links if as_links else self.session.exchange
        while True:
            table = _restored(*exchange(request, wanted.slice(0, step)))
            yield table
            wanted, step = wanted.slice(len(table)), min(2 * len(table), BATCH_ROWS)
            if not len(wanted):
                return

    def missing(self, producer: str, key: str, count: int) -> Iterator[pa.RecordBatch]:
        """The ids of the `count` rows that lack a key."""
        windows = _searches(self._holders(producer, key, count))
        for table in prefetch(
            lambda w: self.session.fetch(messages.MissingIn(self.commit, producer, key, w)), windows
        ):
            yield from (batch for batch in table.to_batches() if len(batch))
            if not (count := count - len(table)):
                return

    def linked(self) -> Iterator[pa.Table]:
        """The "start" and "stop" addresses of the rows that may have links."""
        start = 0
        while start < self.rows:
            start, ranges = self.session.exchange(FindLinked(self.commit, start))
            yield ranges

    def _stream(self, fetch: Callable[[T], U], items: Iterable[T], most: int = 0) -> Iterator[U]:
        """`prefetch`, for large answers."""
        if not self.session.is_remote:
            return prefetch(fetch, items)
        depth = _depth(self.session.target)
        return prefetch(partial(depth.timed, fetch), items, most=most, allowed=lambda: depth.answers)

    def _holders(self, producer: str, key: str, count: int) -> Iterable[Piece]:
        """Pieces that hold all the rows that lack a key. A guess at where they are is proved by their count."""

        def count_in(pieces: Iterable[Piece]) -> int:
            asked = (messages.CountMissing(self.commit, producer, key, each) for each in _searches(pieces))
            return sum(prefetch(self.session.call, asked))

        # They are most often among the newest rows,
        start, step, left = self.rows, count, count
        while left and self.rows - start + step <= max(count, self.rows // 32) <= self.rows // 8:
            left -= count_in(self._pieces(start - step, start))
            start, step = start - step, 2 * step
        if not left:
            return self._pieces(start, self.rows)
        # or else in a few long stretches, which a sample of the rows will meet.
        if count <= self.rows // 8:
            windows = _searches(self._pieces(0, start))
            asked = (messages.SampleMissing(self.commit, producer, key, window) for window in windows)
            suspects = list(chain.from_iterable(prefetch(self.session.call, asked)))
            if (
                sum(stop - first for _, first, stop, _ in suspects) <= self.rows // 4
                and count_in(suspects) == left
            ):
                return chain(suspects, self._pieces(start, self.rows))
        return self._pieces(0, self.rows)

    def _pieces(self, start: int, stop: int, columns: list[str] | None = None) -> Iterator[Piece]:
        while start < stop:
            for piece in self.session.call(messages.ListPieces(self.commit, start, stop, columns)):
                yield piece
                start += piece[2] - piece[1]


class Depth:
    """How many large answers a stream may ask for ahead. On a slow link, more would only wait in the nodes."""

    def __init__(self) -> None:
        self.answers = _LEAST_PREFETCH

    def timed(self, fetch: Callable[[T], U], item: T) -> U:
        began = monotonic()
        answer = fetch(item)
        wanted = self.answers // 2 if monotonic() - began > _AHEAD_SECONDS else self.answers + 2
        self.answers = min(max(wanted, _LEAST_PREFETCH), _MOST_PREFETCH)
        return answer


@cache
def _depth(target: str) -> Depth:
    return Depth()


def _restored(sparse: list[messages.Sparse] | None, table: pa.Table) -> pa.Table:
    """It takes many short steps, so threads that did it at once would mostly pass the interpreter lock around."""
    return values.restore(sparse, table) if sparse else table


def _searches(pieces: Iterable[Piece]) -> Iterator[list[Piece]]:
    return _windows(pieces, _SEARCH_ROWS, None)


def _windows(pieces: Iterable[Piece], most_rows: int, most_bytes: int | None) -> Iterator[list[Piece]]:
    """Group pieces into requests."""
    window: list[Piece] = []
    rows = size_bytes = count = 0
    for piece in pieces:
        segment, first, last, piece_bytes = piece
        weight = 1 if segment else _JOINED_PIECES
        rows, size_bytes, count = rows + last - first, size_bytes + piece_bytes, count + weight
        if window and (rows > most_rows or count > _BATCH_PIECES or (most_bytes and size_bytes > most_bytes)):
            yield window
            window, rows, size_bytes, count = [], last - first, piece_bytes, weight
        window.append(piece)
    if window:
        yield window


def prefetch(
    fetch: Callable[[T], U],
    items: Iterable[T],
    at_once: int = _PREFETCH,
    most: int = 0,
    allowed: Callable[[], int] = lambda: _MOST_THREADS,
) -> Iterator[U]:
    """Work on so many items ahead. While the caller has to wait for them, that number grows up to `most`."""
    ahead: deque[tuple[Future[U], T, int]] = deque()
    answered, interest = False, Interest()

    def result(work: Future[U], item: T, pid: int) -> U:
        if pid != os.getpid():  # A fork has left its thread behind.
            return fetch(item)
        try:
            return work.result()
        except Unavailable:
            if interest in _reading_ahead:
                raise
        return fetch(item)  # It was given up as the main thread ended, but another still wants it.

    try:
        _reading_ahead.add(interest)
        for item in items:
            level, pid = _level.get(), os.getpid()
            work = interest.bound(partial(_at_level, level + 1, fetch, item))
            ahead.append((_threads(pid, level).submit(work), item, pid))
            if len(ahead) == at_once < most and answered and not ahead[0][0].done():
                at_once += 1
            while len(ahead) >= min(at_once, allowed()):
                answered = True
                yield result(*ahead.popleft())
        while ahead:
            yield result(*ahead.popleft())
    finally:
        interest.give_up()
        _reading_ahead.discard(interest)
        for unwanted, _, pid in ahead:
            if pid == os.getpid():
                unwanted.cancel()


_reading_ahead: set[Interest] = set()


def _give_up_reading_ahead() -> None:
    """Python waits for the threads that read ahead before it closes the streams that a program still holds."""
    for interest in _reading_ahead.copy():
        _reading_ahead.discard(interest)
        interest.give_up()


with suppress(RuntimeError):  # The main thread has ended already.
    threading._register_atexit(_give_up_reading_ahead)  # type: ignore[attr-defined]


def _at_level(level: int, fetch: Callable[[T], U], item: T) -> U:
    _level.set(level)
    return fetch(item)


@cache
def _threads(pid: int, level: int) -> Pool:
    """They are kept, since a new thread takes fresh memory, which costs more than a look-up. A fork needs its own."""
    return Pool(_MOST_THREADS, "hedgerow-read")


# ------------------------------------------------------------------------------------------------------------
# An iterator that keeps raising once it has failed. A generator would just be finished, and the failure would
# then look like the end of the stream.


class StaysFailed(Iterator[T]):
    """It cannot go on instead: a `read_all` that fails drops the batches that it had taken."""

    def __init__(self, items: Iterable[T]) -> None:
        self._items = iter(items)
        self._failure: str | None = None

    def __next__(self) -> T:
        if self._failure:
            raise HedgerowError(f"this stream has failed, so start a new one: {self._failure}")
        try:
            return next(self._items)
        except StopIteration:
            raise
        except BaseException as error:
            self._failure = repr(error)
            raise


def reader(schema: pa.Schema, batches: Iterable[pa.RecordBatch]) -> pa.RecordBatchReader:
    return pa.RecordBatchReader.from_batches(schema, StaysFailed(batches))


def counted(batches: Iterable[pa.RecordBatch], rows: int) -> Iterator[pa.RecordBatch]:
    given = 0
    for batch in batches:
        if (given := given + len(batch)) > rows:
            break
        yield batch
    if given != rows:
        raise HedgerowError(f"the store gave {given:,} rows of a stream that has {rows:,}")
