"""Sets of cells, which can be looked up in any version and traced back through the commits that revised them."""

from collections.abc import AsyncIterator, Callable
from typing import NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from hedgerow.api.limits import key_column
from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup, old, row_revisions, value_revisions, withdrawals
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting.draft import ROW
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history.descent import if_kept, writers_of
from hedgerow.engine.operations.operation import Attempt
from hedgerow.engine.rules import questions, rulings, stored_cells
from hedgerow.engine.rules.merge_rules import EMPTY, Cell, Namer
from hedgerow.engine.rules.rulings import Step
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Mask, claim_ids, grouped, joined
from hedgerow.util.tasks import offload

# ------------------------------------------------------------------------------------------------------------
# Some cells, of rows or of one key, that can be looked up in any version. `at` is always indexes into them.

_NO_CELL = stored_cells.encode(EMPTY)
Question: TypeAlias = Callable[[Cell, Cell, Namer], int]


class Steps(NamedTuple):
    at: I64
    ours: list[Step]
    theirs: list[Step]


class RowCells(NamedTuple):
    engine: Engine
    claims: Claims

    @property
    def column(self) -> str:
        return ROW

    def take(self, at: I64) -> "RowCells":
        return self._replace(claims=self.claims.take(at))

    async def find(self, version: Version, at: I64) -> I64:
        return (await self.look_up(version, at)).rows

    async def revisions(self, version: Version, at: I64) -> I64:
        found = await self.look_up(version, at)
        return np.where(found.revisions, found.revisions, found.rows)

    async def origins(self, revisions: I64) -> I64:
        return revisions

    async def names(self, stored: I64) -> pa.Array:
        return (await row_revisions.names_at(self.engine.segments, stored))[0]

    async def segments(self, version: Version, at: I64) -> I64:
        """Those of any branch that may have something for them, up to the version's last."""
        return lookup.met(await lookup.probe_past(self.engine, version, self.claims.take(at)))

    async def steps(self, one: Version, other: Version, at: I64) -> AsyncIterator[Steps]:
        ours = await self._read(one, at)
        yield Steps(at, ours, ours if other is one else await self._read(other, at))

    async def look_up(self, version: Version, at: I64) -> lookup.Found:
        matches = await lookup.probe_live(self.engine, self.claims.take(at), version)
        return await lookup.find(version, matches, len(at))

    async def _read(self, version: Version, at: I64) -> list[Step]:
        found = await self.look_up(version, at)
        return await old.read_rows(self.engine, version, found, self.claims.take(at))


class ValueCells(NamedTuple):
    engine: Engine
    producer: str
    key: str
    version: Version
    rows: I64
    """Anchors in that version."""

    @property
    def column(self) -> str:
        return key_column(self.producer, self.key)

    def take(self, at: I64) -> "ValueCells":
        return self._replace(rows=self.rows[at])

    async def find(self, version: Version, at: I64) -> I64:
        stored = await self.revisions(version, at)
        return stored * await self.engine.segments.have_values(stored)

    async def revisions(self, version: Version, at: I64) -> I64:
        return (await self._look_up(version, at))[1]

    async def origins(self, revisions: I64) -> I64:
        return await value_revisions.origins(self.engine.segments, self.key, revisions)

    async def names(self, stored: I64) -> pa.Array:
        return await value_revisions.names_at(self.engine.segments, self.key, stored)

    async def segments(self, version: Version, at: I64) -> I64:
        return await lookup.segments_of_values(self.engine, version, self.producer, self.rows[at])

    async def steps(self, one: Version, other: Version, at: I64) -> AsyncIterator[Steps]:
        engine, key = self.engine, self.key
        (anchors, ours), (_, theirs) = await self._look_up(one, at), await self._look_up(other, at)
        anchors = np.where(anchors, anchors, self.rows[at])
        async for group, here, there in value_revisions.read_pairs(engine.segments, key, ours, theirs):
            mine, others = await value_revisions.steps(engine, key, here, there)
            mine = await old.dated_values(engine, one, mine, self.producer, key, anchors[group])
            others = await old.dated_values(engine, other, others, self.producer, key, self.rows[at[group]])
            yield Steps(at[group], mine, others)

    async def _look_up(self, version: Version, at: I64) -> tuple[I64, I64]:
        """A version's anchors for these rows, and where its revisions are stored."""
        anchors = await row_revisions.translate(self.engine, self.rows[at], self.version, version)
        args = self.engine, version, self.producer, [self.key], anchors
        return anchors, (await lookup.find_values(*args, with_removals=True))[self.key]


Cells: TypeAlias = RowCells | ValueCells


