"""Joining attached values into a draft.

`_Join._take_short_cuts` settles the usual cases as arrays, and tests/rules holds it equal to the merge rules.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import compress
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.api.limits import MEASURES, key_column
from hedgerow.engine.cells import namesakes, old, reruns, value_revisions
from hedgerow.engine.cells.value_revisions import WHOLE, Cells, Revisions, Side
from hedgerow.engine.data import layouts
from hedgerow.engine.drafting import copied_removals, overruling
from hedgerow.engine.drafting.cell_sets import ValueCells
from hedgerow.engine.drafting.conflicts import Clash
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.rules import rulings
from hedgerow.engine.rules.merge_rules import MERGES, Policy, Refusal
from hedgerow.engine.rules.rulings import Step
from hedgerow.format.claims import I64, POSITION_BITS, Mask, claim_addresses, distinct
from hedgerow.format.derivations import BASIS, OWN
from hedgerow.format.segment import CELL, LINK
from hedgerow.format.states import SEEN
from hedgerow.util.tasks import map_limited, offload, pace

T = TypeVar("T")
U = TypeVar("U")


# ------------------------------------------------------------------------------------------------------------
# Patches: the new revisions of a producer's keys, stored in as few segments as will do. They overlay the old.

_SEGMENTS_AT_ONCE = 8


class Patch(NamedTuple):
    key: str
    rows: I64
    columns: Mapping[str, pa.Array]
    is_removal: bool
    overlaid: I64 | None
    """Where the revisions that it overlays are stored, if that is known."""


async def store_patches(
    draft: Draft, producer: str, patches: list[Patch], is_contested: bool = False
) -> None:
    """They are contested if the draft does not hold all their rows."""
    groups: dict[tuple[bytes, bool], list[Patch]] = {}
    for patch in patches:
        if len(patch.rows):
            groups.setdefault((patch.rows.tobytes(), patch.is_removal), []).append(patch)

    async def stage(group: list[Patch]) -> None:
        _, rows, _, is_removal, _ = group[0]
        columns = {name: column for patch in group for name, column in patch.columns.items()}
        if (rows[1:] < rows[:-1]).any():
            order = np.argsort(rows)
            rows, columns = rows[order], {name: column.take(order) for name, column in columns.items()}
        columns = {name: values.canonical(column) for name, column in columns.items()}
        keys = [patch.key for patch in group]
        overlaid = [patch.overlaid for patch in group if patch.overlaid is not None]
        staged = await draft.stage(producer, keys, columns, claim_addresses(producer, rows), is_removal)
        await draft.keep(
            staged, np.concatenate(overlaid) if len(overlaid) == len(group) else None, is_contested
        )

    await map_limited(stage, groups.values(), _SEGMENTS_AT_ONCE)


# ------------------------------------------------------------------------------------------------------------
# Joining attached values into a draft.

_MOST_PATCHES = 8
"""If a write's keys change for more different sets of rows than this, all are stored for all of those rows."""


class Sight(NamedTuple):
    """Where each of some rows shows. It decides how their values are counted, and never which of them stand."""

    before: Mask
    after: Mask
    in_source: Mask

    def take(self, which: I64) -> "Sight":
        return Sight(*(mask[which] for mask in self))


class Source(NamedTuple):
    """Where a merge's offer comes from."""

    version: Version
    in_place: Mask
    """The rows for which the segment where it is stored could be held."""
    brings_reruns: bool = False
    """Whether the revisions are known to the target, and only equal reruns of them are not."""


class Offer(NamedTuple):
    """Revisions of a producer's keys."""

    producer: str
    rows: I64
    """Their anchors in the draft, each once."""
    revisions: Mapping[str, Revisions]
    offered: Mapping[str, Mask] | None = None
    """For which rows each key is meant, if not for all."""
    sight: Sight | None = None
    """That of the rows, if not all show."""
    source: Source | None = None
    renews: Mapping[str, Mask] | None = None
    """Where each key's offer takes the place of the value that stands, or gives an equal one its basis.

    In a copied detach, where it is made again if no value stands.
    """
    yields: bool = False
    """Whether an attach that meets another value is suppressed, and not refused."""


