"""Which commit descends from which: along first parents, past collected commits, and by more than one route.

Earlier releases could lose an op record. Its commit is then looked for in the history of the refs at hand.
"""

from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Collection
from contextlib import aclosing, asynccontextmanager

import numpy as np

from hedgerow.api.outcomes import Commit
from hedgerow.engine.core import Engine
from hedgerow.engine.landing.batch import MAX_FORKS
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.directory import is_collected
from hedgerow.engine.operations.operation import Attempt, outcomes, writers
from hedgerow.engine.reading import ancestry
from hedgerow.engine.reading.provenance import known_writers
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.format.claims import I64, POSITION_BITS
from hedgerow.format.notes import REVERTS
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.records import name_of, ref_in
from hedgerow.util.tasks import map_eagerly

# ------------------------------------------------------------------------------------------------------------
# Which commit comes from which, where a revert may name one that has since been collected.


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
    return (await lines(engine, commit, earlier.depth)).get(earlier.line, -1) >= earlier.depth


async def descends(engine: Engine, head: Pointer, earlier: StoredCommit) -> bool:
    waiting, visited = deque([head]), {head}
    while waiting:
        if await follows(engine, commit := await engine.commits.get(waiting.popleft()), earlier):
            return True
        if commit.time > earlier.time:
            waiting += (unvisited := [parent for parent in commit.parents if parent not in visited])
            visited.update(unvisited)
    return False


# ------------------------------------------------------------------------------------------------------------
# What lies behind a commit along first parents, where its `forks` stop: at a subset, or after `MAX_FORKS` lines.


def is_subset(commit: StoredCommit) -> bool:
    return len(commit.parents) == 1 and bool(commit.source)


async def landmarks(engine: Engine, commit_id: Pointer) -> AsyncGenerator[StoredCommit, None]:
    """This commit and a few of its first parents, which have all its subsets and name all its lines between them."""
    async with aclosing(_landmarks(engine, commit_id)) as found:
        async for _, commit in found:
            yield commit


async def subsets(engine: Engine, head: Pointer) -> list[Pointer]:
    """Those that a commit is or comes from, nearest first."""
    return [commit_id async for commit_id, commit in _landmarks(engine, head) if is_subset(commit)]


async def _landmarks(
    engine: Engine, commit_id: Pointer
) -> AsyncGenerator[tuple[Pointer, StoredCommit], None]:
    while commit_id:
        yield commit_id, (commit := await engine.commits.get(commit_id))
        if not commit.forks:
            commit_id = commit.parents[0] if is_subset(commit) else ""
            continue
        line, depth = min(commit.forks.items(), key=lambda fork: fork[1])
        is_full = len(commit.forks) >= MAX_FORKS
        key = (line, depth) if is_full else line
        if (found := engine.landmarks.get(key)) is None:
            found = await (at_depth(engine, commit_id, depth) if is_full else _subset_of(engine, line))
            engine.landmarks.put(key, found, 1)
        commit_id = found


async def lines(engine: Engine, commit: StoredCommit, down_to: int = 0) -> dict[str, int]:
    """How deep its first parents go on each line, back to a subset. Those that end below this depth may be missing."""

    def is_enough(each: StoredCommit) -> bool:
        return len(each.forks) < MAX_FORKS or min(each.forks.values()) <= down_to

    found = {**commit.forks, commit.line: commit.depth}
    if not is_enough(commit):
        async with aclosing(landmarks(engine, commit.parents[0])) as earlier:
            async for each in earlier:
                found = each.forks | found
                if is_enough(each):
                    break
    return found


async def comes_from(engine: Engine, commit_id: Pointer, line: str) -> bool:
    return any([line in (each.line, *each.forks) async for each in landmarks(engine, commit_id)])


async def at_depth(engine: Engine, head: Pointer, depth: int) -> Pointer:
    async def is_as_deep(commit_id: Pointer) -> bool:
        return (await engine.commits.get(commit_id)).depth >= depth

    return await ancestry.earliest(engine.commits, head, is_as_deep)


async def _subset_of(engine: Engine, line: str) -> Pointer:
    """The only commit that is made on a pin's line is its subset, and a pin stays for ever."""
    ref = ref_in((await directory.read(engine, [name_of(line)])).entries[name_of(line)])
    return ref.head if ref and ref.kind == "pin" and ref.line == line else ""


# ------------------------------------------------------------------------------------------------------------
# Whether a commit has a merge's work by another route too. Reverting the merge does not speak for that.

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
    is_down = await comes_from(engine, merge.parents[0], merged.line)
    is_down |= searched is not merge and not await comes_from(engine, merge.parents[1], merge.line)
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
