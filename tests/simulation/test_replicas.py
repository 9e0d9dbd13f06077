"""Copies under lost calls, pauses, partitions, crashes, and old, empty or damaged disks."""

import asyncio
import os
from contextlib import suppress

import pytest
from replica_world import simulate

from hedgerow.cluster.replicas import catalog, following, keeper, placement, writing
from hedgerow.errors import Unavailable
from hedgerow.storage.naming import named
from hedgerow.storage.objects import Absent, object_name

SEEDS = int(os.environ.get("HEDGEROW_SEEDS", 2))
FIVE = "a b c d e"
LAYOUTS = ["a b c", FIVE, "a1 a2 b1 b2 c1 c2", "a1 a2 b c d1 d2 e"]
LOSSES = ["old", "empty", "cut log"]
FAULTS = ["pause", "cut", "crash", "save", "stall", "outage", *LOSSES]


class Broken(AssertionError):
    pass


class Storm:
    """Any machines may stop or be cut off. Only a minority of zones have lost data and are not yet whole again."""

    def __init__(self, world, faults=FAULTS):
        self.faults, self.losses = faults, LOSSES
        self.world, self.random = world, world.random
        self.machines = list(world.machines.values())
        self.acknowledged = {}
        self.harmed = set()
        self.away = set()
        self.denied = []
        self.minority = len(world.placement.zones) // 2

    async def run(self, seconds=40):
        world = self.world
        await world.start()
        world.loss = 0.01
        calm = self.random.choice([2, 4, 12])
        chores = [asyncio.create_task(self.repeat(*each)) for each in [(self.use, 0.25), (self.strike, calm)]]
        for _ in range(seconds * 4):
            await asyncio.sleep(0.25)
            self.check()
        for chore in chores:
            assert chore.cancel(), chore.exception()
        world.loss = 0
        await asyncio.sleep(1)
        await world.until(lambda: self.check() or not (self.away or self.harmed))
        await self.finish()

    async def repeat(self, work, mean_seconds):
        while True:
            await asyncio.sleep(self.random.expovariate(1 / mean_seconds))
            work(self.random.choice(self.machines))

    def use(self, machine):
        if machine.handlers:
            machine.spawn(self.try_put(machine))
            if self.acknowledged:
                machine.spawn(self.try_get(machine, self.random.choice(list(self.acknowledged))))

    def epoch(self):
        return 1 + int(self.world.loop.now) // 30

    async def put(self, machine):
        epoch, data = self.epoch(), self.random.randbytes(100)
        is_chosen = self.random.random() < 0.3
        name, data = named(machine.objects, epoch, [data]) if is_chosen else (object_name(epoch, data), data)
        await machine.objects.put(name, data)
        self.acknowledged[name] = data

    async def try_put(self, machine):
        with suppress(Unavailable):
            await self.put(machine)

    async def try_get(self, machine, name):
        try:
            if await machine.objects.get(name) != self.acknowledged[name]:
                self.denied.append(name)
        except Absent:
            self.denied.append(name)
        except Unavailable:
            pass

    def strike(self, machine):
        until = self.world.loop.now + self.random.choice([0.3, 2, 8, 15])
        fault = self.random.choice(self.faults)
        if fault == "pause":
            machine.paused_until = until
        elif fault == "cut":
            machine.cut_until = until
        elif fault == "save":
            machine.save_disk()
        elif fault in ("stall", "outage"):
            self.world.spawn(self.ambush(machine, fault))
        else:
            self.bring_down(machine, fault, until)

    async def ambush(self, victim, fault):
        """The victim takes copies while others cannot, and then loses them."""
        others = [machine for machine in self.machines if machine is not victim]
        if fault == "stall":
            for machine in others:
                machine.puts_wait_until = self.world.loop.now + self.random.uniform(4, 9)
        else:
            self.bring_down(self.random.choice(others), "crash", self.world.loop.now + 12)
        for _ in range(8):
            self.use(self.random.choice(others))
        await asyncio.sleep(0.2)
        self.bring_down(victim, self.random.choice(self.losses), 0)

    def bring_down(self, machine, fault, until):
        may_harm = len({each.node.zone for each in {machine, *self.harmed}}) <= self.minority
        if machine not in self.away and (fault == "crash" or may_harm):
            self.away.add(machine)
            self.harmed |= set() if fault == "crash" else {machine}
            self.world.spawn(self.restart(machine, fault, until if fault == "crash" else 0))

    async def restart(self, machine, fault, at):
        await machine.crash()
        if fault in ("old", "empty"):
            machine.lose_disk(to_old=fault == "old")
        elif fault == "cut log":
            for log in sorted(machine.folder.glob("objects/*/log")):
                os.truncate(log, self.random.randrange(log.stat().st_size + 1))
        await asyncio.sleep(at - self.world.loop.now)
        machine.start()
        self.away.remove(machine)

    def check(self):
        """Each object is in a majority of zones, but for those that lost data and still say so."""
        self.harmed -= {machine for machine in self.harmed - self.away if machine.is_whole()}
        held = [(machine.node.zone, machine.held()) for machine in self.machines]
        excused = {machine.node.zone for machine in self.harmed}
        for name in self.acknowledged:
            if len(excused | {zone for zone, names in held if name in names}) <= self.minority:
                raise Broken(f"{name} is in too few zones at {self.world.loop.now:.1f} s")
        if self.denied:
            raise Broken(f"{self.denied[0]} was called absent")

    async def finish(self):
        """Every copy comes to its owner. Then a minority of zones may go, and reads and writes go on."""
        world, owners = self.world, self.world.placement.owners

        def is_settled():
            self.check()
            return all(
                machine.is_whole()
                and max(machine.paused_until, machine.cut_until, machine.puts_wait_until) < world.loop.now
                and machine.held() & set(self.acknowledged)
                == {name for name in self.acknowledged if machine.node in owners(name)}
                for machine in self.machines
            )

        await world.until(is_settled)
        lost = self.random.sample(sorted(world.placement.zones), self.minority)
        for machine in self.machines:
            if machine.node.zone in lost:
                await machine.crash()
        left = next(machine for machine in self.machines if machine.handlers)
        for _ in range(10):
            await self.put(left)
        for name, data in list(self.acknowledged.items()):
            assert await left.objects.get(name) == data
        with pytest.raises(Absent):
            await left.objects.get(object_name(1, b"never stored"))


