"""A cluster file that would drop copies, or the only journal, is refused."""

import json
import os
import shutil
import signal

import pytest
from operator_rig import eventually
from refs_rig import group_members, with_rig

from hedgerow import InvalidInput
from hedgerow.cluster import local
from hedgerow.cluster.settings import config


def fill(site, names):
    trunk = site.connect().create_branch("main")
    while not all(site.nodes(names[0])[name]["objects"] for name in names):
        trunk.import_rows({"id": [os.urandom(8).hex()], "payload": [os.urandom(20_000)]})
    return site.connect().snapshot("main").digest()


@pytest.mark.parametrize("zones, retiring", [(3, 1), (3, 2), (5, 2), (5, 4)])
def test_no_zone_can_retire(tmp_path, zones, retiring):
    text = "".join(
        f'[[nodes]]\nhost = "h{at}"\n' + "retire = true\n" * (at < retiring) for at in range(zones)
    )
    with pytest.raises(InvalidInput, match="add a machine to zone1 before"):
        config.parse(text, tmp_path)


def test_the_only_member_does_not_retire_unawares(tmp_path):
    text = '[[nodes]]\nhost = "a"\nretire = true\n{}[[nodes]]\nhost = "b"\n'
    with pytest.raises(InvalidInput, match="move the member first"):
        config.parse(text.format(""), tmp_path)
    assert config.parse(text.format("refs = true\n"), tmp_path).members()[0].name == "a"


def test_one_zone_keeps_its_objects_and_its_journal(site):
    site = site("ab")
    digest = fill(site, "ab")
    site.stop("ab")

    site.edit("a", storage=False, refs=True)
    assert "a has storage = false, but holds objects" in site.refusal("a")
    assert "a would leave with copies" in site.refusal("b")
    site.edit("a", storage=None, refs=None)

    site.edit("b", refs=True)
    assert "a has the journal, but b is now the member" in site.refusal("a")
    assert "b is now the member, but a has the journal" in site.refusal("b")
    site.edit("b", refs=None)

    site.edit("b", host="127.0.0.2")
    assert "b would leave with copies" in site.refusal("a")
    site.edit("b", host="127.0.0.1")

    local.up(site.folder)
    site.stop("b")
    shutil.copytree(site.folder / "a/journal", site.folder / "b/journal")
    site.edit("b", refs=True)
    assert "a runs with a journal" in site.refusal("b")
    site.edit("b", refs=None)
    shutil.rmtree(site.folder / "b/journal")

    site.start("b")
    assert site.connect().snapshot("main").digest() == digest


def test_the_note_and_the_folder_of_a_release_that_ran_etcd_are_taken_over(site):
    site = site("ab")
    fill(site, "ab")
    site.stop("ab")
    note = json.loads((path := site.folder / "a/machines.json").read_text())
    for node in note["holders"] + note["members"]:
        node["ports"] |= {"etcd_peer": 7406, "etcd": 7407}
    path.write_text(json.dumps(note))
    (site.folder / "a/repair/whole").unlink(missing_ok=True)
    (arbiter := site.folder / "a/arbiter/1").mkdir(parents=True)

    site.edit("b", host="127.0.0.2")
    assert "b would leave with copies" in site.refusal("a")
    site.edit("b", host="127.0.0.1")
    local.up(site.folder)
    eventually(lambda: not arbiter.parent.exists())


def test_machines_of_several_zones_leave_only_once_they_are_empty(site):
    site = site("abcde", zones=3)
    digest, entries = fill(site, "de"), dict(site.entries)
    site.stop("c")
    shutil.copytree(site.folder / "c", site.folder / "old-disk")

    site.edit("de", refs=True)
    assert "a, b would stop being members at once" in site.refusal("c")
    site.remove("de")
    assert "d, e would leave with copies" in site.refusal("c")

    site.entries = entries
    site.edit("de", retire=True)
    site.start("c")
    site.await_up("c")
    site.restart("abde")
    eventually(lambda: site.nodes("a"), lambda nodes: nodes["d"]["objects"] == nodes["e"]["objects"] == 0)
    site.remove("de")
    site.restart("ab")
    site.lose("c")
    (site.folder / "old-disk").rename(site.folder / "c")  # It knows nothing of the retirement.
    site.start("c")
    site.await_up("c")
    assert site.connect().snapshot("main").digest() == digest

    removed = site.pid("d")
    local.down(site.folder)
    eventually(lambda: not group_members(removed))


@with_rig("abc")
async def test_any_machine_may_change_before_the_cluster_has_served(rig):
    rig.start("a")
    await rig.waits("a", "b, c: with no quorum")
    rig.kill("a")
    rig.edit('"b"', '"y"')
    rig.edit('"c"', '"z"')
    rig.start("a")
    await rig.waits("a", "y, z: with no quorum")


def test_a_process_that_starts_again_has_the_file_that_its_node_started_with(site):
    site = site("ab")
    site.edit("b", refs=True)
    os.kill(before := site.pid("a", "front"), signal.SIGKILL)
    eventually(lambda: before not in group_members(site.pid("a")))
    assert site.connect("a", timeout=60).create_branch("main")


def test_a_node_that_was_stopped_the_moment_it_was_empty_can_do_without_storage(site):
    site = site("ab")
    digest = fill(site, "ab")
    site.edit("a", refs=True, retire=True)
    site.restart("a")
    unaware = (note := site.folder / "a/machines.json").read_bytes()
    site.restart("b")
    eventually(lambda: site.nodes("a")["a"], lambda node: node["objects"] == 0)
    site.stop("a")
    note.write_bytes(unaware)

    site.edit("a", retire=None, storage=False)
    site.start("a")
    site.restart("b")

    assert site.connect().snapshot("main").digest() == digest
