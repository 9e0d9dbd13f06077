"""`hedgerow cluster add`, `retire` and `replace`, on whole nodes."""

import asyncio
import json
import os
import signal
import subprocess
import sys

import changing_rig
import pytest
from changing_rig import Load
from operator_rig import eventually

from faults import network
from hedgerow.cluster import local
from hedgerow.cluster.node.operator import connected, recover
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.settings import config


def listed(site):
    return {
        node["name"]: node["pid"] for node in json.loads((site.folder / "cluster.json").read_text())["nodes"]
    }


def refusal(site, file, name):
    (path := site.folder / "earlier.toml").write_text(file)
    command = [sys.executable, "-m", "hedgerow", "node", path, name]
    return subprocess.run(command, capture_output=True, text=True, timeout=60).stderr


def test_three_grow_to_five_lose_two_and_retire_the_last_founder(site):
    load = Load(site := site("abc"))
    founders, first_file = listed(site), site.file.read_text()
    with load.running():
        with subprocess.Popen(site.command("add", "--nodes", 2), stdout=subprocess.PIPE) as interrupted:
            assert b"node1" in interrupted.stdout.readline()
            interrupted.kill()
        assert "any 2 of its 5" in site.run("add", "--nodes", 2)
        assert (
            list(listed(site)) == ["a", "b", "c", "node1", "node2"]
            and founders.items() < listed(site).items()
        )
        eventually(site.spare_failures, lambda spare: spare == 2)

        assert "is running" in site.run("replace", "a", status=1)
        site.lose("a")
        site.stop("b", signal.SIGKILL)
        load.check()
        for name in "ab":
            site.run("replace", name)
        eventually(site.spare_failures, lambda spare: spare == 2)
        assert site.nodes("c")["c"]["restarts"] == {}

        assert "1 failure, and not 2" in site.run("retire", "c", "node1", status=1)
        for _ in range(2):
            assert "any 1 of its 3" in site.run("retire", "c", "node1", "--yes")
        assert sorted(listed(site)) == ["a", "b", "node2"]
    assert "has been retired" in refusal(site, first_file, "c")

    local.down(site.folder)
    local.up(site.folder)
    eventually(site.spare_failures, lambda spare: spare == 1)
    site.lose("b")
    load.check()
    assert site.connect().check().findings == []
    next(site.folder.glob("b.replaced-*")).rename(site.folder / "b")
    assert "has been retired" in refusal(site, first_file, "b")
    assert "another cluster's, machine's" in site.refusal("b")


def test_separate_machines_change_and_are_then_cut_off(tmp_path):
    if not network.available():
        pytest.skip("this user cannot make network namespaces")
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, changing_rig.__file__, tmp_path]
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_the_only_zone_hands_over_its_copies_its_journal_and_its_clients(site):
    load = Load(site := site("ab", zones=1))
    site.stop("b")
    assert "only copies" in site.run("retire", "b", status=1)
    site.start("b")
    assert "0 would be left" in site.run("retire", "a", "b", "--yes", status=1)
    with load.running():
        site.run("add", "--nodes", 1)
        site.run("retire", "a", "b")
    load.write()
    load.check()


def test_one_grows_to_three_and_leaves_while_no_command_waits(site):
    load = Load(site := site("a"))
    with load.running():
        assert "any 1 of its 3" in site.run("add", "--nodes", 2)
    site.lose("a")
    load.check()
    site.run("retire", "a", "--yes", "--no-wait")
    eventually(lambda: list(listed(site)), lambda names: names == ["node1", "node2"])
    assert [node.name for node in config.load(site.file).nodes] == ["node1", "node2"]
    load.check(["node1"])


def test_an_interrupted_replace_does_not_stand_in_for_the_next_one(site):
    site = site("abc")
    site.lose("a")
    with subprocess.Popen(site.command("replace", "a"), stdout=subprocess.PIPE) as interrupted:
        interrupted.stdout.readline()
        interrupted.kill()
    first = config.load(site.file).node("a")
    eventually(lambda: local.current_map(site.folder).machine("a").state == "retired")
    site.stop("a", signal.SIGKILL)
    site.run("replace", "a")
    assert config.load(site.file).node("a").id not in ("a", first.id)


def test_a_node_that_is_slow_to_answer_is_not_taken_for_dead(site):
    site = site("a")

    async def ask():
        async with connected(cluster := config.load(site.file)) as (peers, _, supervisors):
            os.kill(pid := site.pid("a"), signal.SIGSTOP)
            asyncio.get_running_loop().call_later(2.5, os.kill, pid, signal.SIGCONT)
            return await Survey(cluster, peers, supervisors).is_up(cluster.node("a"))

    assert asyncio.run(ask())


def test_up_does_without_a_node_that_proves_to_be_retired(site):
    site = site("ab", zones=1)
    paths = [site.file, site.folder / "a/map", site.folder / "b/map"]
    eventually(lambda: all(path.exists() for path in paths))
    before = {path: path.read_bytes() for path in paths}
    site.run("retire", "b")
    local.down(site.folder)
    for path, content in before.items():
        path.write_bytes(content)
    assert [node["name"] for node in local.up(site.folder)["nodes"]] == ["a"]


def test_rows_are_written_and_found_while_a_zone_changes_hands_and_another_is_down(site):
    load = Load(site := site("abc", zones=3))
    site.stop("b")
    with load.running():
        site.run("add", "--nodes", 1, "--zone", "zone1", "--no-wait")
        eventually(lambda: site.nodes("a")["node1"]["membership"] == "active")
        site.run("retire", "a", "--no-wait")
        for name in "node1", "c", "node1", "c":
            load.check([name])
        site.start("b")
        site.run("retire", "a")
    load.check("b")


def test_replace_a_machine_that_did_not_come_back_from_a_power_cut(site):
    load = Load(site := site("abc"))
    for pid in [site.pid(name) for name in "abc"]:
        os.killpg(pid, signal.SIGSTOP)
    site.stop("bc", signal.SIGKILL)
    site.lose("a")
    for name in "bc":
        site.start(name)
    asyncio.run(recover(config.load(site.file), ["a"]))
    site.run("replace", "a")
    eventually(site.spare_failures, lambda spare: spare == 1)
    site.lose("b")
    load.check()


def test_a_dead_machine_is_made_good_by_itself(site):
    load = Load(site := site("abcd", zones=3, dead_after_minutes=0.1))
    site.lose("a")
    eventually(lambda: site.nodes("b")["a"]["membership"] == "dead")
    eventually(site.spare_failures, lambda spare: spare == 1)
    site.lose("b")
    load.check()
