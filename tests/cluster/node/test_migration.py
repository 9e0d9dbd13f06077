"""A stopped cluster of 0.3.0 starts under this release with every acknowledged write, or says why it waits."""

import asyncio

import pytest
from aiohttp import web
from old_rig import check_migrated, diverge, skip_entries, spoil, unpack
from refs_rig import eventually, with_rig

import hedgerow
from hedgerow.cluster import local
from hedgerow.cluster.node import operator
from hedgerow.cluster.node.folder import Folder
from hedgerow.cluster.node.migration import etcd_files
from hedgerow.errors import Unavailable

STEPS = [
    "folder.Folder.take",
    "node.migration.wal.commit",
    "node.migration.damage.contradicts_itself",
    "node.migration.choice._has_every_write",
    "node.founding.files.Files.begin_checkpoint",
    "node.founding.files.found",
    "node.migration.discard_old_etcd",
]
CRASH = """
import functools, os, signal, hedgerow.cluster.node.supervisor
*path, name = "{step}".split(".")
owner = functools.reduce(getattr, path, hedgerow.cluster)
original = getattr(owner, name)
setattr(owner, name, lambda *args: (original(*args), os.killpg(0, signal.SIGKILL)))
"""


@with_rig("abc")
async def test_a_whole_store_comes_up_with_the_only_disk_that_has_its_last_writes(rig):
    expected = unpack(rig, "store")
    spoil(rig, "b", "old")
    rig.callback(local.down, rig.folder)

    def use():
        cluster = local.up(rig.folder)
        store = hedgerow.connect(cluster["url"], cluster["token"])
        assert local.await_whole(rig.folder) == []
        assert {pin: store.snapshot(pin).digest() for pin in store.pins()} == expected["digests"]
        assert {op_id: store.result(op_id).id for op_id in expected["commits"]} == expected["commits"]
        assert (
            store.create_branch("work", "main").import_rows({"id": ["g", "h"], "payload": [b"g", b"h"]}).added
            == 1
        )
        store.merge("work", into="main")
        store.gc()
        local.down(rig.folder)
        local.up(rig.folder)
        assert store.snapshot("main").count() == 8
        assert {pin: store.snapshot(pin).digest() for pin in store.pins()} == expected["digests"]

    await asyncio.to_thread(use)


@with_rig("abc")
async def test_without_etcd_a_node_refuses_before_it_marks_its_folder(rig):
    unpack(rig, "store")
    before = sorted((rig.folder / "a").iterdir())
    rig.start("a", "import shutil; shutil.which = lambda *_, **__: None")
    assert rig.processes.pop("a").wait()
    assert "The upgrade from 0.3.0 needs etcd" in rig.messages("a")[-1]
    assert sorted((rig.folder / "a").iterdir()) == before


@with_rig("a")
async def test_a_lone_node(rig):
    await check_migrated(rig, unpack(rig, "lone"))


@pytest.mark.parametrize("disk", ["empty", "log", "pages", "value", "revision"])
@with_rig("abc")
async def test_one_bad_disk_of_three(rig, disk):
    expected = unpack(rig, "level")
    spoil(rig, "a", disk)
    await check_migrated(rig, expected)


@with_rig("abcde")
async def test_two_bad_disks_of_five_and_one_other_with_the_last_writes(rig):
    expected = unpack(rig, "five")
    spoil(rig, "a", "old")
    spoil(rig, "b", "empty")
    await check_migrated(rig, expected)


@with_rig("abc")
async def test_the_longer_log_of_a_deposed_leader_is_not_the_best(rig):
    expected = unpack(rig, "forked")
    logs = {name: etcd_files.read_log(rig.folder / name / "etcd") for name in rig.names}
    assert max(logs, key=lambda name: logs[name].position[1]) == expected["deposed"]
    spoil(rig, rig.names.replace(expected["deposed"], "")[0], "empty")
    await check_migrated(rig, expected)


@with_rig("abc")
async def test_a_voter_loses_its_disk_while_another_node_was_rejoining(rig):
    expected = unpack(rig, "rejoining")
    spoil(rig, "a", "empty")
    await check_migrated(rig, expected)


@with_rig("abc")
async def test_a_member_that_went_its_own_way_is_outvoted(rig):
    expected = unpack(rig, "level")
    diverge(rig, "a", "k/00000007", b"value-diverged")
    await check_migrated(rig, expected)


