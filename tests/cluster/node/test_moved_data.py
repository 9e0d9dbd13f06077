"""`mv` to another disk copies a data folder, and then deletes it. What its node stores after that is in no copy."""

import asyncio
import shutil
import subprocess
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
from refs_rig import eventually, with_rig

from hedgerow.api.hosts import NODE_PROTOCOL
from hedgerow.cluster import local
from hedgerow.cluster.node.disk_watch import Anchor, others_keep_all
from hedgerow.cluster.node.folder import FolderLock
from hedgerow.cluster.node.protocol import RESTART, Status
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.node.supervisor import _Supervisor
from hedgerow.cluster.settings import config, setup
from hedgerow.errors import Unavailable
from hedgerow.storage import mounts, syncing
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import object_name


@pytest.fixture
def data(tmp_path):
    (data := tmp_path / "data").mkdir()
    return data


@pytest.fixture
def lock(data):
    with FolderLock(data) as lock:
        yield lock


@pytest.fixture
def anchor(data, lock, tmp_path, monkeypatch):
    """This process is both the supervisor and a worker. The first looks whenever the second waits."""
    setup.create(tmp_path / "etc", {"data": str(data)}, [{"host": "a"}])
    anchor = Anchor(lock.path, tmp_path / "etc/secrets")
    monkeypatch.setattr(syncing, "_anchors", {})
    monkeypatch.setattr(syncing, "time", SimpleNamespace(sleep=lambda _: anchor.judge(True)))
    for name, value in anchor.environment.items():
        monkeypatch.setenv(name, value)
    config.passed_cluster(str(tmp_path / "etc" / setup.CLUSTER_FILE), "a")
    return anchor


def assert_needs_a_restart(data, anchor):
    data.mkdir(exist_ok=True)
    with pytest.raises(OSError, match="Restart the node"):
        syncing.sync_folder(data)
    node = SimpleNamespace(_anchor=anchor, _state=lambda: "active", _disk=None, _founding=None)
    assert "a restart" in _Supervisor._waiting_for(node)


@pytest.mark.parametrize("deletions", [0, 2])
@pytest.mark.parametrize("move", ["cp -a data new", "cp -al data new", "tar cf new data", "mv data new"])
def test_nothing_becomes_durable_in_a_data_folder_that_was_made_again(data, lock, anchor, move, deletions):
    for _ in range(deletions):
        shutil.rmtree(data)
        data.mkdir()
        syncing.sync_folder(data)
        lock._take()
        anchor.judge(True)
    subprocess.run(f"{move} && rm -rf data", shell=True, cwd=data.parent, check=True, timeout=120)
    assert_needs_a_restart(data, anchor)


@pytest.mark.parametrize("is_locked_again", [False, True])
def test_nor_in_one_that_a_move_has_only_emptied(data, lock, anchor, is_locked_again):
    """So it is with a mount point, or if the node makes a file before `mv` has deleted the last."""
    shutil.copytree(data, data.with_name("new"))
    syncing.sync_folder(data)
    lock.path.unlink()
    if is_locked_again:
        lock._take()
    assert_needs_a_restart(data, anchor)


def test_nor_in_one_whose_contents_were_renamed(data, lock, anchor):
    lock.path.rename(data.with_name("lock"))
    syncing.require_anchor(may_be_renamed=True)
    assert_needs_a_restart(data, anchor)


def test_a_folder_that_was_only_listed_and_deleted_is_made_again(data, anchor):
    subprocess.run(
        "ls -lR data && du data && rm -r data", shell=True, cwd=data.parent, check=True, timeout=120
    )
    syncing.sync_folder(data)
    assert anchor.waiting_for is None


def test_not_so_where_another_host_could_have_copied_it(data, monkeypatch, request):
    monkeypatch.setattr(mounts, "_LOCAL_TYPES", set())
    anchor = request.getfixturevalue("anchor")
    shutil.rmtree(data)
    assert_needs_a_restart(data, anchor)


