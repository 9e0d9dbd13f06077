"""What counts as merged: a branch whose head is in the history of a living branch that is not a fork of it.

The proof is a path of merge records from the head to that *holder*. Each step leads to a later commit, so no branches
can vouch for each other in a ring. A delete is guarded by its holder's still being there, so none can in a race either.

A deleted line leaves its merge record inside an `Ended`. The usual job leaves none: nobody merged into it, and it was
merged into its *origin*, the line that it forked from. So that is where the path goes from a line without an `Ended`.

A deleted line may also have left forks, which no record names. Where the paths end in one, a walk decides.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple
from weakref import WeakKeyDictionary

from hedgerow.engine.core import Engine
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.history import descent
from hedgerow.engine.landing import batch
from hedgerow.engine.landing.batch import MAX_FORKS
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.operation import Attempt
from hedgerow.format import records
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.records import Ended, Holders, Ref, decode, encode, name_of, ref_in
from hedgerow.format.states import LIVE, SEEN
from hedgerow.storage.objects import Lost
from hedgerow.storage.refs import prefix_end
from hedgerow.util.tasks import Batcher, Waiting, map_limited

_OUTER_ORIGINS = 16
_MAX_LINES_READ = 256
_ANY_DEPTH = 1 << 62


async def lines_taken(engine: Engine, source_id: Pointer, into: Ref) -> list[tuple[str, int]]:
    """What a merge records: the source's line, and those behind it that the target did not come from."""
    source, target = await engine.commits.get(source_id), await engine.commits.get(into.head)
    inherited = {**await _depths_behind(engine, into.head), target.line: target.depth}
    behind = (await _depths_behind(engine, source_id)).items()
    own = [(source.line, source.depth)] if source.line != into.line else []
    return own + [(line, depth) for line, depth in behind if inherited.get(line, -1) < depth]


async def _depths_behind(engine: Engine, commit_id: Pointer) -> dict[str, int]:
    """How far a commit's history holds each of the nearest lines that it descends from, back to a subset."""
    depths = dict((await engine.commits.get(commit_id)).taken)
    async with aclosing(descent.landmarks(engine, commit_id)) as landmarks:
        async for commit in landmarks:
            depths |= {line: max(depth, depths.get(line, 0)) for line, depth in commit.forks.items()}
            if len(commit.forks) < MAX_FORKS or len(depths) >= _MAX_LINES_READ:
                break
    return depths


def origins_after(source: Ref) -> tuple[str, ...]:
    """The `origins` of a ref that is made from this one. Of a long descent, both ends are kept."""
    lines = (*source.origins, source.line) if source.kind == "branch" else source.origins
    return lines[:_OUTER_ORIGINS] + lines[_OUTER_ORIGINS:][-_OUTER_ORIGINS:]


class Ending(NamedTuple):
    """What goes with the delete of a branch, in the same transaction."""

    is_merged: bool
    guards: dict[str, int]
    changes: dict[str, bytes | None]


def is_untouched(ref: Ref, head: StoredCommit) -> bool:
    return head.line != ref.line or head.depth == 0


async def is_merged(engine: Engine, ref: Ref) -> bool:
    head = await engine.commits.get(ref.head)
    return head.depth == 0 or await _Search(engine, ref, head).holder() is not None


async def ending(attempt: Attempt, ref: Ref, force: bool) -> Ending:
    try:
        return await _ending(attempt, ref, force)
    except Lost:
        if not force:
            raise
    # It counts as unheld. Its depth is unknown, so it vouches only for merges at a known one.
    record_key = records.MERGED + ref.line
    (record,) = await attempt.engine.refs.get(record_key)
    holders = batch.joined(ref.merged, batch.stored_holders(record))
    changes = {
        record_key: None,
        records.UNHELD + ref.line: encode(await attempt.engine.now()),
        records.DROPPED + ref.line: encode(Ended(_ANY_DEPTH, holders)),
    }
    return Ending(False, {record_key: record.revision if record else 0}, changes)


async def _ending(attempt: Attempt, ref: Ref, force: bool) -> Ending:
    engine, record_key = attempt.engine, records.MERGED + ref.line
    head = await engine.commits.get(ref.head)
    changes: dict[str, bytes | None] = {record_key: None}
    if head.depth == 0:
        return Ending(True, {}, changes)
    origin = _origin(head)
    # Within one epoch, the record of the origin's end cannot have left for the archive, so a guard sees it.
    if not (ref.shared or attempt.is_retry) and engine.merged.get((ref.line, ref.head)) == attempt.fence:
        return Ending(True, {records.DROPPED + origin: 0}, changes)
    search = _Search(engine, ref, head)
    holder = await (search.recorded_holder() if force else search.holder())
    guards = holder.guard() if holder else {}
    if holder is None:
        changes[records.UNHELD + ref.line] = encode(await engine.now())
    if head.line == ref.line:
        own = search.lines[ref.line]
        guards[record_key] = own.record_revision  # A merge that landed meanwhile would lose its merge record.
        if ref.shared or holder is None or holder.line != origin or len(own.holders) > 1:
            changes[records.DROPPED + ref.line] = encode(Ended(head.depth, own.holders))
    return Ending(holder is not None, guards, changes)


