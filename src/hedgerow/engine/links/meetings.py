"""Stored audio never gives way to a link.

Where a linked row stays or comes, and a row with the same audio stored or absorbed is left out or replaced, the link is
absorbed before the draft lands. No ruling changes, nor the order of a scan.
"""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import pairwise

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.cells import lookup
from hedgerow.engine.links import absorbed
from hedgerow.engine.operations.operation import Attempt
from hedgerow.format import links, payloads
from hedgerow.format.claims import I64, POSITION_BITS, distinct
from hedgerow.format.pack import Pointer
from hedgerow.format.payloads import APART
from hedgerow.format.segment import TARGET_BYTES, addresses_of, part_bounds
from hedgerow.storage.objects import Lost

_COLUMNS = {"payload": pa.binary(), APART: pa.binary()}


async def keep_bytes(attempt: Attempt, ours: I64, theirs: I64 | pa.Table, among: I64, taken: I64) -> None:
    """The rows at the indexes `among` have met, and theirs were `taken` at some. A write gives its own as a table."""
    if not len(met := among[ours[among] != 0]):
        return
    is_taken = np.isin(met, taken)
    for staying, leaving, at in (ours, theirs, met[~is_taken]), (theirs, ours, met[is_taken]):
        if not (linked := await _links(attempt, staying, at)):
            continue
        others = await _links(attempt, leaving, np.array(list(linked)))
        await _absorb_from(attempt, leaving, {at: link for at, link in linked.items() if at not in others})
        if others := {at: link for at, link in others.items() if link != linked[at]}:
            kept = np.zeros_like(ours)
            kept[list(others)] = await absorbed.find(attempt.engine, list(others.values()))
            await _absorb_from(attempt, kept, {at: linked[at] for at in others if kept[at]})


async def meet_again(attempt: Attempt, target: Pointer, written: Sequence[int]) -> None:
    """For a plan that was kept: the audio of the rows that it replaces may have been absorbed since."""
    engine = attempt.engine
    for number, segment in (await engine.segments.entries(written)).items():
        if segment.has_links:
            version, every = await engine.commits.version(target), np.arange(segment.size)
            matches = await lookup.probe(engine, version, await engine.segments.claims(segment))
            ours = await lookup.find_rows(version, matches, segment.size)
            await keep_bytes(attempt, ours, addresses_of(number, segment), every, every)


async def _absorb_from(attempt: Attempt, rows: I64 | pa.Table, linked: Mapping[int, bytes]) -> None:
    at, column = np.array(list(linked), np.int64), pa.array(linked.values(), pa.binary())
    for start, stop in pairwise(part_bounds(payloads.sizes(column), TARGET_BYTES) if linked else []):
        await _absorb(attempt, column[start:stop], await _take(attempt, rows, at[start:stop]))


async def _absorb(attempt: Attempt, linked: pa.Array, stored: Mapping[str, pa.Array]) -> None:
    from hedgerow.engine.writing.absorbing import absorb  # It is a write itself, of rows with no links.

    engine, names = attempt.engine, [payloads.name(each).names for each in ({APART: linked}, stored)]
    if not len(same := np.flatnonzero(values.equal(*names))):
        return
    data = None
    with suppress(Lost):  # Of audio that the store has lost, a link is the better copy.
        data = await engine.segments.payloads({name: each.take(same) for name, each in stored.items()})
    if data is not None:
        await absorb(engine, attempt.intent.permit.token, linked.take(same).to_pylist(), data)
    elif len(same) > 1:
        for half in np.array_split(same, 2):
            await _absorb(
                attempt, linked.take(half), {name: each.take(half) for name, each in stored.items()}
            )


async def _links(attempt: Attempt, rows: I64 | pa.Table, at: I64) -> dict[int, bytes]:
    segments = attempt.engine.segments
    if isinstance(rows, pa.Table):
        apart = rows[APART].take(at) if APART in rows.column_names else pa.nulls(0)
    else:
        numbers = rows[at := at[rows[at] != 0]] >> POSITION_BITS
        if not any(each.has_links for each in (await segments.entries(distinct(numbers).tolist())).values()):
            return {}
        apart = (await segments.take(rows[at], {APART: pa.binary()}))[APART]
    return {int(at[index]): link for index, link in links.among(apart).items()}


async def _take(attempt: Attempt, rows: I64 | pa.Table, at: I64) -> dict[str, pa.Array]:
    if not isinstance(rows, pa.Table):
        return await attempt.engine.segments.take(rows[at], _COLUMNS)
    return {
        name: values.canonical(rows[name].take(at) if name in rows.column_names else pa.nulls(len(at)), type)
        for name, type in _COLUMNS.items()
    }
