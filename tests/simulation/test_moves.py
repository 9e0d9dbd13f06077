"""Fragments, and changes of the machines, in the same storms as copies."""

import asyncio
import os
from itertools import product

import pytest
from replica_storm import ALL_FAULTS, Storm
from replica_world import SMALL_PIECES, simulate

from hedgerow.cluster.map import changes
from hedgerow.cluster.replicas import names
from hedgerow.cluster.replicas.repair import census, mover

SEEDS = int(os.environ.get("HEDGEROW_SEEDS", 1))
FIVE = "a b c d e"
SIZES = 50, 100, 150, 300
SETTINGS = [
    *SMALL_PIECES,
    (names, "BATCH_BYTES", 32 << 10),
    (census, "PAGE_ENTRIES", 8),
    (mover, "WATERMARK_SECONDS", 2),
]


class StormOfMoves(Storm):
    """Puts go to old epochs too, as those of a restore do."""

    def __init__(self, world, operate, faults=ALL_FAULTS):
        async def later(storm):
            await asyncio.sleep(self.random.uniform(6, 12))
            await operate(storm, world)

        super().__init__(world, faults, SIZES, later)
        world.map_lag = self.random.choice([0.5, 5])

    def epoch(self):
        return self.random.randrange(1, 4)

    async def pause(self):
        """The operator's next step comes in the middle of the move, or after it."""
        await asyncio.sleep(self.random.uniform(0, 4))
        if self.random.random() < 0.5:
            await self.until(self.world.has_moved)

    async def retire(self, names, f):
        await self.until(lambda: len(self.excused()) <= f)
        self.world.retire(names)


async def stay(storm, world):
    pass


async def convert(storm, world):
    world.change(changes.reshaped)


async def grow(storm, world):
    await world.add("d e")
    await storm.pause()
    await world.add("f g")


async def grow_from_one(storm, world):
    await world.add("b c")


async def shrink(storm, world):
    await storm.retire("a", 2)
    await storm.pause()
    await storm.retire("b c", 1)


async def renew(storm, world):
    await world.add("d e f")
    await storm.retire("a b c", 1)


async def replace_a_minority(storm, world):
    await storm.destroy("a b")
    for old in "ab":
        world.replace(old, old + "2")
        await asyncio.sleep(storm.random.uniform(0, 15))


async def replace_in_turn(storm, world):
    for old in "ab":
        await storm.destroy(old)
        world.replace(old, old + "2")
        await storm.until(world.has_moved)


async def replace_beside_the_dead(storm, world):
    """Each move must end, the first with the other machine still dead."""
    await storm.destroy("a b")
    for old in "ab":
        await world.succeed(old, old + "2")
        world.change(changes.excused, ["b"])
        await storm.until(world.has_moved)


async def turn_back(storm, world):
    for is_dead in True, False, True, False:
        world.change(changes.marked, "a", is_dead=is_dead)
        await asyncio.sleep(storm.random.uniform(0, 4))


async def do_without(storm, world):
    await storm.destroy("a")
    world.change(changes.marked, "a", is_dead=True)
    await storm.pause()
    world.machines["a"].start()
    storm.away.remove(world.machines["a"])
    world.change(changes.marked, "a", is_dead=False)


async def change_zones(storm, world):
    await world.add("b2 c2")
    await storm.pause()
    await storm.retire("a1 b", 2)


STORIES = {
    "five": (FIVE, True, stay),
    "seven": ("a b c d e f g", True, stay),
    "convert": (FIVE, False, convert),
    "grow": ("a b c", True, grow),
    "grow from one": ("a", True, grow_from_one),
    "shrink": ("a b c d e f g", True, shrink),
    "renew": ("a b c", True, renew),
    "replace": (FIVE, True, replace_a_minority),
    "replace in turn": (FIVE, True, replace_in_turn),
    "replace beside the dead": (FIVE, True, replace_beside_the_dead),
    "turn back": (FIVE, True, turn_back),
    "dead": (FIVE, True, do_without),
    "zones": ("a1 a2 b c d1 d2 e", True, change_zones),
}
ONCE_FAILED = [("replace", 18), ("dead", 2), ("dead", 3)]


def run(story, seed, planted=(), faults=ALL_FAULTS):
    layout, is_coded, operate = STORIES[story]
    simulate(
        seed, layout, lambda it: StormOfMoves(it, operate, faults).run(30), [*SETTINGS, *planted], is_coded
    )


@pytest.mark.parametrize("story, seed", sorted({*product(STORIES, range(SEEDS)), *ONCE_FAILED}))
def test_no_acknowledged_object_is_lost_or_denied_and_each_ends_in_its_place(story, seed):
    run(story, seed)
