"""A cluster that grew from one node under an earlier release upgrades, and outlasts its founder's oldest disk."""

import shutil
import sys
import tarfile
from pathlib import Path

import pytest
from make_grown_fixture import FIXTURES

import hedgerow
from hedgerow.cluster import local
from hedgerow.cluster.settings import setup
from hedgerow.cluster.settings.secrets import Secrets

sys.path.append(str(Path(__file__).parents[1] / "identity"))
from test_cluster_mix_ups import eventually, has_pin


def up(folder):
    cluster = local.up(folder)
    return hedgerow.connect(cluster["url"], cluster["token"])


def ids(store):
    return store.snapshot("main").scan(["id"]).read_all()["id"].to_pylist()


def unpack(fixture, folder):
    """Returns the cluster file as it was before the growth, and after."""
    with tarfile.open(fixture) as packed:
        packed.extraction_filter = getattr(tarfile, "data_filter", None)
        packed.extractall(folder)
    founder, *added = (
        {"name": f"node{number}", "host": "127.0.0.1", "port": port, "data": f"node{number}"}
        for number, port in enumerate(setup.reserve(folder, 3), 1)
    )
    secrets = Secrets(setup.create(folder, {"cores": 1}, [founder]).secrets)
    secrets.founding_permit_path.unlink()
    serials = {}
    for mark in list(folder.glob("*/joined.*")):
        *_, place = mark.name.split(".", 2)
        mark.rename(mark.with_name(f"joined.{secrets.cluster_id}.{place}"))
        serials[mark.parent.name] = place.partition("+")[2][:8]
    before = (folder / setup.CLUSTER_FILE).read_text()
    entries = ("\n[[nodes]]\n" + setup.table(it | {"serial": serials[it["name"]]}) for it in added)
    return before, "founded = true\n" + before + "".join(entries)


@pytest.mark.parametrize("fixture", sorted(FIXTURES.iterdir()), ids=lambda it: it.name)
def test_the_founder_comes_back_whole_from_before_the_growth_and_boots_first(fixture, tmp_path):
    before, after = unpack(fixture, tmp_path)
    shutil.rmtree(tmp_path / "node1")
    (tmp_path / "before").rename(tmp_path / "node1")
    try:
        (tmp_path / setup.CLUSTER_FILE).write_text(before)
        (stale := up(tmp_path)).branch("main").import_rows({"id": ["meanwhile"]})
        stale.pin("main", "stale")
        local.down(tmp_path)

        (tmp_path / setup.CLUSTER_FILE).write_text(after)
        store = up(tmp_path)
        eventually(lambda: "node1 ran a stale store" in store.status()["kept"])
        assert (ids(store), store.pins()) == (["first", "later"], ["training"])
        assert store.result("later").added == 1
        with pytest.raises(hedgerow.WrongStore, match="accept-refs"):
            store.gc()
    finally:
        local.down(tmp_path)
    (aside,) = tmp_path.glob("node1/journal/set-aside/parted-*")
    shutil.copytree(aside, tmp_path / "aside/journal")
    assert has_pin(tmp_path / "aside", "stale")
