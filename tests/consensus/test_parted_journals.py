"""Past voters on old disks may start a second history. It never replaces the first, and nothing is dropped."""

from collections import Counter
from contextlib import nullcontext
from dataclasses import replace

import msgspec
import pytest
from journal_world import EMPTY, FOREIGN, FOUNDED, SEED, Disk, seed_rows
from parting_world import AnyDisks, OldMajority, Parting, PastVoters, machine
from test_away_seats import bury
from test_journal_scenarios import Story
from test_journal_simulation import STORM_MILLISECONDS, plant

from hedgerow.cluster.journal.consensus import ancestry, chain
from hedgerow.cluster.journal.consensus.chain import Batch, Chain, Position
from hedgerow.cluster.journal.consensus.election import Order
from hedgerow.cluster.journal.consensus.messages import Poll, Standing
from hedgerow.cluster.journal.consensus.voters import Goal
from hedgerow.cluster.map.record import Map
from hedgerow.storage.refs import MAP


def storm(kind, seed):
    world = kind(seed, (1, 1, 3)[seed % 3])
    world.storm(STORM_MILLISECONDS)
    return world.seen


def test_the_true_history_outlasts_founders_that_are_put_back_whole():
    seen = [storm(PastVoters, seed) for seed in range(30)]
    for kind in "writes", "stale starts", "stale":
        assert sum(each[kind] for each in seen) >= 15, f"the storms had few {kind}"


def test_no_member_drops_what_it_has_committed_however_many_disks_are_harmed():
    seen = [storm(AnyDisks, seed) for seed in range(30)]
    assert sum(each["stale"] for each in seen) >= 5


@pytest.mark.parametrize("is_planted", [False, True])
def test_an_intact_minority_keeps_its_journal_while_an_old_majority_changes_the_voters(
    is_planted, monkeypatch
):
    if is_planted:
        plant(monkeypatch, ancestry, "(self._find_out_if_stale(snapshot) or", "(True or")
    seen = Counter()
    with pytest.raises(AssertionError, match="an intact journal") if is_planted else nullcontext():
        for seed in range(12):
            (world := OldMajority(seed, (3, 3, 5)[seed % 3])).storm(STORM_MILLISECONDS)
            seen += world.seen
        assert seen["rivals"] >= 10


@pytest.mark.parametrize(
    "old, new, words",
    [
        ('return "stale"', 'return "replaced"', "dropped a committed batch"),
        ("is_outdated=True, committed=BLANK", "", "did not recover"),
    ],
)
def test_the_storms_notice_a_rule_that_is_taken_out(old, new, words, monkeypatch):
    plant(monkeypatch, ancestry, old, new)
    with pytest.raises(AssertionError, match=words):
        for seed in range(200):
            storm(PastVoters, seed)


def write(world, node, key):
    answers = []
    world._step(node, node.member, node.member.commit, {}, {key: b"x"}, answers.append)
    world.run(300)
    assert isinstance(answers[0], int)


def holders(world, key):
    return "".join(name for name, node in world.nodes.items() if node.member and node.member.table.get(key))


def restart(world, names):
    for name in names:
        world._restart(world.nodes[name], 0)
    world.run(2000)


def stale_store(seed, size, grown, starts=1):
    """The founders serve it, and are cut off from the others."""
    world = Parting(seed, size, is_calm=True)
    world.run(1000)
    world.want(world.zones)
    write(world, *world.leaders(), "first")
    old = {node: node.disk for node in world.nodes.values()}
    world.reach(grown)
    write(world, *world.leaders(), "true")
    world.part(world.zones, 10**6)
    world.run(10)
    for node, disk in old.items():
        world.put_back(node, disk)
    for _ in range(starts):
        restart(world, world.zones)
    write(world, *(set(world.leaders()) & set(old)), "stale")
    return world


@pytest.mark.parametrize("size, grown", [(1, "ABC"), (3, "ABCDEFG")])
@pytest.mark.parametrize("starts", [1, 20])
@pytest.mark.parametrize("is_cold", [False, True])
def test_a_stale_store_is_set_aside_however_often_it_has_started(size, grown, starts, is_cold):
    world = stale_store(0, size, grown, starts)
    restart(world, grown[size:] * is_cold)
    world._cut.clear()
    world.run(5000)
    assert (holders(world, "true"), holders(world, "stale")) == (grown, "")
    assert world._is_whole(0) and world.seen["stale"] == size


def test_a_seat_in_a_stale_store_elects_nobody_in_the_true_one():
    world = Parting(0, 1, is_calm=True)
    world.run(1000)
    old = (a := world.nodes["A"]).disk
    world.reach("ABC")
    world.part("B", 10**6)
    write(world, a, "true")
    world.part("C", 10**6)
    world.put_back(a, old)
    for _ in range(20):
        restart(world, "A")
    del world._cut["A", "B"], world._cut["B", "A"]
    world.run(5000)
    assert not world.leaders()
    world._cut.clear()
    world.run(5000)
    assert holders(world, "true") == "ABC"


