"""A zone has one voter, though a machine that was replaced runs on beside its successor."""

import pytest
import seat_model
from journal_world import EMPTY, SEED, Node, World
from test_journal_simulation import STORM_MILLISECONDS, plant
from test_late_away_marks import Lockstep, leads

from hedgerow.cluster.journal.consensus import election, replica
from hedgerow.cluster.journal.consensus.messages import Poll, Report, Seat, Vote, VoteRequest

MUTATIONS = {
    "a voter stays one": (
        replica,
        "return self._seat == self.known_seat(self.me)",
        "return self._seat is not None",
    ),
    "a candidate believes a voter": (election, " and r.seats[name] == seats[name]", ""),
}


class Rivals(World):
    """A minority of zones get a second machine. Each member talks to either, and changes its mind at any time."""

    def __init__(self, seed, size):
        super().__init__(seed, size)
        self._doubled = self.random.sample(self.zones, self.random.randint(1, size // 2))
        self._choices = {}
        self._fickleness = self.random.choice([0.002, 0.02, 0.1])
        for zone in self._doubled:
            self.nodes[zone + "2"] = Node(zone + "2", EMPTY)
            self.at(self.random.randint(500, 3000), self.start, self.nodes[zone + "2"])
        self._divide()
        self.at(STORM_MILLISECONDS, self._switch_off)

    def _reached(self, node, zone):
        machines = [name for name in (zone, zone + "2") if name in self.nodes]
        if self._choices.get((node, zone)) not in machines or self.random.random() < self._fickleness:
            self._choices[node, zone] = self.random.choice(machines)
        return self._choices[node, zone]

    def _divide(self):
        """Part the machines so that each side has a majority of zones."""
        if self.is_calm:
            return
        length = self.random.randint(500, 2500)
        self.at(length + self.random.randint(500, 3000), self._divide)
        singles = [zone for zone in self.zones if zone not in self._doubled]
        side = {zone + self.random.choice(["", "2"]) for zone in self._doubled}
        side |= set(self.random.sample(singles, len(singles) // 2))
        for node in self.nodes.values():
            for other in self.nodes.values():
                if (node.name in side) == (other.name in side):
                    self._choices[node, other.zone] = other.name
                else:
                    self._cut[node.name, other.name] = self.now + length, self.random.random() < 0.5

    def _switch_off(self):
        for zone in self._doubled:
            self.crash(self.nodes.pop(zone + self.random.choice(["", "2"])))

    def start(self, node):
        if node.name in self.nodes:
            super().start(node)

    def _deliver(self, sender, receiver, message):
        if receiver in self.nodes:
            super()._deliver(sender, receiver, message)

    def _bad_zones(self):
        """The machine that is behind has, in effect, an old disk."""
        return super()._bad_zones() | set(self._doubled)

    def _note_commits(self, node):
        super()._note_commits(node)
        self.seen["successors"] |= node.name != node.zone and node.member.replica.is_voter


def storm(seed):
    world = Rivals(seed, (3, 3, 5)[seed % 3])
    world.storm(STORM_MILLISECONDS)
    return world


@pytest.mark.parametrize("first", range(0, 120, 40))
def test_members_keep_one_history_beside_rival_machines(first):
    seen = [storm(seed).seen for seed in range(first, first + 40)]
    for kind in ("writes", "reads", "successors", "old"):
        assert sum(each[kind] for each in seen) >= 20, f"the storms had few {kind}"


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_the_storms_notice_when(mutation, monkeypatch):
    plant(monkeypatch, *MUTATIONS[mutation])
    with pytest.raises((AssertionError, ValueError)):
        for seed in range(400):
            storm(seed)


@pytest.mark.parametrize("has_rule", [True, False])
def test_a_candidate_learns_from_any_report_that_a_voter_has_lost_its_seat(has_rule, monkeypatch):
    """A and D missed the term that gave D's seat to another machine. Only one storm in 500 comes to this."""
    if not has_rule:
        own = "self.reports[self._me].seats.get(name, NO_SEAT)"
        plant(monkeypatch, election, "max(seats.get(name, NO_SEAT) for seats in known)", own)
    old = {zone: Seat(1, life) for life, zone in enumerate("ABCDE", 1)}
    attempt = election.Election("A", "ABCDE", election.Order())
    for zone, seats in ("A", old), ("D", old), ("B", old | {"D": Seat(2, 99)}):
        attempt.hear(
            zone, Report(old[zone].life, max(seats.values()).term, SEED, "ours", True, True, True, seats, 0)
        )
    assert attempt.could_win() != has_rule


@pytest.mark.parametrize("has_rule", [True, False])
def test_those_who_only_voted_for_a_successors_seat_do_not_elect_its_forerunner(has_rule, monkeypatch):
    """Too few storms come to this."""
    if not has_rule:
        plant(monkeypatch, replica, "request.term, request.seats)", "request.term, self.standing.seats)")
    step = Lockstep()
    assert step.drive("A", "BCDE", leads)
    forerunner = step.replicas["E"]
    step.restart_only(E=step.disks["E"])
    step.lose_leader("ABCD")
    assert step.drive("A", "BCE", lambda it: it.leadership, Poll | Report | VoteRequest | Vote)
    assert step.drive("A", "E", lambda _: step.replicas["E"].is_voter)
    step.replicas["E"] = forerunner
    step.lose_leader("BCE")
    assert step.drive("E", "BC", leads) != has_rule


def test_no_state_of_the_model_is_wrong():
    states, trace = seat_model.Model(3, 1, 2, 0).search()
    assert trace is None
    assert states > 1000


@pytest.mark.parametrize("rule", ["latest seats", "seats with the vote", "unseated"])
def test_each_rule_is_needed(rule):
    """The other two matter only with a restart or a third election, which takes too long to search."""
    _, trace = seat_model.Model(3, 1, 2, 0, broken=rule).search()
    assert trace
