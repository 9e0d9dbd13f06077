"""What a holder and its keeper do differently while much is written."""

import asyncio
import os
from random import Random

from replica_world import simulate
from test_coded_objects import FIVE, without_repair
from test_rounds_of_puts import put

from hedgerow.cluster.replicas.repair import mover
from hedgerow.storage.object_logs import writes
from hedgerow.storage.objects import object_name


def test_puts_with_time_to_spare_share_a_write_and_one_with_none_takes_them_along():
    async def story(world):
        objects, began, times = world.machines["a"].disk.objects, world.loop.now, []
        world.patch(writes, "write_and_close", lambda *job: times.append(world.loop.now) or world.write(*job))

        async def put_at(seconds, spare_seconds):
            await asyncio.sleep(seconds)
            data = Random(seconds).randbytes(100)
            await objects.start_puts({object_name(1, data): data}, spare_seconds)

        await asyncio.gather(*map(put_at, [0, 1, 2, 10, 11, 20, 21], [5, 9, 9, 5, 0, 5, 1]))
        assert [round(it - began) for it in times] == [5, 11, 22]
        assert len(objects.list_names(1)) == 7

    without_repair(0, "a", story)


def test_pages_are_dropped_only_behind_a_stream():
    dropped = []

    async def story(world):
        await world.start()
        log = world.machines["a"].disk.objects.log_file(1)
        for _ in range(20):
            await put(world, 5)
        assert not dropped
        sizes = []
        for _ in range(200):
            await put(world, 0.05)
            sizes.append(os.path.getsize(log))
        assert sizes[50] < max(dropped) < sizes[-20 * writes.KEPT_SECONDS]

    def note(descriptor, start, count, advice):
        dropped.append(start + count)

    simulate(0, "a", story, [(writes, "KEPT_BYTES", 50_000), (os, "posix_fadvise", note)])


def test_what_is_out_of_place_waits_for_the_end_of_a_peak_but_not_for_ever():
    async def story(world):
        async def misplace():
            await put(world)
            name, data = next(reversed(world.published.items()))
            await (spare := world.machines[world.placement.row(name)[-1].id]).disk.objects.put(name, data)
            began = world.loop.now
            await world.until(lambda: name not in spare.held())
            return world.loop.now - began

        async def write():
            while True:
                await put(world, 0.2)

        await world.start()
        assert await misplace() < 10
        writing = asyncio.ensure_future(write())
        await asyncio.sleep(10)
        assert mover.PEAK_TIDY_REST_SECONDS < await misplace() < 3 * mover.PEAK_TIDY_REST_SECONDS
        world.loop.call_later(10, writing.cancel)
        assert await misplace() < 40
        for data in map(Random(0).randbytes, [10] * 20):
            await world.machines["a"].objects.put(object_name(3, data), data)
        writing = asyncio.ensure_future(write())  # In an old epoch, as repair does.
        await asyncio.sleep(25)
        assert await misplace() < 15
        writing.cancel()

    simulate(0, FIVE, story, [(mover, "PEAK_BYTES_A_SECOND", 4000)])
