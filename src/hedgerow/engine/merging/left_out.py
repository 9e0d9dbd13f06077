"""Counting the rows and values of a merge's source that a reverted merge keeps out.

The target has seen that work, so the merge itself passes over it. This starts from the other end: from each revert of a
merge that the target has and the source lacks, wherever it was made. Of the cells that it changed, those count which
the source shows, which it still keeps out, and which did not reach the source through the reverted merge.
So whichever sources `reverted` lets in, nothing is left out unseen.
"""

from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow.api.column_names import key_column
from hedgerow.engine.cells import dating, lookup, row_revisions, value_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import moves
from hedgerow.engine.drafting.draft import ROW, Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.engine.merging.revert_reach import Reach
from hedgerow.engine.notes import known_reverts, repeats
from hedgerow.engine.notes.known_reverts import Revert
from hedgerow.engine.rules import rulings, timings
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.engine.rules.rulings import Step
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Mask, claimed_addresses, distinct
from hedgerow.format.pack import Pointer
from hedgerow.util.tasks import offload


async def count(draft: Draft, source_id: Pointer, source: Version, policy: Policy) -> None:
    """Do this last, so that nothing is counted twice."""
    engine = draft.engine
    if not (reverts := await known_reverts.beyond(draft.attempt, draft.target, source)):
        return
    last_change = await descent.last_change(engine, source_id)
    assert last_change
    work_id, work = last_change
    reverts = [
        each
        for each in reverts
        if not await each.spares(engine, work)
        and not await repeats.was_counted(draft, work_id, work, each.commit.op_id)
    ]
    for op_id in await _Search(draft, source_id, source, policy, reverts).count() if reverts else ():
        await repeats.note_counted(draft, work_id, work, op_id)


class _Rows(NamedTuple):
    engine: Engine
    claims: Claims

    @property
    def column(self) -> str:
        return ROW

    async def find(self, version: Version, at: I64) -> I64:
        return (await self._find(version, at)).rows

    async def names(self, stored: I64) -> pa.Array:
        return (await row_revisions.names_at(self.engine.segments, stored))[0]

    async def steps(self, target: Version, source: Version, at: I64) -> AsyncIterator["_Steps"]:
        found, sides = [await self._find(version, at) for version in (target, source)], []
        for version, each in zip((target, source), found, strict=True):
            sides.append(await dating.read_rows(self.engine, version, each, self.claims.take(at)))
        yield _Steps(at, sides[0], sides[1], found[0].revisions)

    async def _find(self, version: Version, at: I64) -> lookup.Found:
        matches = await lookup.probe_live(self.engine, self.claims.take(at), version)
        return await lookup.find(version, matches, len(at))


class _Values(NamedTuple):
    engine: Engine
    producer: str
    key: str
    version: Version
    rows: I64
    """Rows which that version shows."""

    @property
    def column(self) -> str:
        return key_column(self.producer, self.key)

    async def find(self, version: Version, at: I64) -> I64:
        _, stored = await self._find(version, at)
        return stored * await self.engine.segments.have_values(stored)

    async def names(self, stored: I64) -> pa.Array:
        return await value_revisions.names_at(self.engine.segments, self.key, stored)

    async def steps(self, target: Version, source: Version, at: I64) -> AsyncIterator["_Steps"]:
        engine, key = self.engine, self.key
        (anchors, ours), (_, theirs) = await self._find(target, at), await self._find(source, at)
        async for group, here, there in value_revisions.read_pairs(engine.segments, key, ours, theirs):
            mine, others = await value_revisions.steps(engine, key, here, there)
            mine = await dating.of_values(engine, target, mine, self.producer, key, anchors[group])
            others = await dating.of_values(engine, source, others, self.producer, key, self.rows[at[group]])
            yield _Steps(at[group], mine, others, here.stored)

    async def _find(self, version: Version, at: I64) -> tuple[I64, I64]:
        """A version's anchors for these rows, and where its revisions are stored."""
        anchors = await row_revisions.translate(self.engine, self.rows[at], self.version, version)
        args = self.engine, version, self.producer, [self.key], anchors
        return anchors, (await lookup.find_values(*args, with_removals=True))[self.key]


class _Steps(NamedTuple):
    at: I64
    ours: list[Step]
    theirs: list[Step]
    stored: I64
    """Where the target's revisions are."""


@dataclass
class _Search:
    draft: Draft
    source_id: Pointer
    source: Version
    policy: Policy
    reverts: list[Revert]

    async def count(self) -> list[str]:
        """Returns the op ids of the reverts that keep anything out."""
        draft, op_ids = self.draft, set()
        async for cells, size in self._in_reach():
            stored = await cells.find(self.source, np.arange(size))
            async for revert, at in self._kept_out(cells, np.flatnonzero(stored)):
                if len(left_out := stored[at[await self._came_directly(revert, cells, at, stored[at])]]):
                    op_ids.add(revert.commit.op_id)
                    draft.suppress_once(cells.column, left_out)
                    if isinstance(cells, _Rows):
                        await self._count_hidden_keys(left_out)
        return sorted(op_ids)

    async def _in_reach(self) -> AsyncIterator[tuple[_Rows | _Values, int]]:
        """The cells that may be kept out, and how many, less the values whose rows the source does not show."""
        engine, source = self.draft.engine, self.source
        reach = Reach(engine, source, self.draft.target, await self.draft.so_far())
        for segment, positions in await reach.rows(self.reverts):
            yield _Rows(engine, (await engine.segments.claims(segment)).take(positions)), len(positions)
        for segment, keys in await reach.values(self.reverts):
            assert segment.producer
            rows = claimed_addresses(segment.producer, await engine.segments.claims(segment))
            if len(moved := np.flatnonzero(~await source.holds(rows))):
                rows[moved] = (await lookup.find_again(engine, rows[moved], source))[1][0].rows
            rows = distinct(rows[rows != 0])
            for key in keys if len(rows) else ():
                yield _Values(engine, segment.producer, key, source, rows), len(rows)

    async def _kept_out(self, cells: _Rows | _Values, at: I64) -> AsyncIterator[tuple[Revert, I64]]:
        found: dict[int, list[I64]] = {}
        writers = {number: n for n, each in enumerate(self.reverts) for number in each.written}
        if len(at):
            async for which, ours, theirs, stored in cells.steps(self.draft.target, self.source, at):
                args = ours, theirs, self.policy, len(which)
                kept_out = await offload(len(which) * rulings.WORK_BYTES, timings.keeping_out, *args)
                for times, group in kept_out.items():
                    for writer in {writers[time] for time in times if time in writers}:
                        await self.draft.watch(distinct(stored[group] >> POSITION_BITS))
                        found.setdefault(writer, []).append(which[group])
        for writer, parts in found.items():
            yield self.reverts[writer], np.sort(np.concatenate(parts))

    async def _came_directly(self, revert: Revert, cells: _Rows | _Values, at: I64, stored: I64) -> Mask:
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
