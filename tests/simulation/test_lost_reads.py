"""One lost read does not end an operation's try, and an outage is reported without more delay."""

import asyncio
from itertools import count

import pyarrow as pa
import pytest
from history import History
from world import NO_INLINE_PACKS, simulate

from hedgerow.errors import Unavailable
from hedgerow.service import messages


def test_a_cold_merge_lands_at_its_first_try_whichever_read_is_lost():
    async def story(world, lost_at):
        history, reads = History(world, [await world.start()]), count()
        await history.branch("main")
        await history.branch("job", "main")
        for step in range(4):
            await history.add("main", {f"s{step}": step, f"m{step}": step})
            await history.add("job", {f"s{step}": step, f"j{step}": step})

        async def lose(method, *_):
            if method in ("get", "scan") and next(reads) == lost_at:
                raise Unavailable("the request was lost")

        cold = await world.start()
        cold.before_call = lose
        merged = await cold.request(messages.Merge("job", "main", "merge", op_id="merge"))
        assert (merged.added, merged.unchanged) == (4, 4)
        return next(reads) > lost_at

    assert (
        next(at for at in count() if not simulate(0, lambda world, at=at: story(world, at), NO_INLINE_PACKS))
        > 10
    )


@pytest.mark.parametrize(("failing_seconds", "expected_reads"), [(0, 3), (5, 1)])
def test_an_outage_ends_the_try(failing_seconds, expected_reads):
    async def story(world):
        process, reads = await world.start(), []

        async def fail(method, *_):
            reads.append(method)
            await asyncio.sleep(failing_seconds)
            raise Unavailable("nobody answers")

        process.before_call = fail
        with pytest.raises(Unavailable):
            await process.request(messages.ImportRows("main", op_id="add"), pa.table({"id": ["a"]}))
        assert reads.count("get") == expected_reads

    simulate(0, story)
