"""Applying the merge rules to many cells, and saying as arrays what became of each."""

import os
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import merge_rules
from hedgerow.engine.cells.merge_rules import NAME_BYTES, Cell, Occasion, Policy, Refusal
from hedgerow.engine.cells.stored_cells import NOW
from hedgerow.format.claims import I64, Mask

WORK_BYTES = 1 << 13
"""Ruling on a cell takes about as long as other work on this many bytes."""


class Rulings(NamedTuple):
    cells: list[Cell]
    """A refused one stays ours."""
    refusals: dict[Refusal, I64]
    keeps_ours: Mask
    takes_theirs: Mask
    """If neither, the cell is absent. Equal content counts as ours."""
    suppressed: Mask
    """Whether a removal kept their content out."""
    supersedes: Mask
    is_ours: Mask
    """Whether the result is just our cell, so that nothing need be stored."""
    is_theirs: Mask


def are_equal(ones: pa.Array, others: pa.Array) -> Mask:
    """For the names of contents. Null is none."""
    return np.fromiter(map(merge_rules.are_equal, ones.tolist(), others.tolist()), bool, len(ones))


def rule(ours: Sequence[Cell], theirs: Sequence[Cell], policies: Sequence[Policy]) -> Rulings:
    now, cells, facts = Occasion(NOW, os.urandom(NAME_BYTES)), [], []
    refusals: dict[Refusal, list[int]] = {}
    for at, (mine, other, policy) in enumerate(zip(ours, theirs, policies, strict=True)):
        cell = merge_rules.rule(mine, other, policy, now)
        offered = other.content
        if isinstance(cell, str):
            refusals.setdefault(cell, []).append(at)
            cell, offered = mine, None
        content = cell.content
        keeps_ours = content is not None and merge_rules.are_equal(content, mine.content)
        cells.append(cell)
        facts.append(
            (
                keeps_ours,
                content is not None and not keeps_ours,
                offered is not None and (content is None or bool(cell.keeping_out(offered))),
                merge_rules.supersedes(mine, other, cell),
                cell == mine,
                cell == other,
            )
        )
    masks = np.array(facts, bool).reshape(-1, 6).T
    return Rulings(cells, {why: np.array(at) for why, at in refusals.items()}, *masks)
