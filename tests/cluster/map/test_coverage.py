import itertools
import random
from collections import Counter

import pytest
from map_rig import cluster_file, grown, machine, map_of, settled, zoned

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.coverage import Held, Report, coverage
from hedgerow.storage.coding.pieces import choose_k


def decodes(held):
    fragments = {fragment for each in held.values() for fragment in each}
    return any(count >= k for k, count in Counter(k for k, _ in fragments).items())


def survived(map, held):
    """By trying every set of zones."""
    zones = map.zones()
    for count in itertools.count():
        for failed in itertools.combinations(set(zones.values()), count):
            if not decodes({id: each for id, each in held.items() if zones[id] not in failed}):
                return count - 1


def judge(map, held):
    return coverage(map, 1, {id: Report(each) for id, each in held.items()})


def put(layout, slot, k, count):
    return {id: [Held(k, number)] for number, id in enumerate(layout.row(slot)[:count])}


def maps():
    growing = changes.reshaped(grown(3), [machine(at) for at in range(3, 7)])
    shrinking = changes.reshaped(grown(7), retire=["m0", "m1"], may_lower_f=True)
    twice = changes.marked(growing, "m4", is_dead=True)
    return [grown(3), grown(4), grown(7), zoned(10, 5), map_of(cluster_file(6)), growing, shrinking, twice]


@pytest.mark.parametrize("map", maps(), ids=range(8))
def test_it_never_claims_more_than_brute_force_and_is_exact_for_what_a_put_leaves(map):
    draw, ids, seen = random.Random(0), list(map.zones()), Counter()
    for _ in range(600):
        ks = draw.sample(range(1, 5), draw.randint(1, 2))
        held = {
            id: [Held(draw.choice(ks), draw.randrange(8)) for _ in range(draw.randrange(3))] for id in ids
        }
        found = judge(map, held)
        assert found.spare_failures <= survived(map, held)
        assert (found.spare_failures >= 0) == decodes(held) == (found.state != "unknown")
        if found.state == "covered":
            assert survived(map, {id: held[id] for id in map.layout.machines}) >= map.layout.f
        seen[found.state] += 1

        held = put(map.layout, draw.randrange(4096), ks[0], draw.randrange(9))
        found = judge(map, held)
        assert found.spare_failures == survived(map, held)
        assert (found.state == "covered") == (found.spare_failures >= map.layout.f)
    assert len(seen) == 3


@pytest.mark.parametrize("map", maps(), ids=range(8))
def test_an_acknowledged_object_is_never_absent_or_lost_whoever_is_silent_or_behind(map):
    for layout in map.layouts:
        for k in {1, choose_k(4 << 20, layout.k, layout.f, layout.width)}:
            held, ids = put(layout, 7, k, k + layout.f), list(map.zones())
            for are_heard in itertools.product([True, False], repeat=len(ids)):
                heard = {
                    id: Report(held.get(id, ()), map.version) for id in itertools.compress(ids, are_heard)
                }
                for others in (
                    {},
                    *(dict.fromkeys(ids, Report((), at)) for at in (None, map.version - 1, map.version + 1)),
                ):
                    assert coverage(map, 1, others | heard).state in ("covered", "readable", "unknown")


@pytest.mark.parametrize("map", maps(), ids=range(8))
def test_absent_is_said_exactly_when_no_put_could_have_missed_all_who_deny_it(map):
    zones = map.zones()
    for are_heard in itertools.product([True, False], repeat=len(zones)):
        denying = set(itertools.compress(zones, are_heard))
        could_be = any(
            len({zones[id] for id in holders}) > layout.f
            for layout in map.layouts
            for holders in itertools.combinations(set(layout.machines) - denying, layout.f + 1)
        )
        state = coverage(map, 1, dict.fromkeys(denying, Report((), map.version))).state
        assert state == ("unknown" if could_be else "absent")


def test_a_majority_of_fragments_is_not_enough():
    map = grown(15)
    found = [judge(map, put(map.layout, 0, 7, count)) for count in (6, 8, 13, 14)]
    assert found == [("unknown", -1), ("readable", 1), ("readable", 6), ("covered", 7)]


def test_nothing_counts_twice_and_two_ks_do_not_add_up():
    map = zoned(10, 5)
    three = {f"m{at}": [Held(2, at)] for at in range(3)}
    assert judge(map, three | {"m3": [Held(2, 3)]}) == ("covered", 2)
    for fourth in (
        {"m0": [Held(2, 0), Held(2, 3)]},
        {"m5": [Held(2, 3)]},  # In m0's zone.
        {"m3": [Held(2, 0)]},
        {"m3": [Held(3, 3)]},
        {"a stranger": [Held(2, 3)]},
    ):
        assert judge(map, three | fourth) == ("readable", 1)


def test_fragments_on_a_machine_that_leaves_do_not_cover():
    moving = changes.replaced(before := grown(5), before.layout.row(0)[0], machine(9))
    held = put(before.layout, 0, 2, 4)
    assert judge(moving, held) == ("readable", 2)
    assert judge(settled(moving), held) == ("readable", 1)
    assert judge(moving, put(moving.layout, 0, 2, 4)) == ("covered", 2)


def test_behind_the_watermark_the_old_layout_hides_nothing():
    map = changes.advanced(changes.reshaped(grown(3), [machine(at) for at in range(3, 9)]), 5)
    reports = {f"m{at}": Report((), map.version) for at in range(2, 9)}
    assert [coverage(map, epoch, reports).state for epoch in (4, 5)] == ["absent", "unknown"]


def test_lost_takes_the_word_of_every_machine_and_a_torn_put_is_absent():
    map = grown(5)
    nothing, trace = Report((), map.version), Report((), map.version, has_trace=True)
    torn = {"m0": Report([Held(2, 0)], map.version), "m1": trace, "m2": nothing, "m3": nothing, "m4": nothing}
    assert coverage(map, 1, torn).state == "absent"
    assert coverage(map, 1, torn | {"m2": trace}).state == "lost"
    assert coverage(map, 1, torn | {"m2": trace, "m4": Report()}).state == "unknown"
