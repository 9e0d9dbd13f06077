"""A deletion leaves nothing behind, whatever repair and other readers of the log were doing."""

import asyncio
import os

from replica_rig import with_rig

from hedgerow.cluster.replicas import handlers, messages
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.object_logs import LoggedObjects
from hedgerow.storage.object_logs.listing import Listing
from hedgerow.storage.objects import object_name

STORED = {object_name(1, data): data for data in (bytes([number]) * 100 for number in range(20))}


@with_rig
async def test_copies_that_are_deleted_on_their_way_are_not_stored(rig):
    rig.describe("a b c")
    await rig.start("a b")
    stored = await rig.fill(10)
    was_read, may_answer = asyncio.Event(), asyncio.Event()

    def delayed(node):
        serve = handlers.blob_handlers(rig.new_peers(rig.cluster.node(node)))[messages.FETCH.name]

        async def fetch(body):
            answer = await serve(body)
            was_read.set()
            await may_answer.wait()
            return answer

        return fetch

    for node in "ab":
        await rig.start(node, fetch=delayed(node))
    await rig.start("c")
    await was_read.wait()
    await rig.objects.delete(list(stored))
    may_answer.set()
    await rig.settled()

    assert await rig.objects.epochs() == []


@with_rig
async def test_a_deletion_waits_for_copies_that_repair_is_storing(rig):
    rig.describe("a")
    keeper, server = Disk(rig.cluster.node("a")), Disk(rig.cluster.node("a"))
    keeper.notes.mkdir(parents=True)
    put_new, has_begun = keeper.objects.put_new, asyncio.Event()

    async def put_late(objects):
        has_begun.set()
        await asyncio.wait([deleting], timeout=1)
        await put_new(objects)

    async def delete():
        await has_begun.wait()
        await server.delete(list(STORED))

    keeper.objects.put_new, deleting = put_late, asyncio.create_task(delete())
    await asyncio.gather(keeper.put_fetched(STORED), deleting)

    assert await server.objects.epochs() == []


def test_a_reader_saves_no_index_of_a_log_that_was_deleted_meanwhile(tmp_path, monkeypatch):
    objects, remove_files = LoggedObjects(tmp_path), FolderObjects.remove
    asyncio.run(objects.put_new(STORED))
    os.utime(objects.log_file(1), (0, 0))  # A quiet log is due for an index.
    reader = Listing(objects.epoch_folder(1), 1, None, True, os.O_RDONLY)
    monkeypatch.setattr(FolderObjects, "remove", lambda *args: reader.save_if_due() or remove_files(*args))

    objects.remove(list(STORED))
    reader.close()

    assert objects.list_epochs() == []
