"""Cells of earlier formats. This package adds the facts that those did not store, as steps after the stored ones.

Old cells cannot be rewritten, since the ids of commits depend on their bytes. Other code uses only this module. Each
function first asks `formats` whether anything is old, so a new store never enters the other modules:

    dating      formats 1 and 2: the times of puts and removals
    twins       formats 1 and 2: which replacements are the same one
    row_types   formats 1 and 2: the types of superseded rows
    marks       formats 1 to 4: which removals are withdrawals
    reverts     releases before 0.8.0: which withdrawals a revert ended

See `journal/old-cells.md`.
"""

from collections.abc import Sequence

import pyarrow as pa

from hedgerow.engine.cells import row_revisions
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.cells.old import dating, formats, marks, reverts, row_types, twins
from hedgerow.engine.cells.old.formats import goes_back_to, is_revert, not_by_reverts, notes_among
from hedgerow.engine.cells.old.marks import LAST_UNMARKED_FORMAT, TAKEN_BACK
from hedgerow.engine.cells.value_revisions import Cells, Side
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.rules.rulings import Step
from hedgerow.format.claims import I64, Claims

__all__ = ["LAST_UNMARKED_FORMAT", "TAKEN_BACK", "goes_back_to", "is_revert", "not_by_reverts", "notes_among"]

_LAST_UNTYPED_FORMAT = 2
_LAST_UNENDED_FORMAT = 5
"""Release 0.7.0 wrote it, and its reverts left the withdrawals that they ended in the cell."""


async def read_rows(engine: Engine, version: Version, found: Found, claims: Claims) -> list[Step]:
    """The steps of the cells of the rows with these claims, dated and marked. `found` is where the version has them."""
    return await _marked(
        engine, version, await read_dated_rows(engine, version, found, claims), found, claims
    )


async def read_dated_rows(engine: Engine, version: Version, found: Found, claims: Claims) -> list[Step]:
    """As `read_rows`, for a caller that does not ask about withdrawals."""
    return await _dated_rows(engine, version, (await row_revisions.read(engine, found)).steps, claims)


async def rows_to_join(
    engine: Engine, version: Version, steps: list[Step], found: Found, claims: Claims, other: pa.Table | I64
) -> list[Step]:
    """The stored steps of rows, dated, marked and typed, before they meet a write's rows or those at some addresses."""
    steps = await _marked(engine, version, await _dated_rows(engine, version, steps, claims), found, claims)
    if found.revisions.any() and await goes_back_to(engine, version, _LAST_UNTYPED_FORMAT):
        return steps + await row_types.typing_steps(engine, version, found.revisions, claims, other)
    return steps


async def dated_values(
    engine: Engine, version: Version, steps: list[Step], producer: str, key: str, rows: I64
) -> list[Step]:
    """The stored steps of one key of these rows, and one that dates them if any needs it."""
    if not len(at := formats.undated(steps)):
        return steps
    return [*steps, await dating.of_values(engine, version, at, producer, key, rows)]


async def twin_steps(cells: Cells, sides: Sequence[Side], made: list[list[Step]]) -> list[list[Step]]:
    """For each side, the steps that recognise the replacements which the other made under another name."""
    return await twins.steps(cells, sides, made) if formats.may_have_twins(sides) else [[], []]


async def _dated_rows(engine: Engine, version: Version, steps: list[Step], claims: Claims) -> list[Step]:
    if not len(at := formats.undated(steps)):
        return steps
    return [*steps, await dating.of_rows(engine, version, at, claims)]


async def _marked(
    engine: Engine, version: Version, steps: list[Step], found: Found, claims: Claims
) -> list[Step]:
    """Dated steps, and those that mark or end the withdrawals of earlier releases."""
    if not (found.revisions.any() and await goes_back_to(engine, version, _LAST_UNENDED_FORMAT)):
        return steps
    steps = steps + await _marks(engine, version, steps, found, claims)
    return steps + await reverts.ending(engine, version, steps, claims, _read_unended)


async def _read_unended(engine: Engine, version: Version, found: Found, claims: Claims) -> list[Step]:
    steps = await read_dated_rows(engine, version, found, claims)
    return steps + await _marks(engine, version, steps, found, claims)


async def _marks(
    engine: Engine, version: Version, steps: list[Step], found: Found, claims: Claims
) -> list[Step]:
    if found.revisions.any() and await goes_back_to(engine, version, LAST_UNMARKED_FORMAT):
        return await marks.steps_for(engine, version, steps, found, claims)
    return []
