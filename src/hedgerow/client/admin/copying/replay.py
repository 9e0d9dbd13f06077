"""Repeating the source's commits in the target: each write as writes, and each merge, revert and subset as one.

A source's commit then has an *image* there, whose cells have the same pasts. A commit that lies before a twin has
none, so the twin stands in for it. The cells in which those two differ are left to the merge that joins them.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from hashlib import sha256
from typing import Literal

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api.outcomes import Commit
from hedgerow.client.admin.copying.cells import (
    ALL,
    IS_ADDED,
    IS_DETACHED,
    IS_ROW,
    PLACE,
    Among,
    Stage,
    ids_of,
    joined,
    labels,
    places,
)
from hedgerow.client.admin.copying.ids import held, without
from hedgerow.client.admin.copying.later_work import standing_values
from hedgerow.client.admin.copying.route import Route, reverted_by
from hedgerow.client.admin.copying.scratch import Scratch
from hedgerow.client.admin.copying.undoing import Undone
from hedgerow.client.admin.copying.writing import Line, Writer
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store
from hedgerow.errors import Conflict

_HIDDEN_ASKED = 16


def entangled(route: Route, target: Store) -> pa.Array:
    """The ids of which the net difference does not tell all. Of those that neither pin has, only the target's own."""
    taken = joined(route.taken.values())
    own = {
        each.id for each in route.writes
    }  # A merge may have brought a twin's work, which no write here shows.
    reverts = (each for each in route.writes if reverted_by(each) and reverted_by(each) not in own)
    unseen = joined(Undone.by(each, route.stage(each)).hidden_cells() for each in reverts)
    if not (len(taken) or len(unseen) or route.joins_twins()):
        return pa.array([], pa.string())
    counts = pc.value_counts(changes := labels(taken, "change"))
    once = counts.field("values").filter(pc.equal(counts.field("counts"), 1))
    net = joined(route.overall.cells(~IS_ADDED))
    is_told = pc.and_(pc.is_in(changes, once), pc.is_in(changes, labels(net, "change")))
    undone = [cells for commit, cells in route.taken.items() if commit.id in route.reverts]
    merged_in = net.filter(pc.invert(pc.is_in(labels(net, "change"), changes)))
    withdrawn = taken.filter(IS_ROW)["id"].unique()
    hidden = route.given_way.filter(~IS_ROW & pc.field("id").isin(withdrawn))
    ids = joined([taken.filter(pc.invert(is_told)), hidden, merged_in, unseen, *undone])["id"].unique()
    withdrawn = withdrawn.filter(pc.is_in(withdrawn, ids))
    for snapshot in _holders(route, target) if len(withdrawn) else ():
        if not len(withdrawn := without(withdrawn, held(snapshot, withdrawn))):
            break
    return without(ids, withdrawn).sort()


def _holders(route: Route, target: Store) -> Iterator[Snapshot]:
    """The pin, the twin and the target's own refs."""
    yield from map(route.source.snapshot, (route.pin, route.start))
    yield from map(
        target.snapshot, {each.head for each in target.refs() if not each.name.startswith("copy/")}
    )


@dataclass(frozen=True)
class _Image:
    commit: str | None
    """None for an empty branch that was not needed yet."""
    work: int = 0
    """A bit for each twin and each repeated commit that it has."""
    bases: frozenset[str] = frozenset()
    """The commits for which a twin stands in, and that have not been merged with it yet."""
    twins: frozenset[str] = frozenset()


