"""A copy of the index proves wrong while another machine is copying it."""

import asyncio

import pytest
from index_world import simulator

from hedgerow.cluster.indexing import copying
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import Share

simulate = pytest.fixture(simulator, name="simulate")


@pytest.mark.parametrize("stage", ["has fetched a file", "has copied all", "answers"])
def test_a_newcomer_keeps_nothing_that_it_copied(simulate, monkeypatch, stage):
    async def story(network):
        async def fetch(*arguments, real=copying.fetch):
            await real(*arguments)
            if stage == "has fetched a file":
                await rebuilt.wait()

        rebuilt, front = asyncio.Event(), network.front()
        monkeypatch.setattr(copying, "fetch", fetch)
        await network.work([front], 30)
        await asyncio.sleep(3)
        wrong, *_ = front.copies().values()
        network.set_state("d0", "active")
        [old] = network.map.index
        new = Share(old.slots, (*old.holders, "d0"))
        network.stored.map = changes.with_index(
            network.map, *([[new]] if stage == "answers" else [[old], [new]])
        )
        network.boot("d0")
        await asyncio.sleep(5)
        assert network.sent["read_run"]
        feed, taken = network.holding("d0").feed, set()

        async def all_claims(segments, slots, real=feed.all_claims):
            taken.update(segments.values())
            return await real(segments, slots)

        feed.all_claims = all_claims
        await wrong.rebuild()
        rebuilt.set()
        await asyncio.sleep(10)
        assert taken == set(network.log)

    monkeypatch.setattr(copying, "_LEAST_SEGMENTS", 10)
    monkeypatch.setattr(copying.os, "fdatasync", lambda _: None)
    simulate(story, zones=(1, 1, 1))
