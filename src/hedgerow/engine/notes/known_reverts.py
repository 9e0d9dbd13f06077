"""All the reverts of merges that a commit has in its history, on whichever branch they were made.

Its notes list them. Format 3 listed only those that refuse merges, so the others are found by their segments.
"""

from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.engine.notes import reverted
from hedgerow.engine.operations.operation import Attempt, writers
from hedgerow.engine.rules import stored_cells
from hedgerow.format import tree
from hedgerow.format.claims import I64, POSITION_BITS, distinct
from hedgerow.format.notes import REVERTS
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import AGAIN_PRODUCER, CELL, LINK, Segment
from hedgerow.format.states import CONTESTED, LIVE, ROWS, SEEN
from hedgerow.util.tasks import map_eagerly, offload

_LISTED_SINCE_FORMAT = 4
_AT_ONCE = 16


class Undone(NamedTuple):
    """A reverted merge."""

    entry: str
    merge: StoredCommit
    before: Version
    after: Version
    overlays: dict[int, Segment]
    """The segments of revisions that it brought. Only those can have undone other work."""
    revisions: I64
    """The segments of rows' revisions, and format 4's notes of withdrawals, that it brought or took for seen."""


@dataclass(frozen=True)
class Revert:
    commit: StoredCommit
    version: Version
    merges: list[StoredCommit] | None
    """Those that it undid, and that are still kept. None if format 2 left that open."""
    before: Pointer | None
    """The first parent of the merge, if it undid just one."""
    written: dict[int, Segment]
    """Its segments, less those of the rows that it brought back."""
    undone: list[Undone]

    async def spares(self, engine: Engine, commit: StoredCommit) -> bool:
        """Whether a commit has all the reverted work by way of the reverted merge."""
        if self.merges is None:
            return await descent.follows(engine, self.commit, commit)
        return any([await descent.follows(engine, commit, merge) for merge in self.merges])

    def may_spare_a_parent(self, commit: StoredCommit) -> bool:
        return self.merges is None or any(merge.time < commit.time for merge in self.merges)


async def beyond(
    attempt: Attempt, target: Version, source: Version, among: Collection[str] | None = None, depth: int = -1
) -> list[Revert]:
    """Those of the target that the source lacks, unless the two have nothing to do with each other.

    Of those that its notes list, only the ones `among` these op ids are meant. The source has those up to `depth`.
    """
    named = await _unlisted(attempt.engine, target, source) | set(among or ())
    op_ids = {op_id for op_id in named if not await source.notes.has(REVERTS, op_id)}
    listed = target.notes.beyond(REVERTS, source.notes, lambda subtree: subtree.depth > depth)
    lacked = (each async for each, _, known in listed if known is None)
    if among is None:
        op_ids.update(filter(None, [await anext(lacked, "")]))
    if not (op_ids and await _may_meet(attempt.engine, target, source)):
        return []
    if among is None:
        op_ids.update([each async for each in lacked])
    found = await map_eagerly(lambda op_id: read(attempt, op_id), sorted(op_ids), _AT_ONCE)
    return [each for each in found if each]


async def _may_meet(engine: Engine, target: Version, source: Version) -> bool:
    """Of two rivals the later knows the earlier, so one of the two versions has some state for it.

    A job that corrects itself is its own rival, so a small one's ids are looked up.
    """
    is_contested, of_rows = False, list[int]()
    async for numbers, states in source.live():
        if (await target.states(numbers)).any():
            return True
        is_contested |= bool((states & CONTESTED).any())
        of_rows += numbers[states & ROWS != 0].tolist()
    if not is_contested or len(of_rows) > _AT_ONCE:
        return is_contested
    for segment in (await engine.segments.entries(of_rows)).values():
        matches = await lookup.probe_live(engine, await engine.segments.claims(segment), target)
        if np.any(await lookup.find(target, matches, segment.size)):
            return True
    return False


async def read(attempt: Attempt, op_id: str) -> Revert | None:
    engine, commit_id = attempt.engine, await descent.commit_of(attempt, op_id)
    if not (commit := await descent.if_kept(engine, commit_id)):
        return None
    version = await engine.commits.version(commit_id)
    merges = {
        entry: await reverted.merge_of(engine, entry, commit)
        for entry in await reverted.entries_of(version, op_id)
    }
    is_unknown = any(not (merge or reverted.split(entry)[1]) for entry, merge in merges.items())
    kept = list(filter(None, merges.values()))
    before = kept[0].parents[0] if len(merges) == len(kept) == 1 else None
    written = {
        n: each for n, each in (await engine.segments.entries(commit.segments)).items() if each.producer
    }
    found = [
        await undone(engine, it, merge) for it, merge in merges.items() if merge and reverted.split(it)[1]
    ]
    return Revert(commit, version, None if is_unknown else kept, before, written, found)


