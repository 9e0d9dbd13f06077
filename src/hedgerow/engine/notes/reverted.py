"""Reverted merges: which ones stand on a branch, and which later merges they refuse.

A branch has seen all that a reverted merge brought, so merging its source again would bring only the further commits,
and leave the rest out. That is refused, unless the source has the revert too, or got the work from the
branch. If the branch had the work before that merge, so has each of its forks: then only that commit is refused, and
what the merged branch has added to it. A commit that changed nothing stands for its parent throughout (law 4).
What any other source loses, `left_out` counts.

A change to what stands counts among the manifest's removals, so it makes every plan that missed it stale.
On a protected branch it takes the right to replace.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass
from functools import partial
from itertools import compress

import numpy as np

from hedgerow.api.access import NO_PRODUCER
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting.conflicts import revert_conflict
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.engine.history.descent import (
    commit_of,
    descends,
    follows,
    if_kept,
    last_change,
    unless_collected,
)
from hedgerow.format.claims import Mask
from hedgerow.format.notes import REVERTS, STANDING, Standing
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.records import DATE_PRODUCER, ROW_PRODUCER
from hedgerow.format.states import LIVE, SEEN
from hedgerow.format.tree import Test
from hedgerow.util.tasks import map_eagerly

_COMMITS_AT_ONCE = 16
_SHORT_HISTORY = 64
"""A history of no more commits is read whole, to learn when it began."""
_NEVER_REVERTED = Standing("")


async def entries_of(version: Version, op_id: str) -> tuple[str, ...]:
    """Those that an operation made, given its own version. There are none unless it undid a merge."""
    return await version.notes.get(REVERTS, op_id) or ()


def split(entry: str) -> tuple[Pointer, Pointer]:
    """The commit that was merged, and the merge. Format 2 did not record that."""
    merged_id, _, merge_id = entry.partition(" ")
    return merged_id, merge_id


async def merge_of(engine: Engine, entry: str, revert: StoredCommit) -> StoredCommit | None:
    """None unless the revert keeps it from being collected, so that no collection changes an answer."""
    if (kept_id := engine.reverted_merges.get(key := (entry, *revert.parents, *revert.packs))) is None:
        merged_id, merge_id = split(entry)
        merge_id = merge_id or await _unrecorded_merge(engine, merged_id, revert)
        kept_id = merge_id if await _keeps(engine, revert, merge_id) else ""
        engine.reverted_merges.put(key, kept_id, 1)
    return await if_kept(engine, kept_id)


async def _unrecorded_merge(engine: Engine, merged_id: Pointer, revert: StoredCommit) -> Pointer:
    """For format 2, the one merge of that source behind the revert, or the one that its message names."""
    merged, commit, found = await if_kept(engine, merged_id), revert, []
    while merged and commit.parents and commit.time > merged.time:
        commit = await engine.commits.get(commit_id := commit.parents[0])
        found += [commit_id] * (commit.parents[1:] == (merged_id,))
    return next((each for each in found if len(found) == 1 or each in revert.message), "")


async def _keeps(engine: Engine, commit: StoredCommit, kept_id: Pointer) -> bool:
    """A commit keeps its history. Since format 4, a revert that lists a pack also keeps what it reverted."""
    if not (kept := await if_kept(engine, kept_id)):
        return False
    while commit.packs and commit.reverted:
        if commit.reverted == kept_id or await _has_behind_it(engine, commit, kept):
            return True
        commit = await engine.commits.get(commit.reverted)
    return await _has_behind_it(engine, commit, kept)


async def _has_behind_it(engine: Engine, commit: StoredCommit, earlier: StoredCommit) -> bool:
    return any([await descends(engine, parent, earlier) for parent in commit.parents])


async def note_revert(
    draft: Draft, commit_id: Pointer, commit: StoredCommit, before: Version, after: Version
) -> None:
    """A revert of a merge stands from now on. Reverts that the commit brought or undid go back to how they were."""
    op_id, changes = draft.attempt.intent.op_id, draft.notes.standing
    for entry, note in await _beyond(after, before):
        ours, was = await _standing(draft.target, entry), await _standing(before, entry)
        if not note.op_id and was.op_id:
            undone = {commit_id: was.op_id} if len(commit.parents) == 1 else {}
            changes[entry] = Standing(op_id, note.merged_at, tuple((dict(ours.earlier) | undone).items()))
        elif note.op_id and ours.op_id == note.op_id:
            changes[entry] = ours._replace(op_id="")
    if len(commit.parents) > 1:
        ours = await _standing(draft.target, entry := f"{commit.parents[1]} {commit_id}")
        if draft.written or not ours.op_id:  # A repeat that undoes nothing is not the one to revert.
            changes[entry] = Standing(op_id, commit.time.timestamp(), ours.earlier)
    for producer in draft.changed or [NO_PRODUCER]:  # Whoever may undo those values may keep them undone.
        draft.supersede(producer, only_if=changes)
    if entries := tuple(entry for entry, note in changes.items() if note.op_id):
        draft.notes.reverts[op_id] = entries


async def note_merge(draft: Draft, source: Version, fork_depth: int) -> None:
    """Take over the reverts of this branch's own merges that the source has made or undone since they parted."""
    engine, target, (ref, _) = draft.engine, draft.target, draft.attempt.branch(draft.branch)
    for entry, note in await _beyond(source, target, lambda subtree: subtree.depth > fork_depth):
        if op_id := note.op_id:
            merge = await if_kept(engine, split(entry)[1])
            is_own = merge and await follows(engine, await engine.commits.get(ref.head), merge)
            if is_own and not await _has(
                engine, ref.head, revert_id := await commit_of(draft.attempt, op_id)
            ):
                await _take_over(draft, entry, note, await engine.commits.get(revert_id))
        elif ours := (await _standing(target, entry)).op_id:
            revert = await engine.commits.get(await commit_of(draft.attempt, ours))
            if await _has_writes(engine, source, revert):
                await _take_over(draft, entry, note, revert)


