"""Writers, pins, two homes and several collectors, under random faults.

HEDGEROW_SEEDS=1000 tries more seeds. To replay one: name its test, such as `test_promises_hold[17]`.
"""

import asyncio
import hashlib
import logging
import os
import subprocess
import sys
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import pytest
from history import PATIENT, History, collect
from world import EAGER_PARKING, simulate

from hedgerow.api.outcomes import Commit
from hedgerow.collect import archive, full, keys
from hedgerow.collect.routine import Collector
from hedgerow.collect.tally import Garbage
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.graph.commits import Packs
from hedgerow.engine.graph.version import Version
from hedgerow.engine.landing import queue
from hedgerow.errors import NotFound, Unavailable

SEEDS = int(os.environ.get("HEDGEROW_SEEDS", 24))


class Story:
    def __init__(self, world):
        self.world = world
        self.random = world.random
        self.processes = []
        self.history = History(world, self.processes)
        self.commits = []
        self.running = True
        self.tasks = []

    async def run(self):
        world, history = self.world, self.history
        for _ in range(3):
            self.processes.append(await self.start())
        await history.branch("main")
        await history.add("main", {f"s{i}": i for i in range(8)})
        world.loss = self.random.choice([0, 0.003, 0.01, 0.02])
        self.tasks += map(asyncio.create_task, [self.faults(), self.collect_fully(), self.collect_fully()])
        await asyncio.gather(*map(self.worker, "abcd"), self.pinner(), self.hopper())
        self.running, world.loss = False, 0
        await asyncio.gather(*self.tasks)
        for process in self.processes:
            process.alive = False
        world.homes = []
        world.objects.unlisted.clear()
        await asyncio.sleep(100)
        await history.verify()
        return hashlib.sha256(repr((world.calls, world.refs.entries)).encode()).hexdigest()

    async def start(self):
        process = await self.world.start(is_home=True)
        process.engine.commits.packs.move_seconds = self.random.choice([None, 0.01, 2])
        process.engine.recall.seconds = self.random.choice([0, 2, 1000])
        self.world.homes[-1].queues.most_flights = self.random.choice([1, 3])
        collector = Collector(process.engine, round_seconds=self.random.choice([0.3, 1, 4]))
        self.tasks.append(asyncio.create_task(collector.run(wanted=lambda: self.running and process.alive)))
        return process

    async def rest(self, mean_seconds=0.5):
        await asyncio.sleep(self.random.expovariate(1 / mean_seconds))

    def note(self, outcome):
        if isinstance(outcome, Commit):
            self.commits.append(outcome.id)

    def cells(self, pool):
        """Few ids, so that writers meet. One value in eight disagrees with the usual one."""
        return {f"s{i}": i + 100 * (self.random.random() < 1 / 8) for i in self.random.sample(pool, 2)}

    async def worker(self, name):
        history, random = self.history, self.random
        for cycle in range(5):
            branch, tries = f"{name}{cycle % 3}", random.choice([1, PATIENT, PATIENT])
            await history.branch(branch, "main")
            for _ in range(random.randint(1, 3)):
                target = random.choice([branch, branch, branch, "main"])
                if random.random() < 0.6:
                    self.note(await history.add(target, self.cells(range(8, 60)), tries=tries))
                else:
                    self.note(await history.attach(target, self.cells(range(12)), tries=tries))
                await self.rest()
            if random.random() < 0.6:
                self.note(await history.merge(branch, "main", tries=tries))
            await history.delete(branch, force=random.random() < 0.8)

    async def pinner(self):
        """It names commits by id, most of which have just lost their branch."""
        for step in range(10):
            await self.rest(1.5)
            source = self.random.choice(self.commits[-8:] or ["main"])
            match self.random.randrange(3):
                case 0:
                    await self.history.pin(f"pin{step}", source)
                case 1:
                    self.note(await self.history.merge(source, "main"))
                case 2:
                    await self.history.branch(f"fork{step}", source)
                    self.note(await self.history.add(f"fork{step}", {f"f{step}": step}))
                    await self.history.delete(f"fork{step}")

    async def hopper(self):
        """It moves one commit from name to name, mostly against the direction of a scan."""
        await self.history.branch("z", "main")
        await self.history.add("z", {"hop": 0})
        for old, new in pairwise("zn0" * 15):
            await self.history.branch(new, old)
            await self.history.delete(old)
            await self.rest(0.2)

    async def collect_fully(self):
        """Often on a distant process, whose scans give the others time to move things."""
        distant = await self.world.start()
        distant.latency = self.random.choice([0.005, 0.03])
        while self.running:
            await self.rest(1)
            with suppress(Unavailable):
                await collect(self.random.choice([distant, distant, self.random.choice(self.processes)]))

    async def faults(self):
        while self.running:
            await self.rest(5)
            at = self.random.randrange(len(self.processes))
            match self.random.randrange(3):
                case 0:
                    self.processes[at].alive = False
                    self.processes[at] = await self.start()
                case 1:
                    self.processes[at].paused_until = self.world.loop.now + self.random.choice([1, 5, 15])
                case 2:
                    names = list(self.world.objects.stored)
                    self.world.objects.unlisted = set(self.random.sample(names, len(names) // 4))


def run(seed, settings=()):
    return simulate(seed, lambda world: Story(world).run(), settings)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_promises_hold(seed, caplog):
    run(seed)
    assert_no_surprises(caplog)


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_promises_hold_while_refs_are_parked(seed, caplog):
    run(seed, EAGER_PARKING)
    assert_no_surprises(caplog)


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_promises_hold_with_one_proposal_in_each_batch(seed, caplog):
    run(seed, [(queue, "MAX_BATCH", 1)])
    assert_no_surprises(caplog)


@pytest.mark.parametrize("flights", [1, 3])
@pytest.mark.parametrize("loss", [0, 0.02])
@pytest.mark.parametrize("seed", range(SEEDS // 6))
def test_a_backlog_of_merges_lands_whole(seed, loss, flights):
    async def story(world):
        history = History(world, [await world.start(is_home=True) for _ in range(2)])
        for home in world.homes:
            home.queues.most_flights = flights
        await history.branch("main")
        names = [f"b{number}" for number in range(40)]
        for number, name in enumerate(names):
            await history.branch(name, "main")
            await history.add(name, {f"s{number % 30}": number % 35})
        world.loss = loss

        async def merge(name):
            await asyncio.sleep(world.random.uniform(0, 0.1))
            await history.merge(name, "main")

        await asyncio.gather(*map(merge, names))
        world.loss = 0
        await history.verify()

    simulate(seed, story, [(queue, "MAX_BATCH", 4)])


def assert_no_surprises(caplog):
    surprises = [r for r in caplog.records if r.levelno >= logging.ERROR and r.name.startswith("hedgerow")]
    assert not surprises


def test_a_seed_replays_exactly_in_another_interpreter():
    code = "import test_random_histories as t; print(t.run(3))"
    env = os.environ | {"PYTHONHASHSEED": "1"}
    replayed = subprocess.check_output([sys.executable, "-c", code], cwd=Path(__file__).parent, env=env)
    assert replayed.decode().strip() == run(3)


async def _all_condemned(self, *_):
    return Garbage(packs=set(await keys.suffixes(self._refs, "doubt/")))


async def _anything_holds(*_):
    return True


async def _evict_at_once(self):
    await keys.delete_paced(self._engine.refs, self._engine.refs._refs.scan.args[0].under("op/"))


async def _drop_keys(self, names):
    await self._refs.commit({}, {f"pack/{name}": None for name in names})


@pytest.mark.parametrize(
    "planted",
    [
        pytest.param((full._Collection, "_look_again", _all_condemned), id="one look"),
        pytest.param((Fence, "guard", lambda _: {"store": 1}), id="no fence"),
        pytest.param((archive.Archiver, "evict", _evict_at_once), id="early eviction"),
        pytest.param((Packs, "move", _drop_keys), id="packs that never become objects"),
        pytest.param((Version, "admits", _anything_holds), id="unchecked proposals"),
    ],
)
def test_a_planted_bug_is_caught(planted, monkeypatch):
    monkeypatch.setattr(*planted)
    with pytest.raises((AssertionError, NotFound, Unavailable)):
        for seed in range(40):
            run(seed)