async def undone(engine: Engine, entry: str, merge: StoredCommit) -> Undone:
    _, merge_id = reverted.split(entry)
    before, after = [await engine.commits.version(each) for each in (merge.parents[0], merge_id)]
    if (found := engine.overlays.get(merge_id)) is None:
        numbers, states, _ = await after.beyond(before)
        is_live = dict(zip(numbers.tolist(), (states & LIVE).tolist(), strict=True))
        # Even one with no rival: a merge stores a revision anew for an equal row that lies elsewhere.
        may_revise = states & ROWS == 0
        entries = await engine.log.get(numbers[may_revise].tolist())
        live = {number: each for number, each in entries.items() if is_live[number]}
        await engine.segments.headers(live.values())
        revisions = [
            number for number, each in entries.items() if each.producer in (ROW_PRODUCER, AGAIN_PRODUCER)
        ]
        overlays = [
            number
            for number, each in live.items()
            if each.producer == ROW_PRODUCER or not await value_revisions.are_all_first(engine.segments, each)
        ]
        engine.overlays.put(merge_id, found := (overlays, revisions), 1 + len(overlays) + len(revisions))
    return Undone(
        entry, merge, before, after, await engine.segments.entries(found[0]), np.array(found[1], np.int64)
    )


async def _unlisted(engine: Engine, target: Version, source: Version) -> set[str]:
    """Among the segments of earlier formats that only the target has. A revert's have rivals, or are not held."""
    numbers: list[int] = []
    for index in await target.leaves_apart(source):
        ours, first = await target.leaf(index), index << tree.LEAF_BITS
        if len(at := np.flatnonzero(ours & (SEEN | LIVE))):
            if await engine.segments.is_since(_LISTED_SINCE_FORMAT, first + int(at[0])):
                break
            is_new = (ours & (SEEN | LIVE) != 0) & (await source.leaf(index) & SEEN == 0)
            at = np.flatnonzero(is_new & (ours & (CONTESTED | LIVE) != LIVE))
            numbers += (first + at).tolist()
    found = {number: engine.reverts.get(number) for number in numbers}
    entries = await engine.segments.entries([number for number, op_id in found.items() if op_id is None])
    removing = [n for n, each in entries.items() if each.may_remove or each.producer == ROW_PRODUCER]
    commits = dict(
        zip(removing, await writers(engine, np.array(removing, np.int64) << POSITION_BITS), strict=True)
    )
    for number, entry in entries.items():
        made_by = [commit := commits.get(number)]
        if isinstance(commit, Commit) and len(commit.parents) > 1:
            made_by = await writers(engine, await _merged_removals(engine, entry) << POSITION_BITS)
        found[number] = op_ids = "\t".join([await _op_id_if_revert(engine, each) for each in made_by])
        engine.reverts.put(number, op_ids, 1)
    return {op_id for op_ids in found.values() for op_id in (op_ids or "").split("\t") if op_id}


async def _merged_removals(engine: Engine, segment: Segment) -> I64:
    """The segments that made the removals which a merge has stored again. A subset may have brought only the copy."""
    types, found = await engine.segments.types(segment), set[int]()
    wanted = {name: type for name, type in types.items() if name.endswith((CELL, LINK))}
    for name, column in (await engine.segments.read(segment, wanted)).items() if wanted else ():
        if name.endswith(CELL):
            found |= await offload(column.nbytes, stored_cells.times_of_removals, column.drop_null().tolist())
        else:
            links = column.fill_null(0).to_numpy()
            found.update(distinct(value_revisions.linked(links[links < 0]) >> POSITION_BITS).tolist())
    return np.array(list(await engine.log.get(each for each in found if each > 0)), np.int64)


async def _op_id_if_revert(engine: Engine, commit: object) -> str:
    if not isinstance(commit, Commit) or len(commit.parents) > 1:
        return ""
    is_revert = await reverted.entries_of(await engine.commits.version(commit.id), commit.op_id)
    return commit.op_id if is_revert else ""
