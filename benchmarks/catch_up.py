"""Merge a trunk into a branch that is many segments behind, in a folder, and time the longest hold of the loop.

The trunk is made up: its log repeats one entry, and its tree is written directly. The merge reads no segment.

    python benchmarks/catch_up.py FOLDER 500000
"""

import asyncio
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

import hedgerow
from hedgerow.api.access import OWNER
from hedgerow.collect import epochs
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import BLOCK, encode_block
from hedgerow.engine.operations import directory
from hedgerow.folder.opening import open_folder
from hedgerow.format import masks, pack, records, segment, tree
from hedgerow.format.claims import claim_ids
from hedgerow.format.pack import Base, Node
from hedgerow.format.records import LogPart, encode, log_key
from hedgerow.format.states import CHECK_SHIFT, LIVE, SEEN
from hedgerow.service.messages import Merge
from hedgerow.service.registry import serve
from hedgerow.storage.objects import object_name

ROWS = 10


async def make_trunk(engine: Engine, count: int) -> str:
    epoch, ids = (await epochs.current(engine.refs)).epoch, pa.array([str(at) for at in range(ROWS)])
    entry, *_ = segment.encode(epoch, "", None, ("id",), {"id": ids}, claim_ids(engine.store.secret, ids))
    blocks, leaves, rng = {}, {}, np.random.default_rng(0)
    for first in range(BLOCK, BLOCK + count, BLOCK):
        data, pages = encode_block([replace(entry, plain_bytes=first), *[entry] * (BLOCK - 1)])
        await engine.objects.put(name := object_name(epoch, data), data)
        blocks[log_key(first + BLOCK - 1)] = encode(LogPart(first, name, pages))
    await engine.refs.commit({}, blocks)
    for index in range((BLOCK + count >> tree.LEAF_BITS) + 1):
        numbers, nodes = np.arange(1 << tree.LEAF_BITS) + (index << tree.LEAF_BITS), list[Node]()
        states = ROWS | LIVE | SEEN | rng.integers(1, 1 << 23, len(numbers)) << CHECK_SHIFT
        states *= (numbers >= BLOCK) & (numbers < BLOCK + count)
        at, rows = tree.add_leaf(tree.OpenLeaf(states, masks.NO_CUTS, {}), nodes)
        await engine.commits.store(new := engine.commits.prepare(epoch, [], nodes))
        leaves[index] = new.name + at, rows
    root, rows = await tree.relink(engine.commits, None, leaves, nodes := [])
    nodes.append(Base(root, {"id": segment.encode_type(pa.string())}))
    ref = await directory.get(engine, "main")
    assert ref
    first_commit = await engine.commits.get(ref.head)
    base = pack.pointer("", len(nodes) - 1)
    manifest = replace(first_commit.manifest, base=base, rows=rows, last=BLOCK + count - 1)
    commit = replace(first_commit, parents=(ref.head,), depth=1, manifest=manifest)
    (head,) = await engine.commits.write(epoch, [commit], nodes)
    await engine.refs.commit({}, {records.REF + "main": encode(replace(ref, head=head))})
    return head


async def main(folder: Path, count: int) -> None:
    head = await make_trunk(await open_folder(folder), count)
    engine, longest = await open_folder(folder), 0.0

    async def watch() -> None:
        nonlocal longest
        while True:
            before = time.perf_counter()
            await asyncio.sleep(0.001)
            longest = max(longest, time.perf_counter() - before)

    watching, began = asyncio.create_task(watch()), time.perf_counter()
    commit, _ = await serve(
        engine, None, OWNER, Merge(op_id="merge", source=head, into="old", policy="merge"), None
    )
    watching.cancel()
    assert isinstance(commit, hedgerow.Commit) and commit.added == count * ROWS
    print(f"{count:,} segments: {time.perf_counter() - began:.1f} s, longest hold {longest * 1e3:.0f} ms")


if __name__ == "__main__":
    store = hedgerow.connect(sys.argv[1])
    store.create_branch("main")
    store.create_branch("old", source="main")
    asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2])))
