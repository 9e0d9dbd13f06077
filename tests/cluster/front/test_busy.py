"""When a front asks its clients to write through other nodes."""

from types import SimpleNamespace

import pytest

from hedgerow.client.http.connection import Head
from hedgerow.cluster.front.routing_hints import SETTLING_SECONDS, BusyHint


def front(count, leader=0, has_beat=True):
    nodes = [SimpleNamespace(id=str(n), storage=True) for n in range(count)]
    live = SimpleNamespace(me=nodes[0], active=lambda: nodes, derived=lambda make: lambda: make(None))
    refs = SimpleNamespace(leader=nodes[leader], rounds=SimpleNamespace(has_beat=has_beat))
    return BusyHint(live, refs), refs, nodes


def says_busy(hint, now):
    return Head(b"HTTP/1.1 200 OK\r\n%b\r\n" % hint.header(now)).is_busy


@pytest.mark.parametrize(
    "count, leader, has_beat, is_busy",
    [
        (13, 0, True, True),
        (13, 1, True, False),
        (13, 0, False, False),
        (5, 0, True, False),
        (3, 0, True, False),
    ],
)
def test_only_the_leader_of_a_wide_cluster_under_load_is_busy(count, leader, has_beat, is_busy):
    assert says_busy(front(count, leader, has_beat)[0], 0) == is_busy


def test_a_new_leader_keeps_its_writers_until_the_failover_is_over():
    hint, refs, nodes = front(13, leader=1)
    assert not says_busy(hint, 0)
    refs.leader = nodes[0]
    assert not says_busy(hint, SETTLING_SECONDS)
    assert says_busy(hint, 2 * SETTLING_SECONDS + 1)
    refs.leader = None
    assert not says_busy(hint, 2 * SETTLING_SECONDS + 1)
