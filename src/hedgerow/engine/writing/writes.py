"""Importing rows and attaching keys.

Most writes bring only what is new. So a write stores its segment first, and one probe then tells it both
whether the branch has any of it and who its rivals are. A write that is likely to overlap compares first.
"""

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine import lookup
from hedgerow.engine.intake import Intake
from hedgerow.engine.operation import Attempt
from hedgerow.engine.writing.draft import Draft
from hedgerow.errors import InvalidInput
from hedgerow.format import segment
from hedgerow.format.claims import claim_addresses
from hedgerow.outcomes import Commit
from hedgerow.revisions import Policy, Revisions
from hedgerow.tasks import map_limited, offload

_COMPARE_FIRST_BYTES = 8 << 20
"""A larger part is not stored on a guess, since a rerun would upload it for nothing."""
_PARTS_AT_ONCE = 4


async def import_rows(attempt: Attempt, branch: str, intake: Intake) -> Commit:
    table = intake.table
    draft = await _begin(attempt, branch, table.schema, "")
    draft.unchanged += intake.repeats

    async def add(part: slice) -> None:
        rows, claims = table[part], intake.claims.take(part)
        if rows.nbytes <= _COMPARE_FIRST_BYTES:
            candidate = await draft.stage(None, (), _arrays(rows), claims)
            if not await draft.is_opposed(candidate):
                return draft.adopt(candidate, written=True)
        await draft.join_rows(rows, claims, np.zeros(rows.num_rows, np.int64))

    # One part at a time, so that the rows take their addresses in the order given.
    for part in await offload(table.nbytes, segment.cut, table):
        await add(part)
    await draft.check(f"the import into {branch!r}")
    return await draft.land()


async def attach(attempt: Attempt, branch: str, producer: str, intake: Intake, policy: Policy) -> Commit:
    table = intake.table.drop_columns("id")
    keys = tuple(table.column_names)
    draft = await _begin(attempt, branch, table.schema, f"{producer}/")
    draft.unchanged += intake.repeats * len(keys)
    addresses = await lookup.require_rows(attempt.engine, draft.target, intake.table["id"], intake.claims)
    if (addresses[1:] < addresses[:-1]).any():
        order = np.argsort(addresses)
        addresses, table = addresses[order], await offload(table.nbytes, table.take, order)

    async def add(part: slice) -> None:
        where, columns = addresses[part], _arrays(table[part])
        if policy != "replace" and table[part].nbytes <= _COMPARE_FIRST_BYTES:
            candidate = await draft.stage(producer, keys, columns, claim_addresses(producer, where))
            if not await draft.is_opposed(candidate):
                return draft.adopt(candidate, written=True)
        given = {key: Revisions.first(columns[key]) for key in keys}
        await draft.join_values(producer, where, given, np.zeros(len(where), np.int64), policy)

    await map_limited(add, await offload(table.nbytes, segment.cut, table), _PARTS_AT_ONCE)
    await draft.check(f"the attach to {branch!r}")
    return await draft.land()


async def _begin(attempt: Attempt, branch: str, schema: pa.Schema, prefix: str) -> Draft:
    draft = await Draft.begin(attempt, branch)
    clashes = draft.take_types({prefix + field.name: segment.encode_type(field.type) for field in schema})
    for column, (ours, theirs) in clashes.items():
        raise InvalidInput(f"the column {column!r} is {ours} on {branch!r}, but {theirs} in this write")
    return draft


def _arrays(table: pa.Table) -> dict[str, pa.Array]:
    return {name: values.canonical(table[name]) for name in table.column_names}
