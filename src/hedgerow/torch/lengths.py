"""A clip that no import measured is batched by its `duration`, which may be that of other audio. So it is measured as
it is read.
"""

import numpy as np
import pyarrow as pa

from hedgerow.client.batching.mixture import Mixture
from hedgerow.client.snapshot import Snapshot
from hedgerow.corpus.durations import seconds_of
from hedgerow.corpus.sound import ROUNDING_S
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64
from hedgerow.ordering import DURATION_KEY
from hedgerow.ordering.durations import coalesced
from hedgerow.service.questions import FindLeftOver

_WAY_OUT = (
    "correct that, import its audio with hedgerow import --replace, or pass duration='duration' to trust it"
)


def require_fit(mixture: Mixture, rows: I64, batch: pa.Table, max_duration: float) -> None:
    """Refuses a batch that such a clip makes too long."""
    order, done = np.argsort(rows, kind="stable"), 0
    for source, positions in mixture.stream.divide(rows[order]):
        snapshot, own = mixture.snapshots[source], order[done : (done := done + len(positions))]
        names = snapshot.schema.names
        if not _has_payloads(snapshot) or snapshot.keys().get(DURATION_KEY) == snapshot.count():
            continue
        if "payload" in batch.column_names:
            seconds = seconds_of(batch.select(["payload"]))[0][own]
        else:
            seconds = seconds_of(snapshot.take(positions, ["payload"]))[0]
        if not len(over := np.flatnonzero((seconds - ROUNDING_S) * len(rows) > max_duration)):
            continue
        # A part of a whole recording is as long as its `duration` says.
        excuses = [name for name in (DURATION_KEY, "payload_start") if name in names]
        for at, row in zip(over, snapshot.take(positions[over], ["id", *excuses]).to_pylist(), strict=True):
            if all(row[name] is None for name in excuses):
                raise InvalidInput(
                    f"{row['id']!r} lasts {seconds[at]:g} s, which is more than its 'duration' and too long for its"
                    f" batch: {_WAY_OUT}"
                )


def require_current(snapshot: Snapshot, positions: I64, found: pa.Table) -> None:
    """Refuses before a run starts, where the store's history shows that a `duration` is of other audio."""
    if DURATION_KEY in found.column_names:
        positions = positions[np.array(found[DURATION_KEY].is_null())]
    if len(positions) and (sample := snapshot.session.call(FindLeftOver(snapshot.id, positions.tolist()))):
        if _has_payloads(snapshot):
            row = snapshot.get([sample], ["payload", "duration"])
            stated = coalesced(row.select(["duration"]))[0].as_py()
            if abs(seconds_of(row)[0][0] - stated) <= ROUNDING_S:
                return
        raise InvalidInput(
            f"{sample!r} has had another payload since its length was measured, and the same 'duration': {_WAY_OUT}"
        )


def _has_payloads(snapshot: Snapshot) -> bool:
    return "payload" in snapshot.schema.names and snapshot.schema.field("payload").type == pa.binary()
