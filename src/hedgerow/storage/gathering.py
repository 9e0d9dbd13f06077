"""Reading many objects, or spans of them, at once."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Protocol, TypeAlias

from hedgerow.storage.objects import Bytes, Objects, Span
from hedgerow.storage.rereading import reread
from hedgerow.util.tasks import map_eagerly, spawn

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
