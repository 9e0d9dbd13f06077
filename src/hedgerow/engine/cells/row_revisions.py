"""The stored revisions of rows that were ever removed or replaced. Any other row is a first revision.

Keys belong to an id with a given payload and place in it, and are stored for one address of such a row: its *anchor*.
A row that is held is its own anchor. A revision lists the anchors of all the payloads that its id has had, so that keys
which arrive for a row that is gone have a home, and can return with it.

A revision holds its whole cell, unless it only withdraws an id that was gone already. Then it links to the revision
before it and holds just that withdrawal, so a list of ids that is removed every day stores no more each time.
"""

from collections.abc import Mapping
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.engine.cells import lookup
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.graph.version import Version
from hedgerow.engine.rules import places, stored_cells
from hedgerow.engine.rules.merge_rules import NAME_BYTES, Cell, Namer
from hedgerow.engine.rules.rulings import Input, Step
from hedgerow.format import payloads as large
from hedgerow.format.claims import I64, POSITION_BITS, Mask, distinct, grouped
from hedgerow.format.segment import CELL, LINK
from hedgerow.format.states import SEEN

Anchors: TypeAlias = dict[bytes, int]
"""By the name of the payload, with the place in it."""
_COLUMNS = dict.fromkeys((CELL, "names", "removals", "past"), pa.binary())
"""Format 2 wrote the last three in place of the first."""
NO_PAYLOAD: bytes = values.value_names(pa.nulls(1))[0].as_py()
_ANCHOR_BYTES = NAME_BYTES + 8
_LAST_PLACELESS_FORMAT = 4


class RowRevisions(NamedTuple):
    steps: list[Step]
    payloads: list[bytes | None]
    """The name of each row's payload."""
    anchors: list[Anchors]


async def read(engine: Engine, found: Found) -> RowRevisions:
    segments = engine.segments
    contents, payloads = await names_at(segments, found.rows)
    stored = await segments.take(found.revisions, _COLUMNS | {LINK: pa.int64()})
    revisions, added = found.revisions, list[Step]()
    if len(linked := np.flatnonzero(stored.pop(LINK).fill_null(0).to_numpy())):
        revisions = revisions.copy()
        revisions[linked], cells = await _follow(engine, revisions[linked])
        stored, added = await segments.take(revisions, _COLUMNS), [adding(linked, cells)]
    sides = found.rows, revisions
    inputs = [Input("time", pa.array(await engine.times.of(side >> POSITION_BITS))) for side in sides]
    inputs += Input("name", contents), Input("cell", stored.pop(CELL))
    inputs += (Input("legacy", column) for column in stored.values())
    steps = [Step(np.arange(len(contents)), inputs, _cell), *added]
    return RowRevisions(steps, payloads.to_pylist(), await _anchors(segments, found, payloads))


async def _follow(engine: Engine, revisions: I64) -> tuple[I64, pa.Array]:
    """The whole revisions that these lead back to, and an encoded cell with all that was added to each.

    Ids that were named by the same removals have the same additions, so each set is put together once.
    """
    revisions, at = revisions.copy(), np.arange(len(revisions))
    labels, sets = np.zeros_like(at), [list[Cell]()]
    while len(at):
        cells, link = (
            await engine.segments.take(revisions[at], {CELL: pa.binary(), LINK: pa.int64()})
        ).values()
        links = link.fill_null(0).to_numpy()
        at, cells, links = at[links != 0], cells.filter(links != 0), links[links != 0]
        times, kinds = await engine.times.of(revisions[at] >> POSITION_BITS), cells.dictionary_encode()
        for time, same_time in grouped(times):
            for kind, same in grouped(kinds.indices.to_numpy()[same_time]):
                addition, own = stored_cells.decode(kinds.dictionary[kind].as_py(), time), at[same_time[same]]
                earlier, which = np.unique(labels[own], return_inverse=True)
                labels[own] = len(sets) + which
                sets += [[*sets[label], addition] for label in earlier.tolist()]
        revisions[at] = links
    used, which = np.unique(labels, return_inverse=True)
    return revisions, pa.array([_joined(sets[label]) for label in used.tolist()], pa.binary()).take(which)


