"""An edit of the cluster file moves no data and no vote. It cannot be slipped into an upgrade either."""

import json
import os
import signal
from pathlib import Path

import pytest
from operator_rig import eventually
from refs_rig import group_members, with_rig
from xxhash import xxh3_64_hexdigest

from hedgerow import InvalidInput
from hedgerow.cluster import local
from hedgerow.cluster.node.migration.last_file import require_unchanged
from hedgerow.cluster.settings import config


def parse(folder, *extras):
    text = "".join(f'[[nodes]]\nhost = "h{at}"\ndata = "h{at}"\n{extra}\n' for at, extra in enumerate(extras))
    return config.parse(text, folder)


@pytest.mark.parametrize("zones, retiring", [(3, 1), (3, 2), (5, 2), (5, 4)])
def test_no_file_retires_a_whole_zone(tmp_path, zones, retiring):
    with pytest.raises(InvalidInput, match="use `hedgerow cluster retire`"):
        parse(tmp_path, *("retire = true" * (at < retiring) for at in range(zones)))


def test_the_only_copies_and_the_only_journal_stay_in_use_whatever_the_file_says(site):
    site = site("ab", zones=1)
    digest = site.fill("ab")
    site.edit("b", refs=True)
    os.kill(before := site.pid("a", "front"), signal.SIGKILL)
    eventually(lambda: before not in group_members(site.pid("a")))
    assert site.connect("a").snapshot("main").digest() == digest

    site.stop("ab")
    site.edit("a", storage=False)
    (arbiter := site.folder / "a/arbiter/1").mkdir(parents=True)
    local.up(site.folder)
    assert site.connect().snapshot("main").digest() == digest
    assert site.connect().check().findings == []
    assert not (site.folder / "b/journal").exists()
    eventually(lambda: not arbiter.parent.exists())


def test_a_machine_that_is_only_written_into_the_file_takes_no_part(site):
    site = site("a")
    site.write_in("x", "zone1")
    assert "hedgerow cluster add" in site.start("x")
    assert group_members(site.pid("x")) == [site.pid("x")]
    assert list(site.nodes("a")) == ["a"]


@with_rig("abc")
async def test_any_machine_may_change_before_the_cluster_has_served(rig):
    rig.start("a")
    await rig.waits("a", "b, c: with no quorum")
    rig.kill("a")
    rig.edit('"b"', '"y"')
    rig.edit('"c"', '"z"')
    rig.start("a")
    await rig.waits("a", "y, z: with no quorum")


@with_rig("abc")
async def test_founders_wait_until_they_agree(rig):
    rig.start("a")
    await rig.waits("a", "b, c: with no quorum")
    rig.edit('name = "c"', 'name = "c"\nindex = true')
    rig.start("bc")
    await rig.waits("a", "the same cluster file")


def left_by_an_earlier_release(cluster, note):
    placed = sorted((it.zone, it.name, it.retire) for it in cluster.nodes)
    for node in cluster.nodes:
        Path(node.data, "repair").mkdir(parents=True)
        Path(node.data, "repair/whole").write_text(xxh3_64_hexdigest(repr(placed).encode()))
        if note:
            Path(node.data, "machines.json").write_text(json.dumps(note))
        require_unchanged(cluster, node)


@pytest.mark.parametrize("note", [None, {"has_storage": True}], ids=["0.5.0", "0.6.0"])
def test_copies_are_not_dropped_in_the_same_step_as_the_upgrade(tmp_path, note):
    left_by_an_earlier_release(parse(tmp_path, "", ""), note)
    for node in (edited := parse(tmp_path, "storage = false\nrefs = true", "")).nodes:
        with pytest.raises(InvalidInput, match="last whole with other storage nodes"):
            require_unchanged(edited, node)


@pytest.mark.parametrize("note", [None, {"has_storage": False}], ids=["0.5.0", "0.6.0"])
def test_a_member_that_once_held_objects_is_upgraded(tmp_path, note):
    zones = [f'zone = "{zone}"' for zone in "xyzx"]
    left_by_an_earlier_release(parse(tmp_path, *zones), note)
    cluster = parse(tmp_path, zones[0] + "\nstorage = false\nrefs = true", *zones[1:])
    require_unchanged(cluster, cluster.nodes[0])


@pytest.mark.parametrize("left", [b"", bytes(16)], ids=["empty", "zeros"])
def test_a_note_that_a_power_cut_wiped_stops_no_upgrade(tmp_path, left):
    left_by_an_earlier_release(cluster := parse(tmp_path, "", ""), None)
    for node in cluster.nodes:
        Path(node.data, "repair/whole").write_bytes(left)
        require_unchanged(cluster, node)