def late_ending(holders: Holders) -> Ended:
    """For a line that ended with no record, and has gained these holders since. Its origin holds all of it too."""
    return Ended(0, {batch.UNKNOWN: (_ANY_DEPTH, 0), **holders})


@dataclass
class _Line:
    line: str
    ref: Ref | None
    """None if the branch was deleted."""
    revision: int
    holders: Holders
    record_revision: int

    def guard(self) -> dict[str, int]:
        """That the branch is still there. A trunk's ref changes all the time, but its delete always leaves a record."""
        if self.ref and self.ref.shared:
            return {records.DROPPED + self.line: 0}
        return {records.REF + name_of(self.line): self.revision}


class _Step(NamedTuple):
    """The head is in the history of this line, from this depth on, or else from some depth."""

    line: str
    depth: int | None
    is_guess: bool = False
    """Format 1 did not record holders, so a path through an origin counts only if the holder has the content."""


@dataclass
class _Search:
    engine: Engine
    ref: Ref
    head: StoredCommit
    lines: dict[str, _Line] = field(default_factory=dict)
    steps: list[_Step] = field(default_factory=list)

    async def holder(self) -> _Line | None:
        if holder := await self.recorded_holder():
            return holder
        if all(
            not step.is_guess and step.line in self.lines and self.lines[step.line].ref for step in self.steps
        ):
            return None
        depths = [(step.line, step.depth) for step in self.steps if step.depth and not step.is_guess]
        for other in (await holdings(self.engine)).branches(depths):
            if await self._counts(other, _Step(other.line, None)):
                await self._read(other.line)
                if self.lines[other.line].ref:
                    return self.lines[other.line]
        return None

    async def recorded_holder(self) -> _Line | None:
        await self._read(self.head.line, _origin(self.head))
        steps = self.steps = [_Step(self.head.line, self.head.depth)]
        for step in steps:
            if step.line not in self.lines:
                if len(self.lines) >= _MAX_LINES_READ:
                    break
                await self._read(step.line)
            line = self.lines[step.line]
            if line.ref and await self._counts(line.ref, step):
                return line
            steps += [onward for onward in await self._onward(line, step) if onward not in steps]
        return None

    async def _counts(self, other: Ref, step: _Step) -> bool:
        if self.ref.line in (other.line, *other.origins):
            return False
        commits = self.engine.commits
        if await descent.comes_from(self.engine, other.head, self.ref.line):  # It was made from a commit id.
            return False
        if not step.is_guess:
            return True
        beyond = await (await commits.version(self.ref.head)).beyond(await commits.version(other.head))
        return bool((beyond.theirs[beyond.ours & LIVE != 0] & SEEN).all())

    async def _onward(self, line: _Line, step: _Step) -> list[_Step]:
        holders, depth = line.holders, step.depth
        guess = [_Step(_origin(self.head), None, True)] if step.line == self.head.line else []
        if line.ref is None:
            (stored,) = await self.engine.read_settled([records.DROPPED + step.line])
            ended = decode(stored, type=Ended | int) if stored else None
            if isinstance(ended, Ended):
                holders, depth = batch.joined(ended.holders, holders), depth or ended.depth
            else:
                holders = batch.joined(self.head.depth if ended is None else ended, holders)
        steps = []
        for holder, (reached, at, *_) in holders.items():
            if depth and reached >= depth:
                steps += guess if holder == batch.UNKNOWN else [_Step(holder, at, step.is_guess)]
        return [each for each in steps if each.line]

    async def _read(self, line: str, *likely: str) -> None:
        """A ref and its merge record are read at one instant, since parking moves the merge record into the ref."""
        lines = [each for each in (line, *likely) if each]
        names = list(dict.fromkeys(map(name_of, lines)))
        _, entries, found, _ = await directory.read(
            self.engine, names, [records.MERGED + each for each in lines]
        )
        for each, record in zip(lines, found, strict=True):
            entry = entries[name_of(each)]
            ref = living if (living := ref_in(entry)) and living.line == each else None
            holders = batch.joined(ref.merged if ref else {}, batch.stored_holders(record))
            revisions = entry.revision if entry else 0, record.revision if record else 0
            self.lines[each] = _Line(each, ref, revisions[0], holders, revisions[1])


def _origin(commit: StoredCommit) -> str:
    """The line from which the commit's own forked, or nothing."""
    return max(commit.forks, key=commit.forks.__getitem__, default="")


# ------------------------------------------------------------------------------------------------------------
# Which branches hold a commit, by a plain walk back from every head. `merged` asks where its records give out.
#
# A fork leaves no record, so only this finds the forks of a line that was deleted. The walk is bounded, and what lies
# beyond it counts as not held.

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
        parents = () if descent.is_subset(commit) else commit.parents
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
