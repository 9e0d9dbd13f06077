"""Walking the commit graph, newest first."""

import heapq

from hedgerow.engine.commits import Commits
from hedgerow.format import pack, tree
from hedgerow.format.pack import Pointer
from hedgerow.outcomes import Commit
from hedgerow.tasks import map_eagerly

MAX_PAGE = 2000
_PACKS_AT_ONCE = 32
_WAYPOINTS = 64


async def walk(
    commits: Commits, frontier: list[Pointer], limit: int, merged: bool
) -> tuple[list[Commit], list[Pointer]]:
    """The next commits of a log, and the frontier from which it goes on.

    Every commit is later than its parents, so none can come up again after its turn.
    """
    waiting = {commit.id: commit for commit in await map_eagerly(commits.describe, frontier, _PACKS_AT_ONCE)}
    if merged:
        await _read_sources(commits, list(waiting.values()), min(limit, MAX_PAGE) // 2)
    order = [(-commit.time.timestamp(), commit.id) for commit in waiting.values()]
    heapq.heapify(order)
    page: list[Commit] = []
    while order and len(page) < min(limit, MAX_PAGE):
        page.append(waiting.pop(heapq.heappop(order)[1]))
        for parent in page[-1].parents[: None if merged else 1]:
            if parent not in waiting:
                waiting[parent] = await commits.describe(parent)
                heapq.heappush(order, (-waiting[parent].time.timestamp(), parent))
    return page, list(waiting)


async def waypoints(commits: Commits, commit_id: Pointer) -> list[tuple[Pointer, int]]:
    """This commit and some of its first parents, newest first, with their depths.

    Each leaf of its tree was written by the last commit of a pack on that line, and few are written again once full.
    """

    async def last_commit(name: str) -> tuple[Pointer, int]:
        held = (await commits.pack(name)).commits
        return pack.pointer(name, len(held) - 1), held[-1].depth

    root = (await commits.version(commit_id)).base.root
    pointers = [root] if root else []
    for _ in range(tree.HEIGHT):
        nodes = await map_eagerly(commits.inner, pointers, _PACKS_AT_ONCE)
        pointers = [child for node in nodes for _, (child, _) in sorted(node.children.items())][-_WAYPOINTS:]
    found = await map_eagerly(last_commit, sorted({pack.split(each)[0] for each in pointers}), _PACKS_AT_ONCE)
    depth = (await commits.get(commit_id)).depth
    return [
        (commit_id, depth),
        *sorted((each for each in found if each[1] < depth), key=lambda each: -each[1]),
    ]


async def _read_sources(commits: Commits, frontier: list[Commit], count: int) -> None:
    """Fetch together what the next merges brought in, which the walk would otherwise wait for one by one."""
    merges = [commit for commit in frontier if len(commit.parents) > 1]
    parents = max(merges, key=lambda commit: commit.time).parents if merges else ()
    sources: list[Pointer] = []
    while len(parents) > 1 and len(sources) < count:
        sources.append(parents[1])
        parents = (await commits.get(parents[0])).parents
    await map_eagerly(commits.get, sources, _PACKS_AT_ONCE)
