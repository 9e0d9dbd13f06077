"""Puts the real commands, guard and steward on the simulated storage nodes, and if asked a store and its collectors."""

import asyncio
import random
import time
from contextlib import suppress
from functools import partial
from itertools import count, repeat
from types import SimpleNamespace

from msgspec.structs import replace
from replica_world import Journal, Machine, Peers
from world import START, MemoryRefs, in_this_thread

from hedgerow.cluster import machines
from hedgerow.cluster.map import changes
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.node.steward import Steward
from hedgerow.cluster.replicas import keep
from hedgerow.cluster.worker import roles
from hedgerow.collect import routine
from hedgerow.collect.published import published
from hedgerow.engine.core import Engine
from hedgerow.engine.identity import stamp
from hedgerow.errors import Unavailable
from hedgerow.index import executor
from hedgerow.index.feed import Feed
from hedgerow.index.shard import Shard
from hedgerow.util.tasks import retry

ROUND_SECONDS = 6


class Operator:
    """It stands in for the operator's folder, the supervisors and the journal's leader. None of those fails."""

    def __init__(self, world, dead_seconds=1800):
        self.world, self.folder, self.said = world, world.folder, []
        self._outside = Machine(world, node := replace(world.cluster.nodes[0], id="operator", storage=False))
        self.cluster = replace(world.cluster, unlisted=node)
        self.survey = Survey(self.cluster, peers := Peers(world, self._outside), self)
        self._live = peers.live
        world.patch(machines, "Secrets", lambda _: self)
        steward = Steward(peers.live, lambda: True, self.survey.is_well, self.survey.conditions, dead_seconds)
        for work in steward.run(), peers.live.follow(), self._follow_the_map():
            self._outside.spawn(work)

    def commands(self, waits=False):
        peers = Peers(self.world, self._outside)
        return machines.Machines(
            self, peers.live, self, Survey(self.cluster, peers, self), self.said.append, waits
        )

    async def progress(self):
        await self._live.fresh()
        return await self.survey.progress(self)

    async def own_status(self, node, seconds=1):
        machine, now = self.world.machine(node.id), self.world.loop.now
        late = max(machine.paused_until, machine.cut_until) - now
        await asyncio.sleep(min(late, seconds))
        if machine.handlers and late < seconds:
            return SimpleNamespace(wrong_release=lambda: None, waiting_for=None, is_voter=True, can_code=True)

    async def voting(self):
        pass

    def _nothing(self, *_):
        pass

    certify = follow = runs_here = start_new = require_running = await_started = file = _nothing

    async def _follow_the_map(self):
        while True:
            await asyncio.sleep(0.5)
            if (map := self.world.map).index or set(map.voters) != set(map.wanted_voters()):
                self.world.change(changes.renewed)


class Store:
    """Each machine that runs has an engine, and its keeper asks that."""

    def __init__(self, world):
        self.engines = {}
        self._world, self._refs, self._starts = world, MemoryRefs(), count()
        world.keep = self._keep
        world.patch(*in_this_thread(executor, "monotonic", world.loop.time))
        world.patch(*in_this_thread(time, "time", lambda: START + world.loop.now))
        world.patch(*in_this_thread(random, "randrange", world.random.randrange))
        world.patch(routine.logger, "exception", self._raise)

    def _raise(self, *_):
        raise

    async def _keep(self, machine, peers):
        def roll():
            if machine not in self.engines:
                raise Unavailable("the store is not open yet")
            return published(self.engines[machine])

        def index(_, log):
            return Shard(self._world.folder / f"index{next(self._starts)}", Feed(log), checkpointed=False)

        async def collect():
            opening = partial(Engine.open, refs, machine.objects, 1 << 20, index)
            self.engines[machine] = engine = await retry(opening, repeat(1), Unavailable)
            while True:
                with suppress(Unavailable):
                    await stamp(engine.refs, engine.objects, engine.store)
                    await routine.Collector(engine, ROUND_SECONDS).run(len(self.engines) % 3)

        link = Journal(self._world, machine)
        refs = SimpleNamespace(
            **{it: partial(link.call, getattr(self._refs, it)) for it in ("get", "scan", "commit")}
        )
        machine.spawn(collect())
        try:
            await keep(
                peers,
                lambda name: roles.needs_no_copy(refs, self.engines.get(machine), name),
                lambda name: roles.is_garbage(self.engines.get(machine), name),
                roll,
            )
        finally:
            self.engines.pop(machine, None)
