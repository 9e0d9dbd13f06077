"""Users, faults and an operator, all at once, and the promise that must hold throughout."""

import asyncio
import os
from collections import defaultdict
from contextlib import suppress
from functools import cache
from itertools import combinations

import pytest

from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.errors import Unavailable
from hedgerow.storage.coding import fragments, pieces
from hedgerow.storage.coding.fragments import Held, held_of, key_of, name_of
from hedgerow.storage.naming import named
from hedgerow.storage.objects import Absent, Lost, epoch_of, object_name

LOSSES = ["old", "empty", "cut log"]
FAULTS = ["pause", "cut", "crash", "save", "stall", "outage", *LOSSES]
ALL_FAULTS = [*FAULTS, "rot", "minority", "collect"]


class Broken(AssertionError):
    pass


@cache
def survives(held, failures):
    """By trying every set of failures. `held` has pairs of a zone and a fragment."""
    zones = {zone for zone, _ in held}
    for lost in combinations(zones, max(0, min(failures, len(zones)))):
        ks = [k for k, _ in {fragment for zone, fragment in held if zone not in lost}]
        if not any(ks.count(k) >= k for k in ks):
            return False
    return True


def spoil(machine, key, kept):
    spoilt = kept[: (half := len(kept) // 2)] + bytes(it ^ 1 for it in kept[half:])
    with open(machine.disk.objects.log_file(epoch_of(key)), "r+b") as log:
        os.pwrite(log.fileno(), log.read().replace(kept, spoilt), 0)


class Storm:
    """Any machines may stop or be cut off. Only a minority of zones have lost data and are not yet whole again."""

    denial = Lost

    def __init__(self, world, faults=FAULTS, sizes=(100,), operate=lambda _: asyncio.sleep(0)):
        self.faults, self.losses, self.sizes, self.operate = faults, LOSSES, sizes, operate
        self.world, self.random = world, world.random
        self.acknowledged = world.published
        self.harmed = set()
        self.rotten = {}
        """For each machine, the key that was damaged there, and its right bytes."""
        self.away = set()
        self.denied = []
        self.broken = None

    @property
    def machines(self):
        return [self.world.machines[id] for id in self.world.map.zones()]

    async def run(self, seconds=40):
        world = self.world
        await world.start()
        world.loss, world.watch = 0.01, self.watch
        calm = self.random.choice([2, 4, 12])
        chores = [asyncio.create_task(self.repeat(*each)) for each in [(self.use, 0.25), (self.strike, calm)]]
        operating = asyncio.create_task(self.operate(self))
        for _ in range(seconds * 4):
            await asyncio.sleep(0.25)
            self.check()
        for chore in chores:
            assert chore.cancel(), chore.exception()
        world.loss = 0
        await asyncio.sleep(1)
        await self.until(operating.done, 300)
        operating.result()
        await self.recover()
        await self.finish()

    async def recover(self):
        await self.until(lambda: not (self.away or self.harmed or self.rotten) and self.world.has_moved())

    async def until(self, check, seconds=120):
        await self.world.until(lambda: self.check() or check(), seconds)

    async def repeat(self, work, mean_seconds):
        while True:
            await asyncio.sleep(self.random.expovariate(1 / mean_seconds))
            work(self.random.choice(self.machines))

    def use(self, machine):
        if machine.handlers:
            machine.spawn(self.try_put(machine))
            if self.acknowledged:
                machine.spawn(self.try_get(machine, *self.random.choice(list(self.acknowledged.items()))))

    def epoch(self):
        return 1 + int(self.world.loop.now) // 30

    async def put(self, machine):
        epoch, data = self.epoch(), self.random.randbytes(self.random.choice(self.sizes))
        is_chosen = self.random.random() < 0.3
        name, data = named(machine.objects, epoch, [data]) if is_chosen else (object_name(epoch, data), data)
        await machine.objects.put(name, data)
        self.acknowledged[name] = data
        self.world.watch()

    async def try_put(self, machine):
        with suppress(Unavailable):
            await self.put(machine)

    async def try_get(self, machine, name, data):
        try:
            if await machine.objects.get(name) != data:
                self.denied.append(name)
        except self.denial:
            self.denied += [name] * (name in self.acknowledged)
        except Unavailable:
            pass

    def strike(self, machine):
        until = self.world.loop.now + self.random.choice([0.3, 2, 8, 15])
        self.inflict(machine, self.random.choice(self.faults), until)

    def inflict(self, machine, fault, until):
        if fault == "pause":
            machine.paused_until = until
        elif fault == "cut":
            machine.cut_until = until
        elif fault == "save":
            machine.save_disk() if machine not in self.rotten else None
        elif fault == "rot":
            self.rot(machine)
        elif fault == "collect":
            machine.spawn(self.collect(machine)) if machine.handlers else None
        elif fault == "minority":
            for each in self.random.sample(self.machines, len(self.machines)):
                self.bring_down(each, self.random.choice(["old", "empty"]), until)
        elif fault in ("stall", "outage"):
            self.world.spawn(self.ambush(machine, fault))
        else:
            self.bring_down(machine, fault, until if fault == "crash" else 0)

    async def collect(self, machine):
        doomed = self.random.sample(list(self.acknowledged), len(self.acknowledged) // 4)
        for name in doomed:
            del self.acknowledged[name]
        with suppress(Unavailable):
            await machine.objects.delete(doomed)

    def rot(self, machine):
        keys = sorted(key for key in machine.held_keys() if name_of(key) in self.acknowledged)
        if keys and machine not in self.rotten and self.may_harm(machine):
            name = name_of(key := self.random.choice(keys))
            [kept] = fragments.stored(name, self.acknowledged[name], [held_of(key)])
            self.rotten[machine] = key, kept
            spoil(machine, key, kept)

    def is_rotten(self, machine, key, kept):
        if name_of(key) not in self.acknowledged or key not in machine.held_keys():
            return False
        with open(machine.disk.objects.log_file(epoch_of(key)), "rb") as log:
            return kept not in log.read()

    async def ambush(self, victim, fault):
        """The victim takes copies while others cannot, and then loses them."""
        others = [machine for machine in self.machines if machine is not victim] or [victim]
        if fault == "stall":
            for machine in others:
                machine.puts_wait_until = self.world.loop.now + self.random.uniform(4, 9)
        else:
            self.bring_down(self.random.choice(others), "crash", self.world.loop.now + 12)
        for _ in range(8):
            self.use(self.random.choice(others))
        await asyncio.sleep(0.2)
        self.bring_down(victim, self.random.choice(self.losses), 0)

    def excused(self):
        return {machine.node.zone for machine in {*self.harmed, *self.rotten}}

    def may_harm(self, machine):
        return len(self.excused() | {machine.node.zone}) <= self.world.map.f

    def bring_down(self, machine, fault, until):
        if machine not in self.away and (fault == "crash" or self.may_harm(machine)):
            self.away.add(machine)
            self.harmed |= set() if fault == "crash" else {machine}
            self.world.spawn(self.restart(machine, fault, until))

    async def restart(self, machine, fault, at):
        await machine.crash()
        if fault in ("old", "empty"):
            machine.lose_disk(to_old=fault == "old")
        elif fault == "cut log":
            for log in sorted(machine.folder.glob("objects/*/log")):
                os.truncate(log, self.random.randrange(log.stat().st_size + 1))
        await asyncio.sleep(at - self.world.loop.now)
        machine.start()
        self.away.discard(machine)

    async def destroy(self, names):
        """For ever, as soon as the promise allows."""
        doomed = [self.world.machines[name] for name in names.split()]
        await self.until(lambda: not self.excused() and self.away.isdisjoint(doomed))
        self.away.update(doomed)
        self.harmed.update(doomed)
        for machine in doomed:
            await machine.crash()
            machine.lose_disk(to_old=False)

    def owns_up(self, machine):
        """Whether `status` counts it as failed. Once it is whole, that must be for an acknowledged object."""
        progress, wanted = machine.disk.progress(), map(name_of, machine.disk.wanted())
        return not machine.is_whole() or (
            progress.missing > progress.beyond_repair and self.acknowledged.keys() & wanted
        )

    def watch(self):
        """A keeper would swallow the error, so the next `check` raises it."""
        try:
            self.check()
        except Broken as error:
            self.broken = error

    def check(self):
        if self.broken:
            raise self.broken
        machines = self.machines
        self.away &= set(machines)
        self.harmed = {it for it in self.harmed & set(machines) if it in self.away or self.owns_up(it)}
        self.rotten = {
            it: rot for it, rot in self.rotten.items() if it in machines and self.is_rotten(it, *rot)
        }
        self.check_copies()
        if self.denied:
            raise Broken(f"{self.denied[0]} was called absent or lost")

    def check_copies(self):
        """Each object survives the loss of any f zones, of which those that lost data and still say so are some."""
        excused, held = self.excused(), defaultdict(set)
        for machine in self.machines:
            for key in machine.held_keys() if machine.node.zone not in excused else ():
                held[name_of(key)].add((machine.node.zone, held_of(key)))
        for name in self.acknowledged:
            if not survives(frozenset(held[name]), self.world.map.f - len(excused)):
                raise Broken(f"{name} is only at {sorted(held[name])} at {self.world.loop.now:.1f} s")

    def is_settled(self):
        """Whether every machine is well, and has just what a put would give it now."""
        layout, wanted = self.world.map.layout, defaultdict(set)
        for name, data in self.acknowledged.items():
            k = pieces.choose_k(len(data), layout.k, layout.f, layout.width)
            for number, id in enumerate(layout.owners(slot_of(name), k)):
                wanted[id].add(key_of(name, Held(k, number)))
        return all(
            it.is_whole()
            and max(it.paused_until, it.cut_until, it.puts_wait_until) < self.world.loop.now
            and {key for key in it.held_keys() if name_of(key) in self.acknowledged} == wanted[it.node.id]
            for it in self.machines
        )

    async def finish(self):
        """Every fragment comes to its owner. Then a minority of zones may go, and reads and writes go on."""
        await self.until(self.is_settled)
        await asyncio.sleep(2 * self.world.map_lag + 0.1)
        lost = self.random.sample(sorted({it.node.zone for it in self.machines}), self.world.map.f)
        for machine in self.world.machines.values():
            if machine.node.zone in lost or machine not in self.machines:
                await machine.crash()
        left = next(machine for machine in self.machines if machine.handlers)
        for _ in range(10):
            await self.put(left)
        for name, data in list(self.acknowledged.items()):
            assert await left.objects.get(name) == data
        with pytest.raises(Absent):
            await left.objects.get(object_name(1, b"never stored"))
