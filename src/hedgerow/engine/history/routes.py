"""Whether a commit has a merge's work by another route too. Reverting the merge does not speak for that."""

from collections.abc import Collection

import numpy as np

from hedgerow.engine.history import lineage
from hedgerow.engine.history.descent import follows, writers_of
from hedgerow.engine.operations.operation import Attempt
from hedgerow.format.claims import POSITION_BITS
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.util.tasks import map_eagerly

_COMMITS_AT_ONCE = 32


async def held_apart(
    attempt: Attempt, head: Pointer, merge: StoredCommit, times: Collection[int], searched: StoredCommit
) -> set[int]:
    """Those of the commits with these times that the head reaches, other than through the merge or its source.

    The merged branch's own commits never count, unless it is a trunk that was merged down into its fork.
    Once the revert is made, so that it is what is `searched`, any branch but a fork may be such a trunk.
    The first parents of `searched` are not followed. All else since those commits is read.
    """
    engine, wanted = attempt.engine, dict[Pointer, int]()
    if not (times := sorted(filter(None, times))):
        return set()
    merged = await engine.commits.get(merge.parents[1])
    is_down = await lineage.comes_from(engine, merge.parents[0], merged.line)
    is_down |= searched is not merge and not await lineage.comes_from(engine, merge.parents[1], merge.line)
    makers = await writers_of(attempt, np.array(times, np.int64) << POSITION_BITS)
    for time, commit in zip(times, makers, strict=True):
        if is_down or (await engine.commits.get(commit.id)).line != merged.line:
            wanted[commit.id] = time
    since, found = min(commit.stamp for commit in makers), set[int]()

    async def parents_of(commit_id: Pointer) -> tuple[Pointer, ...]:
        commit = await engine.commits.get(commit_id)
        if commit.time < since or any([await follows(engine, it, commit) for it in (merge, searched)]):
            return ()
        if commit_id in wanted:
            found.add(wanted.pop(commit_id))
        return commit.parents

    level, visited = {head}, set[Pointer]() if is_down else {merge.parents[1]}
    while wanted and (level := level - visited):
        visited |= level
        level = set[Pointer]().union(*await map_eagerly(parents_of, sorted(level), _COMMITS_AT_ONCE))
    return found
