"""Repeating what a revert did to values, when the commit that it reverted has no image.

A revert changes the value of one payload, be it shown or hidden. No other write can: a detach takes those of all
payloads, and an attach needs the row. So the opposite change is made on a spare branch, and that is reverted.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain, takewhile
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api.column_names import is_key_column, producer_and_key
from hedgerow.api.differences import DIFF_SCHEMA
from hedgerow.api.outcomes import Commit
from hedgerow.client.admin.copying.cells import (
    IS_ADDED,
    IS_REMOVED,
    IS_ROW,
    PLACE,
    Place,
    Stage,
    joined,
    labels,
    own_cells,
    places,
)
from hedgerow.client.admin.copying.ids import known
from hedgerow.client.admin.copying.later_work import has_had_payload, origins, standing_writes
from hedgerow.client.admin.copying.route import reverted_by
from hedgerow.client.admin.copying.scratch import Scratch
from hedgerow.client.admin.copying.writing import Writer
from hedgerow.client.reading.streams import prefetch
from hedgerow.client.store import Store
from hedgerow.errors import NotFound
from hedgerow.values import unify


class _Hidden(NamedTuple):
    """Changes to hidden values, and the source's commits that show their payloads and their new values."""

    cells: pa.Table
    payloads: str
    values: str


@dataclass(frozen=True)
class Undone:
    """The values that a revert changed."""

    shown: pa.Table
    """Those that it took, and that showed until then."""
    hidden: list[_Hidden]
    """Those that only return come first, since their opposites detach the values of other payloads too."""

    @classmethod
    def by(cls, revert: Commit, stage: Stage) -> "Undone":
        detached = PLACE.isin(labels(stage.detached()))

        def values(cells: pa.Table) -> pa.Table:
            """One beside a row came or went with that, unless it was detached."""
            own = own_cells(cells).filter(~IS_ROW)
            return joined([own, _as_removed(cells.filter(~IS_ADDED & detached & ~PLACE.isin(labels(own))))])

        shown, hidden = values(joined(stage.cells())), list[_Hidden]()
        with suppress(NotFound):  # The reverted commit need not be kept.
            if reverted := reverted_by(revert):
                parent = next(stage.source.log(reverted, limit=1)).parents[0]
                back = values(joined(replace(stage, old=reverted, new=parent).cells()))
                hidden += _returned(revert, replace(stage, old=parent, new=reverted), back)
                hidden.append(_Hidden(back.filter(~PLACE.isin(labels(shown))), reverted, parent))
        return cls(_as_removed(shown.filter(~IS_ADDED)), [_fitting(each, stage) for each in hidden])

    def hidden_cells(self) -> pa.Table:
        return joined(each.cells for each in self.hidden)

    def places(self) -> pc.Expression:
        return PLACE.isin(labels(joined([self.shown, self.hidden_cells()])))

    def opposites(self, writer: Writer, scratch: Scratch, start: str, tag: str) -> Iterator[str]:
        """Commits whose reverts do the same on a branch from `start`. A shown value is taken, but not put back."""
        source, target = writer.source, scratch.target

        def opposite(start: str, cells: pa.Table, values: str, purpose: str) -> Iterator[str]:
            spare = scratch.branch(start, f"{tag} undone, {purpose}")
            writer.step(spare, source.snapshot(values), 0).set_values([cells])
            undone = scratch.head(spare.name)
            writer.step(spare, target.snapshot(start), 0).set_values(Stage(target, undone, start).cells())
            yield from list(takewhile(undone.__ne__, (each.id for each in target.log(spare.name))))
            scratch.drop(spare.name)

        def sent(cells: pa.Table, payloads: str) -> pa.Array:
            """A payload that the target never had may have been withdrawn, and must not travel now."""
            ids = known(target.snapshot(start), cells["id"].unique())
            asked = partial(has_had_payload, target, start, source.snapshot(payloads))
            return ids.filter(pa.array(list(prefetch(asked, ids.to_pylist())), pa.bool_()))

        for cells, payloads, values in self.hidden:
            if len(cells) and len(ids := sent(cells, payloads)):
                showing = scratch.branch(start, f"{tag} showing {payloads} for {values}")
                writer.step(showing, source.snapshot(payloads), 0).set_payloads(pa.chunked_array([ids]))
                yield from opposite(
                    scratch.head(showing.name), cells.filter(pc.field("id").isin(ids)), values, showing.name
                )
                scratch.drop(showing.name)
        if len(self.shown):
            yield from opposite(start, self.shown, writer.snapshot.id, "shown")


def _fitting(hidden: _Hidden, revert: Stage) -> _Hidden:
    """No branch can take a value while its key has another type."""
    old, now = (revert.source.snapshot(each).schema for each in (hidden.values, revert.old))
    types = {field.name: field.type for field in now}
    cells = hidden.cells
    for field in old:
        if is_key_column(field.name) and unify(types.get(field.name, field.type), field.type) is None:
            producer, key = producer_and_key(field.name)
            cells = cells.filter(IS_REMOVED | (pc.field("producer") != producer) | (pc.field("key") != key))
    return hidden._replace(cells=cells)


def _returned(revert: Commit, reverted: Stage, shown: pa.Table) -> list[_Hidden]:
    """The values that were hidden already when the reverted commit detached them. Only their histories have them."""
    detached = reverted.detached()
    counts = pc.value_counts(labels(detached))
    several = counts.field("values").filter(pc.greater(counts.field("counts"), 1))
    asked = sorted(set(places(detached.filter(PLACE.isin(several) | ~PLACE.isin(labels(shown))))))
    cells: dict[str, list[dict[str, str | None]]] = {}
    showing = prefetch(partial(_showing, reverted.source, revert.id, reverted.old), asked)
    for place, commits in zip(asked, showing, strict=True):
        for commit in commits:
            cells.setdefault(commit, []).append(dict(zip(DIFF_SCHEMA.names, (*place, "added"), strict=True)))
    return [_Hidden(pa.Table.from_pylist(own, DIFF_SCHEMA), commit, commit) for commit, own in cells.items()]


def _showing(source: Store, revert: str, before: str, place: Place) -> list[str]:
    """A commit that shows each value which stood `before`, and which the revert has put back."""
    returned = {
        repr(each.value) for each in standing_writes(source, revert, place) if each.commit.id == revert
    }
    found = []
    for write in standing_writes(source, before, place):
        if (value := repr(write.value)) in returned:
            # An earlier revert may have put it back while it was hidden.
            same = (each for each in origins(source, write.commit.id, place) if repr(each.value) == value)
            commits = (each.commit.id for each in chain([write], same))
            found += [next((each for each in commits if _shows(source, each, place, value)), "")]
    return sorted(set(filter(None, found)))


def _shows(source: Store, commit: str, place: Place, value: str) -> bool:
    writes = origins(source, commit, place)
    return any(each.state == "current" and repr(each.value) == value for each in writes)


def _as_removed(cells: pa.Table) -> pa.Table:
    return pa.table([*cells.columns[:-1], pa.repeat("removed", len(cells))], schema=cells.schema)
