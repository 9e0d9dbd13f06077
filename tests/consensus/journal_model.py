"""A model of the rules in `hedgerow.cluster.journal.consensus.replica`, small enough to search exhaustively.

It allows more than the code does, so that it needs no messages. Whatever was once sent stays deliverable: a candidate
never gives up, any member may copy any beginning of any leader's journal at any time, and an acknowledgement counts for
ever. There are no ranks, so anyone may stand in any term. A harmed disk holds any lower promise and any beginning of
any journal, and nobody can tell. A batch is named by its term, and each term has one, which opens it.

    python tests/consensus/journal_model.py MEMBERS ELECTIONS RESTARTS [RULE TO BREAK]
"""

import sys
from collections import deque
from typing import NamedTuple

RULES = {
    "no vote after a restart": "a member that starts is not a voter",
    "a later election": "only a term whose votes were asked after the restart makes it one",
    "same promise": "a vote is refused if the promise has changed since the report",
    "same life": "a vote is refused if the life has changed since the report",
    "best journal": "a vote is refused by a better journal",
    "everyone": "a cold start needs all members",
    "voters only": "only a voter's acknowledgement counts",
    "opening batch": "a member votes only once it has the opening batch",
    "refuse older terms": "a promise refuses earlier leaders",
    "witnessed promise": "a member that restarts stays a voter only if its files have every promise that it sent",
    "witnessed batches": "and only if they have every batch that it acknowledged",
    "own term": "a leader counts only batches of its own term",
}

# What each member has to do with each election.
MAY_VOTE, WAS_VOTER, PROMISED, VOTED, WELCOME, ACKED, ACKED_EARLIER = (1 << bit for bit in range(7))


class Member(NamedTuple):
    promise: int
    journal: tuple[int, ...]
    is_voter: bool
    is_bad: bool
    marks: tuple[int, ...]


class Election(NamedTuple):
    term: int
    journal: tuple[int, ...]
    """The candidate's, with the opening batch."""


class State(NamedTuple):
    members: tuple[Member, ...]
    """Sorted, since members are alike."""
    elections: tuple[Election, ...]
    restarts: int


