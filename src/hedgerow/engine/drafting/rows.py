"""Joining rows into a draft. A row that is new is held where it lies, and one that is there already is masked out.

Rows that were never removed or replaced take a short cut past the merge rules, which tests/rules holds equal to them.
"""

from collections.abc import AsyncIterator
from functools import partial
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.cells import lookup, old, reruns, row_revisions, withdrawals
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.cells.row_revisions import Anchors, RowRevisions, has_payload
from hedgerow.engine.data import layouts
from hedgerow.engine.drafting import absorbing, cell_sets, column_types, copied_removals, overruling, revivals
from hedgerow.engine.drafting.cell_sets import RowCells
from hedgerow.engine.drafting.conflicts import Clash
from hedgerow.engine.drafting.draft import ROW, Draft, arrays, gain_rows
from hedgerow.engine.drafting.revivals import Past
from hedgerow.engine.graph.version import Version
from hedgerow.engine.payloads import healing
from hedgerow.engine.rules import rulings
from hedgerow.engine.rules.merge_rules import MERGES, UNDOS, Policy, Refusal
from hedgerow.engine.rules.rulings import Rulings
from hedgerow.format import payloads
from hedgerow.format import payloads as large
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    POSITION_MASK,
    Claims,
    Mask,
    Matches,
    distinct,
    grouped,
    joined,
    run_starts,
)
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import addresses_of
from hedgerow.format.states import SEEN

_SHOWN_AT_ONCE = 8
"""Rows whose payloads are loaded together for a refusal."""


class Offer(NamedTuple):
    """For each of some distinct ids, a row or its absence."""

    claims: Claims
    stored: Found
    table: pa.Table | None = None
    """The rows of a write, which need not be stored yet."""
    source: Version | None = None
    """Where a merge's rows come from."""
    equals: I64 | None = None
    """For each row, the address of one that is known to be equal, or 0. A join adds what it finds."""
    shown_in: Version | None = None
    """Where a revert's rows come from."""
    cells: pa.Array | None = None
    """Encoded cells with the withdrawals that a revert offers."""

    def take(self, which: I64) -> "Offer":
        table = None if self.table is None else self.table.take(which)
        cells = None if self.cells is None else self.cells.take(which)
        return Offer(self.claims.take(which), self.stored.take(which), table, self.source, cells=cells)

    def present(self) -> Mask:
        found: Mask = (self.stored.rows != 0) | (self.table is not None)
        return found


