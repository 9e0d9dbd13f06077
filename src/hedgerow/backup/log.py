"""The log of a cut. It reads a shelf only if that may have a part that is wanted."""

from collections.abc import AsyncIterator, Iterable
from typing import Protocol

from hedgerow.backup.cut import Cut
from hedgerow.format import shelves
from hedgerow.format.records import LogPart, decode
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Bytes, Span


class Readable(Protocol):
    async def get(self, name: str, span: Span | None = None) -> Bytes: ...


async def parts(objects: Readable, cut: Cut, but: Cut | None = None) -> AsyncIterator[LogPart]:
    """In the order of their keys, less those that another cut has too."""
    for shelf, values in sorted(cut.log.items()):
        if not but or but.log.get(shelf) != values:
            known = await stretch(objects, but, shelf) if but else {}
            for last, part in (await stretch(objects, cut, shelf)).items():
                if known.get(last) != part:
                    yield part


async def nearest(objects: Readable, cut: Cut, number: int) -> AsyncIterator[LogPart]:
    """All the parts, roughly by their distance from this entry."""
    start = number - shelves.ENTRIES // 2
    for shelf in sorted(cut.log, key=lambda key: abs(int(key.removeprefix(shelves.SHELF)) - start)):
        for part in sorted(
            (await stretch(objects, cut, shelf)).values(), key=lambda it: abs(it.first - number)
        ):
            yield part


async def stretch(objects: Readable, cut: Cut, shelf: str) -> dict[int, LogPart]:
    """The parts that belong to the shelf with this key, whether or not they are on it, by their last entries."""
    values, found = dict(cut.log.get(shelf, {})), dict[int, LogPart]()
    if shelf in values:
        record = decode(values.pop(shelf), type=shelves.Shelf)
        found = record.parts_in(await objects.get(*record.objects))
    found |= {shelves.last_in(key): decode(value, type=LogPart) for key, value in values.items()}
    return dict(sorted(found.items()))


async def entries(objects: Readable, part: LogPart) -> Iterable[tuple[int, Segment | None]]:
    held = part.entries
    listed = decode(await objects.get(held), type=list[Segment | None]) if isinstance(held, str) else held
    return enumerate(listed, part.first)
