"""Which machines are admitted, given up and taken back with no operator, and which changes are refused to one."""

import asyncio

import pytest
from map_rig import cluster_file, grown, machine, map_of, settled, zoned

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.live import LiveMap, MemorySource
from hedgerow.cluster.map.record import Machine
from hedgerow.cluster.map.safety import Condition, Room
from hedgerow.cluster.node.migration import last_file
from hedgerow.cluster.node.steward import Steward
from hedgerow.errors import Unavailable

DELAY = 1800


class World:
    def __init__(self, map, free=10_000, keeps_zones=False):
        self.free = free
        cluster, self.now, self.leads = cluster_file(3), 0, True
        self.live = LiveMap(cluster, cluster.nodes[0], map, MemorySource(map))
        self.steward = Steward(
            self.live,
            lambda: self.leads,
            lambda node: asyncio.sleep(0, node.id not in self.silent),
            self.conditions,
            DELAY,
            keeps_zones,
        )

    async def conditions(self):
        rooms = {it.id: Room(1000 * (it.state != "joining"), self.free) for it in self.live.map.machines}
        return {
            id: Condition() if id in self.silent else Condition(True, True, it) for id, it in rooms.items()
        }

    def after(self, seconds, silent=""):
        """The states other than active, once these have been silent for so long."""
        self.silent = silent.split()

        async def step():
            asyncio.get_running_loop().time = lambda: self.now
            await self.steward.step()

        asyncio.run(step())
        self.now += seconds
        for _ in range(len(self.silent) + 1):
            asyncio.run(step())
        return {it.id: it.state for it in self.live.map.machines if it.state != "active"}


def test_a_reboot_passes_and_a_death_is_made_good_until_the_machine_returns():
    world = World(grown(5))
    assert world.after(DELAY - 1, "m1") == world.after(1) == world.after(DELAY - 1, "m1") == {}
    assert world.after(1, "m1") == {"m1": "dead"} and "m1" not in world.live.map.layout.machines
    assert world.after(1) == {} and "m1" in world.live.map.layout.machines


def test_no_deaths_lower_the_promise():
    world = World(grown(9), free=10_000)
    assert len(world.after(DELAY, "m1 m2 m3 m4")) == 4
    assert world.live.map.f == 4 and len(world.live.map.wanted_voters()) == 9


@pytest.mark.parametrize(
    "map, free, silent, is_made_good",
    [
        (lambda: grown(5), 400, "m1", True),
        (lambda: grown(5), 380, "m1", False),
        (lambda: map_of(cluster_file(3)), 10**6, "m1", False),
        (lambda: zoned(6, 3), 1300, "m4", True),
        (lambda: zoned(6, 3), 1200, "m4", False),
        (lambda: zoned(6, 3), 10**6, "m4 m5", False),
    ],
)
def test_it_needs_room_and_enough_of_the_data(map, free, silent, is_made_good):
    assert bool(World(map(), free).after(DELAY, silent)) == is_made_good


def test_only_a_leader_acts_and_not_on_what_it_missed_while_cut_off():
    world = World(grown(5))
    world.leads = False
    assert world.after(DELAY, "m1") == {}

    async def cut_off(_):
        raise Unavailable("no leader")

    world.live.source.read = cut_off
    with pytest.raises(Unavailable):
        world.after(1, "m1")
    del world.live.source.read
    world.leads = True
    assert world.after(DELAY - 1, "m1") == {}


def test_new_machines_get_no_share_until_all_of_them_run():
    world = World(changes.invited(first := map_of(cluster_file(3)), [machine(3), machine(4)]))
    assert world.after(DELAY, "m4") == {"m3": "joining", "m4": "joining"}
    assert world.live.map.layouts == first.layouts and world.live.map.wanted_voters() == first.voters
    assert world.after(1) == {} and (world.live.map.f, world.live.map.layout.f) == (1, 2)


def test_a_successor_takes_the_very_positions_and_a_mistaken_one_is_undone():
    first = grown(5)
    mistaken = changes.succeeded(first, "m1", Machine("m1+a", "m1", "typo", 7400, ""))
    undone = changes.reshaped(mistaken, retire=["m1+a"])
    assert undone.named("m1") == first.named("m1") and undone.layouts == first.layouts

    world = World(changes.succeeded(mistaken, "m1+a", Machine("m1+b", "m1", "m1", 7400, "")))
    assert world.after(1, "m1") == {"m1": "retiring", "m1+a": "retired"}
    assert world.live.map.layout.cells == first.layout.cells
    assert settled(world.live.map).named("m1").id == "m1+b"