async def join(
    draft: Draft,
    offer: Offer,
    policy: Policy,
    matches: Matches,
    among: I64 | None = None,
    reorders: bool = False,
) -> None:
    """Join the offer, or the part of it at the indexes `among`. `matches` are those of all its claims.

    If a write `reorders`, its equal rows take the place of ours too.
    """
    ours = await lookup.find(draft.target, matches, len(offer.claims.keys))
    at = np.arange(len(ours.rows)) if among is None else among
    past = Past(ours, [])
    if offer.source:
        await revivals.check_rows(draft, offer.claims, at, ours, offer.source, offer.stored, policy)
    else:
        wanted = np.zeros(len(ours.rows), bool)
        wanted[at] = offer.present()[at]
        past = await revivals.recall(draft, offer.claims, ours, wanted)
    is_plain = await _are_plain(draft, offer, past.found, policy, matches)
    if reorders:
        is_plain &= ours.rows == 0
    lost, is_twin = np.zeros_like(ours.rows), np.zeros_like(is_plain)
    if offer.source or policy == "undo":
        lost[at] = await healing.lost_of_pairs(draft.engine, ours.rows[at], offer.stored.rows[at])
        if len(twins := np.flatnonzero(is_plain & (lost != 0))):
            is_twin[twins] = await _compare(draft, offer, ours.rows, twins, False)
        is_plain &= lost == 0
    plain, ruled = at[is_plain[at]], at[~is_plain[at]]
    new, known = plain[ours.rows[plain] == 0], plain[ours.rows[plain] != 0]
    refuses = policy in ("attach", "merge")
    doubtful = known
    if offer.source:  # If it has seen our row, and has no revision, it has found the two equal.
        doubtful = known[await offer.source.states(ours.rows[known] >> POSITION_BITS) & SEEN == 0]
    equals = np.zeros_like(ours.rows) if offer.equals is None else offer.equals
    doubtful = doubtful[equals[doubtful] != ours.rows[doubtful]]
    is_equal = await _compare(draft, offer, ours.rows, doubtful, refuses)
    equals[doubtful], differing = ours.rows[doubtful] * is_equal, doubtful[~is_equal]
    draft.counts.unchanged += len(known) - len(differing)
    if not refuses:
        ruled = np.union1d(ruled, differing)
    taken, decision = new, None
    if len(ruled):
        # But for its audio, a twin is left out as if nothing were lost, so that later merges count the same.
        stored = offer.stored._replace(rows=np.where(is_twin, ours.rows, offer.stored.rows))
        decision = await _decide(draft, offer._replace(stored=stored).take(ruled), past.take(ruled), policy)
        are_moved = decision.ruled.keeps_ours & reorders
        draft.counts.added -= int(np.count_nonzero(are_moved))  # `_hold` counts them.
        decision = _with_new_places(draft, decision, are_moved)
        taken = np.union1d(new, ruled[decision.ruled.takes_theirs])
    kept_out = taken[:0]
    if policy in ("attach", "replace") and offer.table is not None:
        returning = taken[(ours.revisions[taken] != 0) & (ours.rows[taken] == 0)]
        kept_out = await revivals.check_import(draft, offer.claims, returning, ours, offer.table, policy)
    if decision and not offer.source:
        coming = np.flatnonzero(decision.ruled.takes_theirs & ~np.isin(ruled, kept_out))
        await revivals.check_keys(
            draft, offer.claims, ours, {int(ruled[i]): decision.payloads[i] for i in coming}
        )
    # A refused merge or revert goes on, because its conflict must list the keys of the rows that would come.
    if draft.conflicts.total and policy not in (*MERGES, *UNDOS):
        return
    if not draft.conflicts.total and draft.attempt.intent.op_id:  # A dry run has no op id.
        sides = absorbing.Side(draft.target, ours), absorbing.Side(offer.source, offer.stored)
        await absorbing.keep_bytes(draft.attempt, offer.claims, sides, offer.table, at, taken)
    mends = ruled[:0]
    if decision and lost.any() and not draft.conflicts.total:
        mends, decision = _with_mends(draft, decision, ours.rows[ruled], lost[ruled])
        taken = np.setdiff1d(taken, mends := ruled[mends])
    addresses = await _hold(draft, offer, taken, matches)
    if len(mends):
        intact = np.where(lost == ours.rows, offer.stored.rows, ours.rows)
        async for group, table in healing.mended(draft.engine, lost[mends], intact[mends]):
            addresses[mends[group]] = await _store(draft, table, offer.claims.take(mends[group]))
    if decision:
        await _revise(draft, offer.claims.take(ruled), ours.rows[ruled], addresses[ruled], decision)


async def _are_plain(draft: Draft, offer: Offer, ours: Found, policy: Policy, matches: Matches) -> Mask:
    """Where both sides have a first revision at most, and it cannot matter which was written later."""
    theirs = offer.stored.rows
    is_plain: Mask = (
        ((ours.revisions | offer.stored.revisions) == 0) & offer.present() & (policy not in UNDOS)
    )
    if policy in MERGES and (rivals := ours.rows * (is_plain & (ours.rows != theirs))).any():
        is_plain &= ~await reruns.of_rows_matter(draft.engine, draft.target, matches, rivals, theirs)
    return is_plain


async def _compare(draft: Draft, offer: Offer, ours: I64, at: I64, refuses: bool) -> Mask:
    """Whether the rows at these indexes are equal. If it `refuses`, those that differ are conflicts."""
    equal = await _are_twins(draft, ours[at], offer.stored.rows[at])
    unknown = np.flatnonzero(~equal)
    async for group, here in layouts.read(draft.engine.segments, ours[at[unknown]]):
        async for within, there in _offered(draft, offer, at[unknown[group]]):
            which, absent = unknown[group[within]], pa.nulls(len(within))
            mine = here if len(within) == len(group) else {name: c.take(within) for name, c in here.items()}
            a, b = large.comparable(mine, there)
            pairs = {name: (a.get(name, absent), b.get(name, absent)) for name in sorted({*a, *b})}
            unequal = {name: mask for name, pair in pairs.items() if (mask := values.differ(*pair)).any()}
            equal[which] = ~np.logical_or.reduce(list(unequal.values())) if unequal else True
            if "id" in unequal:
                await lookup.confirm(draft.engine, ours[at[which]], offer.claims.take(at[which]))
            if unequal and refuses:
                differing = np.flatnonzero(~equal[which])
                sides = {name: pairs[name] for name in unequal}
                where = ours[at[which]], offer.stored.rows[at[which]]
                if "payload" in sides and (large.APART in mine or large.APART in there):
                    listed, differing = np.split(differing, [draft.conflicts.room])
                    for start in range(0, len(listed), _SHOWN_AT_ONCE):
                        some = listed[start : start + _SHOWN_AT_ONCE]
                        shown = {name: (x.take(some), y.take(some)) for name, (x, y) in sides.items()}
                        shown["payload"] = await _starts(draft, mine, some), await _starts(draft, there, some)
                        _refuse(draft, shown, np.arange(len(some)), where[0][some], where[1][some])
                _refuse(draft, sides, differing, *where)
    return equal


