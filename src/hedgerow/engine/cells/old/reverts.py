"""Withdrawals that a revert ended before release 0.8.0, which brought the row back and left them in its cell.

There they look like those that `prefer` overruled. So the commits that revised such a cell are asked.
"""

from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import Literal, TypeAlias

import numpy as np
import pyarrow.compute as pc
from msgspec.structs import replace

from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.directory import is_collected
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.rules import questions, rulings
from hedgerow.engine.rules.merge_rules import Cell, Namer
from hedgerow.engine.rules.rulings import Step
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Mask, distinct, joined
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.states import LIVE, SEEN
from hedgerow.util.tasks import offload

Read: TypeAlias = Callable[[Engine, Version, lookup.Found, Claims], Awaitable[list[Step]]]
_Fate: TypeAlias = Literal["reverted", "inherited", "renewed"]
"""Of a removal: a revert undid it; or a revert made it, and went back to a free id, or else to a withdrawn one."""
_TIMELESS_RESTORE = r"(?s)\x00([\x91-\x9f]|\xdc..)\xc4\x10"
"""How a put of a revert or of `prefer` goes on in an encoded cell. Other bytes may look so, at no harm."""


async def ending(
    engine: Engine, version: Version, steps: list[Step], claims: Claims, read: Read
) -> list[Step]:
    """The steps that must follow those of a version's cells. `read` gives any version's, without these."""
    count, fates = len(claims.keys), defaultdict[int, dict[int, _Fate]](dict)
    if not (asked := _may_be_overruled(steps, count)).any():
        return []
    if not (doubtful := await _ask(_if_overruled, steps, [], asked)):
        return []
    async for revert, time, at in _reverts(engine, version, claims, joined(doubtful.values())):
        async for which, told in _told_by(engine, revert, time, claims.take(at), read):
            for cell in at[which].tolist():
                fates[cell] |= told
    alike = defaultdict[tuple[_Fate | None, ...], list[int]](list)
    for times, at in doubtful.items():
        for cell in at.tolist():
            # Format 4 did not mark what renewed a withdrawal, so the first must stay.
            if all(time in times for time, fate in fates[cell].items() if fate == "renewed"):
                alike[tuple(map(fates[cell].get, times))].append(cell)
    return [Step(np.sort(at), [], partial(_end, each)) for each, at in alike.items() if "reverted" in each]


def _may_be_overruled(steps: list[Step], count: int) -> Mask:
    found = np.zeros(count, bool)
    for step in steps:
        for each in (it.values for it in step.inputs if it.kind == "cell"):
            found[step.at] |= np.array(pc.match_substring_regex(each, _TIMELESS_RESTORE).fill_null(False))
    return found


async def _ask(
    question: questions.Question, ours: list[Step], theirs: list[Step], asked: Mask
) -> questions.ByTimes:
    return await offload(int(asked.sum()) * rulings.WORK_BYTES, questions.ask, question, ours, theirs, asked)


def _if_overruled(cell: Cell, _: Cell, __: Namer) -> list[int]:
    restored = {name for put in cell.puts.values() if not put.time for name in put.restores}
    return _times(cell) if restored & cell.withdrawals() else []


def _times(cell: Cell) -> list[int]:
    return sorted({cell.removals[name].time for name in cell.withdrawals()})


async def _reverts(
    engine: Engine, version: Version, claims: Claims, at: I64
) -> AsyncIterator[tuple[Commit, int, I64]]:
    """In order, those that a version has had, each with its time and those of these cells that it revised."""
    matches = (await lookup.probe_past(engine, version, claims.take(at))).spread()
    met = distinct(matches.numbers())
    entries = await engine.log.get(met[await version.states(met) & (SEEN | LIVE) != 0].tolist())
    numbers = np.array(sorted(n for n, each in entries.items() if each.producer == ROW_PRODUCER), np.int64)
    commits, times = await writers(engine, numbers << POSITION_BITS), await engine.times.of(numbers)
    for number, commit, time in zip(numbers.tolist(), commits, times.tolist(), strict=True):
        if isinstance(commit, Commit) and commit.reverted:
            yield commit, time, at[distinct(matches.queries[matches.numbers() == number])]


async def _told_by(
    engine: Engine, revert: Commit, time: int, claims: Claims, read: Read
) -> AsyncIterator[tuple[I64, dict[int, _Fate]]]:
    """Some of the cells that a revert revised, with the fates of their removals by time."""
    assert revert.reverted
    if any([await is_collected(engine, each) for each in (revert.id, revert.reverted)]):
        yield np.arange(len(claims.keys)), {time: "renewed"}  # This is the reading that refuses.
        return
    ids = (await engine.commits.get(revert.reverted)).parents[0], revert.reverted, revert.parents[0]
    versions = [await engine.commits.version(each) for each in ids]
    matches = await lookup.probe_live(engine, claims, *versions)
    before, after, head = [await lookup.find(each, matches, len(claims.keys)) for each in versions]
    were, became = (
        await read(engine, versions[0], before, claims),
        await read(engine, versions[1], after, claims),
    )
    returned, took = (
        (before.rows != 0) & ((after.rows | head.rows) == 0),
        (before.rows == 0) & (head.rows != 0),
    )
    for times, at in (await _ask(questions.withdrawals_beyond, became, were, returned)).items():
        yield at, dict.fromkeys(times, "reverted")
    yield np.flatnonzero(took), {time: "inherited"}
    yield joined((await _ask(questions.withdrawals_beyond, were, [], took)).values()), {time: "renewed"}


def _end(fates: tuple[_Fate | None, ...], cell: Cell, _: Namer) -> Cell:
    """There is a fate for each of the cell's `_times`. What stands never changes, since that row is the one held."""
    by_time = dict(zip(_times(cell), fates, strict=True))
    fate = {name: by_time[cell.removals[name].time] for name in cell.withdrawals()}
    past, removals = cell.past | {name for name in fate if fate[name] == "reverted"}, dict(cell.removals)
    if {*fates} == {"reverted", "inherited"}:
        removals |= {name: replace(removals[name], withdraws=False) for name in fate.keys() - past}
    ended = Cell(cell.puts, removals, past)
    return ended if ended.standing == cell.standing else cell
