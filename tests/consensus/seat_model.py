"""A model of the seats of `consensus.replica`, in which zones have two machines that run at once.

It allows as much as `journal_model.py`, and a candidate may hear either machine of a zone, or none. Machines are not
alike here, so its bounds are smaller. Two machines make a zone bad, since either may be behind, so no disk is harmed
besides.

    python tests/consensus/seat_model.py ZONES DOUBLED ELECTIONS RESTARTS [RULE TO BREAK]
"""

import sys
from itertools import product
from typing import NamedTuple

from journal_model import search

RULES = {
    "latest seats": "a candidate counts only the life in the latest seat that any report names",
    "seats with the vote": "a member keeps the seats of the term that it votes for",
    "seats on disk": "a member keeps them across a restart",
    "unseated": "a member that follows a term which gives its seat to another is no voter",
    "opening batch": "a member that gets its seat again votes only once it has synced the opening batch",
}
NO_SEAT = 0, 0


class Machine(NamedTuple):
    zone: int
    life: int
    promise: int
    journal: tuple[int, ...]
    seats: tuple[tuple[int, int], ...]
    held: tuple[int, int] | None
    is_bad: bool = False
    is_sound: bool = True


class Election(NamedTuple):
    term: int
    journal: tuple[int, ...]
    seats: tuple[tuple[int, int], ...]
    asked: frozenset[tuple[int, int]]
    """The life and promise of each report."""
    voters: frozenset[int]
    """Zones, as are the next two."""
    promised: frozenset[int] = frozenset()
    acked: frozenset[int] = frozenset()
    skipped: frozenset[int] = frozenset()
    """Those that a cold start does not wait for."""


class State(NamedTuple):
    machines: tuple[Machine, ...]
    elections: tuple[Election, ...]
    restarts: int


class Model:
    """It starts with each zone's first machine a voter, in term 1, and the second machines empty."""

    def __init__(self, zones, doubled, elections, restarts, broken=None):
        self.zones, self.doubled, self.majority = range(zones), range(doubled), zones // 2 + 1
        self.most_elections, self.most_restarts = elections + 1, restarts
        self.keeps = {rule: rule != broken for rule in RULES}
        self.no_seats = (NO_SEAT,) * zones

    def search(self):
        return search(self._start(), self._violation, lambda state: map(self._trimmed, self._steps(state)))

    def _start(self):
        seats, everyone = tuple((1, zone + 1) for zone in self.zones), frozenset(self.zones)
        first = [Machine(zone, zone + 1, 1, (1,), seats, seats[zone]) for zone in self.zones]
        second = [Machine(zone, zone + 11, 0, (), self.no_seats, None) for zone in self.doubled]
        term = Election(1, (1,), seats, frozenset(), everyone, everyone, everyone)
        return State((*first, *second), (term,), 0)

    def _is_won(self, election):
        is_cold_start = len(election.promised | election.skipped) == len(self.zones)
        return is_cold_start or len(election.promised & election.voters) >= self.majority

    def _trimmed(self, state):
        """Without what can no longer matter, so that states which differ only in that are one."""
        askable, everyone = {(it.life, it.promise) for it in state.machines}, frozenset(self.zones)

        def trim(it):
            if not self._is_won(it):
                return it._replace(asked=it.asked & askable)
            acked = everyone if len(it.acked) >= self.majority else it.acked
            return Election(it.term, it.journal, it.seats, frozenset(), everyone, everyone, acked)

        return state._replace(elections=tuple(map(trim, state.elections)))

    def _violation(self, state):
        won = list(filter(self._is_won, state.elections))
        if len({election.term for election in won}) < len(won):
            return "a term has two leaders"
        for election, later in product(won, won):
            if later.term <= election.term:
                continue
            if len(election.acked) >= self.majority and election.term not in later.journal:
                return "a committed batch is lost"
            if any(old > new for old, new in zip(election.seats, later.seats, strict=True)):
                return "a seat is given back without an election"
        return None

    def _is_voter(self, machine):
        seat = machine.seats[machine.zone]
        if not machine.held or not self.keeps["unseated"]:
            return bool(machine.held)
        return machine.held == seat if self.keeps["opening batch"] else machine.life == seat[1]

    def _steps(self, state):
        for place, machine in enumerate(state.machines):
            for at, election in enumerate(state.elections):
                for changed, marked in self._follow(machine, election):
                    yield state._replace(
                        machines=_with(state.machines, place, changed),
                        elections=_with(state.elections, at, marked),
                    )
            if state.restarts < self.most_restarts:
                for restarted in self._restart(state, machine):
                    yield State(_with(state.machines, place, restarted), state.elections, state.restarts + 1)
        if len(state.elections) < self.most_elections:
            choices = ([None, *(it for it in state.machines if it.zone == zone)] for zone in self.zones)
            for heard in product(*choices):
                for election in self._candidacies(state, [machine for machine in heard if machine]):
                    yield state._replace(elections=(*state.elections, election))

    def _restart(self, state, machine):
        seats = machine.seats if self.keeps["seats on disk"] else self.no_seats
        yield machine._replace(life=machine.life + 100, held=None, seats=seats)

    def _skipped(self, reports):
        return frozenset()

    def _candidacies(self, state, reports):
        return self._stand(reports, self.most_elections)

    def _stand(self, reports, last_term):
        if len(reports) < self.majority:
            return
        latest = [max(it.seats[zone] for it in reports) for zone in self.zones]
        voters = frozenset(
            it.zone
            for it in reports
            if self._is_voter(it) and (it.seats[it.zone] == latest[it.zone] or not self.keeps["latest seats"])
        )
        asked = frozenset((it.life, it.promise) for it in reports)
        for term in range(max(it.promise for it in reports) + 1, last_term + 1):
            given = {it.zone: (term, it.life) for it in reports if it.life != latest[it.zone][1]}
            seats = tuple(given.get(zone, latest[zone]) for zone in self.zones)
            for journal in {it.journal for it in reports}:
                election = Election(
                    term, (*journal, term), seats, asked, voters, skipped=self._skipped(reports)
                )
                willing = frozenset(it.zone for it in reports if it.journal[-1:] <= journal[-1:])
                if self._is_won(election._replace(promised=willing)):  # As `Election.could_win`.
                    yield election

    def _follow(self, machine, election):
        zone, journal = frozenset([machine.zone]), election.journal
        following = machine._replace(promise=election.term, seats=election.seats)
        if (machine.life, machine.promise) in election.asked and machine.journal[-1:] <= journal[-2:-1]:
            voted = (
                following if self.keeps["seats with the vote"] else following._replace(seats=machine.seats)
            )
            yield voted, election._replace(promised=election.promised | zone)
        if self._is_won(election) and machine.promise <= election.term:
            yield following, election
            seat = election.seats[machine.zone]
            synced = following._replace(
                journal=journal, held=seat if seat[1] == machine.life else machine.held
            )
            if self._is_voter(synced):
                yield (
                    synced._replace(is_bad=False, is_sound=True),
                    election._replace(acked=election.acked | zone),
                )
            else:
                yield synced, election


def _with(items, at, item):
    return (*items[:at], item, *items[at + 1 :])


if __name__ == "__main__":
    states, trace = Model(*map(int, sys.argv[1:5]), *sys.argv[5:]).search()
    print(f"{states:,} states", *(trace or ["none is wrong"]), sep="\n")
