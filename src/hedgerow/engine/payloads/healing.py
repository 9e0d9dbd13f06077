"""Replacing lost audio by an intact copy that an import, a merge or a revert has at hand."""

from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.graph.version import Version
from hedgerow.engine.payloads import parts
from hedgerow.engine.payloads.parts import PARTS_AT_ONCE, Held, Unsound
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format import payloads, segment
from hedgerow.format.claims import I64, POSITION_BITS, Claims, distinct, grouped
from hedgerow.format.payloads import APART, KEY_BYTES
from hedgerow.format.segment import Segment
from hedgerow.storage import naming
from hedgerow.storage.copies import secure
from hedgerow.storage.objects import Bytes, Span, epoch_of
from hedgerow.storage.urgency import putting_cold
from hedgerow.util.tasks import map_limited, offload

# ------------------------------------------------------------------------------------------------------------
# Rebuilding lost parts during an import. An import promises that its audio can be read, also for the rows that
# the branch has already, and those rows can never name other parts.
#
# So a part that has lost every copy is made again, bit for bit, from the chunks that the import brought.
# The index says which chunks it had, unless it was lost before the index came by. Then only the rows that name it do.

_ROWS_AN_ID = 8
"""Of the rows that have the ids of an import on any branch, it reads this many times as many, the newest."""


class Offer(NamedTuple):
    """The large payloads of an import, once the store has sound copies of them. Those of links have no chunks."""

    claims: Claims
    keys: Mapping[int, bytes]
    """By index in `claims`."""
    chunks: Mapping[bytes, Sequence[bytes]]
    """The keys of each one's chunks."""
    held: Mapping[bytes, Held]


async def rebuild(engine: Engine, part: Unsound, held: Mapping[bytes, Held]) -> None:
    """Make again a part that the index has."""
    positions, offsets = sorted(part.keys), []
    with suppress(Unavailable):
        addresses = np.array(positions, np.int64) | part.number << POSITION_BITS
        offsets = (await engine.segments.take(addresses, {"offset": pa.uint32()}))["offset"].to_pylist()
    await _rebuild(engine, part.entry, [part.keys[at] for at in positions], offsets, held)


async def vouch_for_rows(engine: Engine, target: Version | None, offer: Offer, *, is_new: bool) -> None:
    """Refuse if a row has the payload that is offered for it, and that is lost and cannot be made again.

    If some of the audio `is_new` to the index, it may be that of a lost part, which other branches and pins name.
    """
    offered, claims = list(offer.keys.values()), offer.claims.take(np.array(list(offer.keys), np.int64))
    rows = np.zeros(len(offered), np.int64)
    if target:
        rows = (await lookup.find(target, await lookup.probe_live(engine, claims, target), len(offered))).rows
    known, present = {held.number for held in offer.held.values()}, np.flatnonzero(rows)
    named: dict[str, str] = {}
    same: list[bytes] = []
    async for group, stored in layouts.read(engine.segments, rows[present], ["id", APART]):
        aparts = stored[APART].to_pylist() if APART in stored else []
        for at, id, apart in zip(present[group].tolist(), stored["id"].to_pylist(), aparts, strict=False):
            if apart and apart.startswith(offered[at]) and not payloads.is_link(apart):
                same.append(apart)
                named |= {
                    name.hex(): id for number, name, *_ in payloads.places(apart) if number not in known
                }
    lost = await secure(engine.objects, named)
    if known and (lost or is_new):
        with suppress(Unavailable):  # Those rows may be lost or collected, and the import does not need them.
            same += await _of_any_branch(engine, claims, known)
        await _rebuild_named(engine, same, offer, known)
    for name, copies in (await secure(engine.objects, lost)).items():
        where = f"the stored audio of {named[name]!r}, in object {name},"
        if copies.unreachable:
            raise Unavailable(f"{where} cannot be reached")
        raise InvalidInput(
            f"{where} is lost or damaged, and this import has too little to rebuild that object. "
            "Import at once all the clips that were stored with it, and not as links, unless 0.5.0 stored them. "
            "Or remove the row and import it with restore=True"
        )


async def _of_any_branch(engine: Engine, claims: Claims, known: set[int]) -> list[bytes]:
    """The keys and places of rows with these ids, in segments that name parts other than the `known`."""
    if (matches := await engine.index.matches(claims, max(known))) is None:
        return []
    addresses = distinct(matches.spread().addresses)[-_ROWS_AN_ID * len(claims.keys) :]
    entries = await engine.log.get(distinct(addresses >> POSITION_BITS).tolist())
    naming_others = [number for number, entry in entries.items() if not known.issuperset(entry.parts)]
    addresses = addresses[np.isin(addresses >> POSITION_BITS, naming_others)]
    return list((await engine.segments.take(addresses, {APART: pa.binary()}))[APART].drop_null().to_pylist())


