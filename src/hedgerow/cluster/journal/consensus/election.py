"""One member's attempt to lead: it polls, waits for its turn, and asks for votes."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from hedgerow.cluster.journal.consensus.chain import BLANK, Position, Voters
from hedgerow.cluster.journal.consensus.messages import AWAY, NO_SEAT, VACANT, Report, Seat, Seats, Standing
from hedgerow.cluster.journal.consensus.voters import Quorum

_REPORT_TICKS = 5
_TURN_TICKS = 2
"""A candidate waits so many ticks for each better one, which may have stood a tick later."""
_LATER = "a later journal than this, since the voters have changed"


class Order(NamedTuple):
    """What an operator allows a cold start."""

    absent: frozenset[str] = frozenset()
    """Members that are off, and that it need not wait for."""
    salvage: bool = False
    """Whether to go on though the sound journals are a minority, which may lose acknowledged batches."""
    voters: Voters = ()
    """The members among whom to salvage. The best journal that is left may name others, which are gone."""


def are_foreign(store: str, other: str) -> bool:
    return bool(store and other and store != other)


def _rank(report: Report) -> tuple[int, tuple[bool, Position], int]:
    """A candidate's rank. Equals draw lots, which are the same to all who hear them, and new in each term."""
    return -report.handicap, report.worth, hash((report.life, report.promise))


