"""Serving a request in a folder, whose processes have no deputy, and so run each other's errands."""

from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple, cast

import msgspec
import pyarrow as pa

from hedgerow.api.access import OWNER
from hedgerow.api.request import Request
from hedgerow.engine import identity
from hedgerow.engine.coordination.lease import Running
from hedgerow.engine.core import Engine, LocalCommitter
from hedgerow.engine.identity import BoundRefs
from hedgerow.engine.landing.reservation import Errands, Mandate, Offer
from hedgerow.engine.operations.allowance import briefly
from hedgerow.enrich.protocol import Coordinator
from hedgerow.errors import Barred, HedgerowError, OpIdReused, Unavailable
from hedgerow.service import wire
from hedgerow.service.messages import CreateRef, DeleteBranch, DeleteBranches, Operation, Protect
from hedgerow.service.registry import REQUESTS, serve
from hedgerow.service.wire import weigh
from hedgerow.storage.objects import Bytes, object_name
from hedgerow.util import memory
from hedgerow.util.tasks import offload

MOST_BYTES = 4 << 20
"""Of the data of an errand that goes through the refs, and that any process may expand."""


class _Stored(NamedTuple):
    """A larger one's request. Nothing publishes the object, so it is swept with its epoch."""

    object: str
    cost_bytes: int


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
    offer = Offer(partial(_errand, engine, request, data, {}), partial(_run, engine, coordinator))
    try:
        with engine.errands.offering(request.op_id, offer):
            return await serve(engine, coordinator, OWNER, request, data)
    except HedgerowError as refusal:
        if offer.is_posted and not isinstance(refusal, Unavailable | Barred | OpIdReused):
            raise Unavailable(f"another process may yet land it, though here: {refusal}") from None
        raise


async def _errand(
    engine: Engine, request: Operation, data: pa.Table | None, stored: dict[int, _Stored]
) -> bytes:
    """`stored` remembers, by epoch, where its request lies."""
    kind, urgent = type(request).__name__, msgspec.structs.replace(request, is_failover=True)
    if data is None or (size_bytes := max(data.nbytes, await weigh(data))) <= MOST_BYTES:
        return msgspec.msgpack.encode((kind, wire.encode_request(urgent, data)))

    def encode(epoch: int) -> tuple[str, Bytes]:
        return object_name(epoch, body := wire.encode_request(urgent, data)), body

    with suppress(Unavailable):
        if (epoch := (await engine.read([], []))[0].epoch) not in stored:
            _require_memory(data.nbytes)
            name, body = await offload(size_bytes, encode, epoch)
            await engine.objects.put(name, body)
            stored[epoch] = _Stored(name, request.own_cost.of(size_bytes, len(data))[1])
        return msgspec.msgpack.encode((kind, stored[epoch]))
    return b""


def _require_memory(size_bytes: int) -> None:
    """Help only saves time, so it must not endanger the program that gives or asks for it."""
    if 2 * size_bytes > memory.spare_bytes():
        raise Unavailable("this process has no memory to spare for an errand")


async def _run(engine: Engine, coordinator: Coordinator, errand: bytes, mandate: Mandate) -> None:
    """It lands through a queue of its own, since this process's is waiting for it."""
    kind, given = msgspec.msgpack.decode(errand, type=tuple[str, bytes | _Stored])
    if isinstance(given, _Stored):
        _require_memory(given.cost_bytes)
    body = await engine.objects.get(given.object) if isinstance(given, _Stored) else given
    request, data = await offload(len(body), wire.decode_request, body, REQUESTS[kind])
    errands = Errands(mandate)
    committer = LocalCommitter(cast(BoundRefs, engine.refs), engine.commits, engine.recall, errands)
    helper = replace(engine, committer=committer, errands=errands, running=Running())
    await briefly(partial(serve, helper, coordinator, OWNER, request, data))
