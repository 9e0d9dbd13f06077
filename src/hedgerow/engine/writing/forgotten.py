"""The past of the rows that a subset left out, for the branches that come from it.

A subset holds nothing of an id that it leaves out, or merging it would remove rows. So where such a branch has nothing
for a cell, the subset's source is asked.

- A write that gives a removed id a row *recalls* the source's cells for that id, and starts from them. So does a revert
  that brings back a row which the filter left out.
- A merge is refused if it brings what the source had removed or replaced. It does not leave that out: the same merge
  the other way round keeps it, and the two must not end differently (law 3).
"""

from collections.abc import AsyncIterator, Callable, Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import dating, lookup, row_revisions, rulings, stored_cells, value_revisions
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.cells.merge_rules import EMPTY, Cell, Namer, are_equal
from hedgerow.engine.cells.rulings import Step
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.writing import lineage
from hedgerow.engine.writing.conflicts import Clash
from hedgerow.engine.writing.draft import Draft
from hedgerow.format.claims import I64, Claims, Mask
from hedgerow.format.pack import Pointer
from hedgerow.format.states import LIVE, SEEN
from hedgerow.util.tasks import offload

_STANDS, _REMOVED, _REPLACED = range(3)
_NO_CELL = stored_cells.encode(EMPTY)


class Past(NamedTuple):
    """What a write starts from."""

    found: Found
    recalled: list[tuple[Version, I64]]
    """The indexes at which that is not the branch's, with the version that has it."""

    def take(self, which: I64) -> "Past":
        """These indexes ascend, and include all that are recalled."""
        return Past(self.found.take(which), [(whole, which.searchsorted(at)) for whole, at in self.recalled])


async def wholes(draft: Draft) -> dict[Pointer, Version]:
    """The sources of the subsets that the branch comes from, nearest first."""
    if not draft.target.manifest.removals:  # A subset counts as one.
        return {}
    sources = await _sources(draft.engine, draft.attempt.branch(draft.branch)[0].head)
    return {each: await draft.engine.commits.version(each) for each in sources}


async def unseen_wholes(draft: Draft, source: Version) -> list[Version]:
    """Those that a merge's source does not share, if any may know better than both sides what became of a value."""
    if not (ours := await wholes(draft)):
        return []
    shared = await _sources(draft.engine, draft.source_id)
    found = [whole for commit, whole in ours.items() if commit not in shared]
    is_any_news = any([await _lacks(draft.target, each) and await _lacks(source, each) for each in found])
    return found if is_any_news else []


async def _lacks(version: Version, whole: Version) -> bool:
    _, states, seen = await whole.beyond(version)
    return bool(((states & LIVE != 0) & (seen & SEEN == 0)).any())


async def _sources(engine: Engine, head: Pointer) -> list[Pointer]:
    return [each.parents[0] async for each in lineage.landmarks(engine, head) if lineage.is_subset(each)]


class Known(NamedTuple):
    commit: Pointer
    whole: Version
    at: I64
    found: Found


async def known(
    draft: Draft, claims: Claims, at: I64, is_meant: Callable[[Found], Mask]
) -> AsyncIterator[Known]:
    """Those of the ids at these indexes that are meant, by what the nearest of the `wholes` that knows them has."""
    for commit, whole in (await wholes(draft)).items() if len(at) else ():
        found = await lookup.find(
            whole, await lookup.probe_live(draft.engine, claims.take(at), whole), len(at)
        )
        is_known = (found.rows | found.revisions) != 0
        if len(which := np.flatnonzero(is_known & is_meant(found))):
            yield Known(commit, whole, at[which], found.take(which))
        at = at[~is_known]


def revised(draft: Draft, claims: Claims, at: I64) -> AsyncIterator[Known]:
    return known(draft, claims, at, lambda found: found.revisions != 0)


async def recall(draft: Draft, claims: Claims, ours: Found, wanted: Mask, is_revert: bool = False) -> Past:
    """For the ids that are `wanted`. To any other write than a revert, a row that the filter left out is new."""
    past = Past(Found(ours.rows.copy(), ours.revisions.copy()), [])
    unknown = np.flatnonzero(wanted & ((ours.rows | ours.revisions) == 0))
    async for _, whole, at, found in known(draft, claims, unknown, lambda it: (it.rows == 0) | is_revert):
        past.found.rows[at], past.found.revisions[at] = found
        past.recalled.append((whole, at))
    return past


async def check_rows(draft: Draft, claims: Claims, unknown: I64, source: Version, theirs: Found) -> None:
    """A merge's source has rows at these indexes, and the branch has nothing."""
    engine = draft.engine
    async for commit, whole, at, ours in revised(draft, claims, unknown):
        if commit in await _sources(engine, draft.source_id):  # Its rows are as new to it as to the branch.
            at, ours = at[ours.rows == 0], ours.take(np.flatnonzero(ours.rows == 0))
        if not len(at):
            continue
        here, there = await row_revisions.read(engine, ours), theirs.take(at)
        steps = await dating.of_rows(engine, whole, here.steps, claims.take(at))
        offered = await dating.read_rows(engine, source, there, claims.take(at))
        rows = np.array([min(anchors.values()) for anchors in here.anchors], np.int64)
        nothing = pa.nulls(len(at))
        cells = Clash(None, None, rows, nothing, nothing, ours.revisions, there.rows)
        await _refuse(draft, cells, steps, offered)


async def check_values(
    draft: Draft, wholes: list[Version], source: Version, producer: str, rows: I64, new: Mapping[str, I64]
) -> None:
    """By key, `new` is where a merge's source has values for these of its rows, or 0 if the branch has anything."""
    engine, left = draft.engine, dict(new)
    for whole in wholes:
        anchors = await row_revisions.translate(engine, rows, source, whole)
        found = await lookup.find_values(engine, whole, producer, list(left), anchors, with_removals=True)
        for key, ours in found.items():
            theirs, left[key] = left[key], left[key] * (ours == 0)
            if not len(at := np.flatnonzero((ours != 0) & (theirs != 0) & (ours != theirs))):
                continue
            async for group, here, there in value_revisions.read_pairs(
                engine.segments, key, ours[at], theirs[at]
            ):
                which, nothing = at[group], pa.nulls(len(group))
                steps, offered = await value_revisions.steps(engine, key, here, there)
                steps = await dating.of_values(engine, whole, steps, producer, key, anchors[which])
                offered = await dating.of_values(engine, source, offered, producer, key, rows[which])
                cells = Clash(producer, key, rows[which], nothing, nothing, here.origins(), there.origins())
                await _refuse(draft, cells, steps, offered)


async def _refuse(draft: Draft, cells: Clash, ours: list[Step], offered: list[Step]) -> None:
    """Those of the cells whose offer would not stand in the subset's source."""
    count = len(cells.rows)
    args = _fate, ours, offered, np.arange(count), count
    fates, _ = await offload(count * rulings.WORK_BYTES, rulings.for_each, *args)
    for fate, cause in (_REMOVED, "forgotten"), (_REPLACED, "outdated"):
        listed = (at := np.flatnonzero(fates == fate))[: draft.conflicts.room]
        clash = Clash._make((*cells[:2], *(each.take(listed) for each in cells[2:-1]), cause))
        draft.conflicts.add(len(at), clash)


def _fate(mine: Cell, other: Cell, _: Namer) -> tuple[int, bytes]:
    both, content = mine | other, other.content
    if content is None or any(are_equal(each, content) for each in both.standing):
        return _STANDS, _NO_CELL
    return _REMOVED if both.keeping_out(content) else _REPLACED, _NO_CELL
