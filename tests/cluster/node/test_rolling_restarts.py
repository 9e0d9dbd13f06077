"""`/ready`, and `hedgerow cluster restart`."""

import os
import signal
import socket
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import psutil
import pyarrow as pa
import pytest
from click.testing import CliRunner
from test_status import answer, eventually

import hedgerow
from hedgerow.cli import main
from hedgerow.cluster import local, upgrades
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.node import protocol
from hedgerow.cluster.node.status import NodeReport
from hedgerow.cluster.settings import setup


@pytest.fixture
def folder(tmp_path):
    yield tmp_path
    local.down(tmp_path)


def restart(folder, *words):
    """The exit code, the output, and the nodes that have another process since."""
    before = local.Local(folder).pids()
    result = CliRunner().invoke(main, ["cluster", "restart", str(folder), *words], catch_exceptions=False)
    return result.exit_code, result.output, dict(local.Local(folder).pids().items() - before.items()).keys()


def test_all_nodes_restart_beside_writes_and_an_enrichment(folder):
    cluster = local.up(folder, 3, cores=1)
    local.await_whole(folder)
    store, over, computed = hedgerow.connect(cluster["url"], cluster["token"]), threading.Event(), Counter()
    store.create_branch("main").import_rows({"id": [str(it) for it in range(500)]})
    other = store.create_branch("other")

    def compute(batch):
        computed.update(batch["id"].to_pylist())
        over.wait(1)
        return pa.table({"id": batch["id"], "k": [1] * len(batch)})

    def write():
        for number in count():
            if over.wait(0.1):
                return number
            other.import_rows({"id": [str(number)], "payload": [os.urandom(50_000)]})

    with ThreadPoolExecutor(3) as pool:
        enriching = [pool.submit(store.enrich, "main", "p", ["k"], compute, batch_size=5) for _ in range(2)]
        writing = pool.submit(write)
        try:
            eventually(computed.total, bool)
            code, said, restarted = restart(folder)
        finally:
            over.set()
    assert (code, restarted) == (0, {"node1", "node2", "node3"}), said
    assert sum(it.result().committed for it in enriching) == computed.total() == 500
    assert store.snapshot("other").count() == writing.result()


def test_no_node_is_stopped_unless_the_others_count(folder, monkeypatch):
    cluster = local.up(folder, 3, cores=1)
    store, first = hedgerow.connect(cluster["url"], cluster["token"]), cluster["nodes"][0]
    eventually(lambda: answer(cluster, "/ready"), lambda it: it == 200)

    with monkeypatch.context() as patch:
        patch.setattr(protocol, "NODE_PROTOCOL", protocol.NODE_PROTOCOL + 1)
        code, said, restarted = restart(folder)
    assert (code, restarted) == (1, set()) and "Stop all nodes together" in said

    (journal,) = (it for it in psutil.Process(first["pid"]).children() if it.cmdline()[-1] == "journal")
    journal.suspend()
    eventually(lambda: answer(cluster, "/health"), lambda it: it == 200)
    assert answer(cluster, "/ready") == 503
    journal.resume()

    os.killpg(first["pid"], signal.SIGKILL)
    eventually(lambda: psutil.pid_exists(first["pid"]), lambda it: not it)
    with monkeypatch.context() as patch:
        patch.setattr(upgrades, "_SPARE_SECONDS", 0)
        for names in [], ["node2"]:
            code, said, restarted = restart(folder, *names)
            assert (code, restarted) == (4, set()) and "node1 is down" in said

    with socket.create_server(("127.0.0.1", local.Local(folder).cluster.nodes[0].ports["supervisor"])):
        code, said, restarted = restart(folder, "node2", "node1")
    assert (code, restarted) == (4, {"node1"}) and "node1 did not come back" in said

    assert restart(folder, "node2", "node1")[::2] == (0, {"node1", "node2"})
    assert store.status()["spare_failures"] == 1


def test_a_lone_node_restarts_though_nothing_is_spare(folder):
    cluster = local.up(folder, 1, cores=1)
    (store := hedgerow.connect(cluster["url"], cluster["token"])).create_branch("main")
    assert restart(folder, "node9")[::2] == (1, set())
    assert restart(folder)[::2] == (0, {"node1"})
    assert (answer(cluster, "/ready"), store.branches()) == (200, ["main"])
    local.down(folder)
    assert "no node is running" in restart(folder)[1]


def test_separate_machines_are_left_to_their_services(tmp_path):
    setup.create(tmp_path, {}, [{"host": f"127.0.0.{it}"} for it in (1, 2, 3)])
    code, said, _ = restart(tmp_path)
    assert code == 1 and "by its service" in said


@pytest.mark.parametrize(
    ("figures", "said"),
    [
        ({}, None),
        ({"missing_copies": 2, "beyond_repair": 2}, None),
        ({"up": False}, "is down"),
        ({"stopped": ["keeper"]}, "has no answer from its keeper"),
        ({"waiting_for": "its disk"}, "is waiting for its disk"),
        ({"name": "stranger"}, "has not joined yet"),
        ({"refs_serving": False}, "does not vote yet"),
        ({"whole": False}, "is still repairing its objects"),
        ({"missing_copies": 1}, "is still repairing its objects"),
        ({"full": True}, "has a full disk"),
        ({"indexing": True}, "is still indexing"),
    ],
)
def test_a_node_is_ready_once_it_counts_in_every_role(tmp_path, figures, said):
    map = first_map(setup.create(tmp_path, {}, [{"host": host} for host in "abc"]))
    well = {"name": "a", "zone": "zone1", "up": True, "refs_serving": True, "whole": True}
    assert NodeReport(**well | figures).lack(map) == said
