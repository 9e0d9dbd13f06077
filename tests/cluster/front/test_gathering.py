"""A node's fronts in simulated time, with a kernel that deals out connections at random."""

import random
from collections import Counter
from time import monotonic, process_time

import pytest

from hedgerow.cluster.front.balancing import OVERLOADED_CORES, Clocks, Gathering, held_up_seconds
from hedgerow.cluster.node.shared_memory import Loads, front_environments

TICK = 0.25


class Connection:
    is_gathered = is_large = False

    def __init__(self, front):
        self.front = front


class Node:
    def __init__(self, clients):
        self.random = random.Random(0)
        self.fronts = [Gathering(Loads(*each.values())) for each in front_environments(8)]
        self.now, self.cpu = monotonic(), [process_time()] * 8
        self.paused, self.dials, self.fixed_cores = set(), 0, 0
        self.clients = [self.dial() for _ in range(clients)]

    def dial(self):
        self.dials += 1
        return Connection(self.random.choice([row for row in range(8) if row not in self.paused]))

    def run(self, seconds, cores, is_write=True, answer_bytes=100):
        """Offer that much work, in requests of 2 ms. Returns each front's share of a core."""
        self.dials, before = 0, list(self.cpu)
        for _ in range(int(seconds / TICK)):
            for _ in range(int(cores * TICK / 0.002)):
                connection = self.clients[client := self.random.randrange(len(self.clients))]
                self.cpu[connection.front] += 0.002
                if connection.front in self.paused or not self.fronts[connection.front].keeps(
                    connection, is_write, 100, answer_bytes
                ):
                    self.clients[client] = self.dial()
            for row in self.serving():
                self.cpu[row] += self.fixed_cores * TICK
            self.now += TICK
            for row in set(range(8)) - self.paused:
                self.fronts[row].tick(self.now, self.cpu[row])
        return [(after - earlier) / seconds for earlier, after in zip(before, self.cpu, strict=True)]

    def serving(self):
        return Counter(connection.front for connection in self.clients)


@pytest.mark.parametrize("cores, most", [(0.3, 1), (0.9, 2), (2, 5), (5, 8)])
def test_writers_settle_on_the_fronts_that_their_load_needs(cores, most):
    node = Node(60)
    node.run(20, cores)
    assert max(node.run(20, cores)) <= OVERLOADED_CORES
    assert len(node.serving()) <= most
    assert node.dials <= cores * 20 / 0.002 / 100


def test_writers_gather_where_they_fit_only_because_they_share_a_fronts_fixed_cost():
    node = Node(60)
    node.fixed_cores = 0.25
    node.run(20, 0.55)
    assert max(node.run(100, 0.55)) <= OVERLOADED_CORES
    assert node.dials == 0 and len(node.serving()) == 1


def test_a_burst_spreads_within_seconds_and_gathers_again():
    node = Node(200)
    node.run(200, 0.2)
    assert len(node.serving()) == 1
    node.run(5, 3)
    assert max(node.run(5, 3)) <= OVERLOADED_CORES
    node.run(200, 0.2)
    assert len(node.serving()) == 1


def test_writers_that_turn_to_reading_get_the_other_cores():
    node = Node(40)
    node.run(20, 0.3)
    node.run(10, 4, is_write=False, answer_bytes=4 << 20)
    assert len(node.serving()) >= 7


@pytest.mark.parametrize("cores", [0.3, 4])
def test_readers_and_movers_of_much_data_are_never_moved(cores):
    for kind in {"is_write": False}, {"answer_bytes": 4 << 20}:
        node = Node(5)
        node.run(20, cores, **kind)
        assert node.dials == 0


def test_a_lone_client_is_never_moved():
    node = Node(1)
    node.run(20, 0.95)
    assert node.dials == 0


def test_nobody_is_sent_on_for_the_sake_of_a_paused_front():
    node = Node(60)
    node.run(20, 0.3)
    node.paused = set(node.serving())
    node.run(20, 0.3)
    node.run(10, 0.3)
    assert node.dials == 0 and len(node.serving()) == 1


@pytest.mark.parametrize("cores", [0.9, 1.4, 2.2])
def test_stalls_elsewhere_move_few(cores):
    node = Node(60)
    node.run(40, cores)
    dials = 0
    for seconds, share in [(1, 0.2), (4, 1)] * 6:
        node.run(seconds, share * cores)
        dials += node.dials
    assert dials <= 6 * 30


@pytest.mark.parametrize(
    "clocks, seconds",
    [
        (Clocks(own=0.7, queued=0.3, idle=3, working=5, stolen=0), 0.3),
        (Clocks(own=0.75, queued=0, idle=4, working=3, stolen=1), 0.25),
        (Clocks(own=0.5, queued=0.5, idle=0, working=8, stolen=0), 0),
        (Clocks(own=0, queued=0, idle=0, working=0, stolen=0), 0),
    ],
    ids=["queued", "stolen", "no idle core", "no time"],
)
def test_a_wait_for_a_core_fills_a_front_only_if_others_are_idle(clocks, seconds):
    assert held_up_seconds(Clocks(0, 0, 0, 0, 0), clocks) == pytest.approx(seconds)


def test_a_spare_front_names_the_inbox_of_one_that_is_needed_and_alive():
    node = Node(60)
    for row, front in enumerate(node.fronts):
        front.inbox = b"%05d" % row
    assert {front.better_inbox(node.now) for front in node.fronts} == {None}
    node.run(40, 0.3)
    (needed,) = node.serving()
    named = [front.better_inbox(node.now) for front in node.fronts]
    assert named == [None if row == needed else b"%05d" % needed for row in range(8)]
    assert {front.better_inbox(node.now + 2) for front in node.fronts} == {None}
