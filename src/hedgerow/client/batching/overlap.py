"""Whether the sources of a mix have a clip in common: one id, with one duration."""

from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.client.snapshot import Snapshot
from hedgerow.ordering.durations import coalesced, columns_of

_MOST_ROWS = 1 << 20
_IDS_AT_ONCE = 1 << 15  # The index looks up this many, where more would be a scan.


def share_clips(snapshots: Sequence[Snapshot], column: str) -> bool | None:
    """None if the sources other than the largest have too many rows to read and hold at the start."""
    *others, largest = sorted(snapshots, key=Snapshot.count)
    if sum(map(Snapshot.count, others)) > _MOST_ROWS:
        return None
    ours = pa.concat_tables(_clips(each, column) for each in others)
    theirs = (_clips(largest, column, where) for where in _filters(ours, largest))
    clips = pa.concat_tables([ours, *theirs])
    return len(clips.group_by(clips.column_names).aggregate([])) < len(clips)


def _filters(clips: pa.Table, snapshot: Snapshot) -> Iterator[pc.Expression | None]:
    """Together they pass each row of the snapshot that has one of these ids, once."""
    if snapshot.count() <= _MOST_ROWS:
        yield None
        return
    ids = clips["id"].unique()
    for at in range(0, len(ids), _IDS_AT_ONCE):
        yield pc.field("id").isin(ids[at : at + _IDS_AT_ONCE])


def _clips(snapshot: Snapshot, column: str, where: pc.Expression | None = None) -> pa.Table:
    found = snapshot.scan(["id", *columns_of(snapshot.schema, column)], where=where).read_all()
    return pa.table({"id": found["id"], "seconds": coalesced(found.drop_columns("id"))})
