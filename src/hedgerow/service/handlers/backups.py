"""Requests that copy a whole store out, or fill an empty one."""

import pyarrow as pa

from hedgerow.backup import cut, passes, protocol, restoring
from hedgerow.collect import holds, linked, logparts
from hedgerow.engine.core import Engine
from hedgerow.engine.links import absorbed
from hedgerow.service.registry import handler
from hedgerow.util.tasks import map_limited


@handler
async def read_refs(engine: Engine, request: protocol.ReadRefs) -> dict[str, bytes]:
    await engine.verify_refs()
    return await cut.read_all(engine.refs)


@handler
async def read_objects(engine: Engine, request: protocol.ReadObjects) -> pa.Table | None:
    return protocol.as_data(*await passes.read_some(engine.objects, request.names))


@handler
async def hold_objects(engine: Engine, request: protocol.HoldObjects) -> None:
    await holds.renew(engine.refs, request.hold, request.epoch)


@handler
async def count_unread(engine: Engine, request: protocol.CountUnread) -> list[int | None]:
    rows, last, _ = await linked.first_rows(engine, logparts.chosen(engine, request.segments))

    async def count(number: int) -> int | None:
        return len(await absorbed.left(engine, rows[number], request.absorbed)) if number in rows else None

    return await map_limited(count, [number for number in request.segments if number <= last])


@handler
async def begin_restore(engine: Engine, request: protocol.BeginRestore) -> bool:
    return await restoring.begin(engine, request.nonce, request.cut)


@handler
async def find_lacking(engine: Engine, request: protocol.FindLacking) -> list[bool]:
    return await restoring.lacking(engine, request.names)


@handler
async def restore_object(engine: Engine, request: protocol.RestoreObject, data: pa.Table) -> None:
    await restoring.put(engine, request.nonce, request.cut, request.name, protocol.from_data(data))


@handler
async def restore_refs(engine: Engine, request: protocol.RestoreRefs) -> None:
    await restoring.load(engine, request.nonce, request.changes)


@handler
async def finish_restore(engine: Engine, request: protocol.FinishRestore) -> None:
    await restoring.finish(engine, request.nonce, request.cut, request.store, request.epoch)
