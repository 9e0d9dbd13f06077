"""A large merge takes most segments as the source holds them, by arrays. It plans only the others one by one.

**Rows.** The source holds one row for an id. So an offered row can meet only a row or revision that the target holds
and the source does not, or a revision that the target has not seen. Those ids are looked up from whichever side has
fewer segments, and joined as usual. **Values** are taken unread if they are uncontested and their rows stay in place.

It never learns the rivals of what it takes, so its premises are coarse. It rests on every segment that the source knows
and the target has not seen. And a contested segment makes all other plans stale, as a removal does, where it would have
raised its rivals' shadows.
"""

import asyncio
from collections.abc import AsyncIterator, Callable

import numpy as np

from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.data.segments import Kind
from hedgerow.engine.drafting import revivals, rows
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.grafting import graft
from hedgerow.engine.graph.version import Difference, Version
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    POSITION_MASK,
    Claims,
    Mask,
    Matches,
    among,
    claim_addresses,
    distinct,
    grouped,
)
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import MAX_ROWS, Segment
from hedgerow.format.states import CONTESTED, LIVE, MASKED, ROWS, SEEN
from hedgerow.util.tasks import map_limited

LEAST_SEGMENTS = 512
"""Fewer are planned one by one, which gives narrower premises and saves a pack."""
_CONTESTED_WEIGHT = 16
"""How many times longer a segment takes to plan if it must be read."""
_SEGMENTS_A_STEP = 4096
_READS_AT_ONCE = 16


def is_worthwhile(difference: Difference) -> bool:
    _, ours, theirs = difference
    unseen = theirs & SEEN == 0
    contested = np.count_nonzero(unseen & ((ours | theirs) & CONTESTED != 0) & (ours & LIVE != 0))
    return bool(np.count_nonzero(unseen) + _CONTESTED_WEIGHT * contested >= LEAST_SEGMENTS)


