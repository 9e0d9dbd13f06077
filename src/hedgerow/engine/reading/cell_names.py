"""Rows and values by the names of their contents. Those are the same in every store, and need no large payload."""

from collections.abc import Container
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.api.limits import key_column
from hedgerow.engine.cells import lookup, old, row_revisions, value_revisions
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.rules import rulings, stored_cells
from hedgerow.engine.rules.merge_rules import EMPTY, NAME_BYTES, Cell, Namer, are_equal
from hedgerow.engine.rules.rulings import Input, Step
from hedgerow.format.claims import I64, Claims, Mask, claim_ids
from hedgerow.util.tasks import offload

_SCHEMA = pa.schema({"id": pa.string(), "content": pa.binary(), "payload": pa.binary()})
_LONGEST_NAME = 2 * NAME_BYTES
_NO_CELL = stored_cells.encode(EMPTY)


async def shown(
    engine: Engine, version: Version, ids: pa.Array, producer: str, key: str, with_payloads: bool
) -> pa.Table:
    """Those of these rows that the version has, or with a producer, their values of a key."""
    rows = (await _find(engine, version, claim_ids(engine.store.secret, ids))).rows
    if producer:
        stored = await _values(engine, version, producer, key, rows)
        rows = rows * await engine.segments.have_values(stored)
    if with_payloads or not producer:
        contents, payloads = await row_revisions.names_at(engine.segments, rows[rows != 0])
    if producer:
        contents = await value_revisions.names_at(engine.segments, key, stored[rows != 0])
    named = pa.table({"id": ids.filter(rows != 0), "content": contents.cast(pa.binary())})
    return named.append_column("payload", payloads.cast(pa.binary())) if with_payloads else named


async def all_values(
    engine: Engine,
    version: Version,
    ids: pa.Array,
    only: Container[tuple[str, str]] | None = None,
    detaches: bool = False,
) -> pa.Table:
    """Those of every key, or `only` of some producers' keys, for every payload that these ids have or had.

    With `detaches`, it names the removals in force where no value stands.
    """
    found = await _find(engine, version, claim_ids(engine.store.secret, ids))
    had = await row_revisions.anchors_of(engine.segments, found)
    ids = ids.take(np.repeat(np.arange(len(ids)), list(map(len, had))))
    payloads = pa.array([name for each in had for name in each], pa.binary())
    anchors = np.array([row for each in had for row in each.values()], np.int64)
    parts = [_SCHEMA.append(pa.field("column", pa.string())).empty_table()]
    for producer, held in version.keys_by_producer().items():
        if not (keys := [key for key in held if only is None or (producer, key) in only]):
            continue
        places = await lookup.find_values(engine, version, producer, keys, anchors, with_removals=detaches)
        for key, stored in places.items():
            if len(at := np.flatnonzero(stored)):
                if detaches:
                    at, contents = await _detaches(engine, key, stored)
                else:
                    contents = await value_revisions.names_at(engine.segments, key, stored[at])
                named = [
                    ids.take(at),
                    contents,
                    payloads.take(at),
                    pa.repeat(key_column(producer, key), len(at)),
                ]
                parts.append(pa.table(named, parts[0].schema))
    return pa.concat_tables(parts)


async def _detaches(engine: Engine, key: str, stored: I64) -> tuple[I64, pa.Array]:
    """Indexes into `stored`, each with the name of one."""

    def work(cell: Cell, _: Cell, __: Namer) -> tuple[int, bytes]:
        return 0, stored_cells.encode(Cell({}, cell.in_force, frozenset()))

    gone = np.flatnonzero((stored != 0) & ~await engine.segments.have_values(stored))
    owners, names = list[int](), list[bytes]()
    async for group, revisions in value_revisions.read(engine.segments, [key], stored[gone]):
        [steps] = await value_revisions.steps(engine, key, revisions[key])
        ask = partial(rulings.for_each, work, steps, [], np.arange(len(group)), len(group))
        _, cells = await offload(len(group) * rulings.WORK_BYTES, ask)
        at, found = stored_cells.names_of_removals(cells.tolist())
        owners, names = owners + gone[group[at]].tolist(), names + found
    return np.array(owners, np.int64), pa.array(names, pa.binary())


