"""`status` counts as failed whatever it does not know to be well."""

import os
import signal

import msgspec
import pytest
from click.testing import CliRunner
from operator_rig import eventually
from test_status import answer
from test_status_of_links import spare_of

import hedgerow
from hedgerow.cli import main
from hedgerow.cli.status import _echo_cluster, _state
from hedgerow.cluster.node.status import NodeReport
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.repair.fetching import is_full
from hedgerow.cluster.settings import config
from hedgerow.format.payloads import PART_BYTES


def test_a_paused_or_silent_process_is_a_failure(site):
    site = site("abc")
    for role in "blobs", "home", "keeper", "front":
        eventually(lambda: site.spare_failures("a") == 1)
        os.kill(paused := site.pid("c", role), signal.SIGSTOP)
        try:
            eventually(lambda role=role: f"{role} stopped" in _state(site.nodes("a")["c"]))
            assert site.spare_failures("a") <= 0
        finally:
            os.kill(paused, signal.SIGCONT)

    site.stop("c")
    (objects := site.folder / "c/objects").rename(site.folder / "c/elsewhere")
    objects.symlink_to(site.folder / "not-mounted/objects")
    site.start("c")
    eventually(
        lambda: site.nodes("a")["c"], lambda node: node["refs_serving"] and "blobs stopped" in _state(node)
    )


def test_a_node_that_knows_of_missing_copies_is_a_failure(tmp_path):
    cluster = config.parse("".join(f'[[nodes]]\nhost = "{name}"\n' for name in "abc"), tmp_path)
    reports = [NodeReport(it.name, it.zone, True, refs_serving=True, whole=True) for it in cluster.nodes]
    assert spare_of(cluster, reports) == 1
    reports[0].missing_copies = 1
    assert spare_of(cluster, reports) == 0


def test_an_object_beyond_repair_fails_no_node_and_allows_no_failure(tmp_path, capsys):
    cluster = config.parse("".join(f'[[nodes]]\nhost = "{name}"\n' for name in "abc"), tmp_path)
    figures = {"refs_serving": True, "whole": True, "missing_copies": 1, "beyond_repair": 1}
    reports = [NodeReport(it.name, it.zone, True, **figures) for it in cluster.nodes]
    assert spare_of(cluster, reports) == 0
    nodes = msgspec.to_builtins(reports)
    assert set(map(_state, nodes)) == {"up"}
    _echo_cluster({"nodes": nodes, "spare_failures": 0, "survives": ""})
    assert "Every copy of 1 or more objects is damaged" in capsys.readouterr().out
    reports[0].missing_copies, reports[1].up = 2, False
    assert _state(msgspec.to_builtins(reports[0])) == "repairing"
    assert spare_of(cluster, reports) == -1


@pytest.mark.parametrize("room, expected", [(1, True), (PART_BYTES - 1, True), (10 * PART_BYTES, False)])
def test_a_disk_with_no_room_for_a_part_is_full(tmp_path, monkeypatch, room, expected):
    disk = Disk(config.parse('data = "data"\n[[nodes]]\nhost = "a"', tmp_path).nodes[0])
    monkeypatch.setattr(disk.objects, "room", lambda: room)
    assert is_full(disk) == expected


def test_a_branch_that_goes_meanwhile_is_left_out(tmp_path, monkeypatch):
    store = hedgerow.connect(path := str(tmp_path / "store"))
    store.create_branch("main").import_rows({"id": ["a"]})
    listed = hedgerow.Store.branches
    monkeypatch.setattr(hedgerow.Store, "branches", lambda it: [*listed(it), "job-1"])
    shown = CliRunner().invoke(main, ["status", "--store", path, "--json"])
    assert (shown.exit_code, "job-1" in shown.stdout, "main" in shown.stdout) == (0, False, True)
    assert CliRunner().invoke(main, ["status", "--store", path, "job-1"]).exit_code == 1


@pytest.mark.parametrize("path", ["/alive", "/health", "/ready", "/metrics"])
def test_a_probe_may_add_a_query(shared_cluster, path):
    assert eventually(lambda: answer(shared_cluster, f"{path}?from=probe"), lambda it: it != 503) == 200


@pytest.mark.parametrize("is_up, said", [(True, "catching up"), (False, "have failed")])
def test_nodes_that_only_catch_up_are_not_said_to_have_failed(capsys, is_up, said):
    reports = [NodeReport(name, name, is_up, refs_serving=True, whole=False) for name in "abc"]
    _echo_cluster({"nodes": msgspec.to_builtins(reports), "spare_failures": -2, "survives": ""})
    assert said in capsys.readouterr().out
