"""Joining attached values into a draft. It settles the usual cases at once, and puts the others to `revisions`."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.column_names import key_column
from hedgerow.engine.cells import merge_rules as revisions
from hedgerow.engine.cells import value_revisions
from hedgerow.engine.cells.merge_rules import MERGES, Policy
from hedgerow.engine.cells.value_revisions import LINK, NAMES, PAST, REMOVALS, Revisions
from hedgerow.engine.data import layouts
from hedgerow.engine.graph.version import Version
from hedgerow.engine.writing import patches
from hedgerow.engine.writing.conflicts import Clash
from hedgerow.engine.writing.draft import Draft
from hedgerow.engine.writing.patches import Patch
from hedgerow.format.claims import I64, POSITION_BITS, Mask, distinct
from hedgerow.format.states import SEEN
from hedgerow.util.tasks import offload

T = TypeVar("T")
U = TypeVar("U")

HELD, RETURNING, SUPPRESSED, DORMANT = range(4)
"""What becomes of a row. The keys of one that returns are counted once all are joined. One that is not held keeps its
keys out of sight, and they count as suppressed if the source held it, or if a rival overrules them."""
_MOST_PATCHES = 8
"""If a write's keys change for more different sets of rows than this, all are stored for all of those rows."""


class Offer(NamedTuple):
    """Revisions of a producer's keys."""

    producer: str
    rows: I64
    """Their anchors in the draft, each once."""
    revisions: Mapping[str, Revisions]
    offered: Mapping[str, Mask] | None = None
    """For which rows each key is meant, if not for all."""
    fates: I64 | None = None
    """Those of the rows, if not all are held."""
    source: Version | None = None
    in_place: Mask | None = None
    """The rows for which the segment where the offer is stored could be held."""


async def join(draft: Draft, offer: Offer, ours: Mapping[str, I64], policy: Policy) -> Mask:
    """Join an offer with the revisions stored at `ours`. Returns where the caller must hold its segment."""
    segments = draft.engine.segments
    held = np.zeros(len(offer.rows), bool)
    for part in await layouts.parts(segments, list(ours.values())):
        joins = [
            _Join(draft, offer, policy, key, part[at], found[key])
            for stored, keys in together(ours)
            async for at, found in value_revisions.read(segments, keys, stored[part])
            for key in keys
        ]
        for each in joins:
            await each.decide()
        changes, differs = np.zeros((2, len(held)), bool)
        for each in joins:
            changes[each.at] |= each.is_changed
            differs[each.at] |= ~(each.is_theirs & (each.ours.stored < each.theirs.stored))
        if offer.in_place is not None:
            held |= offer.in_place & changes & ~differs
        for each in joins:
            each.count()
        kept = np.concatenate([each.ours.stored[~each.is_changed & each.is_offered] for each in joins])
        await draft.watch(distinct(kept[kept != 0] >> POSITION_BITS))
        if not (draft.conflicts.total or draft.clashes):
            is_write = policy not in (*MERGES, "undo")
            pads = is_write and len({each.is_changed.tobytes() for each in joins}) > _MOST_PATCHES
            if pads and 2 * _count(changes) > len(
                part
            ):  # Without gaps, a scan need not read the old ones at all.
                changes[part] = True
            wanted = (changes[each.at] if pads else each.is_changed & ~held[each.at] for each in joins)
            made = [p for each, which in zip(joins, wanted, strict=True) for p in each.patches(which)]
            lacks_rows = offer.fates is not None and bool((offer.fates[part] >= SUPPRESSED).any())
            await patches.store(draft, offer.producer, made, lacks_rows)
    return held


def together(arrays: Mapping[str, T]) -> list[tuple[T, list[str]]]:
    """The keys that share each array."""
    groups: dict[int, tuple[T, list[str]]] = {}
    for key, array in arrays.items():
        groups.setdefault(id(array), (array, []))[1].append(key)
    return list(groups.values())


def for_each(arrays: Mapping[str, T], change: Callable[[T], U]) -> dict[str, U]:
    """Change each array once, so that the keys which shared it still do."""
    return {key: changed for array, keys in together(arrays) for changed in [change(array)] for key in keys}


