"""A member whose files are deleted while it runs gets new ones, and never holds up another's return."""

import shutil

import pytest
from refs_rig import outrun_the_batches, with_rig


def lose(rig, name, what):
    folder = rig.folder / name / "journal"
    if what == "checkpoint":
        max(folder.glob("checkpoint-*")).unlink()
    elif what == "batches":
        max(folder.glob("batches-*")).unlink()
    elif what == "folder":
        shutil.rmtree(folder)
    else:
        folder.rename(folder.with_name("elsewhere"))


@pytest.mark.parametrize("what", ["checkpoint", "batches", "folder", "place"])
@with_rig("abc")
async def test_a_leader_that_loses_files_writes_them_again(rig, what):
    await rig.serve()
    await rig.write(5)
    lose(rig, await rig.leader(), what)
    await rig.check()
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
    await outrun_the_batches(rig)
    lose(rig, leader, "checkpoint")
    await rig.write(5)
    await rig.check(rig.processes)
    await rig.write(5)
    await rig.serve()
    await rig.check()