class Bulk:
    """Take the rows, then plan the rows that are left, then take the values."""

    def __init__(self, draft: Draft, source: Version, difference: Difference) -> None:
        self._draft = draft
        self._engine = draft.engine
        self._source = source
        is_offered = (difference.theirs & SEEN == 0) & (difference.ours & LIVE != 0)
        self._offered = difference.take(is_offered)
        self._held_otherwise = difference.numbers[~is_offered & (difference.ours & ROWS != 0)]
        self._kinds = self._sizes = self._values = np.zeros(0, np.int64)

    async def take_rows(self, policy: Policy) -> Difference:
        """Returns the segments that must be planned one by one, whatever becomes of the rows."""
        draft, (numbers, ours, theirs) = self._draft, self._offered
        self._kinds, self._sizes = await self._facts(numbers, ours)
        is_contested = (ours | theirs) & (CONTESTED | MASKED) != 0
        # Format 1 did not list a segment's columns in the log.
        are_rows = self._are(self._kinds, lambda kind: kind.producer is None and bool(kind.keys))
        are_rows &= theirs & LIVE == 0
        are_values = self._are(self._kinds, _has_values) & ~is_contested & (theirs & LIVE == 0)
        self._values, left = np.flatnonzero(are_values), self._offered.take(~are_rows & ~are_values)
        self._held_otherwise = np.append(self._held_otherwise, left.numbers[left.ours & ROWS != 0])
        taken, counts = numbers[are_rows], ours[are_rows] & ROWS
        draft.ground = await graft(draft.ground, self._source, taken)
        if len(contested := numbers[are_rows & is_contested]):
            draft.spoils_plans = True
            revisions = numbers[self._are(self._kinds, lambda kind: kind.producer == ROW_PRODUCER)]
            addresses, claims = await self._meeting(taken, contested, revisions)
            np.subtract.at(counts, taken.searchsorted(addresses >> POSITION_BITS), 1)
            for start in range(0, len(addresses), MAX_ROWS):
                part = slice(start, start + MAX_ROWS)
                await self._join(addresses[part], claims.take(part), revisions, policy)
        await self._count(taken, self._kinds[are_rows], counts)
        return left

    def has_values(self) -> bool:
        return len(self._values) > 0

    async def take_values(self, after: Version, must_be_read: bool) -> Difference:
        """`after` is the target with the source's rows. Returns the other segments that must be planned one by one."""
        draft, at = self._draft, self._values
        if must_be_read:
            return self._offered.take(at)
        numbers = self._offered.numbers[at]
        is_plain = await self._are_in_place(numbers, self._kinds[at], after)
        for start in range(0, len(at) if draft.is_protected else 0, _SEGMENTS_A_STEP):
            part = slice(start, start + _SEGMENTS_A_STEP)
            is_plain[part] &= await self._are_first(numbers[part].tolist())
        if is_plain.any():
            draft.ground = await graft(draft.ground, self._source, numbers[is_plain])
            draft.attached.update(self._producers(self._kinds[at[is_plain]]))
            await self._count(numbers[is_plain], self._kinds[at[is_plain]], self._sizes[at[is_plain]])
        return self._offered.take(at[~is_plain])

    async def _facts(self, numbers: I64, states: I64) -> I64:
        """These segments' kinds, and the sizes of those without rows. A step's entries are read once for both."""
        segments, found = self._engine.segments, np.zeros((2, len(numbers)), np.int64)
        for start in range(0, len(numbers), _SEGMENTS_A_STEP):
            part = slice(start, start + _SEGMENTS_A_STEP)
            found[0, part] = await segments.kinds.get(numbers[part])
            at = np.flatnonzero(states[part] & ROWS == 0) + start
            found[1, at] = await segments.sizes.get(numbers[at])
        return found

    def _are(self, kinds: I64, test: Callable[[Kind], bool]) -> Mask:
        passes = [test(self._engine.segments.kind(kind)) for kind in range(kinds.max(initial=-1) + 1)]
        return np.array(passes, bool)[kinds]

    def _producers(self, kinds: I64) -> list[str]:
        return sorted({self._engine.segments.kind(kind).producer or "" for kind in distinct(kinds)})

    async def _count(self, numbers: I64, kinds: I64, counts: I64) -> None:
        totals = np.zeros(kinds.max(initial=0) + 1, np.int64)
        np.add.at(totals, kinds, counts)
        for kind in np.flatnonzero(totals).tolist():
            own, described = numbers[(kinds == kind) & (counts > 0)], self._engine.segments.kind(kind)
            await self._draft.gain_whole(self._source, own, described, int(totals[kind]))

    async def _meeting(self, taken: I64, contested: I64, revisions: I64) -> tuple[I64, Claims]:
        """The offered rows in these segments whose ids have more to them, in order, with their claims."""
        source, target = self._source, self._draft.target
        searches = [(source, target, np.append(revisions, contested))]
        beyond, wholes = await target.beyond(source), (await revivals.wholes(self._draft)).values()
        if len(beyond.live()) < len(contested) and not any(each.manifest.removals for each in wholes):
            own, states, _ = beyond.take(beyond.ours & LIVE != 0)
            own = own[~self._are((await self._facts(own, states))[0], _has_values)]
            searches = [(source, target, revisions), (target, source, own)]
        found = [np.zeros((3, 0), np.int64)]
        for search in searches:
            async for claims in self._claims_beyond(*search):
                matches = await self._probe(claims)
                theirs, ours = [
                    await lookup.find(side, matches, len(claims.keys)) for side in (source, target)
                ]
                meets = (ours.rows | ours.revisions | theirs.revisions) != 0
                async for each in revivals.revised(self._draft, claims, np.flatnonzero(~meets)):
                    meets[each.at] = True
                meets &= among(theirs.rows >> POSITION_BITS, taken)
                found.append(np.stack([theirs.rows, *(half.view(np.int64) for half in claims[:2])])[:, meets])
        addresses, keys, details = np.concatenate(found, axis=1)
        addresses, at = np.unique(addresses, return_index=True)
        return addresses, Claims(keys[at].view(np.uint64), details[at].view(np.uint64), exact=True)

    async def _claims_beyond(self, version: Version, other: Version, numbers: I64) -> AsyncIterator[Claims]:
        """In batches, those of the positions in these segments that only the first version holds."""

        async def read(entry: tuple[int, Segment]) -> Claims | None:
            positions = await _held_beyond(version, other, *entry)
            return (await self._engine.segments.claims(entry[1])).take(positions) if len(positions) else None

        batch: list[Claims] = []
        for start in range(0, len(numbers), 4 * _READS_AT_ONCE):
            entries = await self._engine.segments.entries(
                numbers[start : start + 4 * _READS_AT_ONCE].tolist()
            )
            batch += filter(None, await map_limited(read, entries.items(), _READS_AT_ONCE))
            if sum(len(each.keys) for each in batch) >= MAX_ROWS:
                yield Claims.of_all(batch)
                batch = []
        if batch:
            yield Claims.of_all(batch)

    async def _join(self, addresses: I64, claims: Claims, revisions: I64, policy: Policy) -> None:
        """Let go of these rows, and join them by the rules. An id with an unseen revision is joined with that."""
        draft, groups = self._draft, dict(grouped(addresses >> POSITION_BITS))
        for number, segment in (await self._engine.segments.entries(list(groups))).items():
            draft.release(number, segment, addresses[groups[number]] & POSITION_MASK)
        matches = await self._probe(claims)
        theirs = await lookup.find(self._source, matches, len(addresses))
        own = np.flatnonzero(~among(theirs.revisions >> POSITION_BITS, revisions))
        await rows.join(draft, rows.Offer(claims, theirs, source=self._source), policy, matches, own)

    async def _are_in_place(self, numbers: I64, kinds: I64, after: Version) -> Mask:
        """Which of these segments have values only for rows that stay where they are, unrevised."""
        draft = self._draft
        changed = distinct(np.append(self._held_otherwise, np.array(draft.released(), np.int64))).tolist()
        if not len(numbers) or len(changed) > _CONTESTED_WEIGHT * len(numbers):
            return np.zeros(len(numbers), bool)
        found = [np.array([*draft.moves.came, *draft.moves.carried], np.int64)]
        for number, segment in (await self._engine.segments.entries(changed)).items():
            found.append(await _held_beyond(self._source, after, number, segment) + (number << POSITION_BITS))
            await asyncio.sleep(0)
        moved, is_in_place = distinct(np.concatenate(found)), np.ones(len(numbers), bool)
        for producer in self._producers(kinds):
            for start in range(0, len(moved), MAX_ROWS):
                met = lookup.met(
                    await self._probe(claim_addresses(producer, moved[start : start + MAX_ROWS]))
                )
                is_in_place[numbers.searchsorted(met[among(met, numbers)])] = False
        return is_in_place

    async def _are_first(self, numbers: list[int]) -> Mask:
        """A protected branch must know whether it is brought a removal."""
        segments = self._engine.segments
        entries = await segments.entries(numbers)
        await segments.headers(entries.values())
        return np.array([await value_revisions.are_all_first(segments, entries[n]) for n in numbers], bool)

    async def _probe(self, claims: Claims) -> Matches:
        latest = max(self._source, self._draft.target, key=lambda version: version.manifest.last)
        return await lookup.probe(self._engine, latest, claims)


def _has_values(kind: Kind) -> bool:
    return kind.producer not in (None, ROW_PRODUCER)


async def _held_beyond(version: Version, other: Version, number: int, segment: Segment) -> I64:
    return np.flatnonzero(await version.held(number, segment.size) & ~await other.held(number, segment.size))