async def _starts(draft: Draft, stored: dict[str, pa.Array], at: I64) -> pa.Array:
    """The first chunk of each of these payloads. One that has more is too large to be listed whole."""
    inline = stored["payload"].take(at) if "payload" in stored else pa.nulls(len(at))
    if large.APART not in stored:
        return inline
    cut = large.KEY_BYTES + large.PLACE.size
    linked = payloads.links_among(apart := stored[large.APART].take(at))
    firsts = pa.array([each and each[:cut] for each in large.without(apart, linked).to_pylist()], pa.binary())
    if linked:  # The store cannot read these, so a refusal says where they are.
        shown = dict(enumerate(inline.to_pylist())) | {
            i: payloads.describe_link(it) for i, it in linked.items()
        }
        inline = pa.array(shown.values(), pa.binary())
    return await draft.engine.segments.payloads({"payload": inline, large.APART: firsts})


async def _are_twins(draft: Draft, ours: I64, theirs: I64) -> Mask:
    """Which pairs of rows with one id are known to be equal, because their segments have the same content."""
    found: Mask = ours == theirs
    if len(at := np.flatnonzero(~found & (theirs != 0) & ((ours ^ theirs) & POSITION_MASK == 0))):
        numbers = np.stack([ours[at], theirs[at]]) >> POSITION_BITS
        met = distinct(np.concatenate([side[run_starts(side)] for side in numbers]))
        entries = await draft.engine.segments.entries(met.tolist())
        firsts: dict[bytes | int, int] = {}
        labels = np.array([firsts.setdefault(entries[n].content_hash or n, n) for n in met.tolist()])
        found[at] = np.equal(*labels[met.searchsorted(numbers)])
    return found


async def _offered(draft: Draft, offer: Offer, at: I64) -> AsyncIterator[tuple[I64, dict[str, pa.Array]]]:
    if offer.table is None:
        async for found in layouts.read(draft.engine.segments, offer.stored.rows[at]):
            yield found
    elif len(at):
        yield np.arange(len(at)), arrays(offer.table if len(at) == len(offer.table) else offer.table.take(at))


def _refuse(
    draft: Draft, sides: dict[str, tuple[pa.Array, pa.Array]], at: I64, ours: I64, theirs: I64
) -> None:
    listed = at[: draft.conflicts.room]
    shown = {}
    for name, (here, there) in sides.items():
        if (type := values.unify(here.type, there.type)) is None:
            draft.clashes[name] = here.type, there.type
            return
        shown[name] = [values.canonical(side.take(listed), type) for side in (here, there)]
    here, there = (
        pa.StructArray.from_arrays(list(side), list(shown)) for side in zip(*shown.values(), strict=True)
    )
    draft.conflicts.add(len(at), Clash(None, None, ours[listed], here, there, ours[listed], theirs[listed]))


class _Decision(NamedTuple):
    ruled: Rulings
    anchors: list[Anchors]
    is_changed: Mask
    payloads: list[bytes | None]
    """The name of each offered row's payload."""
    links: I64