def _joined(additions: list[Cell]) -> bytes:
    """The latest come first, and prevail."""
    removals = {name: removal for each in additions[::-1] for name, removal in each.removals.items()}
    return stored_cells.encode(Cell({}, removals, frozenset().union(*(each.past for each in additions))))


def adding(at: I64, cells: pa.Array) -> Step:
    """The step that adds these encoded cells, whose times are all given."""
    return Step(at, [Input("cell", cells)], lambda cell, _, encoded: stored_cells.decode(encoded, 0, cell))


def offered(columns: Mapping[str, pa.Array]) -> RowRevisions:
    """The rows of a write."""
    contents, payloads = name_rows(columns)
    step = Step(np.arange(len(contents)), [Input("name", contents)], lambda _, __, name: Cell.first(name, 0))
    return RowRevisions([step], payloads.to_pylist(), [])


def _cell(
    _: Cell,
    __: Namer,
    written: int,
    revised: int,
    content: bytes | None,
    encoded: bytes | None,
    *legacy: bytes | None,
) -> Cell:
    if encoded:
        return stored_cells.decode(encoded, revised)
    if revised:
        names, removals, past = legacy
        return stored_cells.from_names(content, names, removals, past, revised, written)
    return Cell.first(content, written)


def columns(cells: list[bytes], anchors: list[Anchors], links: I64, at: I64) -> dict[str, pa.Array]:
    encoded = {
        CELL: [cells[i] for i in at.tolist()],
        "anchors": [
            b"".join([name + row.to_bytes(8, "little") for name, row in anchors[i].items()])
            for i in at.tolist()
        ],
    }
    found = {name: values.canonical(pa.array(column, pa.binary())) for name, column in encoded.items()}
    return found | {LINK: pa.array(links[at])} if links[at].any() else found


async def names_at(segments: Segments, rows: I64, with_places: bool = True) -> tuple[pa.Array, pa.Array]:
    """`name_rows` for stored rows. Address 0 has no names."""
    present = np.flatnonzero(rows)
    parts = [
        (present[group], name_rows(found, with_places))
        async for group, found in layouts.read(segments, rows[present])
    ]
    content, payloads = (layouts.scattered([(at, n[side]) for at, n in parts], len(rows)) for side in (0, 1))
    return content, payloads


def name_rows(columns: Mapping[str, pa.Array], with_places: bool = True) -> tuple[pa.Array, pa.Array]:
    """The names of each row's content and of its payload. A null and an absent column are alike."""
    known = {}
    if large.APART in columns:
        known["payload"], stand_ins = large.name(columns)
        columns = {name: each for name, each in columns.items() if name != large.APART} | {
            "payload": stand_ins
        }
    names = {
        name: known[name] if name in known else values.value_names(column).cast(pa.binary())
        for name, column in sorted(columns.items())
    }
    labelled = [
        pc.if_else(columns[name].is_valid(), pc.binary_join_element_wise(name.encode(), named, b"\0"), b"")
        for name, named in names.items()
    ]
    marks = np.bitwise_xor.reduce([values.type_marks(column, name) for name, column in columns.items()])
    content = values.with_marks(values.value_names(pc.binary_join_element_wise(*labelled, b"")), marks)
    payloads = names["payload"] if "payload" in names else pa.repeat(pa.scalar(NO_PAYLOAD), len(content))
    return content, places.names(payloads, columns) if with_places else payloads


def has_payload(name: bytes) -> bool:
    return not places.share_payload(name, NO_PAYLOAD)