@pytest.mark.usefixtures("anchor")
def test_a_move_keeps_what_was_confirmed_before_its_copy_and_nothing_is_confirmed_after_it(data, tmp_path):
    """Until it deletes, `mv` is as any backup, so the node must confirm what the deletion then takes."""
    objects = FolderObjects(data / "objects")
    before, during, after = (object_name(1, content) for content in (b"1", b"2", b"3"))
    asyncio.run(objects.put(before, b"1"))
    moved = shutil.copytree(data, tmp_path / "other disk")
    asyncio.run(objects.put(during, b"2"))
    shutil.rmtree(data)
    with pytest.raises((OSError, Unavailable), match="Restart the node"):
        asyncio.run(objects.put(after, b"3"))
    assert FolderObjects(moved / "objects").holding([before, during, after]) == {before}


def delete(folder):
    """Its node may make a file in it meanwhile."""
    for _ in range(100):
        with suppress(OSError):
            return shutil.rmtree(folder)
    raise AssertionError(f"{folder} cannot be deleted")


@with_rig("abc")
async def test_a_running_node_whose_folder_is_deleted_catches_up(rig):
    await rig.serve()
    await rig.write(5)
    delete(rig.folder / "a")
    await eventually(lambda: asyncio.sleep(0, any(rig.folder.glob("a/journal/checkpoint-????????"))))
    await rig.serve()
    rig.kill("b")
    await rig.write(5)
    await rig.check(rig.processes)
    delete(rig.folder / "c")  # If both were copied unseen, later writes would be in neither copy.
    await rig.waits("c", "a restart")


@pytest.mark.parametrize(
    "voters, f, deleted, verdict",
    [
        ("a", 0, {}, False),
        ("ab", 1, {"b": False}, False),
        ("b", 0, {"b": False}, False),
        ("abc", 1, {"b": False}, None),
        ("abc", 1, {"b": False, "c": False}, True),
        ("abc", 1, {"b": False, "c": False, "d": True}, False),
        ("bcd", 1, {"b": False, "c": False}, True),
    ],
)
def test_a_folder_is_made_again_only_if_an_unseen_copy_would_cost_nothing(voters, f, deleted, verdict):
    map = SimpleNamespace(voters=voters, layout=SimpleNamespace(f=f, machines="abcd"))
    assert others_keep_all(map, "a", deleted) is verdict


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both folders may have been copied unseen")
def test_a_deleted_folder_is_made_again_though_another_running_node_has_lost_its_own(data, anchor):
    map = SimpleNamespace(voters="abcde", layout=SimpleNamespace(f=2, machines="abcde"))
    shutil.rmtree(data)
    anchor.judge(others_keep_all(map, "a", {"b": False, "c": False, "d": False, "e": True}))
    assert anchor.waiting_for is None


@pytest.mark.parametrize("is_seen", [False, True])
@with_rig("a")
async def test_a_member_confirms_nothing_once_a_move_has_taken_the_lock_though_its_journal_is_in_place(
    rig, is_seen
):
    await rig.serve()
    lock = rig.folder / "a/lock"
    if is_seen:
        lock.read_bytes()
    lock.unlink()
    with pytest.raises(Unavailable):
        await asyncio.wait_for(rig.refs.commit({}, {"key": b"value"}), 120)
    await rig.waits("a", "a restart")


@pytest.mark.parametrize("wait", [None, RESTART])
def test_a_node_that_needs_a_restart_does_not_serve_though_all_its_processes_answer(
    tmp_path, monkeypatch, wait
):
    cluster = setup.create(tmp_path, {"data": "data"}, [{"host": "a"}])
    status, supervisors = Status("a", 1, True, {}, NODE_PROTOCOL, wait, is_voter=True), AsyncMock()
    supervisors.status.return_value, supervisors.statuses.return_value = status, [status]
    supervisors.usage.return_value, supervisors.__aenter__.return_value = MagicMock(), supervisors
    for name in "_member", "_copies", "_position", "_queues":
        monkeypatch.setattr(Survey, name, AsyncMock(return_value=MagicMock(hung=False)))
    report = asyncio.run(Survey(cluster, MagicMock(), supervisors)._report(cluster.nodes[0]))
    assert ({"blobs", "refs"} <= set(report.stopped)) == bool(wait)

    monkeypatch.setattr(local, "Supervisors", lambda _: supervisors)
    monkeypatch.setattr(local.Local, "is_running", lambda *_: True)
    monkeypatch.setattr(local.Local, "_is_healthy", AsyncMock(return_value=True))
    assert asyncio.run(local.Local(tmp_path)._await_serving(cluster.nodes, -1)) == wait
