"""Records how long each clip is, where its manifest does not. A key does that and leaves the row as it was."""

from __future__ import annotations

import numpy as np
import pyarrow as pa

from hedgerow import Branch
from hedgerow.api.column_names import producer_and_key
from hedgerow.corpus import sound
from hedgerow.corpus.names import DURATION_KEY
from hedgerow.corpus.payloads import shape_of
from hedgerow.errors import Conflict

ROWS_AT_ONCE = 1 << 18
_PRODUCER, _KEY = producer_and_key(DURATION_KEY)


def unstated(rows: pa.Table, refused: list[int]) -> pa.Table:
    """The ids and the seconds of the clips whose `duration` is missing, or is not their length in seconds."""
    seconds = np.concatenate([_measure(payloads) for payloads in rows["payload"].chunks])
    seconds[refused] = np.nan
    wanted = ~np.isnan(seconds)
    if "payload_start" in rows.column_names:  # the payload is more than the clip
        wanted &= rows["payload_start"].is_null().to_numpy()
    stated = rows["duration"] if "duration" in rows.column_names else pa.nulls(0)
    if pa.types.is_floating(stated.type) or pa.types.is_integer(stated.type):
        wanted &= ~(abs(stated.to_numpy() - seconds) <= sound.ROUNDING_S)
    return pa.table({"id": rows["id"], _KEY: seconds}).filter(wanted)


def _measure(payloads: pa.Array) -> np.ndarray:
    seconds = sound.lengths(payloads)
    for row in sound.unmeasured(payloads, seconds):
        if shape := shape_of(payloads[row].as_py()):
            seconds[row] = shape.seconds
    return seconds


class Durations:
    """Gathers those of rows that have landed, and attaches many at once."""

    def __init__(self, branch: Branch, message: str) -> None:
        self._branch, self._message = branch, message
        self._tables: list[pa.Table] = []
        self.notes: dict[str, None] = {}

    def add(self, table: pa.Table) -> None:
        self._tables.append(table)
        if sum(map(len, self._tables)) >= ROWS_AT_ONCE:
            self.flush()

    def flush(self) -> None:
        tables, self._tables = self._tables, []
        try:
            if tables:
                self._branch.attach(_PRODUCER, pa.concat_tables(tables), message=self._message)
        except Conflict:
            self.notes[
                f"some durations were not recorded, since {DURATION_KEY} was changed on the branch"
            ] = None
