"""Parts: the segments that hold large payloads. Each claims the keys of its chunks, so the index finds them.

A part is published by joining the log, and only a full collection deletes one, after condemning it as it would a pack.
So a write may name any part that it finds neither condemned nor gone after its epoch began,
once it has verified its copies.
"""

import os
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from xxhash import xxh3_64_intdigest

from hedgerow.engine.core import Engine
from hedgerow.engine.data import apart
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.operations.operation import Stale
from hedgerow.format import payloads, records, segment
from hedgerow.format.claims import POSITION_BITS, POSITION_MASK, Claims, claim_ids, distinct
from hedgerow.format.records import PART_PRODUCER, decode
from hedgerow.format.segment import Segment
from hedgerow.storage.copies import secure
from hedgerow.storage.objects import Bytes
from hedgerow.storage.refs import BULK_KEYS, Entry
from hedgerow.storage.urgency import putting_cold
from hedgerow.util.tasks import offload

PARTS_AT_ONCE = 4
_COLUMNS = {"key": pa.binary(), "offset": pa.uint32(), "checksum": pa.uint64()}


class Held(NamedTuple):
    """A chunk that the store has."""

    number: int
    place: bytes
    token: str
    """The name of the token that sent it."""


class Unsound(NamedTuple):
    """A part of which no intact copy was found."""

    number: int
    entry: Segment
    keys: dict[int, bytes]
    """Those that were looked for and that it has, by their positions."""


class Found(NamedTuple):
    held: dict[bytes, Held]
    unsound: list[Unsound]
    log_end: int


class Stored(NamedTuple):
    held: dict[bytes, Held]
    has_rivals: bool
    """Whether earlier parts have some of its chunks. Their writers may yet write those parts again."""


async def find(engine: Engine, keys: Collection[bytes], new_after: int | None = None) -> Found:
    """A chunk is held only by a part that is as safe as a new one. Those after `new_after` are, and are not read.

    Where several parts have a chunk, all writers choose the same one, so that the others can be collected.
    """
    (stored_end,) = await engine.refs.get(records.LOG_END)
    return await find_upto(engine, keys, stored_end, new_after)


async def find_upto(
    engine: Engine, keys: Collection[bytes], stored_end: Entry | None, new_after: int | None = None
) -> Found:
    """`find`, for a caller who has just read `LOG_END`."""
    end = decode(stored_end.value, type=int) if stored_end else 0
    if not (end and keys):
        return Found({}, [], end)
    matches = (await engine.index.probe(_claims(engine, keys), end)).spread()
    entries = await usable(engine, distinct(matches.numbers()).tolist())
    old = {entry.object for number, entry in entries.items() if new_after is None or number <= new_after}
    lost, listed, unsound = await secure(engine.objects, old), list(keys), []
    for number in [number for number, entry in entries.items() if entry.object in lost]:
        own = matches.take(matches.numbers() == number)
        places = zip((own.addresses & POSITION_MASK).tolist(), own.queries.tolist(), strict=True)
        unsound.append(Unsound(number, entries.pop(number), {at: listed[query] for at, query in places}))
    addresses = distinct(matches.addresses[np.isin(matches.numbers(), list(entries))])
    stored = await engine.segments.take(addresses, _COLUMNS)
    headers = dict(zip(entries, await engine.segments.headers(entries.values()), strict=True))
    rows = zip((addresses >> POSITION_BITS).tolist(), *(stored[n].to_pylist() for n in _COLUMNS), strict=True)

    def rank(row: tuple[int, ...]) -> tuple[int, bool]:
        origin = entries[row[0]].origin
        return origin or row[0], not origin

    held = {
        key: _held(number, entries[number], headers[number].op_id, key, offset, checksum)
        for number, key, offset, checksum in sorted(rows, key=rank, reverse=True)
        if key in keys
    }
    return Found(held, unsound, end)


