"""A late mark or report may still say that a seat is away. That must not hide that it was given back."""

import dataclasses

import msgspec
from journal_world import EMPTY, FOUNDED
from test_journal_simulation import plant

from hedgerow.cluster.journal.consensus import election
from hedgerow.cluster.journal.consensus.messages import AWAY, VACANT, Poll, Report, Vote, VoteRequest
from hedgerow.cluster.journal.consensus.replica import Replica


class Lockstep:
    """Replicas that tick, and hear each other, only when the test says so. All else that they send is lost."""

    def __init__(self):
        self.disks, self.lives, self.replicas = dict.fromkeys("ABCDE", FOUNDED), 0, {}
        self.restart()

    def restart(self, **disks):
        self.restart_only(**self.disks | disks)

    def restart_only(self, **disks):
        self.disks |= disks
        for name, disk in disks.items():
            saved, self.lives = disk.load(), self.lives + 1
            self.replicas[name] = Replica(name, "ABCDE", self.lives, saved.standing, saved.chain)

    def talk(self, name, others, kinds=object):
        """One member and each of the others exchange messages of these kinds, until none has more to say."""
        is_quiet = False
        while not is_quiet:
            is_quiet = True
            for sender, replica in self.replicas.items():
                letters, write = replica.flush()
                if write:
                    self.disks[sender] = self.disks[sender].after(write)
                    letters += write.letters
                for receiver, message in letters:
                    is_linked = {sender, receiver} in [{name, other} for other in others]
                    if receiver == sender or (is_linked and isinstance(message, kinds)):
                        self.replicas[receiver].receive(sender, message)
                        is_quiet = False

    def drive(self, name, others, until, kinds=object):
        """Returns whether that came about."""
        for _ in range(100):
            self.replicas[name].tick()
            self.talk(name, others, kinds)
            if until(self.replicas[name]):
                return True
        return False

    def lose_leader(self, names):
        for name in names:
            self.replicas[name]._stand_down()


def leads(replica):
    return replica.leadership and replica.leadership.is_established


def asks_for_votes(replica):
    return replica.election and replica.election.term


def test_a_write_is_kept_though_a_deposed_leader_marked_one_of_its_holders_as_away():
    step, polls = Lockstep(), Poll | Report
    assert step.drive("A", "BCDE", leads)
    step.replicas["A"].leadership.give_up("D")
    assert step.drive("A", "BCE", lambda it: leads(it) and it.known_seat("D").life == VACANT)

    # Two rivals try the next term in vain, and one of them has heard D. The leader hears only the other.
    step.lose_leader("BCE")
    assert step.drive("C", "BE", lambda it: it.election and it.election.could_win(), polls)
    assert step.drive("B", "CDE", asks_for_votes, polls)
    assert step.drive("C", "", asks_for_votes)
    step.lose_leader("BCE")
    assert step.drive("A", "CE", asks_for_votes, polls)
    assert step.replicas["A"].known_seat("D").life == AWAY

    # B wins, and commits a write with C and D. Then it hears A, and E promises another term.
    step.lose_leader("ABCDE")
    assert step.drive("B", "CDE", lambda it: it.leadership, Poll | Report | VoteRequest | Vote)
    write = step.replicas["B"].propose(99, b"acknowledged")
    assert step.drive("B", "CD", lambda it: it.chain.committed == write)
    step.lose_leader("ABE")
    assert step.drive("B", "AE", lambda it: it.leadership, Poll | Report | VoteRequest | Vote)

    step.restart(B=EMPTY, C=EMPTY)
    assert not step.drive("A", "BCDE", leads) or write in step.replicas["A"].chain
    assert step.drive("D", "ABCE", leads) and write in step.replicas["D"].chain


def asks_after_hearing(**late):
    def until(replica):
        for name, report in late.items():
            replica.receive(name, report)
        return asks_for_votes(replica)

    return until


def send_away(step):
    """Returns the disks from while D is away."""
    assert step.drive("B", "ACDE", leads)
    step.replicas["B"].leadership.give_up("D")
    assert step.drive("B", "ACE", lambda it: leads(it) and it.known_seat("D").life == AWAY)
    step.lose_leader("ABCDE")
    return dict(step.disks)


def check_a_cold_start_with_a_late_report(step, report, old, heard, monkeypatch):
    """A recovers in the term of its report. Then B and C are harmed, and only D has the last write."""
    assert step.drive("B", "ACD", lambda it: leads(it) and step.replicas["A"].is_voter)
    assert step.replicas["A"].standing.promise == report.promise
    disk = step.disks["B"]
    damaged = dataclasses.replace(disk, standing=msgspec.structs.replace(disk.standing, is_sound=False))
    write = step.replicas["B"].propose(99, b"acknowledged")
    assert step.drive("B", "CD", lambda it: it.chain.committed == write)

    step.restart_only(B=damaged, C=old["C"])
    # B's damaged journal still knows of D's seat, which is the first guard. A's refusal is the second.
    assert not step.drive("B", heard, asks_after_hearing(A=report), Poll | Report)
    plant(
        monkeypatch,
        election,
        "marks = self.reports[self._me].seats",
        "marks = self.reports[max(sound)].seats",
    )
    assert step.drive("B", heard, asks_after_hearing(A=report), Poll | Report)
    assert not step.drive("B", "ACE", leads) or write in step.replicas["B"].chain
    step.lose_leader("ABCDE")
    assert step.drive("D", "ABCE", leads) and write in step.replicas["D"].chain


def test_a_write_is_kept_though_a_member_reported_the_seats_of_a_rival(monkeypatch):
    monkeypatch.setattr(Replica, "learn_floor", lambda *_: None)  # Or A would know better than to stand.
    step, polls = Lockstep(), Poll | Report
    old = send_away(step)
    early = {name: step.replicas[name]._report("A") for name in "BC"}
    assert step.drive("E", "BC", asks_for_votes, polls)
    step.lose_leader("ABCDE")
    assert step.drive("B", "ACD", leads)

    step.restart_only(A=old["A"])
    step.lose_leader("BCD")
    assert step.drive("B", "ACD", asks_for_votes, polls)
    assert step.drive("A", "E", asks_after_hearing(**early), polls)
    step.lose_leader("A")
    report = step.replicas["A"]._report("B")
    assert step.drive("B", "CD", leads)
    check_a_cold_start_with_a_late_report(step, report, old, "CE", monkeypatch)


def test_a_write_is_kept_though_a_member_reported_just_before_it_was_sound(monkeypatch):
    step = Lockstep()
    old = send_away(step)
    assert step.drive("B", "ACD", leads)

    step.restart_only(A=EMPTY)
    step.lose_leader("BCD")
    assert step.drive("B", "ACD", lambda it: it.leadership, Poll | Report | VoteRequest | Vote)
    check_a_cold_start_with_a_late_report(step, step.replicas["A"]._report("B"), old, "CDE", monkeypatch)
