"""Storms in which an operator gives commands at random, and only the real guard refuses any.

The store and its collectors are real. Disks fill, and have a cache. Some machines never come back.
"""

import asyncio
import os
import re
from collections import defaultdict
from contextlib import suppress
from functools import partialmethod
from itertools import count

import pyarrow as pa
import pytest
from msgspec.structs import replace
from replica_cluster import Operator, Store
from replica_disks import RESERVE_BYTES, Disks
from replica_storm import ALL_FAULTS, Broken, Storm, survives
from replica_world import simulate
from test_moves import SETTINGS
from test_room_for_moves import traffic

from hedgerow.api.access import OWNER
from hedgerow.cluster.node import steward
from hedgerow.cluster.replicas.repair import following, keeper, mover, placing
from hedgerow.cluster.replicas.repair.placing import Placer
from hedgerow.cluster.replicas.store import ReplicatedObjects
from hedgerow.collect import check, epochs, full
from hedgerow.errors import InvalidInput, NotFound, Unavailable
from hedgerow.service import messages
from hedgerow.service.registry import serve
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import held_of, name_of
from hedgerow.storage.object_logs.records import LogFile
from hedgerow.storage.objects import Absent

SEEDS = int(os.environ.get("HEDGEROW_SEEDS", 1))
COMMANDS = 6
DEAD_SECONDS = 20
PACE = [
    (steward, "EXCUSED_SECONDS", 10),
    (following, "GONE_SECONDS", 8),
    (following, "CATCH_UP_POLL_SECONDS", 0.5),
    (keeper, "SCAN_SECONDS", 0.7),
    (mover, "POLL_SECONDS", 0.5),
]


def call_through(instance, wrapper, method, *arguments):
    return wrapper(method, instance, *arguments)


class NothingMoved(AssertionError):
    """Every command was refused, so the storm shows nothing."""


