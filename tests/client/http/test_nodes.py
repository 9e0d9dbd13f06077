"""Which node a client's process turns to, and when it leaves one."""

import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace

import pyarrow as pa
import pytest

from hedgerow.api.outcomes import RefOutcome
from hedgerow.client.http import nodes as module
from hedgerow.client.http.connection import Connection
from hedgerow.client.http.nodes import Nodes
from hedgerow.client.http.remote import Remote
from hedgerow.service import messages, wire


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1000.0)
    monkeypatch.setattr(module, "monotonic", lambda: clock.now)
    return clock


def nodes_at(*ports):
    nodes = Nodes([("127.0.0.1", port) for port in ports], None)
    return nodes, *nodes.all.values()


def idle(nodes, node):
    connection = SimpleNamespace(
        map_news=b"", address=node.address, reusable=True, is_idle=lambda: True, close=list
    )
    nodes.keep(connection)
    return connection


def start_calls(nodes, count, failed=None):
    for _ in range(count):
        nodes.choose(None, False, failed)[1].calls.add(object())
    return [len(node.calls) for node in nodes.all.values()]


def test_the_calls_that_pile_up_in_a_failover_spread_over_the_nodes_that_refused_some(clock):
    nodes, dead, _, *others = nodes_at(1, 2, 3, 4, 5)
    nodes.note_failure(dead, ConnectionError())
    for node in others:
        nodes.note_answer(node, 503)
    clock.now += 0.3
    to_dead, to_lucky, *rest = start_calls(nodes, 400)
    assert to_dead == 0
    assert to_lucky <= 2 * min(rest)


def test_a_node_with_most_of_the_connections_does_not_get_most_of_the_calls(clock):
    nodes, crowded, *_ = nodes_at(1, 2, 3, 4)
    for _ in range(400):
        idle(nodes, crowded)
    most, *rest = start_calls(nodes, 400)
    assert most <= 2 * min(rest) + 8


def test_a_lone_caller_stays_with_its_node_unless_that_is_slow_and_comes_back_later(clock):
    nodes, first, *_ = nodes_at(1, 2, 3)
    connection = idle(nodes, first)
    for seconds in [0.05, 0.1] * 20:
        nodes.note_time(first, int, seconds)
        assert nodes.choose(connection, False, None) == (connection, first)
        nodes.keep(connection)
    for _ in range(4):
        nodes.note_time(first, int, 2)
    assert nodes.choose(connection, False, None)[1] is not first
    clock.now += 10
    assert nodes.choose(connection, False, None) == (connection, first)


def test_a_refused_caller_finds_the_one_node_that_serves(clock):
    nodes, good, *bad = nodes_at(1, 2, 3, 4, 5)
    tried, node = [], bad[0]
    while node is not good:
        assert node not in tried
        tried.append(node)
        nodes.note_answer(node, 503)
        idle(nodes, node)
        node = nodes.choose(None, False, node)[1]


@pytest.mark.parametrize("ports, chosen", [([1, 2, 3], {1, 2}), ([1], {1})])
def test_when_all_nodes_have_failed_lately_the_last_is_not_tried_next(clock, ports, chosen):
    nodes, *each = nodes_at(*ports)
    for node in each:
        clock.now += 0.01
        nodes.note_failure(node, ConnectionError())
    assert {nodes.choose(None, False, None)[1].address[1] for _ in range(200)} == chosen


def test_only_one_node_at_a_time_is_left_in_haste_and_only_if_it_is_silent_to_all(clock):
    nodes, a, b, c = nodes_at(1, 2, 3)
    a.hear()
    assert not a.is_missed()
    clock.now += 0.5
    assert a.is_missed()
    nodes.note_failure(a, TimeoutError())
    assert a.is_missed()
    assert not b.is_missed()
    clock.now += 11
    assert b.is_missed()
    nodes.note_failure(c, ConnectionError())
    assert not b.is_missed()


def test_a_crowded_node_is_not_left_in_haste(clock):
    _, crowded, other, _ = nodes_at(1, 2, 3)
    crowded.hear_of_crowd()
    clock.now += 1
    assert (crowded.is_missed(), other.is_missed()) == (False, True)
    clock.now += 10
    assert crowded.is_missed()


@pytest.mark.parametrize("sign", ["a crowd", "silences"])
def test_in_an_overload_only_a_process_with_calls_to_spread_checks_the_nodes_that_it_left(clock, sign):
    nodes, *each = nodes_at(1, 2, 3, 4)
    nodes._start_check = (checked := []).append
    for node in each[: 1 if sign == "a crowd" else 4]:
        nodes.note_failure(node, TimeoutError())
    if sign == "a crowd":
        each[1].hear_of_crowd()
    clock.now += 2
    nodes.choose(None, False, None)
    assert not checked
    each[1].calls.add(object())
    nodes.choose(None, False, None)
    assert each[0] in checked


def test_the_connection_of_a_passed_check_takes_the_next_call(clock, monkeypatch):
    nodes, node = nodes_at(1)
    connection = idle(Nodes([], None), node)
    connection.post = lambda *_: (200, b"")
    monkeypatch.setattr(module, "Connection", lambda *_: connection)
    nodes.note_failure(node, TimeoutError())
    nodes._check(node)
    assert nodes.choose(None, False, None) == (connection, node)
    assert connection.watch is node


@pytest.mark.parametrize("count, expected", [(1, [3]), (5, [1.5, 3, 4.5, 6, 6])])
def test_patience_grows_with_each_silence_but_that_of_a_node_left_in_haste(clock, count, expected):
    nodes, *each = nodes_at(*range(count))
    for node, seconds in zip(each, expected, strict=True):
        nodes.note_failure(node, TimeoutError())
        assert nodes.silence_seconds == seconds


