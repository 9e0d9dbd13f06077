"""Finding the removals and corrections that a copy does not carry, and that a merge in the target could need.

Such a copy is still made, since it reads as the pin does, and most of its merges are right. Its message has a line
for each kind, from which `Store.copy` takes its warning, and the command its exit status.
"""

from collections.abc import Collection, Iterator
from dataclasses import replace
from functools import cache

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api.outcomes import Commit, RefInfo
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
from hedgerow.client.admin.copying.ids import held, known, removed, without
from hedgerow.client.admin.copying.later_work import origins, standing_values
from hedgerow.client.admin.copying.route import LEFT_BEHIND, Route, already_sent, reverted_by
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store
from hedgerow.errors import NotFound

SAID = "the copy .* is pinned and can be read, but it left behind"
"""A pattern for the start of what is `said`."""


def said(name: str, target: Store, message: str) -> str:
    """What to tell of the copy that has this message. Nothing, if it left nothing behind."""
    if not (left := LEFT_BEHIND.findall(message)):
        return ""
    return (
        f"the copy {name!r} in {target.session.target!r} is pinned and can be read, but it left behind "
        f"{', and '.join(left)}. A merge in the other store will not make them, so make them there too"
    )


def along(route: Route, target: Store, copied: str) -> Iterator[str]:
    """For a copy that builds on a twin."""
    lacking = _lacking_removals(route, target.snapshot(copied))
    older = (held(route.source.snapshot(each), lacking) for each in route.copied)
    if len(left_out := pa.concat_arrays(list(older))):
        yield "the removals of samples that a copied subset had left out"
    if len(without(lacking, left_out)):
        yield "the removals of samples that were added and removed since the last copy"
    if place := next(_missed_values(route, target, copied), None):
        yield f"what a revert did to hidden values, such as {place[1]}/{place[2]} of {place[0]!r:.80}"
    if id := _changed_back_apart(route, target):
        yield f"changes that were changed back while subsets went both ways, such as for {id!r:.80}"


def beside_others(
    source: Store, pin: str, ours: Collection[RefInfo], theirs: Collection[RefInfo]
) -> Iterator[str]:
    """For a copy that builds on nothing, and so has no past in common with the pins that were sent before it."""

    @cache
    def history(head: str) -> list[Commit]:
        return list(source.log(head, merged=True))[::-1]

    names = {each.head: each.name for each in ours}
    for other in already_sent(ours, theirs):
        for head, rival in (pin, other), (other, pin):
            shared = set(history(rival))
            own = [each for each in history(head) if each not in shared]
            if len(own) < len(history(head)) and len(cells := _undone(source, head, own, rival)):
                id = cells["id"][0].as_py()
                yield f"the removals and corrections between it and {names[other]!r:.80}, such as for {id!r:.80}"
                return


def _undone(source: Store, head: str, commits: list[Commit], other: str) -> pa.Table:
    """The cells that these last commits of one pin removed or replaced, and in which another has something else."""
    taken = Route(source, head, head, {}, commits, {}, is_return=False).given_way
    if not len(taken):
        return taken
    kept = joined(Stage(source, head, other).cells(~IS_REMOVED))
    return kept.filter(pc.is_in(labels(kept), labels(taken)))


def _lacking_removals(route: Route, copied: Snapshot) -> pa.Array:
    ids = joined(route.taken.values()).filter(IS_ROW & IS_REMOVED)["id"].unique()
    ids = removed(route.source.snapshot(route.pin), ids)
    return without(ids, known(copied, ids))


def _missed_values(route: Route, target: Store, copied: str) -> Iterator[Place]:
    """The hidden values that a revert has changed, and that the copy has otherwise."""
    source = route.source
    for revert in route.writes:
        if not (reverted := reverted_by(revert)):
            continue
        cells = _hidden_throughout(route.stage(revert), reverted)
        cells = cells.filter(pc.field("id").isin(known(target.snapshot(copied), cells["id"].unique())))
        for place in places(cells):
            if not (made := [e for e in origins(source, route.pin, place) if e.commit.id == revert.id]):
                continue
            ours, theirs = standing_values(source, route.pin, place), standing_values(target, copied, place)
            owed = standing_values(target, route.twin, place) | {repr(each.value) for each in made}
            if theirs - ours or (ours & owed) - theirs:
                yield place


def _hidden_throughout(revert: Stage, reverted: str) -> pa.Table:
    """The values of the work that a revert undoes or does again, where its rows show neither before nor after."""
    try:
        while reverted_by(work := next(revert.source.log(reverted, limit=1))):
            reverted = reverted_by(work)
    except NotFound:  # The reverted commit need not be kept.
        return joined([])
    shown = work.parents[1] if len(work.parents) > 1 else work.id
    before, after = (
        joined(replace(revert, old=shown, new=each).cells(IS_ROW & ~IS_ADDED))["id"].combine_chunks()
        for each in (revert.old, revert.new)
    )
    if not len(ids := before.filter(pc.is_in(before, after))):
        return joined([])
    values = ~IS_ROW & pc.field("id").isin(ids)
    brought = joined(replace(revert, old=work.parents[0], new=shown).cells(values))
    return joined([brought, *replace(revert, old=shown, new=revert.new).cells(values)])


def _changed_back_apart(route: Route, target: Store) -> str:
    """A sample that was changed and changed back on a line of commits that starts from a twin which lacks it.

    The merge that brings it from another twin carries only the net difference, which is none.
    """
    if route.whole or not route.bases or len(route.built_on) < 2:
        return ""
    starts: dict[str, set[str]] = {}
    for commit in route.commits:
        starts[commit.id] = set[str]().union(*(starts.get(each, {each}) for each in commit.parents))
    net = PLACE.isin(labels(joined(route.overall.cells(~IS_ADDED))))
    for commit, cells in route.taken.items():
        ids, bases = own_cells(cells).filter(~net)["id"].unique(), starts[commit.id] & route.bases
        older = (held(route.source.snapshot(each), ids) for each in bases)
        ids = pa.concat_arrays([ids[:0], *older]).unique()
        for twin in (route.covered[each] if each in bases else each for each in starts[commit.id]):
            ids = without(ids, known(target.snapshot(route.twins[twin]), ids))
        for twin in sorted(route.built_on):
            if len(had := known(target.snapshot(route.twins[twin]), ids)):
                return str(had[0].as_py())
    return ""
