"""What reverts, undos and subsets of formats 2 to 4 left unrecorded, and merges and writes must make up for."""

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup, old, row_revisions, value_revisions, withdrawals
from hedgerow.engine.cells.value_revisions import Revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import keys, moves, revivals, rows, withdrawing
from hedgerow.engine.drafting.conflicts import missed_undo_conflict
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Switches, Version
from hedgerow.engine.history import descent
from hedgerow.engine.notes import known_reverts, renewals, reverted
from hedgerow.engine.operations.directory import is_collected
from hedgerow.engine.rules import questions, rulings
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.format import pack
from hedgerow.format.claims import I64, POSITION_BITS, Claims
from hedgerow.format.notes import MISSED
from hedgerow.format.pack import Pointer
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import MAX_ROWS, addresses_of
from hedgerow.format.states import LIVE, ROWS, SEEN
from hedgerow.util.tasks import offload

# ------------------------------------------------------------------------------------------------------------
# The keys that format 2's revert of a merge left hidden, with the rows that it took back.
#
# Only undoing that revert may bring them back (law 6). So whatever else brings such a row takes them away.


async def take_back_keys(draft: Draft, source: Version | None = None) -> None:
    """Do this once all values are joined, and before those of the rows that came are counted.

    A merge's source that has had the revert has settled its keys itself.
    """
    versions = [draft.target, source] if source else [draft.target]
    engine, came = draft.engine, np.array(draft.moves.came, np.int64)
    if not len(came) or draft.conflicts.total or draft.clashes:
        return
    if not await old.goes_back_to(engine, draft.target, 2):
        return
    for start in range(0, len(came), MAX_ROWS):
        rows = came[start : start + MAX_ROWS]
        claims, found = await lookup.find_again(engine, rows, *versions)
        sides = [
            await old.read_dated_rows(engine, *side, claims) for side in zip(versions, found, strict=True)
        ]
        args = sides[0], sides[1] if source else [], len(rows)
        removed = await offload(len(rows) * rulings.WORK_BYTES, questions.lasting_removals, *args)
        times = sorted({time for each in removed for time in each})
        commits = await descent.writers_of(draft.attempt, np.array(times, np.int64) << POSITION_BITS)
        for time, commit in zip(times, commits, strict=True):
            at = np.concatenate([group for each, group in removed.items() if time in each])
            await _take_back_for(draft, commit, rows[np.sort(at)])


async def _take_back_for(draft: Draft, commit: Commit, rows: I64) -> None:
    """If the commit that removed these rows is such a revert. It did take the keys of a row that the branch had had."""
    engine, commits = draft.engine, draft.engine.commits
    for entry in await reverted.entries_of(await commits.version(commit.id), commit.op_id):
        merged_id, merge_id = reverted.split(entry)
        if not merge_id and not await is_collected(engine, merged_id):
            now, brought = await draft.so_far(), await commits.version(merged_id)
            if merge := await reverted.merge_of(engine, entry, await commits.get(commit.id)):
                before = await commits.version(merge.parents[0])
                rows = rows[await row_revisions.translate(engine, rows, now, before) == 0]
            await _detach_equal(draft, now, brought, rows)


async def _detach_equal(draft: Draft, now: Version, brought: Version, rows: I64) -> None:
    engine = draft.engine
    there = await row_revisions.translate(engine, rows, now, brought)
    rows, there = rows[there != 0], there[there != 0]
    async for producer, names, at, theirs in moves.find(draft, brought, (), there):
        ours, offered = await lookup.find_values(engine, now, producer, names, rows[at]), {}
        for key in names:
            sides = [
                await value_revisions.names_at(engine.segments, key, side) for side in (ours[key], theirs)
            ]
            offered[key] = rulings.are_equal(*sides)
        nothing = dict.fromkeys(names, Revisions.first(pa.nulls(len(at)), present=False))
        sight = moves.sight(draft, rows[at], np.ones(len(at), bool), np.zeros(len(at), bool))
        await keys.join(draft, keys.Offer(producer, rows[at], nothing, offered, sight), ours, "undo")


# ------------------------------------------------------------------------------------------------------------
# The notes that format 4 left where an undo on a subset's branch missed rows that the subset left out.
#
# No more are made. While one stands, and the branch lacks some of what the undo was meant for, a merge that could bring
# that is refused: one whose source lacks the note, or offers more of those segments.

_NOTES = Switches(MISSED)