@with_rig("abcde")
async def test_a_database_that_has_lost_its_place_in_the_best_log_is_outvoted(rig):
    expected = unpack(rig, "five")
    skip_entries(rig, "a")
    await check_migrated(rig, expected)


@with_rig("abc")
async def test_a_tie_waits_for_the_third_disk(rig):
    expected = unpack(rig, "level")
    diverge(rig, "a", "k/00000007", b"value-diverged")
    rig.save_disk("c")
    rig.wipe("c")
    rig.start("abc")
    for name in "abc":
        await rig.waits(name, "those on a and b differ")
    rig.kill("c")
    rig.restore_disk("c")
    await check_migrated(rig, expected)


@pytest.mark.parametrize("disk", ["empty", "value"])
@with_rig("abc")
async def test_the_loss_of_both_disks_with_the_last_writes_is_noticed(rig, disk):
    unpack(rig, "rejoining")
    for name in "ab":
        spoil(rig, name, disk)
    rig.secrets.founding_permit_path.touch()
    rig.start("abc")
    for name in "abc":
        await rig.waits(name, "2 nodes with an intact and current copy of 0.3.0's refs")
    assert not list(rig.folder.glob("*/journal"))


@with_rig("abc")
async def test_an_operator_can_salvage_the_last_copy(rig):
    expected = unpack(rig, "level")
    rig.wipe("ab")
    rig.start("abc")
    for name in "abc":
        await rig.waits(name, "a: it is empty; b: it is empty; c: intact")
    with pytest.raises(Unavailable, match="waiting for 2 nodes"):
        await operator.recover(rig.cluster, [])
    await operator.recover(rig.cluster, [], salvage=True)
    await check_migrated(rig, expected)


@with_rig("abc")
async def test_an_operator_can_go_on_without_a_node_which_returns_later(rig):
    expected = unpack(rig, "level")
    rig.start("bc")
    for name in "bc":
        await rig.waits(name, "a: with no quorum")
    await operator.recover(rig.cluster, ["a"])
    await check_migrated(rig, expected, "bc")
    await check_migrated(rig, expected)
    assert not any("moved" in line for line in rig.messages("a"))


@pytest.mark.parametrize("others", ["go on", "crash too"])
@with_rig("abc")
async def test_a_crash_after_each_step_loses_nothing(rig, others):
    expected = unpack(rig, "rejoining")
    spoil(rig, "b", "empty")
    for step in STEPS:
        rig.start("a", CRASH.format(step=step))
        rig.start(name for name in "bc" if name not in rig.processes)
        await eventually(lambda: asyncio.sleep(0, rig.processes["a"].poll()))
        rig.processes.pop("a")
        if others == "crash too":
            rig.kill("bc")
    await check_migrated(rig, expected)


@with_rig("abc")
async def test_a_disk_from_before_the_upgrade_comes_back(rig):
    expected = unpack(rig, "level")
    rig.save_disk("a")
    await check_migrated(rig, expected)
    rig.kill("abc")
    rig.restore_disk("a")
    await check_migrated(rig, expected)


@with_rig("abc")
async def test_nothing_moves_while_a_node_runs_the_old_release_which_can_then_not_start_again(rig):
    async def status_of_the_old_release(_):
        response = web.json_response({"name": "c", "pid": 1, "joined": True, "restarts": {}})
        response.force_close()  # Otherwise a connection that is just opening would outlive this server.
        return response

    expected = unpack(rig, "level")
    [old_mark] = (rig.folder / "a").glob("joined.*")
    runner = web.ServerRunner(web.Server(status_of_the_old_release))
    await runner.setup()
    port, tls = rig.cluster.node("c").ports["supervisor"], rig.secrets.server_context(mutual=True)
    await web.TCPSite(runner, "127.0.0.1", port, ssl_context=tls).start()
    rig.start("ab")
    await rig.waits("a", "the same release of hedgerow: c runs an earlier one")
    assert not list(rig.folder.glob("*/journal"))
    # 0.3.0 refuses a folder that has any mark but its own.
    assert set((rig.folder / "a").glob("joined.*")) - {old_mark}
    await runner.cleanup()
    await check_migrated(rig, expected)
    assert set((rig.folder / "a").glob("joined.*")) - {old_mark}


@with_rig("abc")
async def test_a_folder_of_030_founds_nothing_even_before_its_node_has_taken_it(rig):
    """A supervisor answers the others by then."""
    unpack(rig, "level")
    rig.secrets.founding_permit_path.touch()
    assert not Folder(rig.cluster, rig.cluster.node("c")).is_new()
