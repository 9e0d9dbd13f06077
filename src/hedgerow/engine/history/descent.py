"""Which commit comes from which, where a revert may name one that has since been collected.

Earlier releases could lose an op record. Its commit is then looked for in the history of the refs at hand.
"""

from collections import deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import numpy as np

from hedgerow.api.outcomes import Commit
from hedgerow.engine.core import Engine
from hedgerow.engine.history import lineage
from hedgerow.engine.operations.commit_ids import is_collected
from hedgerow.engine.operations.operation import Attempt, outcomes, writers
from hedgerow.engine.reading import ancestry
from hedgerow.engine.reading.provenance import known_writers
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.format.claims import I64, POSITION_BITS
from hedgerow.format.notes import REVERTS
from hedgerow.format.pack import Pointer, StoredCommit


@asynccontextmanager
async def unless_collected(engine: Engine, commit_id: Pointer) -> AsyncIterator[None]:
    """A branch can revert a merge that is not in its history, and earlier releases let that be collected."""
    try:
        yield
    except Unavailable:
        if not await is_collected(engine, commit_id):
            raise


async def if_kept(engine: Engine, commit_id: Pointer) -> StoredCommit | None:
    async with unless_collected(engine, commit_id):
        return await engine.commits.get(commit_id) if commit_id else None
    return None


async def commit_of(attempt: Attempt, op_id: str) -> Pointer:
    """For a revert that is listed by one of the attempt's refs."""
    if known := attempt.engine.revert_ids.get(op_id):
        return known
    commits, (revert,) = attempt.engine.commits, await outcomes(attempt.engine, [op_id])
    if isinstance(revert, Commit):
        attempt.engine.revert_ids.put(op_id, revert.id, 1)
        return revert.id

    async def lists_it(commit_id: Pointer) -> bool:
        return await (await commits.version(commit_id)).notes.has(REVERTS, op_id)

    for name in attempt.entries:
        if await lists_it(head := await attempt.resolve(name)):
            return await ancestry.origin(commits, head, lists_it)
    raise _lost(f"the revert {op_id!r}")


async def writers_of(attempt: Attempt, addresses: I64) -> list[Commit]:
    """The commits that stored what the attempt's refs have, or have had, at these addresses."""
    listed = addresses.tolist()
    recorded = zip(listed, await writers(attempt.engine, addresses), strict=True)
    found = {address: commit for address, commit in recorded if isinstance(commit, Commit)}
    for name in attempt.entries:
        if lacking := sorted(set(listed) - found.keys()):
            known = await known_writers(attempt.engine, await attempt.resolve(name), np.array(lacking))
            found |= {address: commit for address, (commit, _) in known.items()}
    for address in set(listed) - found.keys():
        raise _lost(f"the commit that wrote segment {address >> POSITION_BITS}")
    return [found[address] for address in listed]


def _lost(what: str) -> HedgerowError:
    return HedgerowError(f"nothing was written, because an earlier release lost the op record of {what}")


async def last_change(engine: Engine, commit_id: Pointer) -> tuple[Pointer, StoredCommit] | None:
    """The nearest commit along the first parents that counts something, or is a merge, a subset or a root."""
    while commit := await if_kept(engine, commit_id):
        if len(commit.parents) != 1 or commit.added or commit.removed or commit.source:
            return commit_id, commit
        commit_id = commit.parents[0]
    return None


async def follows(engine: Engine, commit: StoredCommit, earlier: StoredCommit) -> bool:
    """Whether a commit is `earlier`, or has it among its first parents since the last subset."""
    return (await lineage.lines(engine, commit, earlier.depth)).get(earlier.line, -1) >= earlier.depth


async def descends(engine: Engine, head: Pointer, earlier: StoredCommit) -> bool:
    waiting, visited = deque([head]), {head}
    while waiting:
        if await follows(engine, commit := await engine.commits.get(waiting.popleft()), earlier):
            return True
        if commit.time > earlier.time:
            waiting += (unvisited := [parent for parent in commit.parents if parent not in visited])
            visited.update(unvisited)
    return False
