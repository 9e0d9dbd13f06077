"""Upkeep that is divided among processes ends just as if one had examined every pack and object itself."""

from dataclasses import replace
from functools import partial

import pytest
from history import History, collect
from replica_world import SMALL_PIECES
from test_coded_objects import FIVE, overwrite, put, without_repair
from test_shelves import settle
from world import NO_INLINE_PACKS, simulate

from hedgerow.collect import check, inspection, logparts
from hedgerow.engine.coordination import delegation
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import held_of, name_of
from hedgerow.storage.object_logs import held

DIVIDED = [*NO_INLINE_PACKS, (delegation, "FEW_ITEMS", 0), (delegation, "ITEMS_A_REQUEST", 4)]
SMALL_STEPS = [*SMALL_PIECES, (held, "_AUDITED_RECORDS", 7), (held, "_EXTENT_BYTES", 1000)]


class Others:
    count = 3

    def __init__(self, world, processes):
        self._world, self._processes, self.answers = world, processes, []

    async def call(self, request):
        if self._world.random.random() < 0.2:
            raise Unavailable("that front is away")
        self.answers.append(await self._world.random.choice(self._processes).request(request))
        return self.answers[-1]


async def aged(world):
    history = History(world, [process := await world.start()])
    await history.branch("main")
    for number in range(14):
        await history.branch(name := f"b{number}", "main")
        await history.add(name, {name: 0})
        await (history.merge(name, "main") if number % 3 else history.attach(name, {name: 1}))
        await history.delete(name) if number % 2 else None
        await settle(process) if number in (5, 10) else None
    return history


async def harm(world, engine, kind):
    if kind == "object":
        del world.objects.stored[world.random.choice(sorted(world.objects.stored))]
    elif kind == "bytes":
        world.objects.stored[world.random.choice(sorted(world.objects.stored))] += b"!"
    elif kind == "entry":
        await logparts.erase(engine, [world.random.randrange(1, 12)])
    elif kind == "record":
        world.refs.commit({}, {world.random.choice(world.refs.under(records.OP)): None})


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("kind", [None, "object", "bytes", "entry", "record"])
def test_the_report_is_the_same(kind, seed, monkeypatch):
    async def story(world):
        await harm(world, (await aged(world)).processes[0].engine, kind)
        others = Others(world, [await world.start() for _ in range(2)])
        helped = await check.check(replace((await world.start()).engine, delegates=others))
        assert kind or (sum(map(len, others.answers)) > 12 and helped.orphaned and not helped.findings)
        monkeypatch.setattr(inspection, "_is_plain", lambda *_: False)
        assert helped == await check.check((await world.start()).engine)

    simulate(seed, story, DIVIDED)


@pytest.mark.parametrize("seed", range(4))
def test_a_collection_frees_the_same(seed):
    async def story(world, is_helped):
        history = await aged(world)
        others = Others(world, [await world.start() for _ in range(2)])
        process = await world.start()
        process.engine = replace(process.engine, delegates=others if is_helped else None)
        report = await collect(process)
        await history.verify()
        assert bool(others.answers) == is_helped and report.segments
        return report.packs, report.segments

    alone, helped = (simulate(seed, partial(story, is_helped=it), DIVIDED) for it in (False, True))
    assert alone == helped


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("names", ["a b c", FIVE, "a1 a2 b c d1 d2 e"])
def test_an_audit_agrees_with_an_inquiry_and_leaves_it_every_doubt(names, seed):
    async def story(world):
        await world.start()
        draw, (asker, away, *machines) = world.random, list(world.machines.values())
        stored = dict([await put(world, asker, draw.choice([40, 150, 3000, 9000])) for _ in range(30)])
        damaged = set()
        for machine in machines:
            keys = sorted(machine.held_keys())
            machine.disk.objects.remove([keys.pop(draw.randrange(len(keys)))])
            key = draw.choice([it for it in keys if not machine.disk.objects.has_file(it)])
            [kept] = fragments.stored(name_of(key), stored[name_of(key)], [held_of(key)])
            overwrite(machine, kept, kept[:-1] + bytes([kept[-1] ^ 1]))
            damaged.add(name_of(key))
        if seed:
            await away.crash()
        audited, asked = await asker.objects.verify_epoch(1), await asker.objects.verify_copies(list(stored))
        assert audited == {name: it for name, it in asked.items() if it.is_readable and name not in damaged}

    without_repair(seed, names, story, SMALL_STEPS)
