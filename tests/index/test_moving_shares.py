"""Shares follow the machines by themselves. Every answer meanwhile is compared with a full search."""

import asyncio
import shutil
from collections import Counter

import pytest
from index_world import simulator

from hedgerow.cluster.indexing import ShardServer, copying
from hedgerow.cluster.map import changes, shares
from hedgerow.errors import Unavailable
from hedgerow.index.shard import Shard

simulate = pytest.fixture(simulator, name="simulate")


async def begin(network):
    balancer, front = network.ward(), network.front()
    await network.work([front], 30)
    await asyncio.sleep(3)
    return balancer, front


async def work_for(network, fronts, seconds):
    clock = asyncio.get_running_loop().time
    end = clock() + seconds
    while clock() < end:
        await network.work(fronts, 1)
        await asyncio.sleep(2)


def loads(network):
    """Of a map that has settled: three zones for each share, and no other files."""
    map = network.map
    assert not map.next_index
    assert all(len({id[0] for id in it.holders}) == len(it.holders) == 3 for it in map.index)
    for name in network.machines:
        assert {int(it.name, 16) for it in network.folder.glob(f"{name}/index/*")} == map.index_shares(name)
    return Counter(id for it in map.index for id in it.holders)


async def grow_and_shrink(network):
    _, front = await begin(network)
    network.stale.add("b-front")
    stale, fetches = network.front("b-front"), network.fetches
    for zone in "defghi":
        network.set_state(f"{zone}0", "active")
        network.boot(f"{zone}0")
    await work_for(network, [front], 15)
    assert len(network.map.index) == 3 and set(loads(network).values()) == {1}
    assert network.shelf.catalog.objects.calls["get"] and network.fetches - fetches < 9 * 30
    network.stale.clear()
    await network.write(stale)
    for name in "a0", "b0", "e0":
        network.set_state(name, "retiring")
    await work_for(network, [front, stale], 15)
    assert loads(network) == dict.fromkeys(["c0", "d0", "f0", "g0", "h0", "i0"], 1)
    assert network.slowest < 0.5


def test_shares_spread_over_new_machines_and_leave_retiring_ones_with_no_pause(simulate):
    simulate(grow_and_shrink, zones=(1, 1, 1))


def test_machines_that_were_slow_to_start_get_shares_once_they_have_joined(simulate):
    async def story(network):
        await begin(network)
        for state, seconds in ("joining", 30), ("active", 8):
            for name in "d0", "e0", "f0":
                network.set_state(name, state)
                if state == "active":
                    network.boot(name)
            await asyncio.sleep(seconds)
        assert len({id for it in network.map.index for id in it.holders}) == 6

    simulate(story, zones=(1, 1, 1))


def test_a_warden_that_hears_only_a_minority_gives_it_nothing(simulate):
    async def story(network):
        network.stored.map = first = changes.with_voters(network.map, network.machines)
        await begin(network)
        network.delays = dict.fromkeys(["a0", "b0", "c0", "d0"], 2)
        await asyncio.sleep(40)
        assert network.map == first

    simulate(story, zones=[1] * 7)


def test_two_failures_cause_no_pause_and_nor_do_two_more_soon_after(simulate):
    async def story(network):
        _, front = await begin(network)
        for _ in range(2):
            for name in [it for it in network.map.index[0].holders if it in network.machines][:2]:
                network.kill(name)
            await work_for(network, [front], 12)
            assert all(len({*it.holders} & {*network.machines}) == 3 for it in network.map.index)
        assert network.slowest < 0.5

    simulate(story, zones=[1] * 9)


def test_a_share_whose_holders_all_die_is_made_again_from_the_log(simulate):
    async def story(network):
        network.shelf.catalog.objects.failures = 1
        _, front = await begin(network)
        for name in network.map.index[1].holders:
            network.kill(name)
        with pytest.raises(Unavailable):
            await network.write(front, list(range(100)))
        network.patience, network.fetches = 12, 0
        await network.work([front])
        assert network.sent["work_out"] and network.fetches < 1.5 * len(network.log)  # Not once for each.

    simulate(story, zones=[1] * 7)


def test_a_new_holder_takes_in_all_that_lies_before_a_segment_that_nobody_can_read(simulate):
    async def story(network):
        async def packed_claims(segment, slots):
            if segment == network.log[-1]:
                raise Unavailable("its machines are down")
            return await read(segment, slots)

        async def is_lost(_):
            return False

        await network.work([network.front()], 3)
        await network.write(network.front(), list(range(100)))
        read, network.packed_claims, network.is_lost = network.packed_claims, packed_claims, is_lost
        network.kill("a0")
        await asyncio.sleep(1)
        shutil.rmtree(network.folder / "a0")
        network.boot("a0")
        await asyncio.sleep(5)
        assert network.holding("a0").shard.position == len(network.log) - 1

    simulate(story, zones=(1, 1, 1))


def test_a_stutter_moves_nothing_and_reboots_make_one_stand_in(simulate):
    async def story(network):
        _, front = await begin(network)
        first = network.map
        for seconds in 3, 3, 20, 20, 20:
            network.kill("a0")
            await asyncio.sleep(seconds)
            network.boot("a0")
            await work_for(network, [front], 5)
            assert network.map.version - first.version == (0 if seconds == 3 else 2)
        (calls := network.shelf.catalog.objects.calls).clear()
        await asyncio.sleep(70)
        assert loads(network) and network.map.index == first.index and not calls["get"]

    simulate(story, zones=[1] * 6)


def test_an_index_that_stops_on_a_living_machine_gets_a_stand_in(simulate):
    async def story(network):
        await begin(network)
        network.servers.pop("a0")
        await asyncio.sleep(40)
        assert network.map.index[0].holders == ("a0", "b0", "c0", "d0")

    simulate(story, zones=[1] * 4)


