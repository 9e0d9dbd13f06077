"""A share whose holders all fail comes back from its stored runs, in a time that does not grow with the store."""

import asyncio
import random
import shutil
from collections import Counter
from contextlib import nullcontext

import pytest
from index_world import Remote, simulator

from hedgerow.cluster.indexing import co_holders, copying, downloads, folders, holding, storing
from hedgerow.cluster.indexing.catalog import extent_of
from hedgerow.cluster.indexing.downloads import Download
from hedgerow.index import cover, extents, interface, table
from hedgerow.index.chain import Sources
from hedgerow.index.run import Damaged, Extent, Run

TABLE_WRITES = 32


@pytest.fixture
def simulate(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "FULL_SEGMENTS", TABLE_WRITES // 4)

    def run(story, seed=0):
        async def patiently(network):
            network.patience = 200
            await story(network)

        simulator(tmp_path, monkeypatch)(patiently, seed, zones=(1,) * 7)

    return run


async def fill(network, writes, rows=1):
    front = network.front()
    for _ in range(writes):
        await network.write(front, network.random.sample(range(20_000), rows), dies=True)
    await asyncio.sleep(30)


def empty(network, names):
    for name in names:
        network.kill(name)
        shutil.rmtree(network.folder / name, ignore_errors=True)
    network.fetches = 0


def hang_the_background(monkeypatch):
    monkeypatch.setattr(Download, "fill", lambda *_: asyncio.Event().wait())


def files_of(network, name):
    return {
        extent for folder in network.folder.glob(f"{name}/index/*") for extent, _ in folders.runs_in(folder)
    }


def assert_tidy(network):
    """The stored runs are the first holders', and there are no other objects."""
    held = {extent for it in network.map.index for extent in files_of(network, it.holders[0])}
    assert sorted(map(extent_of, network.shelf.runs())) == sorted(held)
    assert network.shelf.objects.stored.keys() == network.shelf.listed()


@pytest.mark.parametrize("writes", [40, 400])
@pytest.mark.parametrize("come_back", [True, False])
def test_a_lost_share_is_computed_without_a_read_for_every_write(simulate, writes, come_back):
    async def story(network):
        network.ward()
        await fill(network, writes)
        empty(network, holders := network.map.index[0].holders)
        if come_back:
            network.boot(*holders)
        await asyncio.sleep(15)
        assert network.fetches < TABLE_WRITES
        await network.work([network.front()], writes=5)
        assert network.slowest < 1

    simulate(story)


def test_writes_go_on_without_the_holders_of_a_share(simulate):
    async def story(network):
        network.ward()
        await fill(network, 40)
        empty(network, network.map.index[0].holders)
        await network.work([network.front()], writes=5)
        assert network.slowest < 3

    simulate(story)


@pytest.mark.parametrize("is_planted", [False, True])
def test_runs_that_have_not_been_copied_answer_from_their_objects(simulate, monkeypatch, is_planted):
    """With the planted fault it searches the gaps, which then count as damage."""

    async def story(network):
        await fill(network, 200, rows=100)
        await network.work([network.front()], 40)
        await asyncio.sleep(30)
        hang_the_background(monkeypatch)
        empty(network, holders := network.map.index[0].holders)
        network.boot(holders[0])
        await asyncio.sleep(2)
        held, objects = network.holding(holders[0]), network.shelf.catalog.objects
        assert held.position < held.shard.position == len(network.log)
        objects.calls.clear()
        await network.write(network.front(), [7])
        assert objects.calls["get"] <= 3 * len(held.shard.extents())
        await network.work([network.front()], 30)
        assert (network.fetches > 2 * TABLE_WRITES) == is_planted

    if is_planted:
        monkeypatch.setattr(Sources, "fetch_for", lambda *_: asyncio.sleep(0))
    simulate(story)


@pytest.mark.parametrize("second", ["copies", "dies", "is stuck", "starts late"])
def test_emptied_holders_share_the_slots_and_none_waits_long_for_another(simulate, monkeypatch, second):
    async def story(network):
        await fill(network, 200, rows=100)
        await network.work([network.front()], 40)
        await asyncio.sleep(30)
        hang_the_background(monkeypatch)
        empty(network, holders := network.map.index[0].holders)
        network.boot(*(it for it in holders if it != holders[1] or second != "starts late"))
        await asyncio.sleep(2)
        if second == "dies":
            network.kill(holders[1])
        elif second == "is stuck":
            network.holding(holders[1]).shard.answer_passed = lambda _: asyncio.Event().wait()
        elif second == "starts late":
            network.boot(holders[1])
            await asyncio.sleep(1)
        await network.write(network.front(), list(range(3000)))
        assert network.slowest < (10 if second == "is stuck" else 3)
        if second in ("copies", "starts late"):
            largest = [
                max(network.holding(it)._copier._downloads, key=lambda it: it.run.size) for it in holders
            ]
            assert all(0.5 < it.missing_fraction < 0.8 for it in largest)
        await network.work([network.front()], 10)
        assert network.sent["pass_on"] and network.fetches < 2 * TABLE_WRITES

    monkeypatch.setattr(copying, "_SHARED_BYTES", 1)
    simulate(story)


@pytest.mark.parametrize("first", ["copies", "dies", "is stuck"])
def test_emptied_holders_answer_soon_and_catch_up_though_objects_are_slow(simulate, monkeypatch, first):
    async def story(network):
        await fill(network, 200, rows=100)
        monkeypatch.setattr(copying, "_SHARED_BYTES", 1)
        network.shelf.catalog.objects.seconds = 0.3
        empty(network, holders := network.map.index[0].holders)
        network.boot(*holders)
        await asyncio.sleep(0.001)
        if first == "is stuck":
            copier = network.holding(holders[0])._copier
            copier._lanes.parts = copier._lanes.scattered = asyncio.Semaphore(0)
            copier._fill = asyncio.Event().wait
        await asyncio.sleep(2)
        if first == "dies":
            network.kill(holders[0])
        await network.write(network.front(), list(range(100)))
        assert network.slowest < (17 if first == "is stuck" else 3)
        await asyncio.sleep(60)
        assert {network.holding(it).position for it in holders[1:]} == {len(network.log)}
        assert network.fetches < 2 * TABLE_WRITES

    simulate(story)


@pytest.mark.parametrize("is_planted", [False, True])
def test_an_emptied_holder_leaves_all_to_whole_ones_until_it_has_its_copy(simulate, monkeypatch, is_planted):
    """With the planted fault, one slot is nobody's."""

    async def story(network):
        await fill(network, 200, rows=100)
        network.shelf.catalog.objects.seconds = 2
        empty(network, [first := network.map.index[0].holders[0]])
        network.boot(first)
        await asyncio.sleep(6)
        assert 0 < network.holding(first).position < len(network.log) / 2
        await network.work([network.front()], 5)
        assert network.sent["pass_on"] and network.slowest < 0.3
        await asyncio.sleep(200)
        assert network.holding(first).position == len(network.log)
        network.sent.clear()
        await network.work([network.front()], 5)
        assert not network.sent["pass_on"]

    if is_planted:
        monkeypatch.setattr(
            co_holders, "_within", lambda it, asked, real=co_holders._within: real(it & ~1, asked)
        )
    monkeypatch.setattr(copying, "_SHARED_BYTES", 1)
    with pytest.raises(AssertionError, match="wrong rivals") if is_planted else nullcontext():
        simulate(story)


@pytest.mark.parametrize("emptied", [2, 3])
def test_repair_is_held_up_only_until_a_share_has_one_copy_again(simulate, monkeypatch, emptied):
    async def story(network):
        await fill(network, 200, rows=100)
        monkeypatch.setattr(copying, "_SHARED_BYTES", 1)
        network.shelf.catalog.objects.seconds = 0.3
        empty(network, holders := network.map.index[0].holders[:emptied])
        network.boot(*holders)
        await asyncio.sleep(0.1)
        while min(network.holding(it).position for it in holders) < len(network.log) * 0.8:
            await asyncio.sleep(0.1)
        asked = network.sent["make_way"]
        await asyncio.sleep(60)
        assert network.sent["make_way"] == asked and bool(asked) == (emptied == 3)

    simulate(story)


@pytest.mark.parametrize("trouble", ["long tail", "slow to answer"])
def test_emptied_holders_keep_their_thirds_and_hold_up_repair(simulate, monkeypatch, trouble):
    async def story(network):
        await fill(network, 100, rows=100)
        if trouble == "long tail":
            monkeypatch.setattr(storing, "LEAST_SEGMENTS", 1000)
            await fill(network, 300)
        monkeypatch.setattr(copying, "_SHARED_BYTES", 1)
        hang_the_background(monkeypatch)
        empty(network, holders := network.map.index[0].holders)
        network.boot(*holders)
        await asyncio.sleep(2)
        if trouble == "slow to answer":
            network.delays |= dict.fromkeys(holders, 2)
        await asyncio.sleep(6)
        assert {network.holding(it).shard.position for it in holders} == {len(network.log)}
        own = [network.holding(it)._copier._co_holders.own for it in holders]
        assert all(own) and sum(own) == network.map.index[0].slots
        network.sent.clear()
        await asyncio.sleep(3)
        assert network.sent["make_way"]

    simulate(story)


def test_a_long_tail_waits_for_slow_objects_once_and_not_in_each_round(simulate, monkeypatch):
    async def story(network):
        async def slowly(*arguments, real=network.packed_claims):
            await asyncio.sleep(1)
            return await real(*arguments)

        monkeypatch.setattr(storing, "LEAST_SEGMENTS", 10_000)
        front = network.front()
        await asyncio.gather(*(network.write(front, [it], dies=True) for it in range(2500)))
        network.packed_claims = slowly
        empty(network, names := list(network.machines))
        network.boot(*names)
        await network.write(network.front(), [7])
        assert 1 < network.slowest < 3

    monkeypatch.setattr(table, "FULL_SEGMENTS", 4096)
    simulate(story)


def test_writes_wait_for_a_lost_share_and_are_not_refused(simulate, monkeypatch):
    async def story(network):
        await fill(network, 200, rows=100)
        monkeypatch.setattr(copying, "_SHARED_BYTES", 1)
        monkeypatch.setattr(holding, "MAX_LAG", 100)
        network.shelf.catalog.objects.seconds = 8
        empty(network, holders := network.map.index[0].holders)
        network.boot(*holders)
        await asyncio.sleep(0.1)
        network.patience = 0
        await network.write(network.front(), list(range(100)))
        assert network.slowest > 2 * holding._WAIT_SECONDS

    simulate(story)


def test_holders_that_copy_runs_of_single_slots_for_long_are_not_replaced(simulate, monkeypatch):
    async def story(network):
        network.ward()
        await fill(network, 300, rows=100)
        await asyncio.sleep(60)
        assert sum(extent_of(it).slots.bit_count() == 1 for it in network.shelf.runs()) >= 16
        before = network.map
        monkeypatch.setattr(copying, "PARTS_AT_ONCE", 1)
        network.shelf.catalog.objects.seconds = 1
        empty(network, holders := network.map.index[0].holders)
        network.boot(*holders)
        await asyncio.sleep(45)
        assert network.map == before
        positions = [network.holding(it).position for it in holders]
        assert 0 < min(positions) <= max(positions) < 0.8 * len(network.log)

    monkeypatch.setattr(cover, "MOST_SHARED_CLAIMS", 1000)
    monkeypatch.setattr(cover, "GUIDED_FAN_IN", 6)
    simulate(story)


def test_a_holder_that_comes_late_takes_no_slots_from_those_that_have_them(simulate, monkeypatch):
    async def story(network):
        await fill(network, 200, rows=100)
        monkeypatch.setattr(copying, "_SHARED_BYTES", 1)
        hang_the_background(monkeypatch)
        empty(network, holders := network.map.index[0].holders)
        network.boot(*holders[:2])
        await asyncio.sleep(2)
        await network.write(network.front(), list(range(3000)))
        before = [network.holding(it)._copier._co_holders.own for it in holders[:2]]
        network.boot(holders[2])
        await asyncio.sleep(3)
        assert [network.holding(it)._copier._co_holders.own for it in holders] == [*before, 0]
        await network.work([network.front()], 5)

    simulate(story)


def test_a_holder_waits_for_another_while_that_gets_further(simulate, monkeypatch):
    async def story(network):
        await fill(network, 200, rows=100)
        monkeypatch.setattr(copying, "_SHARED_BYTES", 1)
        hang_the_background(monkeypatch)
        empty(network, holders := network.map.index[0].holders)
        network.boot(*holders)
        await asyncio.sleep(2)
        slow = network.holding(holders[1])._copier
        slow._lanes.parts = asyncio.Semaphore(1)
        for download in slow._downloads:
            download._catalog = download._catalog._replace(objects=Remote(network.shelf.objects, 0))
            download._catalog.objects.seconds = 3
        await network.write(network.front(), list(range(3000)))
        assert network.slowest > 2 * co_holders._PATIENCE_SECONDS

    simulate(story)


def test_large_searches_that_wait_are_surveyed_together(simulate, monkeypatch):
    async def story(network):
        def count(run, *arguments, real=Run.needed_blocks):
            surveys[run] += 1
            return real(run, *arguments)

        await fill(network, 200, rows=100)
        hang_the_background(monkeypatch)
        empty(network, holders := network.map.index[0].holders)
        network.boot(holders[0])
        await asyncio.sleep(2)
        network.shelf.catalog.objects.seconds, surveys = 0.1, Counter()
        monkeypatch.setattr(Run, "needed_blocks", count)
        writes = [network.random.sample(range(20_000), 2000) for _ in range(30)]
        await asyncio.gather(*(network.write(network.front(), it) for it in writes))
        assert 0 < max(surveys.values()) < len(writes) / 2

    simulate(story)


def test_a_small_search_does_not_wait_for_the_parts_of_a_large_one(simulate, monkeypatch):
    async def story(network):
        await fill(network, 200, rows=100)
        hang_the_background(monkeypatch)
        monkeypatch.setattr(downloads, "PARTS_AT_ONCE", 1)
        empty(network, holders := network.map.index[0].holders)
        network.boot(holders[0])
        await asyncio.sleep(2)
        network.shelf.catalog.objects.seconds = 0.1
        large = asyncio.create_task(network.write(network.front(), list(range(2000))))
        await asyncio.sleep(0.5)
        await network.write(network.front(), [7_000])
        assert not large.done() and network.slowest < 1
        await large

    simulate(story)


def test_only_the_first_holder_stores_and_what_is_merged_or_rebuilt_is_freed(simulate):
    async def story(network):
        await fill(network, 70)
        await fill(network, 200)
        assert_tidy(network)
        assert network.shelf.retired
        assert network.shelf.catalog.objects.calls["put"] == len(
            network.shelf.retired | network.shelf.listed()
        )
        before = network.shelf.listed()
        await network.front().rebuild()
        await asyncio.sleep(60)
        assert_tidy(network)
        assert not before & network.shelf.listed()

    simulate(story)


def test_another_holder_stores_for_one_that_has_died_half_way(simulate, monkeypatch):
    async def story(network):
        async def step(self, run, record, real=storing.Storer._step):
            if record.objects and self._folder.is_relative_to(network.folder / first):
                network.kill(first)
                network.shelf.catalog.refs.failures = 1
                asyncio.get_running_loop().call_later(0.1, setattr, network.shelf.catalog.refs, "failures", 0)
            return await real(self, run, record)

        first, *others = network.map.index[0].holders
        monkeypatch.setattr(storing.Storer, "_step", step)
        await fill(network, 100, rows=100)
        assert first not in network.machines and not all(it.is_complete for it in network.shelf.runs())
        await asyncio.sleep(150)
        assert network.shelf.objects.stored.keys() == network.shelf.listed()
        empty(network, others)
        network.boot(first := others[0])
        await network.work([network.front()], 5)
        assert network.fetches < TABLE_WRITES

    simulate(story)


@pytest.mark.parametrize("trouble", ["retired", "lost", "unreachable"])
def test_a_run_that_goes_while_it_is_copied_costs_only_time(simulate, monkeypatch, trouble):
    async def story(network):
        async def wait(*arguments, real=Download.fill):
            await resumed.wait()
            await real(*arguments)

        await fill(network, 100, rows=100)
        resumed, (*_, last) = asyncio.Event(), network.map.index[0].holders
        monkeypatch.setattr(Download, "fill", wait)
        empty(network, [last])
        network.boot(last)
        await asyncio.sleep(2)
        before = network.shelf.listed()
        if trouble == "retired":
            await fill(network, 300, rows=100)
            assert not before & network.shelf.objects.stored.keys()
        elif trouble == "lost":
            network.shelf.objects.stored.clear()
        else:
            network.shelf.catalog.objects.failures = 1
        resumed.set()
        await asyncio.sleep(100)
        assert network.holding(last).position == len(network.log)
        assert trouble != "retired" or network.fetches < TABLE_WRITES
        for copy in network.front().copies().values():
            await network.work([copy], 5)
        assert not [*network.folder.glob("*/index/*/*.part")]

    monkeypatch.setattr(cover, "GUIDED_FAN_IN", 6)
    simulate(story)


@pytest.mark.parametrize("trouble", ["full disk", "damaged run"])
def test_a_holder_drops_a_stored_run_only_for_a_fault_of_that_run(simulate, monkeypatch, trouble):
    async def story(network):
        async def fail(*_):
            raise OSError("no space left")

        def damage(self, *_):
            raise Damaged(self.path)

        await fill(network, 100, rows=100)
        before, (*_, last) = set(network.shelf.runs()), network.map.index[0].holders
        if trouble == "full disk":
            monkeypatch.setattr(Download, "fill", fail)
        else:
            hang_the_background(monkeypatch)
            monkeypatch.setattr(Run, "needed_blocks", damage)
        empty(network, [last])
        network.boot(last)
        for copy in network.front().copies().values():
            await network.work([copy], 5)
        assert (before <= set(network.shelf.runs())) == (trouble == "full disk")

    monkeypatch.setattr(holding, "_COPY_SECONDS", 0)
    simulate(story)


def test_none_are_stored_while_a_disk_is_short_of_room(simulate):
    async def story(network):
        async def is_short_of_room():
            return is_short

        is_short, network.shelf.catalog.objects.is_short_of_room = True, is_short_of_room
        await fill(network, 70)
        assert not network.shelf.runs() and not network.shelf.objects.stored
        is_short = False
        await asyncio.sleep(60)
        assert network.shelf.runs()

    simulate(story)


def test_runs_that_an_older_release_left_are_stored_and_its_spares_go(simulate, monkeypatch):
    async def story(network):
        with monkeypatch.context() as patch:
            patch.setattr(storing, "LEAST_SEGMENTS", 1000)
            await fill(network, 100)
        (spares := network.folder / "a0/repair/index" / ("0" * 16)).mkdir(parents=True)
        (spares / Extent(1, 9, 1).name()).touch()
        assert not network.shelf.runs()
        network.boot()
        await asyncio.sleep(10)
        assert_tidy(network)
        assert not spares.parent.exists()

    simulate(story)


@pytest.mark.parametrize("seed", range(8))
def test_failing_stores_two_builders_and_emptied_shares_hide_no_rival(simulate, monkeypatch, seed):
    async def story(network):
        async def work():
            while not is_over:
                await network.work([front], 2)
                await asyncio.sleep(1)

        draw, (refs, objects), is_over = network.random, network.shelf.catalog, False
        network.ward()
        front = network.front()
        working = asyncio.create_task(work())
        for step in range(12):
            refs.failures, objects.failures = draw.choice([0, 0, 0.1]), draw.choice([0, 0.02, 0.3])
            objects.seconds = draw.choice([0.002, 0.3, 3])
            empty(network, draw.choice(network.map.index).holders[: draw.randint(0, 3)])
            for name in draw.sample(sorted(stored := network.shelf.objects.stored), min(len(stored), 1)):
                stored[name] = stored[name][::-1]
            if step == 6:
                for zone in "hij":
                    network.set_state(f"{zone}0", "active")
            await asyncio.sleep(draw.uniform(0, 5))
            for name in sorted({it.id for it in network.map.machines} - {*network.machines}):
                network.boot(name)
            await asyncio.sleep(draw.uniform(0, 5))
        refs.failures, objects.failures, objects.seconds, is_over = 0, 0, 0.002, True
        await working
        await asyncio.sleep(200)
        assert network.shelf.objects.stored.keys() == network.shelf.listed()
        stored = list(map(extent_of, network.shelf.runs()))
        assert extents.news(Extent(1, len(network.log), interface.ALL), stored) < 2 * TABLE_WRITES
        for copy in front.copies().values():
            await network.work([copy], 2)

    if seed % 2:
        monkeypatch.setattr(storing, "_SLACK_SECONDS", 0)
    if seed % 4 > 1:
        monkeypatch.setattr(copying, "_SHARED_BYTES", 1)
    simulate(story, seed)


@pytest.mark.parametrize("seed", range(20))
def test_sums_over_extents_agree_with_sets(seed):
    def cells(*some):
        return {
            (slot, n)
            for it in some
            for slot in interface.members(it.slots)
            for n in range(it.first, it.last + 1)
        }

    draw = random.Random(seed)
    new, *others = (Extent(*sorted(draw.choices(range(1, 9), k=2)), draw.randint(1, 7)) for _ in range(12))
    lacked = [slot for slot, _ in cells(new) - cells(*others[:4])]
    assert extents.news(new, others[:4]) == max(map(lacked.count, range(3)))
    gone = extents.superseded(dict(enumerate(others)))
    left = [it for at, it in enumerate(others) if at not in gone]
    assert cells(*left) == cells(*others) and not extents.superseded(dict(enumerate(left)))
