"""The map among the refs, as several processes read and change it."""

import asyncio
import sys
from pathlib import Path

import pytest
from map_rig import cluster_file, machine, map_of, settled
from msgspec.structs import replace

from hedgerow.api.hosts import MapNews
from hedgerow.backup.cut import read_all
from hedgerow.cluster.front.routing_hints import Herald
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.stored import StoredMap
from hedgerow.errors import Unavailable

sys.path.append(str(Path(__file__).parents[2] / "simulation"))
from world import MemoryRefs


class Refs:
    def __init__(self):
        self._refs = MemoryRefs()

    async def get(self, *keys):
        return self._refs.get(*keys)

    async def scan(self, *arguments):
        return self._refs.scan(*arguments)

    async def commit(self, guards, changes):
        await asyncio.sleep(0)
        self.written = sum(len(value or b"") for value in changes.values())
        return self._refs.commit(guards, changes)


async def process(refs, machines=3):
    cluster = cluster_file(machines)
    live = LiveMap(cluster, cluster.nodes[0], replace(map_of(cluster), version=0), StoredMap(refs))
    await live.source.establish(live.map)
    await live.fresh()
    return live


def run(test):
    return lambda: asyncio.run(test(Refs()))


@run
async def test_processes_with_different_files_agree_on_one_first_map(refs):
    first, second = await asyncio.gather(process(refs, 3), process(refs, 5))
    assert first.map == second.map and first.map.version == 1 and first.map.origin


@run
async def test_no_change_is_lost_in_a_race(refs):
    lives = [await process(refs) for _ in range(4)]
    await asyncio.gather(
        *(
            live.change(lambda map, at=at: changes.invited(map, [machine(at)]))
            for at, live in enumerate(lives, 3)
        )
    )
    assert sorted(it.id for it in (await lives[0].fresh()).machines) == [f"m{at}" for at in range(7)]


@run
async def test_a_small_change_writes_little_and_old_layouts_go(refs):
    live = await process(refs)
    moving = await live.change(lambda map: changes.reshaped(map, [machine(3), machine(4)]))
    assert (await process(refs)).map == moving
    await live.change(lambda map: changes.moved(map, "m3", "elsewhere", 7000))
    assert refs.written < 1000 and live.node("m3").host == "elsewhere"
    await live.change(lambda map: replace(settled(map), version=map.version + 1))
    assert [key for key, _ in await refs.scan("", "~", 9)] == ["map", f"map/{moving.layout.since}"]
    assert await read_all(refs) == {}


@run
async def test_refs_that_went_back_are_given_the_map_that_placed_the_objects(refs):
    live = await process(refs)
    earlier = {key: entry.value for key, entry in await refs.scan("", "~", 9)}
    moving = await live.change(lambda map: changes.reshaped(map, [machine(3)]))
    await refs.commit({}, {"map/2": None, **earlier})

    stale = await process(refs)
    with pytest.raises(Unavailable, match="does not have version 2"):
        await Herald(stale).answer(f"{moving.origin} 2".encode())
    assert b"m0:7400" in await Herald(stale).answer(b"another-cluster 9")
    with pytest.raises(Unavailable):
        await live.change(lambda map: changes.moved(map, "m3", "elsewhere", 7000))

    await live.source.establish(live.map)
    assert b"m3:7000" in await Herald(stale).answer(f"{moving.origin} 2".encode())
    assert stale.map == moving


@run
async def test_a_job_starts_again_only_when_its_part_changes(refs):
    live, events = await process(refs), asyncio.Queue()

    async def job(host):
        try:
            events.put_nowait(host)
            await asyncio.Event().wait()
        finally:
            events.put_nowait("ended")

    running = asyncio.create_task(live.run_with(lambda: (it := live.nodes.get("m3")) and it.host, job))
    await live.change(lambda map: changes.invited(map, [machine(3)]))
    assert await events.get() == "m3"
    await live.change(lambda map: changes.invited(map, [machine(4)]))
    await live.change(lambda map: changes.moved(map, "m3", "elsewhere", 7000))
    assert [await events.get(), await events.get()] == ["ended", "elsewhere"]
    await live.change(lambda map: changes.reshaped(map, retire=["m3"]))
    assert await events.get() == "ended" and events.empty() and not running.done()


@run
async def test_a_stale_store_answers_nobody_who_has_seen_later_voters_whatever_its_version(refs):
    stale = await process(refs)
    for _ in range(5):
        await stale.change(changes.renewed)
    later = replace(stale.map, version=3, voters_term=4)
    with pytest.raises(Unavailable):
        await Herald(stale).answer(MapNews(later.origin, 3, (), 4).text())
    with pytest.raises(Unavailable):
        await stale.confirm(4)
    assert later.follows(stale.map) and not stale.map.follows(later)
    assert not replace(later, voters_term=9, machines=later.machines[:1]).follows(later)
