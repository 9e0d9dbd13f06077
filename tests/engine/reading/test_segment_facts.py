"""Facts about segments are looked up once for all who ask, and old blocks of the log spare the upstream."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from hedgerow.collect import epochs, logparts
from hedgerow.engine.data.memo import Memo
from hedgerow.engine.data.segment_log import BLOCK, Log
from hedgerow.engine.data.segments import Segments
from hedgerow.errors import Unavailable
from hedgerow.folder.opening import open_folder
from hedgerow.format import segment
from hedgerow.format.claims import claim_ids

MANY = np.random.default_rng(1).integers(1, 5000, 20_000)


@pytest.mark.parametrize("first", ["succeeds", "fails", "is cancelled"])
def test_readers_share_a_look_up_but_not_its_failure(first):
    async def work():
        asked, go_on = [], asyncio.Event()

        async def find(numbers):
            asked.append(numbers)
            if len(asked) == 1:
                await go_on.wait()
                if first == "fails":
                    raise Unavailable("the log cannot be read")
            return {number: number % 7 for number in [*numbers, 9000]}

        memo = Memo(find, np.int8)
        leader, *others = [asyncio.create_task(memo.get(MANY)) for _ in range(4)]
        await asyncio.sleep(0)
        assert (await memo.get(np.array([6000]))).tolist() == [6000 % 7]  # A small read does not queue.
        if first == "is cancelled":
            leader.cancel()
        go_on.set()
        assert all((found == MANY % 7).all() for found in await asyncio.gather(*others))
        (outcome,) = await asyncio.gather(leader, return_exceptions=True)
        assert isinstance(outcome, BaseException) == (first != "succeeds")
        assert (await memo.get(np.array([9000]))).tolist() == [9000 % 7]
        assert len(asked) == (2 if first == "succeeds" else 3)

    asyncio.run(work())


async def moved_log(folder, last):
    """Each entry has its number as its width."""
    engine = await open_folder(folder)
    fence, ids = await epochs.current(engine.refs), pa.array(["a"])
    entry, *_ = segment.encode(fence.epoch, "", None, (), {"id": ids}, claim_ids(engine.store.secret, ids))
    entries = [replace(entry, plain_bytes=number) for number in range(1, last + 1)]
    await asyncio.gather(*(engine.committer.append(each, fence) for each in entries))
    await logparts.move_out(engine, last)
    return engine


def test_scattered_entries_take_a_page_each_and_outlive_their_block(tmp_path):
    async def work():
        engine, spans = await moved_log(tmp_path, 3 * BLOCK + 9), []

        class Watched:
            async def get(self, name, span=None):
                spans.append(span)
                return await engine.objects.get(name, span)

        async def widths(*numbers):
            return {n: entry.plain_bytes for n, entry in (await log.get(numbers)).items()}

        log = Log(engine.refs, Watched(), 1 << 20)
        edges = 1, 16, 17, BLOCK - 1, BLOCK, 2 * BLOCK - 1, 2 * BLOCK + 40, 3 * BLOCK + 2
        assert await widths(*edges) == await widths(*edges) == {n: n for n in edges}
        assert len(spans) == len(edges) - 1 and all(span.length < 8000 for span in spans)
        before = await logparts.objects(engine)
        await logparts.erase(engine, [5])
        await engine.objects.delete(list({*before} - {*await logparts.objects(engine)}))
        assert await widths(5, 6, BLOCK + 7) == {6: 6, BLOCK + 7: BLOCK + 7}

    asyncio.run(work())


def test_moved_blocks_come_from_their_objects_and_the_rest_from_the_upstream(tmp_path):
    last, dead = 2 * BLOCK + 100, [1, BLOCK - 1, BLOCK, 2 * BLOCK + 5]
    live = np.setdiff1d(np.arange(1, last + 1), dead)

    async def work():
        engine, asked = await moved_log(tmp_path, last), []
        await logparts.erase(engine, dead)

        async def upstream(first, upto):
            asked.append(first)
            return await engine.log.read(first)

        log = Log(engine.refs, engine.objects, 0, upstream)
        widths = Segments(log, engine.objects, 0).widths
        assert (await widths.get(live)).tolist() == live.tolist()
        assert asked == [2 * BLOCK]
        for number in dead:
            with pytest.raises(Unavailable, match=f"segment {number} was collected"):
                await widths.get(np.array([2, number]))
        for first in 1, 2, BLOCK, BLOCK + 1:
            assert await log.collected(first, last) == bytes(n in dead for n in range(first, 2 * BLOCK))

    asyncio.run(work())
