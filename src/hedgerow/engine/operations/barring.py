"""Barring the tries of a call that are under way, so that a refusal is final and the op id stays free.

Every try has a *ticket*, at first 0, and lands only if that is the revision of its call's `BARRED` key. A try with
another ticket is told the right one. If its client still waits for it, the client sends it again at once. A try that
was given up is not sent again, and so never lands.

A *call* is a request without its data, since refused data may have no hash.
"""

from hedgerow.api import limits
from hedgerow.engine.core import Engine
from hedgerow.format import records


async def bar(engine: Engine, op_id: str, ref: str | None, call: bytes) -> int | None:
    """The new ticket, or None if the op id has an outcome."""
    limits.check_name("the op id", op_id)
    while True:
        fence, _, (stored,) = await engine.read([], [records.OP + op_id])
        if stored is not None:
            return None
        guards = {records.OP + op_id: 0, **fence.guard()}
        if ticket := await engine.refs.commit(guards, {records.barred_key(op_id, ref, call): b""}):
            return ticket
