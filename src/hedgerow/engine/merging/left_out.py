"""Counting the rows and values of a merge's source that a reverted merge keeps out.

The target has seen that work, so the merge itself passes over it. This starts from the other end: from each revert of a
merge that the target has and the source lacks, wherever it was made. A cell that the source shows counts if
the revert removed it, or the reverted merge brought it already undone, unless it reached the source through that merge.
So whichever sources `reverted` lets in, nothing is left out unseen.
"""

from collections.abc import AsyncIterator
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np

from hedgerow.api.limits import key_column
from hedgerow.engine.cells import lookup, row_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import moves
from hedgerow.engine.drafting.cell_sets import Cells, RowCells, ValueCells, answers, ask, ask_times
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.engine.notes import merge_notes
from hedgerow.engine.notes.known_reverts import Revert, Undone
from hedgerow.engine.rules import questions, rulings
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.format.claims import I64, POSITION_BITS, Mask, claimed_addresses, distinct, joined
from hedgerow.format.notes import STANDING
from hedgerow.format.pack import Pointer
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import Segment
from hedgerow.format.states import CONTESTED, HELD, MASKED, ROWS


async def count(
    draft: Draft, source_id: Pointer, source: Version, policy: Policy, reverts: list[Revert]
) -> None:
    """Do this last, so that nothing is counted twice."""
    engine = draft.engine
    if not reverts:
        return
    last_change = await descent.last_change(engine, source_id)
    assert last_change
    work_id, work = last_change
    reverts = [
        each
        for each in reverts
        if not await each.spares(engine, work)
        and not await merge_notes.was_counted(draft, work_id, work, each.commit.op_id)
    ]
    counted = await _Search(draft, source_id, source, policy, reverts).count() if reverts else []
    if policy == "into" and draft.written:  # A repeat would lay what this overrules to those merges.
        counted += [each.commit.op_id for each in reverts if any(undone.overlays for undone in each.undone)]
    for op_id in dict.fromkeys(counted):
        await merge_notes.note_counted(draft, work_id, work, op_id)