async def _take_over(draft: Draft, entry: str, note: Standing, revert: StoredCommit) -> None:
    """It takes the right that the revert itself would."""
    written = (await draft.engine.segments.entries(revert.segments)).values()
    producers = {each.producer or ROW_PRODUCER for each in written} - {DATE_PRODUCER}
    draft.superseded |= {NO_PRODUCER} if ROW_PRODUCER in producers or not producers else producers
    draft.notes.standing[entry] = note._replace(earlier=(await _standing(draft.target, entry)).earlier)


async def refuse_repeat(
    draft: Draft, action: str, source: Version, among: Collection[str] | None, depth: int
) -> None:
    """Raise the `Conflict` of a source whose merge stands reverted, with or without further commits.

    Only the reverts `among` these op ids can be meant, if that is known, and none that the target had at `depth`.
    """
    engine, commits, source_id = draft.engine, draft.engine.commits, draft.source_id
    for entry, op_id in await _suspects(draft, source, among, depth):
        merged_id, _ = split(entry)
        if not (work := await last_change(engine, merged_id)):
            continue
        revert_id = await commit_of(draft.attempt, op_id)
        if source_id != merged_id and (
            await _has(engine, source_id, revert_id) or await _has_earlier_revert(draft, source_id, entry)
        ):
            continue
        merge = await merge_of(engine, entry, revert := await commits.get(revert_id))
        merged = await commits.get(merged_id)
        if not (
            merge or await descends(engine, source_id, merged) or await _keeps(engine, revert, merged_id)
        ):
            continue  # Nothing keeps the merged commit, so it may not decide.
        if (further := await last_change(engine, source_id)) == work:
            raise revert_conflict(action, revert_id, source_id, source_id)
        route = _Route(engine, *work, merge, revert)
        is_same = merge and further and await _continues(engine, further[1], merged, merge.source)
        if (is_same or await route.brought_work()) and await route.is_direct(source_id):
            raise revert_conflict(action, revert_id, source_id, merged_id)


async def _has_earlier_revert(draft: Draft, head: Pointer, entry: str) -> bool:
    """A revert that was undone and made again is the same to a commit that has neither of those steps."""
    engine = draft.engine
    for undoing_id, op_id in (await _standing(draft.target, entry)).earlier:
        if await if_kept(engine, undoing_id):
            earlier_id = await commit_of(draft.attempt, op_id)
            is_had = await if_kept(engine, earlier_id) and await _has(engine, head, earlier_id)
            if is_had and not await _has(engine, head, undoing_id):
                return True
    return False


async def _standing(version: Version, entry: str) -> Standing:
    return await version.notes.get(STANDING, entry) or _NEVER_REVERTED


async def _beyond(
    version: Version, other: Version, matters: Test = lambda _: True
) -> list[tuple[str, Standing]]:
    """The entries that the other lacks, or has for another revert. Those that do not matter may be missing."""
    found = version.notes.beyond(STANDING, other.notes, matters)
    return sorted(
        [(entry, note) async for entry, note, known in found if not known or known.op_id != note.op_id]
    )


async def _suspects(
    draft: Draft, source: Version, among: Collection[str] | None, depth: int
) -> list[tuple[str, str]]:
    """The standing reverts whose work the source may have. The others are ruled out in bulk, by `_may_follow`."""
    engine, target = draft.engine, draft.target
    if among is None:
        began = (
            await _beginning(engine, draft.source_id) if STANDING.name in target.notes.roots else -math.inf
        )
        notes = await _beyond(target, source, lambda it: it.merged_at >= began and it.depth > depth)
    else:
        entries = sorted({entry for op_id in among for entry in await entries_of(target, op_id)})
        notes = [(entry, await _standing(target, entry)) for entry in entries]
        notes = [each for each in notes if each[1].op_id != (await _standing(source, each[0])).op_id]
    if not (standing := [(entry, note.op_id) for entry, note in notes if note.op_id]):
        return []
    witnesses = await map_eagerly(
        partial(witness_of_work, engine), [e for e, _ in standing], _COMMITS_AT_ONCE
    )
    return list(compress(standing, (await _may_follow(source, witnesses)).tolist()))


