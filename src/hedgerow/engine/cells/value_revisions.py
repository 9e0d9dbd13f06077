"""The stored revisions of attached values. A revision links to the one before it, and holds only what it adds.

| its link | its `cell` | it is |
| none | none | a first revision |
| an address | none | what a write of its value makes of the revision there, or a detach if its segment is one |
| minus an address | none | a copy: the very revision that is stored there |
| an address, or none | given | the linked revision, with these puts, removals and past besides |
| an address with `WHOLE` | given | this cell alone, in which names of the linked revision were mended |

Apart from that, a value may have a basis: see `staleness`.
"""

from collections.abc import AsyncIterator, Sequence
from itertools import pairwise, product
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.graph.version import Version
from hedgerow.engine.rules import merge_rules, stored_cells
from hedgerow.engine.rules.merge_rules import EMPTY, NAME_BYTES, Cell, Namer, Occasion, Policy
from hedgerow.engine.rules.rulings import Input, Step
from hedgerow.format.claims import (
    I64,
    NO_SEGMENTS,
    POSITION_BITS,
    Mask,
    claimed_addresses,
    run_starts,
)
from hedgerow.format.derivations import BASIS, OWN
from hedgerow.format.segment import CELL, LINK, Segment, addresses_of
from hedgerow.format.states import SEEN

NAMES, REMOVALS, PAST = "\tnames", "\tremovals", "\tpasts"
"""Like `LINK` and `CELL`, these follow a key's name in those of its other columns. Formats 1 and 2 wrote them."""
_AFTER_REMOVALS, _BY_ATTACH, _OF_FIRST = 1 << 60, 1 << 61, 1 << 62
"""Added to a link's address: the revision there is not plain; the write is a plain attach; it copies a first one."""
WHOLE = _BY_ATTACH
_OLD, _COPY, _ATTACH, _OTHER = range(4)
"""How a revision came from the one that it links to: in format 1 or 2, as a copy, or by a write."""


class Revisions(NamedTuple):
    """One key of some rows."""

    values: pa.Array
    present: Mask
    stored: I64
    """It is 0 for a write's, and where there is no revision."""
    links: I64
    is_first: Mask
    is_bare: Mask
    """Whether it is a write or a detach that stores only its link."""
    bases: I64

    @classmethod
    def first(cls, array: pa.Array, present: bool = True, basis: int = 0) -> "Revisions":
        nothing = np.zeros(len(array), np.int64)
        return cls(
            array, np.full(len(array), present), nothing, nothing, nothing == 0, nothing != 0, nothing + basis
        )

    def take(self, which: I64) -> "Revisions":
        if len(which) == len(self.stored):
            return self
        return Revisions._make(field.take(which) for field in self)

    @property
    def is_plain(self) -> Mask:
        """Whether it is a first revision, or came from one by replacements alone. Its cell then has no removals."""
        return self.is_first | (self.follows_plain & self.present)

    @property
    def follows_plain(self) -> Mask:
        found: Mask = self.is_bare & (self.links < _AFTER_REMOVALS)
        return found

    def links_of_writes(self, policy: Policy) -> I64:
        flags = _AFTER_REMOVALS * ~self.is_plain + _BY_ATTACH * (policy == "attach")
        return np.where(self.stored, self.stored + flags, 0)

    def origins(self) -> I64:
        """Where each was first stored."""
        return np.where(self.links < 0, linked(self.links), self.stored)

    def links_of_copies(self) -> I64:
        origins = self.origins()
        found: I64 = -(origins + _OF_FIRST * (self.is_first & (origins != 0)))
        return found


class Link(NamedTuple):
    """For some cells, one of the revisions that theirs was made from."""

    step: Step
    stored: I64
    encoded: pa.Array
    is_copy: Mask
    is_write: Mask
    """Whether it is a first revision, or stores only its link to the one that it follows."""
    formats: I64

    @property
    def at(self) -> I64:
        return self.step.at