async def note_revert(draft: Draft, before: Version, after: Version) -> None:
    """The undos that the reverted commit brought or ended go back to how they were."""
    was = await _NOTES.on(before)
    for name in sorted(was ^ await _NOTES.on(after)):
        if await draft.target.notes.has(MISSED, name):
            await _NOTES.turn(draft.target, name, name in was, draft.notes)


async def check_merge(draft: Draft, action: str, source: Version, is_preferred: bool) -> None:
    """Also takes over the source's notes, if they are about a branch that the target is a subset of."""
    commits, differing = draft.engine.commits, source.notes.beyond(MISSED, draft.target.notes)
    later = {name: turn async for name, turn, ours in differing if turn > (ours or 0)}
    lines = {(await commits.get(whole)).line for whole in await revivals.wholes(draft)} if later else set()
    for name, turn in later.items():
        if (await commits.get(_read(name)[0])).line in lines:
            draft.notes.missed[name] = turn
    for name in sorted(await _NOTES.on(draft.target) - later.keys()):
        _, meant_id, op_id = _read(name)
        meant, beyond = await commits.version(meant_id), await source.beyond(draft.target)
        offered = beyond.take(beyond.theirs & SEEN == 0).live()
        if await source.notes.has(MISSED, name):
            offered = offered[await meant.states(offered) & (SEEN | LIVE) != 0]
        if len(offered) and await revivals.has_missed(draft.target, meant):
            if not is_preferred:
                undo_id = await descent.commit_of(draft.attempt, op_id)
                raise missed_undo_conflict(action, undo_id, draft.source_id)
            draft.supersede()


def _read(name: str) -> tuple[Pointer, Pointer, str]:
    """The subset's source, the commit whose cells the undo was meant for, and its op id."""
    (whole, meant, *_), op_id = msgspec.json.decode(name)
    return whole, meant, op_id


# ------------------------------------------------------------------------------------------------------------
# Before format 5 a subset held nothing of a removed id. A merge takes those withdrawals from the subset's source.

_KEPT_SINCE_FORMAT = 5


async def bring_withdrawals(draft: Draft, source: Version, policy: Policy) -> None:
    """Those of the rows that the target has."""
    if not (source.manifest.removals and draft.target.manifest.rows):  # A subset counts as a removal.
        return
    engine, nearer = draft.engine, [source]
    for subset_id in await descent.subsets(engine, draft.source_id):
        whole = await engine.commits.version(whole_id := (await engine.commits.get(subset_id)).parents[0])
        if await _lacks_removals(engine, subset_id):
            reverts = await known_reverts.beyond(draft.attempt, draft.target, source)
            draft.renewed[1].extend(
                renewed := await renewals.ended_by(draft, whole_id, draft.target, reverts)
            )
            async for claims in withdrawing.named_by(engine, (), renewed):
                await _bring(draft, whole, nearer, claims, None, policy)
            beyond = await whole.beyond(draft.target)
            unseen = beyond.take((beyond.theirs & SEEN | beyond.ours & ROWS) == 0).live()
            for number, segment in sorted((await engine.segments.entries(unseen.tolist())).items()):
                if segment.producer == ROW_PRODUCER:
                    claims = await engine.segments.claims(segment)
                    await _bring(draft, whole, nearer, claims, addresses_of(number, segment), policy)
        nearer.append(whole)


async def _lacks_removals(engine: Engine, subset_id: Pointer) -> bool:
    return (await engine.commits.pack(pack.split(subset_id)[0])).version < _KEPT_SINCE_FORMAT


async def _bring(
    draft: Draft, whole: Version, nearer: list[Version], claims: Claims, revisions: I64 | None, policy: Policy
) -> None:
    """Joins the withdrawals that the whole stores at these `revisions`, or else where the target has seen them.

    A version that knows an id, and comes from the whole, speaks for itself.
    """
    engine = draft.engine
    versions = whole, draft.target, *nearer
    matches = await lookup.probe_live(engine, claims, *versions)
    theirs, ours, *others = [await lookup.find(each, matches, len(claims.keys)) for each in versions]
    if revisions is None:
        is_meant = await draft.target.states(theirs.revisions >> POSITION_BITS) & SEEN != 0
    else:
        is_meant = theirs.revisions == revisions
    at = np.flatnonzero(is_meant & ~np.any(others, axis=(0, 1)))
    at = at[await withdrawals.among(engine, whole, theirs.take(at), claims.take(at))]
    draft.rests_on_all_rows |= not ours.rows[at].all()
    await rows.join(draft, rows.Offer(claims, theirs, source=whole), policy, matches, at[ours.rows[at] != 0])
