"""The voters follow a goal, one at a time, through crashes, partitions and old disks."""

from contextlib import nullcontext

import pytest
from changing_world import Changing, Following
from failovers import Settled
from journal_world import EMPTY, World
from test_away_seats import Absences
from test_journal_simulation import STORM_MILLISECONDS, plant
from test_late_away_marks import Lockstep, leads
from test_witnesses import Witnessed

from hedgerow.cluster.journal.consensus import messages, replica
from hedgerow.cluster.journal.consensus import voters as consensus_voters
from hedgerow.cluster.journal.consensus.election import Order
from hedgerow.cluster.journal.consensus.messages import AWAY, Append, Poll, Report, Vote, VoteRequest
from hedgerow.cluster.journal.consensus.voters import Goal

KINDS = [], [Witnessed], [Absences], [Absences, Witnessed]
WORLDS = [type("World", (Changing, *kind, World), {}) for kind in KINDS]


def storm(seed):
    world = WORLDS[seed % 4](seed, (3, 3, 5, 5, 1)[seed % 5])
    world.storm(STORM_MILLISECONDS)
    return world


@pytest.mark.parametrize("first", range(0, 60, 20))
def test_members_keep_one_history_while_the_voters_change(first):
    seen = [storm(seed).seen for seed in range(first, first + 20)]
    for kind in ("writes", "steps", "snapshots", "harmed after a step", "kept votes"):
        assert sum(each[kind] for each in seen) >= 40, f"the storms had few {kind}"
    assert sum(each["cut short"] for each in seen) <= 4


MUTATIONS = {
    "several voters change at once": (
        consensus_voters,
        "choices = [\n",
        "choices = [*[set(self.wanted)] * (self.wanted != now and leader in self.wanted),\n",
    ),
    "a snapshot lacks the voters": (messages, "self.position, self.voters,", "self.position, (),"),
}


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_the_storms_notice_when(mutation, monkeypatch):
    plant(monkeypatch, *MUTATIONS[mutation])
    with pytest.raises((AssertionError, ValueError), match=r"two histories|forgot|would undo"):
        for seed in range(200):
            storm(seed)


@pytest.mark.parametrize("is_planted", [False, True])
def test_a_write_is_lost_if_a_new_leader_changes_the_voters_with_its_first_batch(is_planted, monkeypatch):
    """Of four voters, one leader removes D unseen, and the next removes A. Their majorities do not meet."""
    step, votes = Lockstep(), Poll | Report | VoteRequest | Vote
    a, d = step.replicas["A"], step.replicas["D"]
    a.goal = Goal(set("ABCD"))
    assert step.drive("A", "BCDE", lambda it: leads(it) and len(it.voters) == 4)
    a.goal, d.goal = Goal(set("ABC")), Goal(set("BCD"))
    assert step.drive("A", "BCD", lambda it: len(it.voters) == 3, votes)
    if is_planted:
        eager = "= election.step or self.goal.step(self.voters, election.voted, self.me) or"
        plant(monkeypatch, replica, "= election.step or", eager)

    step.lose_leader("ABCD")
    assert step.drive("D", "BC", lambda it: it.leadership, votes)
    write = d.propose(99, b"acknowledged")
    is_acknowledged = step.drive("D", "C", lambda it: it.chain.committed == write)
    step.lose_leader("AB")
    assert step.drive("A", "B", leads) and write not in a.chain
    assert is_acknowledged == is_planted


class Growing(Following, Settled):
    spares = 8

    def reach(self, names):
        """Returns the longest wait for a write on the way."""
        self.want(names)
        waits, end = [0], self.now + 5000
        while self.in_force()[-1] != names:
            waits.append(self.until_a_write())
            assert self.now < end
        self.serve(300)
        return max(waits)

    def put_back(self, disks, **settings):
        for name, disk in disks.items():
            self.crash(node := self.nodes[name])
            node.disk = disk
            self.start(node)
            vars(node.member.replica).update(settings)


