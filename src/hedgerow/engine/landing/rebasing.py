"""Landing a prepared tree. The queue replays on it what the branch did meanwhile, and that is its whole cost."""

import asyncio
from dataclasses import replace

import msgspec
import numpy as np

from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.graph.version import Version
from hedgerow.format import masks, tree
from hedgerow.format.change import Prepared
from hedgerow.format.claims import among
from hedgerow.format.states import CONTESTED, LIVE, MASKED, SEEN, SHADOWS, shadowed


async def rebase(commits: Commits, head: Version, prepared: Prepared) -> Version | None:
    """The head with the prepared changes, or None if they are stale. It has a new root, so it must be flushed."""
    planned = await commits.version(prepared.head)
    source = await commits.version(prepared.source) if prepared.source else None
    watched, absent = (np.frombuffer(each, "<i8") for each in (prepared.watched, prepared.absent))
    tail: dict[int, int] = {}
    tail_masks: dict[int, bytes] = {}
    for index in await head.leaves_apart(planned):
        await asyncio.sleep(0)
        now, before = await head.leaf(index), await planned.leaf(index)
        if not len(at := np.flatnonzero(now != before)):
            continue
        numbers, now, before = at + (index << tree.LEAF_BITS), now[at], before[at]
        is_stale = among(numbers, watched) | among(numbers, absent) & (now & LIVE != 0)
        if source:
            offered = await source.states(numbers)
            is_stale |= (before & SEEN == 0) & (offered != 0) & ((offered | now) & LIVE != 0)
        if is_stale.any():
            return None
        after = (await commits.find_leaf(prepared.root, index)).states[at]
        states = np.where((after ^ before) & SHADOWS, shadowed(now), now) | after & (SEEN | CONTESTED)
        tail.update(zip(numbers.tolist(), states.tolist(), strict=True))
        for number in numbers[now & MASKED != 0].tolist():
            tail_masks[number] = masks.encode(await head.cuts(number))
    rows, last = head.manifest.rows + prepared.rows, max(head.manifest.last, prepared.last)
    manifest = msgspec.structs.replace(head.manifest, rows=rows, last=last, states=tail, masks=tail_masks)
    return replace(head, manifest=manifest, base=msgspec.structs.replace(head.base, root=prepared.root))
