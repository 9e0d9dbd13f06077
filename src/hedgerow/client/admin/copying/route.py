"""Finding twins: ancestors of the pin that were copied before, either way. The copy repeats what was done since."""

import re
from collections.abc import Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain, compress, takewhile

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api import limits
from hedgerow.api.outcomes import Commit, RefInfo
from hedgerow.client.admin.copying.cells import (
    IS_ADDED,
    IS_CHANGED,
    IS_DETACHED,
    IS_REMOVED,
    IS_ROW,
    Among,
    Stage,
    ids_of,
    joined,
    labels,
    own_cells,
    places,
    within,
)
from hedgerow.client.admin.copying.ids import held, known, removed, without
from hedgerow.client.reading.streams import prefetch
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store
from hedgerow.errors import HedgerowError, NotFound
from hedgerow.service.questions import MAX_COMMITS_ASKED, MadeRemoval, OnlyAdd

COPIED = "Copied from the pin"
"""How the messages of a copy's writes begin."""
LEFT_BEHIND = re.compile(r"^Left behind by the copy: (.+)$", re.M)
_KEPT_MESSAGE_CHARACTERS = 800
_LAST_STORES_NOTED = 3
_COPY_OF = re.compile(rf"Copy of commit ({limits.COMMIT_ID.pattern})\Z")
_COMES_FROM = re.compile(rf"^Copy of commit ({limits.COMMIT_ID.pattern})$", re.M)
"""A copy of a copy has such a line for each store on its way."""
_REVERT = re.compile(rf"Revert ({limits.COMMIT_ID.pattern})")
_LACKS = re.compile(rf"^Lacks the corrections since commit ({limits.COMMIT_ID.pattern})$", re.M)


