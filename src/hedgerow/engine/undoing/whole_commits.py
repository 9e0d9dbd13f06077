"""The check that a branch has the whole commit that it is asked to revert. It must have had each row and value
that the commit changed, as the commit left them.

Otherwise a later merge could bring the rest, as if nothing was undone. How the branch came by them does not matter, and
what it has had it never loses, so the answer holds at any later head.
"""

from typing import NoReturn

import numpy as np

from hedgerow.api.limits import key_column
from hedgerow.engine.cells import lookup, row_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting.revivals import Rows, Values, ask_rows, ask_values, lacks
from hedgerow.engine.graph.version import Version
from hedgerow.engine.rules.merge_rules import Cell, Namer, are_equal
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64, Mask, claimed_addresses
from hedgerow.format.segment import Segment
from hedgerow.format.states import SEEN


async def require(
    engine: Engine, target: Version, before: Version, after: Version, came: list[tuple[int, Segment, Mask]]
) -> None:
    """`came` has the positions that the commit gained. Only those that the target may not have had are read."""
    for number, segment, gained in came:
        if await target.state(number) & SEEN:
            continue
        if (doubtful := gained & ~await target.held(number, segment.size)).any():
            check = _check_rows if segment.claims_ids else _check_values
            await check(engine, segment, doubtful, (target, before, after))


async def _check_rows(engine: Engine, segment: Segment, which: Mask, sides: tuple[Version, ...]) -> None:
    claims = (await engine.segments.claims(segment)).take(which)
    matches, every = await lookup.probe_live(engine, claims, *sides), np.arange(len(claims.keys))
    ours, before, after = [Rows(side, await lookup.find(side, matches, len(every))) for side in sides]
    at = np.flatnonzero(await ask_rows(engine, claims, _differs, before, after, every))
    if len(at) and len(at := at[await ask_rows(engine, claims, lacks, ours, after, at) != 0]):
        await _refuse(engine, "the row", np.maximum(before.found.rows, after.found.rows)[at])


async def _check_values(engine: Engine, segment: Segment, which: Mask, sides: tuple[Version, ...]) -> None:
    producer = segment.producer
    assert producer
    rows = claimed_addresses(producer, await engine.segments.claims(segment))[which]
    found = []
    for side in sides:
        anchors = await row_revisions.translate(engine, rows, sides[-1], side)
        stored = await lookup.find_values(engine, side, producer, segment.keys, anchors, with_removals=True)
        found.append({key: Values(side, anchors, stored[key]) for key in segment.keys})
    for key in segment.keys:
        ours, before, after = (each[key] for each in found)
        at = np.flatnonzero(
            await ask_values(engine, producer, key, _differs, before, after, np.arange(len(rows)))
        )
        if len(at) and len(at := at[await ask_values(engine, producer, key, lacks, ours, after, at) != 0]):
            await _refuse(engine, key_column(producer, key), rows[at])


def _differs(one: Cell, other: Cell, _: Namer) -> bool:
    return not are_equal(one.content, other.content)


async def _refuse(engine: Engine, what: str, rows: I64) -> NoReturn:
    id = (await lookup.ids_at(engine, rows[:1]))[0].as_py()
    raise InvalidInput(
        f"a revert needs its whole commit, and this branch has not had its change to {what} of {id!r}; "
        "revert it on a branch that has, such as a subset's source, and merge that or a new subset of it"
    )