async def read(
    segments: Segments, keys: Sequence[str], stored: I64
) -> AsyncIterator[tuple[I64, dict[str, Revisions]]]:
    """The revisions of keys that are stored together, in groups of ascending indexes into `stored`."""
    names = [key + suffix for key in keys for suffix in ("", LINK, CELL, NAMES, BASIS)]
    async for at, columns in layouts.read(segments, stored, names, widens=False):
        yield (
            at,
            await _revisions(segments, keys, columns, stored[at], await segments.have_values(stored[at])),
        )


async def read_pairs(
    segments: Segments, key: str, ours: I64, theirs: I64
) -> AsyncIterator[tuple[I64, Revisions, Revisions]]:
    """As `read`, for one key at two places each."""
    async for group, here in read(segments, [key], ours):
        async for within, there in read(segments, [key], theirs[group]):
            yield group[within], here[key].take(within), there[key]


async def origins(segments: Segments, key: str, stored: I64) -> I64:
    """Where the revisions at these addresses were first stored."""
    found = np.zeros_like(stored)
    async for at, revisions in read(segments, [key], stored):
        found[at] = revisions[key].origins()
    return found


async def read_from(segments: Segments, segment: Segment, stored: I64) -> dict[str, Revisions]:
    """The revisions of all of one segment's keys, at some of its addresses."""
    types = {
        name: t for name, t in (await segments.types(segment)).items() if not name.endswith((REMOVALS, PAST))
    }
    present = np.full(len(stored), not segment.is_removal)
    return await _revisions(segments, segment.keys, await segments.take(stored, types), stored, present)


async def are_all_first(segments: Segments, segment: Segment) -> bool:
    return not segment.is_removal and len((await segments.header(segment)).columns) == len(segment.keys)


async def firsts_among(segments: Segments, asked: dict[int, Segment]) -> set[int]:
    """The numbers of those that `are_all_first`. Their headers are read together."""
    await segments.headers([each for each in asked.values() if not each.is_removal])
    return {number for number, each in asked.items() if await are_all_first(segments, each)}


async def firsts_followed(segments: Segments, number: int, segment: Segment) -> I64:
    """If it only removes or replaces the values of some segments of first revisions, those, and else none."""
    columns, found = (await segments.header(segment)).columns, set[int]()
    if columns.keys() != {key + end for key in segment.keys for end in ("", LINK)}:
        return NO_SEGMENTS
    for name in (key + LINK for key in segment.keys):
        if all(stop - start == values.COUNTING_BYTES for start, stop in pairwise(columns[name].offsets)):
            links = values.counted_ends(await segments.stored_pages(segment, columns[name]))
        else:
            read = (await segments.take(addresses_of(number, segment), {name: pa.int64()}))[name]
            every = read.fill_null(0).to_numpy()
            links = [int(every.min()), int(every.max()), *every[run_starts(every >> POSITION_BITS)].tolist()]
        if min(links) <= 0 or max(links) >= _AFTER_REMOVALS:
            return NO_SEGMENTS
        found.update(link >> POSITION_BITS for link in links)
    followed = await segments.entries(sorted(found))
    are_first = len(await firsts_among(segments, followed)) == len(followed)
    return np.fromiter(followed, np.int64) if are_first else NO_SEGMENTS


async def bases_at(segments: Segments, key: str, stored: I64) -> I64:
    """The basis of the value at each address, or 0."""
    column = (await segments.take(stored, {key + BASIS: pa.int64()}))[key + BASIS]
    return _bases(column, stored * await segments.are_derived(stored))


def _bases(column: pa.Array | None, own: I64) -> I64:
    if column is None:
        return own
    listed = column.fill_null(OWN).to_numpy()
    return np.where(listed == OWN, own, listed)


