"""Which of some ids a commit has. They are looked up, so the cost is that of the ids and not of the commit."""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.client.reading.streams import Source
from hedgerow.client.snapshot import Snapshot
from hedgerow.service.messages import Take
from hedgerow.service.questions import MAX_LOCATED, ListRemoved, Locate, NamePayloads


def held(snapshot: Snapshot, ids: pa.Array) -> pa.Array:
    source = Source(snapshot.session, snapshot.id, snapshot.count())
    located = filter(len, _answers(snapshot, Locate(snapshot.id), ids))
    return _ids([table for each in located for table in source.answers(Take(snapshot.id, ["id"]), each)])


def removed(snapshot: Snapshot, ids: pa.Array) -> pa.Array:
    return _ids(list(_answers(snapshot, ListRemoved(snapshot.id), ids)))


def known(snapshot: Snapshot, ids: pa.Array) -> pa.Array:
    """Those that it holds or has removed. A removal or a detach may name no others."""
    return pa.concat_arrays([held(snapshot, ids), removed(snapshot, ids)])


def payload_names(snapshot: Snapshot, ids: pa.Array) -> set[tuple[str, bytes]]:
    """Those that have a payload, each with its name. Equal payloads have one name in every store."""
    tables = _answers(snapshot, NamePayloads(snapshot.id), ids)
    return {(row["id"], row["name"]) for table in tables for row in table.to_pylist()}


def without(ids: pa.Array, others: pa.Array) -> pa.Array:
    return ids.filter(pc.invert(pc.is_in(ids, others)))


def _answers(
    snapshot: Snapshot, request: Locate | ListRemoved | NamePayloads, ids: pa.Array
) -> Iterator[pa.Table]:
    for at in range(0, len(ids), MAX_LOCATED):
        yield snapshot.session.fetch(request, pa.table({"id": ids[at : at + MAX_LOCATED]}))


def _ids(tables: list[pa.Table]) -> pa.Array:
    return pa.chunked_array([each["id"].combine_chunks() for each in tables], pa.string()).combine_chunks()
