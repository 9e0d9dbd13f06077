"""Of two rivals the later knows the earlier, whatever happens to the shards and to what is sent to them."""

import asyncio
import shutil

import numpy as np
import pytest
from index_world import simulator

from hedgerow.cluster.indexing import hearing, rounds
from hedgerow.errors import Unavailable
from hedgerow.format.claims import claim_addresses
from hedgerow.index import chain, table

simulate = pytest.fixture(simulator, name="simulate")


@pytest.mark.parametrize("zones", [(1, 1), (2, 2, 2), (3, 2)])
def test_a_write_asks_one_copy_and_nothing_is_fetched(simulate, zones):
    async def story(network):
        await network.work([network.front(), network.front()])
        await asyncio.sleep(1)
        assert network.fetches == 0
        assert network.sent["announce"] / len(zones) == network.sent["rivals"] <= 90 * len(network.map.index)
        assert {network.holding(name).shard.position for name in network.servers} == {90}

    simulate(story, zones=zones)


def keep_a_beat(monkeypatch):
    """As if the cluster were busy."""
    monkeypatch.setattr(rounds, "_BEAT_SECONDS", 1)
    monkeypatch.setattr(rounds, "_LONGEST_SECONDS", 0.05)


def test_in_a_busy_cluster_writes_share_their_messages(simulate, monkeypatch):
    async def story(network):
        front = network.front()
        await network.work([front] * 2)
        assert network.sent["announce"] == 2 * network.sent["rivals"]  # It is quiet, so nothing waited.
        keep_a_beat(monkeypatch)
        await network.work([front], 10)
        network.sent.clear()
        await network.work([front] * 8)
        assert network.sent["rivals"] > 4 * max(network.sent["ask"], network.sent["announce"] / 2)
        assert network.fetches == 0
        assert network.slowest < 0.15

    simulate(story)


def test_held_claims_come_with_their_question_or_in_time_without_one(simulate, monkeypatch):
    async def story(network):
        keep_a_beat(monkeypatch)
        await network.work([front := network.front()])
        await asyncio.sleep(0.31)
        network.sent.clear()
        await network.write(front, list(range(100)))
        assert network.sent["rivals"] == 2  # No shard had to ask for them.
        await network.write(front, list(range(50, 150)), dies=True)
        assert network.sent["announce"] == 0
        await network.write(network.front(), list(range(100, 200)))
        assert network.fetches == 0

    simulate(story)


def test_a_busy_front_keeps_to_the_first_holders_through_a_stall_but_leaves_a_slow_one(simulate, monkeypatch):
    async def story(network):
        def asked():
            return {name for name in network.servers if network.holding(name).feed.wanted > before}

        keep_a_beat(monkeypatch)
        working = asyncio.create_task(network.work([network.front(), network.front()] * 3, 80))
        await asyncio.sleep(1)
        before, firsts = len(network.log), {it.holders[0] for it in network.map.index}
        network.delays[slow := min(firsts)] = 0.2
        await asyncio.sleep(0.1)
        network.delays.clear()
        await asyncio.sleep(1)
        assert asked() == firsts
        network.delays[slow] = 0.2
        await asyncio.sleep(1)
        before, network.slowest = len(network.log), 0
        await asyncio.sleep(0.3)
        assert slow not in asked() and network.slowest < 0.15
        await working
        assert network.fetches == 0

    simulate(story)


def test_a_busy_front_wakes_no_other_holder_while_all_shares_are_slow(simulate, monkeypatch):
    async def story(network):
        keep_a_beat(monkeypatch)
        working = asyncio.create_task(network.work([network.front(), network.front()] * 3, 25))
        await asyncio.sleep(1)
        before, network.delays = len(network.log), dict.fromkeys(network.servers, 0.2)
        await working
        asked = {name for name in network.servers if network.holding(name).feed.wanted > before}
        assert asked == {it.holders[0] for it in network.map.index}

    simulate(story)


@pytest.mark.parametrize("was_busy", [False, True])
def test_a_busy_front_returns_to_the_first_holders_as_soon_as_a_stall_of_all_ends(
    simulate, monkeypatch, was_busy
):
    async def story(network):
        if was_busy:
            keep_a_beat(monkeypatch)
        working = asyncio.create_task(network.work([network.front(), network.front()] * 3, 40))
        await asyncio.sleep(0.5)
        firsts = {it.holders[0] for it in network.map.index}
        network.delays = dict.fromkeys(firsts, 0.6 if was_busy else 0.2)
        await asyncio.sleep(0.6)
        network.delays.clear()
        keep_a_beat(monkeypatch)
        await asyncio.sleep(1)
        before = len(network.log)
        await working
        assert {name for name in network.servers if network.holding(name).feed.wanted > before} == firsts

    simulate(story)


