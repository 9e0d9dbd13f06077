"""Copying what a source knows of many segments into a version, a leaf at a time. Nothing is stored."""

import asyncio
from dataclasses import replace

import msgspec
import numpy as np

from hedgerow.engine.graph.version import Version
from hedgerow.format import masks, tree
from hedgerow.format.claims import I64, Mask
from hedgerow.format.states import CONTESTED, LIVE, ROWS, SEEN, SHADOWS


async def graft(version: Version, source: Version, numbers: I64) -> Version:
    """The version, holding these ascending segments just as the source does. It must hold none of them yet.

    It also sees what the source has only seen, and learns which other segments are contested there.
    """
    old = version.manifest
    drafted, tail, tail_masks, rows = dict(version.drafted), dict(old.states), dict(old.masks), old.rows
    for index in await source.leaves_apart(version):
        await asyncio.sleep(0)
        first = index << tree.LEAF_BITS
        offered, own = await source.leaf(index), await version.leaf(index)
        is_taken = np.zeros(len(own), bool)
        is_taken[numbers[slice(*numbers.searchsorted((first, first + len(own))))] - first] = True
        states = _joined(own, offered, is_taken)
        if not (changes := states != own).any():
            continue
        rows += int((offered[is_taken] & ROWS).sum())
        stored, theirs = await version.stored_leaf(index), await source.stored_leaf(index)
        kept = stored.cuts[~is_taken[stored.cuts >> masks.CUT_BITS]]
        cuts = np.sort(np.append(kept, theirs.cuts[is_taken[theirs.cuts >> masks.CUT_BITS]]))
        large = {number: mask for number, mask in stored.large.items() if not is_taken[number - first]}
        large |= {number: mask for number, mask in theirs.large.items() if is_taken[number - first]}
        drafted[index] = tree.OpenLeaf(np.where(changes, states, stored.states), cuts, large)
        for at in version.tail_by_leaf.get(index, ()):
            tail[first + at] = int(states[at])
        for at in source.tail_by_leaf.get(index, ()):
            if is_taken[at] and (mask := source.manifest.masks.get(first + at)):
                tail[first + at], tail_masks[first + at] = int(states[at]), mask
    last = max(old.last, int(numbers.max(initial=0)))
    manifest = msgspec.structs.replace(old, rows=rows, last=last, states=tail, masks=tail_masks)
    return replace(version, manifest=manifest, drafted=drafted)


def _joined(own: I64, offered: I64, is_taken: Mask) -> I64:
    """A shadow is copied where there was none, so that a leaf which was empty comes out as the source's."""
    copied = np.where(own == 0, offered, own | offered & ~SHADOWS)
    flagged = own | CONTESTED * (offered & SEEN == 0)
    return np.where(own & SEEN, own, np.where(is_taken | (offered & LIVE == 0), copied, flagged))
