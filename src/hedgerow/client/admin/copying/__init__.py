"""Copying a pin to another store, as a client of both.

`route` finds earlier copies to build on, `replay` repeats the commits since, and `writing` grows a branch. This module
decides which commit may be pinned: one that has the pin's content, and has lost none of its corrections or removals.
"""

import warnings
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from hashlib import sha256
from typing import Literal, NoReturn

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api import limits
from hedgerow.api.outcomes import RefInfo
from hedgerow.client.admin.copying import left_behind
from hedgerow.client.admin.copying.cells import ALL, IS_ADDED, IS_REMOVED, IS_ROW, Stage, joined, own_cells
from hedgerow.client.admin.copying.ids import known
from hedgerow.client.admin.copying.later_work import require_no_later_work
from hedgerow.client.admin.copying.old_payloads import KeptBack
from hedgerow.client.admin.copying.replay import Replay, entangled
from hedgerow.client.admin.copying.route import Route, find_route, note
from hedgerow.client.admin.copying.scratch import Scratch
from hedgerow.client.admin.copying.subsets import Side, sides_of
from hedgerow.client.admin.copying.writing import Line, Writer
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Branch, Store
from hedgerow.errors import AlreadyExists, Conflict, HedgerowError, InvalidInput, NotFound
from hedgerow.service import messages
from hedgerow.util.threads import Pool

_DIFFERS = "it has values or columns there that the pin lacks"


def copy(source: Store, pin: str, target: Store, name: str, progress: Callable[[int], object]) -> Snapshot:
    limits.check_new_ref_name(name)
    ours, theirs = _pins(source), _pins(target)
    if pin not in ours:
        raise NotFound(f"there is no pin {pin!r}; only a pin can be copied")
    snapshot = source.snapshot(pin)
    if target.session.call(messages.GetRef(name)):
        if name in theirs and _match(snapshot, existing := target.snapshot(name)):
            _warn(name, target, theirs[name].message)
            return existing
        raise AlreadyExists(f"the other store already has a {name!r}, which is not a copy of this pin")

    route = find_route(source, snapshot, ours.values(), theirs.values())
    sides = list(sides_of(route, target)) if route else []
    if route:
        require_no_later_work(route, None, target)
    for side in sides:
        require_no_later_work(side.route, side.corrected, target)
    scratch = Scratch(target, name, snapshot.id)
    job = _Job(Writer(source, pin, snapshot, progress, route), scratch)
    copied = job.on_twins(route, sides) if route else job.whole()
    progress(snapshot.count())
    if route:
        left = list(left_behind.along(route, target, copied.id))
    else:
        left = list(left_behind.beside_others(source, snapshot.id, ours.values(), theirs.values()))
    message = note(source, ours[pin], ours.values(), route, left)
    copied = target.pin(copied.id, name, message=message)
    scratch.tidy()
    _warn(name, target, message)
    return copied


def _warn(name: str, target: Store, message: str) -> None:
    """The warning points at the caller of `Store.copy`."""
    if said := left_behind.said(name, target, message):
        warnings.warn(said, stacklevel=4)