@dataclass
class _Search:
    draft: Draft
    source_id: Pointer
    source: Version
    policy: Policy
    reverts: list[Revert]

    def __post_init__(self) -> None:
        merged = (undone.after for revert in self.reverts for undone in revert.undone)
        self._latest = max(self.draft.target, *merged, self.source, key=lambda version: version.manifest.last)
        self._writers = {number: index for index, each in enumerate(self.reverts) for number in each.written}
        """By a segment's number, the index of the revert that wrote it."""
        self._bringers: dict[int, list[tuple[int, int]]] = {}
        """Likewise for the merges that brought it as an overlay: their reverts, and their places in `undone`."""
        for index, revert in enumerate(self.reverts):
            for place, undone in enumerate(revert.undone):
                for number in undone.overlays:
                    self._bringers.setdefault(number, []).append((index, place))

    async def count(self) -> list[str]:
        """Returns the op ids of the reverts that keep anything out."""
        draft, op_ids = self.draft, set()
        async for cells, size in self._in_reach():
            stored = await cells.find(self.source, np.arange(size))
            async for revert, at in self._kept_out(cells, np.flatnonzero(stored)):
                if len(left_out := stored[at[await self._came_directly(revert, cells, at, stored[at])]]):
                    op_ids.add(revert.commit.op_id)
                    draft.suppress_once(cells.column, left_out)
                    if isinstance(cells, RowCells):
                        await self._count_hidden_keys(left_out)
        return sorted(op_ids)

    async def _in_reach(self) -> AsyncIterator[tuple[Cells, int]]:
        """The cells that may be kept out, and how many, less the values whose rows the source does not show."""
        engine, source = self.draft.engine, self.source
        reach = Reach(engine, source, self.draft.target, await self.draft.so_far())
        for segment, positions in await reach.rows(self.reverts):
            yield RowCells(engine, (await engine.segments.claims(segment)).take(positions)), len(positions)
        for segment, keys in await reach.values(self.reverts):
            assert segment.producer
            rows = claimed_addresses(segment.producer, await engine.segments.claims(segment))
            if len(moved := np.flatnonzero(~await source.holds(rows))):
                rows[moved] = (await lookup.find_again(engine, rows[moved], source))[1][0].rows
            rows = distinct(rows[rows != 0])
            for key in keys if len(rows) else ():
                yield ValueCells(engine, segment.producer, key, source, rows), len(rows)

    async def _kept_out(self, cells: Cells, at: I64) -> AsyncIterator[tuple[Revert, I64]]:
        target, source = self.draft.target, self.source
        removed = await ask_times(cells, partial(questions.keeping_out, self.policy), target, source, at)
        lacked = await ask(cells, questions.has_undone, target, source, at if self._bringers else at[:0])
        parts: dict[int, list[I64]] = {}
        for time, which in removed.items():
            if time in self._writers:
                parts.setdefault(self._writers[time], []).append(which)
        met = (await cells.segments(self._latest, lacked)).tolist() if len(lacked) else []
        for index, place in sorted({each for number in met for each in self._bringers.get(number, ())}):
            revert = self.reverts[index]
            parts.setdefault(index, []).append(
                await self._undone_by(revert, revert.undone[place], cells, lacked)
            )
        for index in sorted(parts):
            if len(found := joined(parts[index])):
                await self.draft.watch(distinct(await cells.revisions(target, found) >> POSITION_BITS))
                yield self.reverts[index], found

    async def _undone_by(self, revert: Revert, undone: Undone, cells: Cells, at: I64) -> I64:
        """Those that would have come but for that merge, if it stays reverted and nobody has written them since."""
        target, source = self.draft.target, self.source
        if (note := await target.notes.get(STANDING, undone.entry)) and note.op_id != revert.commit.op_id:
            return at[:0]
        at = await ask(cells, questions.has_undone, undone.after, source, at)
        at = await ask(cells, questions.would_take, undone.before, source, at)
        now, then = [
            await answers(cells, questions.puts_of_content, it, source, at) for it in (target, undone.after)
        ]
        at = at[now <= then]
        if len(at) and self.policy == "source":
            shown = [await cells.find(it, at) for it in (source, await self.draft.so_far())]
            at = at[~rulings.are_equal(await cells.names(shown[0]), await cells.names(shown[1]))]
        return at

    async def _came_directly(self, revert: Revert, cells: Cells, at: I64, stored: I64) -> Mask:
        """Follows each cell's content back from the source, to the first parent that has it."""
        commits, names = self.draft.engine.commits, await cells.names(stored)
        is_direct, waiting = np.zeros(len(at), bool), [(self.source_id, np.arange(len(at)), stored)]
        while waiting:
            commit_id, which, stored = waiting.pop()
            if await revert.spares(self.draft.engine, commit := await commits.get(commit_id)):
                continue
            for parent_id in commit.parents if revert.may_spare_a_parent(commit) else ():
                parent = await commits.version(parent_id)
                found = stored * await parent.holds(stored)
                if len(moved := np.flatnonzero(found == 0)):
                    there = await cells.find(parent, at[which[moved]])
                    found[moved] = there * rulings.are_equal(
                        await cells.names(there), names.take(which[moved])
                    )
                if found.any():
                    waiting.append((parent_id, which[found != 0], found[found != 0]))
                which, stored = which[found == 0], stored[found == 0]
            is_direct[which] = True
        return is_direct

    async def _count_hidden_keys(self, rows: I64) -> None:
        """The keys of these rows of the source, unless the target shows another row with the same payload."""
        draft, after = self.draft, await self.draft.so_far()
        rows = rows[~await after.holds(await row_revisions.translate(draft.engine, rows, self.source, after))]
        async for producer, keys, _, stored in moves.find(draft, self.source, (), rows):
            for key in keys:
                draft.suppress_once(key_column(producer, key), stored)


# ------------------------------------------------------------------------------------------------------------
# Where some reverts may keep out what a merge's source shows. The states of segments say it, and no cell is read.
#
# Such a cell lies in a segment that a revert wrote or its merge brought, and also in one of a few others that can be
# named from the source's side. The smaller is given, so a source that has nothing to do with a revert does not pay.


