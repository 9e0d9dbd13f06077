"""Telling whether a version, a cell or a commit comes from an earlier format. Any store may ask."""

import re
from collections.abc import Collection, Sequence

import numpy as np

from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells.value_revisions import Side
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.directory import is_collected
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.rules.rulings import Step
from hedgerow.format import notes
from hedgerow.format.claims import I64, POSITION_BITS, distinct
from hedgerow.format.segment import AGAIN_PRODUCER
from hedgerow.format.states import LIVE, SEEN

REVERT_MESSAGE = re.compile("Revert [0-9a-f]{50}")


async def goes_back_to(engine: Engine, version: Version, format: int) -> bool:
    """Whether it has had anything that was written in this format, or an earlier one."""
    async for numbers, _ in version.live(SEEN | LIVE):
        if len(numbers):
            (first,) = (await engine.segments.entries([int(numbers[0])])).values()
            return (await engine.segments.header(first)).version <= format
    return False


def undated(steps: list[Step]) -> I64:
    """The indexes of the cells that have sets of names, which formats 1 and 2 stored without times."""
    found = [
        step.at[each.values.is_valid().to_numpy(zero_copy_only=False)]
        for step in steps
        for each in step.inputs
        if each.kind == "legacy" and each.values.null_count < len(step.at)
    ]
    return distinct(np.concatenate([np.zeros(0, np.int64), *found]))


def may_have_twins(sides: Sequence[Side]) -> bool:
    """Whether both sides have replaced values, and some of that was done before format 3."""
    links = [link for side in sides for link in side.links]
    return all(side.links for side in sides) and any((link.formats < 3).any() for link in links)


async def notes_among(engine: Engine, numbers: I64, states: I64) -> list[int]:
    """The segments of `AGAIN_PRODUCER` that a version has had, among those with these states."""
    entries = await engine.log.get(numbers[states & (SEEN | LIVE) == SEEN].tolist())
    return [number for number, each in entries.items() if each.producer == AGAIN_PRODUCER]


async def not_by_reverts(engine: Engine, times: Collection[int]) -> set[int]:
    made_by = zip(times, await writers(engine, np.array(list(times), np.int64) << POSITION_BITS), strict=True)
    return {time for time, commit in made_by if not await is_revert(engine, commit)}


async def is_revert(engine: Engine, commit: object) -> bool:
    """Before format 4, only its default message shows that, or the note that it undid a merge."""
    if not isinstance(commit, Commit):
        return False
    if commit.reverted is not None:
        return bool(commit.reverted)
    if REVERT_MESSAGE.fullmatch(commit.message):
        return True
    if await is_collected(engine, commit.id):
        return False
    return await (await engine.commits.version(commit.id)).notes.has(notes.REVERTS, commit.op_id)
