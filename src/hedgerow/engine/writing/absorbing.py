"""Storing the bytes of links. They become rows of the hidden branch `ABSORBED`, one for each link.

So they are collected, repaired, checked and backed up as any audio is, and no commit that has a link changes.
"""

import os
from collections.abc import Sequence

import pyarrow as pa

from hedgerow.api.access import Permit
from hedgerow.api.limits import ABSORBED
from hedgerow.api.outcomes import Failure, Outcome
from hedgerow.engine.branching import naming
from hedgerow.engine.core import Engine
from hedgerow.engine.links import absorbed
from hedgerow.engine.operations.intake import take_in
from hedgerow.engine.operations.operation import Attempt, Intent, Unread, perform
from hedgerow.engine.payloads import uploads
from hedgerow.engine.writing import writes
from hedgerow.errors import InvalidInput
from hedgerow.format import keyed_rows, links, payloads
from hedgerow.format.payloads import APART
from hedgerow.util.tasks import offload


async def absorb(engine: Engine, token: str, wanted: Sequence[bytes], data: pa.Array) -> None:
    """The only way into that branch. It takes no bytes but those that the links' rows are named by."""
    named = await offload(data.nbytes, payloads.name, {"payload": data})
    if not named.names.equals(payloads.name({APART: pa.array(wanted, pa.binary())}).names):
        raise InvalidInput("a payload does not have the hash that its link gives")
    table = pa.table({"id": pa.array(map(links.absorbed_id, wanted), pa.string()), "payload": data})
    keyed, promises, chunks = await offload(data.nbytes, keyed_rows.divide, table, token)
    intake = await offload(keyed.nbytes, take_in, engine.store.secret, keyed, None)
    rows = uploads.Rows(intake, promises, chunks, None)

    async def create(attempt: Attempt) -> Outcome:
        return await naming.create(attempt, "branch", ABSORBED, None, exist_ok=True)

    async def write(attempt: Attempt) -> Outcome:
        if attempt.is_guess:
            raise Unread
        draft = await writes.begin_import(attempt, ABSORBED, intake)
        placed = intake._replace(table=await rows.placed(attempt, draft.target))
        return await writes.import_rows(attempt, ABSORBED, placed)

    for work in [write] if await absorbed.branch(engine) else [create, write]:
        intent = Intent(Permit(token, ABSORBED, "allowed"), f"absorb-{os.urandom(16).hex()}", b"")
        if isinstance(outcome := await perform(engine, intent, [ABSORBED], work), Failure):
            raise outcome.exception()