async def join(draft: Draft, offer: Offer, ours: Mapping[str, I64], policy: Policy) -> Mask:
    """Join an offer with the revisions stored at `ours`. Returns where the caller must hold its segment."""
    segments = draft.engine.segments
    held = np.zeros(len(offer.rows), bool)
    for part in await layouts.parts(segments, list(ours.values())):
        joins = [
            _Join(draft, offer, policy, key, part[at], found[key])
            for stored, keys in together(ours)
            async for at, found in value_revisions.read(segments, keys, stored[part])
            async for key in pace.each(keys)
        ]
        async for each in pace.each(joins):
            await each.decide()
        changes, differs = np.zeros((2, len(held)), bool)
        for each in joins:
            changes[each.at] |= each.is_changed
            differs[each.at] |= ~(each.is_theirs & (each.ours.stored < each.theirs.stored))
        if changes.any():
            draft.changed.add(offer.producer)
        if offer.source:
            held |= offer.source.in_place & changes & ~differs
        async for each in pace.each(joins):
            await each.count()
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
            made = [
                p
                async for each, which in pace.each(zip(joins, wanted, strict=True))
                for p in each.patches(which)
            ]
            lacks_rows = offer.sight is not None and not offer.sight.after[part].all()
            await store_patches(draft, offer.producer, made, lacks_rows)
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
        self.renews = (
            offer.renews[self.key][self.at] & self.is_offered if offer.renews else np.zeros(count, bool)
        )
        self.bases = self.ours.bases
        self.sight = offer.sight.take(self.at) if offer.sight else Sight(*np.ones((3, count), bool))
        self.type = values.unify(self.ours.values.type, self.theirs.values.type)
        """None if the two clash."""
        self.are_alike = values.type_name(self.ours.values.type) == values.type_name(self.theirs.values.type)
        """Whether equal values have the same name. A null type's differ from those of the types that it stands for."""
        self.is_untyped = self.policy in ("replace", "fill") and not (
            self.are_alike or self.type is None or values.type_name(self.theirs.values.type)
        )
        """Whether it replaces typed values by untyped ones. A bare link would name those unlike their twins."""
        self.equal, self.takes_theirs, self.suppressed, self.is_changed, self.is_theirs = np.zeros(
            (5, count), bool
        )
        self.keeps_ours = self.ours.present.copy()
        self.links = self.ours.links_of_copies()
        """Those of the results. Until one changes, it is a copy of ours."""
        self.encoded: dict[int, bytes] = {}
        """What the results that the rules have made add to the revisions that they link to."""
        self.is_mended = False
        """Whether the last steps mended names. A cell then no longer grows from the one that it links to."""

    async def decide(self) -> None:
        ours, theirs = self.ours, self.theirs
        differ = await offload(ours.values.nbytes, values.differ, ours.values, theirs.values)
        self.equal = ours.present & theirs.present & ~differ & (self.type is not None)
        is_offered = self.is_offered
        if len(left := np.flatnonzero(await self._take_short_cuts())):
            await self._rule(left)
        if ours.bases.any() or theirs.bases.any():
            self._settle_bases(is_offered & self.equal & (self.keeps_ours | self.takes_theirs))

    async def count(self) -> None:
        """The values of a row that comes or leaves are counted with it, by `moves`."""
        draft, column = self.draft, key_column(self.offer.producer, self.key)
        before, after, in_source = self.sight
        shows, brought = before & after, self.is_offered & self.theirs.present
        arrives = self.takes_theirs & ~self.equal
        yields = self.ours.present & ~self.keeps_ours & ~self.equal
        added, lost, removed = shows & arrives, shows & yields, yields & ~arrives
        offered = self.is_offered & ~removed if self.policy == "undo" else brought & ~self.suppressed
        hidden_added, hidden_removed = _count(arrives & ~after), _count(removed & ~before)
        if self.policy in MERGES:
            is_out = brought & (self.suppressed | ~after & (in_source | arrives))
            if len(at := np.flatnonzero(is_out & ~arrives)):
                news = await overruling.suppressed_news(
                    draft, *await self._steps(at), is_out[at], self.theirs.origins()[at]
                )
                draft.suppress(column, self.theirs.stored[at[news]])
            draft.suppress(column, self.theirs.stored[is_out & arrives])
            hidden_added = 0
        draft.counts.added += _count(added) + hidden_added
        draft.counts.removed += _count(removed & shows) + hidden_removed
        draft.counts.unchanged += _count(shows & offered & ~added)
        draft.replaced += _count(added & lost)
        draft.hidden += hidden_added - hidden_removed
        draft.supersede(self.offer.producer, only_if=yields.any())
        if lost.any():
            draft.lost[column] += _count(lost)
        draft.take_type(column, None)
        brings_type = self.takes_theirs | (brought & self.keeps_ours & (self.type is not None))
        if (shows & brings_type).any():
            is_joint = (
                self.are_alike and self.type is not None
            )  # Otherwise each side's are stored in their own type.
            draft.gain(column, self.type if is_joint else self.theirs.values.type, _count(added))

    def patches(self, wanted: Mask) -> list[Patch]:
        """The revisions for these rows, whether or not they have changed."""
        if not wanted.any():
            return []
        ours, theirs, takes = self.ours.values, self.theirs.values, self.takes_theirs
        # Ours keep their type. The column does not take theirs unless one of theirs shows.
        if (
            self.type is None
            or not self.are_alike
            or not (values.type_name(ours.type) or ours.type == self.type)
        ):
            sides = [(self.keeps_ours, ours), (takes, theirs)]
        elif takes[wanted].all():
            sides = [(takes, theirs)]
        else:
            both = pa.concat_arrays([values.canonical(side, self.type) for side in (ours, theirs)])
            sides = [(self.keeps_ours | takes, both.take(np.arange(len(takes)) + takes * len(takes)))]
        found = [self._patch(np.flatnonzero(wanted & which), array) for which, array in sides]
        return [*found, self._patch(np.flatnonzero(wanted & ~self.keeps_ours & ~takes), None)]

    def _settle_bases(self, are_equal: Mask) -> None:
        """A value comes with its basis. A merge gives an equal one the later basis, and notes the other as a spare.

        If only that changes, the revision is stored again as a copy.
        A value that has no basis gains one only with a new revision.
        """
        ours, theirs, is_later = self.ours.bases, self.theirs.bases, self.renews
        if self.offer.source:
            is_later = (self.is_changed & self.is_theirs) | (
                (theirs > ours) & (self.is_changed | (ours != 0))
            )
        is_renewed = are_equal & is_later & (theirs != ours)
        self.bases = np.where(self.takes_theirs | is_renewed, theirs, ours * self.keeps_ours)
        self.is_changed |= is_renewed
        self.is_theirs &= self.bases == theirs
        if self.offer.source and len(
            at := np.flatnonzero(are_equal & (ours != theirs) & (np.minimum(ours, theirs) > 0))
        ):
            spare = (ours + theirs - self.bases)[at]
            self.draft.spare_bases.append(
                (self.offer.producer, self.key, self.offer.rows[self.at[at]], spare)
            )

    async def _take_short_cuts(self) -> Mask:
        """Settle the cells for which the ruling is known without their pasts. Returns the others."""
        ours, theirs, policy = self.ours, self.theirs, self.policy
        left = self.is_offered
        if self.offer.source and self.offer.source.brings_reruns:
            return left
        if self.offer.source:
            return await self._take_short_cuts_of_merge(self.offer.source)
        if policy == "undo" and self.draft.is_copied:  # A bare link could not say so.
            return left & (ours.present | self.renews)
        if policy == "undo":
            self._take(left & ~theirs.present & ours.present, ours.links_of_writes(policy))
            return left & theirs.present
        stays = self.equal | (ours.present & (policy != "replace") & ~self.renews)
        # After the detach of a plain revision, that revision's content is all that is kept out.
        follows_detach, restores = left & ~ours.present & ours.follows_plain, np.zeros(len(left), bool)
        if len(at := np.flatnonzero(follows_detach)):
            removed = await value_revisions.names_at(self.draft.engine.segments, self.key, ours.links[at])
            restores[at] = rulings.are_equal(removed, values.content_names(theirs.values.take(at)))
            # The rules tell whether a name that leaves its type open is really that of the removed value.
            is_loose = pc.binary_length(removed).to_numpy() == namesakes.LOOSE_BYTES
            follows_detach[at] = ~(restores[at] & (is_loose | (not values.type_name(theirs.values.type))))
            restores &= follows_detach
        if policy == "attach":
            differs = left & stays & ~self.equal
            if self.offer.yields:
                self.suppressed |= differs
                self.draft.counts.suppressed += _count(differs)
            else:
                self._refuse(np.flatnonzero(differs), "differs")
            self._refuse(np.flatnonzero(restores), "removed")
            stays |= restores
        self.draft.supersede(self.offer.producer, only_if=restores.any())
        is_known = ours.present & (stays | (not self.is_untyped)) | (ours.stored == 0) | follows_detach
        self._take(left & ~stays & is_known, ours.links_of_writes(policy))
        found: Mask = left & ~is_known
        return found

    async def _take_short_cuts_of_merge(self, source: Source) -> Mask:
        draft, ours, theirs = self.draft, self.ours, self.theirs
        here, there = ours.origins() >> POSITION_BITS, theirs.origins() >> POSITION_BITS
        # A copy of what the target has seen is no news.
        is_copy = (theirs.links < 0) & (ours.stored != 0)
        is_old = is_copy.copy()
        is_old[is_copy] = await draft.target.states(there[is_copy]) & SEEN != 0
        await draft.watch(
            distinct(there[self.is_offered & is_copy & ~is_old])
        )  # Another merge may bring it first.
        self.is_theirs |= self.is_offered & is_old & (ours.origins() == theirs.origins())
        left = self.is_offered = self.is_offered & ~is_old
        # Equal work done twice is one put. Which was done later matters only if a removal was made between them.
        are_first = ours.is_first & theirs.is_first & ours.present & theirs.present
        are_same = (
            left & self.equal & (are_first | ours.is_bare & theirs.is_bare & (ours.links == theirs.links))
        )
        are_same &= self.are_alike
        first, again = [
            await draft.engine.times.of(side * (are_same & (here != there))) for side in (here, there)
        ]
        if (is_later := first < again).any():
            where = self.offer.producer, self.offer.rows[self.at[is_later]], first[is_later], again[is_later]
            are_same[is_later] = ~await reruns.of_values_matter(draft.engine, draft.target, *where)
        self.is_theirs |= are_same & (first <= again)
        left = left & ~are_same
        # If the source knows all of our cell, its own is the union.
        is_known = left & (ours.stored != 0) & (self.type is not None)
        is_known[is_known] = await source.version.states(here[is_known]) & SEEN != 0
        is_theirs = left & (is_known | (ours.stored == 0))
        if draft.is_protected:
            is_theirs &= np.where(is_known, ours.present & ~self.equal, theirs.is_first)
        # A copied removal may lack a rerun of ours, which no cell lists.
        if len(at := np.flatnonzero(is_theirs & ours.present & ~self.equal & ~theirs.follows_plain)):
            segments = draft.engine.segments
            is_theirs[at] = ~await value_revisions.store_cells(segments, self.key, theirs.take(at))
        self._take(is_theirs, theirs.links_of_copies())
        self.is_theirs |= is_theirs
        are_rivals = left & ~is_theirs & are_first & ~self.equal & (self.policy == "merge")
        self._refuse(np.flatnonzero(are_rivals), "differs")
        found: Mask = left & ~is_theirs & ~are_rivals
        return found

    def _take(self, which: Mask, links: I64) -> None:
        self.is_changed |= which
        self.keeps_ours &= ~which
        self.takes_theirs |= which & self.theirs.present
        self.links = np.where(which, links, self.links)

    async def _steps(self, at: I64) -> tuple[list[Step], list[Step]]:
        engine, offer = self.draft.engine, self.offer
        sides = self.ours.take(at), self.theirs.take(at)
        versions = self.draft.target, offer.source.version if offer.source else None
        where = offer.producer, self.key, offer.rows[self.at[at]]
        chains = [await value_revisions.follow(engine, self.key, side) for side in sides]
        found = await value_revisions.steps_along(engine, sides, chains)
        cells, pair = Cells(engine, *where), list(map(Side, sides, chains, versions))
        twins, exact = await old.twin_steps(cells, pair, found), await namesakes.steps(cells, pair)
        self.is_mended = any(twins) or any(exact)
        ours, theirs = [
            [*(await old.dated_values(engine, version, own, *where) if version else own), *first, *last]
            for version, own, first, last in zip(versions, found, twins, exact, strict=True)
        ]
        return ours, theirs

    async def _rule(self, at: I64) -> None:
        """The short cuts leave a fill only the values that are stale or absent."""
        sides = await self._steps(at)
        policy: Policy = "replace" if self.policy == "fill" else self.policy
        ruling = partial(
            rulings.rule,
            policy=policy,
            is_merged=np.zeros(len(at), bool),
            is_linked=not self.is_mended,
            is_untyped=self.is_untyped,
            is_copied=self.draft.is_copied,
        )
        rows = self.offer.rows[self.at[at]]
        cells = ValueCells(self.draft.engine, self.offer.producer, self.key, self.draft.target, rows)
        ruled = await copied_removals.rule(self.draft, cells, sides, len(at), ruling)
        for why, refused in ruled.refusals.items():
            self._refuse(at[refused], why)
        self.equal[at] &= ruled.keeps_ours
        self.keeps_ours[at], self.takes_theirs[at] = ruled.keeps_ours, ruled.takes_theirs
        self.suppressed[at], self.is_changed[at] = (
            overruling.suppressed_among(self.draft, ruled, self.policy),
            ~ruled.is_ours,
        )
        self.is_theirs[at] = ruled.is_theirs & (self.policy in MERGES)
        self.draft.supersede(
            self.offer.producer, only_if=(ruled.supersedes & ~self._measures_new_row(at)).any()
        )
        if source := self.offer.source:
            where = self.offer.producer, self.key, rows
            await overruling.check_values(
                self.draft, source.version, where, sides, self.policy, ~ruled.is_ours
            )
        is_changed, is_theirs, bases = self.is_changed[at], self.is_theirs[at], self.ours.stored[at]
        bases = bases + WHOLE * (self.is_mended & (bases != 0))
        links = np.where(is_theirs, self.theirs.links_of_copies()[at], bases)
        self.links[at[is_changed]] = links[is_changed]
        is_new = is_changed & ~is_theirs
        self.encoded.update(zip(at[is_new].tolist(), compress(ruled.encoded, is_new.tolist()), strict=True))

    def _measures_new_row(self, at: I64) -> Mask:
        """Whoever may add a row may give it its length, even one that a revert took from an earlier row."""
        comes = self.sight.after[at] & ~self.sight.before[at] & self.takes_theirs[at] & ~self.ours.present[at]
        found: Mask = comes & (key_column(self.offer.producer, self.key) in MEASURES)
        return found

    def _refuse(self, at: I64, why: Refusal) -> None:
        draft, ours, theirs = self.draft, self.ours, self.theirs
        if not len(at):
            return
        if self.type is None:
            draft.clashes[key_column(self.offer.producer, self.key)] = ours.values.type, theirs.values.type
            return
        listed = at[: draft.conflicts.room]
        here, there = (values.canonical(side.values.take(listed), self.type) for side in (ours, theirs))
        where = self.offer.producer, self.key, self.offer.rows[self.at[listed]]
        draft.conflicts.add(
            len(at), Clash(*where, here, there, ours.origins()[listed], theirs.origins()[listed], why)
        )

    def _patch(self, at: I64, array: pa.Array | None) -> Patch:
        key = self.key
        columns = {
            key: pa.nulls(len(at)) if array is None else array if len(at) == len(array) else array.take(at)
        }
        if self.links[at].any():
            columns[key + LINK] = pa.array(self.links[at])
        if array is not None and (self.bases[at] != (OWN if self.draft.derivation else 0)).any():
            columns[key + BASIS] = pa.array(self.bases[at])
        if self.encoded and any(encoded := list(map(self.encoded.get, at.tolist()))):
            columns[key + CELL] = pa.array(encoded, pa.binary())
        elif self.policy in ("into", "source"):  # It may remove, which `reruns` tells by its last segment.
            columns[key + CELL] = pa.nulls(len(at), pa.binary())
        return Patch(key, self.offer.rows[self.at[at]], columns, array is None, self.ours.stored[at])


def _count(which: Mask) -> int:
    return int(np.count_nonzero(which))