@pytest.mark.parametrize("knowing", ["A", "AB"])
def test_founders_that_know_of_later_voters_elect_none_that_does_not(knowing):
    world = Parting(0, 3, is_calm=True)
    world.run(1000)
    old = {node: node.disk for node in world.nodes.values()}
    world.reach("ABCDEFG")
    world.part("ABC", 10**6)
    world.run(10)
    world._offer, later = lambda *_, **__: None, world.lives["A"].map
    for node, disk in old.items():
        world.put_back(node, disk)
    for name in knowing:
        world.lives[name].map = later
    restart(world, "ABC")
    world.run(5000)
    assert not world.seen["stale starts"]
    assert "the voters have changed" in world.nodes["C"].member.replica.election.waiting_for()


def test_outdated_founders_elect_no_empty_one():
    world = Parting(0, 3, is_calm=True)
    world.run(1000)
    old = {node: node.disk for node in world.nodes.values()} | {world.nodes["A"]: EMPTY}
    world.reach("ABCDEFG")
    world.part("ABC", 10**6)
    world.run(10)
    world._offer = lambda *_, **__: None
    for node, disk in old.items():
        world.put_back(node, disk)
        world.start(node)
        node.member.receive("D", Poll(world.nodes["D"].member.replica.ancestry.line()))
        node.member.replica.ancestry.rumoured_term = 0  # D's node had yet to read the map.
    world.run(5000)
    assert world.nodes["A"].member.replica.standing.promise == 0


def test_if_both_sides_have_changed_their_voters_neither_gives_way():
    world = stale_store(0, 1, "ABC")
    world.true_leaders = lambda: [world.nodes["A"]]
    world.want("ADE")
    world.run(5000)
    world._cut.clear()
    world.run(5000)
    assert (holders(world, "true"), holders(world, "stale")) == ("BC", "ADE")
    assert len(world.leaders()) == 2 and world.nodes["A"].member.replica.ancestry.rivals


def test_a_salvage_of_the_stale_store_wins_and_the_others_keep_their_files():
    world = stale_store(0, 1, "ABC")
    restart(world, "BC")
    world.nodes["A"].member.replica.allow(Order(salvage=True))
    world.run(1000)
    world._cut.clear()
    world.run(5000)
    assert holders(world, "stale") == "ABC" and world.seen["set aside"] == 2


@pytest.mark.parametrize("true_starts, stale_starts", [(0, 5), (5, 1)])
def test_a_majority_on_old_disks_does_not_overwrite_the_one_intact_journal(true_starts, stale_starts):
    story = Story()
    bury(story, c := story.nodes["C"])
    old = {name: story.nodes[name].disk for name in "AB"}
    story.start(c)
    for _ in range(true_starts):
        story.restart()
    for _ in range(2):  # Its disk then knows the first to be committed.
        story.put(b"true")
    intact = c.disk
    story.restart(**old, C=None)
    for _ in range(stale_starts):
        story.restart()
    story.put(b"stale")
    c.disk = intact
    story.start(c)
    story.run(10_000)
    assert c.member.table.get("k")[0] == b"true" and c.member.replica.ancestry.rivals
    assert story.values() == {b"true", b"stale"} and story.leaders()
    story.restart(C=EMPTY)
    assert story.values() == {b"stale"}


def test_nor_does_one_that_then_changes_its_voters():
    story = Story()
    bury(story, c := story.nodes["C"])
    old = {name: story.nodes[name].disk for name in "AB"}
    story.start(c)
    for _ in range(2):
        story.put(b"true")
    intact = c.disk
    story.restart(**old, C=None)
    for wanted in "AB", "ABC":
        for name in "AB":
            story.nodes[name].member.replica.goal = Goal(set(wanted))
        story.run(2000)
    c.disk = intact
    story.start(c)
    story.run(5000)
    assert c.member.table.get("k")[0] == b"true"


def two_histories(seed, is_growth_first):
    """From disks on which C is away, A and B go on twice: once with C, and once to seven voters without it.

    Returns in the second. Only their order differs.
    """
    world = Parting(seed, 3, is_calm=True)
    world._note_commits = world._check_voter = lambda _: None
    world.true_leaders = world.leaders
    world.run(2000)
    world.want("ABC")
    write(world, *world.leaders(), "first")
    bury(world, c := world.nodes["C"])
    old = {node: node.disk for node in world.nodes.values() if node is not c}

    def grow():
        world.want("ABCDEFG")
        world.run(5000)
        write(world, *world.leaders(), "grown")

    def go_on_with_c():
        restart(world, "C")
        for _ in range(2):
            write(world, *world.leaders(), "with C")

    first, second = (grow, go_on_with_c) if is_growth_first else (go_on_with_c, grow)
    first()
    for node in world.nodes.values():
        world.crash(node)
    world.run(100)
    for node, disk in old.items():
        world.put_back(node, disk)
    restart(world, "AB")
    second()
    return world


