"""Which branches hold a commit, by a plain walk back from every head. `merged` asks where its records give out.

A fork leaves no record, so only this finds the forks of a line that was deleted. The walk is bounded, and what lies
beyond it counts as not held.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from weakref import WeakKeyDictionary

from hedgerow.engine.core import Engine
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.history import lineage
from hedgerow.engine.operations import directory
from hedgerow.format import records
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.records import Ref, decode
from hedgerow.storage.objects import Lost
from hedgerow.storage.refs import prefix_end
from hedgerow.util.tasks import Batcher, Waiting, map_limited

MAX_REFS = 10_000
MAX_STEPS = 256
"""From a head. Each commit also names the lines that it descends from, so a fork is found at any distance."""
MAX_COMMITS = 4096
"""Besides the heads."""


class Holdings:
    def __init__(self) -> None:
        self._branches: dict[Pointer, list[Ref]] = defaultdict(list)
        self._children: dict[Pointer, list[Pointer]] = defaultdict(list)
        self._depths: dict[str, dict[Pointer, int]] = defaultdict(dict)
        """For each line, the commits that are known to hold it, and how far."""

    def branches(self, depths: Iterable[tuple[str, int]]) -> Iterator[Ref]:
        """Those that hold any of these lines as far as its depth."""
        found = {
            at: None for line, depth in depths for at, held in self._depths[line].items() if held >= depth
        }
        for commit_id in (todo := list(found)):
            yield from self._branches[commit_id]
            todo += (new := [child for child in self._children[commit_id] if child not in found])
            found.update(dict.fromkeys(new))

    async def read(self, engine: Engine) -> None:
        for _, entry in await directory.Listing(engine).scan(records.REF, prefix_end(records.REF), MAX_REFS):
            if (ref := decode(entry.value, type=Ref)).kind == "branch":
                self._branches[ref.head].append(ref)
        front, seen, room = list(self._branches), set(self._branches), MAX_COMMITS
        for _ in range(MAX_STEPS):
            commits = await map_limited(partial(_readable, engine.commits), front)
            parents = [
                each
                for at, commit in zip(front, commits, strict=True)
                if commit
                for each in self._note(at, commit)
            ]
            front = [each for each in dict.fromkeys(parents) if each not in seen][:room]
            seen.update(front)
            room -= len(front)

    def _note(self, commit_id: Pointer, commit: StoredCommit) -> tuple[Pointer, ...]:
        """It gives the parents that the commit holds. A subset lacks some of what its source has."""
        for line, depth in (*commit.forks.items(), (commit.line, commit.depth)):
            self._depths[line][commit_id] = depth
        parents = () if lineage.is_subset(commit) else commit.parents
        for parent in parents:
            self._children[parent].append(commit_id)
        return parents


async def holdings(engine: Engine) -> Holdings:
    """As of some time after this call. Those who ask at once, as in a listing, share one walk."""
    return await _walks.setdefault(engine.commits, Batcher(_walk)).submit(engine)


async def _walk(waiting: list[Waiting[Engine, Holdings]]) -> None:
    await (found := Holdings()).read(waiting[0].item)
    for each in waiting:
        each.answer.set_result(found)


async def _readable(commits: Commits, commit_id: Pointer) -> StoredCommit | None:
    """Its branch may have been deleted and collected since the scan."""
    with suppress(Lost):
        return await commits.get(commit_id)
    return None


_walks: WeakKeyDictionary[Commits, Batcher[Engine, Holdings]] = WeakKeyDictionary()