def test_a_successor_waits_for_a_disk_that_has_room():
    world = World(changes.succeeded(grown(5), "m1", Machine("m1+a", "m1", "m1", 7400, "")), free=1000)
    assert world.after(1, "m1") == {"m1+a": "joining"}
    world.free = 1200
    assert world.after(1, "m1") == {"m1": "retiring"}


def test_so_does_an_upgrade_that_would_double_a_share():
    world = World(first := first_map(cluster_file(4)), free=200)
    assert world.after(1) == {} and world.live.map == first


def test_a_move_waits_only_a_minute_for_a_silent_machine():
    world = World(changes.reshaped(grown(5), [machine(5)]))
    for seconds, silent, is_excused in (59, "m1", False), (1, "m1", True), (1, "", False):
        assert world.after(seconds, silent) == {}
        assert world.live.map.machine("m1").is_excused == is_excused


@pytest.mark.parametrize(
    "count, top, zones, f, k",
    [
        (4, "", 4, 1, 1),
        (6, "", 6, 2, 2),
        (9, "", 9, 4, 4),
        (8, "zones = 7", 8, 3, 3),
        (6, "zones = 5", 5, 2, 2),
    ],
)
def test_whole_copies_are_coded_once_every_node_is_up(count, top, zones, f, k):
    world = World(first := first_map(cluster_file(count, top)))
    assert world.after(1, "m1") == {} and world.live.map == first
    world.after(1)
    moving = world.live.map
    assert (len(set(moving.zones().values())), moving.layout.f, moving.layout.k) == (zones, f, k)
    assert moving.layouts[:-1] == first.layouts and moving.f == first.f
    assert world.after(DELAY) == {} and world.live.map == moving


@pytest.mark.parametrize("count, top", [(1, ""), (2, ""), (3, ""), (4, "zones = 3"), (6, "zones = 3")])
def test_three_zones_or_fewer_stay_as_they_are(count, top):
    world = World(first := first_map(cluster_file(count, top)))
    assert world.after(1) == {} and world.live.map == first


def test_a_voter_without_storage_gets_its_vote_back_and_so_does_its_successor():
    apart = "\nstorage = false\nrefs = true"
    first = first_map(cluster_file(6, extra=lambda at: f'zone = "zone{at % 3 + 1}"' + apart * (at < 3)))
    assert first.zones_are_declared
    dead = changes.marked(first, "m0", is_dead=True)
    assert set(dead.wanted_voters()) == {"m1", "m2", "m3"}
    dead = changes.with_voters(dead, dead.wanted_voters())
    assert set(changes.marked(dead, "m0", is_dead=False).wanted_voters()) == {"m0", "m1", "m2"}
    for map in first, dead:
        replaced = changes.admitted(changes.succeeded(map, "m0", machine(6)), ["m6"])
        assert set(replaced.wanted_voters()) == {"m1", "m2", "m6"}


@pytest.mark.parametrize("history", ["upgraded", "upgraded and grown", "asked for", "born so", "three zones"])
def test_only_the_five_default_zones_that_an_earlier_upgrade_kept_are_parted(history, tmp_path):
    dealt, top = 3 if history == "three zones" else 5, "keep_zones = true" * (history == "asked for")
    cluster = cluster_file(7, f'data = "{tmp_path}"\n{top}', lambda at: f'zone = "zone{at % dealt + 1}"')
    map = settled(changes.reshaped(map_of(cluster, declared=True)))
    if history != "born so":
        (tmp_path / "repair").mkdir()
        (tmp_path / "repair/whole").touch()
    if history == "upgraded and grown":
        map = settled(changes.reshaped(map, [Machine("m7+a", "m7", "m7", 7400, "zone3")]))
    world = World(map, keeps_zones=last_file.keeps_zones(cluster, cluster.nodes[0]))
    world.after(1)
    is_parted = history.startswith("upgraded")
    assert len(set(world.live.map.zones().values())) == (len(map.machines) if is_parted else dealt)
    assert world.live.map.zones_are_declared != is_parted