class _Job:
    def __init__(self, writer: Writer, scratch: Scratch) -> None:
        self._writer, self._scratch, self._target = writer, scratch, scratch.target

    def whole(self) -> Snapshot:
        self._writer.write_whole(branch := self._scratch.branch(None, "whole"))
        if copied := self._matching(branch.name):
            return copied
        raise HedgerowError(
            f"{branch.name!r} differs from the pin, so it was not pinned: copy it under another name"
        )

    def on_twins(self, route: Route, sides: list[Side]) -> Snapshot:
        try:
            return self.after_removals(route, self.with_sides(sides, self.along(route)))
        except KeptBack as error:
            self._refuse(route, str(error))

    def along(self, route: Route) -> Snapshot:
        cause = _DIFFERS
        prefer: Literal["source"] | None = "source"
        try:
            carried = self._back(route) if route.is_return else self._onward(route)
        except (Conflict, InvalidInput, NotFound) as error:
            self._scratch.discard()
            if isinstance(error, Conflict) and error.cells["id"].null_count < len(error.cells):
                raise
            # As when the twin keeps a column in its old type. What is new can still come from a whole copy.
            cause, prefer = str(error), None
            branch = self._scratch.branch(self._start(route), f"{route.twin} emptied")
            self._writer.take_away(branch, route)
            carried = branch.name
            if len(ids := entangled(route, self._target)):
                carried, prefer = self._from_the_root(route, ids, carried), "source"
        if carried and (copied := self._matching(carried)):
            return copied
        # A merge keeps its target's order of rows, and brings what its source has superseded or removed.
        ordered = self._at_once(route) or self.whole()
        with suppress(Conflict):
            for candidate in self._reordered(route, carried, ordered.id, prefer) if carried else ():
                if copied := self._matching(candidate):
                    return copied
        if route.takes_away():
            self._refuse(route, cause)
        self._scratch.discard(sparing=ordered.id)
        return ordered

    def _from_the_root(self, route: Route, ids: pa.Array, emptied: str) -> str:
        """Repeats these samples' whole histories on an empty branch, where nothing of the twin is in their way."""
        history = route.from_the_root()
        try:
            require_no_later_work(history, ids, self._target)
        except Conflict:
            self._scratch.discard()
            raise
        try:
            writer = replace(self._writer, route=history, is_sparse=True)
            past = Replay(writer, self._scratch, history, ids).run()
            both = self._join(self.whole().id, past, "into")
            try:
                return self._join(both, emptied, None)
            except Conflict as conflict:  # The pin wins only over what its history has seen give way.
                cells = conflict.cells
                if conflict.total > len(cells) or cells["id"].null_count or len(writer.unexplained(cells)):
                    raise
                return self._join(both, emptied, "into")
        except (Conflict, InvalidInput, NotFound) as error:
            self._refuse(route, str(error))

    def with_sides(self, sides: list[Side], copied: Snapshot) -> Snapshot:
        """Their commits are repeated on the subsets that brought them, and merged in."""
        for side, ids, corrected in sides:
            start = self._scratch.subset(side.twin, ids, f"{side.twin} for its own")
            narrow = replace(side, twins=side.twins | {side.start: start})
            job = _Job(replace(self._writer, route=narrow), self._scratch)
            try:
                past = job._past_on_side(narrow, corrected)
                candidates = job._reordered(narrow, past, copied.id, "source")
                found = next(filter(None, map(self._matching, candidates)), None)
            except (Conflict, InvalidInput, NotFound) as error:
                self._refuse(side, str(error))
            if found is None:
                self._refuse(side, _DIFFERS)
            copied = found
        return copied

    def _past_on_side(self, side: Route, corrected: pa.Array) -> str:
        """The twin may keep a column in an old type. The copy has all columns already, so this needs none declared."""
        writer = replace(self._writer, is_sparse=True)
        try:
            return Replay(writer, self._scratch, side, corrected).run()
        except InvalidInput:  # A corrected row has a value of the new type.
            require_no_later_work(history := side.from_the_root(), corrected, self._target)
            return Replay(replace(writer, route=history), self._scratch, history, corrected).run()

    def _refuse(self, route: Route, cause: str) -> NoReturn:
        self._scratch.discard()
        raise HedgerowError(
            f"the pin's corrections and removals cannot be made on the earlier copy, {route.twin}, since "
            f"{cause}. Nothing was copied. Make them in that store. To read the pin, copy it to a new store"
        )

    def after_removals(self, route: Route, copied: Snapshot) -> Snapshot:
        """A branch refuses what was removed before a subset among its first parents. An empty one will do."""
        if not len(ids := route.forgotten()):
            return copied
        branch = self._scratch.branch(route.twin, f"{route.twin} without the forgotten")
        self._writer.step(branch, self._writer.snapshot, 0).remove(pa.chunked_array([ids]))
        empty = self._scratch.subset(branch.name, ids[:0])
        with suppress(Conflict):
            return self._matching(self._join(empty, copied.id, "source")) or copied
        return copied

    def _back(self, route: Route) -> str:
        """Work that goes back to where the data came from is repeated commit by commit."""
        return Replay(self._writer, self._scratch, route, None).run()

    def _onward(self, route: Route) -> str:
        """The other way, a trunk may have had countless commits. Its net difference tells all about most samples."""
        ids = entangled(route, self._target)
        try:
            return self._net_and_past(route, ids)
        except Conflict as error:
            if not self._is_meant(error):
                raise
        # A branch of a subset restores no row whose keys were left out, and the copy makes subsets of its own.
        self._scratch.discard()
        added = joined(route.overall.cells(IS_ROW & IS_ADDED))["id"].combine_chunks()
        restored = known(self._target.snapshot(route.twin), added)
        twins = {each: self._merged(route.twins[each]) for each in sorted(route.built_on)}
        ids = pa.concat_arrays([ids, restored]).unique().sort()
        return self._net_and_past(replace(route, twins=route.twins | twins), ids, restores=True)

    def _is_meant(self, conflict: Conflict) -> bool:
        """Whether the source has seen something give way in the place of each cell."""
        return not (conflict.cells["id"].null_count or len(self._writer.unexplained(conflict.cells)))

    def _net_and_past(self, route: Route, ids: pa.Array, restores: bool = False) -> str:
        if not (len(ids) or route.detaches_hidden() or route.joins_twins()):
            return self._net(route, ids, ALL, restores)
        past = Replay(self._writer, self._scratch, route, ids).run()
        # The values come last. Those that the past has brought are then not written again, as later work.
        written = ~(IS_ROW | IS_REMOVED)
        both = self._target.branch(self._join(self._net(route, ids, ~written, restores), past, "source"))
        Line(self._writer, both).write(0, replace(route.overall, which=written))
        return both.name

    def _net(self, route: Route, spared: pa.Array, which: pc.Expression = ALL, restores: bool = False) -> str:
        """The net difference, but for the removals of these ids."""
        purpose = f"{route.twin} net of {sha256(repr((spared.to_pylist(), str(which))).encode()).hexdigest()}"
        net = replace(route.overall, which=which & ~(IS_REMOVED & pc.field("id").isin(spared)))

        def write(branch: Branch) -> str:
            (line := Line(self._writer, branch)).write_net(route, net)
            if not len(spared):
                line.detach_returned(1)
            return branch.name

        try:
            return write(self._scratch.branch(start := self._start(route), purpose))
        except Conflict as error:
            if not (route.merged_start() or (restores and self._is_meant(error))):
                raise
        return write(self._scratch.branch(self._merged(start), f"{purpose}, merged"))

    def _merged(self, commit: str) -> str:
        """A branch of a subset refuses what was removed before that. One that has only merged it does not."""
        return self._scratch.head(self._join(self._scratch.branch(None, "empty").name, commit, None))

    def _at_once(self, route: Route) -> Snapshot | None:
        """The net difference, if that has the pin's order of rows."""
        with suppress(Conflict, InvalidInput):
            if route.is_return:
                return self._matching(self._net(route, pa.array([], pa.string())))
        return None

    def _reordered(
        self, route: Route, carried: str, ordered: str, prefer: Literal["source"] | None
    ) -> Iterator[str]:
        yield (both := self._join(ordered, carried, prefer))
        if prefer and (mended := self._mended(route, both, ordered)):
            yield mended
            yield self._join(ordered, mended, prefer)

    def _mended(self, route: Route, carried: str, wanted: str) -> str | None:
        """A repeated merge or revert may settle a cell otherwise. The source's outcome wins over what it has seen."""
        stage = Stage(self._target, self._scratch.head(carried), wanted)
        cells = own_cells(joined(stage.cells(~IS_ADDED)))
        is_unseen = any(len(cells.filter(pc.field("id").isin(route.unseen(each)))) for each in route.bases)
        if is_unseen or len(self._writer.unexplained(cells)):
            return None
        line = Line(self._writer, self._scratch.branch(stage.old, f"{stage.old} mended"))
        line.write(0, stage)
        return line.branch.name

    def _start(self, route: Route) -> str:
        return self._scratch.subset(route.twin, route.kept)

    def _join(self, into: str, source: str, prefer: Literal["into", "source"] | None) -> str:
        into, source = self._scratch.head(into), self._scratch.head(source)
        both = self._scratch.branch(into, f"{into} joined with {source}")
        self._target.merge(source, both.name, prefer)
        return both.name

    def _matching(self, ref: str) -> Snapshot | None:
        copied = self._target.snapshot(ref)
        return copied if _match(self._writer.snapshot, copied) else None


def _pins(store: Store) -> dict[str, RefInfo]:
    return {ref.name: ref for ref in store.refs() if ref.kind == "pin"}


def _match(one: Snapshot, other: Snapshot) -> bool:
    """A digest reads an absent value as null, so the counts are compared too."""
    if (one.count(), one.keys()) != (other.count(), other.keys()):
        return False
    with Pool(2) as pool:
        return len(set(pool.map(Snapshot.digest, (one, other)))) == 1