async def ask_steps(
    question: Question, one: list[Step], other: list[Step], count: int, at: I64 | None = None
) -> I64:
    """The answers for `count` pairs of cells, or for those at some indexes."""

    def work(mine: Cell, theirs: Cell, name: Namer) -> tuple[int, bytes]:
        return question(mine, theirs, name), _NO_CELL

    at = np.arange(count) if at is None else at
    return (await offload(len(at) * rulings.WORK_BYTES, rulings.for_each, work, one, other, at, count))[0]


async def answers(cells: Cells, question: Question, one: Version, other: Version, at: I64) -> I64:
    """The answer about two versions for each. These indexes ascend."""
    found = np.zeros_like(at)
    if len(at):
        async for which, ours, theirs in cells.steps(one, other, at):
            found[at.searchsorted(which)] = await ask_steps(question, ours, theirs, len(which))
    return found


async def ask(cells: Cells, question: Question, one: Version, other: Version, at: I64) -> I64:
    """Those for which the answer is yes."""
    found: I64 = at[await answers(cells, question, one, other, at) != 0]
    return found


async def ask_times(
    cells: Cells, question: questions.Question, one: Version, other: Version, at: I64
) -> dict[int, I64]:
    """For each time that is among the answers, the cells that gave it."""
    found: dict[int, list[I64]] = {}
    if len(at):
        async for which, ours, theirs in cells.steps(one, other, at):
            asked: Mask = np.ones(len(which), bool)
            answers = await offload(
                len(which) * rulings.WORK_BYTES, questions.ask, question, ours, theirs, asked
            )
            for times, group in answers.items():
                for time in set(times):
                    found.setdefault(time, []).append(which[group])
    return {time: np.sort(np.concatenate(parts)) for time, parts in found.items()}


# ------------------------------------------------------------------------------------------------------------
# Tracing cells back through the commits that stored their revisions.
#
# A cell says which revisions stand, but not which write a revert brought back, nor where a superseded row lies. So each
# step goes from a revision to its commit, and asks the cells on either side of that which of them it carries on.


class Write(NamedTuple):
    """An import or an attach, for the cells at some indexes."""

    before: Version
    after: Version
    at: I64


class _Walk:
    """It meets each revision once."""

    def __init__(self, attempt: Attempt, cells: Cells, version: Version, at: I64) -> None:
        self._attempt, self._cells, self._met = attempt, cells, at[:0]
        self.waiting = [(version, at)]

    async def makers(self, at: I64, revisions: I64) -> AsyncIterator[tuple[Commit, list[Version], I64]]:
        """The commits that first stored these cells' revisions, each with its parents."""
        origins = await self._cells.origins(revisions)
        is_new = (origins != 0) & ~np.isin(origins, self._met)
        at, origins, self._met = at[is_new], origins[is_new], np.append(self._met, origins[is_new])
        if not len(at):
            return
        groups = [group for _, group in grouped(origins >> POSITION_BITS)]
        commits = await writers_of(self._attempt, origins[[group[0] for group in groups]])
        for group, commit in zip(groups, commits, strict=True):
            yield commit, [await self._cells.engine.commits.version(it) for it in commit.parents], at[group]

    async def go_behind(self, revert: Commit, at: I64) -> None:
        """To the state that it brought back, unless an earlier release left that unknown."""
        engine = self._cells.engine
        if len(at) and (undone := await if_kept(engine, revert.reverted or "")):
            self.waiting.append((await engine.commits.version(undone.parents[0]), at))

    async def writes(self) -> AsyncIterator[Write]:
        """Those that gave what stands. A revert or a `prefer` only carries one on."""
        cells = self._cells
        while self.waiting:
            version, at = self.waiting.pop()
            async for commit, parents, own in self.makers(at, await cells.revisions(version, at)):
                if len(parents) == 1 and await old.is_revert(cells.engine, commit):
                    await self.go_behind(commit, own)
                    continue
                for question in (questions.share_a_put, questions.are_alike)[: len(parents)]:
                    had = [(it, await ask(cells, question, version, it, own)) for it in parents]
                    self.waiting += [each for each in had if len(each[1])]
                    own = np.setdiff1d(own, joined(which for _, which in had))
                if len(own):
                    yield Write(parents[0], version, own)


async def rewritten(attempt: Attempt, cells: Cells, now: Version, then: Version, at: I64) -> I64:
    """Of cells that have one content in both versions, those that have it only by a later write."""
    at, later, earlier = await ask(cells, questions.stands_anew, now, then, at), [], []
    if len(at):
        async for write in _Walk(attempt, cells, now, at).writes():
            later.append(await ask(cells, questions.stands_anew, write.after, then, write.at))
            earlier.append(np.setdiff1d(write.at, later[-1]))
    return np.setdiff1d(joined(later), joined(earlier))


