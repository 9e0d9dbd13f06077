"""A model of away seats and changes of voters, coarse enough to search five and six members exhaustively.

An election is won in one step, by any quorum: `journal_model.py` has the races within one. An election that is lost is
any member promising any term, with any seats that it could have been sent, as often as it likes. Members are alike,
except for the few that may go away, and only those have their seats kept. A batch is named by the term that it opens.

Each state is checked against one more write, and one more election in which a largest minority of the candidate's
voters have disks that say whatever is worst. So those need no steps.

MEMBERS has a letter for each: `v` for a voter, `a` for one that may go away, and `l` for a learner. Each letter of PAST
is a committed term: `v` vacates the seats of the `a`, `a` marks them, and `n` does nothing. MOVES are any of `s` (steps
of the voters), `l` (lost elections), `f` (a member follows a term before it syncs anything), and `e` or `o` (one
disk is emptied, or put back, and may recover).

    python tests/consensus/voter_model.py MEMBERS PAST TERMS MOVES [RULES TO BREAK]
"""

import sys
from itertools import combinations, product
from typing import NamedTuple

from journal_model import search

from hedgerow.cluster.journal.consensus.messages import AWAY, VACANT

RULES = {
    "the vacancy's term": "an away mark keeps the term of its vacancy",
    "as reported": "a member votes only if its whole standing is as it reported",
    "every report": "one report of a vacant seat does not let a cold start skip it",
    "seated majority": "a majority of the next voters have seats",
    "own seats": "a candidate skips only those that it knows itself to be away, even if it is not sound",
    "one at a time": "a term adds or removes one voter at most",
    "established": "only a leader whose opening batch is committed changes the voters",
    "latest voters": "a candidate goes by the latest voters in its journal, committed or not",
    "past minority": "what is assumed: the bad are a minority of a candidate's voters, and not just of the latest",
}
LOST, REUSED = "a committed batch is lost", "a term is used again"


class Member(NamedTuple):
    place: int
    """Its index in the seats, or -1 if it never goes away."""
    votes_in: tuple[int, ...]
    """The terms of whose voters it is one."""
    promise: int
    seats: tuple[tuple[int, int], ...]
    tail: int
    held: tuple[int, ...] = (1, 1)
    """The seat in which it has synced an opening batch, if any."""
    life: int = 1
    """The first term that could be won after it started."""
    is_bad: bool = False
    is_sound: bool = True
    acked: tuple[int, ...] = ()
    late: tuple = ()
    """Its first report under this promise, if it would still vote on that."""

    @property
    def is_seated(self):
        return self.held == self.seats[self.place] if self.place >= 0 else bool(self.held)


class Term(NamedTuple):
    number: int
    journal: tuple[int, ...]
    seats: tuple[tuple[int, int], ...]
    is_committed: bool = False


class State(NamedTuple):
    members: tuple[Member, ...]
    won: tuple[Term, ...]
    harms: int = 0