@pytest.mark.parametrize("count", [5, 9, 13, 15])
def test_no_call_waits_for_more_than_two_nodes_of_a_silent_minority(clock, count, monkeypatch):
    def dial(address, *_):
        asked.append(address)
        if nodes.all[address] in silent:
            raise TimeoutError
        return SimpleNamespace(post=lambda *_: (503, b""), close=list)

    def call(node):
        began = clock.now
        while node in silent:
            until, clock.now = clock.now + nodes.silence_seconds, clock.now + 0.5
            if not node.is_missed():
                clock.now = until
            nodes.note_failure(node, TimeoutError())
            node = nodes.choose(None, False, node)[1]
        return clock.now - began

    nodes, *each = nodes_at(*range(count))
    silent, asked = each[: count // 2], []
    monkeypatch.setattr(module, "Connection", dial)
    monkeypatch.setattr(
        module,
        "threading",
        SimpleNamespace(Thread=lambda target, args, daemon: SimpleNamespace(start=partial(target, *args))),
    )
    for node in each[count // 2 :]:
        node.calls.add(object())  # So the silent ones are the cheapest.
    assert max(call(node) for node in silent if not node.is_down) == 2
    assert asked.count(each[-1].address) == 1


@pytest.mark.parametrize("size", [0, 64 << 20])
def test_a_call_to_a_missed_node_ends_before_its_deadline_and_its_usual_silence(size):
    with socket.create_server(("127.0.0.1", 0)) as server:
        watch = SimpleNamespace(hear=list, is_missed=lambda: True)
        connection = Connection(server.getsockname(), None, 3600, watch)
        with pytest.raises(TimeoutError, match="fell silent"):
            connection.post("/", "token", bytes(size), time.monotonic() + 3600)
        connection.close()


def test_a_call_outlasts_a_short_silence_while_its_node_is_not_missed():
    asked = threading.Semaphore(0)

    def serve():
        with server.accept()[0] as caller:
            caller.recv(1000)
            for _ in range(2):
                asked.acquire()
            caller.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as pool:
        connection = Connection(
            server.getsockname(), None, 3600, SimpleNamespace(hear=list, is_missed=asked.release)
        )
        pool.submit(serve)
        assert connection.post("/", "token", b"", time.monotonic() + 3600)[0] == 200
        connection.close()


def test_a_node_that_is_down_gets_no_call_until_it_is_healthy(clock):
    asked, statuses = Counter(), [503, 200]
    clock.now += time.monotonic()  # A connection compares its deadline with the real clock.

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            asked[self.path] += 1
            self.send_response_only(statuses[0])
            self.send_header("Content-Length", "0")
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            nodes, down, other = nodes_at(server.server_port, 1)
            nodes.note_failure(down, TimeoutError())
            while asked["/health"] < 3:
                assert nodes.choose(None, False, None)[1] is other
                clock.now += 1
                time.sleep(0.001)
            del statuses[0]
            while down.is_down:
                nodes.choose(None, False, None)
                clock.now += 1
                time.sleep(0.001)
        finally:
            server.shutdown()
    assert nodes.choose(None, False, other)[1] is down


def test_tokens_share_what_their_process_knows():
    first, second = (Remote("127.0.0.1:1,127.0.0.1:2", token, None) for token in "ab")
    assert first._nodes is second._nodes


def test_a_branch_s_first_write_goes_the_way_that_made_it_and_later_ones_take_turns():
    def post(port, *_):
        ports.append(port)
        return 200, wire.encode(RefOutcome("branch", "b", "head"), None)

    remote, ports = Remote("127.0.0.1:21,127.0.0.1:22,127.0.0.1:23", "token", None), []
    for node in remote._nodes.all.values():
        idle(remote._nodes, node).post = partial(post, node.address[1])
    remote.send(messages.CreateRef("branch", "b", None, op_id="make"), None, 0)
    for op_id in "abc":
        remote.send(messages.ImportRows("b", op_id=op_id), pa.table({"id": [op_id]}), 0)
    assert ports == [21, 21, 22, 23]


def test_a_busy_node_gets_no_calls_for_a_while_and_keeps_its_connections(clock):
    nodes, busy, *_ = nodes_at(1, 2, 3, 4)
    connection = idle(nodes, busy)
    busy.hear_busy()
    assert nodes.choose(connection, False, None)[1] is not busy
    to_busy, *rest = start_calls(nodes, 300)
    assert to_busy == 0 and rest == [100] * 3
    clock.now += 60
    assert nodes.choose(None, False, None) == (connection, busy)


@pytest.mark.parametrize("others", ["unknown", "down", "refusing", "busy"])
def test_a_busy_node_keeps_a_caller_that_has_no_better_choice(clock, others):
    nodes, busy, *rest = nodes_at(1, *([] if others == "unknown" else [2, 3, 4]))
    connection = idle(nodes, busy)
    busy.hear_busy()
    for node in rest:
        if others == "down":
            nodes.note_failure(node, ConnectionError())
        elif others == "refusing":
            nodes.note_answer(node, 503)
        else:
            node.hear_busy()
    if others == "refusing":
        clock.now += 2
        nodes.note_answer(busy, 200)
    assert nodes.choose(connection, False, None) == (connection, busy)


def test_the_calls_that_a_failover_refuses_do_not_turn_to_the_former_leader(clock):
    nodes, former, *rest = nodes_at(1, 2, 3, 4)
    former.hear_busy()
    for node in rest:
        nodes.note_answer(node, 503)
    clock.now += 0.7
    assert start_calls(nodes, 100, rest[0])[0] == 0
    nodes.note_answer(rest[1], 200)
    clock.now += 5
    assert start_calls(nodes, 100)[0] == 0