def storm(world):
    return Storm(world).run()


@pytest.mark.parametrize("seed", range(SEEDS))
@pytest.mark.parametrize("layout", LAYOUTS)
def test_no_acknowledged_object_is_lost_or_denied(layout, seed):
    simulate(seed, layout, storm)


class StormOfOldDisks(Storm):
    """Puts go to any of many epochs, and no patrol comes by: only notes and saved cursors show what is new."""

    SETTINGS = ((catalog.Catalog, "_patrol", lambda _: None), (catalog, "NOTES_LEFT", 1))

    def __init__(self, world):
        super().__init__(world, ["pause", "cut", "stall", "outage", "empty", *["save", "old", "crash"] * 3])
        self.losses = ["old"]

    def epoch(self):
        return self.random.randrange(1, 9)


@pytest.mark.parametrize("seed", range(SEEDS // 2))
@pytest.mark.parametrize("layout", LAYOUTS[:3])
def test_nor_is_one_in_an_epoch_that_only_a_note_points_to(layout, seed):
    simulate(seed, layout, lambda world: StormOfOldDisks(world).run(), StormOfOldDisks.SETTINGS)


async def yes(*_):
    return True


async def all_of_them(self, names):
    return names


PLANTED = {
    "a spare does not fetch what it lost": (FIVE, ["outage"], (following.Follower, "_fetch_spares", yes)),
    "a node is whole without catching up": (
        LAYOUTS[0],
        ["outage"],
        (following.Follower, "_is_caught_up", lambda _: True),
    ),
    "a copy is dropped too soon": (FIVE, FAULTS, (keeper.Keeper, "_taken", all_of_them)),
    "two zones of five acknowledge": (FIVE, FAULTS, (placement, "majority", lambda zones: 2)),
    "a slow put is not confirmed": (LAYOUTS[2], ["stall"], (writing.Writer, "_confirm", yes)),
}


@pytest.mark.parametrize("fault", PLANTED)
def test_a_planted_fault_is_caught(fault):
    layout, faults, planted = PLANTED[fault]
    for seed in range(40):
        try:
            simulate(seed, layout, lambda world: Storm(world, faults).run(), [planted])
        except Broken:
            return simulate(seed, layout, lambda world: Storm(world, faults).run())
    pytest.fail("no seed caught it")