async def removed_again(cells: Cells, now: Version, then: Version, at: I64) -> I64:
    """Of cells that have no content in either version, those where it was restored between them, and detached."""
    found = await ask_times(cells, questions.removals_of_restored, now, then, at)
    return joined(found[time] for time in await old.not_by_reverts(cells.engine, found))


async def had_payload(attempt: Attempt, cells: RowCells, version: Version, at: I64) -> I64:
    """Those of these rows that came by corrections from one with a payload."""
    walk, found = _Walk(attempt, cells, version, at), []
    async for write in walk.writes():
        rows = (await cells.look_up(write.before, write.at)).rows
        is_open, gone = rows != 0, write.at[rows == 0]
        rows[~is_open] = (await taken(attempt, cells, write.before, gone)).found.rows[gone]
        names = (await row_revisions.names_at(cells.engine.segments, rows))[1].tolist()
        has_one = np.array([bool(name) and row_revisions.has_payload(name) for name in names])
        found.append(write.at[has_one])
        if len(rest := write.at[is_open & ~has_one]):
            walk.waiting.append((write.before, rest))
    return joined(found)


class Lost:
    """Rows that a version no longer has, each with a commit that shows it."""

    def __init__(self, count: int) -> None:
        self.found, self.shown_by = Found(*np.zeros((2, count), np.int64)), np.full(count, None, object)

    def put(self, at: I64, found: Found, shown_by: npt.ArrayLike) -> None:
        self.found.rows[at], self.found.revisions[at], self.shown_by[at] = *found, shown_by

    def copy_from(self, other: "Lost", at: I64) -> None:
        self.put(at, other.found.take(at), other.shown_by[at])


async def taken(attempt: Attempt, cells: RowCells, version: Version, at: I64, by_any: bool = False) -> Lost:
    """The rows that withdrawals took from a version, as they last stood. An id that is not withdrawn has none.

    Of two sides that had both withdrawn an id, the target is asked first. `by_any` asks for those last shown instead.
    """
    walk, result = _Walk(attempt, cells, version, at), Lost(len(cells.claims.keys))
    while walk.waiting:
        version, which = walk.waiting.pop()
        found = await cells.look_up(version, which := which[result.found.rows[which] == 0])
        is_out = found.rows == 0
        if not by_any:
            is_out = await withdrawals.among(cells.engine, version, found, cells.claims.take(which))
        async for commit, parents, own in walk.makers(which[is_out], found.revisions[is_out]):
            shown = await cells.look_up(parents[0], own)
            lost = own[had_row := shown.rows != 0]
            if commit.reverted and not by_any:
                await walk.go_behind(commit, lost)
            else:
                result.put(lost, shown.take(np.flatnonzero(had_row)), commit.parents[0])
            if len(parents) > 1 and len(lost) and not by_any:
                await _heed_the_source(attempt, cells, version, parents, lost, result)
            walk.waiting += [(parent, own[~had_row]) for parent in reversed(parents) if not had_row.all()]
    return result


async def last_rows(
    attempt: Attempt, versions: list[Version], ids: pa.Array, with_reverted: bool
) -> pa.Table:
    """For each id that the first version which knows it has removed, the commit that shows what was `taken`."""
    cells = RowCells(attempt.engine, claim_ids(attempt.engine.store.secret, ids))
    unknown, commits = np.arange(len(ids)), np.full(len(ids), None, object)
    for version in versions:
        found = await cells.look_up(version, unknown)
        at = unknown[(found.rows == 0) & (found.revisions != 0)]
        for by_any in sorted({False, with_reverted}):
            lost = await taken(attempt, cells, version, at, by_any)
            commits[at] = lost.shown_by[at]
            at = at[lost.found.rows[at] == 0]
        unknown = unknown[(found.rows | found.revisions) == 0]
    return pa.table({"id": ids, "commit": pa.array(commits, pa.string())}).drop_null()


async def _heed_the_source(
    attempt: Attempt, cells: RowCells, merged: Version, parents: list[Version], at: I64, ours: Lost
) -> None:
    """A merge took these rows. Those that its source had corrected or reverted before it withdrew them give way."""
    engine, (target, source) = cells.engine, parents
    theirs = await taken(attempt, cells, source, at)
    steps = [(await row_revisions.read(engine, side.found.take(at))).steps for side in (theirs, ours)]
    is_corrected = await ask_steps(questions.has_superseded, steps[0], steps[1], len(at)) != 0
    removed = await ask_times(cells, questions.removals_of_content, merged, target, at)
    withdrawn = joined(removed[time] for time in await old.not_by_reverts(engine, removed))
    ours.copy_from(theirs, np.union1d(at[is_corrected], np.setdiff1d(joined(removed.values()), withdrawn)))