class Reach(NamedTuple):
    engine: Engine
    source: Version
    target: Version
    after: Version
    """The target once it has merged the source."""

    async def rows(self, reverts: list[Revert]) -> list[tuple[Segment, I64]]:
        """Segments that claim ids, with positions in them.

        The target does not hold a row that is kept out. Its segment is a rival of the revert's: if it is the earlier,
        the revert raised its shadow, and if it is the later, it is contested.
        """
        engine, source = self.engine, self.source
        beyond = await source.beyond(self.target)
        numbers, states, _ = beyond.take(beyond.ours & ROWS != 0)
        at = np.flatnonzero((await self.after.states(numbers) ^ states) & HELD | states & MASKED)
        numbers, states = numbers[at], states[at]
        written, is_rival = list[Segment](), np.zeros(len(numbers), bool)
        changes = [(each.before, each.after, each.overlays) for it in reverts for each in it.undone]
        for revert in reverts if len(numbers) else ():
            changes.append(
                (await engine.commits.version(revert.commit.parents[0]), revert.version, revert.written)
            )
        for before, after, segments in changes:
            if own := {number: each for number, each in segments.items() if each.producer == ROW_PRODUCER}:
                is_met = await before.states(numbers) != await after.states(numbers)
                is_met |= (numbers > min(own)) & (states & CONTESTED != 0)
                is_rival |= is_met
                written += own.values() if is_met.any() else ()
        found, room = [], sum(each.size for each in written)
        for number in numbers[is_rival].tolist():
            segment = (await engine.segments.entries([number]))[number]
            is_out = await source.held(number, segment.size) & ~await self.after.held(number, segment.size)
            if (room := room - int(np.count_nonzero(is_out))) < 0:
                return [(each, np.arange(each.size)) for each in written]
            found += [(segment, np.flatnonzero(is_out))] if is_out.any() else []
        return found

    async def values(self, reverts: list[Revert]) -> list[tuple[Segment, list[str]]]:
        """Segments of values, with some of their keys."""
        segments, found = self.engine.segments, dict[int, set[str]]()
        for revert in reverts:
            written = {
                number: (each, keys)
                for made in (revert.written, *(it.overlays for it in revert.undone))
                for number, each in made.items()
                if each.producer and not each.claims_ids
                if (keys := {key for key in each.keys if self.source.count(key_column(each.producer, key))})
            }
            wanted = {number: keys for number, (_, keys) in written.items()}
            if written and revert.before:
                columns = {(each.producer, key) for each, keys in written.values() for key in keys}
                others = await self._with(columns, await self._changed_since(revert.before))
                size = (await segments.sizes.get(np.fromiter(others, np.int64))).sum()
                wanted = others if size < sum(each.size for each, _ in written.values()) else wanted
            for number, keys in wanted.items():
                found.setdefault(number, set()).update(keys)
        return [(each, sorted(found[n])) for n, each in (await segments.entries(sorted(found))).items()]

    async def _changed_since(self, before_id: str) -> I64:
        """A revert removes only what differs from the commit before its merge.

        So either the source has the value in a segment that this commit lacks, and which the target lacks or has
        overlaid, or this commit has overlaid it with a segment that the source lacks.
        """
        before = await self.engine.commits.version(before_id)
        own, overlays = await self.source.beyond(before), await before.beyond(self.source)
        states = await self.after.states(own.numbers)
        own = own.take(np.flatnonzero((states ^ own.ours) & HELD | states & (CONTESTED | MASKED)))
        return distinct(np.append(own.live(), overlays.take(overlays.ours & CONTESTED != 0).live()))

    async def _with(self, columns: set[tuple[str | None, str]], numbers: I64) -> dict[int, set[str]]:
        """Those of the segments that have any of these producers' keys, and which."""
        segments = self.engine.segments
        kinds = map(segments.kind, (await segments.kinds.get(numbers)).tolist())
        return {
            number: keys
            for number, kind in zip(numbers.tolist(), kinds, strict=True)
            if (keys := {key for key in kind.keys if (kind.producer, key) in columns})
        }
