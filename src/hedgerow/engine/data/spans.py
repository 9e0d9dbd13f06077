"""Reading a short span of each of many segments, such as its header or its words."""

from collections.abc import Sequence
from itertools import accumulate, pairwise

from hedgerow.engine.data import _pages
from hedgerow.storage.gathering import get_many
from hedgerow.storage.objects import Bytes, Local, Objects, Span
from hedgerow.util.tasks import offload, pace

_MANY_SPANS = 8
_SPANS_A_CALL = 256


async def read_spans(objects: Objects, wanted: Sequence[tuple[str, Span, int]]) -> list[Bytes]:
    """`get_many`, for short spans that come with their checksums. Those at hand are read in a few native calls."""
    if len(wanted) < _MANY_SPANS or not isinstance(objects, Local):
        return await get_many(objects, [each[:2] for each in wanted])
    found: list[Bytes] = []
    unread: list[int] = []
    for first in range(0, len(wanted), _SPANS_A_CALL):
        if first:
            await pace.give_way()
        some = wanted[first : first + _SPANS_A_CALL]
        bounds = [0, *accumulate(span.length for _, span, _ in some)]
        placed = tuple(
            (objects.place(name), span.offset, span.offset + span.length, checksum, to)
            for (name, span, checksum), to in zip(some, bounds, strict=False)
        )
        room = memoryview(bytearray(bounds[-1]))
        unread += [first + at for at in await offload(len(room), _pages.fill, room, placed)]
        found += [room[start:stop] for start, stop in pairwise(bounds)]
    if unread:
        for at, data in zip(unread, await get_many(objects, [wanted[at][:2] for at in unread]), strict=True):
            found[at] = data
    return found