def test_a_batch_outlives_an_asker_and_fails_for_all(simulate, monkeypatch):
    async def story(network):
        keep_a_beat(monkeypatch)
        await network.work([front := network.front()])
        number, claims = await network.write(front, list(range(100)))
        leaver, stayer = (asyncio.create_task(front.probe(claims, number)) for _ in range(2))
        await asyncio.sleep(0)
        leaver.cancel()
        assert number in (await stayer).segments()
        for name in list(network.servers):
            network.kill(name)
        probes = (front.probe(claims, number) for _ in range(3))
        assert {type(each) for each in await asyncio.gather(*probes, return_exceptions=True)} == {Unavailable}

    simulate(story)


def test_lost_announcements_are_sent_again_and_not_fetched(simulate):
    async def story(network):
        network.loss = 0.3
        await network.work([network.front()])
        assert network.fetches == 0
        assert network.slowest < 0.1

    simulate(story, zones=(2,))


@pytest.mark.parametrize("delay", [None, 0.2, 0.5, 30], ids=["killed", "slow", "slower", "paused"])
def test_another_copy_takes_over_and_gives_way_again(simulate, delay):
    async def story(network):
        fronts = [network.front(), network.front()]
        working = asyncio.create_task(network.work(fronts, 30))
        await asyncio.sleep(0.3)
        network.kill("a0") if delay is None else network.delays.update(a0=delay)
        await asyncio.sleep(0.6)
        assert network.slowest < 0.5
        network.slowest = 0
        await working
        assert network.slowest < 0.1
        network.delays.clear()
        network.boot("a0")
        for _ in range(2):
            await asyncio.sleep(8)
            await network.work(fronts, 5)
        assert all(front._holders.in_order(front._division().parts[0])[0].name == "a0" for front in fronts)

    simulate(story)


def test_a_shard_that_was_cut_off_does_not_wait_for_claims_that_it_missed(simulate, monkeypatch):
    monkeypatch.setattr(table, "FULL_CLAIMS", 1 << 16)
    monkeypatch.setattr(hearing, "BLOCK", 4)
    monkeypatch.setattr(hearing, "_GRACE_SEGMENTS", 8)
    monkeypatch.setattr("hedgerow.cluster.indexing.holding.MAX_LAG", 20)

    async def story(network):
        async def follow(first, upto):
            return await network.read(first, 4)

        network.follow, front = follow, network.front()
        network.following["a0"].cancel()
        cut_off = network.servers.pop("a0")
        await network.work([front], 30)
        network.servers["a0"] = cut_off
        await asyncio.sleep(20)  # The front forgets, and asks it first again.
        await network.write(front)
        network.following["a0"] = asyncio.create_task(cut_off.follow())
        await asyncio.sleep(1)
        assert network.holding("a0").shard.position > 80
        await asyncio.sleep(3)
        network.kill("b0")
        await network.work([front])

    simulate(story, zones=(1, 1))


def test_a_shard_copies_no_runs_that_lack_a_segment_which_is_back(simulate, monkeypatch):
    monkeypatch.setattr("hedgerow.cluster.indexing.holding.MAX_LAG", 20)
    monkeypatch.setattr("hedgerow.cluster.indexing.holding._COPY_SECONDS", 0)

    async def story(network):
        async def follow(first, upto):
            return await network.read(first, 4)

        async def packed_claims(segment, slots):
            if segment.object in lost:
                raise Unavailable("it is lost")
            return await read_claims(segment, slots)

        async def is_lost(segment):
            return segment.object in lost

        async def copy():
            copies.append(shard.position)

        await network.work([network.front()], 30)
        lost, copies, read_claims = {network.log[-1].object}, [], network.packed_claims
        network.follow, network.packed_claims, network.is_lost = follow, packed_claims, is_lost
        network.kill("a0")
        await asyncio.sleep(5)
        shutil.rmtree(network.folder / "a0")
        network.boot("a0")
        await asyncio.sleep(0.001)
        shard, network.holding("a0")._copier.copy = network.holding("a0").shard, copy
        await shard.reach(last := len(network.log))
        await asyncio.sleep(5)
        assert await shard.lacking() == {last}

        lost.clear()
        copies.clear()
        await shard._retry_lost([last])
        assert shard.position == 0
        while shard.position < last:
            await asyncio.sleep(0.1)
        assert not copies and not await shard.lacking()

    simulate(story, zones=(1, 1))


