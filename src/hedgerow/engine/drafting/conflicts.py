"""Gathering the conflicts of a write or merge into one refusal."""

import asyncio
from typing import Literal, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.limits import is_key_column, producer_and_key
from hedgerow.api.outcomes import Commit
from hedgerow.engine.core import Engine
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.rules.merge_rules import Refusal
from hedgerow.errors import Conflict
from hedgerow.format.claims import I64

Cause: TypeAlias = (
    Refusal | Literal["changed", "withdrawn since", "withdrawn apart", "forgotten", "outdated", "keyless"]
)
LISTED = 1000
_TEXT_CHARACTERS = 200
_MAX_VALUE_BYTES = 256 << 10
_MAX_RECORD_BYTES = 1 << 20
"""A refusal is recorded under its op id, so it must fit a value of the ref store."""
_BEFORE_A_SUBSET = (
    "before the subset that this branch comes from was made; take it out of what is merged, "
    "or merge into the branch that the subset was made from, and make the subset again"
)

_MISTAKEN_EXTENSION = (
    ". A value that was given without an extension comes with the one under which it was last read. If that was "
    "a mistake: for a merge, revert its commit on a fork of the source, and merge the fork; for a restore, "
    "write the value again with replace=True, after you detach it if it is a key"
)


class Clash(NamedTuple):
    """Conflicts on one key, or on rows: for each, the row's address, both values, and where they are stored."""

    producer: str | None
    key: str | None
    rows: I64
    into_values: pa.Array
    source_values: pa.Array
    into_stored: I64
    source_stored: I64
    cause: Cause = "differs"


class Conflicts:
    def __init__(self) -> None:
        self.total = 0
        self._clashes: list[Clash] = []
        self._value_bytes = 0
        """Of the listed values as they came. Once they are too many to be shown whole, later ones are cut at once."""

    @property
    def room(self) -> int:
        """How many more will be listed."""
        return max(0, LISTED - self.total)

    def add(self, count: int, listed: Clash) -> None:
        """Count `count` conflicts, of which `listed` has the first, as many as there is room for."""
        self.total += count
        if len(listed.rows):
            sides = listed.into_values, listed.source_values
            self._value_bytes += sum(side.nbytes for side in sides)
            if self._value_bytes > _MAX_VALUE_BYTES:
                here, there = (values.as_text(side, _TEXT_CHARACTERS) for side in sides)
                listed = listed._replace(into_values=here, source_values=there)
            self._clashes.append(listed)

    async def refusal(self, engine: Engine, action: str) -> Conflict:
        clashes = self._clashes
        rows = np.concatenate([clash.rows for clash in clashes])
        stored = [clash.into_stored for clash in clashes] + [clash.source_stored for clash in clashes]
        taken, written_by = await asyncio.gather(
            engine.segments.take(rows, {"id": pa.string()}), writers(engine, np.concatenate(stored))
        )
        ids = taken["id"]
        sides = [[clash.into_values for clash in clashes], [clash.source_values for clash in clashes]]
        # A side that is absent has no type of its own.
        if len(types := {array.type for side in sides for array in side} - {pa.null()}) == 1:
            sides = [[a if a.type in types else pa.nulls(len(a), *types) for a in side] for side in sides]
        arrays = sides[0] + sides[1]
        if (
            len({array.type for array in arrays}) > 1
            or max(self._value_bytes, sum(array.nbytes for array in arrays)) > _MAX_VALUE_BYTES
        ):
            sides = [[values.as_text(array, _characters(ids)) for array in side] for side in sides]
        commits = [commit.id if isinstance(commit, Commit) else None for commit in written_by]
        into_commits, source_commits = commits[: len(rows)], commits[len(rows) :]
        producers = [clash.producer for clash in clashes for _ in clash.rows]
        keys = [clash.key for clash in clashes for _ in clash.rows]
        first, (into_values, source_values) = clashes[0], map(pa.concat_arrays, sides)
        where = f"{first.producer}/{first.key} of" if first.key else "the row of"
        ours, theirs = (values.as_text(side[:1], 80)[0].as_py() for side in (into_values, source_values))
        why = {
            "differs": f"is {ours} on that branch, and {theirs} is offered",
            "removed": "was removed from that branch on purpose; replace=True restores it",
            "withdrawn": "was withdrawn from that branch; only import_rows with restore=True, "
            "or a revert of its removal, brings it back",
            "revives": "was withdrawn on one side, and the other has a row for it; `prefer` keeps that side's state",
            "late": "was removed on one side, and written on the other since; `prefer` keeps that side's state",
            "copied": "was removed in another store, which had not seen a write of it on the other side; "
            "`prefer` keeps that side's state",
            "returns": "would get back what both sides keep out; `prefer` keeps that side's state",
            "vanishes": "would go though both sides have it, since each has superseded or removed the other's; "
            "`prefer` keeps that side's",
            "forgotten": f"was removed {_BEFORE_A_SUBSET}",
            "outdated": f"was replaced {_BEFORE_A_SUBSET}",
            "keyless": "would be restored without its keys, which the subset that this branch comes from left out; "
            "restore it on the branch that the subset was made from, and make the subset again",
            "withdrawn since": "was withdrawn since that commit; revert the later removal first, "
            "or restore the row with import_rows and restore=True, revert, and remove it again",
            "withdrawn apart": "was withdrawn by a removal that this branch made itself, or also has by another way "
            "than that merge; revert the removal itself",
            "changed": "has changed again since that commit",
        }[first.cause]
        return Conflict(
            f"{action} has {self.total} conflict{'s' * (self.total != 1)}; {where} {ids[0].as_py()!r} {why}",
            self.total,
            _cells(ids, producers, keys, into_values, source_values, into_commits, source_commits),
        )


