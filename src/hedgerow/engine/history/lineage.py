"""What lies behind a commit along first parents, where its `forks` stop: at a subset, or after `MAX_FORKS` lines."""

from collections.abc import AsyncGenerator
from contextlib import aclosing

from hedgerow.engine.core import Engine
from hedgerow.engine.landing.batch import MAX_FORKS
from hedgerow.engine.operations import directory
from hedgerow.engine.reading import ancestry
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.records import name_of, ref_in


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