@pytest.mark.parametrize("seed", range(5))
def test_one_member_grows_to_nine_and_the_leader_retires_with_no_long_wait(seed):
    world = Growing(seed, 1)
    assert max(map(world.reach, ["ABC", "ABCDE", "ABCDEFGHI", "CDEFGHI", "H"])) <= 200
    assert world.leaders() == [world.nodes["H"]]


@pytest.mark.parametrize("lost, wanted", [("A", "BCD"), ("AB", "CDEFG"), ("ABCD", "EFGHIJKLM")])
@pytest.mark.parametrize("do_they_run", [False, True])
def test_a_largest_minority_that_has_lost_its_disks_is_replaced(lost, wanted, do_they_run):
    world = Growing(0, len(wanted))
    world.put_back(dict.fromkeys(lost, EMPTY))
    for name in "" if do_they_run else lost:
        world.crash(world.nodes[name])
    world.serve(1000)
    world.reach(wanted)
    assert min(map(len, world.in_force())) >= len(wanted) - 1


@pytest.mark.parametrize("is_planted", [False, True])
def test_a_write_is_lost_if_a_snapshot_lacks_the_voters(is_planted, monkeypatch):
    """The storms stop at the snapshot itself."""
    world = Growing(0, 3)
    world.reach("ABCDEFG")
    if is_planted:
        plant(monkeypatch, *MUTATIONS["a snapshot lacks the voters"])
    world.put_back({"A": EMPTY})
    with pytest.raises(AssertionError, match="two histories") if is_planted else nullcontext():
        world.serve(2000)
        founders, others = ([world.nodes[name] for name in names] for names in ("ABC", "DEFG"))
        world.cut(founders, others)
        world.cut(others, founders)
        world.serve(5000)


def test_a_removed_member_is_neither_waited_for_nor_counted():
    world = Growing(0, 3)
    world.reach("BCD")
    world.crash(world.nodes["A"])
    world.put_back({name: world.nodes[name].disk for name in "BCD"})
    assert world.until_a_write() < 1000
    world.start(world.nodes["A"])
    world.serve(1000)
    for name in "CD":
        world.crash(world.nodes[name])
    world.serve(3000)
    assert not world.leaders()


def test_a_majority_is_never_within_a_minority_of_zones():
    world = Growing(0, 5)
    world.zone_of = dict(zip("FGHIJ", "ABCDE", strict=True))
    world.reach("FGHIJ")
    assert len(world.in_force()) == 11
    for voters in world.in_force():
        assert len(voters) <= 6 and {world.zone_of.get(it, it) for it in voters} == set("ABCDE")


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("is_cold", [False, True])
def test_two_zones_of_three_go_on_though_the_third_fails_with_two_votes(seed, is_cold):
    world = Growing(seed, 3)
    world.zone_of = {"D": "A"}
    world.want("BCD")
    while len(world.nodes["B"].member.replica.voters) < 4:
        world.run(1)
    world.run(seed * 8)
    for name in "AD":
        world.crash(world.nodes[name])
    for name in "BC" * is_cold:
        world.put_back({name: world.nodes[name].disk})
        world.nodes[name].member.replica.allow(Order(frozenset("AD")))
    world.serve(100)
    assert world.until_a_write() < 3000


class Zoned:
    """Each spare is in a founder's zone, and each goal has one machine of most zones."""

    def want(self, _):
        teams = [[it for it in self.nodes if self.zone_of.get(it, it) == zone] for zone in self.zones]
        super().want([self.random.choice(it) for it in teams[self.random.random() < 0.2 :]])

    def storm(self, duration):
        self.zone_of = {it: self.random.choice(self.zones) for it in self.nodes if it not in self.zones}
        super().storm(duration)
        self.seen["twins"] += sum(bool(it.lineage and it.lineage[-1].twins) for it in self._parents.values())


def zoned_storm(seed):
    world = type("World", (Zoned, WORLDS[seed % 4]), {})(seed, (3, 3, 5)[seed % 3])
    world.storm(STORM_MILLISECONDS)
    return world