@dataclass
class Replay:
    writer: Writer
    scratch: Scratch
    route: Route
    among: pa.Array | None
    """The only ids whose writes are repeated, though all are told of hidden values that were detached."""
    _images: dict[str, _Image] = field(default_factory=dict)
    _lines: dict[str, Line] = field(default_factory=dict)
    """By the commit at which each ends so far."""
    _made: dict[str, list[str]] = field(default_factory=dict)
    """The target's commits for each write or merge that was repeated in full."""
    _bits: dict[str, int] = field(default_factory=dict)
    _moved: dict[str, pc.Expression] = field(default_factory=dict)

    def run(self) -> str:
        """The pin's image."""
        ids = None if self.among is None else self.among.to_pylist()
        plan = sorted(self.route.twins.items()), self.route.start, ids, self.writer.is_sparse
        self._plan = sha256(repr(plan).encode()).hexdigest()
        idle = set() if self.among is None else self.route.apart_from(self.among)
        for number, commit in enumerate(self.route.commits):
            parents = [self._image(each) for each in commit.parents]
            if not parents:
                self._images[commit.id] = _Image(None)
            elif commit.is_subset:
                self._images[commit.id] = self._narrow(commit, *parents)
            elif commit.id in idle:
                self._images[commit.id] = parents[0]
            elif len(parents) == 1:
                self._images[commit.id] = self._write(number, commit, *parents)
            else:
                self._images[commit.id] = self._merge(number, commit, *parents)
        return self._image(self.route.pin).commit or self.route.twin

    def _image(self, commit: str) -> _Image:
        if commit in self._images:
            return self._images[commit]
        if commit in self.route.twins:
            return _Image(self.route.twins[commit], self._bit(commit), twins=frozenset([commit]))
        image = self._image(self.route.covered[commit])
        stand_in, work = image.commit, image.work
        if stand_in and len(spared := self._spared(commit)):
            kept = without(ids_of(self.scratch.target.snapshot(stand_in)), spared)
            stand_in, work = (
                self.scratch.subset(stand_in, kept, f"{commit} in {self._plan}"),
                self._bit(commit),
            )
        self._images[commit] = _Image(stand_in, work, frozenset([commit]))
        return self._images[commit]

    def _spared(self, base: str) -> pa.Array:
        """The rows that a stand-in leaves out: the pin has neither seen the twin's work on them, nor corrected them."""
        if len(ids := self.route.unseen(base)):
            return ids.filter(pc.invert(pc.is_in(ids, joined(self.route.taken.values())["id"].unique())))
        return ids

    def _bit(self, commit: str) -> int:
        return self._bits.setdefault(commit, 1 << len(self._bits))

    def _narrow(self, commit: Commit, parent: _Image) -> _Image:
        if not parent.commit:
            return parent
        subset = self.scratch.subset(parent.commit, self._ids(commit), self._tag(commit))
        # It lacks a part of its parent's work, so no merge of that may be passed over.
        return replace(parent, commit=subset, work=self._bit(commit.id))

    def _ids(self, commit: Commit) -> pa.Array:
        own, later = ids_of(self.route.source.snapshot(commit.id)), self.route.passing[commit.id]
        return own if later is None else own.filter(pc.is_in(own, later))

    def _write(self, number: int, commit: Commit, parent: _Image) -> _Image:
        stage, reverted = self._stage(commit, 0, parent.bases), reverted_by(commit)
        hidden = self.route.taken.get(commit, joined([])).filter(IS_DETACHED & stage.which)
        if self.among is not None and not (len(hidden) or reverted or any(stage.cells())):
            return parent
        line, undoes = self._line(commit, parent), commit.id in self.route.reverts
        if reverted in self._made and line.revert(number, commit.id, self._made[reverted]):
            pass
        elif (reverted or undoes) and parent.commit:
            undone = Undone.by(commit, stage)
            opposites = undone.opposites(self.writer, self.scratch, parent.commit, self._tag(commit))
            line.write(number, stage, hidden.filter(~undone.places()), undoes, opposites=opposites)
        else:
            line.write(number, stage, hidden, undoes)
        return self._finish(number, commit, line, parent)

    def _merge(self, number: int, commit: Commit, into: _Image, source: _Image) -> _Image:
        twins, bases = into.twins | source.twins, into.bases | source.bases
        left = frozenset(each for each in bases if not self.route.has_met(each, twins))
        both = _Image(into.commit, into.work | source.work, left, twins)
        stages = [self._stage(commit, parent, left) for parent in (0, 1)]
        if bases == left:
            # A twin's writes are older than every removal that is repeated, though they may have been settled as later.
            ids = joined(self.route.taken.values() if into.twins != source.twins else ())["id"].unique()
            stages = [
                replace(each, which=each.which & pc.field("id").isin(ids)) for each in stages if len(ids)
            ]
        stages = [each for each in stages if any(each.cells())]
        if not source.commit or (both.work == into.work and self.among is not None and not stages):
            return both
        line = self._line(commit, into)
        line.merge(number, commit.id, source.commit, lambda conflict: self._preferred(commit, conflict))
        for part, stage in enumerate(stages, 1):
            line.write(number, stage, part=part)
        return self._finish(number, commit, line, both)

    def _preferred(self, merge: Commit, conflict: Conflict) -> Literal["into", "source"]:
        """No commit records it, but a merge that prefers its target changes no cell in conflict."""
        source, ids = self.route.source, self.route.passing[merge.id]
        cells = conflict.cells.filter(pc.field("id").is_valid() if ids is None else pc.field("id").isin(ids))
        if any(self.route.stage(merge).cells(PLACE.isin(labels(cells)))):
            return "source"
        for place in places(cells.filter(~IS_ROW)[:_HIDDEN_ASKED]):
            if standing_values(source, merge.id, place) != standing_values(source, merge.parents[0], place):
                return "source"
        return "into"

    def _stage(self, commit: Commit, parent: int, bases: frozenset[str]) -> Stage:
        stage, which = self.route.stage(commit, parent), ALL
        for base in bases:
            which &= ~self._moved_since(base)
        return replace(stage, among=stage.among + self._among, which=which)

    @cached_property
    def _among(self) -> tuple[Among, ...]:
        return () if self.among is None else (Among(self.among),)

    def _moved_since(self, base: str) -> pc.Expression:
        """The cells that the twin which stands in for a commit has otherwise, and the keys of such rows."""
        if base not in self._moved:
            cells = joined(replace(self.route.since(base), among=self._among).cells())
            moved = cells.filter(IS_ROW)["id"].combine_chunks()
            rows = pa.concat_arrays([moved, self._spared(base), self.route.left_out(self.among)])
            self._moved[base] = pc.field("id").isin(rows) | PLACE.isin(labels(cells))
        return self._moved[base]

    def _line(self, commit: Commit, parent: _Image) -> Line:
        line = self._lines.pop(parent.commit or "", None)
        return line or Line(self.writer, self.scratch.branch(parent.commit, self._tag(commit)))

    def _tag(self, commit: Commit) -> str:
        return f"{commit.id} in {self._plan}"

    def _finish(self, number: int, commit: Commit, line: Line, parent: _Image) -> _Image:
        made, head = line.finish(number)
        self._lines[head] = line
        if not parent.bases:
            self._made[commit.id] = made
        return replace(parent, commit=head, work=parent.work | self._bit(commit.id))
