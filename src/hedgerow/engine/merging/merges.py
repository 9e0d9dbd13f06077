"""Merging: the target takes in each segment that is live in the source and that it has not seen.

That is the whole of the source. Whatever else it holds, the target has seen, and so has or has superseded. A segment
that neither side knows a rival of is held as it is, unread. Of the others, the target holds the positions that it
needs, and stores a revision only for cells where both sides have something to say. Only `mending` stores a row.

Why that is right. A commit is a set of segments that never change, so the union of two commits is wrong only where two
segments have something for the same cell. Such rivals are found when the later of them is written, since it asks the
index about every segment before it in the log, on any branch. So a merge knows which segments it must read, and the
merge rules decide those cells. They need no common ancestor, since each revision names what it supersedes. The target
may move while this is planned: `draft` says why a plan whose premises still hold is right at the new head too.

Each segment is planned as a part with premises of its own, so a merge that proves stale plans only the parts again
that have. A large merge leaves most segments to `bulk`.
"""

import asyncio
from collections.abc import Awaitable, Callable
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from hedgerow.api.access import NO_PRODUCER, Effect
from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup, row_revisions, value_revisions
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.data.segments import Kind
from hedgerow.engine.drafting import absorbing, extensions, keys, moves, revivals, rows, staging, withdrawing
from hedgerow.engine.drafting.draft import Draft, Source, proposal_of, propose
from hedgerow.engine.graph.version import Difference, Version
from hedgerow.engine.history.merged import lines_taken
from hedgerow.engine.merging import bulk, equal_work, left_out, reading_ahead
from hedgerow.engine.notes import known_reverts, merge_notes, old_formats, renewals, revert_screen, reverted
from hedgerow.engine.operations.operation import Attempt, Stale, Unread
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.format.change import Counts, Plan
from hedgerow.format.claims import (
    I64,
    NO_SEGMENTS,
    POSITION_BITS,
    U64,
    Claims,
    Mask,
    Matches,
    claimed_addresses,
    distinct,
    run_starts,
)
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import Segment, addresses_of
from hedgerow.format.states import CONTESTED, LIVE, MASKED, ROWS, SEEN, SHADOWS, is_unrivalled
from hedgerow.util.tasks import Cache, map_eagerly

_SEGMENTS_AT_ONCE = 4
_REMEMBERED_ROWS = 1 << 20


class _Part(NamedTuple):
    """The plan for one of the source's segments. A later attempt reuses it while its premises hold."""

    draft: Draft
    row_segments: set[int]
    """For a segment of values, the segments of their rows, if the plan has looked those up."""


class _Read(NamedTuple):
    """What a merge has found out about a segment of rows, which stays true whatever overtakes it."""

    claims: Claims
    equals: I64


class _Placed(NamedTuple):
    """Where a segment's values lie, and where they go."""

    claims: Claims
    theirs: I64
    """The values' anchors in the source. `anchors` are those in the target."""
    anchors: I64
    sight: keys.Sight
    is_plain: Mask
    """For each value, whether it could be held unread if the target had nothing for its cell."""


