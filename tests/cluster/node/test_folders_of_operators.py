"""A cluster's folder that is a copy, another user's, or from an earlier release."""

import os
import shutil
import signal
from contextlib import suppress

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli.cluster import cluster
from hedgerow.cluster import local
from hedgerow.cluster.node.protocol import Supervisors
from hedgerow.cluster.settings import config
from hedgerow.cluster.settings.secrets import write_private
from hedgerow.errors import Unavailable


def test_no_command_on_a_copy_reaches_the_running_original(tmp_path):
    local.up(original := tmp_path / "original", 1, 1)
    try:
        shutil.copytree(original, copy := tmp_path / "copy", ignore=shutil.ignore_patterns("node1*"))
        assert "Is it a copy?" in str(
            CliRunner().invoke(cluster, ["add", str(copy), "--nodes", "1"]).exception
        )
        with pytest.raises(Unavailable, match="node1 has stopped"):
            local.up(copy)
    finally:
        for folder in tmp_path.iterdir():
            local.down(folder)


def test_a_cluster_that_is_renamed_while_it_runs_confirms_nothing_under_its_old_name(tmp_path):
    described, new = local.up(tmp_path / "old", 1, 1), tmp_path / "new"
    rows = {"id": ["clip"], "payload": [os.urandom(100_000)]}
    try:
        main = hedgerow.connect(described["url"], token=described["token"], timeout=120).create_branch("main")
    finally:
        (tmp_path / "old").rename(new)
    try:
        hasty = hedgerow.connect(described["url"], token=described["token"], timeout=3)
        with pytest.raises(Unavailable):
            hedgerow.Branch(hasty, "main").import_rows(rows)
        assert local.up(new)["nodes"][0]["pid"] != described["nodes"][0]["pid"]
        main.import_rows(rows)
    finally:
        local.down(new)


def test_nor_does_one_that_is_moved_to_another_disk(tmp_path):
    described, old, new = local.up(tmp_path / "old", 1, 1), tmp_path / "old", tmp_path / "new"
    [node], address = described["nodes"], {"token": described["token"]}
    try:
        hedgerow.connect(described["url"], **address, timeout=120).create_branch("main")
        os.killpg(node["pid"], signal.SIGSTOP)
        new.mkdir()
        for name in "cluster.toml", "cluster.json":
            shutil.copy(old / name, new)
        shutil.copytree(old / "secrets", new / "secrets")
        for _ in range(100):  # A call that was under way may still make a file.
            shutil.rmtree(old, ignore_errors=True)
        os.killpg(node["pid"], signal.SIGCONT)
        hasty = hedgerow.Branch(hedgerow.connect(described["url"], **address, timeout=3), "main")
        with pytest.raises(Unavailable):
            hasty.import_rows({"id": ["clip"], "payload": [os.urandom(100_000)]})
        local.down(new)
        assert not local._cluster_file(node["name"], node["pid"])
    finally:
        with suppress(ProcessLookupError):
            os.killpg(node["pid"], signal.SIGKILL)


def test_nodes_are_found_again_without_cluster_json(tmp_path):
    [node] = local.up(tmp_path, 1, 1)["nodes"]
    try:
        (tmp_path / "cluster.json").unlink()
        assert local.up(tmp_path)["nodes"] == [node]
        (tmp_path / "cluster.json").unlink()
        local.down(tmp_path)
        assert not local.Local(tmp_path).is_running(node["name"], node["pid"])
    finally:
        local.Local(tmp_path).stop({node["name"]: node["pid"]})


def test_a_command_that_is_too_slow_for_any_prompt_answer_still_reaches_the_nodes(tmp_path, monkeypatch):
    async def slowly(self, node, path, body, reply, timeout_s, call=Supervisors._call):
        return await call(self, node, path, body, reply, 120 if timeout_s > 5 else 0)

    local.up(tmp_path, 1, 1)
    try:
        monkeypatch.setattr(Supervisors, "_call", slowly)
        assert "no node is named" in str(
            CliRunner().invoke(cluster, ["retire", str(tmp_path), "x"]).exception
        )
    finally:
        local.down(tmp_path)


@pytest.mark.skipif(os.geteuid(), reason="only root can give a file away")
def test_root_leaves_a_private_file_to_its_owner(tmp_path):
    os.chown(tmp_path, 1234, 1234)
    write_private(path := tmp_path / "node.pem", b"new")
    assert path.stat().st_uid == 1234
    os.chown(path, 4321, 4321)
    write_private(path, b"newer")
    assert (path.stat().st_uid, path.stat().st_mode & 0o777) == (4321, 0o600)


@pytest.mark.parametrize(
    ("top", "dealt", "are_declared"), [("", 5, False), ("zones = 5", 5, True), ("", 3, True)]
)
def test_the_five_zones_that_early_releases_dealt_were_not_chosen(tmp_path, top, dealt, are_declared):
    nodes = "".join(f'\n[[nodes]]\nhost = "m{at}"\nzone = "zone{at % dealt + 1}"' for at in range(7))
    assert config.parse(top + nodes, tmp_path).zones_are_declared == are_declared
