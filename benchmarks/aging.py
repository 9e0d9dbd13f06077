"""Give a local cluster a long history, for `history.py`. The cluster must be up.

    python benchmarks/aging.py FOLDER merge 100000     real cycles of ten rows into main
    python benchmarks/aging.py FOLDER pad 400000       real segments of ten rows, 4,096 to a commit
    python benchmarks/aging.py FOLDER repeat 2500000   log entries that all name one segment

A repeated entry gives main the same ids again, so such a store is good only for timing a merge, which reads no segment.
"""

import asyncio
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import uvloop
from msgspec.structs import replace

import hedgerow
from hedgerow.api.outcomes import RefOutcome
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.node.identity import IdentityWatch
from hedgerow.cluster.settings import config
from hedgerow.cluster.worker.roles import open_engine
from hedgerow.collect import epochs
from hedgerow.engine.coordination.lease import Lease
from hedgerow.engine.core import Engine
from hedgerow.engine.operations import directory
from hedgerow.format import records, segment, tree
from hedgerow.format.change import Change
from hedgerow.format.claims import claim_ids
from hedgerow.format.records import OpRecord, encode
from hedgerow.format.states import CHECK_SHIFT, LIVE, SEEN, check_of
from hedgerow.index.twins import LEAST_SIZE
from hedgerow.util.tasks import map_limited


def connect(folder: Path, node: int | None = None) -> hedgerow.Store:
    info = json.loads((folder / "cluster.json").read_text())
    return hedgerow.connect(
        (info if node is None else info["nodes"][node])["url"], info["token"], timeout=300
    )


def rows(count: int = 10) -> pa.Table:
    tag = os.urandom(8).hex()
    return pa.table({"id": [f"{tag}-{at}" for at in range(count)], "payload": [tag.encode() * 2] * count})


def merge(store: hedgerow.Store, count: int) -> None:
    def cycle(_: int) -> None:
        work = store.create_branch(f"job/{os.urandom(8).hex()}", "main")
        work.import_rows(rows())
        assert store.merge(work.name, into="main").added == 10
        store.delete_branch(work.name)

    with ThreadPoolExecutor(100) as pool:
        list(pool.map(cycle, range(count)))


async def commit_many(engine: Engine, count: int, is_repeated: bool, lease: Lease) -> None:
    lease.cover((fence := await epochs.current(engine.refs)).epoch)

    async def store(table: pa.Table) -> segment.Segment:
        columns = {name: table[name].combine_chunks() for name in table.column_names}
        claims = claim_ids(engine.store.secret, columns["id"])
        entry, data, packed = segment.encode(fence.epoch, "", None, tuple(columns), columns, claims)
        engine.index.announce(entry, packed)
        await engine.objects.put(entry.object, data)
        return entry

    if is_repeated:
        entries = [await store(rows(LEAST_SIZE))] * count
    else:
        entries = await map_limited(lambda _: store(rows()), range(count), 128)
    numbers = await map_limited(lambda entry: engine.committer.append(entry, fence), entries, 512)
    states = [entry.size | LIVE | SEEN | check_of(entry.object) << CHECK_SHIFT for entry in entries]
    counts = dict.fromkeys(("id", "payload"), sum(entry.size for entry in entries))
    ref = await directory.get(engine, "main")
    version, last = await engine.commits.version(ref.head), await engine.commits.get(ref.head)
    version = await version.apply(Change(dict(zip(numbers, states, strict=True)), counts))
    commit = replace(
        last,
        parents=(ref.head,),
        depth=last.depth + 1,
        segments=numbers,
        seals=[entry.seal() for entry in entries],
        manifest=await version.flushed(nodes := []),
    )
    (head,) = await engine.commits.write(fence.epoch, [commit], nodes)
    changes = {
        records.REF + "main": replace(ref, head=head),
        records.OP + head: OpRecord(b"", RefOutcome("pin", "", head), numbers),
    }
    assert await engine.refs.commit(fence.guard(), {key: encode(it) for key, it in changes.items()})


async def pad(folder: Path, count: int, is_repeated: bool) -> None:
    cluster = config.load(folder / "cluster.toml")
    refs = JournalRefs(cluster, peers := Peers(cluster, me := cluster.nodes[0]), me)
    engine = await open_engine(cluster, me, peers, refs, IdentityWatch(me, refs), 64 << 20)
    for done in range(0, count, step := 1 << tree.LEAF_BITS):
        async with Lease(engine.refs) as lease:
            await commit_many(engine, min(step, count - done), is_repeated, lease)
        await asyncio.sleep(
            0.2 * is_repeated
        )  # The collector must keep up, or the journal would hold it all.


if __name__ == "__main__":
    folder, how, count = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
    if "main" not in (store := connect(folder)).branches():
        store.create_branch("main")
        store.create_branch("old", "main").import_rows(rows())
    merge(store, count) if how == "merge" else uvloop.run(pad(folder, count, how == "repeat"))
