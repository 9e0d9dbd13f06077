import random
from hashlib import sha256

import numpy as np
import pytest
from map_rig import cluster_file, grown, machine, map_of, settled, zoned

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import SLOTS, Layout, Machine, Map, Share
from hedgerow.errors import InvalidInput

FILES = {
    "one": lambda: cluster_file(1),
    "three": lambda: cluster_file(3),
    "four": lambda: cluster_file(4),
    "six": lambda: cluster_file(6),
    "nine, with zones unstated": lambda: cluster_file(9),
    "fourteen": lambda: cluster_file(14, "zones = 13"),
    "three racks": lambda: cluster_file(12, extra=lambda at: f'zone = "rack{at // 4}"'),
    "one retiring": lambda: cluster_file(6, "zones = 3", lambda at: "retire = true" * (at == 4)),
    "one without storage": lambda: cluster_file(4, extra=lambda at: "storage = false" * (at == 3)),
}
PLACED_BY_0_6_0 = {
    "one": "26a77084f452",
    "three": "378e00552fb4",
    "four": "f4d69138ffab",
    "six": "b5ab8ac4598f",
    "nine, with zones unstated": "92fd114d0cc2",
    "fourteen": "295ea3daf4af",
    "three racks": "4e2fa3720c86",
    "one retiring": "baf2ee562f9f",
    "one without storage": "378e00552fb4",
}
"""Digests of each slot's owners and spares."""


def unevenness(map):
    """The most that a machine is off the mean: in fragments for each k, and in the pieces that serve reads."""
    layout, worst = map.layout, 0
    for width in layout.k, *(len(layout.owners(0, k)) for k in range(1, layout.k + 1)):
        counts = np.bincount(layout.table()[:, :width].ravel(), minlength=len(layout.machines))
        worst = max(worst, abs(counts / counts.mean() - 1).max())
    return worst


def moved(before, after):
    """Of the positions that hold a large object before and after, how many a row changes, on average."""
    width = min(len(it.layout.owners(0, it.layout.k)) for it in (before, after))
    old, new = (np.array(it.layout.rows())[:, :width] for it in (before, after))
    return (old != new).sum() / SLOTS


def assert_sound(map):
    zones = map.zones()
    takers = {it.id for it in map.machines if it.storage and it.state == "active"}
    assert set(map.layout.machines) == takers
    expected = sorted({zones[id] for id in takers})
    assert all(sorted(zones[id] for id in row) == expected for row in map.layout.rows())
    assert Map.decode(map.encode()) == map


