"""The client's side of diffs, of reviews and of a sample's history."""

import random
from collections.abc import Iterable, Iterator
from typing import Any, cast

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow import values
from hedgerow.api.differences import DIFF_SCHEMA, MAX_CELLS, Change, Merging, Origin, Part
from hedgerow.api.limits import key_column
from hedgerow.client.reading import streams
from hedgerow.client.reading.streams import Source, prefetch
from hedgerow.client.session import Session
from hedgerow.errors import Conflict, InvalidInput
from hedgerow.service.changes import Compare, GetChanged, GetHistory, ListParts, Reviewed
from hedgerow.util.names import public
from hedgerow.values import as_objects

_PARTS_A_REQUEST = 1024
_CHANGES_A_STEP = 4096
_SAMPLED_REQUESTS = 4


class Comparison:
    """Two commits, whose ids are `old` and `new`."""

    def __init__(self, session: Session, old: str, new: str) -> None:
        self._session, self.old, self.new = session, old, new
        self._merging: Merging | None = None

    def diff(self) -> pa.RecordBatchReader:
        """Stream what differs: `id`, `producer` and `key` (null for a row), and `change`."""
        requests = (Compare(self.old, self.new, parts, self._merging) for parts in _groups(self._parts()))
        tables = prefetch(self._session.fetch, requests)
        return streams.reader(
            DIFF_SCHEMA, (batch for table in tables for batch in table.to_batches() if len(batch))
        )

    def changes(self, cells: pa.Table | pa.RecordBatch | None = None) -> Iterator[Change]:
        """The same with both values: for all that differs, or for these records of `diff`."""
        if cells is not None and not (
            isinstance(cells, pa.Table | pa.RecordBatch) and cells.schema == DIFF_SCHEMA
        ):
            raise InvalidInput(f"cells must be a table or batch from diff(), not {cells!r:.80}")
        batches = self.diff() if cells is None else [cells]
        steps = (
            each.slice(at, _CHANGES_A_STEP) for each in batches for at in range(0, len(each), _CHANGES_A_STEP)
        )
        return streams.StaysFailed(change for step in steps for change in self._with_values(step))

    def sample(self, count: int = 20) -> pa.Table:
        """Up to `count` records of `diff`, shared evenly among the kinds of change in about a million random cells."""
        if not isinstance(count, int) or count < 0:
            raise InvalidInput(f"count must be a whole number, not {count!r:.80}")
        random.Random(0).shuffle(parts := list(self._parts()))
        tables = [DIFF_SCHEMA.empty_table()]
        for group in _groups(parts):
            if len(tables) > _SAMPLED_REQUESTS and sum(map(len, tables)) >= count:
                break
            tables.append(self._session.fetch(Compare(self.old, self.new, sorted(group), self._merging)))
        cells = pa.concat_tables(tables)
        order = np.random.default_rng(0).permutation(len(cells))
        kinds = cells.take(order).append_column("at", pa.array(order))
        lists = kinds.group_by(["producer", "key", "change"], use_threads=False).aggregate([("at", "list")])
        firsts = [each.values[:count].to_pylist() for each in lists["at_list"]]
        in_turn = sorted((rank, at) for each in firsts for rank, at in enumerate(each))
        return cells.take(np.array(sorted(at for _, at in in_turn[:count]), np.int64))

    def _parts(self) -> Iterator[Part]:
        after = 0
        while page := self._session.call(ListParts(self.old, self.new, after, self._merging)):
            yield from page
            after = page[-1].segment

    def _with_values(self, cells: pa.Table | pa.RecordBatch) -> Iterator[Change]:
        """Keys that changed alike for the same samples are read together."""
        listed = list(zip(*(column.to_pylist() for column in cells.columns), strict=True))
        kinds = [(key and key_column(producer, key), change) for _, producer, key, change in listed]
        ids: dict[tuple[str, str], list[str]] = {}
        for kind, cell in zip(kinds, listed, strict=True):
            ids.setdefault(kind, []).append(cell[0])
        together: dict[tuple[str, bool, tuple[str, ...]], list[str]] = {}
        for (column, change), samples in ids.items():
            together.setdefault((change, column is None, tuple(samples)), []).append(column)
        pairs: dict[tuple[str, str], Iterator[tuple[Any, Any]]] = {}
        for (change, are_rows, wanted), columns in together.items():
            asked, absent = None if are_rows else columns, pa.nulls(len(wanted))
            before, after = (
                GetChanged(self.old, self.old, asked),
                GetChanged(self.old, self.new, asked, self._merging),
            )
            old = {} if change == "added" else self._get(before, wanted)
            new = {} if change == "removed" else self._get(after, wanted)
            for column in columns:
                of_key = (as_objects(side.get(column, absent)) for side in (old, new))
                pairs[column, change] = zip(
                    *(_differing(old, new, absent) if are_rows else of_key), strict=True
                )
        return (Change(*cell + next(pairs[kind])) for kind, cell in zip(kinds, listed, strict=True))

    def _get(self, request: GetChanged, ids: tuple[str, ...]) -> dict[str, pa.Array]:
        table = pa.concat_tables(
            Source(self._session, request.new, 0).answers(request, pa.table({"id": ids}))
        )
        return {name: table[name].combine_chunks() for name in table.column_names}


@public()
class Review(Comparison):
    """What merging the commit `new` into the commit `old` would change.

    If there is a `conflict`, the counts and the changes are those of a merge with `prefer="into"`, if that can be made.
    If a review with `prefer` has one, it shows no changes.
    """

    def __init__(self, session: Session, answer: Reviewed) -> None:
        super().__init__(session, answer.head, answer.source)
        self._merging, counts = answer.merging, answer.counts
        self.added, self.unchanged = counts.added, counts.unchanged
        self.removed, self.suppressed = counts.removed, counts.suppressed
        self.conflict = cast(Conflict, answer.conflict.exception()) if answer.conflict else None

    def _parts(self) -> Iterator[Part]:
        return super()._parts() if self._merging else iter(())


def history(session: Session, commit: str, sample_id: str) -> list[Origin]:
    origins, table = session.exchange(GetHistory(commit, sample_id))
    assert table is not None
    return [
        replace(each, value=as_objects(column)[0])
        for each, column in zip(origins, table.columns, strict=True)
    ]


def _groups(parts: Iterable[Part]) -> Iterator[list[Part]]:
    group: list[Part] = []
    cells = 0
    for part in parts:
        if group and (len(group) == _PARTS_A_REQUEST or cells + part.cells > MAX_CELLS):
            yield group
            group, cells = [], 0
        group.append(part)
        cells += part.cells
    if group:
        yield group


def _differing(old: dict[str, pa.Array], new: dict[str, pa.Array], absent: pa.Array) -> list[list[Any]]:
    """For each side, each row's columns that differ from the other side's. A side with no columns lacks the rows."""
    rows: list[list[Any]] = [[{} if side else None for _ in range(len(absent))] for side in (old, new)]
    for name in sorted({*old, *new} - {"id"}):
        arrays = [side.get(name, absent) for side in (old, new)]
        at = np.flatnonzero(values.differ(*map(values.canonical, arrays)))
        for side, array, found in zip((old, new), arrays, rows, strict=True):
            for index, value in zip(at, as_objects(array.take(at)), strict=True) if side else ():
                found[index][name] = value
    return rows
