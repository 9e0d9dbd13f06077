"""The stored revisions of attached values. A revision links to the one before it, and does not repeat its past.

| its link | its names | it is |
| none | none | a first revision, named by its value |
| an address | none | a replacement of the revision there, which has no removals, named after its segment |
| minus an address | none | the very revision that is stored there, with the value copied |
| an address, or none | given | any other. Its past is the given one, and all that the linked revision knew |
"""

from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.engine.cells.merge_rules import NAME_BYTES, Lineage
from hedgerow.engine.data import layouts
from hedgerow.engine.data.segments import Segments
from hedgerow.format.claims import I64, POSITION_BITS, Mask
from hedgerow.format.segment import Segment

LINK, NAMES, REMOVALS, PAST = "\tlink", "\tnames", "\tremovals", "\tpasts"
"""These follow a key's name in those of its other columns. No key can have a tab in its name."""


class Revisions(NamedTuple):
    """One key of some rows."""

    values: pa.Array
    present: Mask
    stored: I64
    """It is 0 for a write's, and where there is no revision."""
    links: I64
    is_first: Mask
    is_plain: Mask
    """Whether it is a first revision or a bare replacement, neither of which has any removals."""

    @classmethod
    def first(cls, array: pa.Array, present: bool = True) -> "Revisions":
        nothing = np.zeros(len(array), np.int64)
        return cls(array, np.full(len(array), present), nothing, nothing, *np.ones((2, len(array)), bool))

    def take(self, which: I64) -> "Revisions":
        if len(which) == len(self.stored):
            return self
        return Revisions._make(field.take(which) for field in self)

    def origins(self) -> I64:
        """Where each was first stored."""
        return np.where(self.links < 0, -self.links, self.stored)


async def read(
    segments: Segments, keys: Sequence[str], stored: I64
) -> AsyncIterator[tuple[I64, dict[str, Revisions]]]:
    """The revisions of keys that are stored together, in groups of ascending indexes into `stored`."""
    names = [key + suffix for key in keys for suffix in ("", LINK, NAMES)]
    async for at, columns in layouts.read(segments, stored, names):
        yield at, _revisions(keys, columns, stored[at], await segments.have_values(stored[at]))


async def read_from(segments: Segments, segment: Segment, stored: I64) -> dict[str, Revisions]:
    """The revisions of all of one segment's keys, at some of its addresses."""
    types = {
        name: t for name, t in (await segments.types(segment)).items() if not name.endswith((REMOVALS, PAST))
    }
    present = np.full(len(stored), not segment.is_removal)
    return _revisions(segment.keys, await segments.take(stored, types), stored, present)


def _revisions(
    keys: Sequence[str], columns: dict[str, pa.Array], stored: I64, present: Mask
) -> dict[str, Revisions]:
    found, nothing = {}, Revisions.first(pa.nulls(len(stored)))
    for key in keys:
        links = columns[key + LINK].fill_null(0).to_numpy() if key + LINK in columns else nothing.links
        is_plain = (links >= 0) & (~_valid(columns[key + NAMES]) if key + NAMES in columns else True)
        array = columns.get(key, nothing.values)
        found[key] = Revisions(array, present, stored, links, is_plain & (links == 0), is_plain)
    return found


async def lineages(segments: Segments, key: str, *sides: Revisions) -> list[Lineage]:
    """Each side's names, removals and whole past, for the same cells."""
    followed = [await _follow(segments, key, side.stored * ~side.is_first) for side in sides]
    recorded = [each for _, names, _, past in followed for each in (names, past)]
    found = []
    for side, (is_first, names, removals, past) in zip(sides, followed, strict=True):
        named = values.value_names(side.values, recorded).cast(pa.binary())
        content = pc.if_else(side.present, named, None)
        found.append(Lineage(content, pc.if_else(side.is_first | is_first, content, names), removals, past))
    return found


async def names_at(segments: Segments, key: str, stored: I64) -> pa.Array:
    """The name of the value at each address. A removal, and address 0, have none."""
    present = np.flatnonzero(await segments.have_values(stored))
    parts = [
        (present[at], values.value_names(columns[key]).cast(pa.binary()))
        async for at, columns in layouts.read(segments, stored[present], [key])
    ]
    return layouts.scattered(parts, len(stored))


async def _follow(segments: Segments, key: str, stored: I64) -> tuple[Mask, pa.Array, pa.Array, pa.Array]:
    """Follow the links. Returns which are copies of first revisions, and the names, removals and past of the rest."""
    types = {key + LINK: pa.int64()} | dict.fromkeys((key + NAMES, key + REMOVALS, key + PAST), pa.binary())
    nothing = pa.nulls(len(stored), pa.binary())
    names, removals, pasts = nothing, nothing, [nothing]
    is_own, is_copied_first = np.ones(len(stored), bool), np.zeros(len(stored), bool)
    while stored.any():
        link, given, removed, past = (await segments.take(stored, types)).values()
        links, is_unnamed = link.fill_null(0).to_numpy(), ~_valid(given) & (stored != 0)
        is_copied_first |= is_own & is_unnamed & (links == 0)
        by_value = await names_at(segments, key, stored * (~is_own & is_unnamed & (links == 0)))
        named = pc.coalesce(given, await _minted(segments, stored * (is_unnamed & (links > 0))), by_value)
        names, removals = pc.if_else(is_own, named, names), pc.if_else(is_own, removed, removals)
        pasts += [each for each in (past, named, removed) if each.null_count < len(each)]
        stored, is_own = np.abs(links), is_own & (links < 0)
    return is_copied_first, names, removals, pc.binary_join_element_wise(*pasts, b"", null_handling="replace")


async def _minted(segments: Segments, stored: I64) -> pa.Array:
    """The names of replacements: part of the hash of their segment, which no other shares. Address 0 has none."""
    numbers, inverse = np.unique(stored >> POSITION_BITS, return_inverse=True)
    entries = await segments.entries(numbers[numbers > 0].tolist())
    minted = [bytes.fromhex(entries[n].object)[-NAME_BYTES:] if n else None for n in numbers.tolist()]
    return pa.array(minted, pa.binary()).take(inverse)


def _valid(array: pa.Array) -> Mask:
    found: Mask = array.is_valid().to_numpy(zero_copy_only=False)
    return found
