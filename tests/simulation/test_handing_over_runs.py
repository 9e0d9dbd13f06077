"""The homes of an enrichment run are restarted in turn, while its workers go on."""

import asyncio
from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime
from itertools import count, pairwise
from types import SimpleNamespace

import numpy as np
import pytest
from world import MemoryRefs, simulate

from hedgerow.cluster.home import enrich
from hedgerow.cluster.settings.config import Node
from hedgerow.enrich.protocol import LEASE_SECONDS, Done, Job, Samples, Scope, Survey, Sync
from hedgerow.errors import Unavailable

JOB = Job("main", "line", "p", ("y",), b"")
NODES = {name: Node(name, name, name, "", {}, 1) for name in "abc"}
ROWS, BATCH, WORKERS = 3000, 10, 3


class Cluster:
    """It stands for the peers and the refs of every home. A stop may take the journal's leader along."""

    def __init__(self, random):
        self.random, self.now = random, asyncio.get_running_loop().time
        self.live = SimpleNamespace(nodes=NODES, active=lambda: list(NODES.values()))
        self.refs, self.elected_at, self.homes = MemoryRefs(), 0, {}
        self.missing, self.computed, self.granted, self.surveys = set(range(ROWS)), Counter(), [], 0
        for name in NODES:
            self.start(name)

    def start(self, name):
        self.homes[name] = enrich.RunHome(NODES[name], self, self)

    async def travel(self):
        await asyncio.sleep(self.random.uniform(0, 0.01))

    async def call(self, node, role, method, body):
        await self.travel()
        if not (home := self.homes.get(node.id)):
            raise Unavailable("it is down")
        answer = await home.handlers()[method](body)
        await self.travel()
        if self.homes.get(node.id) is not home:
            raise Unavailable("it stopped before it answered")
        return answer

    async def first(self, nodes, role, method, body, hedge_after):
        for node in nodes:
            with suppress(Unavailable):
                return await self.call(node, role, method, body)
        raise Unavailable("none answers")

    async def reach_leader(self):
        await self.travel()
        if self.now() < self.elected_at:
            raise Unavailable("there is no leader")

    async def get(self, key):
        await self.reach_leader()
        return self.refs.get(key)

    async def commit(self, guards, changes):
        await self.reach_leader()
        revision = self.refs.commit(guards, changes)
        if self.granted and self.random.random() < 0.3:
            raise Unavailable("the answer was lost")
        return revision

    def scope(self):
        return Scope("line", "commit", datetime.fromtimestamp(0, UTC), ROWS, len(self.missing))

    async def work(self, name):
        front, start, done = enrich.ClusterCoordinator(self), self.scope(), []
        for number in count():
            message, reply = Sync(JOB, name, start, number, [], done, self.scope(), "next", BATCH), None
            while not reply:
                try:
                    reply = await front.sync(message)
                except Unavailable:
                    await asyncio.sleep(0.1)
            if reply.verdict:
                return
            done = [await self.do(reply.task)] if reply.task else await asyncio.sleep(0.1, [])

    async def do(self, task):
        self.granted.append(self.now())
        if isinstance(task, Survey):
            self.surveys += 1
            found = np.array(sorted(self.missing))
            return Done(task.id, [Samples.of(found)] if len(found) else [], len(found))
        self.computed.update(lacking := self.missing & set(task.samples.addresses().tolist()))
        await asyncio.sleep(self.random.uniform(0.1, 0.5))
        self.missing -= lacking
        return Done(task.id)

    async def restart_in_turn(self):
        for name in [*self.random.sample(list(NODES), len(NODES))] * 2:
            await asyncio.sleep(self.random.uniform(1, 2))
            self.elected_at = self.now() + self.random.choice([0, 0.4])
            await self.homes[name].hand_over()
            del self.homes[name]
            await asyncio.sleep(self.random.uniform(1, 3))
            self.start(name)


def run(seed, *settings):
    async def story(world):
        cluster = Cluster(world.random)
        await asyncio.gather(cluster.restart_in_turn(), *(cluster.work(str(it)) for it in range(WORKERS)))
        assert not cluster.missing
        return cluster

    return simulate(
        seed, story, [(enrich, "monotonic", lambda: asyncio.get_running_loop().time()), *settings]
    )


@pytest.mark.parametrize("seed", range(12))
def test_a_run_goes_on_from_where_it_was(seed):
    cluster = run(seed)
    assert (cluster.surveys, cluster.computed.total()) == (1, ROWS)
    assert max(b - a for a, b in pairwise(cluster.granted)) < 1.5


def test_a_state_that_cannot_be_read_costs_only_the_wait_for_the_leases():
    cluster = run(0, (enrich, "save", lambda _: b"another release's"))
    assert cluster.surveys > 1
    assert max(b - a for a, b in pairwise(cluster.granted)) >= LEASE_SECONDS