class OperatedStorm(Storm):
    def __init__(self, world):
        super().__init__(world, [*ALL_FAULTS, "fill", "lose a gift"], operate=type(self).give_commands)
        world.stored.map = replace(world.map, zones_are_declared=world.map.layout.width < len(world.machines))
        self.disks, self.store, self.operator = Disks(world), Store(world), Operator(world, DEAD_SECONDS)
        self.gone, self.losing_gifts, self.lost_gifts = set(), set(), set()
        self.stored, self.branches, self.deleted = {}, {}, set()
        self.serials, self.zone = count(3), "a"
        for target, name, wrapper in (
            (ReplicatedObjects, "put", self.note_put),
            (Placer, "_send", self.send_gift),
            (Placer, "_drop", self.order_drops),
        ):
            world.patch(target, name, partialmethod(call_through, wrapper, getattr(target, name)))

    async def note_put(self, put, objects, name, data):
        await put(objects, name, data)
        self.stored[name] = bytes(data)

    async def request(self, machine, request, rows=None):
        if machine not in self.store.engines:
            raise Unavailable("it is starting")
        return await serve(self.store.engines[machine], None, OWNER, request, rows)

    async def put(self, machine):
        branch, clip = f"work{next(self.serials)}", self.random.randbytes(self.random.choice([100, 3000]))
        await self.request(machine, messages.CreateRef("branch", branch, None, op_id=branch))
        rows = pa.table({"id": [branch], "payload": [clip]})
        await self.request(machine, messages.ImportRows(branch, op_id="fill " + branch), rows)
        name = next(name for name in reversed(self.stored) if clip in self.stored[name])
        self.acknowledged[name], self.branches[name] = self.stored[name], branch
        self.world.watch()

    async def try_put(self, machine):
        if self.random.random() < 0.3:
            await super().try_put(machine)

    async def collect(self, machine):
        with suppress(Unavailable):
            for name in self.random.sample(list(self.acknowledged), len(self.acknowledged) // 4):
                if self.acknowledged.pop(name, None):
                    await self.request(machine, messages.DeleteBranch(self.branches[name], True, op_id=name))
                    self.deleted.add(name)
            await self.gc(machine)

    async def gc(self, machine):
        if engine := self.store.engines.get(machine):
            await full.collect(engine, (await epochs.current(engine.refs)).epoch)

    def inflict(self, machine, fault, until):
        if fault == "fill":
            machine.capacity_bytes = machine.stored_bytes() + self.random.choice([1, RESERVE_BYTES])
        elif fault == "lose a gift":
            self.losing_gifts.update(self.machines)
        else:
            super().inflict(machine, fault, until)

    def rot(self, machine, keys=None):
        """Only the cache still has the right bytes."""
        keys = sorted(key for key in keys or machine.held_keys() if name_of(key) in self.acknowledged)
        if keys and machine not in {*self.rotten, *self.away} and self.may_harm(machine):
            name = name_of(key := self.random.choice(keys))
            [kept] = fragments.stored(name, self.acknowledged[name], [held_of(key)])
            if self.disks.damage_unseen(machine, key, kept):
                self.rotten[machine] = key, kept
                return name

    def is_rotten(self, machine, key, kept):
        return self.disks.hides_damage(machine) or super().is_rotten(machine, key, kept)

    async def restart(self, machine, fault, at):
        self.disks.empty_cache(machine)
        await super().restart(machine, fault, at)

    async def send_gift(self, send, placer, id, gift):
        receipt, machine = await send(placer, id, gift), self.world.machines[id]
        if machine in self.losing_gifts and (name := self.rot(machine, gift.stored)):
            self.losing_gifts.remove(machine)
            self.lost_gifts.add((placer, self.world.map.version, machine, name))
        return receipt

    async def order_drops(self, drop, placer, map, keys):
        dropped = {name_of(key) for some in keys.values() for key in some}
        for machine, (key, kept) in self.rotten.items():
            is_counted_on = (placer, map.version, machine, name := name_of(key)) in self.lost_gifts
            if is_counted_on and name in dropped and self.is_rotten(machine, key, kept):
                self.broken = Broken(f"{key} was read back from the cache")
        await drop(placer, map, keys)

    async def give_commands(self):
        """Most concern the zone of the last, and come in the middle of its move."""
        await asyncio.sleep(8)
        for _ in range(COMMANDS):
            await asyncio.sleep(self.random.choice([0, 1, 3, 8]))
            staying = [it for it in self.world.map.machines if it.state in ("active", "dead")]
            near = [it for it in staying if it.zone == self.zone and self.random.random() < 0.7]
            self.zone = (aim := self.random.choice(near or staying)).zone
            wanted = [self.add] * (len(staying) < 7) + [self.retire] * (len(staying) > 3)
            try:
                await self.random.choice([*wanted, *wanted, self.replace, self.replace, self.kill])(aim)
            except (InvalidInput, NotFound) as refusal:
                self.operator.said.append(str(refusal))

    async def add(self, aim):
        zone = (
            self.random.choice([aim.zone, aim.zone, "x", "y"]) if self.world.map.zones_are_declared else None
        )
        hosts = [f"n{next(self.serials)}" for _ in range(self.random.randint(1, 2))]
        await self.operator.commands().add(hosts, zone=zone)
        self.start_newcomers()

    async def retire(self, aim):
        if self.random.random() < 0.3:
            await self.kill(aim)
        await self.operator.commands().retire([aim.name], may_lower_f=self.world.map.layout.f > 1)
        living = {
            it.node.zone
            for it in self.machines
            if it.node.id in self.world.map.layout.machines and it not in self.gone
        }
        if 2 * len(living) <= len(self.world.map.wanted_voters()):
            raise Broken(f"{aim.name} was let go, though no quorum is left")

    async def replace(self, aim):
        await self.kill(aim)
        await self.operator.commands().replace(aim.name.partition("+")[0], None)
        self.start_newcomers()

    async def kill(self, aim):
        if (machine := self.world.machines[aim.id]) not in self.away and self.may_harm(machine):
            for group in self.away, self.harmed, self.gone:
                group.add(machine)
            await machine.crash()
            machine.lose_disk(to_old=False)

    def start_newcomers(self):
        for it in self.world.map.machines:
            if it.state == "joining" and not (machine := self.world.machine(it.id)).handlers:
                machine.start()

    def owns_up(self, machine):
        """It may have become whole without one that has last copies. `status` allows no failure for that either."""
        witnesses = {self.world.machines[it.id] for it in self.world.map.possible_holders()}
        return super().owns_up(machine) or witnesses - self.gone

    def check(self):
        for it in self.world.map.machines:
            machine = self.world.machine(it.id)
            if it.zone != machine.node.zone:
                machine.node = replace(machine.node, zone=it.zone)
            if it.state == "retired" and machine.handlers:
                self.world.spawn(machine.crash())
        super().check()

    async def recover(self):
        """The operator does only what `status` asks for."""
        for _ in range(60):
            self.check()
            said = await self.operator.progress()
            if not (said or self.rotten or (self.away | self.harmed) - self.gone or await self.full_disks()):
                return
            await self.heed(said)
            await asyncio.sleep(4)
        raise Broken(f"it never recovered: {said} {self.excused()}")

    async def full_disks(self):
        return [
            id
            for id, it in (await self.operator.survey._all_copies(self.world.map)).items()
            if it and it.full
        ]

    async def heed(self, said):
        named = re.findall(
            r"(?:the disks of|no room for the data on) (.*?)(?: take no more|\.|, since)", said
        )
        ids = [self.world.map.named(name).id for some in named for name in some.split(", ")]
        for id in *ids, *await self.full_disks():
            self.world.machines[id].capacity_bytes = None

    async def finish(self):
        """With the dead still dead, all is read, garbage goes, and the disks go quiet."""
        await asyncio.sleep(15 + DEAD_SECONDS * bool(self.away))
        for machine in self.machines:
            machine.capacity_bytes = None
        if not any("recorded" in it for it in self.operator.said):
            raise NothingMoved(self.operator.said)
        await self.recover()
        for it in self.world.map.machines:  # Beside one that nobody can stand in for, no node becomes whole.
            is_awaited = any(each.handlers and not each.is_whole() for each in self.machines)
            if is_awaited and it.state == "active" and self.world.machines[it.id] in self.gone:
                await self.replace(it)
        await self.recover()
        living = [it for it in self.machines if it.handlers]
        await self.until(lambda: all(it in self.store.engines and it.is_whole() for it in living))
        await self.put(left := self.random.choice(living))
        await self.collect(left)
        await self.gc(left)
        assert not self.deleted.intersection(name for it in living for name in it.held())
        report = await check.check(self.store.engines[left])
        assert not (report.missing or report.damaged)
        for name, data in list(self.acknowledged.items()):
            assert await left.objects.get(name) == data
        for _ in range(6):
            before = traffic(self.world)
            await asyncio.sleep(10)
            self.check()
            if traffic(self.world) == before:
                return
        raise Broken("the disks never went quiet")


class StormBeyondThePromise(OperatedStorm):
    """A minority is switched off besides, and given up by the operator, though its disks may have the last copies."""

    denial, patience = Absent, 6

    async def give_commands(self):
        """Amid faults the guard refuses most replacements, so it often begins with one in a calm."""
        if self.random.random() < 0.6:
            faults, self.faults = self.faults, ["save"]
            await asyncio.sleep(8)
            await self.replace(self.random.choice(self.world.map.machines))
            self.faults = faults
            await asyncio.sleep(8)
        await super().give_commands()

    def decodable(self, without=()):
        held = defaultdict(set)
        for machine in (it for it in self.machines if it not in without):
            for key in machine.held_keys() - {self.rotten.get(machine, [None])[0]}:
                held[name_of(key)].add(("", held_of(key)))
        return {name for name in held if survives(frozenset(held[name]), 0)}

    def may_harm(self, machine):
        return super().may_harm(machine) and self.decodable({machine, *self.harmed}) == self.decodable()

    async def kill(self, aim):
        machine, failed = self.world.machines[aim.id], {*self.away, *self.harmed, *self.rotten}
        if machine not in failed and len(self.gone & self.away) < self.world.map.f:
            self.away.add(machine), self.gone.add(machine)
            await machine.crash()

    async def replace(self, aim):
        """Disks fail just before the successor is admitted, or more often just after."""
        await super().replace(aim)
        await self.kill(self.random.choice(self.machines).node)
        for _ in range(self.random.choice([10, 80, 80])):
            await asyncio.sleep(0.1 * self.world.map.machine(aim.id).stays)
        self.inflict(None, "minority", 0)

    def check_copies(self):
        if lost := self.acknowledged.keys() - self.decodable():
            raise Broken(f"{min(lost)} was given up at {self.world.loop.now:.1f} s")

    async def heed(self, said):
        await super().heed(said)
        self.patience -= 1
        if "accept-loss" in said or "Start them first" in said or self.patience < 0:
            self.switch_on()

    def switch_on(self):
        for machine in (it for it in self.machines if it in self.gone):
            machine.start()
            self.away.remove(machine), self.gone.remove(machine)

    async def finish(self):
        self.switch_on()
        await super().finish()


STORMS = {"within": OperatedStorm, "beyond": StormBeyondThePromise}
LAYOUTS = ["a b c", "a b c d e", "a1 a2 b1 b2 c", "a1 a2 b c d e"]
CASES = [
    ([*STORMS][(at + at // 2 + seed) % 2], it, seed) for at, it in enumerate(LAYOUTS) for seed in range(SEEDS)
]


def run(storm, layout, seed, planted=()):
    simulate(seed, layout, lambda world: STORMS[storm](world).run(30), [*SETTINGS, *PACE, *planted], True)


@pytest.mark.parametrize("storm, layout, seed", CASES)
def test_nothing_is_lost_and_every_move_ends_and_rests(storm, layout, seed):
    run(storm, layout, seed)


PLANTED = {
    "read back from the cache": ("within", (LogFile, "settle", lambda *_: None)),
    "was given up": ("beyond", (placing, "is_due", lambda _: False)),
}


@pytest.mark.parametrize("complaint", PLANTED)
def test_a_planted_fault_is_caught(complaint):
    storm, planted = PLANTED[complaint]
    for seed in range(20):
        try:
            run(storm, LAYOUTS[1], seed, [planted])
        except NothingMoved:
            continue
        except (
            AssertionError
        ) as error:  # Only this complaint counts. See journal/rulings-on-checks-of-090.md.
            if complaint in str(error):
                return
    pytest.fail("no seed caught it")