@pytest.mark.parametrize("seed", range(5))
def test_nor_one_that_grows_until_its_old_disks_look_like_a_minority(seed):
    world = two_histories(seed, is_growth_first=False)
    for names in "C", "ABCDEFG", "C":
        restart(world, names)
        world.run(3000)
        assert (holders(world, "with C"), holders(world, "grown")) == ("C", "ABDEFG")
        assert world.leaders() and world.nodes["C"].member.replica.ancestry.rivals


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_late", [False, True])
def test_a_founder_that_missed_the_growth_hears_from_the_others_that_their_store_was_stale(seed, is_late):
    world = two_histories(seed, is_growth_first=True)
    if is_late:
        world.crash(world.nodes["C"])
    for names in "DEFG", *"ABC" * is_late:
        restart(world, names)
        world.run(3000)
    assert (holders(world, "with C"), holders(world, "grown")) == ("", "ABCDEFG")
    assert world.seen["stale"] == 3


def test_a_founder_is_stale_after_one_step_that_needed_its_vote():
    world = stale_store(0, 1, "AB")
    world._cut.clear()
    world.run(5000)
    assert (holders(world, "true"), holders(world, "stale")) == ("AB", "")


@pytest.mark.parametrize("put_back, is_lost", [("", False), ("A", False), ("AB", False), ("ABC", True)])
def test_a_cold_start_tells_if_most_journals_have_lost_a_single_batch(put_back, is_lost):
    story = Story()
    old = {name: story.nodes[name].disk for name in put_back}
    story.put(b"last")
    story.restart(**old)
    assert (story.values() == {b"kept"}, story.seen["losses"]) == (is_lost, is_lost)


def test_a_member_that_leads_another_store_holds_up_no_cold_start():
    story = Story()
    story.crash(story.nodes["B"])
    story.crash(story.nodes["C"])
    kept = {name: story.nodes[name].disk for name in "BC"}
    story.restart(A=replace(FOREIGN, voters=("A",)), B=None, C=None)
    for name, disk in kept.items():
        story.nodes[name].disk = disk
        story.start(story.nodes[name])
    story.run(5000)
    assert story.values() == {b"kept"}


def disk_of_0_7_0(names, voters_term, term):
    map = Map(term, tuple(machine(it) for it in names), False, tuple(names), (), (), 0, "ours", voters_term)
    rows = seed_rows() | {MAP: (map.encode(), 7), names: (b"x", 7)}
    return Disk(Standing(term, True, "ours"), Position(term, 7, b"old"), rows, voters=tuple(names))


@pytest.mark.parametrize("have_the_others_served", [False, True])
def test_a_cluster_that_grew_before_journals_had_ancestry_outlasts_its_founder(have_the_others_served):
    story = Story()
    story.restart(**(grown := dict.fromkeys("ABC", disk_of_0_7_0("ABC", 4, 5))))
    if have_the_others_served:
        grown = {name: node.disk for name, node in story.nodes.items()}
    story.restart(A=disk_of_0_7_0("A", 0, 1), B=None, C=None)
    for _ in range(10):
        story.restart()
    story.put(b"stale")
    story.restart(B=grown["B"], C=grown["C"])
    assert holders(story, "ABC") == "ABC" and story.seen["stale"] == 1


def test_a_founder_of_that_time_that_has_not_run_alone_is_not_called_stale():
    story = Story()
    story.restart(**dict.fromkeys("ABC", disk_of_0_7_0("ABC", 4, 5)))
    story.crash(a := story.nodes["A"])
    a.disk = disk_of_0_7_0("A", 0, 1)
    story.start(a)
    a.member.replica.listening_ticks = 10
    story.run(5000)
    assert holders(story, "ABC") == "ABC" and not story.seen["stale"]


def test_a_journal_knows_its_ancestors_after_it_has_dropped_their_batches(monkeypatch):
    def grown(*terms):
        made, ends = FOUNDED.load().chain, []
        for term, life, count in terms:
            for at in range(count):
                revision = made.tail.revision + bool(at)
                made.add(Batch.make(made.tail, term, revision, b"x" * at, life=0 if at else life))
                ends.append((made.tail, life))
        return Chain(made.tail, (), made.ancestry_at(made.tail)), ends

    ours, ends = grown((1, 11, 3), (3, 13, 2), (4, 14, 2))
    assert all(ours.descends_from(*end) for end in [(SEED, 0), *ends])
    for other in [(1, 11, 4)], [(1, 11, 2), (2, 12, 1)], [(1, 11, 3), (3, 99, 1)], [(1, 11, 3), (5, 15, 1)]:
        assert ours.descends_from(*grown(*other)[1][-1]) is False
    monkeypatch.setattr(chain, "KEPT_TERMS", 2)
    assert grown((1, 11, 3), (3, 13, 2), (4, 14, 2))[0].descends_from(*ends[0]) is None


def test_a_zones_vote_passes_over_a_dead_machine_to_a_living_one(monkeypatch):
    def zoned(name, state="active"):
        return msgspec.structs.replace(machine(name, state), zone="A" if name in "DE" else name)

    monkeypatch.setattr("parting_world.machine", zoned)
    world = Parting(0, 3, is_calm=True)
    world.run(1000)
    world.want("BCDE")
    world.crash(world.nodes["D"])
    world.run(15_000)
    assert world.voters() == "BCE"