async def _decide(draft: Draft, offer: Offer, past: Past, policy: Policy) -> _Decision:
    ours = past.found
    here = await row_revisions.read(draft.engine, ours)
    known = np.array([min(anchors.values(), default=0) for anchors in here.anchors], np.int64)
    await lookup.confirm(draft.engine, known[known != 0], offer.claims.take(known != 0))
    if offer.table is None:
        there = await row_revisions.read(draft.engine, offer.stored)
    else:
        there = row_revisions.offered(arrays(offer.table))
    if offer.cells is not None:
        there = there._replace(steps=[*there.steps, row_revisions.adding(np.arange(len(known)), offer.cells)])
    sides, offered_rows = [here.steps, there.steps], offer.stored.rows if offer.table is None else offer.table
    for version in draft.target, *(whole for whole, _ in past.recalled):
        sides[0] = await old.rows_to_join(draft.engine, version, sides[0], ours, offer.claims, offered_rows)
    if offer.source:
        sides[1] = await old.rows_to_join(
            draft.engine, offer.source, sides[1], offer.stored, offer.claims, ours.rows
        )
    for side, renewed in enumerate(draft.renewed):
        if renewed and len(
            at := np.flatnonzero(np.isin(_hashes(offer.claims), _hashes(Claims.of_all(renewed))))
        ):
            sides[side] = [*sides[side], withdrawals.renewing(at)]
    is_merged = await _are_merged(draft, offer, policy, here, there)
    # A link would lose what is not stored with our revision.
    may_link = (ours.rows == 0) & (ours.revisions != 0)
    may_link[joined(step.at for step in sides[0][len(here.steps) :])] = False
    ruling = partial(
        rulings.rule, policy=policy, is_merged=is_merged, is_copied=draft.is_copied, may_link=may_link
    )
    ruled = await copied_removals.rule(draft, RowCells(draft.engine, offer.claims), sides, len(known), ruling)
    for _, at in past.recalled:  # The branch has none of this yet, even where it is not changed.
        ruled.takes_theirs[at] |= ruled.keeps_ours[at]
        ruled.keeps_ours[at] = ruled.is_ours[at] = False
        ruled.supersedes[at] = True  # It brings the source's removals.
    is_refused = np.zeros(len(known), bool)
    for why, at in ruled.refusals.items():
        is_refused[at] = True
        if why == "differs":
            await _compare(draft, offer, ours.rows, at, True)
        else:
            _refuse_whole(draft, why, known[at], ours.take(at), offer.stored.take(at))
    anchors = here.anchors
    if policy in MERGES:
        anchors = [others | mine for mine, others in zip(here.anchors, there.anchors, strict=True)]
    is_changed = ~ruled.is_ours | np.array(
        [len(a) > len(b) for a, b in zip(anchors, here.anchors, strict=True)]
    )
    is_out = overruling.suppressed_among(draft, ruled, policy)
    offered = np.ones(len(known), bool) if policy in UNDOS else offer.present() & ~is_out
    is_kept = ruled.keeps_ours | (ours.rows == 0)
    if offer.source:
        await overruling.check_rows(draft, offer.source, offer.claims, sides, policy, ~ruled.is_ours)
    if policy in MERGES and is_out.any():
        # A row that a revert took from elsewhere is offered by every merge, though its revision is not new.
        stored = np.maximum(*offer.stored)
        is_old = await draft.target.states(stored >> POSITION_BITS) & SEEN != 0
        news = await overruling.suppressed_news(draft, sides[0], sides[1], is_out & ~is_old, stored)
        draft.suppress(ROW, offer.stored.rows[news])
    draft.counts.unchanged += int(np.count_nonzero(offered & is_kept & ~ruled.takes_theirs))
    return _Decision(
        ruled, anchors, is_changed & ~is_refused, there.payloads, ours.revisions * ruled.is_linked
    )


def _with_mends(draft: Draft, decision: _Decision, ours: I64, lost: I64) -> tuple[I64, _Decision]:
    """Where the row that wins is the `lost` one, a new row takes the place of ours. It counts as that winner would."""
    ruled = decision.ruled
    is_kept, is_taken = ruled.keeps_ours & (lost == ours), ruled.takes_theirs & (lost != 0) & (lost != ours)
    draft.counts.added += int(np.count_nonzero(is_taken))
    return np.flatnonzero(is_kept | is_taken), _with_new_places(draft, decision, is_kept)


def _with_new_places(draft: Draft, decision: _Decision, is_kept: Mask) -> _Decision:
    """Another copy of each of these rows is held in its stead. No cell changes, so that replaces nothing."""
    ruled = decision.ruled
    draft.replaced -= int(np.count_nonzero(is_kept))
    ruled = ruled._replace(keeps_ours=ruled.keeps_ours & ~is_kept, takes_theirs=ruled.takes_theirs | is_kept)
    return decision._replace(ruled=ruled, is_changed=decision.is_changed | is_kept)


def _hashes(claims: Claims) -> npt.NDArray[np.void]:
    return np.stack([claims.keys, claims.details], axis=1).view("V16")[:, 0]


