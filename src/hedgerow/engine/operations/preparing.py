"""Preparing a large change: its planner stores the new tree, so that the branch's queue has only a root to swap."""

import asyncio
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from hedgerow.api.outcomes import RefOutcome
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.operation import Stale
from hedgerow.format import pack, records, tree
from hedgerow.format.change import Plan, Prepared
from hedgerow.format.pack import LargeMask, Leaf, Node, Pointer
from hedgerow.format.records import OpRecord, encode
from hedgerow.storage.objects import epoch_of

PACK_BYTES = 1 << 20
"""A reader loads a whole pack for one mask."""


async def store_nodes(engine: Engine, fence: Fence, epoch: int, nodes: list[Node]) -> str:
    """Store a pack with no commit. The collector and backups know a pack by an op record, so it gets one."""
    await engine.commits.store(new := engine.commits.prepare(epoch, [], nodes))
    record = encode(OpRecord(b"", RefOutcome("pin", "", pack.pointer(new.name, 0))))
    if not await engine.refs.commit(fence.guard(), {f"{records.OP}\t{new.name}": record}):
        raise Stale
    return new.name


async def prepare(
    engine: Engine, fence: Fence, plan: Plan, head: Pointer, after: Version, source: Pointer | None
) -> Plan:
    """The same plan, naming no segment. It makes `after` of `head`, and rests on all that `source` knows."""
    change, premises = plan.change, plan.premises
    offered = await engine.commits.version(source) if source else None
    epoch = max(fence.epoch, epoch_of(head), epoch_of(source or head))
    root, packs = await _store_tree(engine, fence, epoch, after, offered)
    prepared = Prepared(
        head=head,
        root=root,
        packs=packs,
        rows=after.manifest.rows - (await engine.commits.get(head)).manifest.rows,
        last=after.manifest.last,
        watched=_packed(premises.states.keys() | change.states.keys()),
        absent=_packed(premises.absent),
        source=source,
        highest=max([offered.manifest.last if offered else 0, *premises.states, *premises.absent]),
    )
    change = replace(change, states={}, shadows=[], seen=[], masks={}, prepared=prepared)
    return Plan(change, replace(premises, states={}, absent=[]), plan.counts)


async def _store_tree(
    engine: Engine, fence: Fence, epoch: int, version: Version, source: Version | None
) -> tuple[Pointer, list[str]]:
    """A leaf that comes out as the source's is shared with it, so that later merges skip it."""
    leaves: dict[int, tuple[Pointer, int]] = {}
    pending: dict[int, tuple[Pointer, int]] = {}
    nodes: list[Node] = []
    packs: list[str] = []
    for index in sorted({*version.drafted, *version.tail_by_leaf}):
        await asyncio.sleep(0)
        tail = version.tail_by_leaf.get(index, {})
        leaf = tree.changed_leaf(await version.stored_leaf(index), index, tail, version.manifest.masks, nodes)
        shared = await tree.leaf_pointer(engine.commits, source.base.root, index) if source else None
        if shared and leaf.equals(await engine.commits.leaf(shared)):
            leaves[index] = shared, leaf.rows()
            continue
        pending[index] = tree.add_leaf(leaf, nodes)
        if sum(map(_size_bytes, nodes)) >= PACK_BYTES:
            packs.append(await store_nodes(engine, fence, epoch, nodes))
            leaves |= {index: (packs[-1] + at, rows) for index, (at, rows) in pending.items()}
            pending, nodes = {}, []
    root, _ = await tree.relink(engine.commits, version.base.root, leaves | pending, nodes)
    packs.append(await store_nodes(engine, fence, epoch, nodes))
    return packs[-1] + root, packs


def _size_bytes(node: Node) -> int:
    if isinstance(node, Leaf):
        return len(node.states) + len(node.cuts or b"")
    return len(node.cuts) if isinstance(node, LargeMask) else 0


def _packed(numbers: Iterable[int]) -> bytes:
    return np.sort(np.fromiter(numbers, "<i8")).tobytes()