async def _rebuild_named(engine: Engine, aparts: Iterable[bytes], offer: Offer, known: set[int]) -> None:
    """Make again the lost parts in which rows with these keys and places have audio that is offered."""
    contents: dict[int, dict[int, bytes]] = {}
    for apart in aparts:
        chunks = offer.chunks.get(apart[:KEY_BYTES], ())
        for key, (number, _, offset, *_) in zip(chunks, payloads.places(apart), strict=False):
            contents.setdefault(number, {})[offset] = key
    entries = await parts.usable(engine, contents.keys() - known)
    lost = await secure(engine.objects, {entry.object for entry in entries.values()})

    async def make(number: int) -> None:
        offsets = sorted(contents[number])
        await _rebuild(engine, entries[number], [contents[number][at] for at in offsets], offsets, offer.held)

    await map_limited(make, [number for number in entries if entries[number].object in lost], PARTS_AT_ONCE)


async def _rebuild(
    engine: Engine, entry: Segment, keys: Sequence[bytes], offsets: Sequence[int], held: Mapping[bytes, Held]
) -> None:
    """It takes all of the part's chunks in order, or their offsets and a copy that is damaged only within them."""
    loaded = [memoryview(chunk.as_buffer()).cast("B") for chunk in await parts.load(engine, keys, held)]
    size_bytes, data = entry.header_offset + entry.header_length, None
    if entry.nonce and len(keys) == entry.size:
        chunks = dict(zip(keys, loaded, strict=True))
        described = engine, epoch_of(entry.object), entry.token, chunks, entry.nonce
        encoded, _ = await offload(size_bytes, parts.encode, *described)
        data = await offload(size_bytes, naming.completed, entry.object, encoded.data[:size_bytes])
    if data is None and offsets:
        patches = dict(zip(offsets, loaded, strict=True))
        if patched := await _patched(engine, entry.object, patches, size_bytes):
            data = await offload(size_bytes, naming.completed, entry.object, patched)
    if data:
        with putting_cold():
            await engine.objects.put(entry.object, data)


async def _patched(
    engine: Engine, name: str, chunks: Mapping[int, Bytes], size_bytes: int
) -> bytearray | None:
    with suppress(Unavailable):  # `vouch_for_rows` refuses the import, if it needs this part.
        data = bytearray(await engine.objects.get(name, Span(0, size_bytes, lambda _: True)))
        for offset, chunk in chunks.items():
            data[offset : offset + len(chunk)] = chunk
        return data
    return None


# ------------------------------------------------------------------------------------------------------------
# Choosing the intact copy in a merge or revert, which must not give up intact audio for a lost copy of it.
#
# Rows with the same audio nearly always name the same parts. Where two do not, both are verified. If the row that wins
# names a lost copy, that row is stored again with the places of the other. No ruling changes, since a row's name
# does not cover where its audio lies.


async def lost_of_pairs(engine: Engine, ours: I64, theirs: I64) -> I64:
    """Of each pair of rows, the one that has no good copy of audio which the other has, or 0."""
    found, pairs = np.zeros_like(ours), np.stack([ours, theirs])
    if not len(at := np.flatnonzero(pairs.all(axis=0) & (ours != theirs))):
        return found
    numbers = pairs[:, at] >> POSITION_BITS
    entries = await engine.segments.entries(distinct(numbers.ravel()).tolist())
    at = at[np.isin(numbers, [number for number, entry in entries.items() if entry.parts]).all(axis=0)]
    sides = [(await _aparts(engine, side)).to_pylist() for side in pairs[:, at]] if len(at) else ([], [])
    objects = {
        index: [{name.hex() for _, name, *_ in payloads.places(apart)} for apart in (one, other)]
        for index, one, other in zip(at.tolist(), *sides, strict=True)
        if one and other and one != other and one[:KEY_BYTES] == other[:KEY_BYTES]
        if not (payloads.is_link(one) or payloads.is_link(other))  # Those meet in `drafting.absorbing`.
    }
    unsound = await secure(engine.objects, {name for pair in objects.values() for name in pair[0] | pair[1]})
    for index, pair in objects.items():
        is_lost = [not names.isdisjoint(unsound) for names in pair]
        if is_lost.count(True) == 1:
            found[index] = pairs[is_lost.index(True), index]
    return found


async def mended(engine: Engine, rows: I64, intact: I64) -> AsyncIterator[tuple[I64, pa.Table]]:
    """These rows with the audio of the others, a segment's worth at a time, with their indexes."""
    for _, group in grouped(rows >> POSITION_BITS):  # So that none gains another's columns.
        async for at, columns in layouts.read(engine.segments, rows[group]):
            whole = pa.table(columns | {APART: await _aparts(engine, intact[group[at]])})
            for part in await offload(whole.nbytes, segment.cut, whole):
                yield group[at[part]], whole[part]


async def _aparts(engine: Engine, rows: I64) -> pa.Array:
    return (await engine.segments.take(rows, {APART: pa.binary()}))[APART]
