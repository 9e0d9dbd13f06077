"""A repeated removal is dated at the copy, so a merge cannot see that it takes later work. The copy looks instead."""

from collections.abc import Iterable, Iterator
from datetime import datetime
from functools import cache

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api.column_names import is_key_column, key_column
from hedgerow.api.differences import DIFF_SCHEMA, Origin
from hedgerow.api.outcomes import Commit
from hedgerow.client.admin.copying.cells import Among, Place, joined, places, within
from hedgerow.client.admin.copying.route import Route
from hedgerow.client.admin.copying.writing import STEP, first_made_by
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store
from hedgerow.errors import Conflict, NotFound
from hedgerow.service import messages


def require_no_later_work(route: Route, among: pa.Array | None, target: Store) -> None:
    """Raises if a branch of the target holds what the route removes, and wrote it after that removal."""
    removals = {
        commit: cells for commit, cells in route.taken.items() if commit.removed or commit.id in route.reverts
    }
    if among is not None:
        only = [Among(among)]
        removals = {commit: own for commit, cells in removals.items() if len(own := within(cells, only))}
    if not removals:
        return
    ids = joined(removals.values())["id"].unique()
    copied = max(next(target.log(route.twins[each], limit=1)).time for each in route.built_on)

    @cache
    def written(commit: Commit) -> set[Place]:
        which = (pc.field("change") != "removed") & pc.field("id").isin(ids)
        batches = target.diff(commit.parents[0], commit.id)
        return {place for batch in batches for place in places(pa.table(batch).filter(which))}

    earliest = min(commit.time for commit in removals)
    for branch in target.refs():
        if branch.kind == "pin" or branch.name.startswith("copy/"):
            continue
        commits = (each for each in target.log(branch.head, since=earliest) if each.parents and each.added)
        own = (each for each in commits if not _was_copied(each, copied))
        if not (touched := set[Place]().union(*map(written, own))):
            continue
        for removal, cells in removals.items():
            for place in filter(touched.__contains__, places(cells)):
                if _is_later(route, removal, target, branch.head, place, copied):
                    cell = dict(zip(DIFF_SCHEMA.names, place, strict=False))
                    raise Conflict(
                        f"the pin's work removed or reverted what the other store's {branch.name!r} wrote later, such "
                        f"as for {place[0]!r}. Remove it there too, or copy a pin of that branch here, merge it into "
                        "the work, and pin again",
                        1,
                        pa.Table.from_pylist([cell], DIFF_SCHEMA).drop_columns("change"),
                    )


def _was_copied(commit: Commit, until: datetime) -> bool:
    """Whether an earlier copy made it. Its work is then older than its time."""
    return commit.time <= until and bool(STEP.fullmatch(commit.message))


def _is_later(
    route: Route, removal: Commit, target: Store, head: str, place: Place, copied: datetime
) -> bool:
    writes = (each for each in standing_writes(target, head, place) if each.commit.time > removal.time)
    own = (each for each in writes if not _was_copied(each.commit, copied))
    later = [each for each in own if not _was_no_news(route, removal, each.commit, place)]
    if not (later and _removes(route, removal, place)):
        return False
    steps = (STEP.fullmatch(each.commit.message) for each in origins(target, head, place))
    if any(step and step["removal"] == first_made_by(removal) for step in steps):
        return False  # Another pin has brought this very removal.
    if place[1]:  # A value may be hidden on either side, and then only its history has it.
        had, has = (
            _values(route.source, place[0], standing_writes(route.source, each, place))
            for each in (removal.parents[0], route.pin)
        )
        if _values(target, place[0], later) & (had - has):
            return True
    if all(each.state == "removed" for each in later):
        return False
    taken, pinned = (_content(route.source, each, place) for each in (removal.parents[0], route.pin))
    return pinned != taken == _content(target, head, place)


def _was_no_news(route: Route, removal: Commit, write: Commit, place: Place) -> bool:
    """Whether it came with another of the source's pins, and there it preceded the removal, or this pin has seen it."""
    found = STEP.fullmatch(write.message)
    if not found or route.source.session.call(messages.GetRef(found["pin"])) != "pin":
        return False
    if (head := route.source.snapshot(found["pin"]).id) not in route.twins:
        return False
    seen = {each.commit.id for each in origins(route.source, route.pin, place) if each.state != "left out"}
    writes = (each.commit for each in standing_writes(route.source, head, place))
    return all(each.time <= removal.time or each.id in seen for each in writes)


def standing_writes(store: Store, commit: str, place: Place) -> Iterator[Origin]:
    """Those that stand, shown or hidden."""
    states = ("current", "equal", "removed")
    return (each for each in origins(store, commit, place) if each.state in states and not each.is_removal)


def standing_values(store: Store, commit: str, place: Place) -> set[str]:
    """The values of a key that stand, shown or hidden."""
    found = origins(store, commit, place)
    return {repr(each.value) for each in found if each.state != "superseded" and not each.is_removal}


def _values(store: Store, id: str, writes: Iterable[Origin]) -> set[tuple[str, str | None]]:
    """Each with the payload that it was attached to."""
    return {(repr(each.value), _text(store.snapshot(each.commit.id), id, ["payload"])) for each in writes}


def has_had_payload(store: Store, commit: str, shown: Snapshot, id: str) -> bool:
    """Whether the sample ever had, in that commit's history, the payload that another store shows."""
    wanted = _text(shown, id, ["payload"])
    writes = (each.commit.id for each in origins(store, commit, (id, None, None)) if not each.is_removal)
    return any(_text(store.snapshot(each), id, ["payload"]) == wanted for each in writes)


def _removes(route: Route, commit: Commit, place: Place) -> bool:
    return commit.id in route.reverts or any(
        each.is_removal and each.commit.id == commit.id for each in origins(route.source, commit.id, place)
    )


def origins(store: Store, commit: str, place: Place) -> Iterator[Origin]:
    try:
        history = store.history(commit, place[0])
    except NotFound:
        history = []
    return (each for each in history if (each.producer, each.key) == place[1:])


def _content(store: Store, commit: str, place: Place) -> str | None:
    (id, producer, key), snapshot = place, store.snapshot(commit)
    names = snapshot.schema.names
    wanted = [key_column(producer, key)] if producer and key else [n for n in names if not is_key_column(n)]
    return _text(snapshot, id, wanted)


def _text(snapshot: Snapshot, id: str, wanted: list[str]) -> str | None:
    """Some columns of a sample as text, in which NaN equals NaN. An absent column equals null."""
    names = snapshot.schema.names
    columns = ["id", *(name for name in wanted if name in names and name != "id")]
    try:
        [row] = snapshot.get([id], columns).to_pylist()
    except NotFound:
        return None
    return repr({name: value for name, value in row.items() if value is not None})
