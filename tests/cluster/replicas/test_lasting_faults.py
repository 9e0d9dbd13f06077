"""Memory stays level under a fault that lasts."""

import asyncio
import gc
import tracemalloc
import weakref
from types import SimpleNamespace

import pytest
from replica_rig import with_rig

from hedgerow.cluster.worker import memory
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import object_name


@pytest.fixture
def no_automatic_collections():
    thresholds = gc.get_threshold()
    gc.disable()
    yield
    tracemalloc.stop()
    gc.unfreeze()
    gc.set_threshold(*thresholds)
    gc.enable()


@pytest.mark.usefixtures("no_automatic_collections")
@pytest.mark.parametrize("size", [100_000, 3 << 20])
@pytest.mark.parametrize("writer", "ab")
@with_rig
async def test_a_refused_copy_keeps_no_payload_alive(rig, writer, size, monkeypatch):
    monkeypatch.setattr(FolderObjects, "room", lambda self: -1 if self.path.parent.name == "a" else 1 << 40)
    rig.describe("a b c")
    await rig.start(keeper=False)
    objects = rig.objects_on(writer)
    for count in range(24):
        if count == 4:
            tracemalloc.start()
        await objects.put(object_name(1, data := rig.random.randbytes(size)), data)
        while any(objects._writer._post._stragglers.values()):
            await asyncio.sleep(0.01)
    assert tracemalloc.get_traced_memory()[0] < 10 * size


@pytest.mark.usefixtures("no_automatic_collections")
@pytest.mark.parametrize("age", ["young", "old", "set aside"])
def test_a_few_large_objects_in_a_cycle_are_freed(age, monkeypatch):
    class Process:
        """The real one need not grow, since it has the room that earlier tests freed."""

        def memory_info(self):
            return SimpleNamespace(rss=tracemalloc.get_traced_memory()[0], shared=0)

    class Cycle:
        pass

    async def main():
        collecting = asyncio.create_task(memory.collect_cycles())
        await asyncio.sleep(0)
        alive = weakref.ref(cycle := Cycle())
        if age == "old":
            gc.collect()
        while age == "set aside" and any(each is cycle for each in gc.get_objects()):
            await asyncio.sleep(0.01)
        cycle.held = cycle, b"x" * ((age != "young") << 26)
        del cycle
        async with asyncio.timeout(60):
            while alive():
                await asyncio.sleep(0.01)
        collecting.cancel()

    for name, value in {"_SECONDS": 0.01, "_GROWTH_SHARE": 0, "_LEAST_GROWTH_BYTES": 1 << 20}.items():
        monkeypatch.setattr(memory, name, value)
    monkeypatch.setattr(memory, "_FRUITLESS_SHARE", 1e-9 if age == "set aside" else 1)
    monkeypatch.setattr(memory, "psutil", SimpleNamespace(Process=Process))
    tracemalloc.start()
    asyncio.run(main())
