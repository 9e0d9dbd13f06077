"""Serving a request in a folder, whose processes have no deputy, and so run each other's errands."""

from dataclasses import replace
from functools import partial
from typing import Any, cast

import msgspec
import pyarrow as pa

from hedgerow.api.access import OWNER
from hedgerow.api.request import Request
from hedgerow.engine import identity
from hedgerow.engine.coordination.joining import Turns
from hedgerow.engine.core import Engine, LocalCommitter
from hedgerow.engine.incarnation import BoundRefs
from hedgerow.engine.landing.errands import Errands, Mandate, Offer
from hedgerow.engine.operations.allowance import briefly
from hedgerow.enrich.protocol import Coordinator
from hedgerow.errors import Barred, HedgerowError, OpIdReused, Unavailable
from hedgerow.service import wire
from hedgerow.service.messages import CreateRef, DeleteBranch, DeleteBranches, Operation, Protect
from hedgerow.service.registry import REQUESTS, serve
from hedgerow.service.sizes import weigh

MOST_BYTES = 4 << 20
"""Of an errand's data, both as it goes through the refs and as another process expands it."""


async def serve_with_help(
    engine: Engine, coordinator: Coordinator, request: Request[Any], data: pa.Table | None
) -> tuple[Any, pa.Table | None]:
    answer = await _serve(engine, coordinator, request, data)
    # These leave no object, so refs that lacked them would look right. A cluster knows when it has started cold.
    if isinstance(request, CreateRef | DeleteBranch | DeleteBranches | Protect) and not engine.role:
        await identity.stamp(engine.refs, engine.objects, engine.store)
    return answer


async def _serve(
    engine: Engine, coordinator: Coordinator, request: Request[Any], data: pa.Table | None
) -> tuple[Any, pa.Table | None]:
    if not isinstance(request, Operation):
        return await serve(engine, coordinator, OWNER, request, data)
    offer = Offer(partial(_errand, request, data), partial(_run, engine, coordinator))
    try:
        with engine.errands.offering(request.op_id, offer):
            return await serve(engine, coordinator, OWNER, request, data)
    except HedgerowError as refusal:
        if offer.is_posted and not isinstance(refusal, Unavailable | Barred | OpIdReused):
            raise Unavailable(f"another process may yet land it, though here: {refusal}") from None
        raise


async def _errand(request: Operation, data: pa.Table | None) -> bytes:
    if data is not None and max(data.nbytes, await weigh(data)) > MOST_BYTES:
        return b""
    urgent = msgspec.structs.replace(request, is_failover=True)
    return msgspec.msgpack.encode((type(request).__name__, wire.encode_request(urgent, data)))


async def _run(engine: Engine, coordinator: Coordinator, errand: bytes, mandate: Mandate) -> None:
    """It lands through a queue of its own, since this process's is waiting for it."""
    kind, body = msgspec.msgpack.decode(errand, type=tuple[str, bytes])
    request, data = wire.decode_request(body, REQUESTS[kind])
    errands = Errands(mandate)
    committer = LocalCommitter(cast(BoundRefs, engine.refs), engine.commits, engine.recall, errands)
    helper = replace(engine, committer=committer, errands=errands, turns=Turns())
    await briefly(partial(serve, helper, coordinator, OWNER, request, data))