def test_members_keep_one_history_while_votes_pass_within_zones():
    assert sum(zoned_storm(seed).seen["twins"] for seed in range(24)) >= 10


def test_no_zone_has_two_votes_while_another_has_none():
    goal = Goal(set("CDEFG"), {"F": "A", "G": "B"})
    assert goal.step(tuple("ABCDEF"), set("ACDEFG"), "C") == tuple("BCDEF")
    assert goal.step(tuple("ACDE"), set("ACDEFG"), "C") == tuple("ACDEG")


def test_a_step_waits_if_it_would_lose_the_quorum_or_a_successor_is_not_ready():
    assert Goal(set("BCDE")).step(tuple("ABCDE"), set("ABC"), "B") is None
    assert Goal(set("BCDE")).step(tuple("ABCDE"), set("ABCD"), "B") == tuple("BCDE")
    assert Goal(set("BCD")).step(tuple("ABC"), set("ABC"), "B") is None


def founders_on_old_disks(size, is_cut_off, knows_floor, listening_ticks):
    world = Growing(0, size)
    old = {name: world.nodes[name].disk for name in world.zones}
    world.reach("ABCDEFG")
    founders = [world.nodes[name] for name in old]
    others = [node for node in world.nodes.values() if node not in founders]
    world.cut(others, founders, 20_000 if is_cut_off else 500)
    floor = {"floor": world.leaders()[0].member.replica.chain._changes[-1].since} if knows_floor else {}
    world.put_back(old, listening_ticks=listening_ticks, **floor)
    return world


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("have_all_restarted", [False, True])
def test_past_voters_on_old_disks_hear_of_the_later_ones(size, have_all_restarted):
    world = founders_on_old_disks(size, is_cut_off=False, knows_floor=False, listening_ticks=10)
    if have_all_restarted:
        world.put_back({name: world.nodes[name].disk for name in "ABCDEFG"[size:]}, listening_ticks=30)
    world.serve(5000)
    assert world._have_caught_up("ABCDEFG", world._acknowledged - 20)


@pytest.mark.parametrize("size", [1, 3])
def test_past_voters_that_are_cut_off_wait_if_the_map_shows_them_to_be_so(size):
    world = founders_on_old_disks(size, is_cut_off=True, knows_floor=True, listening_ticks=0)
    world.serve(5000)
    assert "the voters have changed" in world.nodes["A"].member.replica.election.waiting_for()


@pytest.mark.parametrize("size", [1, 3])
def test_with_neither_guard_they_start_a_stale_journal(size):
    world = founders_on_old_disks(size, is_cut_off=False, knows_floor=False, listening_ticks=0)
    with pytest.raises(AssertionError, match=r"two histories|forgot"):
        world.serve(5000)


def test_a_salvage_does_not_wait_for_the_past_voters_of_the_best_journal():
    world = Growing(0, 3)
    old = world.nodes["C"].disk
    world.reach("CDE")
    world._note_commits = world._check_voter = lambda _: None
    for name in "AB":
        world.crash(world.nodes[name])
    world.put_back({"C": old, "D": EMPTY, "E": EMPTY})
    for name in "CDE":
        world.nodes[name].member.replica.allow(Order(salvage=True, voters=tuple("CDE")))
    world.run(2000)
    assert [node.member.replica.voters for node in world.leaders()] == [tuple("CDE")]


@pytest.mark.parametrize("seed", range(3))
def test_an_order_to_salvage_does_not_bring_its_voters_back_once_they_have_changed(seed):
    world = Growing(seed, 3)
    world.run(200)
    world._note_commits = world._check_voter = lambda _: None
    for name in "ABC":
        world.nodes[name].member.replica.allow(Order(salvage=True, voters=tuple("ABC")))
    world.run(2000)
    world.want("ABCDE")
    world.run(2000)
    (leader,) = world.leaders()
    assert len(leader.member.replica.voters) == 5
    two = [world.nodes[name] for name in "ABC" if name != leader.name]
    three = [node for node in world.nodes.values() if node not in two]
    world.cut(two, three)
    world.cut(three, two)
    world.run(3000)
    assert world.leaders() == [leader]