class Model:
    wrongs = LOST, REUSED

    def __init__(self, members, past, terms, moves, *broken):
        self.kinds, self.past, self.moves = sorted(members), past, moves
        self.last_term = 1 + len(past) + terms
        self.keeps = {rule: rule not in broken for rule in RULES}

    def search(self):
        return search(self._start(), self._violation, self._steps)

    def _start(self):
        count, seat = self.kinds.count("a"), (1, 1)
        won = [Term(1, (1,), (seat,) * count, True)]
        for number, letter in enumerate(self.past, 2):
            seat = {"v": (number, VACANT), "a": (seat[0], AWAY), "n": seat}[letter]
            won.append(Term(number, (*won[-1].journal, number), (seat,) * count, True))
        members = []
        for at, kind in enumerate(self.kinds):
            number, _, seats, _ = won[0 if kind == "a" and seat[1] < 0 else -1]
            votes_in = () if kind == "l" else won[-1].journal
            members.append(Member(at if kind == "a" else -1, votes_in, number, seats, number))
        return _state(members, tuple(won), 0)

    # What is checked

    def _violation(self, state):
        members, last = state.members, state.won[-1]
        committed = max(it.number for it in state.won if it.is_committed)
        if len(state.won) > 1 and last.number <= state.won[-2].number:
            return REUSED
        if any(it.number > committed not in it.journal for it in state.won):
            return LOST
        latest = _voters(members, last.number)
        able = [
            at
            for at in latest
            if members[at].is_seated and members[at].promise == members[at].tail == last.number
        ]
        knowing = {at for at, it in enumerate(members) if it.promise >= last.number}
        for term in state.won:
            better = {at for at, it in enumerate(members) if it.tail > term.number}
            if committed not in term.journal:
                cases = [(LOST, better)]
            else:
                writes = combinations(able, len(latest) // 2 + 1)
                cases = [
                    *((LOST, better.union(it)) for it in writes),
                    *[(REUSED, better | knowing)] * (term != last),
                ]
            for wrong, refusing in cases:
                if wrong in self.wrongs and self._could_win(state, term, refusing, latest):
                    return wrong
        return None

    def _could_win(self, state, term, refusing, latest):
        """With a journal that ends in this term: without those that would refuse, or with their disks harmed."""
        members, voters = state.members, self._electors(state, term)
        if any(
            _are_most(members, it, voters) for it in combinations(voters - refusing, len(voters) // 2 + 1)
        ):
            return True
        bad = {at for at in voters if members[at].is_bad}
        for skipped in self._skippable(state, term, voters):
            doubters = self._doubters(state, voters, skipped)
            harmed = bad | doubters | (refusing & voters - skipped)
            if 2 * len(harmed) < len(voters if self.keeps["past minority"] else latest):
                return True
        return False

    def _electors(self, state, term):
        """The voters of a candidate whose journal ends in this term."""
        if not self.keeps["latest voters"]:
            return _voters(
                state.members, term.journal[-3:][0]
            )  # It need not know that the last two are committed.
        return _voters(state.members, term.number)

    def _skippable(self, state, term, voters):
        """The candidate's seats are no earlier than those of its journal's last term."""

        def may_say(place):
            seats = [it.seats[place] for it in (*state.members, *state.won)]
            return (
                any(seat[1] < 0 and seat >= term.seats[place] for seat in seats)
                or not self.keeps["own seats"]
            )

        places = {at: state.members[at].place for at in voters}
        away = [at for at, place in places.items() if place >= 0 and may_say(place)]
        return [it for it in _subsets(away) if 2 * len(it) < len(voters)]

    def _doubters(self, state, voters, skipped):
        """Those whose reports keep a cold start from skipping these, though the candidate has the latest marks."""
        members, marks = state.members, {}
        for place in (members[at].place for at in skipped):
            seats = (it.seats[place] for it in (*members, *state.won))
            marks[place] = max((seat for seat in seats if seat[1] == AWAY), default=(-1, 0))

        def doubts(is_sound, seats):
            return is_sound and any(seats[place] > mark for place, mark in marks.items())

        heard = {at: members[at] for at in voters - skipped if skipped}
        if not self.keeps["every report"] and all(
            max(it.seats[members[at].place] for it in heard.values())[1] < 0 for at in skipped
        ):
            return set()
        return {
            at
            for at, it in heard.items()
            if doubts(it.is_sound, it.seats) and (not it.late or doubts(*it.late))
        }

    # What may happen

    def _steps(self, state):
        members, won, harms = state
        for at, member in enumerate(members):
            if at and member == members[at - 1]:
                continue
            others = members[:at] + members[at + 1 :]
            for changed in self._moves(state, member):
                yield _state([*others, changed], won, harms)
            if not harms:
                for changed in self._harmed(state, member):
                    yield _state([*others, changed], won, harms + 1)
        if won[-1].number < self.last_term:
            yield from self._elections(state)

    def _moves(self, state, member):
        for term in state.won:
            if term.number >= member.promise:
                following = self._promised(member, term.number, term.seats)
                yield from [following] * ("f" in self.moves)
                yield self._synced(following, term)
        for number in range(member.promise + 1, self.last_term + 1) if "l" in self.moves else ():
            for seats in self._seatings(state, [member], number):
                yield self._promised(member, number, seats)

    def _promised(self, member, number, seats, is_sound=False):
        before, after = (member.is_sound, member.seats), (member.is_sound or is_sound, seats)
        is_open = number == member.promise and not self.keeps["as reported"]
        late = (member.late or (before if before != after else ())) if is_open else ()
        return member._replace(promise=number, seats=seats, is_sound=after[0], late=late)

    def _synced(self, member, term):
        member = member._replace(tail=term.number)
        seat = term.seats[member.place] if member.place >= 0 else (1, member.life)
        if seat[1] != member.life or term.number < member.life:
            return member
        acked = {*member.acked, *({term.number} & {*member.votes_in})}
        member = self._promised(member, term.number, term.seats, True)
        return member._replace(held=seat, is_bad=False, acked=tuple(sorted(acked)))

    def _harmed(self, state, member):
        life = max(member.life, state.won[-1].number) + 1
        member = member._replace(held=(), life=life, is_bad=True, is_sound=True, late=())
        if "e" in self.moves:
            yield member._replace(promise=0, tail=0, seats=((0, 0),) * len(member.seats), is_sound=False)
        for term in state.won if "o" in self.moves else ():
            for tail in term.journal[-2:] if term.number <= member.promise else ():
                yield member._replace(promise=term.number, tail=tail, seats=term.seats)

    def _seatings(self, state, voted, number):
        """A candidate has heard those that vote for it, and may have heard any other."""
        choices = []
        for owner in state.members:
            if (place := owner.place) < 0:
                continue
            least, seats = max(it.seats[place] for it in voted), set()
            for seat in {max(least, it.seats[place]) for it in state.members if it.promise <= number}:
                seats.add(seat if seat[1] == owner.life else (number, owner.life))
                if owner not in voted:
                    seats |= {seat, self._left(state, place, seat, number)}
            choices.append({seat for seat in seats if seat >= least})
        return product(*choices)

    def _left(self, state, place, seat, number):
        if seat[1] > 0:
            return number, VACANT
        if seat[1] == VACANT and any(it.is_committed and it.seats[place] == seat for it in state.won):
            return seat[0] if self.keeps["the vacancy's term"] else number, AWAY
        return seat

    def _elections(self, state):
        members = state.members
        for parent in state.won:
            voters = self._electors(state, parent)
            for quorum in _subsets([at for at in voters if members[at].tail <= parent.number]):
                voted = [members[at] for at in quorum]
                if not (any(it.tail == parent.number for it in voted) and self._wins(state, parent, quorum)):
                    continue
                for number in range(max(it.promise for it in voted) + 1, self.last_term + 1):
                    for seats, following in product(
                        self._seatings(state, voted, number), self._next(state, parent)
                    ):
                        after = [
                            self._promised(it, number, seats) if at in quorum else it
                            for at, it in enumerate(members)
                        ]
                        for at in following:
                            after[at] = after[at]._replace(votes_in=(*after[at].votes_in, number))
                        term = Term(number, (*parent.journal, number), seats)
                        yield _state(after, (*state.won, term), state.harms)

    def _wins(self, state, term, quorum):
        members, voters = state.members, self._electors(state, term)
        if _are_most(members, quorum, voters):
            return True
        skipped = voters - quorum
        is_covered = 2 * sum(members[at].is_bad for at in voters) < len(voters)
        return (
            is_covered
            and skipped in self._skippable(state, term, voters)
            and not self._doubters(state, voters, skipped)
        )

    def _next(self, state, parent):
        """The voters that a term may have. A term has one leader, so only one step follows it."""
        voters, everyone = _voters(state.members, parent.number), range(len(state.members))
        siblings = (
            _voters(state.members, it.number) for it in state.won if it.journal[:-1] == parent.journal
        )
        is_sitting = parent.is_committed and all(it == voters for it in siblings)
        may_step = "s" in self.moves and (is_sitting or not self.keeps["established"])
        most = may_step * (1 if self.keeps["one at a time"] else 2)
        absent = {
            at for at, it in enumerate(state.members) if it.place >= 0 and parent.seats[it.place][1] < 0
        }
        yield voters
        for changed in (voters ^ set(it) for size in range(most) for it in combinations(everyone, size + 1)):
            if 2 * len(changed - absent) > len(changed) or (changed and not self.keeps["seated majority"]):
                yield changed


def _state(members, won, harms):
    """With what a majority has acknowledged marked as committed."""
    for number in {number for it in members for number in it.acked}:
        at, term = next((at, it) for at, it in enumerate(won) if it.number == number)
        if term.is_committed or 2 * sum(number in it.acked for it in members) > len(_voters(members, number)):
            won = (*won[:at], term._replace(is_committed=True), *won[at + 1 :])
            members = [
                it._replace(acked=tuple(each for each in it.acked if each != number)) for it in members
            ]
    return State(tuple(sorted(members)), won, harms)


def _are_most(members, quorum, voters):
    """Counting those that are in the latest seats that any of them knows."""
    latest = [max(it) for it in zip(*(members[at].seats for at in quorum), strict=True)]
    seated = [
        it for at in quorum if (it := members[at]).is_seated and (it.place < 0 or it.held == latest[it.place])
    ]
    return 2 * len(seated) > len(voters)


def _voters(members, number):
    return {at for at, it in enumerate(members) if number in it.votes_in}


def _subsets(items):
    return [set(it) for size in range(len(items) + 1) for it in combinations(items, size)]


if __name__ == "__main__":
    kinds, past, terms, *rest = sys.argv[1:]
    states, trace = Model(kinds, past, int(terms), *rest).search()
    print(f"{states:,} states", *(trace or ["none is wrong"]), sep="\n")
