"""Which ids are withdrawn."""

import os
from functools import partial

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import old
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.rules import rulings, stored_cells
from hedgerow.engine.rules.merge_rules import EMPTY, NAME_BYTES, Cell, Namer, Removal
from hedgerow.engine.rules.rulings import Step
from hedgerow.format.claims import I64, Claims, Mask
from hedgerow.util.tasks import offload


async def among(
    engine: Engine, version: Version, found: Found, claims: Claims, or_restored: bool = False
) -> Mask:
    """Given where the version has the rows with these claims."""
    is_withdrawn: Mask = ((found.rows == 0) | or_restored) & (found.revisions != 0)
    if not len(at := np.flatnonzero(is_withdrawn)):
        return is_withdrawn
    steps = await old.read_rows(engine, version, found.take(at), claims.take(at))
    ask = partial(
        rulings.for_each, partial(_is_withdrawn, or_restored), steps, [], np.arange(len(at)), len(at)
    )
    is_withdrawn[at] = (await offload(len(at) * rulings.WORK_BYTES, ask))[0]
    return is_withdrawn


def _is_withdrawn(or_restored: bool, cell: Cell, _: Cell, __: Namer) -> tuple[int, bytes]:
    return bool(cell.withdrawals()) if or_restored else cell.is_withdrawn(), stored_cells.encode(EMPTY)


async def beyond(ones: list[Step], others: list[Step], count: int) -> tuple[Mask, pa.Array]:
    """Where the ones have withdrawals that the others lack, and encoded cells that only name those."""

    def work(one: Cell, other: Cell, _: Namer) -> tuple[int, bytes]:
        removals = {name: Removal(name, 0, True) for name in sorted(one.withdrawals() - other.withdrawals())}
        return bool(removals), stored_cells.encode(Cell({}, removals, frozenset()))

    ask = partial(rulings.for_each, work, ones, others, np.arange(count), count)
    has_more, cells = await offload(count * rulings.WORK_BYTES, ask)
    return has_more != 0, pa.array(cells, pa.binary())


def renewing(at: I64) -> Step:
    """The step that withdraws these ids anew."""
    return Step(at, [], partial(stored_cells.withdraw_again, os.urandom(NAME_BYTES), stored_cells.NOW))
