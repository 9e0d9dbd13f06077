"""Removing rows, detaching keys and reverting commits. Each stores new revisions, and costs the size of its change."""

import asyncio
from collections.abc import AsyncIterator, Mapping, Sequence
from itertools import combinations, starmap
from operator import itemgetter

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow import values
from hedgerow.api.limits import is_key_column, key_column
from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup, namesakes, row_revisions, value_revisions
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.cells.value_revisions import Revisions
from hedgerow.engine.drafting import (
    cell_sets,
    column_types,
    extensions,
    keys,
    measures,
    moves,
    rows,
    withdrawing,
)
from hedgerow.engine.drafting.cell_sets import RowCells, ValueCells
from hedgerow.engine.drafting.conflicts import Cause, Clash
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.drafting.revivals import Rows
from hedgerow.engine.graph.version import Version
from hedgerow.engine.notes import merge_notes, old_formats, revert_screen, reverted
from hedgerow.engine.operations.intake import Intake
from hedgerow.engine.operations.operation import Attempt
from hedgerow.engine.reading.passing import Passing, rows_at
from hedgerow.engine.rules.rulings import are_equal
from hedgerow.engine.undoing import erasing, whole_commits
from hedgerow.errors import InvalidInput, NotFound
from hedgerow.format.change import MOST_RANGES, Detached
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Mask, among, claim_ids, distinct
from hedgerow.format.pack import StoredCommit
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import MAX_ROWS, Segment, addresses_of
from hedgerow.format.states import LIVE, MASKED, ROWS
from hedgerow.util.tasks import map_limited

_SEGMENTS_AT_ONCE = 4
_ALL = np.broadcast_to(True, 1 << POSITION_BITS)


async def remove(
    attempt: Attempt, branch: str, intake: Intake, withdraws: bool = True, is_copied: bool = False
) -> Commit:
    draft = await Draft.begin(attempt, branch)
    draft.is_copied = is_copied
    await _take_away(draft, intake.table["id"], intake.claims, withdraws)
    await moves.count(draft)
    return await draft.land(f"the removal from {branch!r}")


async def remove_where(attempt: Attempt, branch: str, where: bytes) -> Commit:
    """Withdraw the rows that pass. Any other commit may change which those are, so it lands only on this head."""
    draft, engine = await Draft.begin(attempt, branch), attempt.engine
    draft.rests_on_history = True
    passing = await Passing.of(engine, attempt.branch(branch)[0].head, draft.target, where)
    found: list[pa.Array] = []

    async def take_away() -> None:
        ids = pa.chunked_array(found, pa.string())
        found.clear()
        await _take_away(draft, ids, claim_ids(engine.store.secret, ids.combine_chunks()), withdraws=True)

    async for positions in passing.positions():
        async for table in rows_at(engine, draft.target, positions, ["id"]):
            found += table["id"].chunks
            if sum(map(len, found)) >= MAX_ROWS:
                await take_away()
    await take_away()
    await moves.count(draft)
    return await draft.land(f"the removal from {branch!r}")


async def _take_away(draft: Draft, ids: pa.ChunkedArray, all_claims: Claims, withdraws: bool) -> None:
    for start in range(0, len(ids), MAX_ROWS):
        claims = all_claims.take(slice(start, start + MAX_ROWS))
        matches, count = await lookup.probe(draft.engine, draft.target, claims), len(claims.keys)
        ours = await lookup.find(draft.target, matches, count)
        lookup.require(ids[start:], ours.rows | ours.revisions)
        offer = rows.Offer(claims, Found(*np.zeros((2, count), np.int64)))
        await rows.join(draft, offer, "withdraw" if withdraws else "undo", matches)