@pytest.mark.parametrize("kind", [Append, Report])
@pytest.mark.parametrize("listening_ticks", [10, 30])
def test_a_founder_on_an_old_disk_does_not_forget_that_it_heard_of_later_voters(kind, listening_ticks):
    world = founders_on_old_disks(1, is_cut_off=True, knows_floor=False, listening_ticks=listening_ticks)
    world.serve(2000 * listening_ticks // 30)  # It still listens. The next test has one that has stopped.
    leader = world.leaders()[0].member.replica
    leader.leadership.hurry()
    said = {Append: dict(leader.leadership.letters(0))["A"], Report: leader._report("A")}
    world._deliver(leader.me, "A", said[kind])
    world.serve(5000)
    assert "the voters have changed" in world.nodes["A"].member.replica.election.waiting_for()


@pytest.mark.parametrize("kind", [Append, Report, Poll])
def test_a_founder_that_has_started_a_stale_journal_stops_for_good_at_one_word_from_a_later_voter(kind):
    world = founders_on_old_disks(1, is_cut_off=True, knows_floor=False, listening_ticks=10)
    world._note_commits = world._check_voter = lambda _: None
    world.run(2000)
    founder, leader = (it.member.replica for it in world.leaders())
    leader.leadership.hurry()
    said = dict(leader.leadership.letters(0))["A"], leader._report("A"), Poll(leader.ancestry.line())
    world._deliver(leader.me, "A", next(it for it in said if isinstance(it, kind)))
    promise = founder.standing.promise
    assert not founder.leader_term
    world.run(5000)
    assert founder.standing.promise == promise and "the voters have changed" in founder.election.waiting_for()


@pytest.mark.parametrize("size", [1, 3])
def test_founders_that_are_put_back_whole_serve_their_old_store_until_a_later_voter_reaches_them(size):
    """They cannot tell it from a power cut before the growth. The later voters' history is checked throughout."""
    world, founders = founders_on_old_disks(size, True, knows_floor=False, listening_ticks=10), "ABC"[:size]
    note_commits, check_voter, acknowledged = world._note_commits, world._check_voter, world._acknowledged
    world._note_commits = lambda node: node.name in founders or note_commits(node)
    world._check_voter = lambda node: node.name in founders or check_voter(node)
    world.run(5000)
    stale, true = world.leaders()
    assert stale.name in founders and true.name not in founders
    assert stale.member.applied.revision < acknowledged <= true.member.applied.revision

    world.run(20_000)
    assert world.leaders() == [true]
    world.serve(1000)
    assert world._acknowledged > acknowledged


@pytest.mark.parametrize("seed", range(4))
def test_two_founders_on_old_disks_heed_a_third_that_was_away_in_their_time(seed):
    world = Growing(seed, 3)
    (leader,) = world.leaders()
    away = next(world.nodes[name] for name in "ABC" if name != leader.name)
    world.crash(away)
    world.serve(100)
    leader.member.replica.leadership.give_up(away.name)
    world.serve(1500)
    old = {name: world.nodes[name].disk for name in "ABC" if name != away.name}
    world.start(away)
    world.reach("ABCDE")
    for name in "DE":
        world.crash(world.nodes[name])
    world.put_back(old | {away.name: away.disk}, listening_ticks=10)
    world.serve(5000)
    assert not world.leaders()


def test_leaving_out_a_machine_that_has_no_vote_does_not_make_a_cold_start_wait_for_one_that_is_away():
    step = Lockstep()
    assert step.drive("A", "BCDE", leads)
    step.replicas["A"].leadership.give_up("E")
    assert step.drive("A", "BCD", lambda it: leads(it) and it.known_seat("E").life == AWAY)
    step.restart()
    step.replicas["A"].allow(Order(frozenset("DF")))
    assert step.drive("A", "BC", leads)
