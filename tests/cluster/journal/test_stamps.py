"""A cluster leaves a mark after a change of any kind, and none while it stands still."""

import asyncio
from types import SimpleNamespace

from refs_rig import eventually, with_rig

from hedgerow.cluster.node.identity import stamp_forever
from hedgerow.engine import identity
from hedgerow.storage.folder import FolderObjects


@with_rig("a")
async def test_a_change_that_writes_no_segment_and_opens_no_epoch_is_stamped(rig):
    await rig.serve()
    objects = FolderObjects(rig.folder / "objects")
    store = (before := await identity.open_store(rig.refs, objects)).store

    async def is_due():
        return (await identity.read(rig.refs, may_be_stale=True)).has_changed_since_stamp()

    async def is_marked():
        return before.history.mark.name not in await objects.marks()

    assert not await is_due()
    await rig.refs.commit({}, {"op/a pin": b""})
    assert await is_due()
    engine = SimpleNamespace(refs=rig.refs, objects=objects, store=store)
    stamping = asyncio.create_task(stamp_forever(len(rig.names), engine, 0))
    await eventually(is_marked)
    stamping.cancel()
    assert not await is_due()
