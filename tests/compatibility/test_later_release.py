"""Nodes go to the next release one at a time, and may go back until `cluster finalize`."""

import shutil
import subprocess
import sys

import pytest
from node.operator_rig import eventually

import hedgerow
from faults import later_release
from faults.later_release import GUARD_SEEN, LATER
from hedgerow.api.release import RELEASE, VERSIONS
from hedgerow.api.request import Cost, Request
from hedgerow.cluster import local


class Later(Request[str], frozen=True):
    answer = str
    cost = Cost("heartbeat", 100)


def test_a_node_may_go_back_until_the_cluster_is_finalized(tmp_path):
    def command(environment, verb, *words):
        words = [sys.executable, "-m", "hedgerow", "cluster", verb, folder, *words]
        done = subprocess.run(
            words, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        return done.stdout

    def cycle():
        name = f"job-{len(store.snapshot('main'))}"
        store.create_branch(name, source="main").import_rows({"id": [name]})
        assert store.merge(name, into="main").added == 1
        return any(GUARD_SEEN in log.read_text() for log in folder.glob("*.log"))

    def releases():
        status = store.status()
        return status["version"], [node["release"] for node in status["nodes"]]

    folder, later = tmp_path / "cluster", later_release.build(tmp_path / "later")
    try:
        cluster = local.up(folder, 3, cores=1)
        store = hedgerow.connect(cluster["url"], cluster["token"])
        store.create_branch("main")
        eventually(
            store.status, lambda it: it["spare_failures"] == 1 and it["clients"] == {"admin.token": [RELEASE]}
        )
        assert f"already at version {VERSIONS[-1]}" in command(None, "finalize")
        with pytest.raises(hedgerow.InvalidInput, match=f"not a request of hedgerow {RELEASE}"):
            store.session.call(Later())

        assert command(later, "restart").count("is ready") == 3
        with pytest.raises(hedgerow.InvalidInput, match=f"came with hedgerow {LATER}.*finalize"):
            store.session.call(Later())
        assert not cycle()

        assert "node1 is ready" in command(None, "restart", "node1")
        assert releases() == (VERSIONS[-1], [RELEASE, LATER, LATER])
        assert f"node1 runs {RELEASE}" in command(later, "finalize")
        assert not cycle()

        assert "node1 is ready" in command(later, "restart", "node1")
        shutil.copy(saved := folder / "node1" / "map", tmp_path / "old-map")
        assert f"now at version {LATER}" in command(later, "finalize")
        assert store.session.call(Later()) == "served"
        assert releases() == (LATER, [LATER] * 3)
        eventually(cycle, bool)

        eventually(lambda: LATER.encode() in saved.read_bytes())
        assert f"install {LATER}" in (said := command(None, "restart", "node1")) and "Restarting" not in said
        here = local.Local(folder)
        here.stop({"node1": here.pids()["node1"]})
        for forget in bool, lambda: shutil.copy(tmp_path / "old-map", saved), saved.unlink:
            forget()
            node = [sys.executable, "-m", "hedgerow", "node", here.file, "node1"]
            assert (
                f"install {LATER}" in subprocess.run(node, capture_output=True, text=True, timeout=60).stderr
            )
        assert "node1 is serving" in command(later, "start", "node1")
        cycle()
    finally:
        local.down(folder)
