"""The types of the rows that format 2 superseded, which it named by their bits alone.

Those rows are still stored. They are read only where an id has had a row whose types clash with the other side's.
"""

from collections.abc import Collection
from itertools import product

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup, row_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segments import Types
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.rules.merge_rules import NAME_BYTES, Cell, Namer, Removal
from hedgerow.engine.rules.rulings import Input, Step
from hedgerow.engine.rules.stored_cells import REMOVED_BYTES
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Matches, distinct
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.states import SEEN

_ROW_NAME_BYTES = NAME_BYTES + 8


async def typing_steps(
    engine: Engine, version: Version, revisions: I64, claims: Claims, other: pa.Table | I64
) -> list[Step]:
    """What must follow the steps of a version's cells, before they meet a write's rows or those at some addresses."""
    segments, at = engine.segments, np.flatnonzero(revisions)
    matches = (await lookup.probe_past(engine, version, claims.take(at))).spread()
    matches = matches.take(await version.states(matches.numbers()) & SEEN != 0)
    kept = await engine.log.get(distinct(matches.numbers()).tolist())
    headers = dict(zip(kept, await segments.headers(kept.values()), strict=True))
    old = {number: each for number, each in kept.items() if headers[number].version < 3}
    if not (revising := [number for number, each in old.items() if each.producer == ROW_PRODUCER]):
        return []
    offered = await _layouts(engine, other if isinstance(other, pa.Table) else other[at])
    rows = {number: await segments.types(each) for number, each in old.items() if each.producer is None}
    clashing = [number for number, types in rows.items() if _clash(types, offered)]
    differing, revised = (matches.queries[np.isin(matches.numbers(), each)] for each in (clashing, revising))
    if not len(doubtful := np.intersect1d(differing, revised)):
        return []
    matches = matches.take(np.isin(matches.queries, doubtful))
    had = matches.take(np.isin(matches.numbers(), list(rows)))
    names = (await row_revisions.names_at(segments, had.addresses))[0].tolist()
    was_undone = np.isin(had.addresses, await _undone(engine, matches, revising, len(at)))
    # A merge with `prefer` supersedes too, so a row that no write took counts unless one with its bits was taken.
    found: dict[int, set[bytes]] = {query: set() for query in doubtful.tolist()}
    taken = {name[:NAME_BYTES] for name, is_taken in zip(names, was_undone, strict=True) if is_taken}
    for query, name, is_taken in zip(had.queries.tolist(), names, was_undone, strict=True):
        if is_taken or name[:NAME_BYTES] not in taken:
            found[query].add(name)
    joined = list(map(b"".join, found.values()))
    return [Step(at[doubtful], [Input("legacy", pa.array(joined, pa.binary()))], _typed)]


async def _layouts(engine: Engine, rows: pa.Table | I64) -> list[Types]:
    if isinstance(rows, pa.Table):
        return [dict(zip(rows.column_names, rows.schema.types, strict=True))]
    entries = await engine.segments.entries(distinct(rows[rows != 0] >> POSITION_BITS).tolist())
    return [await engine.segments.types(each) for each in entries.values()]


def _clash(types: Types, others: Collection[Types]) -> bool:
    return any(
        name in other and values.unify(types[name], values.logical_type(other[name])) is None
        for name, other in product(types, others)
    )


async def _undone(engine: Engine, matches: Matches, revising: list[int], count: int) -> I64:
    """The rows that were removed or replaced by the writes which stored these segments of revisions."""
    numbers, found = np.intersect1d(revising, matches.numbers()), [np.zeros(0, np.int64)]
    for number, commit in zip(numbers.tolist(), await writers(engine, numbers << POSITION_BITS), strict=True):
        if isinstance(commit, Commit) and len(commit.parents) == 1:
            before = await lookup.find_rows(await engine.commits.version(commit.parents[0]), matches, count)
            found.append(before[matches.queries[matches.numbers() == number]])
    return np.concatenate(found)


def _typed(cell: Cell, _: Namer, joined: bytes) -> Cell:
    """A row that was wrongly kept out before is forgotten, since it is not held. So it can come again."""
    names = [joined[at : at + _ROW_NAME_BYTES] for at in range(0, len(joined), _ROW_NAME_BYTES)]
    superseded = {name for name in names if name[:NAME_BYTES] in cell.past}
    past = cell.past - {name[:NAME_BYTES] for name in superseded} | superseded
    removals = dict(cell.removals)
    for name, removal in cell.removals.items():
        contents = [each for each in names if each.startswith(removal.content)]
        if len(removal.content) == REMOVED_BYTES and len(contents) == 1:
            removals[name] = Removal(contents[0], removal.time, removal.withdraws)
    standing = Cell(cell.puts, removals, past).standing
    freed = {name for content in standing.keys() - cell.standing.keys() for name in standing[content]}
    return Cell({name: put for name, put in cell.puts.items() if name not in freed}, removals, past)