@dataclass(frozen=True)
class Route:
    source: Store
    pin: str
    start: str
    """The twin that the net difference is taken from."""
    twins: dict[str, str]
    """For each, the commit in the target that has its content."""
    commits: list[Commit]
    """Those of the pin's history that no twin has, oldest first."""
    covered: dict[str, str]
    """For each of their parents that lies before a twin, that twin."""
    is_return: bool
    """Whether the work goes back to where the data came from."""
    whole: str = ""
    """If `start` is no ancestor of the pin, but a subset of one: that ancestor."""
    is_from_the_root: bool = False

    @property
    def twin(self) -> str:
        return self.twins[self.start]

    @cached_property
    def built_on(self) -> set[str]:
        """The twins at which the commits begin."""
        parents = {parent for commit in self.commits for parent in commit.parents}
        return {self.start} | parents.intersection(self.twins).difference(each.id for each in self.commits)

    @cached_property
    def copied(self) -> set[str]:
        """Those twins, and the commits of which they are subsets."""
        subsets = (takewhile(lambda each: each.is_subset, self.source.log(twin)) for twin in self.built_on)
        return self.built_on | {each.parents[0] for each in chain.from_iterable(subsets)}

    def from_the_root(self) -> "Route":
        """The pin's whole history, which needs no twin to stand in for anything."""
        commits = list(self.source.log(self.pin, merged=True))
        return replace(self, commits=commits[::-1], covered={}, whole="", is_from_the_root=True)

    @cached_property
    def passing(self) -> dict[str, pa.Array | None]:
        """For each commit, the ids that pass every subset on some way from it to the pin. None is all."""
        passing: dict[str, pa.Array | None] = {self.pin: None}
        for commit in reversed(self.commits):
            ids = passing[commit.id]
            if commit.is_subset:
                own = ids_of(self.source.snapshot(commit.id)).cast(pa.string())
                ids = own if ids is None else own.filter(pc.is_in(own, ids))
            for parent in commit.parents:
                other = passing.setdefault(parent, ids)
                if other is not ids:
                    is_all = other is None or ids is None
                    passing[parent] = None if is_all else pa.concat_arrays([other, ids]).unique()
        if self.whole:
            passing[self.start] = passing[self.whole]
        return passing

    @property
    def kept(self) -> pa.Array | None:
        """If the pin comes from a subset, the ids that it has from the twin. One left out and imported again is new."""
        return self.passing[self.start]

    @cached_property
    def overall(self) -> Stage:
        """The net difference, from the twin's rows that are `kept`."""
        if self.kept is None:
            return Stage(self.source, self.start, self.pin)
        before, after = (ids_of(self.source.snapshot(each)) for each in (self.start, self.pin))
        added = after.filter(pc.invert(pc.is_in(after, before))).cast(pa.string())
        return Stage(self.source, self.start, self.pin, (Among(pa.concat_arrays([self.kept, added])),))

    def stage(self, commit: Commit, parent: int = 0) -> Stage:
        return Stage(self.source, commit.parents[parent], commit.id, self._among[commit.id])

    @cached_property
    def _among(self) -> dict[str, tuple[Among, ...]]:
        """`passing`, in which many commits share one array."""
        shared = {id(ids): () if ids is None else (Among(ids),) for ids in self.passing.values()}
        return {commit: shared[id(ids)] for commit, ids in self.passing.items()}

    @cached_property
    def writes(self) -> list[Commit]:
        return [each for each in self.commits if len(each.parents) == 1 and not each.is_subset]

    @cached_property
    def new_writes(self) -> set[str]:
        """Those since the twins, but for reverts. Their rows were written anew, and not taken from the past."""
        own = () if self.is_from_the_root else self.writes
        return {each.id for each in own if not reverted_by(each)} - self.reverts

    @cached_property
    def adding(self) -> set[str]:
        """The writes that are known to have only added, as most of a trunk's have. They need no diff."""
        ids = [each.id for each in self.writes]
        asked = (OnlyAdd(ids[at : at + MAX_COMMITS_ASKED]) for at in range(0, len(ids), MAX_COMMITS_ASKED))
        return set(compress(ids, chain.from_iterable(prefetch(self.source.session.call, asked))))

    def apart_from(self, ids: pa.Array) -> set[str]:
        """Writes that only added, and nothing for these samples. None, if their diffs are cheaper than the asking."""
        if len(ids) >= len(self.adding):
            return set()
        asked = [(self.pin, id) for id in ids.to_pylist()]
        for commit, cells in self.taken.items():
            own = cells.filter(pc.field("id").isin(ids))["id"].unique().to_pylist()
            asked += [(commit.parents[0], id) for id in own]
        if len(asked) >= len(self.adding):
            return set()
        return self.adding.difference(*prefetch(self._writers, asked))

    def _writers(self, sample: tuple[str, str]) -> set[str]:
        with suppress(NotFound):
            return {each.commit.id for each in self.source.history(*sample)}
        return set()

    @cached_property
    def taken(self) -> dict[Commit, pa.Table]:
        """What each write removed or replaced, if anything. Values that were detached while hidden are `detached`."""
        writes = [each for each in self.writes if each.id not in self.adding]
        _ = self._among  # The threads share it.
        found = zip(writes, prefetch(self._taken_by, writes), strict=True)
        return {commit: cells for commit, cells in found if len(cells)}

    def _taken_by(self, commit: Commit) -> pa.Table:
        stage = Stage(self.source, commit.parents[0], commit.id)
        cells = joined(stage.cells(~IS_ADDED))
        shown = len(cells.filter(pc.field("change") == "removed"))
        if commit.removed > shown and not len(cells.filter(IS_ROW)):
            cells = joined([cells, stage.detached()])
        return within(cells, self._among[commit.id])

    @cached_property
    def reverts(self) -> set[str]:
        """Those that took something away. One of an earlier format, with a message of its own, shows in its cells."""
        commits = list(self.taken)
        return {each.id for each in compress(commits, prefetch(self._is_revert, commits))}

    def _is_revert(self, commit: Commit) -> bool:
        if reverted_by(commit) or commit.reverted is not None or not commit.message:
            return bool(reverted_by(commit))
        changed = self.taken[commit].filter(IS_CHANGED)
        rows = changed.filter(IS_ROW)  # A value may have changed just with its row's payload.
        asked = places((rows if len(rows) else changed)[:1])
        return any(self.source.session.call(MadeRemoval(commit.id, *place)) for place in asked)

    @cached_property
    def bases(self) -> set[str]:
        """The commits for which a twin has to stand in."""
        parents = {parent for commit in self.commits for parent in commit.parents}
        return parents.intersection(self.covered).difference(self.twins)

    def unseen(self, base: str) -> pa.Array:
        """The ids that a base's twin has otherwise, where a subset kept that from the pin."""
        twin = self.covered[base]
        while twin not in self.passing:
            twin = self.covered[twin]
        if (seen := self.passing[twin]) is None:
            return pa.array([], pa.string())
        return joined(self.since(base).cells(~pc.field("id").isin(seen)))["id"].unique()

    def since(self, base: str) -> Stage:
        """From a base to the twin that stands in for it, but for what is `left_out`, which may be most of a trunk."""
        return Stage(self.source, base, self.whole or self.covered[base])

    def left_out(self, ids: pa.Array | None) -> pa.Array:
        """Those of these rows of `whole` that the twin lacks."""
        if not self.whole or ids is None:
            return pa.array([], pa.string())
        whole, subset = map(self.source.snapshot, (self.whole, self.start))
        return without(held(whole, ids), held(subset, ids))

    def forgotten(self) -> pa.Array:
        """The twin's rows that were removed before a subset among the pin's first parents, and so leave no trace."""
        commits, at, wholes = {each.id: each for each in self.commits}, self.pin, list[Snapshot]()
        while (commit := commits.get(at)) and commit.parents:
            at = commit.parents[0]
            if commit.is_subset:
                wholes.append(self.source.snapshot(at))
        found, nearer = [pa.array([], pa.string())], [self.source.snapshot(self.pin)]
        for whole in wholes:
            gone = joined(Stage(self.source, self.whole or self.start, whole.id).cells(IS_ROW & IS_REMOVED))
            ids = removed(whole, gone["id"].combine_chunks())
            for each in nearer:
                ids = without(ids, known(each, ids))
            found.append(without(ids, self.left_out(ids)))
            nearer.append(whole)
        return pa.concat_arrays(found)

    def has_met(self, base: str, twins: Collection[str]) -> bool:
        """Whether one of these twins has a commit that is `covered`."""
        while (base := self.covered.get(base, "")) and base not in twins:
            pass
        return bool(base)

    def merged_start(self) -> bool:
        """Whether the pin has the start only by a merge."""
        commits, at = {each.id: each for each in self.commits}, self.pin
        while (commit := commits.get(at)) and commit.parents:
            at = commit.parents[0]
        return at not in (self.start, self.whole)

    def joins_twins(self) -> bool:
        """Whether the pin has the work of a twin that the start lacks."""
        parents = {parent for commit in self.commits for parent in commit.parents}
        return bool(parents.intersection(self.twins).difference(self.covered, [self.start]))

    def detaches_hidden(self) -> bool:
        return any(len(cells.filter(IS_DETACHED)) for cells in self.taken.values())

    def takes_away(self) -> bool:
        return bool(self.taken) or any(self.overall.cells(~IS_ADDED))

    @cached_property
    def given_way(self) -> pa.Table:
        """Rows and values that were surely removed or replaced."""
        return joined(map(own_cells, self.taken.values()))

    @cached_property
    def places_given_way(self) -> Among:
        return Among(labels(self.given_way))