def test_holders_that_can_be_called_but_cannot_call_out_are_replaced_in_seconds(simulate):
    async def fail(*_):
        raise Unavailable("it cannot call out")

    async def story(network):
        _, front = await begin(network)
        await asyncio.sleep(30)
        network.patience = 60
        for name in network.map.index[0].holders:
            network.stale.add(name)
            network.holding(name).feed.entries = fail
        await network.work([front], 3)
        assert 1 < network.slowest < 5

    simulate(story, zones=[1] * 7)


def test_a_large_cluster_has_more_than_five_shares_only_once_memory_is_short(simulate):
    async def story(network):
        _, front = await begin(network)
        for start in range(0, 20_000, 2000):
            await network.write(front, list(range(start, start + 2000)))
        await asyncio.sleep(60)
        assert len(network.map.index) == 5
        network.cluster.memory_gb_per_core = 1e-6
        await asyncio.sleep(70)
        assert len(loads(network)) == 18
        await network.work([front], 2)

    simulate(story, zones=(6, 6, 6))


async def storm(network):
    balancer, front = await begin(network)
    draw, old_disks = network.random, network.folder / "old"
    network.loss, network.patience = 0.05, 200
    fronts = [front, network.front("b-front")]
    working = asyncio.create_task(work_for(network, fronts, 80))
    for step in range(12):
        active = [it.id for it in network.map.machines if it.state == "active"]
        network.stale = set(draw.sample([*active, "b-front", "balancer"], 2))
        network.delays = {draw.choice(active): draw.choice([0.2, 3])}
        for name in [it for it in active if it not in network.machines and draw.random() < 0.5]:
            if draw.random() < 0.6:  # It gets the disk that it had the last time, or an empty one.
                swap(network.folder / name, old_disks / name)
            network.boot(name)
            network.run(network.write(network.front(f"{name}-front"), draw.sample(range(20_000), 500)))
        match draw.choice(["kill", "kill", "add", "retire", "elect"]):
            case "kill":
                for name in draw.choice(network.map.index).holders[: draw.randint(1, 3)]:
                    network.kill(name)
            case "add":
                for zone in draw.sample("abcdefgh", 2):
                    network.set_state(f"{zone}{step + 10}", "active")
                    network.boot(f"{zone}{step + 10}")
            case "retire" if len({it[0] for it in active}) > 3:
                network.set_state(draw.choice(active), "retiring")
            case "elect":
                balancer.cancel()
                balancer = network.ward()
        await asyncio.sleep(draw.uniform(0, 13))
    network.stale, network.delays = set(), {}
    for it in network.map.machines:
        if it.id not in network.machines:
            network.boot(it.id)
    await working
    await asyncio.sleep(80)
    assert all(network.map.machine(id).state == "active" for id in loads(network))
    network.patience = 0
    for copy in front.copies().values():
        await network.work([copy], 2)


def swap(one, other):
    for folder in one, other:
        folder.mkdir(parents=True, exist_ok=True)
    aside = shutil.move(one, one.with_name("aside"))
    shutil.move(other, one)
    shutil.move(aside, other)


@pytest.mark.parametrize("seed", range(6))
def test_deaths_old_disks_stale_maps_and_changes_hide_no_rival(simulate, seed):
    simulate(storm, seed, [[1] * 5, [1] * 7, (3, 2, 2)][seed % 3])


def test_a_holder_that_answers_for_another_share_is_caught(simulate, monkeypatch):
    monkeypatch.setattr(ShardServer, "_holding", lambda self, _: next(iter(self._holdings.values())))
    with pytest.raises((AssertionError, ValueError)):
        simulate(grow_and_shrink, zones=(1, 1, 1))


@pytest.mark.parametrize("is_planted", [False, True])
def test_a_holder_that_answers_before_it_is_whole_is_caught(simulate, monkeypatch, is_planted):
    async def story(network):
        await begin(network)
        network.shelf.catalog.objects.seconds = 1
        for name in list(network.machines):
            network.kill(name)
            shutil.rmtree(network.folder / name)
        network.boot()
        await network.write(network.front(), list(range(5000)))

    if not is_planted:
        return simulate(story, zones=(1, 1, 1))
    reach = Shard.reach
    monkeypatch.setattr(Shard, "reach", lambda self, upto: reach(self, upto * self._feed.is_live))
    with pytest.raises(AssertionError, match="rivals"):
        simulate(story, zones=(1, 1, 1))


def test_the_storm_catches_such_a_holder_too(simulate, monkeypatch):
    reach = Shard.reach
    monkeypatch.setattr(Shard, "reach", lambda self, upto: reach(self, upto * self._feed.is_live))
    with pytest.raises(AssertionError, match="rivals"):
        simulate(storm, 3, [1] * 5)


@pytest.mark.parametrize("is_planted", [False, True])
def test_old_holders_answer_until_slow_new_ones_can(simulate, monkeypatch, is_planted):
    async def story(network):
        async def hang(*_):
            await asyncio.Event().wait()

        _, front = await begin(network)
        network.packed_claims = hang
        monkeypatch.setattr(copying.Copier, "copy", hang)
        for old, new in zip("abc", "def", strict=True):
            network.set_state(f"{old}0", "retiring")
            network.set_state(f"{new}0", "active")
            network.boot(f"{new}0")
        await work_for(network, [front], 15)

    if not is_planted:
        return simulate(story, zones=(1, 1, 1))
    stepped = shares.stepped
    monkeypatch.setattr(shares, "stepped", lambda map, fitness, _: stepped(map, fitness, lambda *_: True))
    with pytest.raises(Unavailable):
        simulate(story, zones=(1, 1, 1))
