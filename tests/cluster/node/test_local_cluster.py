"""`hedgerow cluster up`, `start` and `down`, with whole nodes."""

import asyncio
import json
import os
import shutil
import signal
import stat
import subprocess
import sys
from pathlib import Path

import pytest
from refs_rig import eventually, group_members

import hedgerow
from hedgerow.cluster import local


@pytest.fixture
def folder(tmp_path):
    yield tmp_path
    local.down(tmp_path)
    shutil.rmtree(tmp_path)


def run(*arguments):
    command = [sys.executable, "-m", "hedgerow", "cluster", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def described(folder):
    return json.loads((folder / "cluster.json").read_text())


def branches(cluster, node):
    return hedgerow.connect(node["url"], cluster["token"]).branches()


def test_nodes_restart_whatever_their_folders_hold(folder):
    assert "any 1 of its 3" in run("up", folder, "--nodes", 3, "--cores", 1)
    assert stat.S_IMODE((folder / "cluster.json").stat().st_mode) == 0o600
    cluster = described(folder)
    hedgerow.connect(cluster["url"], cluster["token"]).create_branch("main")
    assert local.up(folder) == cluster
    with pytest.raises(hedgerow.InvalidInput, match="3 nodes"):
        local.up(folder, 5)

    node = cluster["nodes"][1]
    os.killpg(node["pid"], signal.SIGKILL)
    shutil.rmtree(node["data"])
    assert run("start", folder, node["name"]) == "node2 is serving.\n"
    assert branches(cluster, node) == ["main"]

    groups = [node["pid"] for node in described(folder)["nodes"]]
    assert [len(group_members(group)) for group in groups] == [8, 8, 8]
    run("down", folder)
    assert not any(map(group_members, groups))
    assert "node2, node3" in run("start", folder, "node1")
    assert local.up(folder, 3)["url"] == cluster["url"]
    assert [branches(cluster, node) for node in cluster["nodes"]] == [["main"]] * 3
    assert cluster["token"] not in (folder / "node1.log").read_text()


def test_up_returns_once_the_nodes_are_whole_or_names_those_that_are_not(folder, monkeypatch):
    assert "repairing" not in run("up", folder, "--nodes", 3, "--cores", 1)
    cluster = described(folder)
    nodes = hedgerow.connect(cluster["url"], cluster["token"]).status()["nodes"]
    assert [node["whole"] for node in nodes] == [True] * 3

    monkeypatch.setattr(local, "_WHOLE_S", 0.2)
    os.killpg(cluster["nodes"][1]["pid"], signal.SIGSTOP)
    assert local.await_whole(folder) == ["node2"]


def test_workers_are_restarted_and_die_with_the_supervisor(folder):
    cluster = local.up(folder, 1, cores=1)
    [node] = cluster["nodes"]
    hedgerow.connect(cluster["url"], cluster["token"]).create_branch("main")
    for pid in group_members(node["pid"]):
        if b"hedgerow.cluster.worker" in Path(f"/proc/{pid}/cmdline").read_bytes():
            os.kill(pid, signal.SIGKILL)
    assert branches(cluster, node) == ["main"]
    os.kill(node["pid"], signal.SIGKILL)
    asyncio.run(eventually(lambda: asyncio.sleep(0, not group_members(node["pid"]))))


def test_a_supervisor_loads_neither_numpy_nor_arrow():
    script = "import sys, hedgerow.cli.cluster; print({'numpy', 'pyarrow'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "set()\n"
