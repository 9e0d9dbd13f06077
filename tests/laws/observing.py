"""What a commit holds, shown or hidden, as the public calls tell it."""

import uuid
from dataclasses import dataclass
from typing import NamedTuple

import pyarrow as pa

from hedgerow import Conflict

NULL = repr(None)


class Place(NamedTuple):
    """A row, or the key `producer/key` of an id and a payload."""

    id: str
    column: str | None = None
    payload: str | None = None

    @property
    def name(self):
        """As a conflict lists it."""
        return self.id, *(self.column.split("/") if self.column else (None, None))


@dataclass
class State:
    cells: dict
    """By place. Values are kept as their `repr`, so that 0 differs from 0.0, and a null from no value."""
    shown: dict
    types: set
    """The (column, type) of all that it holds, but for the null type."""


def row_value(columns):
    return tuple(sorted((name, repr(value)) for name, value in columns.items() if value is not None))


def payload_of(row):
    return dict(row).get("payload", NULL)


def fork(store, commit):
    return store.create_branch(uuid.uuid4().hex[:20] + "/fork", source=commit)


def read(store, commit):
    snapshot = store.snapshot(commit)
    table, keys = snapshot.scan().read_all(), snapshot.keys()
    rows, cells = table.to_pylist(), {}
    assert len({row["id"] for row in rows}) == len(rows) == snapshot.count(), "a row is there twice"
    for row in rows:
        own = {name: value for name, value in row.items() if name != "id" and name not in keys}
        cells[Place(row["id"])] = row_value(own)
    for column, count in keys.items():
        holders = [row for row in rows if row[column] is not None]
        if len(holders) != count:
            missing = snapshot.missing(*column.split("/")).read_all()["id"].to_pylist()
            holders = [row for row in rows if row["id"] not in missing]
        assert len(holders) == count, f"the count of {column} is wrong"
        cells |= {Place(row["id"], column, repr(row.get("payload"))): repr(row[column]) for row in holders}
    return cells, {(field.name, field.type) for field in table.schema if field.type != pa.null()}


def observe(store, commit, clips, columns):
    """`clips` are the (id, payload) that may have keys. Each one that is not shown is restored on a fork."""
    shown, types = read(store, commit)
    state = State(dict(shown), shown, types)

    def restore(branch, ids, payload):
        rows = {"id": ids, "payload": pa.array([payload] * len(ids), pa.binary())}
        restored = branch.import_rows(rows | dict.fromkeys(columns, pa.nulls(len(ids))), restore=True)
        cells, types = read(store, restored.id)
        state.cells |= {place: value for place, value in cells.items() if place.column and place.id in ids}
        state.types |= types

    visible = {(place.id, payload_of(row)) for place, row in shown.items() if not place.column}
    hidden = [(id, payload) for id, payload in clips if (id, repr(payload)) not in visible]
    for payload in sorted({payload for _, payload in hidden}, key=repr):
        ids = sorted(id for id, other in hidden if other == payload)
        try:
            restore(fork(store, commit), ids, payload)
        except Conflict:  # Their types clash with those of other rows, so each needs a branch to itself.
            for id in ids:
                branch = fork(store, commit)
                if visible:
                    branch.remove([id for id, _ in visible])
                restore(branch, [id], payload)
    return state