def reverted_by(commit: Commit) -> str:
    """The commit that it reverted, if any. Earlier formats show that only in the default message."""
    if commit.reverted is not None:
        return commit.reverted
    return found[1] if len(commit.parents) == 1 and (found := _REVERT.fullmatch(commit.message)) else ""


def find_route(
    source: Store, snapshot: Snapshot, ours: Collection[RefInfo], theirs: Collection[RefInfo]
) -> Route | None:
    """Raises if the pin's work came here through a store that had no twin, and so has lost what the target needs."""
    own = {pin.head: pin.head for pin in theirs}
    direct = {original: head for head, original in _noted(theirs, _COPY_OF)}
    there, near = _copies(theirs) | own, direct | own
    lacking = {head: there[original] for head, original in _noted(ours, _LACKS) if original in there}
    if lost := _route(source, snapshot, lacking):
        raise HedgerowError(
            f"the pin came here without its corrections and removals since the other store's commit {lost.twin}, "
            "so a merge would ignore them. Copy it directly, or by way of a store that got that commit's pin first"
        )
    sent = already_sent(ours, theirs)
    origins = (each for each in _noted(ours, _COMES_FROM) if each[0] not in sent)
    received = {head: there[original] for head, original in origins if original in there}
    received |= {head: near[original] for head, original in _noted(ours, _COPY_OF) if original in near}
    returning = {head for head, original in _noted(ours, _COMES_FROM) if original in own}
    both_ways = (next(source.log(head, limit=1)) for head in returning.intersection(sent))
    returning -= {each.id for each in both_ways if not each.message.startswith(COPIED)}
    return _route(source, snapshot, received | sent, returning) or _from_a_subset(source, snapshot, sent)


def already_sent(ours: Collection[RefInfo], theirs: Collection[RefInfo]) -> dict[str, str]:
    """The commit of each of our pins that they have a copy of, and that copy's."""
    heads = {pin.head for pin in ours}
    return {original: head for original, head in _copies(theirs).items() if original in heads}


def _copies(pins: Collection[RefInfo]) -> dict[str, str]:
    return {original: head for line in (_COMES_FROM, _COPY_OF) for head, original in _noted(pins, line)}


def note(source: Store, pin: RefInfo, ours: Collection[RefInfo], route: Route | None, left: list[str]) -> str:
    """The copy's message, from which later copies learn its origin. What was `left` behind stays so in a relay."""
    snapshot = source.snapshot(pin.head)
    left = left or (LEFT_BEHIND.findall(pin.message) if route and route.commits else [])
    lines = [f"Left behind by the copy: {each}" for each in left]
    for line in () if route else (_COMES_FROM, _LACKS):
        noted = _noted(ours, line)
        if (lost := _route(source, snapshot, dict(noted))) and (line is _LACKS or lost.takes_away()):
            since = [original for head, original in noted if head == lost.start]
            lines += [f"Lacks the corrections since commit {each}" for each in _ends(since)]
            break
    lines += [f"Copy of commit {each}" for each in _ends([*_COMES_FROM.findall(pin.message), pin.head])]
    text = _COMES_FROM.sub("", _LACKS.sub("", LEFT_BEHIND.sub("", pin.message))).strip()
    whole = "\n".join([text[:_KEPT_MESSAGE_CHARACTERS], *lines]).lstrip()
    return whole.encode()[-limits.MAX_MESSAGE_BYTES :].decode(errors="ignore")


