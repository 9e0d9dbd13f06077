"""Copies under lost calls, pauses, partitions, crashes, and old, empty or damaged disks."""

import os

import pytest
from replica_storm import FAULTS, Broken, Storm
from replica_world import simulate
from test_coded_objects import ends_one_early

from hedgerow.cluster.replicas import writing
from hedgerow.cluster.replicas.repair import catalog, following, placing

SEEDS = int(os.environ.get("HEDGEROW_SEEDS", 2))
FIVE = "a b c d e"
LAYOUTS = ["a b c", FIVE, "a1 a2 b1 b2 c1 c2", "a1 a2 b c d1 d2 e"]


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


async def drop_at_once(self, map, team, sightings):
    await self._drop(map, {self._peers.live.me.id: list(sightings)})
    return placing.Left()


PLANTED = {
    "a spare does not fetch what it lost": (FIVE, ["outage"], (following.Follower, "_fetch_spares", yes)),
    "a node is whole without catching up": (
        LAYOUTS[0],
        ["outage"],
        (following.Follower, "_is_caught_up", yes),
    ),
    "a copy is dropped too soon": (FIVE, FAULTS, (placing.Placer, "place", drop_at_once)),
    "two zones of five acknowledge": (FIVE, FAULTS, (writing.Try, "note", ends_one_early)),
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
