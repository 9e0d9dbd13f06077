"""Some cells, of rows or of one key, that can be looked up in any version. `at` is always indexes into them."""

from collections.abc import AsyncIterator, Callable
from typing import NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa

from hedgerow.api.limits import key_column
from hedgerow.engine.cells import lookup, old, row_revisions, value_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting.draft import ROW
from hedgerow.engine.graph.version import Version
from hedgerow.engine.rules import rulings, stored_cells, timings
from hedgerow.engine.rules.merge_rules import EMPTY, Cell, Namer
from hedgerow.engine.rules.rulings import Step
from hedgerow.format.claims import I64, Claims, Mask
from hedgerow.util.tasks import offload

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
    cells: Cells, question: timings.Question, one: Version, other: Version, at: I64
) -> dict[int, I64]:
    """For each time that is among the answers, the cells that gave it."""
    found: dict[int, list[I64]] = {}
    if len(at):
        async for which, ours, theirs in cells.steps(one, other, at):
            asked: Mask = np.ones(len(which), bool)
            answers = await offload(
                len(which) * rulings.WORK_BYTES, timings.ask, question, ours, theirs, asked
            )
            for times, group in answers.items():
                for time in set(times):
                    found.setdefault(time, []).append(which[group])
    return {time: np.sort(np.concatenate(parts)) for time, parts in found.items()}
