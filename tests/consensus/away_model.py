"""`seat_model.py` with one machine in each zone, disks that are harmed, and seats that are vacant or away.

Any candidate may vacate the seat of any zone that it has not heard, so the earlier holder may well run on. A harmed
disk is blank, or holds any term that was asked for up to its promise, with any beginning of a journal up to that term.
Only the blank one shows. The search cannot go through all the elections of a member that leaves and returns. So it
starts after PAST, in which each letter is a term: `v` vacates the last zone's seat, `a` marks it away,
`s` gives it back, and `n` does nothing. Capitals do the same to the zone before. The last term has only just been won.

    python tests/consensus/away_model.py ZONES PAST ELECTIONS RESTARTS [RULE TO BREAK]
"""

import sys
from functools import cache
from itertools import combinations, product

import seat_model
from seat_model import Election, State

from hedgerow.cluster.journal.consensus.messages import AWAY, VACANT

RULES = {
    "committed": "a seat is marked away only once its vacancy is committed",
    "away": "a cold start does not skip a seat that is only vacant",
    "every report": "it skips none for which a sound report of the others has a later seat",
    "one vacant report": "the last two are not both left out, as if the latest seats were enough",
}


class Model(seat_model.Model):
    def __init__(self, zones, past, elections, restarts, broken=None):
        self.past = past
        super().__init__(zones, 0, len(self.past) + elections, restarts)
        self.keeps |= {rule: rule != broken for rule in RULES}
        self._next_elections = cache(
            lambda heard: list(self._stand(heard, max(it.promise for it in heard) + 1))
        )

    def _start(self):
        machines, elections, _ = super()._start()
        for term, letter in enumerate(self.past, 2):
            zone, last = self.zones[-1 - letter.isupper()], elections[-1]
            life = {"v": VACANT, "a": AWAY, "s": machines[zone].life, "n": None}[letter.lower()]
            given = last.seats[zone][0] if life == AWAY else term, life
            seats = tuple(given if life and at == zone else seat for at, seat in enumerate(last.seats))
            voters = frozenset(at for at in self.zones if seats[at][1] > 0 and seats[at] == last.seats[at])
            journal, is_last = (*last.journal, term), term > len(self.past)
            acked = frozenset() if is_last else voters
            elections += (Election(term, journal, seats, frozenset(), voters, voters, acked),)
            if not is_last:
                known = {"promise": term, "seats": seats, "journal": journal}
                machines = tuple(
                    it._replace(**known, held=seats[it.zone]) if seats[it.zone][1] > 0 else it
                    for it in machines
                )
            else:
                voted = sorted(voters)[: self.majority]
                machines = tuple(
                    it._replace(promise=term, seats=seats) if it.zone in voted else it for it in machines
                )
        return State(machines, elections, 0)

    def _violation(self, state):
        """It looks one election further, which nothing interrupts."""
        won = list(filter(self._is_won, state.elections))
        committed = [it for it in won if len(it.acked) >= self.majority]
        heard = (each for size in self.zones for each in combinations(state.machines, size + 1))
        coming = [election for reports in heard for election in self._next_elections(reports)]
        if any(later.term > it.term not in later.journal for it, later in product(committed, won + coming)):
            return "a committed batch is lost"
        if len({it.term for it in won}) < len(won) or any(
            it.term >= later.term for it, later in product(won, coming)
        ):
            return "a term is used again"
        return None

    def _restart(self, state, machine):
        """One without harm adds nothing: here anyone may start cold at any time."""
        (restarted,) = super()._restart(state, machine)
        if sum(it.is_bad or it is machine for it in state.machines) >= self.majority:
            return
        harmed = restarted._replace(is_bad=True)
        yield harmed._replace(promise=0, journal=(), seats=self.no_seats, is_sound=False)
        journals = {it.journal for it in state.elections if self._is_won(it)}
        for election, journal in product(state.elections, journals):
            if journal[-1] <= election.term <= machine.promise:
                yield harmed._replace(promise=election.term, journal=journal, seats=election.seats)

    def _skipped(self, reports):
        """As `Election._away`."""
        is_loose = not self.keeps["one vacant report"]
        marks = {AWAY, VACANT} if is_loose or not self.keeps["away"] else {AWAY}
        sound = [it for it in reports if it.is_sound]
        if len(sound) < self.majority:
            return frozenset()
        if is_loose:
            return frozenset(zone for zone in self.zones if max(it.seats[zone] for it in sound)[1] in marks)
        # Any of them may be the candidate, so the latest mark of each seat is taken for its own.
        own = {
            zone: max(seats)
            for zone in self.zones
            if (seats := [it.seats[zone] for it in reports if it.seats[zone][1] in marks])
        }
        away = set(own)
        while self.keeps["every report"] and (
            doubted := {
                zone for zone in away for it in sound if it.zone not in away and it.seats[zone] > own[zone]
            }
        ):
            away -= doubted
        return frozenset(away if len(away) < self.majority else ())

    def _candidacies(self, state, reports):
        silent = set(self.zones) - {it.zone for it in reports}
        committed = [it for it in state.elections if len(it.acked) >= self.majority]
        for election in super()._candidacies(state, reports):
            choices = [[seat] for seat in election.seats]
            for zone in silent:
                seat = election.seats[zone]
                if seat[1] > 0:
                    choices[zone].append((election.term, VACANT))
                is_ripe = seat[1] == VACANT and any(it.seats[zone] == seat for it in committed)
                if is_ripe:
                    choices[zone].append((seat[0], AWAY))
                elif seat[1] != AWAY and not self.keeps["committed"]:
                    choices[zone].append((election.term, AWAY))
            for seats in product(*choices):
                yield election._replace(seats=seats)


if __name__ == "__main__":
    zones, past, elections, restarts, *broken = sys.argv[1:]
    states, trace = Model(int(zones), past, int(elections), int(restarts), *broken).search()
    print(f"{states:,} states", *(trace or ["none is wrong"]), sep="\n")