async def detach(
    attempt: Attempt,
    branch: str,
    producer: str,
    names: Sequence[str] | None,
    intake: Intake | None,
    payloads: Mapping[str, bytes | None] | None = None,
    is_copied: bool = False,
) -> Commit:
    """Detach these keys, or all of the producer's, from these ids or from all, whether or not they show.

    With `payloads`, an id loses only those of the payload that has this name. A copy detaches absent ones again.
    """
    draft = await Draft.begin(attempt, branch)
    draft.is_copied = is_copied
    if not (known := draft.target.keys_by_producer().get(producer)):
        raise NotFound(f"no sample has a key of the producer {producer!r}")
    for key in set(names or ()) - set(known):
        raise NotFound(f"there is no column {key_column(producer, key)!r}")
    wanted = known if names is None else sorted(set(names))
    if intake:
        addresses = await _anchors_of(draft, intake, payloads)
        are_whole = await _detach_from(draft, producer, wanted, addresses, is_copied and bool(payloads))
        # Where many ids are named, their revisions speak for those that had every key.
        named = addresses[~are_whole] if len(addresses) > MOST_RANGES else addresses
        if names is None or not are_whole.all():
            draft.rests_on_values_of.add(producer)
    else:
        named = None
        await _detach_all(draft, producer, wanted)
    merge_notes.note_detach(draft, Detached.of(producer, names, named))
    return await draft.land(f"the detach from {branch!r}")


async def _detach_from(
    draft: Draft, producer: str, names: list[str], anchors: I64, is_repeated: bool
) -> Mask:
    """Returns which had every key."""
    are_whole = np.zeros(len(anchors), bool)

    async def detach_part(start: int) -> None:
        where = anchors[start : start + MAX_ROWS]
        ours = await lookup.find_values(
            draft.engine, draft.target, producer, names, where, with_removals=is_repeated
        )
        are_whole[start : start + MAX_ROWS] = np.logical_and.reduce(list(ours.values()))
        await _detach_stored(draft, producer, where, ours, is_repeated)

    await map_limited(detach_part, range(0, len(anchors) if names else 0, MAX_ROWS), _SEGMENTS_AT_ONCE)
    return are_whole


async def _detach_all(draft: Draft, producer: str, names: list[str]) -> None:
    """Each cell is detached with the segment in which it stands."""
    engine, target, reading = draft.engine, draft.target, asyncio.Semaphore(_SEGMENTS_AT_ONCE)

    async def detach_standing(found: erasing.Values) -> None:
        rows = distinct(found.rows)
        rows = rows[await row_revisions.translate(engine, rows, target, target) != 0]
        standing = await lookup.find_values(engine, target, producer, found.keys, rows)
        own = np.sort(found.stored)
        ours = keys.for_each(standing, lambda stored: stored * among(stored, own))
        if len(at := np.flatnonzero(np.logical_or.reduce(list(ours.values())))):
            async with reading:
                await _detach_stored(draft, producer, rows[at], keys.for_each(ours, itemgetter(at)))

    draft.rests_on_values_of.add(producer)
    eraser = erasing.Eraser(draft, [target], detach_standing, keys=names)
    await eraser.erase(await _segments_with(draft, producer, names))
    for column in (key_column(producer, key) for key in names):
        if target.type(column) is not None and not target.count(column):  # It was only declared.
            draft.narrow(column, None)


async def _detach_stored(
    draft: Draft, producer: str, anchors: I64, ours: Mapping[str, I64], is_repeated: bool = False
) -> None:
    """Detach the revisions that are stored at `ours`, where that is not 0."""
    offered = {key: stored != 0 for key, stored in ours.items()}
    nothing = dict.fromkeys(ours, Revisions.first(pa.nulls(len(anchors)), present=False))
    sight = moves.sight(draft, anchors, await draft.target.holds(anchors), np.zeros(len(anchors), bool))
    offer = keys.Offer(producer, anchors, nothing, offered, sight, renews=offered if is_repeated else None)
    await keys.join(draft, offer, ours, "undo")


async def _anchors_of(draft: Draft, intake: Intake, payloads: Mapping[str, bytes | None] | None) -> I64:
    """Those of every payload that these ids have or had, or of the named ones, in order."""
    matches = await lookup.probe(draft.engine, draft.target, intake.claims)
    found = await lookup.find(draft.target, matches, len(intake.table))
    lookup.require(intake.table["id"], found.rows | found.revisions)
    if payloads:
        pairs = zip(
            intake.table["id"].to_pylist(),
            await row_revisions.anchors_of(draft.engine.segments, found),
            strict=True,
        )
        named = (each.get(payloads.get(id) or b"") for id, each in pairs)
        return np.sort(np.fromiter(filter(None, named), np.int64))
    revised = await row_revisions.anchors_of(
        draft.engine.segments, found.take(np.flatnonzero(found.revisions))
    )
    others = np.array([row for anchors in revised for row in anchors.values()], np.int64)
    return np.sort(np.append(found.rows[found.revisions == 0], others))