@pytest.mark.parametrize("seed", range(9))
def test_random_faults_hide_no_rival(simulate, monkeypatch, seed):
    if seed >= 6:
        keep_a_beat(monkeypatch)

    async def story(network):
        network.loss = 0.1
        working = asyncio.create_task(network.work([network.front(), network.front()], 25, deaths=0.05))
        while not working.done():
            name = network.random.choice(list(network.servers))
            network.delays[name] = network.random.choice([0, 0.2, 0.5, 3])
            if network.random.random() < 0.4:
                network.kill(name)
            await asyncio.sleep(network.random.random())
            network.delays.clear()
            if name not in network.servers:
                network.boot(name)
        await working

    simulate(story, seed, [(1, 1), (3, 2), (2, 2, 1)][seed % 3])


def test_a_crowd_is_listed_only_where_it_matters(simulate):
    async def story(network):
        front, cuts = network.front(), chain.CROWD + 12
        for cut in [*range(cuts), 3, cuts - 1]:  # The last two are twins of earlier ones.
            number, claims = await network.write(front, list(range(cut, cut + 3000)))
            assert number > 16 or not network.sent["crowd"]  # A job's ordinary reruns are no crowd.
        assert network.sent["crowd"]

        async def matter(numbers):
            return np.isin(numbers, [7, cuts + 1])

        whole, thinned = await front.probe(claims, number), await front.probe(claims, number, matter)
        assert whole.segments().tolist() == thinned.segments().tolist() == list(range(1, cuts + 3))
        assert set(thinned.numbers().tolist()) == {4, 7}
        for each in 7, cuts + 1:
            ours, theirs = (
                sorted(zip(it.queries[it.numbers() == each], it.addresses[it.numbers() == each], strict=True))
                for it in (whole.spread(), thinned.spread())
            )
            assert ours == theirs != []

    simulate(story)


def test_a_holder_passes_quickly_over_retries_that_were_collected_after_it_read_the_log(simulate):
    async def story(network):
        async def packed_claims(*_):
            network.log[:] = [None] * len(network.log)
            network.fetches += 1
            raise Unavailable("it has been collected")

        network.loss, network.packed_claims, front = 1, packed_claims, network.front()
        await network.write(front, list(range(100)), dies=True)
        network.log *= 50
        assert not len((await front.probe(claim_addresses("p", np.arange(5)), 50)).addresses)
        assert network.fetches <= len(network.servers)

    simulate(story, zones=(1, 1))


def test_holders_do_not_repeat_the_work_of_helpers_that_are_all_slow(simulate):
    async def story(network):
        async def slowly(*arguments, read=network.packed_claims):
            await asyncio.sleep(5)
            return await read(*arguments)

        front = network.front()
        for name in list(network.machines):
            network.kill(name)
        for cell in range(60):
            await network.write(front, [cell], dies=True)
        network.packed_claims = slowly
        network.boot()
        await asyncio.sleep(30)
        assert {network.holding(name).shard.position for name in network.servers} == {60}
        assert network.fetches == 60

    simulate(story, zones=(1, 1, 1))


@pytest.mark.parametrize("seconds", [0, 1, 5])
def test_after_a_restart_a_write_waits_for_no_machine_but_one_holder(simulate, seconds):
    """The others answer late, as processes do that are still starting."""

    async def story(network):
        front, (share,) = network.front(), network.map.index
        for name in list(network.machines):
            network.kill(name)
        for cell in range(20):
            await network.write(front, [cell], dies=True)
        network.delays = dict.fromkeys(share.holders[1:], seconds)
        network.boot()
        network.patience, began = 60, (clock := asyncio.get_running_loop().time)()
        await network.write(front)
        assert clock() - began < 1

    simulate(story, zones=(1, 1, 1))


def test_an_index_folder_that_was_deleted_is_made_again(simulate):
    async def story(network):
        shutil.rmtree((folder := network.holding("a0").folder).parent)
        await network.work([network.front()])
        await asyncio.sleep(5)
        assert [*folder.glob("*.run*")]

    simulate(story, zones=(1, 1))
