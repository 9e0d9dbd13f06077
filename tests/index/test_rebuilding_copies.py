"""A copy of the index proves wrong while another machine is copying it."""

import asyncio

import pytest
from index_world import simulator

from hedgerow.cluster.indexing.downloads import Download
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import Share

simulate = pytest.fixture(simulator, name="simulate")


@pytest.mark.parametrize("stage", ["has opened a file", "uses a file with gaps", "has copied all", "answers"])
def test_a_newcomer_keeps_nothing_that_it_copied(simulate, monkeypatch, stage):
    async def story(network):
        async def fill(*arguments, real=Download.fill):
            if stage == "uses a file with gaps":
                await rebuilt.wait()
            await real(*arguments)

        async def open(*arguments, real=Download.open):
            await real(*arguments)
            if stage == "has opened a file":
                await rebuilt.wait()

        rebuilt, front = asyncio.Event(), network.front()
        monkeypatch.setattr(Download, "fill", fill)
        monkeypatch.setattr(Download, "open", open)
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
        assert network.shelf.catalog.objects.calls["get"]
        feed, taken = network.holding("d0").feed, set()

        async def all_claims(segments, slots, real=feed.all_claims):
            taken.update(segments.values())
            return await real(segments, slots)

        feed.all_claims = all_claims
        before = set(network.shelf.runs())
        await wrong.rebuild()
        assert before and not before & set(network.shelf.runs())
        rebuilt.set()
        await asyncio.sleep(10)
        assert taken == set(network.log)

    simulate(story, zones=(1, 1, 1))