async def may_be_kept_out(engine: Engine, version: Version, ids: pa.Array, producer: str, key: str) -> Mask:
    """It reads no row, so any row with a past may have a value that is."""
    found = await _find(engine, version, claim_ids(engine.store.secret, ids))
    has_past: Mask = found.revisions != 0
    if producer:
        at = np.flatnonzero(stored := await _values(engine, version, producer, key, found.rows))
        async for group, revisions in value_revisions.read(engine.segments, [key], stored[at]):
            has_past[at[group]] |= ~revisions[key].is_plain
    return has_past


def are_names(table: pa.Table) -> bool:
    if table.schema != _SCHEMA:
        return False
    lengths = pc.binary_length(table["content"]).fill_null(0).to_numpy()
    return bool(((lengths >= NAME_BYTES) & (lengths <= _LONGEST_NAME)).all())


async def are_kept_out(
    engine: Engine,
    version: Version,
    ids: pa.Array,
    named: pa.Table,
    producer: str,
    key: str,
    or_successor: bool,
) -> Mask:
    """For rows or values as `shown` names them: whether a removal in this version keeps each out."""
    claims, contents = claim_ids(engine.store.secret, ids), values.canonical(named["content"])
    found, is_out = await _find(engine, version, claims), np.zeros(len(ids), bool)
    if not producer:
        if len(at := np.flatnonzero(found.revisions)):
            steps = await old.read_dated_rows(engine, version, found.take(at), claims.take(at))
            is_out[at] = await _ask(steps, contents.take(at), or_successor)
        return is_out
    pairs = zip(
        await row_revisions.anchors_of(engine.segments, found), named["payload"].to_pylist(), strict=True
    )
    anchors = np.array([each.get(payload, 0) for each, payload in pairs], np.int64)
    at = np.flatnonzero(stored := await _values(engine, version, producer, key, anchors))
    async for group, revisions in value_revisions.read(engine.segments, [key], stored[at]):
        if len(which := np.flatnonzero(~revisions[key].is_plain)):
            [steps] = await value_revisions.steps(engine, key, revisions[key].take(which))
            is_out[at[group[which]]] = await _ask(steps, contents.take(at[group[which]]), or_successor)
    return is_out


async def _find(engine: Engine, version: Version, claims: Claims) -> Found:
    return await lookup.find(version, await lookup.probe(engine, version, claims), len(claims.keys))


async def _values(engine: Engine, version: Version, producer: str, key: str, anchors: I64) -> I64:
    return (await lookup.find_values(engine, version, producer, [key], anchors, with_removals=True))[key]


async def _ask(cells: list[Step], contents: pa.Array, or_successor: bool) -> Mask:
    def work(cell: Cell, offer: Cell, _: Namer) -> tuple[int, bytes]:
        had = cell.puts.values() if or_successor and cell.content is None else ()
        is_gone = any(are_equal(put.content, offer.content) for put in had)
        return is_gone or bool(offer.content and cell.keeping_out(offer.content)), _NO_CELL

    at = np.arange(len(contents))
    offers = [Step(at, [Input("name", contents)], lambda _, __, name: Cell.first(name, 0))]
    answers, _ = await offload(
        len(at) * rulings.WORK_BYTES, rulings.for_each, work, cells, offers, at, len(at)
    )
    return answers.astype(bool)


# ------------------------------------------------------------------------------------------------------------
# The value names of rows' payloads, which are known even if a large payload's bytes are lost.


async def of(engine: Engine, version: Version, ids: pa.Array) -> pa.Table:
    matches = await lookup.probe(engine, version, claim_ids(engine.store.secret, ids))
    rows = (await lookup.find(version, matches, len(ids))).rows
    _, names = await row_revisions.names_at(engine.segments, rows[rows != 0], with_places=False)
    found = pa.table({"id": ids.filter(rows != 0), "name": names.cast(pa.binary())})
    return found.filter(pc.field("name") != row_revisions.NO_PAYLOAD)