async def load(engine: Engine, keys: Sequence[bytes], held: Mapping[bytes, Held]) -> pa.Array:
    where = pa.array([key + held[key].place for key in keys], pa.binary())
    return await apart.load(engine.objects, pa.nulls(len(keys), pa.binary()), where)


async def store(
    engine: Engine, fence: Fence, token: str, chunks: Mapping[bytes, Bytes], among_bytes: int = 0
) -> Stored:
    """Store one part's worth of chunks, which were not found. One `among_bytes` of others is encoded in a thread.

    Reruns side by side send the same chunks at once. A chunk belongs to the first part in the log that has it, and a
    part with chunks that belong to others is written again without them.
    """
    number, entry, written = await _write(engine, fence, token, chunks, among_bytes)
    met = await engine.index.overlapping(number, entry, _claims(engine, chunks), number - 1)
    if all(other >= number for other in met):
        return Stored(written, has_rivals=False)
    found = written | (await find(engine, chunks, number - 1)).held
    own = {key: chunk for key, chunk in chunks.items() if found[key].number == number}
    if 0 < len(own) < len(chunks):
        found |= (await _write(engine, fence, token, own, among_bytes, origin=number))[2]
    return Stored(found, has_rivals=True)


def encode(
    engine: Engine, epoch: int, token: str, chunks: Mapping[bytes, Bytes], nonce: bytes, origin: int = 0
) -> tuple[segment.Encoded, list[list[Any]]]:
    """A part, and the values of its columns."""
    claims, bounds = _claims(engine, chunks), np.cumsum([segment.START_BYTES, *map(len, chunks.values())])
    lists: list[list[Any]] = [
        list(chunks),
        bounds[:-1].tolist(),
        list(map(xxh3_64_intdigest, chunks.values())),
    ]
    columns = {name: pa.array(each, t) for (name, t), each in zip(_COLUMNS.items(), lists, strict=True)}
    described = epoch, token, PART_PRODUCER, tuple(columns), columns, claims
    encoded = segment.encode(
        *described, objects=engine.objects, chunks=payloads.runs(chunks.values()), origin=origin, nonce=nonce
    )
    return encoded, lists


async def _write(
    engine: Engine, fence: Fence, token: str, chunks: Mapping[bytes, Bytes], among_bytes: int, origin: int = 0
) -> tuple[int, Segment, dict[bytes, Held]]:
    nonce = os.urandom(segment.NONCE_BYTES)
    (entry, data, packed), lists = await offload(
        among_bytes, encode, engine, fence.epoch, token, chunks, nonce, origin
    )
    engine.index.announce(entry, packed)
    with putting_cold():
        await engine.objects.put(entry.object, data)
    if (number := await engine.committer.append(entry, fence)) is None:
        raise Stale
    return number, entry, {row[0]: _held(number, entry, token, *row) for row in zip(*lists, strict=True)}


async def usable(engine: Engine, numbers: Collection[int]) -> dict[int, Segment]:
    """Those of these segments that are parts, and neither condemned nor gone."""
    entries = await engine.log.get(numbers)
    parts = [(number, entry) for number, entry in entries.items() if entry.producer == PART_PRODUCER]
    found, step = dict[int, Segment](), max(1, BULK_KEYS // 2)
    for batch in (parts[start : start + step] for start in range(0, len(parts), step)):
        condemned, gone = (
            [prefix + entry.object for _, entry in batch] for prefix in (records.CONDEMNED, records.GONE)
        )
        _, entered, settled = await engine.read(condemned, gone)
        notes = [*entered, *settled]
        found.update(part for at, part in enumerate(batch) if notes[at :: len(batch)] == [None] * 2)
    return found


def _held(number: int, entry: Segment, token: str, key: bytes, offset: int, checksum: int) -> Held:
    place = payloads.PLACE.pack(number, bytes.fromhex(entry.object), offset, payloads.size_of(key), checksum)
    return Held(number, place, token)


def _claims(engine: Engine, keys: Collection[bytes]) -> Claims:
    return claim_ids(engine.store.archive_secret, pa.array(list(keys), pa.binary()))