class Election:
    def __init__(
        self,
        me: str,
        voters: Sequence[str],
        order: Order,
        newcomer: str | None = None,
        twins: Sequence[str] = (),
    ) -> None:
        """`voters` are the latest in the candidate's own journal."""
        self.order = order
        self.newcomer = newcomer
        """For a sitting leader, the member for whose sake it wants a new term."""
        self.leaving: Seats = {}
        """For a sitting leader, the seats that it wants to vacate, or to mark as away."""
        self.step: Voters | None = None
        """For a sitting leader, the voters that it wants next."""
        self.followers: Voters = ()
        """With `step`, the members that have synced the present term's opening batch. See `Term`."""
        self.asked = [name for name in dict.fromkeys([*voters, newcomer or me]) if name != me]
        self.reports: dict[str, Report] = {}
        """Each member's report. Once the votes are asked, these no longer change."""
        self.standings: dict[str, Standing] = {}
        """Each member's standing as it was reported, before its report was weighed."""
        self.term = 0
        """The term for which it stands. It is 0 until the votes are asked."""
        self.voted: set[str] = set()
        self.refused: set[str] = set()
        self.ticks = 0
        self._ready_ticks = 0
        self._me = me
        self._voters = voters
        self._is_enough = Quorum(voters, twins).is_met
        self._outdated_until = -1
        self._heard_at: dict[str, int] = {}

    def tick(self) -> None:
        self.ticks += 1
        if not self.term:
            self._ready_ticks += self.could_win()
            oldest = self.ticks - _REPORT_TICKS
            self.reports = {name: r for name, r in self.reports.items() if self._heard_at[name] >= oldest}

    def hear(self, sender: str, report: Report, standing: Standing | None = None) -> None:
        """Note a report. A member that was not asked has no say, but may prove that the candidate's voters are of the
        past."""
        if self.term:
            return
        if sender == self._me or sender in self.asked:
            self.reports[sender], self._heard_at[sender] = report, self.ticks
            self.standings[sender] = standing or report.standing
        else:
            self.compare(report.store, report.committed)

    def compare(self, store: str, committed: Position) -> None:
        """A candidate that lacks what is known to be committed does not go on, whoever would vote for it."""
        mine = self.reports[self._me]
        lacks = mine.is_outdated or (committed > mine.tail and not are_foreign(store, mine.store))
        if lacks and not self.order.salvage:
            self._outdated_until = self.ticks + _REPORT_TICKS

    def highest_promise(self) -> int:
        return max(report.promise for report in self.reports.values())

    def seats(self) -> Seats:
        """The seats of the new term. Every life that has reported gets one, and a seat that is `leaving` becomes
        vacant, or then away."""
        seats, seated = self._latest_seats(), self._seated()
        for name, seat in self.leaving.items():
            if seats[name] == seat and name not in self.reports:
                seats[name] = Seat(seat.term, AWAY) if seat.life == VACANT else Seat(self.term, VACANT)
        return seats | {
            name: Seat(self.term, report.life)
            for name, report in self.reports.items()
            if report.life != seats[name].life and name not in seated
        }

    def could_win(self) -> bool:
        if self._me not in self.reports or (self.newcomer and self.newcomer not in self.reports):
            return False
        return self.ticks > self._outdated_until and self._quorum()(self._me, self._backers(self._me))

    def is_its_turn(self, lost_leader: str | None) -> bool:
        """The best of those that could win goes first: at once if all are free, or else after a tick."""
        mine, is_quorum = self.reports[self._me], self._quorum()
        better = sum(
            report.is_free
            and not are_foreign(report.store, mine.store)
            and is_quorum(name, self._backers(name))
            for name, report in self.reports.items()
            if _rank(report) > _rank(mine)
        )
        if not better and self.are_all_free(but=lost_leader):
            return True
        return self._ready_ticks > mine.handicap + _TURN_TICKS * better

    def are_all_free(self, but: str | None = None) -> bool:
        free = {name for name, report in self.reports.items() if report.is_free}
        return (free | {but}).issuperset(self._needed())

    def is_outdone(self) -> bool:
        """Whether another member has a better journal of this store."""
        mine = self.reports[self._me]
        return any(
            r.worth > mine.worth and not are_foreign(r.store, mine.store) for r in self.reports.values()
        )

    def have_most_been_beyond(self, tail: Position) -> bool:
        ours = (it for it in self.reports.items() if it[1].store == self.reports[self._me].store)
        return self._is_enough({name for name, report in ours if report.high_water > max(tail, report.tail)})

    def has_won(self) -> bool:
        return self._quorum()(self._me, self.voted)

    def has_lost(self) -> bool:
        return not self._quorum()(self._me, self.reports.keys() - self.refused | self.voted)

    def waiting_for(self) -> str:
        if self._me not in self._voters:
            return "a leader, since this member does not vote"
        if self._me in self.reports and self.reports[self._me].is_outdated and not self.order.salvage:
            return _LATER
        if missing := [name for name in self._needed() if name not in self.reports]:
            return f"the journal's member in {', '.join(missing)}, since there is no quorum"
        if self._me in self.reports and not self._has_sound_majority():
            lacking = sorted(set(self._voters) - self._sound())
            return f"an intact journal of this store in {', '.join(lacking)}"
        if self.ticks <= self._outdated_until:
            return _LATER
        return "a leader to be elected"

    def _backers(self, candidate: str) -> set[str]:
        its = self.reports[candidate]
        return {
            name
            for name, report in self.reports.items()
            if (report.is_free and report.worth <= its.worth) or are_foreign(report.store, its.store)
        }

    def _quorum(self) -> Callable[[str, set[str]], bool]:
        """Whether a candidate wins with these votes: a majority from their seats, or else all who are not away."""
        seated = self._seated().intersection(self._voters)
        needed, may_start_cold = self._needed(), self._has_sound_majority()

        def is_quorum(candidate: str, names: set[str]) -> bool:
            if candidate in seated and self._is_enough(seated & names):
                return True
            return candidate in self._voters and names.issuperset(needed) and may_start_cold

        return is_quorum

    def _seated(self) -> set[str]:
        seats = self._latest_seats()
        return {name for name, r in self.reports.items() if r.is_voter and r.seats[name] == seats[name]}

    def _latest_seats(self) -> Seats:
        store = self.reports[self._me].store
        known = [report.seats for report in self.reports.values() if not are_foreign(report.store, store)]
        names = sorted({*self._voters, *self.reports}.union(*known))
        return {name: max(seats.get(name, NO_SEAT) for seats in known) for name in names}

    def _needed(self) -> list[str]:
        skipped = self.order.absent | self._away()
        if not self._is_enough(set(self._voters) - skipped):
            skipped = self.order.absent
        return [name for name in self._voters if name not in skipped]

    def _away(self) -> set[str]:
        """The voters that the candidate has marked as away, except any for which a sound voter that is not away knows
        of a later seat."""
        sound = self._sound() if self._me in self.reports else set()
        if not self._is_enough(sound):
            return set()
        marks = self.reports[self._me].seats
        away = {it for it in self._voters if marks.get(it, NO_SEAT).life == AWAY}
        doubts = {
            name: {it for it in away if self.reports[name].seats.get(it, NO_SEAT) > marks[it]}
            for name in sound
        }
        while doubted := {it for name in sound - away for it in away & doubts[name]}:
            away -= doubted
        return away

    def _has_sound_majority(self) -> bool:
        if self.order.salvage:
            return self.reports[self._me].tail != BLANK
        return self._is_enough(self._sound())

    def _sound(self) -> set[str]:
        store = self.reports[self._me].store
        sound = {name for name, r in self.reports.items() if r.is_sound and not are_foreign(r.store, store)}
        return sound.intersection(self._voters)