@dataclass
class _Join:
    """One key, for those of the offer's rows whose values we have in one type."""

    draft: Draft
    offer: Offer
    policy: Policy
    key: str
    at: I64
    ours: Revisions

    def __post_init__(self) -> None:
        offer, count = self.offer, len(self.at)
        self.theirs = offer.revisions[self.key].take(self.at)
        self.is_offered = np.ones(count, bool) if offer.offered is None else offer.offered[self.key][self.at]
        self.fates = np.full(count, HELD) if offer.fates is None else offer.fates[self.at]
        self.type = values.unify(self.ours.values.type, self.theirs.values.type)
        """None if the two clash."""
        self.equal, self.takes_theirs, self.suppressed, self.is_changed, self.is_theirs = np.zeros(
            (5, count), bool
        )
        self.keeps_ours = self.ours.present.copy()
        self.links = -self.ours.origins()
        """Those of the results. Until one changes, it is a copy of ours."""
        self.ruled: tuple[I64, revisions.Ruling] | None = None

    async def decide(self) -> None:
        ours, theirs, policy = self.ours, self.theirs, self.policy
        differ = await offload(ours.values.nbytes, values.differ, ours.values, theirs.values)
        self.equal = ours.present & theirs.present & ~differ
        is_new = self.is_offered & (ours.stored == 0) & (policy != "undo")
        if self.offer.source:
            is_new |= await self._use_ancestry(self.offer.source)
        self._take(is_new, np.where(theirs.is_first, 0, -theirs.origins()))
        self.is_theirs |= is_new
        left = self.is_offered & ~is_new
        are_same = left & self.equal & ours.is_first & theirs.is_first
        self.is_theirs |= are_same
        left &= ~are_same
        if policy in ("replace", "fill"):
            replaces = left & ~(self.equal if policy == "replace" else ours.present)
            self._take(replaces & ours.is_plain, ours.stored)
            left &= np.where(replaces, ~ours.is_plain, policy == "replace")
        refused = np.zeros(len(left), bool)
        if policy == "attach":
            refused = left & ours.present & ~self.equal
        elif policy == "merge":
            refused = left & ours.is_first & theirs.is_first & (self.fates < SUPPRESSED)
        if len(ruled := np.flatnonzero(left & ~refused)):
            refused[ruled] = await self._rule(ruled)
        for is_removal in False, True:
            self._refuse(np.flatnonzero(refused & (ours.present != is_removal)), is_removal)

    def count(self) -> None:
        draft, column = self.draft, key_column(self.offer.producer, self.key)
        is_held, brought = self.fates == HELD, self.is_offered & self.theirs.present
        added = is_held & self.takes_theirs & ~self.equal
        lost = is_held & self.ours.present & ~self.keeps_ours & ~self.equal
        removed = lost & ~self.takes_theirs
        offered = self.is_offered & ~removed if self.policy == "undo" else brought & ~self.suppressed
        draft.counts.added += _count(added)
        draft.counts.removed += _count(removed)
        draft.counts.unchanged += _count(is_held & offered & ~added)
        if self.policy in MERGES:
            kept_out = (self.suppressed & is_held) | (self.fates == SUPPRESSED)
            if self.ruled:
                kept_out[self.ruled[0]] |= self.ruled[1].overruled
            draft.counts.suppressed += _count(brought & kept_out)
        draft.renamed += _count(is_held & self.is_changed & self.equal)
        draft.supersedes |= bool(lost.any()) or bool(self.ruled and self.ruled[1].restores.any())
        if lost.any():
            draft.lost[column] += _count(lost)
        draft.take_type(column, None)
        brings_type = self.takes_theirs | (brought & self.keeps_ours & (self.type is not None))
        if (is_held & brings_type).any():
            draft.gain(column, self.theirs.values.type if self.type is None else self.type, _count(added))

    def patches(self, wanted: Mask) -> list[Patch]:
        """The revisions for these rows, whether or not they have changed."""
        if not wanted.any():
            return []
        ours, theirs, takes = self.ours.values, self.theirs.values, self.takes_theirs
        if self.type is None:
            sides = [(self.keeps_ours, ours), (takes, theirs)]
        elif takes[wanted].all():
            sides = [(takes, theirs)]
        else:
            both = pa.concat_arrays([values.canonical(side, self.type) for side in (ours, theirs)])
            sides = [(self.keeps_ours | takes, both.take(np.arange(len(takes)) + takes * len(takes)))]
        found = [self._patch(np.flatnonzero(wanted & which), array) for which, array in sides]
        return [*found, self._patch(np.flatnonzero(wanted & ~self.keeps_ours & ~takes), None)]

    async def _use_ancestry(self, source: Version) -> Mask:
        """Drop what the target knows to be old. Returns where the source knows our revision, and so has the result."""
        ours, theirs = self.ours, self.theirs
        origins = theirs.origins()
        is_old = (theirs.links < 0) & (ours.stored != 0)
        is_old[is_old] = await self.draft.target.states(origins[is_old] >> POSITION_BITS) & SEEN != 0
        self.is_theirs |= self.is_offered & is_old & (origins == ours.origins())
        self.is_offered = self.is_offered & ~is_old
        # What follows a removal is left to the rules, which tell whether it restores anything.
        is_known: Mask = self.is_offered & ours.present & ~(self.equal & ours.is_first & theirs.is_first)
        is_known[is_known] = await source.states(ours.origins()[is_known] >> POSITION_BITS) & SEEN != 0
        return is_known

    def _take(self, which: Mask, links: I64) -> None:
        self.is_changed |= which
        self.keeps_ours &= ~which
        self.takes_theirs |= which & self.theirs.present
        self.links = np.where(which, links, self.links)

    async def _rule(self, at: I64) -> Mask:
        sides = [self.ours.take(at), self.theirs.take(at)]
        if self.type is not None and pa.null() not in (self.ours.values.type, self.theirs.values.type):
            sides = [side._replace(values=values.canonical(side.values, self.type)) for side in sides]
        ours, theirs = await value_revisions.lineages(self.draft.engine.segments, self.key, *sides)
        args = ours, theirs, self.equal[at], self.policy, self.fates[at] >= SUPPRESSED
        ruling = await offload(len(at) << 9, revisions.join, *args)
        changes = ~ruling.is_ours & ~ruling.refused
        self.keeps_ours[at], self.takes_theirs[at] = ruling.keeps_ours, ruling.takes_theirs
        self.suppressed[at], self.is_theirs[at], self.is_changed[at] = (
            ruling.suppressed,
            ruling.is_theirs,
            changes,
        )
        self.links[at[changes]] = self.ours.stored[at[changes]]
        self.ruled = at, ruling
        refused: Mask = ruling.refused
        return refused

    def _refuse(self, at: I64, is_removal: bool) -> None:
        draft, ours, theirs = self.draft, self.ours, self.theirs
        if not len(at):
            return
        if self.type is None:
            draft.clashes[key_column(self.offer.producer, self.key)] = ours.values.type, theirs.values.type
            return
        listed = at[: draft.conflicts.room]
        here, there = (values.canonical(side.values.take(listed), self.type) for side in (ours, theirs))
        where = self.offer.producer, self.key, self.offer.rows[self.at[listed]]
        clash = Clash(*where, here, there, ours.stored[listed], theirs.stored[listed])
        draft.conflicts.add(len(at), clash._replace(cause="removed") if is_removal else clash)

    def _patch(self, at: I64, array: pa.Array | None) -> Patch:
        key = self.key
        columns = {
            key: pa.nulls(len(at)) if array is None else array if len(at) == len(array) else array.take(at)
        }
        if self.links[at].any():
            columns[key + LINK] = pa.array(self.links[at])
        if self.ruled and len(at):
            ruled, ruling = self.ruled
            places = np.full(len(self.at), -1)
            places[ruled] = np.where(self.is_changed[ruled], np.arange(len(ruled)), -1)
            if (places[at] >= 0).any():
                picks = pa.array(places[at], mask=places[at] < 0)
                sets = {NAMES: ruling.names, REMOVALS: ruling.removals, PAST: ruling.new_past}
                columns |= {key + suffix: names.take(picks) for suffix, names in sets.items()}
        return Patch(key, self.offer.rows[self.at[at]], columns, array is None, self.ours.stored[at])


def _count(which: Mask) -> int:
    return int(np.count_nonzero(which))