async def _are_merged(
    draft: Draft, offer: Offer, policy: Policy, here: RowRevisions, there: RowRevisions
) -> Mask:
    """`prefer` does not speak for a row that never had a payload, against one that has."""
    if not offer.source or policy == "merge":
        return np.zeros(len(here.payloads), bool)
    version, preferred, other = (
        (draft.target, here, there) if policy == "into" else (offer.source, there, here)
    )
    pairs = zip(preferred.payloads, other.payloads, strict=True)
    found = np.array(
        [bool(own and rival and has_payload(rival) and not has_payload(own)) for own, rival in pairs]
    )
    if len(at := np.flatnonzero(found)):
        found[
            await cell_sets.had_payload(draft.attempt, RowCells(draft.engine, offer.claims), version, at)
        ] = False
    return found


def _refuse_whole(draft: Draft, why: Refusal, rows: I64, ours: Found, theirs: Found) -> None:
    """Conflicts that lie in no column."""
    listed = slice(draft.conflicts.room)
    here, there = (np.where(side.revisions, side.revisions, side.rows)[listed] for side in (ours, theirs))
    nothing = pa.nulls(len(here))
    clash = Clash(
        None, None, rows[listed], nothing, nothing, here, there * (why not in ("removed", "withdrawn")), why
    )
    draft.conflicts.add(len(rows), clash)


async def _hold(draft: Draft, offer: Offer, taken: I64, matches: Matches) -> I64:
    """Hold the offered rows at these indexes. Returns the offer's addresses, with those of any that it stored."""
    addresses, segments = offer.stored.rows.copy(), draft.engine.segments
    if not len(taken):
        return addresses
    draft.counts.added += len(taken)
    # A write does not keep a segment of which it needs less than half.
    if offer.table is not None and (not addresses[0] or 2 * len(taken) < len(addresses)):
        rows = offer.table if len(taken) == len(addresses) else offer.table.take(taken)
        addresses[taken] = await _store(draft, rows, offer.claims.take(taken))
        return addresses
    is_taken = np.zeros(len(addresses), bool)
    is_taken[taken] = True
    met = lookup.met(matches.take(is_taken[matches.queries]))
    groups = dict(grouped(addresses[taken] >> POSITION_BITS))
    for number, segment in (await segments.entries(list(groups))).items():
        await draft.hold(
            number, segment, addresses[taken[groups[number]]] & POSITION_MASK, met[met != number]
        )
        if offer.table is None:
            types = column_types.as_read(await segments.types(segment), offer.source or offer.shown_in)
            gain_rows(draft, pa.schema(types.items()), len(groups[number]))
        else:
            gain_rows(draft, offer.table.schema, len(taken))
            draft.written[number] = segment
            draft.see(number)
    return addresses


async def _store(draft: Draft, rows: pa.Table, claims: Claims) -> I64:
    await draft.keep(staged := await draft.stage(None, rows.column_names, arrays(rows), claims))
    gain_rows(draft, rows.schema, len(rows))
    return addresses_of(staged.number, staged.segment)


async def _revise(draft: Draft, claims: Claims, ours: I64, theirs: I64, decision: _Decision) -> None:
    """Store the new revisions, and let go of the rows that they supersede."""
    ruling, anchors, is_changed, payloads, links = decision
    if not len(changed := np.flatnonzero(is_changed)):
        return
    leaves = is_changed & (ours != 0) & ~ruling.keeps_ours
    keeps_payload = np.zeros(len(ours), bool)
    for at in np.flatnonzero(ruling.takes_theirs).tolist():
        payload, address = payloads[at], int(theirs[at])
        assert payload
        if (anchor := anchors[at].get(payload, address)) != address:
            draft.moves.carried[address] = anchor
        keeps_payload[at] = anchor == ours[at]
        anchors[at] = anchors[at] | {payload: address}
    draft.moves.left += ours[leaves & ~keeps_payload].tolist()
    draft.moves.came += theirs[ruling.takes_theirs & ~keeps_payload].tolist()
    draft.counts.removed += int(np.count_nonzero(leaves & ~ruling.takes_theirs))
    draft.replaced += int(np.count_nonzero(leaves & ruling.takes_theirs))
    draft.supersede(only_if=ruling.supersedes.any())
    draft.revises_rows = True
    groups = dict(grouped(ours[leaves] >> POSITION_BITS))
    for number, segment in (await draft.engine.segments.entries(list(groups))).items():
        draft.release(number, segment, ours[leaves][groups[number]] & POSITION_MASK)
        draft.lost.update(
            dict.fromkeys(await draft.engine.segments.row_columns(segment), len(groups[number]))
        )
    columns = row_revisions.columns(ruling.encoded, anchors, links, changed)
    await draft.keep(await draft.stage(ROW_PRODUCER, columns, columns, claims.take(changed)))
