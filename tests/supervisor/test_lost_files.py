"""A member whose files are deleted while it runs is replaced, and never holds up another's return."""

import asyncio
import shutil

import pytest
from refs_rig import eventually, with_rig
from test_damage_spread import outrun_the_log


def lose(rig, name, what):
    folder = rig.folder / name / "etcd"
    if what == "database":
        (folder / "member/snap/db").unlink()
    elif what == "log":
        max(folder.glob("member/wal/*.wal")).unlink()
    elif what == "folder":
        shutil.rmtree(folder)
    else:
        folder.rename(folder.with_name("elsewhere"))


async def has_rejoined(rig, name):
    await eventually(lambda: asyncio.sleep(0, rig.messages(name).count("the etcd member is voting") == 2))


async def becomes_suspect(rig, name, suspect=True):
    async def has_become():
        return ((await rig.status(name)).checks.passed is None) == suspect

    await eventually(has_become)


@pytest.mark.parametrize("what", ["database", "log", "folder", "place"])
@with_rig("abc")
async def test_a_leader_that_loses_files_is_replaced(rig, what):
    await rig.serve()
    await rig.write(5)
    leader = await rig.leader()
    lose(rig, leader, what)
    await has_rejoined(rig, leader)
    assert "it has lost files" in str(rig.messages(leader))
    await rig.serve()
    await rig.write(5)
    await rig.check()


@with_rig("abc")
async def test_it_serves_while_it_is_needed_and_lets_an_empty_node_return(rig):
    await rig.serve()
    leader = await rig.leader()
    absent = rig.names.replace(leader, "")[0]
    rig.kill(absent)
    rig.wipe(absent)
    await outrun_the_log(rig, leader)
    lose(rig, leader, "database")
    await becomes_suspect(rig, leader)
    await asyncio.sleep(2)
    await rig.write(5)
    assert rig.messages(leader).count("the etcd member is voting") == 1
    await rig.serve()
    await has_rejoined(rig, leader)
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_needed_member_outlasts_an_error_from_its_folder(rig):
    await rig.serve()
    rig.kill("c")
    database = rig.folder / "b/etcd/member/snap/db"
    moved = database.rename(database.with_name("moved"))
    database.symlink_to("x" * 300)  # Looking it up is an error, even for root.
    await becomes_suspect(rig, "b")
    await rig.write(5)
    moved.replace(database)
    await becomes_suspect(rig, "b", suspect=False)
    await rig.write(5)
    assert rig.messages("b").count("the etcd member is voting") == 1