def type_conflict(
    action: str,
    clashes: dict[str, tuple[pa.DataType, pa.DataType]],
    into: str,
    source: str | None,
    others: Conflict | None,
) -> Conflict:
    """A refusal that lists columns, with both types, in place of samples, and then the other conflicts as text."""
    listed = dict(list(clashes.items())[:LISTED])
    column, (ours, theirs) = next(iter(listed.items()))
    owners = [producer_and_key(name) if is_key_column(name) else (None, name) for name in listed]
    types = [pa.array([str(pair[side])[:_TEXT_CHARACTERS] for pair in listed.values()]) for side in (0, 1)]
    count = len(listed)
    message = f"{action} has a clash of types: the column {column!r} is {ours} on that branch, and {theirs} is offered"
    bare = values.bare_type(theirs)
    if bare != theirs and values.unify(ours, bare) is not None:
        message += _MISTAKEN_EXTENSION
    cells = _cells([None] * count, *zip(*owners, strict=True), *types, [into] * count, [source] * count)
    if others is None:
        return Conflict(message, len(clashes), cells)
    more = others.cells.slice(0, LISTED - count)
    characters = _characters(more["id"]) if len(more) else 0
    texts = [
        values.as_text(each, characters) if name.endswith("_value") else each
        for name, each in zip(more.column_names, more.columns, strict=True)
    ]
    cells = pa.concat_tables([cells, pa.table(texts, cells.column_names)]).combine_chunks()
    return Conflict(f"{message}. Besides, {others}", len(clashes) + others.total, cells)


def _characters(ids: pa.Array | pa.ChunkedArray) -> int:
    """How many each value may have as text, beside these ids."""
    return int(min(_TEXT_CHARACTERS, max(8, (_MAX_RECORD_BYTES - ids.nbytes) // (8 * len(ids)))))


def revert_conflict(action: str, revert: str, source: str, merged: str) -> Conflict:
    """A refusal whose one cell has only the two commits. `merged` is the source as it was merged before."""
    what = (
        "was undone before"
        if source == merged
        else f"would leave out the work up to {merged}, which was undone"
    )
    return Conflict(
        f"{action} {what}, by the revert {revert}; revert that commit to bring it back",
        1,
        _cells(*[[None]] * 5, [revert], [source]),
    )


def missed_undo_conflict(action: str, undo: str, source: str) -> Conflict:
    return Conflict(
        f"{action} could bring rows or values that the undo {undo} missed, because a subset had left them out; "
        "merge with prefer='source' and undo them again, or revert that commit first",
        1,
        _cells(*[[None]] * 5, [undo], [source]),
    )


def _cells(*columns: object) -> pa.Table:
    names = ["id", "producer", "key", "into_value", "source_value", "into_commit", "source_commit"]
    return pa.table([c if isinstance(c, pa.Array) else pa.array(c, pa.string()) for c in columns], names)