@pytest.mark.parametrize("file", FILES)
def test_the_first_map_has_everything_where_the_cluster_file_has_it(file):
    cluster = FILES[file]()
    map = map_of(cluster)
    copies = len(map.layout.owners(0, 1))
    placed = [(sorted(row[:copies]), row[copies:]) for row in map.layout.rows()]
    assert sha256(repr(placed).encode()).hexdigest()[:12] == PLACED_BY_0_6_0[file]
    assert (map.f, map.layout.k) == (len(cluster.zones()) // 2, 1)
    assert map.layouts[0].machines == tuple(node.name for node in cluster.nodes if node.storage)
    assert map.voters == tuple(node.name for node in cluster.members())
    assert_sound(map)


@pytest.mark.parametrize("file", FILES)
def test_any_old_cluster_grows_to_survive_any_minority(file):
    map = map_of(FILES[file]())
    count = len(map.layout.machines)
    moving = changes.reshaped(map, [machine(100 + at) for at in range(15 - count)])
    assert (moving.f, moving.layout.f, moving.layout.k) == (map.f, 7, 7)
    assert settled(moving).f == 7
    assert unevenness(moving) < 0.1
    assert_sound(moving)


@pytest.mark.parametrize("count, left", [(5, 4), (5, 3), (7, 4), (7, 2)])
def test_four_machines_or_fewer_go_back_to_whole_copies(count, left):
    leaving = [f"m{at}" for at in range(left, count)]
    assert changes.reshaped(grown(count), retire=leaving, may_lower_f=True).layout.k == 1


def test_the_stored_form_never_changes():
    layout = Layout.of(2, 0, 1, ["a", "b"], [["b"], ["a"]])
    map = Map(3, (Machine("a", "n", "h", 1, "z"),), False, ("a",), (Share(1, ("a",)),), (layout,), 4)
    assert map.encode() == (
        b"\x8c\xa7version\x03\xa8machines\x91\x8c\xa2id\xa1a\xa4name\xa1n\xa4host\xa1h\xa4port\x01\xa4zone\xa1z"
        b"\xa7storage\xc3\xa5state\xa6active\xa8succeeds\xa0\xaeis_for_journal\xc2\xabis_given_up\xc2"
        b"\xaais_excused\xc2\xb4may_have_last_copies\xc2"
        b"\xb2zones_are_declared\xc2\xa6voters\x91\xa1a\xa5index\x91\x82\xa5slots\x01\xa7holders\x91\xa1a"
        b"\xa7layouts\x91\x86\xa5since\x02\xa1f\x00\xa1k\x01\xa8machines\x92\xa1a\xa1b\xa5width\x01"
        b"\xa5cells\xc4\x04\x01\x00\x00\x00\xa9watermark\x04\xa6origin\xa0\xabvoters_term\x00\xaanext_index\x90"
        b"\xabpassed_over\x90\xa9forfeited\x82\xa5names\x90\xa6digest\xc4\x00"
    )


@pytest.mark.parametrize(("count", "k", "owners"), [(3, 1, 3), (4, 1, 3), (5, 2, 4), (6, 2, 4), (31, 15, 30)])
def test_the_code_suits_the_size(count, k, owners):
    map = grown(count)
    assert (map.f, map.layout.k, len(map.layout.owners(0, k))) == ((count - 1) // 2, k, owners)
    assert unevenness(map) < 0.1


def test_k_stays_while_it_is_cheap_and_leaves_a_spare():
    def k_after(add=(), retire=()):
        return changes.reshaped(grown(15), [machine(at) for at in add], retire, may_lower_f=True).layout.k

    assert [k_after(add=range(15, count)) for count in (17, 19)] == [7, 9]
    assert [k_after(retire=ids) for ids in (["m0"], ["m0", "m1"])] == [7, 6]


def test_a_change_moves_only_the_share_of_the_machine_that_comes_or_goes():
    for small, new in (grown(15), machine(15)), (zoned(15, 5), machine(15, "z0")):
        large = settled(changes.reshaped(small, [new]))
        for before, after, id in (small, large, "m15"), (large, changes.reshaped(large, retire=["m5"]), "m5"):
            share = sum(id in large.layout.owners(slot, large.layout.k) for slot in range(SLOTS)) / SLOTS
            assert share <= moved(before, after) < 1.01 * share
            assert_sound(after)
    assert moved(grown(15), changes.reshaped(grown(15))) == 0


def test_a_replacement_takes_exactly_the_old_machines_positions():
    before = zoned(9, 3)
    after = changes.replaced(before, "m4", machine(9))
    assert after.layout.rows() == [["m9" if id == "m4" else id for id in row] for row in before.layout.rows()]
    assert_sound(settled(after))


def test_large_zones_are_even_too():
    map = zoned(100, 5)
    assert unevenness(map) < 0.1
    assert unevenness(changes.reshaped(map, [machine(100 + at, f"z{at}") for at in range(5)])) < 0.1


@pytest.mark.parametrize("seed", range(4))
def test_any_history_keeps_rows_sound_and_even_and_only_an_operator_lowers_f(seed):
    draw, map = random.Random(seed), grown(9)
    for step in range(25):
        before, living = map, [it.id for it in map.machines if it.state in ("active", "dead")]
        kind, id = draw.choice(["add", "retire", "replace", "dead", "back"]), draw.choice(living)
        new = [machine(100 + 10 * step + at) for at in range(draw.randint(1, 3))]
        if kind in ("retire", "dead") and map.layout.width <= map.layout.f + 2:
            kind = "add"
        if kind == "add":
            map = changes.reshaped(map, new)
        elif kind == "retire":
            map = changes.reshaped(map, retire=[id], may_lower_f=True)
        elif kind == "replace":
            map = changes.replaced(map, id, new[0])
        else:
            map = changes.marked(map, id, is_dead=kind == "dead")
        assert map.version == map.layout.since == before.version + 1
        assert (map.layouts[:-1], map.watermark) == (before.layouts, 0)
        assert kind == "retire" or map.layout.f >= before.layout.f
        assert unevenness(map) < 0.1
        assert_sound(map)
        map = settled(map) if draw.random() < 0.6 else changes.advanced(map, 5)


def test_deaths_never_lower_f():
    """Or a partition would weaken the promise for good."""
    map = grown(7)
    for at in range(3):
        map = settled(changes.marked(map, f"m{at}", is_dead=True))
        assert (map.f, map.layout.width) == (3, 6 - at)
    assert changes.reshaped(map).f == 3
    with pytest.raises(InvalidInput, match="must reach 4 zones"):
        changes.marked(map, "m3", is_dead=True)


def test_a_dead_machines_positions_go_to_the_spares():
    before = grown(15)
    after = changes.marked(before, "m3", is_dead=True)
    assert after.layout.rows() == [
        [row[-1] if id == "m3" else id for id in row[:-1]] for row in before.layout.rows()
    ]


def test_harmful_changes_are_refused():
    map = grown(5)
    retiring = changes.reshaped(map, retire=["m4"], may_lower_f=True)
    growing = changes.reshaped(map, [machine(5), machine(6)])
    assert (retiring.f, growing.f) == (1, 2)
    refusals = {
        "survive 1 failure, and not 2": lambda: changes.reshaped(map, retire=["m4"]),
        "0 would be left": lambda: changes.reshaped(map, retire=map.voters, may_lower_f=True),
        "has been used": lambda: changes.reshaped(settled(retiring), [machine(4)]),
        "no machine m4": lambda: changes.marked(settled(retiring), "m4", is_dead=False),
        "and only then": lambda: changes.reshaped(map, [machine(5, "rack")]),
        "must name a zone": lambda: changes.reshaped(zoned(9, 3), [machine(9)]),
        "is retiring": lambda: changes.marked(retiring, "m4", is_dead=False),
        "the address of m1": lambda: changes.reshaped(growing, [Machine("x", "m1", "h", 1, "")]),
        "still votes": lambda: changes.finished(retiring),
        "too few zones vote": lambda: changes.finished(growing),
        "only rises": lambda: changes.advanced(changes.advanced(growing, 5), 4),
    }
    for message, change in refusals.items():
        with pytest.raises(InvalidInput, match=message):
            change()