async def _segments_with(draft: Draft, producer: str, names: Sequence[str]) -> dict[int, Segment]:
    """The live ones that have values for any of these keys."""
    segments, found = draft.engine.segments, dict[int, Segment]()
    async for live, states in draft.target.live():
        kinds = await segments.kinds.get(numbers := live[states & ROWS == 0])
        described = {number: segments.kind(number) for number in distinct(kinds).tolist()}
        wanted = [
            n
            for n, kind in described.items()
            if kind.producer == producer and not (kind.is_removal or kind.keys.isdisjoint(names))
        ]
        found |= await segments.entries(numbers[np.isin(kinds, wanted)].tolist())
    return found


async def revert(attempt: Attempt, commit: str, branch: str) -> Commit:
    commits, commit_id = attempt.engine.commits, await attempt.resolve(commit)
    undone = await commits.get(commit_id)
    if not undone.parents:
        raise InvalidInput(f"the commit {commit_id} is the first of its branch, and changed nothing")
    if (await commits.describe(commit_id)).is_subset:
        raise InvalidInput(
            f"the commit {commit_id} is a subset, and removed nothing: branch from its source for all the rows"
        )
    intent = replace(attempt.intent, message=attempt.intent.message or f"Revert {commit_id}")
    draft = await Draft.begin(replace(attempt, intent=intent), branch)
    before, after = await commits.version(undone.parents[0]), await commits.version(commit_id)
    await _Revert(draft, undone, before, after).plan()
    draft.reverted = commit_id
    await reverted.note_revert(draft, commit_id, undone, before, after)
    await revert_screen.note_revert(draft)
    await old_formats.note_revert(draft, before, after)
    return await draft.land(f"the revert of {commit_id} on {branch!r}", commit_id)


