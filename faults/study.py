"""Reads a snapshot in the ways that a training run does, and holds each to the plain scan."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from faults import samples
from faults.record import Reply

SHARDS = 3
SEED = 7
SOME = 5


def study(store: Any, space: str, snapshot: Any) -> Reply:
    reply = samples.read(space, snapshot)
    if not reply.rows:
        return reply
    table = snapshot.scan().read_all()
    parts = {
        f"shard {i}, shuffle {shuffle}": list(snapshot.scan(shard=(i, SHARDS), shuffle=shuffle))
        for shuffle in (None, SEED)
        for i in range(SHARDS)
    }
    tables = [pa.Table.from_batches(batches, table.schema) for batches in parts.values()]
    flaws = [
        *_shard_flaws(table, tables[:SHARDS]),
        *_shard_flaws(table, tables[SHARDS:]),
        *_lookup_flaws(snapshot, table, tables[-1]),
        *_key_flaws(snapshot, table),
        *_history_flaws(store, snapshot, table),
    ]
    prints = tuple((way, samples.fingerprint(batches)) for way, batches in parts.items())
    return replace(reply, flaws=(*reply.flaws, *flaws), fingerprints=reply.fingerprints + prints)


def _spread(table: pa.Table) -> list[int]:
    return [int(place) for place in np.linspace(len(table) - 1, 0, SOME)]


def _shard_flaws(table: pa.Table, shards: list[pa.Table]) -> Iterator[str]:
    if max(map(len, shards)) - min(map(len, shards)) > 1:
        yield "shards differ by more than a row"
    if not pa.concat_tables(shards).sort_by("n").equals(table.sort_by("n")):
        yield "shards do not add up to the scan"


def _lookup_flaws(snapshot: Any, table: pa.Table, last_shard: pa.Table) -> Iterator[str]:
    keys = [name for name in table.column_names if "/" in name]
    if table.column_names != ["id", "payload", "n", samples.ROW, *sorted(keys)]:
        yield "columns are out of order"
    start = len(last_shard) // 2
    resumed = snapshot.scan(shard=(SHARDS - 1, SHARDS), shuffle=SEED, start=start).read_all()
    if not resumed.equals(last_shard.slice(start)):
        yield "a resumed scan differs"
    if not snapshot.take(_spread(table)).equals(table.take(_spread(table))):
        yield "take() differs from a scan"
    where = pc.field(keys[0]).is_valid() if keys else pc.field("n") > table["n"][0]
    if not snapshot.scan(where=where).read_all().equals(table.filter(where)):
        yield "a filtered scan differs"
    if snapshot.keys() != {key: snapshot.count(key) for key in keys}:
        yield "keys() and count() disagree"


def _key_flaws(snapshot: Any, table: pa.Table) -> Iterator[str]:
    for key in (name for name in table.column_names if "/" in name):
        if not snapshot.scan([key]).read_all().equals(table.select([key])):
            yield f"a scan of one key differs, for {key}"
        missing = snapshot.missing(*key.split("/")).read_all()["id"]
        nulls = table["id"].filter(table[key].is_null())
        if len(nulls.filter(pc.is_in(nulls, missing.combine_chunks()))) != len(missing):
            yield f"missing() repeats an id, or names one that has {key}"


def _history_flaws(store: Any, snapshot: Any, table: pa.Table) -> Iterator[str]:
    for row in table.take(_spread(table)).to_pylist():
        current = defaultdict(list)
        for origin in store.history(snapshot.id, row["id"]):
            if origin.key and origin.state == "current" and not origin.is_removal:
                current[f"{origin.producer}/{origin.key}"].append(origin.value)
        for key in (name for name in row if "/" in name):
            absent = snapshot.missing(*key.split("/"), ids=[row["id"]]).read_all().num_rows
            if current[key] != ([] if absent else [row[key]]) or (absent and row[key] is not None):
                yield f"history(), missing() and a scan disagree on {key} of {row['id']}"