async def _revisions(
    segments: Segments, keys: Sequence[str], columns: dict[str, pa.Array], stored: I64, present: Mask
) -> dict[str, Revisions]:
    found, nothing = {}, Revisions.first(pa.nulls(len(stored)))
    own = stored * await segments.are_derived(stored)
    for key in keys:
        links = columns[key + LINK].fill_null(0).to_numpy() if key + LINK in columns else nothing.links
        is_first, is_bare = (links == 0) | (links <= -_OF_FIRST), links > 0
        for name in columns.keys() & {key + CELL, key + NAMES}:
            is_empty = columns[name].is_null().to_numpy(zero_copy_only=False)
            is_first, is_bare = is_first & is_empty, is_bare & is_empty
        bases = _bases(columns.get(key + BASIS), own)
        found[key] = Revisions(
            columns.get(key, nothing.values), present, stored, links, is_first, is_bare, bases
        )
    return found


async def steps(engine: Engine, key: str, *sides: Revisions) -> list[list[Step]]:
    """Those that make each side's cells, for the same rows."""
    return await steps_along(engine, sides, [await follow(engine, key, side) for side in sides])


async def steps_along(
    engine: Engine, sides: Sequence[Revisions], chains: list[list[Link]]
) -> list[list[Step]]:
    found = [[link.step for link in links] for links in chains]
    for side, own in zip(sides, found, strict=True):
        if own:
            own.append(Step(own[-1].at, [], lambda cell, _: stored_cells.with_typed_removals(cell)))
        if len(at := np.flatnonzero(side.is_first & side.present)):
            firsts = side.take(at)
            contents = values.content_names(firsts.values)
            times = pa.array(await engine.times.of(firsts.origins() >> POSITION_BITS))
            own.append(Step(at, [Input("name", contents), Input("time", times)], _first))
    for side, type in product(sides, {side.values.type for side in sides}):
        if (former := values.former_names(side.values, type)) is not None:
            names = [
                Input("name", each.cast(pa.binary())) for each in (former, values.value_names(side.values))
            ]
            for own in found:
                own.append(Step(np.arange(len(former)), names, _renamed))
    return found


def _first(_: Cell, __: Namer, content: bytes, time: int) -> Cell:
    return Cell.first(content, time)


def _renamed(cell: Cell, _: Namer, former: bytes, name: bytes) -> Cell:
    """What was superseded under the name that format 1 gave it, is superseded under today's."""
    return Cell(cell.puts, cell.removals, cell.past | {name}) if former in cell.past else cell


async def names_at(segments: Segments, key: str, stored: I64) -> pa.Array:
    """The name of the content at each address. A removal, and address 0, have none."""
    present = np.flatnonzero(await segments.have_values(stored))
    parts = [
        (present[at], values.content_names(columns[key]))
        async for at, columns in layouts.read(segments, stored[present], [key], widens=False)
    ]
    return layouts.scattered(parts, len(stored))


async def store_cells(segments: Segments, key: str, side: Revisions) -> Mask:
    """Whether each, or a revision that it was made from, stores a cell. No other can have a copied removal."""
    found, stored = np.zeros(len(side.stored), bool), side.origins() * ~side.is_first
    while len(at := np.flatnonzero(stored)):
        link, cell = (
            await segments.take(stored[at], {key + LINK: pa.int64(), key + CELL: pa.binary()})
        ).values()
        found[at], links = cell.is_valid().to_numpy(zero_copy_only=False), link.fill_null(0).to_numpy()
        stored[at] = linked(links) * (~found[at] & ((links < 0) | (links >= _AFTER_REMOVALS)))
    return found