class Merge:
    """One merge, through all its attempts."""

    def __init__(self, source: str, into: str, policy: Policy) -> None:
        self._source, self._into, self._policy = source, into, policy
        self._action = f"the merge of {source!r} into {into!r}"
        self._parts: dict[int, _Part] = {}
        self._read: Cache[_Read] = Cache(_REMEMBERED_ROWS)
        self._planned: tuple[tuple[Pointer, str, bool], Fence] | None = None
        """What `_parts` were planned with: the source's commit, the target's line and protection, and the fence."""
        self._ahead: asyncio.Task[None] | None = None

    async def attempt(self, attempt: Attempt) -> Commit:
        ref, _ = attempt.branch(self._into)
        commits = attempt.engine.commits
        source_id = await attempt.resolve(self._source)
        await lookup.refuse_lost(attempt.engine, source_id, ref.head)
        head = await commits.get(source_id)
        is_usual = not attempt.is_retry and head.forks.get(ref.line) == head.depth - 1
        if head.plan and (known := commits.at_hand(ref.head)):  # Any removal since has made that plan stale.
            is_usual &= known.manifest.removals <= head.plan.premises.removals
        if head.plan and is_usual and await self._is_allowed(attempt, head, head.plan):
            # The usual merge is of one write on a fork of the target. It was planned there, and its plan is kept.
            change = head.plan.change
            if change.supersedes:
                await absorbing.meet_again(attempt, ref.head, head.segments)
            types = change.types if change.states else {}
            plan = replace(head.plan, change=replace(change, types=types))
            source = Source(self._source, source_id, [(head.line, head.depth)])
            proposal = await proposal_of(attempt, self._into, attempt.fence, plan, source)
            if plan.premises.absent:  # The target may well have one of these rivals by now.
                self._read_ahead(attempt, source_id, head)
            try:
                commit = await propose(attempt.engine, proposal)
            except Stale:
                self._read_ahead(attempt, source_id, head)
                raise
            attempt.engine.merged.put((head.line, source_id), attempt.fence, 1)
            return commit
        draft = await self._plan(attempt, source_id)
        lines = await lines_taken(attempt.engine, source_id, ref)
        return await draft.land(self._action, source_id, Source(self._source, source_id, lines))

    async def trial(self, attempt: Attempt) -> tuple[Pointer, Counts]:
        """The source's commit, and the counts that the merge would have now."""
        source_id = await attempt.resolve(self._source)
        return source_id, (await self.finished(attempt, source_id))[1].counts

    async def finished(self, attempt: Attempt, source_id: Pointer) -> tuple[Draft, Plan]:
        """The merge, planned in full and not proposed."""
        await lookup.refuse_lost(attempt.engine, source_id, attempt.branch(self._into)[0].head)
        draft = await self._plan(attempt, source_id)
        return draft, await draft.finish(self._action, source_id)

    def _read_ahead(self, attempt: Attempt, write_id: Pointer, write: StoredCommit) -> None:
        """Begin to fetch what a full plan would need, in case the kept plan proves stale. A folder's reads are too
        quick for this to gain."""
        if attempt.engine.recall.seconds and not self._ahead:
            self._ahead = reading_ahead.start(attempt.engine, write_id, write)

    async def _is_allowed(self, attempt: Attempt, write: StoredCommit, plan: Plan) -> bool:
        """Whether the permit surely allows this merge. If not, it is planned in full, which decides.

        A kept plan does not say whose values it changes, but its segments tell the simple cases.
        """
        permit, is_protected = attempt.intent.permit, attempt.branch(self._into)[0].protected
        changed = set[str]()
        if is_protected and permit.producers:
            written = await attempt.engine.segments.entries(write.segments)
            if any(each.producer == ROW_PRODUCER for each in written.values()):
                return False
            changed = {each.producer for each in written.values() if each.producer}
        return permit.allows(is_protected, Effect(changed, [NO_PRODUCER] * plan.change.supersedes))

    async def _plan(self, attempt: Attempt, source_id: Pointer) -> Draft:
        engine, (ref, _) = attempt.engine, attempt.branch(self._into)
        fence = await self._fence(attempt, (source_id, ref.line, ref.protected))
        if not attempt.may_plan_on(self._into):
            raise Unread
        source, _ = await map_eagerly(engine.commits.version, [source_id, ref.head], 2)
        draft = await Draft.begin(attempt, self._into, fence)
        draft.source_id = source_id
        draft.order.kind = None if self._policy == "merge" or engine.is_scratch else "removal"
        ours = merge_notes.Side(await engine.commits.get(ref.head), draft.target.notes)
        theirs = merge_notes.Side(await engine.commits.get(source_id), source.notes)
        draft.notes = await merge_notes.merged(ours, theirs)
        difference = await merge_notes.difference(draft, source_id, theirs.commit, source)
        forked, taken = merge_notes.fork_depth(ours, theirs), merge_notes.depth_taken(ours, theirs)
        suspects = await revert_screen.concerning(draft, source, difference, forked, taken)
        await reverted.refuse_repeat(draft, self._action, source, suspects, taken)
        await reverted.note_merge(draft, source, forked)
        await old_formats.check_merge(draft, self._action, source, self._policy == "source")
        parts = self._parts.items()
        self._parts = {n: part for n, part in parts if await draft.target.meets(part.draft.premises())}
        reverts = await known_reverts.beyond(attempt, draft.target, source, suspects, taken)
        await renewals.note(draft, source, reverts)
        await reading_ahead.finish(self._ahead)
        await _Planner(draft, source, self._policy, self._parts, self._read).plan(difference)
        if not (draft.conflicts.total or draft.clashes):
            await left_out.count(draft, source_id, source, self._policy, reverts)
            await revert_screen.note_merge(draft, source)
        return draft

    async def _fence(self, attempt: Attempt, sides: tuple[Pointer, str, bool]) -> Fence:
        """The fence of the earlier attempts, if what they stored can still be published. Otherwise forget their
        work."""
        if self._planned and self._planned[0] == sides:
            fence = self._planned[1]
            if fence == attempt.fence or (await attempt.engine.refs.get(*fence.guard()))[0]:
                return fence
        self._parts, self._planned, self._read = {}, (sides, attempt.fence), Cache(_REMEMBERED_ROWS)
        return attempt.fence


