"""Completing corrected rows: the columns that a replace does not give are carried over from the rows it starts from.

A draft lands only while the branch has removed, replaced and restored no more rows, and has taken no rival of the rows
that the draft adds. So the starting rows are among its premises.
"""

from bisect import bisect
from collections.abc import AsyncIterator, Collection

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from xxhash import xxh3_64_intdigest

from hedgerow import values
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.data.segments import Types
from hedgerow.engine.drafting import cell_sets, extensions, revivals
from hedgerow.engine.drafting.cell_sets import RowCells
from hedgerow.engine.drafting.draft import Draft
from hedgerow.errors import InvalidInput
from hedgerow.format import payloads, segment
from hedgerow.format.claims import I64, POSITION_BITS, Claims, distinct, grouped, run_starts
from hedgerow.format.payloads import APART
from hedgerow.util.tasks import map_limited, offload

_COMMITS_AT_ONCE = 8
_MOST_STRETCHES = 64


async def completed(
    draft: Draft, given: pa.Table, claims: Claims, restores: bool
) -> AsyncIterator[tuple[pa.Table, Claims]]:
    """The whole rows with their claims, in parts that each make a segment."""
    segments = draft.engine.segments
    starts = await starting_rows(draft, claims, restores)
    entries = await segments.entries(distinct(starts[starts != 0] >> POSITION_BITS).tolist())
    stored = dict(zip(entries, await map_limited(segments.row_columns, entries.values()), strict=True))
    # A segment gives all its rows all its columns, so rows that carry different ones are stored apart.
    numbers, inverse = np.unique(starts >> POSITION_BITS, return_inverse=True)
    kinds: dict[frozenset[str], int] = {}
    lacking = (
        frozenset(stored.get(number, ())).difference(given.column_names) for number in numbers.tolist()
    )
    labels = np.array([kinds.setdefault(names, len(kinds)) for names in lacking], np.int64)
    mixed = _clashing(await map_limited(segments.types, entries.values()))
    for label, at in _stretches(labels[inverse]):
        rows, lacks = given if len(at) == len(given) else given.take(at), sorted(list(kinds)[label])
        async for part in _with_columns(draft, rows, claims.take(at), starts[at], lacks, mixed):
            yield part


def _clashing(stored: list[Types]) -> set[str]:
    """Rows can have a column in two such types if its nulls gave way in a merge, or it was freed between removals."""
    widest, found = dict[str, pa.DataType](), set[str]()
    for name, type in dict.fromkeys(each for types in stored for each in types.items()):
        if (unified := values.unify(widest.get(name, type), type)) is None:
            found.add(name)
        else:
            widest[name] = unified
    return found


def _stretches(labels: I64) -> list[tuple[int, I64]]:
    """The indexes that have each label, in the order given unless that would take too many segments."""
    if len(starts := run_starts(labels)) > _MOST_STRETCHES:
        return grouped(labels)
    return [(int(labels[at[0]]), at) for at in np.split(np.arange(len(labels)), starts[1:]) if len(at)]


async def _with_columns(
    draft: Draft, given: pa.Table, claims: Claims, starts: I64, lacking: list[str], mixed: Collection[str]
) -> AsyncIterator[tuple[pa.Table, Claims]]:
    engine, segments = draft.engine, draft.engine.segments
    if not lacking:
        yield given, claims
        return
    async for at, carried in layouts.read(segments, starts, ["id", *lacking]):
        await lookup.confirm(engine, starts[at], claims.take(at))
        columns = {name: column for name, column in carried.items() if _is_carried(draft, name, column)}
        given_types = {name: each.type for name, each in columns.items() if each.null_count < len(each)}
        untyped = [n for n in columns.keys() - given_types if n in mixed and draft.target.type(n) is None]
        columns |= {name: pa.nulls(len(at)) for name in untyped}
        await extensions.of_rows(
            draft, starts[at], {n: t for n, t in given_types.items() if n not in ("payload", APART)}
        )
        if "payload" in columns:
            columns |= await _left_in_place(engine, starts[at], columns)
        columns |= {name: values.canonical(given[name].take(at)) for name in given.column_names}
        whole = pa.table(dict(sorted(columns.items())))
        for part in await offload(whole.nbytes, segment.cut, whole):
            yield whole[part], claims.take(at[part])


