"""Reading the payloads that lie apart from their rows, straight into the array that is returned."""

from collections.abc import Sequence
from typing import TypeAlias

import pyarrow as pa

from hedgerow.engine.data import _pages
from hedgerow.errors import InvalidInput
from hedgerow.format import payloads
from hedgerow.format.segment import pages_span
from hedgerow.storage.coding.pieces import FULL_BYTES
from hedgerow.storage.gathering import get_many
from hedgerow.storage.objects import Local, Objects
from hedgerow.util.tasks import map_eagerly, offload, pace, wait_for
from hedgerow.values.layout import TOO_LARGE

_BATCHES_AT_ONCE = 8

_Wanted: TypeAlias = tuple[int, int, int, int, bytes]
"""Where a chunk starts and stops in its object, its checksum, where it goes, and the object."""


async def load(objects: Objects, inline: pa.Array, apart: pa.Array) -> pa.Array:
    """The whole column "payload", from its two stored columns."""
    if apart.null_count == len(apart):
        return inline
    wanted: list[_Wanted] = []
    ends = [size_bytes := 0]
    for each in (apart.drop_null() if apart.null_count else apart).to_pylist():
        if payloads.is_link(each):  # Readers come by `engine.links.absorbed`.
            raise InvalidInput("this needs the bytes of linked audio, which only a client can read")
        for _, name, offset, size, checksum in payloads.places(each):
            wanted.append((offset, offset + size, checksum, size_bytes, name))
            size_bytes += size
        ends.append(size_bytes)
    if size_bytes + inline.buffers()[2].size > payloads.MOST_COLUMN_BYTES:
        raise InvalidInput(TOO_LARGE)
    await wait_for(size_bytes)
    data = pa.allocate_buffer(size_bytes)
    await _fill(objects, memoryview(data).cast("B"), wanted)
    copied_bytes = size_bytes if inline.null_count < len(inline) else 0
    return await offload(copied_bytes, payloads.joined, inline, apart, ends, data)


async def _fill(objects: Objects, room: memoryview, wanted: list[_Wanted]) -> None:
    if isinstance(objects, Local):
        places = {name: objects.place(name.hex()) for name in {each[4] for each in wanted}}
        placed = tuple((places[each[4]], *each[:4]) for each in wanted)
        if not (wanted := [wanted[at] for at in await offload(len(room), _pages.fill, room, placed)]):
            return

    async def read(runs: Sequence[list[_Wanted]]) -> None:
        await pace.give_way()
        found = await get_many(objects, [(run[0][4].hex(), pages_span(run, FULL_BYTES)) for run in runs])
        await pace.give_way()
        for run, data in zip(runs, found, strict=True):
            view = memoryview(data)
            for start, stop, _, at, _ in run:
                room[at : at + stop - start] = view[start - run[0][0] : stop - run[0][0]]

    await map_eagerly(read, _batches(wanted), _BATCHES_AT_ONCE)


def _batches(wanted: list[_Wanted]) -> list[list[list[_Wanted]]]:
    """Runs of chunks that lie side by side, in batches of about a part's size."""
    batches: list[list[list[_Wanted]]] = []
    room, end = 0, (b"", 0)
    for each in sorted(wanted, key=lambda each: (each[4], each[0])):
        start, stop, _, _, name = each
        if stop - start > room:
            batches.append([])
            room = payloads.PART_BYTES
        if not batches[-1] or end != (name, start):
            batches[-1].append([])
        batches[-1][-1].append(each)
        room, end = room - (stop - start), (name, stop)
    return batches
