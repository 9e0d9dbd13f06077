"""A part that a cold start has spared is damaged. The engine, the collector and the keepers are all real."""

import asyncio
import time
from dataclasses import replace
from functools import partial

import pyarrow as pa
import pytest
from replica_storm import spoil
from replica_world import simulate
from test_partial_listings import Refs
from world import START

from faults import provenance
from hedgerow.api.access import OWNER
from hedgerow.collect import check, epochs, full, sparing, tally
from hedgerow.collect.published import is_garbage
from hedgerow.engine.core import Engine
from hedgerow.index import executor
from hedgerow.index.feed import Feed
from hedgerow.index.shard import Shard
from hedgerow.service import messages
from hedgerow.service.registry import serve
from hedgerow.storage.coding.fragments import name_of
from hedgerow.storage.objects import object_name
from hedgerow.storage.refs import Life


class Store:
    async def open(self, world):
        def index(_, log):
            return Shard(world.folder / "index", Feed(log), checkpointed=False)

        self.world, self.machines = world, list(world.machines.values())
        world.is_garbage = lambda name: is_garbage(self.engine, name)
        await world.start()
        engine = await Engine.open(Refs(), self.machines[0].objects, 1 << 20, index)
        self.engine = replace(engine, lives=lambda: asyncio.sleep(0, [Life(1), Life(2), Life(3)]))
        self.request = partial(serve, self.engine, None, OWNER)
        await self.request(messages.CreateRef("branch", "work", None, op_id="branch"), None)
        rows = pa.table({"id": ["clip"], "payload": [world.random.randbytes(100_000)]})
        await self.request(messages.ImportRows("work", op_id="import"), rows)
        [self.part] = {name_of(key) for it in self.machines for key in it.held_keys() if key != name_of(key)}
        await self.collect()
        return self

    async def collect(self):
        return await full.collect(self.engine, (await epochs.current(self.engine.refs)).epoch)

    async def throw_away(self):
        await self.request(messages.DeleteBranch("work", True, op_id="delete"), None)
        assert (await self.collect()).spared and len(self.held(self.part)) == 4

    def held(self, name):
        return [(it, key) for it in self.machines for key in it.held_keys() if name_of(key) == name]

    async def spoil(self, name, count):
        for machine, key in (held := self.held(name)[:count]):
            spoil(machine, key, bytes(await machine.disk.objects.get(key)))
        return held

    def beyond_repair(self):
        return max(it.disk.progress().beyond_repair for it in self.machines)

    def missing(self):
        return max(it.disk.progress().missing for it in self.machines)


def run(story, spares_whole_epochs=True):
    async def main(world):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(executor, "monotonic", world.loop.time)
            patch.setattr(time, "time", lambda: START + world.loop.now)  # Objects' names follow from it.
            patch.setattr(sparing.Look, "_stays_partial", lambda *_: spares_whole_epochs)
            await story(world, await Store().open(world))

    simulate(0, "a b c d e", main, is_coded=True)


def test_check_has_garbage_mended_for_as_long_as_it_is_kept():
    async def story(world, store):
        await store.throw_away()
        spoilt = await store.spoil(store.part, 2)
        assert (await check.check(store.engine)).damaged == 1
        await asyncio.sleep(2)
        assert [await machine.disk.verify(key) for machine, key in spoilt] == ["good"] * 2

    run(story)


def test_garbage_that_cannot_be_read_is_no_loss_and_is_not_kept():
    async def story(world, store):
        await store.throw_away()
        await store.spoil(store.part, 3)
        await world.until(lambda: sum(bool(it.disk.wanted()) for it in store.machines) == 3)
        await asyncio.sleep(5)
        assert not store.missing()
        assert not (await check.check(store.engine)).findings
        await store.collect()
        assert not store.held(store.part)

    run(story)


def test_what_a_branch_names_is_a_loss_until_that_is_deleted():
    async def story(world, store):
        await store.spoil(store.part, 3)
        await world.until(store.beyond_repair)
        await store.collect()
        assert [it.object for it in (await check.check(store.engine)).findings] == [store.part]
        await asyncio.sleep(40)
        assert store.beyond_repair() == 1 and len(store.held(store.part)) == 4
        await store.request(messages.DeleteBranch("work", True, op_id="delete"), None)
        await store.collect()
        await world.until(lambda: not (store.missing() or store.held(store.part)), 5)

    run(story)


def test_check_has_lost_counts_made_again(monkeypatch):
    async def story(world, store):
        [name] = [it async for names in (await tally.Counts.load(store.engine)).objects() for it in names]
        await store.spoil(name, 3)
        await world.until(store.beyond_repair)
        assert not (await check.check(store.engine)).findings
        await full.collect_if_due(store.engine)
        await world.until(lambda: not (store.missing() or store.held(name)), 5)

    monkeypatch.setattr(tally, "INLINE_KEYS", 0)
    monkeypatch.setattr(full, "_REST_RATIO", 0)
    run(story)


def test_a_cold_start_does_not_spare_a_part_that_confirmed_rows_name():
    async def story(world, store):
        await store.request(messages.DeleteBranch("work", True, op_id="delete"), None)
        assert not (await store.collect()).spared and not store.held(store.part)

    run(story, spares_whole_epochs=False)


def test_the_fault_test_can_tell_whose_an_object_is():
    async def story(world, store):
        async def standing(name):
            return (await provenance.standings(store.engine, [name]))[name]

        torn = object_name((await epochs.current(store.engine.refs)).epoch, b"torn")
        assert (await standing(store.part)).startswith(provenance.CONFIRMED)
        assert (await standing(torn)).startswith(provenance.UNDECIDED)
        await store.throw_away()
        assert await standing(store.part) == provenance.COLLECTED + ", and spared after a cold start"
        assert (await standing(torn)).startswith(provenance.TORN)

    run(story)