def _ends(commits: list[str]) -> list[str]:
    """The first and the last few, since a message's length is limited."""
    return commits[:1] + commits[1:][-_LAST_STORES_NOTED:]


def _route(
    source: Store, snapshot: Snapshot, twins: dict[str, str], returning: Collection[str] = ()
) -> Route | None:
    if not twins:
        return None
    by_age = sorted((next(source.log(head, limit=1)) for head in twins), key=lambda commit: commit.time)
    oldest = by_age[0]
    commits, covered, met = list[Commit](), dict[str, str](), list[str]()
    for commit in _until_covered(source, snapshot.id, twins, oldest, covered):
        if commit.id in twins:
            met.append(commit.id)
        elif not met and commit.time < oldest.time:
            return None
        else:
            commits.append(commit)
    if not met:
        return None
    first = list(takewhile(lambda each: each.id in returning, by_age))
    is_return = any(each.id in met for each in first) or _has_any(source, snapshot.id, first)
    route = Route(source, snapshot.id, met[0], twins, commits[::-1], covered, is_return)

    def rows(twin: str) -> tuple[int, int]:
        own, ids = source.snapshot(twin), route.passing[twin]
        return len(own if ids is None else held(own, ids)), len(own)

    # The latest may be a subset that came back. From that, all other rows would be sent again, as new work.
    return replace(route, start=max(met, key=rows)) if len(met) > 1 else route


def _has_any(source: Store, head: str, by_age: list[Commit]) -> bool:
    """Whether one of these is an ancestor."""
    if not by_age:
        return False
    ids = {each.id for each in by_age}
    since = takewhile(lambda each: each.time >= by_age[0].time, source.log(head, merged=True))
    return any(each.id in ids for each in since)


def _from_a_subset(source: Store, snapshot: Snapshot, sent: dict[str, str]) -> Route | None:
    """The latest subset of an ancestor that shares rows with it stands in for that ancestor. Nested ones come last."""

    def depth(subset: Commit) -> int:
        return len(list(takewhile(lambda each: each.is_subset, source.log(subset.id))))

    for subset in sorted(subsets_among(source, sent), key=depth):
        if route := from_subset(source, snapshot, sent, subset):
            rows = source.snapshot(subset.id)
            if len(rows) if route.kept is None else len(held(rows, route.kept)):
                return route
    return None


def subsets_among(source: Store, twins: Collection[str]) -> list[Commit]:
    """The latest first."""
    subsets = (commit for head in twins if (commit := next(source.log(head, limit=1))).is_subset)
    return sorted(subsets, key=lambda commit: commit.time, reverse=True)


def from_subset(source: Store, snapshot: Snapshot, twins: dict[str, str], subset: Commit) -> Route | None:
    """None, unless it was taken from an ancestor of the snapshot, perhaps by way of other subsets."""
    whole = subset.parents[0]
    while not (route := _route(source, snapshot, {whole: twins[subset.id]})):
        if not (parent := next(source.log(whole, limit=1))).is_subset:
            return None
        whole = parent.parents[0]
    covered = dict.fromkeys([*route.covered, whole], subset.id)
    return replace(route, start=subset.id, twins=twins, covered=covered, whole=whole)


def _until_covered(
    source: Store, head: str, twins: Collection[str], oldest: Commit, covered: dict[str, str]
) -> Iterator[Commit]:
    """The twins, and the commits that lie before none, newest first. It fills `covered`.

    A subset lacks a part of its parent's work, so it covers that only if no older twin could be built on.
    """
    waiting = {head}
    for commit in source.log(head, merged=True):
        if twin := covered.get(commit.id):
            twin = commit.id if commit.id in twins else twin
        elif commit.id in waiting:
            yield commit
            twin = commit.id if commit.id in twins else None
            waiting.update(each for each in commit.parents if not twin and each not in covered)
        waiting.discard(commit.id)
        if twin and not (commit.is_subset and commit.time > oldest.time):
            covered.update(dict.fromkeys(commit.parents, twin))
            waiting.difference_update(commit.parents)
        if not waiting:
            return


def _noted(pins: Collection[RefInfo], line: re.Pattern[str]) -> list[tuple[str, str]]:
    """The head of each pin whose message has this line, and the commit that it names."""
    return [(pin.head, found[1]) for pin in pins for found in line.finditer(pin.message)]
