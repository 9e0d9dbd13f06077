"""The keys that an import attaches: each clip's length, and the columns that placed it."""

from __future__ import annotations

import math

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import Branch, Store
from hedgerow.api.column_names import producer_and_key
from hedgerow.corpus import places, sound
from hedgerow.corpus.cells import cells_of
from hedgerow.corpus.model import Options
from hedgerow.corpus.names import DURATION_KEY, PLACE_COLUMNS, TIME_COLUMNS_KEY, chosen_column
from hedgerow.errors import Conflict

ROWS_AT_ONCE = 1 << 18


def seconds_of(rows: pa.Table) -> tuple[np.ndarray, np.ndarray]:
    """Each clip's length or NaN, and whether its headers claim another. A clip may be a part of its payload."""
    seconds, misleads = map(np.concatenate, zip(*map(_measure, rows["payload"].chunks), strict=True))
    if "payload_start" in rows.column_names:
        names = [name for name in rows.column_names if name in (*PLACE_COLUMNS, *places.LENGTH_COLUMNS)]
        wholes = np.nan_to_num(seconds, nan=math.inf).tolist()
        seconds = np.array(list(map(places.length, cells_of(rows.select(names)), wholes)))
    return np.where(np.isfinite(seconds), seconds, np.nan), misleads


def _measure(payloads: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    seconds, misleads, _ = sound.lengths(payloads)
    for row in sound.unmeasured(payloads, seconds):
        seconds[row] = sound.seconds_of(payloads[row].as_py()) or np.nan
    return seconds, misleads


def keys_of(rows: pa.Table, options: Options, is_placed: bool, corrects: bool) -> list[pa.Table]:
    """For each key: `id`, the key, and whether each value `supersedes` one that is there.

    `is_placed` says that the import made the rows' places, which an export states by itself.
    """
    seconds, misleads = seconds_of(rows)
    keys = [
        pa.table({"id": rows["id"], DURATION_KEY: seconds, "supersedes": misleads}).filter(~np.isnan(seconds))
    ]
    if options.time_columns or (is_placed and "payload_start" in rows.column_names):
        names = ",".join(
            chosen_column(rows.column_names, name) or name for name in options.time_columns or ()
        )
        ids = rows["id"].filter(rows["payload" if names else "payload_start"].is_valid())
        keys.append(
            pa.table(
                {
                    "id": ids,
                    TIME_COLUMNS_KEY: pa.repeat(names, len(ids)),
                    "supersedes": pa.repeat(corrects, len(ids)),
                }
            )
        )
    return keys


class Keys:
    """Gathers the `keys_of` rows that have landed, and attaches many at once."""

    def __init__(self, store: Store, branch: Branch, message: str, restores: bool) -> None:
        self._store, self._branch, self._message, self._restores = store, branch, message, restores
        self._tables: dict[str, list[pa.Table]] = {}
        self.notes: dict[str, None] = {}

    def add(self, table: pa.Table) -> None:
        (tables := self._tables.setdefault(table.column_names[1], [])).append(table)
        if sum(map(len, tables)) >= ROWS_AT_ONCE:
            self.flush()

    def flush(self) -> None:
        while self._tables:
            name, tables = self._tables.popitem()
            table = pa.concat_tables(tables)
            supersedes, table = table["supersedes"].to_numpy(), table.drop_columns("supersedes")
            self._attach(table.filter(supersedes), replace=True)
            try:
                self._attach(table := table.filter(~supersedes))
            except Conflict:
                snapshot = self._store.snapshot(self._branch.name)
                missing = snapshot.missing(*producer_and_key(name), table["id"]).read_all()
                wanted = table.filter(pc.is_in(table["id"], missing["id"].combine_chunks()))
                if self._attach_most(wanted) < len(table):
                    self.notes[
                        f"some values of {name} were not recorded, since it was changed on the branch"
                    ] = None

    def _attach_most(self, table: pa.Table) -> int:
        """All but those that were detached or reverted, unless it restores them. Returns how many."""
        try:
            self._attach(table, replace=self._restores)
        except Conflict as conflict:
            rest = table.filter(pc.invert(pc.is_in(table["id"], conflict.cells["id"].combine_chunks())))
            if len(rest) == len(table):
                return 0
            return sum(map(self._attach_most, (rest[: len(rest) // 2], rest[len(rest) // 2 :])))
        return len(table)

    def _attach(self, table: pa.Table, replace: bool = False) -> None:
        if table:
            producer, key = producer_and_key(table.column_names[1])
            self._branch.attach(
                producer,
                table.rename_columns(["id", key]),
                replace=replace,
                message=self._message or f"Record {table.column_names[1]}",
            )
