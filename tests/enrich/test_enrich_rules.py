"""The coordinator's rules, on a clock that the test turns."""

import random
from collections import Counter
from datetime import UTC, datetime

import numpy as np
import pytest

from hedgerow.enrich.protocol import (
    LEASE_SECONDS,
    SURVEY_ROWS,
    Done,
    Job,
    Samples,
    Scope,
    Survey,
    Sync,
)
from hedgerow.enrich.run import Run

JOB = Job("main", "line", "p", ("y",), b"")


class World:
    """A trunk whose row addresses are their positions, and its coordinator."""

    def __init__(self, rows, missing):
        self.rows, self.missing, self.now = rows, set(missing), 0.0
        self.computed, self.surveyed = Counter(), 0
        self.run = Run(JOB, 0, 0, inherited=False)

    def scope(self):
        return Scope("line", "commit", datetime.fromtimestamp(0, UTC), self.rows, len(self.missing))

    def fail_over(self):
        self.run = Run(JOB, self.now, int(self.now * 1e9), True)


class Worker:
    def __init__(self, world, name, token=""):
        self.token = token
        self.world, self.name, self.start = world, name, world.scope()
        self.number, self.holding, self.done, self.verdict = 0, {}, [], None

    def sync(self, want=None, repeats=1):
        self.number += 1
        holding, current = list(self.holding.values()), self.world.scope()
        message = Sync(
            JOB,
            self.name,
            self.start,
            self.number,
            holding,
            self.done,
            current,
            want,
            10,
            token=self.token,
        )
        reply = [self.world.run.sync(message, self.world.now) for _ in range(repeats)][-1]
        self.done, self.verdict = [], reply.verdict
        if reply.task:
            self.holding[reply.task.id] = reply.task
        return reply.task

    def finish(self):
        world = self.world
        task = self.holding.pop(next(iter(self.holding)))
        if isinstance(task, Survey):
            found = sorted(address for address in world.missing if task.start <= address < task.stop)
            world.surveyed += task.stop - task.start
            self.done.append(Done(task.id, [Samples.of(np.array(found))] if found else [], len(found)))
        else:
            lacking = world.missing & set(task.samples.addresses().tolist())
            world.computed.update(lacking)
            world.missing -= lacking
            self.done.append(Done(task.id))

    def take_batch(self):
        while isinstance(task := self.sync("next"), Survey):
            self.finish()
        return task


def test_surveying_stops_once_every_gap_is_found():
    rows = 800_000_000
    world = World(rows, range(rows - 25, rows))
    worker = Worker(world, "a")
    while worker.take_batch():
        worker.finish()
    assert (worker.verdict.failed, world.missing, world.surveyed) == (0, set(), SURVEY_ROWS)


def test_a_lease_outlasts_any_batch_and_an_outage_but_not_its_worker():
    world = World(10, range(10))
    slow, idle = Worker(world, "slow"), Worker(world, "idle")
    samples = slow.take_batch().samples
    for pause in [2] * 1000 + [30]:
        world.now += pause
        assert idle.sync("next") is None
        slow.sync()
    died = world.now
    while not (task := idle.sync("next")):
        world.now += 1
    assert (task.samples, world.now - died) == (samples, LEASE_SECONDS + 1)


@pytest.mark.parametrize("failover", [False, True])
def test_leases_survive_an_overload_that_delays_heartbeats_more_and_more(failover):
    world = World(10, range(10))
    late, idle = Worker(world, "late"), Worker(world, "idle")
    late.take_batch()
    if failover:
        world.fail_over()
    for delay in (6, 10, 16, 25, 25, 25):
        for _ in range(delay):
            world.now += 1
            assert idle.take_batch() is None
        late.sync()


@pytest.mark.parametrize("seed", range(20))
def test_no_two_workers_ever_hold_a_sample_through_failovers_and_repeated_messages(seed):
    draw = random.Random(seed)
    wanted = draw.sample(range(3 * SURVEY_ROWS), 1500)
    world = World(3 * SURVEY_ROWS, wanted)
    workers = [Worker(world, str(name)) for name in range(12)]
    for step in range(1, 500):
        world.now += 1
        if step < 60 and draw.random() < 0.1:
            world.fail_over()
        for worker in draw.sample(workers, len(workers)):
            if worker.holding and draw.random() < 0.15:
                worker.finish()
            worker.sync("next" if len(worker.holding) < 2 else None, repeats=draw.randint(1, 2))
            assert not (worker.verdict and world.missing)
        batches = [
            task for worker in workers for task in worker.holding.values() if not isinstance(task, Survey)
        ]
        held = [address for batch in batches for address in batch.samples.addresses().tolist()]
        assert len(held) == len(set(held))
        if not (workers := [worker for worker in workers if not worker.verdict]):
            break
    assert (workers, world.computed) == ([], Counter(wanted))


def test_a_worker_that_looks_elsewhere_gets_samples_that_have_not_failed():
    worker = Worker(World(100, range(100)), "w")
    for _ in range(3):
        task = worker.take_batch()
        del worker.holding[task.id]
        worker.done.append(Done(task.id, failed=dict.fromkeys(task.samples.addresses().tolist(), "bad")))
    for _ in range(7):
        assert not worker.sync("elsewhere").errors
        worker.finish()


@pytest.mark.parametrize("seed", range(20))
def test_linked_audio_is_given_up_only_if_no_worker_can_read_it(seed):
    draw, world = random.Random(seed), World(60, range(60))
    workers = [Worker(world, name) for name in "abcde"]
    unreached = {worker: set(draw.sample(range(60), draw.choice([30, 60]))) for worker in workers}
    for worker in workers:
        worker.sync()
    for worker in draw.choices(workers, [20, 20, 5, 1, 1], k=5000):
        if not worker.verdict and (batch := worker.take_batch()):
            addresses = batch.samples.addresses()
            if (is_dead := np.isin(addresses, list(unreached[worker]))).any():
                rest = [] if is_dead.all() else [Samples.of(addresses[~is_dead])]
                worker.done.append(Done(batch.id, rest, unread=Samples.of(addresses[is_dead])))
                worker.holding.clear()
            else:
                worker.finish()
    assert world.missing == set.intersection(*unreached.values())
    assert all(set(worker.verdict.reasons) == world.missing for worker in workers)
