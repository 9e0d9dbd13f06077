"""Finding a commit along first parents without walking them: by its time, or by what it did to a sample.

A commit's base was written a few dozen commits earlier, and each leaf of its tree thousands of segments earlier, all
by its first parents. So they serve as the long steps of a skip list, which no write has to keep up.
"""

from collections.abc import Awaitable, Callable
from datetime import datetime
from functools import partial
from typing import TypeAlias

import pyarrow as pa

from hedgerow.api.outcomes import Commit
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.operations.intake import checked_ids
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.reading import provenance
from hedgerow.engine.reading.ancestry import writer_of
from hedgerow.errors import NotFound
from hedgerow.format import tree
from hedgerow.format.claims import POSITION_BITS, claim_ids, distinct
from hedgerow.format.pack import Pointer
from hedgerow.format.states import LIVE, SEEN
from hedgerow.util.tasks import map_limited

Test: TypeAlias = Callable[[Pointer], Awaitable[bool]]
"""Once true of a commit, it is true of all that follow it."""


async def commit_at(commits: Commits, head: Pointer, time: datetime) -> Pointer | None:
    """The newest of the head and its first parents that is no later than this."""

    async def is_later(commit_id: Pointer) -> bool:
        return (await commits.get(commit_id)).time > time

    if not await is_later(head):
        return head
    return next(iter((await commits.get(await _earliest(commits, head, is_later))).parents), None)


async def commits_of_sample(engine: Engine, head: Pointer, sample_id: str, merged: bool) -> list[Commit]:
    """Those that wrote, removed or merged in its row or a value of it, newest first."""
    commits, version = engine.commits, await engine.commits.version(head)
    claims = claim_ids(engine.store.secret, checked_ids(pa.array([sample_id])))
    numbers = distinct(await provenance.candidates(engine, version, claims) >> POSITION_BITS)
    numbers = numbers[await version.states(numbers) & (LIVE | SEEN) != 0]
    if not len(numbers):
        raise NotFound(f"there has never been a sample {sample_id!r:.200} here")

    async def has(number: int, commit_id: Pointer) -> bool:
        return bool(await (await commits.version(commit_id)).state(number) & (LIVE | SEEN))

    ids = set(await map_limited(lambda n: _earliest(commits, head, partial(has, n)), numbers.tolist()))
    if merged:
        ids.update(it.id for it in await writers(engine, numbers << POSITION_BITS) if isinstance(it, Commit))
    return sorted(await map_limited(commits.describe, ids), key=lambda commit: commit.time, reverse=True)


async def _earliest(commits: Commits, start: Pointer, passes: Test) -> Pointer:
    """The oldest of `start`, which passes, and its first parents that does."""
    at, may_leap = start, True
    while (parents := (await commits.get(at)).parents) and await passes(parents[0]):
        at = parents[0]
        if may_leap:
            landing = await _leap(commits, at, passes)
            at, may_leap = landing or at, landing is not None
    return at


async def _leap(commits: Commits, start: Pointer, passes: Test) -> Pointer | None:
    """An old commit that passes, among those that wrote this one's base and tree.

    Later leaves were mostly written later, so it bisects them. An exception only makes the leap shorter.
    """
    passed: list[tuple[Pointer, int]] = []

    async def tries(node: Pointer) -> bool:
        writer = await writer_of(commits, node)
        if writer and await passes(writer[0]):
            passed.append(writer)
            return True
        return False

    version = await commits.version(start)
    if not (version.manifest.base and await tries(version.manifest.base)):
        return None
    node = version.base.root
    for _ in range(tree.HEIGHT):
        if not (
            children := [child for _, (child, _) in sorted((await commits.inner(node)).children.items())]
        ):
            break
        low, high = 0, len(children) - 1
        while low < high:
            middle = (low + high) // 2
            low, high = (low, middle) if await tries(children[middle]) else (middle + 1, high)
        node = children[low]
    return min(passed, key=lambda each: each[1])[0]
