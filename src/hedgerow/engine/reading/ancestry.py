"""Walking the commit graph, newest first, and searching along first parents without walking them.

A commit's base was written a few dozen commits earlier by a first parent, and each leaf of its tree thousands of
segments earlier. So they serve as the long steps of a skip list, which no write has to keep up. But a large merge
shares leaves with its source, so a leaf's writer counts only if its line shows it to be a first parent.
"""

import heapq
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import NamedTuple, TypeAlias

import numpy as np

from hedgerow.api.outcomes import Commit
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.graph.version import Version
from hedgerow.format import pack, tree
from hedgerow.format.claims import I64, POSITION_BITS, Mask
from hedgerow.format.pack import Pointer
from hedgerow.format.states import SEEN
from hedgerow.util.tasks import map_eagerly

MAX_PAGE = 2000
_PACKS_AT_ONCE = 32
_WAYPOINTS = 64
_SHORT_PAGE = 32

Test: TypeAlias = Callable[[Pointer], Awaitable[bool]]
"""Once true of a commit, it is true of all that follow it, at least up to a subset."""


class HeldChange(NamedTuple):
    """A commit, and which of some addresses it and its first parent hold."""

    commit: Commit
    held: Mask
    before: Mask


async def walk(
    commits: Commits, frontier: list[Pointer], limit: int, merged: bool
) -> tuple[list[Commit], list[Pointer]]:
    """The next commits of a log, and the frontier from which it goes on.

    Every commit is later than its parents, so none can come up again after its turn.
    """
    waiting = {commit.id: commit for commit in await map_eagerly(commits.describe, frontier, _PACKS_AT_ONCE)}
    limit = min(limit, MAX_PAGE)
    if waiting and limit > _SHORT_PAGE:
        # With its sources, the line that matters is the one that merges, and it makes half of the page.
        start = max(waiting.values(), key=lambda commit: (len(commit.parents), commit.stamp))
        await _read_ahead(commits, start.id, limit // 2 if merged else limit, merged)
    order = [(-commit.stamp.timestamp(), commit.id) for commit in waiting.values()]
    heapq.heapify(order)
    page: list[Commit] = []
    while order and len(page) < limit:
        page.append(waiting.pop(heapq.heappop(order)[1]))
        for parent in page[-1].parents[: None if merged else 1]:
            if parent not in waiting:
                waiting[parent] = await commits.describe(parent)
                heapq.heappush(order, (-waiting[parent].stamp.timestamp(), parent))
    return page, list(waiting)


async def waypoints(commits: Commits, commit_id: Pointer) -> list[tuple[Pointer, int]]:
    """This commit and some of its first parents, newest first, with their depths.

    Most leaves of its tree were written by the last commit of a pack on that line, and few are written again once full.
    """

    root = (await commits.version(commit_id)).base.root
    pointers = [root] if root else []
    for _ in range(tree.HEIGHT):
        nodes = await map_eagerly(commits.inner, pointers, _PACKS_AT_ONCE)
        pointers = [child for node in nodes for _, (child, _) in sorted(node.children.items())][-_WAYPOINTS:]
    found = set(
        await map_eagerly(partial(_first_parent_that_wrote, commits, commit_id), pointers, _PACKS_AT_ONCE)
    )
    depth = (await commits.get(commit_id)).depth
    return [
        (commit_id, depth),
        *sorted((each for each in found if each and each[1] < depth), key=lambda each: -each[1]),
    ]


async def writer_of(commits: Commits, node: Pointer) -> tuple[Pointer, int] | None:
    """The commit that wrote a node, and its depth. A large subset's nodes do not say."""
    name = pack.split(node)[0]
    held = (await commits.pack(name)).commits
    return (pack.pointer(name, len(held) - 1), held[-1].depth) if held else None


async def _first_parent_that_wrote(
    commits: Commits, start: Pointer, node: Pointer
) -> tuple[Pointer, int] | None:
    """`writer_of`, if that is known to be `start` or one of its first parents. None is known behind a subset."""
    if writer := await writer_of(commits, node):
        commit, line = await commits.get(start), (await commits.get(writer[0])).line
        if writer[1] <= (commit.depth if line == commit.line else commit.forks.get(line, -1)):
            return writer
    return None


async def _read_ahead(commits: Commits, start: Pointer, count: int, merged: bool) -> None:
    """Fetch the packs of the next first parents, and maybe of their sources, several at once.

    A commit's base was written a few dozen commits earlier, so the bases lead along the line in long steps.
    """

    async def follow(stretch: tuple[Pointer, int]) -> None:
        at, length = stretch
        for _ in range(length):
            parents = (await commits.get(at)).parents
            if merged and len(parents) > 1:
                await commits.get(parents[1])
            if not parents:
                return
            at = parents[0]

    stretches, depth = [], (await commits.get(start)).depth
    while count > 0:
        name = pack.split(start)[0]
        first = (await commits.pack(name)).commits[0]
        if first.manifest.base is None:
            break
        is_own = first.manifest.base.startswith(name)
        after = (
            (first.parents[0], first.depth - 1) if is_own else await writer_of(commits, first.manifest.base)
        )
        assert after
        stretches.append((start, min(depth - after[1], count)))
        count -= max(depth - after[1], 1)
        start, depth = after
    await map_eagerly(follow, stretches, _PACKS_AT_ONCE)


async def knows(version: Version, addresses: I64) -> Mask:
    """Whether it holds or has superseded what lies at each address. A subset has only some positions of a segment."""
    states = await version.states(addresses >> POSITION_BITS)
    found: Mask = (states & SEEN != 0) | await version.holds(addresses, states)
    return found


async def entrance(commits: Commits, head: Pointer, address: int) -> Pointer:
    """The commit by which an address that the head knows came into its history, other than by a merge."""

    async def is_known(commit_id: Pointer) -> bool:
        return bool((await knows(await commits.version(commit_id), np.array([address])))[0])

    return await origin(commits, head, is_known)


async def origin(commits: Commits, head: Pointer, passes: Test) -> Pointer:
    """The commit with which something that is true of the head began, following it into the sources of merges."""
    while True:
        head = await earliest(commits, head, passes)
        sources = (await commits.get(head)).parents[1:]
        if not (sources and await passes(sources[0])):
            return head
        head = sources[0]


async def held_changes(commits: Commits, head: Pointer, addresses: I64) -> AsyncIterator[HeldChange]:
    """Along first parents, the subsets, and the commits that changed which of a sample's addresses are held.

    Only a subset can take those back to what they were, since any other change adds a row or revision.
    """

    async def held_by(commit_id: Pointer) -> Mask:
        return await (await commits.version(commit_id)).holds(addresses)

    async def is_alike(commit_id: Pointer) -> bool:
        return np.array_equal(await held_by(commit_id), held)

    held = await held_by(head)
    while True:
        commit = await commits.describe(await earliest(commits, head, is_alike, passes_subsets=False))
        if not commit.parents:
            return
        before = await held_by(head := commit.parents[0])
        yield HeldChange(commit, held, before)
        held = before


async def earliest(commits: Commits, start: Pointer, passes: Test, passes_subsets: bool = True) -> Pointer:
    """The oldest of `start`, which passes, and the first parents that pass without a break."""
    at, may_leap = start, True
    while (parents := (await commits.get(at)).parents) and await passes(parents[0]):
        if not passes_subsets and (await commits.describe(at)).is_subset:
            break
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

    async def tries(writer: tuple[Pointer, int] | None) -> bool:
        if writer and await passes(writer[0]):
            passed.append(writer)
            return True
        return False

    version = await commits.version(start)
    if not (version.manifest.base and await tries(await writer_of(commits, version.manifest.base))):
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
            writer = await _first_parent_that_wrote(commits, start, children[middle])
            low, high = (low, middle) if await tries(writer) else (middle + 1, high)
        node = children[low]
    return min(passed, key=lambda each: each[1])[0]
