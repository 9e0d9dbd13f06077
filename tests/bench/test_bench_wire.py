"""What a cycle costs on the wire. Counts repeat where times do not, so a test can hold them."""

import os
import socket
from functools import partial

import msgspec

import hedgerow
from hedgerow.bench.run import run
from hedgerow.bench.settings import Settings
from hedgerow.cluster import local
from hedgerow.util.tcp import TcpMeter

# The name seeds the jobs. At a set rate, each cycle bears the same share of the heartbeats,
# and at this one, few messages share a send.
LOAD = Settings(
    run="wire", base="b", rows=100_000, rate=8, seconds=6, open_branches=4, twist_share=0, processes=1
)
MOST = {"packets": 188, "bytes": 1_300_000, "sends": 85, "round_trips": 27}
"""At most a tenth above what was measured, and one more move of packs. Lower these along with the counts."""


def test_a_cycle_on_three_nodes_stays_within_its_counts(tmp_path):
    cluster = local.up(tmp_path, 3, 2)
    try:
        report = run(partial(hedgerow.connect, cluster["url"], cluster["token"]), LOAD)
    finally:
        local.down(tmp_path)
    costs = report.figures.costs
    wire = msgspec.structs.asdict(costs.server.wire)
    assert (report.problems, costs.server.nodes) == ([], 3)
    assert {name: count for name, count in wire.items() if not 0 < count <= MOST[name]} == {}, wire
    assert wire["bytes"] > 2 * costs.sent_bytes > costs.arrow_bytes / 2
    assert {"leader", "journal", "front"} <= costs.server.cpu_ms_by_role.keys()


def test_the_meter_counts_its_own_processes_and_keeps_what_a_closed_connection_sent():
    meter = TcpMeter()
    with socket.create_server(("127.0.0.1", 0)) as server:
        with socket.create_connection(server.getsockname()) as one, server.accept()[0] as other:
            before = meter.read([os.getpid()])
            for _ in range(10):
                one.sendall(bytes(10_000))
                other.recv(10_000, socket.MSG_WAITALL)
                other.sendall(b"!")
                one.recv(1)
            after = meter.read([os.getpid()])
            assert TcpMeter().read([]) == (0, 0)
        assert 100_000 <= after.bytes - before.bytes < 150_000
        assert after.packets - before.packets >= 20
    assert meter.read([os.getpid()]) >= after
