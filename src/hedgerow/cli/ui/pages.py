"""What the browser's pages ask for in their addresses, and what they read from the store."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeAlias

import pyarrow as pa

from hedgerow import InvalidInput, NotFound, Snapshot, Store
from hedgerow.api.limits import PLACE_COLUMNS
from hedgerow.cli import changes, status
from hedgerow.cli.changes import sides
from hedgerow.corpus import cutting, export, places
from hedgerow.corpus.json_values import cells_of
from hedgerow.corpus.model import BadRow
from hedgerow.values import as_text

# ------------------------------------------------------------------------------------------------------------
# What a page's address asks for.


@dataclass(frozen=True)
class Query:
    fields: dict[str, list[str]]

    def text(self, name: str) -> str:
        return self.fields.get(name, [""])[0]

    def number(self, name: str) -> int:
        if not re.fullmatch("[0-9]{0,15}", text := self.text(name)):
            raise InvalidInput(f"{name} must be a whole number, not {text!r:.40}")
        return int(text or 0)

    def snapshot(self, store: Store) -> Snapshot:
        """Links name the commit too, so that a branch does not move between a table and its clips or next page."""
        return store.snapshot(self.text("at") or self.text("ref"))


# ------------------------------------------------------------------------------------------------------------
# What each page reads from the store. It is shown by the template of the same name.

Content: TypeAlias = dict[str, Any]

_ROWS = 25
_FIRST_COLUMNS = 24
_REFS = 200
_COMMITS = 50
_CHANGES = 200
_CELL_CHARACTERS = 200
_LISTS = pa.ListType, pa.FixedSizeListType
_LIST_CHARACTERS = 48
_VALUE_CHARACTERS = 20_000


def refs(store: Store, query: Query) -> Content:
    """Trunks come first, since a lab has thousands of workers' branches."""
    found = [ref for ref in store.refs() if query.text("name") in ref.name]
    found.sort(key=lambda ref: (not ref.protected, ref.name.count("/"), ref.name))
    kinds = {kind: [ref for ref in found if ref.kind == kind] for kind in ("branch", "pin")}
    return {"name": query.text("name"), "kinds": kinds, "most": _REFS}


def samples(store: Store, query: Query) -> Content:
    snapshot, start, where = query.snapshot(store), query.number("start"), query.text("where").strip()
    names = [name for name in snapshot.schema.names if name not in ("id", "payload")]
    shown, refusal = query.fields.get("column") or names[:_FIRST_COLUMNS], None
    try:
        rows = _rows(snapshot, ["id", *shown], where, range(start, start + _ROWS + 1))
    except (InvalidInput, NotFound) as error:  # The form stays, so that the filter can be mended.
        rows, refusal = snapshot.head(0, ["id"]), error
    return _about(snapshot, query) | {
        "names": names,
        "chosen": query.fields.get("column"),
        "shown": shown,
        "where": where,
        "refusal": refusal,
        "start": start,
        "step": _ROWS,
        "rows": list(zip(rows["id"][:_ROWS].to_pylist(), *_cells(rows[:_ROWS])[1:], strict=True)),
        "has_more": len(rows) > _ROWS,
    }


def sample(store: Store, query: Query) -> Content:
    snapshot, sample_id = query.snapshot(store), query.text("id")
    row = snapshot.get([sample_id], [name for name in snapshot.schema.names if name != "payload"])
    cells = {name: as_text(row[name], _VALUE_CHARACTERS)[0].as_py() for name in row.column_names}
    return _about(snapshot, query) | {"id": sample_id, "cells": cells}


def history(store: Store, query: Query) -> Content:
    origins = store.history(query.text("at"), query.text("id"))
    return {"origins": [(*changes.what_and_state(origin), origin) for origin in origins]}


def keys(store: Store, query: Query) -> Content:
    """Stale values take longer to count, so the page asks for them once it is shown."""
    snapshot = query.snapshot(store)
    return _about(snapshot, query) | {"stale": snapshot.stale_counts() if query.text("stale") else None}


def log(store: Store, query: Query) -> Content:
    snapshot = query.snapshot(store)
    commits = list(store.log(query.text("start") or snapshot.id, _COMMITS + 1))
    return _about(snapshot, query) | {"commits": commits[:_COMMITS], "older": commits[_COMMITS:]}


def review(store: Store, query: Query) -> Content:
    content = _about(query.snapshot(store), query) | {"into": (into := query.text("into"))}
    if not into:
        return content
    found = store.review(query.text("ref"), into)
    cells = found.sample(_CHANGES)
    return content | {
        "review": found,
        "conflicts": list(zip(*_cells(found.conflict.cells[:_CHANGES]), strict=True))
        if found.conflict
        else [],
        "changes": [(it, sides(it, _CELL_CHARACTERS)) for it in found.changes(cells)],
        "has_more": len(cells) == _CHANGES,
    }


def cluster(store: Store, query: Query) -> Content:
    """It fetches `machines` again and again."""
    return {}


def machines(store: Store, query: Query) -> Content:
    if not (state := store.status())["nodes"]:
        return {"nodes": []}
    return {
        "headings": status.NODE_HEADINGS,
        "nodes": status.node_rows(state["nodes"]),
        "notes": list(status.cluster_notes(state)),
        "spare": state["spare_failures"],
    }


def _about(snapshot: Snapshot, query: Query) -> Content:
    return {"ref": query.text("ref") or snapshot.id, "snapshot": snapshot}


def _cells(table: pa.Table) -> list[list[str | None]]:
    """By column."""
    return [
        as_text(column, _LIST_CHARACTERS if isinstance(column.type, _LISTS) else _CELL_CHARACTERS).to_pylist()
        for column in table.columns
    ]


def _rows(snapshot: Snapshot, columns: list[str], where: str, wanted: range) -> pa.Table:
    """A filter looks no further than the last row that is wanted."""
    if where:
        return snapshot.get(snapshot.head(wanted.stop, ["id"], where=where)["id"][wanted.start :], columns)
    return snapshot.take(range(snapshot.count())[wanted.start : wanted.stop], columns)


PAGES: dict[str, Callable[[Store, Query], Content]] = {
    page.__name__: page for page in (refs, samples, sample, history, keys, log, review, cluster, machines)
}


# ------------------------------------------------------------------------------------------------------------
# A sample's audio, as a browser can play it.


def playable(store: Store, query: Query) -> bytes:
    """Only the browser knows which codecs it has, so it asks for `wav` once it has failed to play a clip."""
    snapshot = query.snapshot(store)
    placing = set(snapshot.schema.names).intersection([*PLACE_COLUMNS, *places.LENGTH_COLUMNS])
    row = snapshot.get([query.text("id")], ["payload", "id", *placing])
    if (payload := row["payload"][0].as_py()) is None:
        raise NotFound("no payload")
    try:
        audio = export.own_audio(payload, cells_of(row.drop_columns("payload"))[0])
        return cutting.as_wav(audio) if query.text("wav") else audio
    except BadRow as error:
        raise InvalidInput(f"{len(payload):,} bytes: {error}") from None