class _Planner:
    def __init__(
        self, draft: Draft, source: Version, policy: Policy, parts: dict[int, _Part], read: Cache[_Read]
    ) -> None:
        self._draft = draft
        self._engine = draft.engine
        self._source = source
        self._policy = policy
        self._parts = parts
        self._read = read
        self._after = draft.target
        """The target with the source's rows."""
        self._states: dict[int, tuple[int, int]] = {}
        """Each segment to take in, with its states in the source and the target."""
        self._rows_are_joined = True
        """Whether no row was refused."""
        self._rows_are_in_place = True
        """Whether the target is known to get each of the source's rows at the same address."""
        self._wholes: list[Version] = []
        """The sources of the target's subsets that must be asked about each value."""

    async def plan(self, difference: Difference) -> None:
        draft, in_bulk = self._draft, None
        self._wholes = await revivals.unseen_wholes(draft, self._source)
        if bulk.is_worthwhile(difference):
            self._parts = {}  # These rest on the bulk, so they are not kept.
            self._rows_are_in_place, in_bulk = False, bulk.Bulk(draft, self._source, difference)
            segments = await self._note(await in_bulk.take_rows(self._policy))
        else:
            numbers, ours, theirs = difference
            unseen = theirs & SEEN == 0
            self._rows_are_in_place = not (ours[~unseen] & ROWS).any()
            for number in numbers[unseen & (ours & LIVE == 0)].tolist():
                draft.see(number)
            segments = await self._note(difference.take(unseen & (ours & LIVE != 0)))
        of_rows = {number: segment for number, segment in segments.items() if segment.claims_ids}
        self._rows_are_in_place &= not any(self._is_contested(n) or s.producer for n, s in of_rows.items())
        planned_anew = await self._take_all(of_rows, self._take_rows)
        await withdrawing.merge_unrevised(draft, self._source, difference, self._policy)
        await old_formats.bring_withdrawals(draft, self._source, self._policy)
        self._rows_are_joined = not (draft.conflicts.total or draft.clashes)
        await moves.carry(draft)
        for number, part in list(self._parts.items()):
            if number not in of_rows and (
                draft.revises_rows or not part.row_segments.isdisjoint(planned_anew)
            ):
                del self._parts[number]
        if len(of_rows) < len(segments) or (in_bulk and in_bulk.has_values()):
            self._after = await draft.so_far()
            if in_bulk:
                segments |= await self._note(await in_bulk.take_values(self._after, bool(self._wholes)))
            await self._take_all({n: s for n, s in segments.items() if n not in of_rows}, self._take_values)
        await equal_work.check_hidden_reruns(draft, self._source, difference, self._policy)
        await old_formats.take_back_keys(draft, self._source)
        await equal_work.take_fresh_bases(draft, self._policy)
        await moves.count(draft)
        extensions.of_merge(draft, self._source)
        if draft.revises_rows:
            self._parts.clear()

    async def _note(self, offered: Difference) -> dict[int, Segment]:
        """Note segments that are to be taken in one by one, and return their entries in order."""
        numbers, ours, theirs = (each.tolist() for each in offered)
        self._states.update(zip(numbers, zip(ours, theirs, strict=True), strict=True))
        return dict(sorted((await self._engine.segments.entries(numbers)).items()))

    async def _take_all(
        self, segments: dict[int, Segment], take: Callable[[_Part, int, Segment], Awaitable[None]]
    ) -> set[int]:
        """Plan each of these segments with `take`, unless it can be held unread or has a part from an earlier attempt.
        Returns those that were planned anew."""
        lacking, parts = [], {}
        for number, segment in segments.items():
            is_in_place = segment.producer is None or (self._rows_are_in_place and not self._wholes)
            if is_in_place and not self._is_contested(number) and await self._may_go_unread(segment):
                await self._hold_whole(self._draft, number, segment)
                self._see(self._draft, number)
            elif number in self._parts:
                parts[number] = self._parts[number]
            else:
                lacking.append(number)

        async def plan(number: int) -> None:
            parts[number] = part = _Part(self._draft.part(), set())
            await take(part, number, segments[number])
            # Where values go depends on how their rows are taken in, be it by this merge or by one that overtakes it.
            await part.draft.watch(np.array([number, *(part.row_segments & self._states.keys())]))
            self._see(part.draft, number)
            if len(segments) > 1:  # Other requests get their turn, even if all that this reads is at hand.
                await asyncio.sleep(0)

        await map_eagerly(plan, lacking, _SEGMENTS_AT_ONCE)
        for number in sorted(parts):
            self._draft.include(parts[number].draft)
        if not (self._draft.conflicts.total or self._draft.clashes):
            self._parts.update(parts)
        return set(lacking)

    def _is_contested(self, number: int) -> bool:
        ours, theirs = self._states[number]
        return bool((ours | theirs) & (CONTESTED | MASKED) or theirs & LIVE)

    async def _may_go_unread(self, segment: Segment) -> bool:
        """Whether the target may hold a segment unread. A protected branch must first know that it brings no removal or
        replacement."""
        if segment.producer is None or not self._draft.is_protected:
            return True
        return await value_revisions.are_all_first(self._engine.segments, segment)

    def _see(self, draft: Draft, number: int) -> None:
        if self._states[number][0] & SEEN:
            draft.see(number)

    async def _hold_whole(self, draft: Draft, number: int, segment: Segment) -> None:
        await draft.hold(number, segment, None, NO_SEGMENTS)
        await self._count_whole(draft, number, segment, segment.size)

    async def _count_whole(self, draft: Draft, number: int, segment: Segment, count: int) -> None:
        kind = Kind(
            segment.producer, frozenset(await self._engine.segments.row_columns(segment)), segment.is_removal
        )
        await draft.gain_whole(self._source, np.array([number]), kind, count)

    async def _take_rows(self, part: _Part, number: int, segment: Segment) -> None:
        """Plan a segment of rows, or of their revisions.

        An id is planned once: with its revision if the target has not seen that, and otherwise with its row.
        """
        if not (read := self._read.get(number)):
            read = _Read(await self._engine.segments.claims(segment), np.zeros(segment.size, np.int64))
            self._read.put(number, read, segment.size)
        matches = await self._probe(read.claims)
        theirs = await lookup.find(self._source, matches, segment.size)
        here = addresses_of(number, segment)
        if segment.producer == ROW_PRODUCER:
            is_own = theirs.revisions == here
        else:
            is_own = (theirs.rows == here) & ~await self._draft.target.held(number, segment.size)
            if theirs.revisions.any():
                is_own &= ~np.isin(theirs.revisions >> POSITION_BITS, list(self._states))
        offer = rows.Offer(read.claims, theirs, source=self._source, equals=read.equals)
        await rows.join(part.draft, offer, self._policy, matches, np.flatnonzero(is_own))

    async def _take_values(self, part: _Part, number: int, segment: Segment) -> None:
        """Plan a segment of values.

        A cell is planned once: with the segment in which it stands in the source, for the anchor of its row.
        """
        engine, draft, source, after = self._engine, part.draft, self._source, self._after
        assert segment.producer
        claims = await engine.segments.claims(segment)
        theirs = claimed_addresses(segment.producer, claims)
        part.row_segments.update(distinct(theirs >> POSITION_BITS).tolist())
        anchors = await row_revisions.translate(
            engine, theirs, source, after, are_joined=self._rows_are_joined
        )
        if self._wholes and not segment.is_removal:
            stored, standing = (
                addresses_of(number, segment),
                await self._revisions(source, segment, theirs, None),
            )
            offered = keys.for_each(standing, lambda found: found * (found == stored))
            await revivals.check_values(
                draft, self._wholes, source, segment.producer, theirs, offered, self._policy
            )
        is_shown = await source.holds(theirs)  # The source's schema gives the types of no other values.
        sight = moves.sight(self._draft, anchors, await after.holds(anchors), is_shown)
        is_plain = (anchors == theirs) & sight.before & sight.after & is_shown
        if is_plain.all() and len(erased := await self._erased_by(number, segment)):
            rivals = await staging.rivals(engine, number, segment, lookup.met(await self._probe(claims)))
            await draft.hold(number, segment, None, rivals, erased << POSITION_BITS)
            return draft.lose_whole(segment.producer, segment.keys, segment.size)
        is_plain &= await self._may_go_unread(segment)
        if is_plain.all() and not (self._is_contested(number) or self._draft.moves.carried):
            return await self._hold_whole(draft, number, segment)
        await self._compare_values(draft, number, segment, _Placed(claims, theirs, anchors, sight, is_plain))

    async def _erased_by(self, number: int, segment: Segment) -> I64:
        """The segments whose first revisions a removal takes, if it stands in the source and they in the target.

        The source then knows all of the target's cells, so its own are the union.
        """
        ours, theirs = self._states[number]
        if not segment.is_removal or ours & (MASKED | SHADOWS) or theirs & LIVE or self._draft.moves.carried:
            return NO_SEGMENTS
        firsts = await value_revisions.firsts_followed(self._engine.segments, number, segment)
        are_known = await self._source.states(firsts) & SEEN != 0
        return (
            firsts
            if (are_known & is_unrivalled(await self._draft.target.states(firsts))).all()
            else NO_SEGMENTS
        )

    async def _compare_values(self, draft: Draft, number: int, segment: Segment, placed: _Placed) -> None:
        engine, source, after = self._engine, self._source, self._after
        claims, theirs, anchors, sight, is_plain = placed
        assert segment.producer
        matches, stored = await self._probe(claims), addresses_of(number, segment)
        is_wanted = (anchors != 0) & ~await draft.target.held(number, segment.size)
        standing = await self._revisions(source, segment, theirs, matches)
        stands = keys.for_each(standing, lambda found: (found == stored) & is_wanted)
        in_place = np.logical_and.reduce(list(stands.values())) & (anchors == theirs)
        ours = await self._revisions(after, segment, theirs, matches)
        overlaid = np.stack([found for found, _ in keys.together(ours)])
        # Where the target has nothing, the values need not be read.
        held = in_place & is_plain & ~overlaid.any(axis=0)
        if held.any():
            await self._count_whole(draft, number, segment, int(np.count_nonzero(held)))
        if len(at := np.flatnonzero(np.logical_or.reduce(list(stands.values())) & ~held)):
            if (anchors[at] == theirs[at]).all():
                ours = keys.for_each(ours, itemgetter(at))
            else:
                ours = await self._revisions(after, segment, anchors[at], None)
            offered = await value_revisions.read_from(engine.segments, segment, stored[at])
            stands = keys.for_each(stands, itemgetter(at))
            offer = keys.Offer(
                segment.producer,
                anchors[at],
                offered,
                stands,
                sight.take(at),
                keys.Source(source, in_place[at]),
            )
            held[at] = await keys.join(draft, offer, ours, self._policy)
        if held.any():
            met = lookup.met(matches.take(matches.details & _bits(theirs, held)[matches.queries] != 0))
            rivals, hides = await staging.rivals(engine, number, segment, met), not sight.after[held].all()
            await draft.hold(number, segment, np.flatnonzero(held), rivals, overlaid[:, held], hides)

    async def _revisions(
        self, version: Version, segment: Segment, rows: I64, matches: Matches | None
    ) -> dict[str, I64]:
        """Where a version's revisions of a segment's keys are stored, for these rows."""
        assert segment.producer
        args = self._engine, version, segment.producer, segment.keys, rows, matches
        return await lookup.find_values(*args, with_removals=True)

    async def _probe(self, claims: Claims) -> Matches:
        """All that these claims meet on either side."""
        return await lookup.probe_live(self._engine, claims, self._source, self._after)


def _bits(rows: I64, chosen: Mask) -> U64:
    """For each claim of values for these rows, the bits of the chosen ones."""
    bits = chosen.astype(np.uint64) << (rows & 63).view(np.uint64)
    return np.bitwise_or.reduceat(bits, run_starts(rows >> 6))
