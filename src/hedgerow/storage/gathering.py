"""Reading many objects, or spans of them: together, ahead of need, and again if no answer comes."""

import asyncio
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Protocol, TypeAlias, TypeVar

from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Bytes, Lost, Objects, Span, matches
from hedgerow.storage.refs import Moved
from hedgerow.util.tasks import map_eagerly, spawn

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Reading many objects, or spans of them, at once.

Wanted: TypeAlias = tuple[str, Span | None]

READS_AT_ONCE = 32
SMALL_BYTES = 16 << 10
_MANY_SMALL = 32


class Get(Protocol):
    async def __call__(self, name: str, span: Span | None = None) -> Bytes:
        """As `Objects.get`."""


class Gathering(ABC):
    """Objects for which one call for many reads costs less than a call for each."""

    @abstractmethod
    async def get_many(self, wanted: Sequence[Wanted]) -> list[Bytes]: ...

    async def get_small(self, names: Sequence[str]) -> dict[str, bytes]:
        return {}


async def get_small(objects: Objects, names: Sequence[str]) -> dict[str, bytes]:
    """Some of those with up to `SMALL_BYTES`, at a fraction of the cost of `get_many`. It never fails."""
    return (
        await objects.get_small(names) if isinstance(objects, Gathering) and len(names) >= _MANY_SMALL else {}
    )


async def get_many(objects: Objects, wanted: Sequence[Wanted]) -> list[Bytes]:
    """What `get` gives for each, or the first failure. The caller bounds the bytes, since all are held at once."""
    if len(wanted) == 1:
        return [await reread(objects.get, *wanted[0])]
    if isinstance(objects, Gathering):
        return await reread(objects.get_many, wanted)
    return await map_eagerly(lambda each: reread(objects.get, *each), wanted, READS_AT_ONCE)


def gathered(objects: Objects) -> Get:
    """A `get` for many tasks at once. The reads that begin in one turn of the loop are made together."""
    if isinstance(objects, Gathering):
        return _Gatherer(objects).get
    return lambda name, span=None: reread(objects.get, name, span)


class _Gatherer:
    def __init__(self, objects: Gathering) -> None:
        self._objects = objects
        self._waiting: dict[asyncio.Future[Bytes], Wanted] = {}

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        if not self._waiting:
            spawn(self._read_waiting())
        answer: asyncio.Future[Bytes] = asyncio.get_running_loop().create_future()
        self._waiting[answer] = name, span
        return await answer

    async def _read_waiting(self) -> None:
        waiting, self._waiting = self._waiting, {}
        reading = spawn(self._read(list(waiting.items())))
        await asyncio.wait(waiting)
        reading.cancel()  # All who asked may have left.

    async def _read(self, reads: list[tuple[asyncio.Future[Bytes], Wanted]]) -> None:
        """One object's failure is not the others', so they are then read singly."""
        if not (reads := [it for it in reads if not it[0].done()]):
            return
        try:
            found = await self._objects.get_many([wanted for _, wanted in reads])
        except Exception as error:
            if len(reads) > 1:
                await map_eagerly(lambda it: self._read([it]), reads, READS_AT_ONCE)
            elif not reads[0][0].done():
                reads[0][0].set_exception(error)
            return
        for (answer, _), data in zip(reads, found, strict=True):
            if not answer.done():
                answer.set_result(data)


# ------------------------------------------------------------------------------------------------------------
# Reading all the spans of many small objects with one read of each.


class Prefetched:
    """Gives many spans of an object for one read. Each is checked, and one that fails is read again by itself."""

    def __init__(self, objects: Objects) -> None:
        self._objects = objects
        self._unchecked: dict[str, Bytes] = {}

    async def fetch(self, last_spans: dict[str, Span]) -> None:
        """Read each object from its start to the end of this span."""
        names = [name for name, span in last_spans.items() if span.object_bytes <= SMALL_BYTES]
        self._unchecked.update(small := await get_small(self._objects, names))
        last_spans = {name: span for name, span in last_spans.items() if name not in small}
        wanted = [
            (name, Span(0, span.offset + span.length, lambda _: True, span.object_bytes))
            for name, span in last_spans.items()
        ]
        with suppress(Unavailable):
            self._unchecked.update(zip(last_spans, await get_many(self._objects, wanted), strict=True))

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        if span:
            data = bytes(self._unchecked.get(name, b"")[span.offset : span.offset + span.length])
            if matches(name, span, data):
                return data
        return await self._objects.get(name, span)


# ------------------------------------------------------------------------------------------------------------
# Asking again for a read that got no answer, so that work which makes hundreds of them does not start over.
#
# Without this, the chance that such work ends falls exponentially with its number of reads.

_MOST_REPEATS = 2
_QUICK_SECONDS = 1.0
"""A read that took longer to fail has met an outage, of which its caller should hear without more delay."""


async def reread(read: Callable[..., Awaitable[T]], *args: object) -> T:
    """Call `read`, which must change nothing, and again if it soon fails without an answer."""
    began, repeats = time.monotonic(), 0
    while True:
        try:
            return await read(*args)
        except (Lost, Moved):
            raise
        except Unavailable:
            if (repeats := repeats + 1) > _MOST_REPEATS or time.monotonic() - began > _QUICK_SECONDS:
                raise