async def _beginning(engine: Engine, head: Pointer) -> float:
    """A time before which a history has no commit. A job that started empty need not be asked about older work."""
    found, generation, began = {head}, [head], math.inf
    while commits := await map_eagerly(engine.commits.get, generation, _COMMITS_AT_ONCE):
        if len(found) + max(each.depth for each in commits) > _SHORT_HISTORY:
            return -math.inf
        found.update(generation := sorted({parent for each in commits for parent in each.parents} - found))
        began = min(began, *(each.time.timestamp() for each in commits))
    return began


async def witness_of_work(engine: Engine, entry: str) -> int:
    if (witness := engine.witnesses.get(entry)) is None:
        work = await last_change(engine, split(entry)[0])
        engine.witnesses.put(entry, witness := await _witness(engine, work[0]) if work else 0, 1)
    return witness


@dataclass
class _Route:
    """How a commit came by the source of a reverted merge."""

    engine: Engine
    merged_id: Pointer
    merged: StoredCommit
    merge: StoredCommit | None
    revert: StoredCommit

    async def brought_work(self) -> bool:
        """If the branch had the source's commit already, a revert of the merge leaves nothing out."""
        return not (self.merge and await self._has_work(self.merge.parents[0]))

    async def is_direct(self, start: Pointer) -> bool:
        """First parents are searched first, so the route that is found is the one by which the work first came."""
        commits, waiting, visited = self.engine.commits, [start], set()
        witness = await _witness(self.engine, self.merged_id)
        while waiting:
            if (commit_id := waiting.pop()) in visited:
                continue
            visited.add(commit_id)
            commit, version = await commits.get(commit_id), await commits.version(commit_id)
            if commit.time < self.merged.time or not (await _may_follow(version, [witness]))[0]:
                continue
            if await follows(self.engine, self.revert, commit):
                if await self._has_work(commit_id):
                    return False
            elif self.merge and await follows(self.engine, commit, self.merge):
                return False
            elif await follows(self.engine, commit, self.merged):
                return True
            else:
                waiting += reversed(commit.parents)
        return False

    async def _has_work(self, head: Pointer) -> bool:
        """Whether it has that commit. All that a merge holds can come by other ways, so that proves nothing."""
        commits = self.engine.commits
        beyond = None
        async with unless_collected(self.engine, self.merged_id):
            beyond = await (await commits.version(self.merged_id)).beyond(await commits.version(head))
        if beyond is None or (beyond.ours & ~beyond.theirs & SEEN).any():
            return False
        written = self.merged.segments if self.merged.reverted == "" else []  # A revert lists others' too.
        has_seen = (await (await commits.version(head)).states(written) & SEEN).any()
        return bool(has_seen) or await descends(self.engine, head, self.merged)


async def _continues(engine: Engine, commit: StoredCommit, earlier: StoredCommit, branch: str) -> bool:
    """Whether a commit is `earlier` with further ones, all of them made on a branch of this name."""
    lines = await descent.lines(engine, commit, earlier.depth)
    is_own = all(line.startswith(f"{branch}\t") for line, depth in lines.items() if depth > earlier.depth)
    return is_own and await follows(engine, commit, earlier)


async def _witness(engine: Engine, commit_id: Pointer) -> int:
    """A segment that a commit has seen, or 0. A subset may not have seen its last."""
    async with unless_collected(engine, commit_id):
        version = await engine.commits.version(commit_id)
        return version.manifest.last * bool(await version.state(version.manifest.last) & SEEN)
    return 0


async def _may_follow(version: Version, witnesses: list[int]) -> Mask:
    """A quick test that a commit's descendants pass, for the commits with these witnesses. A subset of one may not."""
    numbers = np.array(witnesses, np.int64)
    passes: Mask = (numbers == 0) | (await version.states(numbers) & (SEEN | LIVE) != 0)
    return passes


async def _has(engine: Engine, head: Pointer, revert_id: Pointer) -> bool:
    """Whether a commit has a revert. One that wrote nothing leaves no trace but in the history."""
    commits, revert = engine.commits, await engine.commits.get(revert_id)
    if revert.segments:
        return await _has_writes(engine, await commits.version(head), revert)
    return await descends(engine, head, revert)


async def _has_writes(engine: Engine, version: Version, revert: StoredCommit) -> bool:
    """A revert also lists the segments of the rows that it brought back, which may be held in part and never seen."""
    own = [
        number for number, each in (await engine.segments.entries(revert.segments)).items() if each.producer
    ]
    return bool((await version.states(own) & SEEN).all())