class Model:
    """It starts with every member a voter, in term 1, whose opening batch none has synced yet."""

    def __init__(self, size, elections, restarts, broken=None):
        self.size, self.majority = size, size // 2 + 1
        self.most_elections, self.most_restarts = elections + 1, restarts
        self.keeps = {rule: rule != broken for rule in RULES}

    def search(self):
        member = Member(1, (), True, False, (PROMISED | VOTED,))
        start = State((member,) * self.size, (Election(1, (1,)),), 0)
        return search(start, self._violation, self._steps)

    def _won(self, state):
        return [at for at in range(len(state.elections)) if self._is_won(state, at)]

    def _count(self, state, at, mark):
        return sum(1 for member in state.members if member.marks[at] & mark)

    def _is_won(self, state, at):
        cold = self.size if self.keeps["everyone"] else self.majority
        return self._count(state, at, VOTED) >= self.majority or self._count(state, at, PROMISED) >= cold

    def _violation(self, state):
        won = self._won(state)
        for at in won:
            term, journal = state.elections[at]
            others = [state.elections[other] for other in won if other != at]
            if any(other.term == term for other in others):
                return "a term has two leaders"
            for mark, committed in (ACKED, journal), (ACKED_EARLIER, journal[:-1]):
                if self._count(state, at, mark) >= self.majority and any(
                    other.term > term and other.journal[: len(committed)] != committed for other in others
                ):
                    return "a committed batch is lost"
            if self._count(state, at, ACKED) >= self.majority and any(
                m.is_voter and m.marks[at] & ACKED and term not in m.journal for m in state.members
            ):
                return "a voter has forgotten a committed batch"
            if any(m.is_voter and m.marks[at] & PROMISED and m.promise < term for m in state.members):
                return "a voter could confirm a deposed leader's read"
        return None

    def _steps(self, state):
        won = self._won(state)
        for member in set(state.members):
            others = list(state.members)
            others.remove(member)
            for changed in self._follow(state, member, won):
                yield state._replace(members=tuple(sorted([*others, changed])))
            if state.restarts < self.most_restarts:
                for restarted in self._restart(state, member, others, won):
                    stays = member.is_voter and self._is_witnessed(state, restarted)
                    for changed in {restarted, restarted._replace(is_voter=stays or restarted.is_voter)}:
                        yield State(tuple(sorted([*others, changed])), state.elections, state.restarts + 1)
        if len(state.elections) < self.most_elections:
            for journal in {member.journal for member in state.members}:
                for term in range(max(journal, default=0) + 1, self.most_elections + 1):
                    members = (_report(member, term) for member in state.members)
                    elections = (*state.elections, Election(term, (*journal, term)))
                    yield State(tuple(sorted(members)), elections, state.restarts)

    def _follow(self, state, member, won):
        for at, (term, journal) in enumerate(state.elections):
            is_no_better = member.journal[-1:] <= journal[-2:-1] or not self.keeps["best journal"]
            if member.marks[at] & MAY_VOTE and member.promise < term and is_no_better:
                vote = VOTED * bool(member.marks[at] & WAS_VOTER)
                yield _mark(self._promise(member, term), at, PROMISED | vote)
            if at in won and (member.promise <= term or not self.keeps["refuse older terms"]):
                for length in range(len(journal) + 1):
                    yield self._sync(self._promise(member, term), at, journal, length)

    def _promise(self, member, term):
        if term <= member.promise:
            return member
        lapsed = (MAY_VOTE | WAS_VOTER) * self.keeps["same promise"]
        return member._replace(promise=term, marks=tuple(mark & ~lapsed for mark in member.marks))

    def _sync(self, member, at, journal, length):
        if member.journal[:length] != journal[:length]:
            member = member._replace(journal=journal[:length])
        is_whole = length == len(journal)
        is_welcome = member.marks[at] & WELCOME or not self.keeps["a later election"]
        if is_welcome and (is_whole or not self.keeps["opening batch"]):
            marks = tuple(mark & ~WELCOME for mark in member.marks)
            member = member._replace(is_voter=True, is_bad=False, marks=marks)
        if member.is_voter or not self.keeps["voters only"]:
            is_counted = length >= len(journal) - 1 and not self.keeps["own term"]
            member = _mark(member, at, ACKED * is_whole | ACKED_EARLIER * is_counted)
        return member

    def _is_witnessed(self, state, member):
        """Whether its files have all that it has said."""
        said = [(mark, election.term) for mark, election in zip(member.marks, state.elections, strict=True)]
        has_promises = all(member.promise >= term for mark, term in said if mark & (PROMISED | ACKED))
        has_batches = all(member.journal[-1:] >= (term,) for mark, term in said if mark & ACKED)
        return (has_promises or not self.keeps["witnessed promise"]) and (
            has_batches or not self.keeps["witnessed batches"]
        )

    def _restart(self, state, member, others, won):
        lapsed = WELCOME | (MAY_VOTE | WAS_VOTER) * self.keeps["same life"]
        marks = tuple(mark & ~lapsed for mark in member.marks)
        member = member._replace(is_voter=not self.keeps["no vote after a restart"], marks=marks)
        yield member
        if sum(other.is_bad for other in others) + 1 < self.majority:
            journals = [state.elections[at].journal for at in won]
            for journal in {each[:length] for each in journals for length in range(len(each) + 1)}:
                for promise in range(max(journal, default=0), member.promise + 1):
                    yield member._replace(promise=promise, journal=journal, is_bad=True)


def search(start, violation, steps):
    """The number of states, and the shortest way to a wrong one, if any."""
    parents, waiting = {start: None}, deque([start])
    while waiting:
        state = waiting.popleft()
        if wrong := violation(state):
            trace = [wrong]
            while state:
                trace.append(str(state))
                state = parents[state]
            return len(parents), trace[::-1]
        for following in steps(state):
            if following not in parents:
                parents[following] = state
                waiting.append(following)
    return len(parents), None


def _report(member, term):
    marks = (MAY_VOTE | WAS_VOTER * member.is_voter) * (member.promise < term)
    return member._replace(marks=(*member.marks, marks | WELCOME * (not member.is_voter)))


def _mark(member, at, mark):
    return member._replace(marks=(*member.marks[:at], member.marks[at] | mark, *member.marks[at + 1 :]))


if __name__ == "__main__":
    states, trace = Model(*map(int, sys.argv[1:4]), *sys.argv[4:]).search()
    print(f"{states:,} states", *(trace or ["none is wrong"]), sep="\n")
