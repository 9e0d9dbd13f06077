"""A question that nobody waits for is dropped. Any other call runs to its end."""

import asyncio
from functools import partial

import pytest
from replica_rig import eventually, with_rig


@pytest.mark.parametrize("how", ["cancelled", "given up", "hung up"])
@with_rig
async def test_a_holder_drops_the_questions_of_a_caller_that_has_left(rig, how):
    running = set()

    async def work(method, _):
        running.add(method)
        try:
            await asyncio.Event().wait()
        finally:
            running.remove(method)

    rig.describe("a")
    await rig.start(keeper=False, **{method: partial(work, method) for method in ("put", "report")})
    node = rig.cluster.node("a")
    calls = [rig.peers.start(node, "blobs", method, b"") for method in ("put", "report")]
    await eventually(lambda: asyncio.sleep(0, len(running) == 2))
    if how == "cancelled":
        for call in calls:
            call.cancel()
    elif how == "given up":
        rig.peers.give_up(node, "blobs", "it is slow")
    else:
        await rig.peers.close()
    await asyncio.gather(*calls, return_exceptions=True)
    await eventually(lambda: asyncio.sleep(0, "report" not in running))
    assert running == {"put"}
