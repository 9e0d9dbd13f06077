"""How long the simulated members take no write after their leader fails, in simulated milliseconds.

python tests/consensus/failovers.py TRIALS MEMBERS...
"""

import statistics
import sys
from itertools import product

from journal_world import World

LIMIT = 20_000
FAULTS = ("killed", "silent", "deaf", "mute")
"""The others see a killed member's connections close. A deaf one is still heard, and a mute one still hears."""


class Settled(World):
    """Every member votes, under a leader that takes a write every 10 ms."""

    def __init__(self, seed, size):
        super().__init__(seed, size, is_calm=True)
        while not (self.until_a_write() and all(it.member.replica.is_voter for it in self.nodes.values())):
            self.run(100)
        self.serve(100 + self.random.randrange(100))

    def serve(self, duration):
        for _ in range(duration // 10):
            for node in self.leaders():
                self._step(node, node.member, self.commit, node)
            self.run(10)

    def until_a_write(self):
        began, before = self.now, self.seen["writes"]
        while self.seen["writes"] == before and self.now - began < LIMIT:
            self.serve(10)
        return self.now - began

    def cut(self, senders, receivers, length=LIMIT):
        self._cut |= {(a.name, b.name): (self.now + length, False) for a, b in product(senders, receivers)}

    def fail(self, fault, count):
        """The leader, and others up to that count."""
        (leader,) = self.leaders()
        followers = [node for node in self.nodes.values() if node is not leader]
        victims = [leader, *self.random.sample(followers, count - 1)]
        rest = [node for node in followers if node not in victims]
        if fault in ("killed", "silent"):
            for node in victims:
                self.crash(node)
        else:
            self.cut(*((rest, victims) if fault == "deaf" else (victims, rest)))
        if fault == "killed":
            for node in rest:
                self.at(self._delay(), self._step, node, node.member, node.member.replica.lose_leader)


def failover(world, fault, count):
    world.fail(fault, count)
    world.serve(30)  # What was in flight may still be answered.
    return 30 + world.until_a_write()


def report(kind, trials, sizes):
    for size in sizes:
        for count in sorted({1, size // 2}):
            times = {it: [failover(kind(seed, size), it, count) for seed in range(trials)] for it in FAULTS}
            cells = (f"{fault} {statistics.median(it):.0f}/{max(it)}" for fault, it in times.items())
            print(f"{count} of {size}, median/worst:", *cells, sep="  ", flush=True)


if __name__ == "__main__":
    report(Settled, int(sys.argv[1]), map(int, sys.argv[2:]))