class _Revert:
    """Each cell that the commit changed gets its content from `before` again, unless a later change to it stands."""

    def __init__(self, draft: Draft, commit: StoredCommit, before: Version, after: Version) -> None:
        self._draft = draft
        self._commit = commit
        self._engine = draft.engine
        self._before = before
        self._after = after

    async def plan(self) -> None:
        draft, before, after = self._draft, self._before, self._after
        came, left = await self._gained(after, before), await self._gained(before, after)
        await whole_commits.require(self._engine, draft.target, before, after, came)
        restored = [np.zeros(0, np.int64)]
        for gained, is_new in (came, True), (left, False):
            found = [addresses_of(number, s)[at] for number, s, at in gained if s.producer is None]
            addresses = np.concatenate([np.zeros(0, np.int64), *found])
            for start in range(0, len(addresses), MAX_ROWS):
                restored.append(await self._revert_rows(addresses[start : start + MAX_ROWS], is_new))
        async for claims in self._revised(came):
            shown, revisions = await withdrawing.revert(draft, self._commit, claims, before, after)
            self._refuse_rows(shown, shown, revisions, "changed")
        await moves.carry(draft)
        now, offered = await draft.so_far(), np.concatenate(restored)
        # The commit need not be in this branch's history, so nothing else may keep the rows that return.
        returned = offered[await now.holds(offered)]
        draft.written |= await self._engine.segments.entries(distinct(returned >> POSITION_BITS).tolist())
        await self._revert_keys(now, {number: each for number, each, _ in came if not each.claims_ids})
        await moves.count(draft)
        extensions.of_revert(draft, before)
        if not (draft.conflicts.total or draft.clashes):
            await self._revert_types()

    async def _revised(self, came: list[tuple[int, Segment, Mask]]) -> AsyncIterator[Claims]:
        for _, segment, at in (each for each in came if each[1].producer == ROW_PRODUCER):
            yield (await self._engine.segments.claims(segment)).take(at)
        async for claims in withdrawing.unrevised(self._engine, self._before, self._after):
            yield claims

    async def _revert_types(self) -> None:
        """A column that still has the type that the commit gave it gets the earlier one, as far as its values allow."""
        draft, before, after = self._draft, self._before, self._after
        for column in sorted({*before.types, *after.types} - {"id"}):
            old, given = before.type(column), after.type(column)
            if old == given or draft.target.type(column) != given:
                continue
            if given is None:
                if not before.count(column):
                    draft.take_type(column, old)
            elif old is None and draft.target.count(column) + draft.gained[column] == draft.lost[column]:
                if draft.target.manifest.is_counted or is_key_column(column):
                    draft.narrow(column, None)
            else:
                least = pa.null() if old is None else old
                type = await column_types.needed(self._engine, await draft.so_far(), column, least)
                if type not in (None, given) and values.unify(type, given) in (None, given):
                    draft.narrow(column, type)

    async def _gained(self, ours: Version, theirs: Version) -> list[tuple[int, Segment, Mask]]:
        """The segments with positions that only `ours` holds."""
        difference = await ours.beyond(theirs)
        whole = {*difference.numbers[(difference.ours & MASKED | difference.theirs & LIVE) == 0].tolist()}
        entries = await self._engine.segments.entries(difference.live().tolist())
        return [
            (
                n,
                s,
                _ALL[: s.size] if n in whole else await ours.held(n, s.size) & ~await theirs.held(n, s.size),
            )
            for n, s in sorted(entries.items())
        ]

    async def _revert_rows(self, addresses: I64, is_new: bool) -> I64:
        """Returns the earlier rows that it offers to the branch."""
        draft, engine = self._draft, self._engine
        claims, found = await lookup.find_again(engine, addresses, self._before, self._after, draft.target)
        before, after, now = (each.rows for each in found)
        if not is_new:  # A row that has a successor is reverted with that.
            since = await withdrawing.since(
                engine, claims, Rows(self._after, found[1]), Rows(draft.target, found[2])
            )
            self._refuse_rows(addresses[since], found[2].revisions[since], before[since], "withdrawn since")
            at = np.flatnonzero(((after | now) == 0) & ~since)
            at = await withdrawing.held_apart(draft, self._commit, claims, self._before, self._after, at)
            self._refuse_rows(addresses[at], found[2].revisions[at], before[at], "withdrawn apart")
            gone = np.setdiff1d(np.flatnonzero((after == 0) & ~since), at)
            claims, found = claims.take(gone), [each.take(gone) for each in found]
            addresses, before, after, now = (a[gone] for a in (addresses, before, after, now))
        is_same = now == after  # Most rows are as the commit left them, and need not be read here.
        names = [
            (await row_revisions.names_at(engine.segments, side * ~is_same))[0]
            for side in (before, after, now)
        ]
        undone, refused = _sort_out(*starmap(are_equal, combinations(names, 2)))
        undone |= is_same
        at = np.flatnonzero(
            undone & are_equal(*names[1:]) & (now != 0) & (found[1].revisions != found[2].revisions)
        )
        at = await cell_sets.rewritten(draft.attempt, RowCells(engine, claims), draft.target, self._after, at)
        undone[at], refused[at] = False, True
        self._refuse_rows(addresses[refused], now[refused], before[refused], "changed")
        sides = Rows(self._before, found[0]), Rows(self._after, found[1])
        cells = await withdrawing.offered(engine, claims, *sides, returns=not is_new)
        offer = rows.Offer(claims, Found(before, np.zeros_like(before)), shown_in=self._before, cells=cells)
        matches = await lookup.probe(
            engine, max(self._after, draft.target, key=lambda v: v.manifest.last), claims
        )
        await rows.join(draft, offer, "undo", matches, np.flatnonzero(undone))
        offered: I64 = before[undone & (before != 0) & (before != now)]
        return offered

    def _refuse_rows(self, rows: I64, ours: I64, theirs: I64, cause: Cause) -> None:
        listed = slice(self._draft.conflicts.room)
        nothing = pa.nulls(len(rows[listed]))
        clash = Clash(None, None, rows[listed], nothing, nothing, ours[listed], theirs[listed], cause)
        self._draft.conflicts.add(len(rows), clash)

    async def _revert_keys(self, now: Version, came: dict[int, Segment]) -> None:
        reading = asyncio.Semaphore(_SEGMENTS_AT_ONCE)

        async def revert_gained(found: erasing.Values) -> None:
            is_gained = await self._after.holds(found.stored) & ~await self._before.holds(found.stored)
            if is_gained.any():
                async with reading:
                    await self._revert_values(now, found.take(is_gained))

        standing_in = self._after, self._draft.target, now
        await erasing.Eraser(self._draft, standing_in, revert_gained, new_since=self._before).erase(came)

    async def _revert_values(self, now: Version, gained: erasing.Values) -> None:
        draft, engine, (producer, names, are_removals, changed, stored) = self._draft, self._engine, gained
        earlier, anchors = [
            await row_revisions.translate(engine, changed, self._after, v) for v in (self._before, now)
        ]
        at = np.flatnonzero(anchors)
        stored, anchors = stored[at], anchors[at]
        sight = moves.sight(draft, anchors, await now.holds(anchors), np.zeros(len(at), bool))
        before, after, ours = [
            await lookup.find_values(engine, version, producer, names, where, with_removals=True)
            for version, where in ((self._before, earlier[at]), (self._after, changed[at]), (now, anchors))
        ]
        for key in names:
            sides = [
                namesakes.Stored(side[key], await value_revisions.names_at(engine.segments, key, side[key]))
                for side in (before, after, ours)
            ]
            same = [await namesakes.are_same(engine.segments, key, *pair) for pair in combinations(sides, 2)]
            stay = await measures.stay(engine, producer, key, stored * (earlier[at] == 0))
            undone, refused = (mask & (after[key] == stored) & ~stay for mask in _sort_out(*same))
            cells = ValueCells(engine, producer, key, self._after, changed[at])
            again = await self._changed_back(
                cells, np.flatnonzero(undone & same[2] & (ours[key] != stored)), are_removals
            )
            undone[again], refused[again] = False, True
            await self._refuse(producer, key, anchors, ours[key], before[key], refused)
            renews = same[0] & (after[key] == stored)  # The commit may have changed only the value's basis.
            was, became, is_now = [
                await value_revisions.bases_at(engine.segments, key, side[key] * renews)
                for side in (before, after, ours)
            ]
            renews &= same[2] & (was != became) & (became == is_now)
            which = np.flatnonzero(undone | renews)
            async for group, found in value_revisions.read(engine.segments, [key], before[key][which]):
                old, own = found[key], which[group]
                restored = Revisions.first(old.values)._replace(present=old.present, bases=old.bases)
                draft.restores_bases |= bool(old.bases.any())
                offer = keys.Offer(
                    producer, anchors[own], {key: restored}, sight=sight.take(own), renews={key: renews[own]}
                )
                await keys.join(draft, offer, {key: ours[key][own]}, "undo")

    async def _changed_back(self, cells: ValueCells, at: I64, are_removals: bool) -> I64:
        """Of values that are as the commit left them, those that later commits have changed and made so again."""
        if are_removals:
            return await cell_sets.removed_again(cells, self._draft.target, self._after, at)
        return await cell_sets.rewritten(self._draft.attempt, cells, self._draft.target, self._after, at)

    async def _refuse(
        self, producer: str, key: str, anchors: I64, ours: I64, theirs: I64, refused: Mask
    ) -> None:
        segments, conflicts, at = self._engine.segments, self._draft.conflicts, np.flatnonzero(refused)
        async for group, here, there in value_revisions.read_pairs(segments, key, ours[at], theirs[at]):
            sides = anchors[at[group]], here.values, there.values, here.origins(), there.origins()
            listed = (each[: conflicts.room] for each in sides)
            conflicts.add(len(group), Clash._make((producer, key, *listed, "changed")))


def _sort_out(is_unchanged: Mask, is_as_before: Mask, is_as_after: Mask) -> tuple[Mask, Mask]:
    """From which of three contents are equal: which cells a revert sets, and which have changed again since."""
    is_changed, is_known = ~is_unchanged, is_as_before | is_as_after
    return is_changed & is_known, is_changed & ~is_known