async def _left_in_place(engine: Engine, rows: I64, columns: dict[str, pa.Array]) -> dict[str, pa.Array]:
    """Earlier formats kept large payloads in their rows' pages. The new rows point there, and copy none."""
    inline = columns["payload"]
    if not (large := payloads.large(inline)):
        return {}
    entries = await engine.segments.entries(distinct(rows[list(large)] >> POSITION_BITS).tolist())

    async def find(at: int) -> bytes | None:
        number, position = divmod(int(rows[at]), 1 << POSITION_BITS)
        entry, payload = entries[number], large[at]
        column = (await engine.segments.header(entry)).columns["payload"]
        page = bisect(column.starts, position) - 1
        span = segment.pages_span([(*column.offsets[page : page + 2], column.checksums[page])])
        data = await engine.objects.get(entry.object, span)

        def place() -> bytes | None:
            if (start := bytes(data).find(payload)) < 0:
                return None  # A light page need not have a value's bytes as they are.
            where = bytes.fromhex(entry.object), span.offset + start, len(payload), xxh3_64_intdigest(payload)
            return payloads.key_of(payload) + payloads.PLACE.pack(number, *where)

        return await offload(len(data), place)

    found = {at: it for at, it in zip(large, await map_limited(find, large, 8), strict=True) if it}
    apart = payloads.spread(found, len(rows))
    apart = pc.coalesce(apart, columns[APART]) if APART in columns else apart
    return {"payload": values.canonical(payloads.without(inline, found)), APART: values.canonical(apart)}


def _is_carried(draft: Draft, name: str, column: pa.Array) -> bool:
    """A removed row's column may have another type by now. That is a conflict only if the row has a value in it."""
    type = draft.target.type(name)
    return column.null_count < len(column) or type is None or values.unify(type, column.type) is not None


async def starting_rows(draft: Draft, claims: Claims, restores: bool) -> I64:
    """For each id the row that is held, or else, if it `restores`, the one that a withdrawal took, or else 0."""
    cells = RowCells(draft.engine, claims)
    ours = await cells.look_up(draft.target, np.arange(len(claims.keys)))
    rows = ours.rows.copy()
    if restores:
        past = await revivals.recall(draft, claims, ours, rows == 0)
        for version, at in (
            (draft.target, np.flatnonzero((rows == 0) & (ours.revisions != 0))),
            *past.recalled,
        ):
            rows[at] = (await cell_sets.taken(draft.attempt, cells, version, at)).found.rows[at]
    return rows


# ------------------------------------------------------------------------------------------------------------
# Completing a correction whose lines each omit different columns. The omitted cells are taken from the rows
# that the lines replace.


async def completed_lines(
    draft: Draft, given: pa.Table, claims: Claims, omitted: pa.Table, restores: bool
) -> AsyncIterator[tuple[pa.Table, Claims]]:
    """As `completion.completed`. `omitted` has a column of flags for each column that some rows omit."""
    segments, starts = draft.engine.segments, await starting_rows(draft, claims, restores)
    for part in await layouts.parts(segments, [starts]):
        rows, flags, stored = given.take(part), omitted.take(part), starts[part]
        for name in flags.column_names:
            kept = np.flatnonzero(flags[name].to_numpy() & (stored != 0))
            pieces, order = [values.canonical(rows[name])], np.arange(len(rows))
            async for at, found in layouts.read(segments, stored[kept], [name], widens=False):
                if name in found and found[name].null_count < len(at):
                    await extensions.of_rows(draft, stored[kept[at]], {name: found[name].type})
                    order[kept[at]] = sum(map(len, pieces)) + np.arange(len(at))
                    pieces.append(found[name])
            rows = rows.set_column(rows.column_names.index(name), name, _joined(name, pieces).take(order))
        rows = pa.table({name: values.canonical(rows[name]) for name in rows.column_names})
        for cut in await offload(rows.nbytes, segment.cut, rows):
            async for each in completed(draft, rows[cut], claims.take(part[cut]), restores):
                yield each


def _joined(name: str, pieces: list[pa.Array]) -> pa.Array:
    widest = pa.null()
    for piece in pieces:
        if (wider := values.unify(widest, piece.type)) is None:
            raise InvalidInput(
                f"the column {name!r} is {widest}, but a row that omits it has it as {piece.type}"
            )
        widest = wider
    return pa.concat_arrays([values.canonical(piece, widest) for piece in pieces])
