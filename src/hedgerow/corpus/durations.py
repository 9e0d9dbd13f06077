"""Records how long each clip is, where its manifest does not. A key does that and leaves the row as it was."""

from __future__ import annotations

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import Branch, Store
from hedgerow.api.column_names import producer_and_key
from hedgerow.corpus import sound
from hedgerow.corpus.names import DURATION_KEY
from hedgerow.errors import Conflict

ROWS_AT_ONCE = 1 << 18
_PRODUCER, _KEY = producer_and_key(DURATION_KEY)


def unstated(rows: pa.Table, refused: list[int]) -> pa.Table:
    """The ids and the seconds of the clips whose `duration` is missing or wrong, or whose headers mislead."""
    seconds, misleads = map(np.concatenate, zip(*map(_measure, rows["payload"].chunks), strict=True))
    seconds[refused] = np.nan
    wanted = ~np.isnan(seconds)
    if "payload_start" in rows.column_names:  # the payload is more than the clip
        wanted &= rows["payload_start"].is_null().to_numpy()
    stated = rows["duration"] if "duration" in rows.column_names else pa.nulls(0)
    if pa.types.is_floating(stated.type) or pa.types.is_integer(stated.type):
        wanted &= misleads | ~(abs(stated.to_numpy() - seconds) <= sound.ROUNDING_S)
    return pa.table({"id": rows["id"], _KEY: seconds, "misleads": misleads}).filter(wanted)


def _measure(payloads: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    seconds, misleads, _ = sound.lengths(payloads)
    for row in sound.unmeasured(payloads, seconds):
        seconds[row] = sound.seconds_of(payloads[row].as_py()) or np.nan
    return seconds, misleads


class Durations:
    """Gathers those of rows that have landed, and attaches many at once."""

    def __init__(self, store: Store, branch: Branch, message: str, restores: bool) -> None:
        self._store, self._branch, self._message, self._restores = store, branch, message, restores
        self._tables: list[pa.Table] = []
        self.notes: dict[str, None] = {}

    def add(self, table: pa.Table) -> None:
        self._tables.append(table)
        if sum(map(len, self._tables)) >= ROWS_AT_ONCE:
            self.flush()

    def forget_parts(self, rows: pa.Table) -> None:
        """Comes before a correction. A row that becomes a part of its payload would keep the length of the whole."""
        if "payload_start" not in rows.column_names:
            return
        ids, snapshot = (
            rows["id"].filter(rows["payload_start"].is_valid()),
            self._store.snapshot(self._branch.name),
        )
        if len(ids) and DURATION_KEY in snapshot.schema.names:
            where = pc.field("id").isin(ids.to_pylist()) & pc.field(DURATION_KEY).is_valid()
            if "payload_start" in snapshot.schema.names:
                where &= pc.field("payload_start").is_null()
            if stale := snapshot.scan(["id"], where=where).read_all()["id"].to_pylist():
                self._branch.detach(_PRODUCER, keys=[_KEY], ids=stale, message=self._message)

    def flush(self) -> None:
        """A value that is there stays, unless it may have been taken from a header that misleads."""
        if not self._tables:
            return
        table, self._tables = pa.concat_tables(self._tables), []
        misleads, table = table["misleads"].to_numpy(), table.drop_columns("misleads")
        self._attach(table.filter(misleads), replace=True)
        try:
            self._attach(table := table.filter(~misleads))
        except Conflict:
            missing = self._store.snapshot(self._branch.name).missing(_PRODUCER, _KEY, table["id"]).read_all()
            wanted = table.filter(pc.is_in(table["id"], missing["id"].combine_chunks()))
            if self._attach_most(wanted) < len(table):
                self.notes[
                    f"some durations were not recorded, since {DURATION_KEY} was changed on the branch"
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
            self._branch.attach(_PRODUCER, table, replace=replace, message=self._message)
