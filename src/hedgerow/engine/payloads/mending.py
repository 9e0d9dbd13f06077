"""A merge or revert must not give up intact audio for a lost copy of it.

Rows with the same audio nearly always name the same parts. Where two do not, both are verified. If the row that wins
names a lost copy, that row is stored again with the places of the other. No ruling changes, since a row's name
does not cover where its audio lies.
"""

from collections.abc import AsyncIterator

import numpy as np
import pyarrow as pa

from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.format import payloads, segment
from hedgerow.format.claims import I64, POSITION_BITS, distinct, grouped
from hedgerow.format.payloads import APART, KEY_BYTES
from hedgerow.storage.securing import secure
from hedgerow.util.tasks import offload


async def lost(engine: Engine, ours: I64, theirs: I64) -> I64:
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
