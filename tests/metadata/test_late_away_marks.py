"""A deposed leader may still mark a seat as away. That must not make the others forget that it was given back."""

from journal_world import EMPTY, FOUNDED

from hedgerow.metadata.messages import AWAY, VACANT, Poll, Report, Vote, VoteRequest
from hedgerow.metadata.replica import Replica


class Lockstep:
    """Replicas that tick, and hear each other, only when the test says so. All else that they send is lost."""

    def __init__(self):
        self.disks, self.lives = dict.fromkeys("ABCDE", FOUNDED), 0
        self.restart()

    def restart(self, **disks):
        self.disks |= disks
        self.replicas = {}
        for name, disk in self.disks.items():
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
