"""Which changes are refused, and which failures `status` allows."""

import pytest
from map_rig import cluster_file, grown, machine, map_of, settled, zoned

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.safety import Condition, Room, _shares, objection
from hedgerow.cluster.node.status import NodeReport, spare_failures
from hedgerow.cluster.replicas.messages import NodeStatus
from hedgerow.cluster.replicas.repair.placing import room_in

STATES = {"silent": Condition(), "emptied": Condition(works=True), "read_only": Condition(holds=True)}


def conditions(map, room=None, **ailing):
    well = {it.id: Condition(True, True, room) for it in map.machines}
    return well | {id: STATES[state] for state, ids in ailing.items() for id in ids.split()}


@pytest.mark.parametrize(
    "map, leaving, ailing, refusal",
    [
        (lambda: zoned(2, 1), "m1", {"silent": "m1"}, "only copies"),
        (lambda: zoned(6, 3), "m3 m4", {"silent": "m3 m4"}, "only copies"),
        (lambda: grown(5), "m0 m1", {"silent": "m2 m3"}, "for a quorum"),
        (lambda: grown(5), "m0 m1", {"read_only": "m2 m3"}, "for a quorum"),
        (lambda: grown(5), "m0 m1", {"silent": "m0 m1"}, None),
        (lambda: grown(5), "m0", {"silent": "m0 m1", "emptied": "m2"}, "m0, m1 may have the only copies"),
        (lambda: grown(5), "m0", {"silent": "m0", "emptied": "m2"}, None),
        (lambda: zoned(6, 3), "m0 m1 m2", {"silent": "m0"}, None),
    ],
)
def test_a_retirement_that_needs_failed_machines_is_refused(map, leaving, ailing, refusal):
    after = changes.reshaped(before := map(), retire=leaving.split(), may_lower_f=True)
    reason = objection(before, after, conditions(before, **ailing))
    assert refusal in reason if refusal else reason is None


def test_full_disks_may_be_given_more_machines_but_not_while_old_fragments_would_stay():
    after = changes.reshaped(before := grown(5), [machine(5), machine(6)])
    assert objection(before, after, conditions(before, Room(1000, 0))) is None
    assert "Start or replace m4" in objection(before, after, conditions(before, Room(550, 450), silent="m4"))
    assert objection(before, after, conditions(before, Room(450, 550), silent="m4")) is None


def test_a_machine_that_has_failed_for_a_full_disk_needs_no_room_while_it_is_away():
    after = changes.reshaped(before := grown(3), [machine(3), machine(4)])
    full = {"m2": Condition(holds=True, room=Room(1000, 0))}
    assert objection(before, after, conditions(before, Room(1000, 1000)) | full) is None
    assert "on m0, m1, since" in objection(before, after, conditions(before, Room(1000, 200)) | full)


@pytest.mark.parametrize(
    ("count", "added", "retired", "silent"), [(5, [5, 6], [], "m3 m4"), (6, [], ["m5"], "m4")]
)
def test_a_replacement_is_not_blamed_for_the_room_that_an_earlier_move_takes(count, added, retired, silent):
    before = changes.reshaped(grown(count), [machine(at) for at in added], retired)
    after = changes.replaced(before, "m4", machine(9))
    assert objection(before, after, conditions(before, Room(900, 100), silent=silent)) is None


def test_but_a_second_retirement_needs_room_of_its_own():
    before = changes.reshaped(grown(6), retire=["m5"])
    after = changes.reshaped(before, retire=["m4"], may_lower_f=True)
    assert "no room" in objection(before, after, conditions(before, Room(700, 300)))


def midway(map, done, disk_bytes):
    """With 10,000 bytes of audio, of which this share has moved."""
    old, new = (_shares(it) for it in map.layouts)
    stored = {id: int(10_000 * ((1 - done) * old.get(id, 0) + done * new.get(id, 0))) for id in map.zones()}
    return {id: Condition(True, True, Room(it, max(disk_bytes - it, 0))) for id, it in stored.items()}


@pytest.mark.parametrize("done", [0, 0.5, 1])
@pytest.mark.parametrize(
    ("first", "second", "needed"),
    [(lambda: grown(7), "m5", 4000), (lambda: zoned(9, 3), "m3", 10_000)],
)
def test_a_second_change_needs_room_for_both_however_far_the_first_has_come(first, second, needed, done):
    """Meanwhile the audio may be overestimated by the ratio of the two codes' costs."""
    before = changes.reshaped(first(), retire=["m6"], may_lower_f=True)
    after = changes.reshaped(before, retire=[second])
    assert "no room" in objection(before, after, midway(before, done, int(needed / 0.91)))
    assert (
        objection(before, after, midway(before, done, int(needed / 0.89 * (1 if done == 1 else 1.2)))) is None
    )


@pytest.mark.parametrize("done", [0, 0.5, 1])
def test_an_addition_can_be_taken_back_on_disks_that_had_room_before(done):
    before = changes.reshaped(grown(3), [machine(3), machine(4)])
    after = changes.reshaped(before, retire=["m3", "m4"], may_lower_f=True)
    assert objection(before, after, midway(before, done, 11_300)) is None


def test_nodes_on_one_disk_share_its_room_and_gain_what_the_others_drop():
    grown_by_two = changes.reshaped(one := map_of(cluster_file(1)), [machine(1), machine(2)])
    for disk, is_refused in ("", False), ("one", True):
        found = conditions(grown_by_two, Room(0, 250, disk=disk)) | conditions(one, Room(150, 250, disk=disk))
        assert bool(objection(one, grown_by_two, found)) == is_refused
    shrunk = changes.reshaped(four := grown(4), retire=["m3"])
    assert objection(four, shrunk, conditions(four, Room(1000, 100, disk="one"))) is None


def test_a_move_leaves_the_reserve_of_a_disk_that_other_files_fill():
    def room(free_mib):
        figures = {
            "stored_bytes": 112 << 20,
            "disk_total_bytes": 400 << 20,
            "disk_free_bytes": free_mib << 20,
        }
        return room_in(NodeStatus(whole=True, full=False, **figures))

    after = changes.reshaped(before := grown(4), retire=["m3"])
    assert "no room" in objection(before, after, conditions(before, room(80)))
    assert objection(before, after, conditions(before, room(90))) is None


def test_an_emptied_machine_needs_room_for_what_it_has_yet_to_rebuild():
    after = changes.reshaped(before := grown(6), retire=["m5"])
    found = conditions(before, Room(1000, 1000)) | {"m0": Condition(False, True, Room(0, 1200))}
    assert "no room for the data on m0." in objection(before, after, found)


def test_objects_are_not_coded_while_a_machine_lacks_the_codec():
    found = conditions(before := grown(3)) | {"m1": Condition(True, True, can_code=False)}
    four, five = (changes.reshaped(before, [machine(at) for at in range(3, count)]) for count in (4, 5))
    assert objection(before, four, found) is None and not changes.needs_codec(four)
    assert "m1 cannot code" in objection(before, five, found) and changes.needs_codec(five)


def test_a_dead_machine_that_is_back_takes_no_puts_yet_and_so_allows_no_failure():
    map = settled(changes.marked(changes.marked(grown(5), "m4", is_dead=True), "m1", is_dead=True))
    reports = {
        it.id: NodeReport(it.name, it.zone, it.id != "m4", whole=True, refs_serving=True)
        for it in map.machines
    }
    assert spare_failures(map, reports) == 0
    assert spare_failures(settled(changes.returned(map, "m1")), reports) == 1
