"""A cold start does without members that are away, and without no others."""

import away_model
import pytest
from journal_world import EMPTY, TICK, World
from test_journal_scenarios import Story
from test_journal_simulation import STORM_MILLISECONDS, plant
from test_rival_machines import Rivals
from test_witnesses import Witnessed

from hedgerow.cluster.journal.consensus import election, leadership
from hedgerow.cluster.journal.consensus.election import Order
from hedgerow.cluster.journal.consensus.member import FAILED
from hedgerow.cluster.journal.consensus.messages import AWAY, VACANT

AWAY_MILLISECONDS = leadership.AWAY_TICKS * TICK


class Absences:
    """Members stay away for seconds, and leaders give them up rightly or wrongly, at any time. Others then restart."""

    def storm(self, duration):
        self._gap, self._late = self.random.choice([300, 800, 2000]), min(self._late, 0.02)
        self._faults = ["harm", "harm", *self._faults]
        self.at(1000, self._part)
        super().storm(duration)

    def _part(self):
        """One minority after another, so that one which returns is needed at once."""
        if self.is_calm:
            return
        length = self.random.randint(300, 2500)
        self.at(length + self.random.choice([0, 100, 500]), self._part)
        for zone in self._a_minority():
            for other in self.nodes:
                self._cut[zone, other] = self._cut[other, zone] = self.now + length, False

    def _a_minority(self):
        return self.random.sample(self.zones, self.random.randint(1, len(self.zones) // 2))

    def _tick(self, node):
        if not self.is_calm and (sitting := node.member.replica.leadership):
            for zone, ticks in sitting.silences().items():
                if ticks > 1 and self.random.random() < 0.3:
                    sitting.give_up(zone)
            if any(seat.life == AWAY for seat in sitting._seats.values()) and self.random.random() < 0.2:
                self.at(0, self._restart, self.random.choice(list(self.nodes.values())), 50)
        super()._tick(node)

    def _synced(self, node, count):
        attempt = node.member.replica.election
        if (
            attempt
            and attempt.term
            and len(attempt.reports) < len(attempt._voters)
            and len(attempt._seated()) <= len(attempt._voters) // 2
        ):
            self.seen["cold starts without a member"] += 1
        super()._synced(node, count)


WORLDS = [type("World", (Absences, *bases), {}) for bases in ([World], [Witnessed, World], [Rivals])]


def storm(seed):
    world = WORLDS[seed % 3](seed, (3, 3, 5, 7)[seed % 4])
    world.storm(STORM_MILLISECONDS)
    return world


@pytest.mark.parametrize("first", range(0, 120, 40))
def test_members_keep_one_history_while_some_are_away(first):
    seen = [storm(seed).seen for seed in range(first, first + 40)]
    for kind in ("writes", "old", "empty", "cold starts without a member"):
        assert sum(each[kind] for each in seen) >= 20, f"the storms had few {kind}"


@pytest.mark.parametrize(
    "past, elections", [("n", 1), ("v", 1), ("va", 1), ("vas", 0), ("vasv", 0), ("vasva", 0)]
)
def test_no_state_of_the_model_is_wrong(past, elections):
    states, trace = away_model.Model(3, past, elections, 1).search()
    assert trace is None
    assert states > 100


@pytest.mark.parametrize(
    "rule, past, elections",
    [("one vacant report", "n", 1), ("every report", "vas", 0), ("committed", "vas", 1), ("away", "vas", 1)],
)
def test_the_model_loses_a_batch_without(rule, past, elections):
    _, trace = away_model.Model(3, past, elections, 1, rule).search()
    assert trace[-1] == "a committed batch is lost"


def followers(story):
    return [node for node in story.nodes.values() if node.member and node not in story.leaders()]


def bury(story, node):
    """Its machine still answers, and says that the node has ended."""
    story.crash(node)
    story.run(1500)
    (leader,) = story.leaders()
    leader.member.replica.leadership.give_up(node.zone)
    story.run(600)
    assert leader.member.replica.known_seat(node.zone).life == AWAY


@pytest.mark.parametrize(
    "size, dead, restarted", [(3, "C", "A"), (3, "A", "BC"), (5, "DE", "A"), (5, "A", "BCDE")]
)
@pytest.mark.parametrize("is_silent", [False, True])
def test_a_majority_serves_again_after_restarts_beside_dead_members(size, dead, restarted, is_silent):
    story = Story(size)
    for name in dead:
        story.crash(story.nodes[name]) if is_silent else bury(story, story.nodes[name])
    story.run(is_silent * (2 * AWAY_MILLISECONDS + 3000))
    assert story.put(b"more") is not FAILED
    for name in restarted:
        story._restart(story.nodes[name], 2000)
    story.run(2500)
    assert story.put(b"most") == story.written + 2
    for name in dead:
        story.start(story.nodes[name])
    story.run(1000)
    assert all(node.member.replica.is_voter for node in story.nodes.values())
    assert story.values() == {b"most"}


def test_giving_up_a_member_keeps_the_leader_and_its_reign():
    story = Story()
    (leader,) = story.leaders()
    leader_term = leader.member.replica.leader_term
    bury(story, followers(story)[0])
    assert leader.member.replica.leader_term == leader_term


def test_a_member_that_was_paused_for_less_than_that_makes_a_majority_as_it_wakes():
    story = Story()
    sleeper, other = followers(story)
    sleeper.paused_until = story.now + AWAY_MILLISECONDS - 2000
    story.run(AWAY_MILLISECONDS - 2500)
    story.crash(other)
    story.run(2000)
    assert story.put(b"more") is not FAILED


def test_a_member_that_has_returned_does_not_hold_up_a_cold_start_with_its_old_seats():
    story = Story(5)
    bury(story, story.nodes["D"])
    bury(story, story.nodes["E"])
    story.restart(E=None)
    assert story.put(b"more") is not FAILED


@pytest.mark.parametrize("size", [3, 5, 7])
@pytest.mark.parametrize("who", ["leader", "follower"])
def test_a_disk_from_before_a_death_holds_up_no_restart_without_the_dead(size, who):
    story = Story(size)
    (leader,), (dead, follower, *_) = story.leaders(), followers(story)
    behind = {"leader": leader, "follower": follower}[who]
    old = behind.disk
    bury(story, dead)
    assert story.put(b"more") is not FAILED
    story.restart(**{dead.name: None, behind.name: old})
    assert story.leaders() and story.values() == {b"more"}


def test_with_a_member_away_an_empty_disk_is_one_failure_too_many():
    story = Story()
    bury(story, story.nodes["C"])
    story.restart(B=EMPTY, C=None)
    assert story.waiting_for() == "the journal's member in C, since there is no quorum"


def test_those_that_are_away_and_those_that_an_operator_leaves_out_are_a_minority_together():
    story = Story(5)
    bury(story, story.nodes["D"])
    bury(story, story.nodes["E"])
    story.restart(C=None, E=None)
    story.allow(Order(frozenset("C")))
    assert not story.leaders()


def write_with_the_member_that_was_away(story):
    """Returns the disk of the leader from when that member was away."""
    (leader,), (away, behind) = story.leaders(), followers(story)
    bury(story, away)
    old = leader.disk
    story.start(away)
    story.run(1000)
    story._cut[leader.name, behind.name] = story.now + 5000, False
    assert story.put(b"last") is not FAILED
    return {leader.name: old, away.name: None}


def write_behind_a_vacancy_that_was_never_voted_for(story):
    """The two others go on without the leader that wanted it. One of them then gets an old disk."""
    (leader,), (wronged, other) = story.leaders(), followers(story)
    old, replica = other.disk, leader.member.replica
    story._cut[wronged.name, leader.name] = story.now + 9000, False
    story.run(TICK)
    replica.leadership.give_up(wronged.zone)
    while replica.known_seat(wronged.zone).life != VACANT:
        if replica.election and len(replica.election.reports) > 1:
            story._cut |= {(leader.name, it.name): (story.now + 9000, False) for it in (wronged, other)}
        story.run(1)
    story.run(20)
    story.crash(leader)
    story.run(2000)
    assert story.put(b"last") is not FAILED
    return {other.name: old, wronged.name: None}


TRAPS = {
    "one report that a member is away": (
        write_with_the_member_that_was_away,
        "marks = self.reports[self._me].seats",
        "return {it for r in self.reports.values() for it, seat in r.seats.items() if seat.life == AWAY}",
    ),
    "one report of a vacant seat": (
        write_behind_a_vacancy_that_was_never_voted_for,
        "return away\n",
        "return {zone for zone, seat in self._latest_seats().items() if seat.life < 0}\n",
    ),
}


@pytest.mark.parametrize("trap", TRAPS)
@pytest.mark.parametrize("is_planted", [False, True])
def test_a_write_is_lost_only_if_a_cold_start_trusts(trap, is_planted, monkeypatch):
    tell, old, new = TRAPS[trap]
    if is_planted:
        plant(monkeypatch, election, old, new)
    story = Story()
    disks = tell(story)
    story._cut.clear()
    kept = {name: node.disk for name, node in story.nodes.items()}
    story.restart(**disks)
    if is_planted:
        assert story.leaders() and story.values() == {b"kept"}
    else:
        assert not story.leaders()
        story.restart(**{name: kept[name] for name, disk in disks.items() if not disk})
        assert story.values() == {b"last"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/two-of-three-must-wait.md")
@pytest.mark.parametrize("is_away", [False, True])
def test_two_of_three_serve_if_one_fails_just_as_another_leaves_or_returns(is_away):
    story = Story()
    silent, other = followers(story)
    silent.paused_until = story.now + AWAY_MILLISECONDS + 5000
    story.run(AWAY_MILLISECONDS + 4900 if is_away else 1000)
    story.crash(other) if is_away else story._restart(other, 100)
    story.run(10_000)
    assert story.leaders() and story.put(b"more") is not FAILED
