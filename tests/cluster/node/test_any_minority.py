"""A new cluster survives any minority of its machines, unless it was given fewer zones."""

import os

import pytest
from click.testing import CliRunner
from operator_rig import eventually
from refs_rig import with_rig

from hedgerow.cli import main
from hedgerow.cluster.map.changes import coded_from_the_start
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.record import SLOTS
from hedgerow.cluster.settings import config


def init(folder, machines, *options):
    hosts = [f"h{number}" for number in range(machines)]
    said = CliRunner().invoke(main, ["cluster", "init", str(folder), *hosts, *options]).output
    return config.load(folder / "cluster.toml"), said


@pytest.mark.parametrize("machines", [3, 4, 6, 7, 8, 9, 15, 16])
def test_no_minority_has_the_only_data_or_most_votes(tmp_path, machines):
    cluster, said = init(tmp_path, machines)
    minority, map = (machines - 1) // 2, coded_from_the_start(first_map(cluster))
    assert f"any {minority} of its {machines} storage nodes" in said and "not covered" not in said
    assert ("3 copies" if machines < 5 else "2 times") in said
    assert map.f == minority and len(map.voters) > 2 * minority
    zones, k = map.zones(), map.layout.k
    assert min(len({zones[id] for id in map.layout.owners(slot, k)}) for slot in range(SLOTS)) >= k + minority


def test_fewer_zones_are_said_not_to_cover_a_minority(tmp_path):
    _, said = init(tmp_path, 7, "--zones", "5")
    assert "2 times" in said and "A minority is not covered: 3 of its 7 nodes" in said


def test_seven_lose_three(site):
    site = site("abcdefg")
    rows = {f"row-{number}": os.urandom(10_000) for number in range(35)}
    site.connect().create_branch("main")
    for (id_, payload), name in zip(rows.items(), "abcdefg" * 5, strict=True):
        site.connect(name).branch("main").import_rows({"id": [id_], "payload": [payload]})
    eventually(lambda: site.spare_failures() == 3)
    site.lose("abc")
    store = site.connect()
    store.branch("main").import_rows({"id": ["later"], "payload": [b""]})
    assert store.snapshot("main").get(list(rows))["payload"].to_pylist() == list(rows.values())


@with_rig("abcdefg")
async def test_a_file_that_says_nothing_of_zones_founds_no_cluster_with_too_few(rig):
    rig.edit("zone = ", "# zone = ")
    assert len(rig.cluster.zones()) == 5
    rig.start("abcde")
    await rig.waits("a", "how many zones")