async def follow(engine: Engine, key: str, side: Revisions) -> list[Link]:
    """Follow the links back to their start. Each is a step from there."""
    types = {key + LINK: pa.int64()} | {key + end: pa.binary() for end in (CELL, NAMES, REMOVALS, PAST)}
    stored = side.origins() * ~side.is_first
    segments, found, at = engine.segments, list[Link](), np.arange(len(stored))
    while stored.any():
        at, stored = at[stored != 0], stored[stored != 0]
        link, encoded, *legacy = (await segments.take(stored, types)).values()
        links, numbers = link.fill_null(0).to_numpy(), stored >> POSITION_BITS
        is_named = (links >= 0) & encoded.is_null().to_numpy(zero_copy_only=False)
        met, which = np.unique(numbers, return_inverse=True)
        entries = [entry for _, entry in sorted((await segments.entries(met.tolist())).items())]
        formats = np.array([header.version for header in await segments.headers(entries)])[which]
        salts = pa.array([bytes.fromhex(entry.object)[-NAME_BYTES:] for entry in entries]).take(which)
        how = np.select(
            [(links > 0) & (formats < 3), links < 0, links & _BY_ATTACH != 0], [_OLD, _COPY, _ATTACH], _OTHER
        )
        inputs = [
            Input("label", pa.array(how)),
            Input("label", pa.array(formats)),
            Input("time", pa.array(await engine.times.of(numbers))),
            Input("name", salts),
            Input("name", await names_at(segments, key, stored * is_named)),
            Input("cell", encoded),
            *(Input("legacy", column) for column in legacy),
        ]
        is_write = is_named & legacy[0].is_null().to_numpy(zero_copy_only=False)
        found.append(Link(Step(at, inputs, _linking), stored, encoded, links < 0, is_write, formats))
        stored = linked(links)
    return found[::-1]


def _linking(
    base: Cell,
    name: Namer,
    how: int,
    format: int,
    time: int,
    salt: bytes,
    content: bytes | None,
    encoded: bytes | None,
    *legacy: bytes | None,
) -> Cell:
    names, removals, past = legacy
    if format > 3:  # An earlier format's revision must come out as its writer saw it.
        base = stored_cells.with_typed_removals(base)
    if encoded:
        return stored_cells.decode(encoded, time, EMPTY if how == _ATTACH else base)
    if names is not None or how == _OLD:
        names = salt if names is None else names
        return stored_cells.from_names(content, names, removals, past, time, time, base)
    if how == _COPY:
        return base
    policy: Policy = "attach" if how == _ATTACH else "replace" if content else "undo"
    cell = merge_rules.write(base, content, policy, Occasion(time, salt, name))
    assert isinstance(cell, Cell)
    return cell


def linked(links: I64) -> I64:
    found: I64 = np.abs(links) % _AFTER_REMOVALS
    return found


# ------------------------------------------------------------------------------------------------------------
# The values that a version has had for some cells, whether or not its revisions link to them.


class Side(NamedTuple):
    revisions: Revisions
    links: list[Link]
    version: Version | None
    """A write has none."""


class Cells(NamedTuple):
    """One key of some rows."""

    engine: Engine
    producer: str
    key: str
    rows: I64

    async def seen(self, version: Version | None, asked: Mask) -> I64:
        """The segments that may have the asked cells."""
        if not (version and asked.any()):
            return np.zeros(0, np.int64)
        met = await lookup.segments_of_values(self.engine, version, self.producer, self.rows[asked])
        found: I64 = met[await version.states(met) & SEEN != 0]
        return found

    async def with_values(self, numbers: I64) -> dict[int, Segment]:
        """Those of these segments that have values of the key, in order."""
        return {
            number: each
            for number, each in sorted((await self.engine.log.get(numbers.tolist())).items())
            if each.producer == self.producer and self.key in each.keys and not each.is_removal
        }

    async def within(self, number: int, segment: Segment) -> tuple[I64, I64]:
        """The cells that a segment has, for whichever row of their id, and their addresses in it."""
        anchors = claimed_addresses(self.producer, await self.engine.segments.claims(segment))
        ids = [await lookup.ids_at(self.engine, each) for each in (self.rows, anchors)]
        at = pc.index_in(*ids).fill_null(-1).to_numpy()
        return np.flatnonzero(at >= 0), addresses_of(number, segment)[at[at >= 0]]