async def translate(
    engine: Engine, rows: I64, source: Version, target: Version, *, are_joined: bool | None = None
) -> I64:
    """The target's anchors for rows of the source. It is 0 for a row that is no anchor there, or has none here.

    Two rows with one id and no revision are known to have one payload only if they `are_joined`, as they are by default
    where the target has seen the source's segment. The payloads of any others are compared.
    """
    anchors = rows.copy()
    if not len(moved := np.flatnonzero(~(await source.holds(rows) & await target.holds(rows)))):
        return anchors
    _, (theirs, ours) = await lookup.find_again(engine, rows[moved], source, target)
    anchors[moved] = ours.rows * (theirs.rows == rows[moved])
    may_differ = (theirs.revisions | ours.revisions) != 0
    if are_joined is None:
        may_differ |= (anchors[moved] != 0) & (await target.states(rows[moved] >> POSITION_BITS) & SEEN == 0)
    elif not are_joined:
        may_differ |= anchors[moved] != 0
    if len(doubtful := np.flatnonzero(may_differ)):
        there, here = [await anchors_of(engine.segments, side.take(doubtful)) for side in (theirs, ours)]
        is_seen = await target.states(rows[moved[doubtful]] >> POSITION_BITS) & SEEN != 0
        for at, others, mine, was_seen in zip(
            moved[doubtful].tolist(), there, here, is_seen.tolist(), strict=True
        ):
            anchors[at] = _counterpart(int(rows[at]), others, mine, was_seen)
    return anchors


def _counterpart(row: int, theirs: Anchors, ours: Anchors, is_seen: bool) -> int:
    """A row that an earlier format moved lost its anchor, and keeps its keys where it lies."""
    for name in (name for name, anchor in theirs.items() if anchor == row):
        return ours.get(name) or row * (is_seen and any(places.share_payload(name, each) for each in ours))
    return 0


async def anchors_of(segments: Segments, found: Found) -> list[Anchors]:
    """A row that has its revision stored need not be read."""
    _, payloads = await names_at(segments, found.rows * (found.revisions == 0))
    return await _anchors(segments, found, payloads)


async def _anchors(segments: Segments, found: Found, payloads: pa.Array) -> list[Anchors]:
    stored = (await segments.take(found.revisions, {"anchors": pa.binary()}))["anchors"]
    anchors = [
        _decode(encoded) if encoded else {payload: row} if row else {}
        for encoded, payload, row in zip(stored.tolist(), payloads.tolist(), found.rows.tolist(), strict=True)
    ]
    if len(old := np.flatnonzero(await _lack_places(segments, found.revisions))):
        await _add_places(segments, anchors, old)
    return anchors


async def _lack_places(segments: Segments, revisions: I64) -> Mask:
    entries = await segments.entries(distinct(revisions[revisions != 0] >> POSITION_BITS).tolist())
    headers = zip(entries, await segments.headers(entries.values()), strict=True)
    return np.isin(
        revisions >> POSITION_BITS, [n for n, it in headers if it.version <= _LAST_PLACELESS_FORMAT]
    )


async def _add_places(segments: Segments, anchors: list[Anchors], at: I64) -> None:
    """Earlier formats named an anchor by its payload alone. Its keys belong to the place that its row has."""
    listed = [(anchors[i], name, row) for i in at.tolist() for name, row in anchors[i].items()]
    rows = np.array([row for *_, row in listed], np.int64)
    async for group, found in layouts.read(segments, rows, places.COLUMNS):
        part = [listed[i] for i in group.tolist()]
        placed = places.names(pa.array([name for _, name, _ in part], pa.binary()), found)
        for (own, name, _), new in zip(part, placed.to_pylist(), strict=True):
            own[new] = own.pop(name)


def _decode(encoded: bytes) -> Anchors:
    return {
        encoded[at : at + NAME_BYTES]: int.from_bytes(encoded[at + NAME_BYTES : at + _ANCHOR_BYTES], "little")
        for at in range(0, len(encoded), _ANCHOR_BYTES)
    }
