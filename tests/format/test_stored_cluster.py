"""Every release starts on the data folders of an earlier one's cluster, and gives the answers that it gave."""

import json
import os
import signal
import subprocess
import sys
import tarfile

import pytest
from fixture_sequel import SEQUEL_PINS, check_contents, sequel
from fixture_story import PINS, Story, digests, log
from make_cluster_fixture import NODES
from make_fixture import FIXTURES
from make_forms_fixture import CLUSTER, IDS, TEAM_TOKEN, answers, lasting, stored_runs

import hedgerow
from hedgerow.cluster import local
from hedgerow.cluster.settings import setup
from hedgerow.cluster.settings.secrets import Secrets


@pytest.fixture(params=sorted(path.name for path in FIXTURES.glob("*-cluster.tar.gz")))
def folder(request, tmp_path):
    """A stored cluster, with new ports and secrets, and no permit to found an empty one."""
    with tarfile.open(FIXTURES / request.param) as packed:
        names = [name for name in NODES if name in packed.getnames()]
    nodes = [
        {"name": name, "host": "127.0.0.1", "port": port, "data": name}
        for name, port in zip(names, setup.reserve(tmp_path, len(names)), strict=True)
    ]
    secrets = Secrets(setup.create(tmp_path, {"cores": 1}, nodes).secrets)
    secrets.founding_permit_path.unlink()
    with tarfile.open(FIXTURES / request.param) as packed:
        packed.extraction_filter = getattr(tarfile, "data_filter", None)
        packed.extractall(tmp_path)
    for mark in list(tmp_path.glob("*/joined.*")):
        *_, place = mark.name.split(".", 2)
        mark.rename(mark.with_name(f"joined.{secrets.cluster_id}.{place}"))
    yield tmp_path
    local.down(tmp_path)


def test_a_stored_cluster_answers_as_it_did_and_takes_new_work(folder):
    then, cluster = json.loads((folder / "then.json").read_text()), local.up(folder)
    old = hedgerow.connect(cluster["url"], cluster["token"])
    before = old.refs()

    assert local.await_whole(folder) == []
    assert (old.branches(), old.pins()) == (["edit", "main", "right"], sorted(PINS | SEQUEL_PINS))
    assert digests(old) == then["digests"] == json.loads((FIXTURES / "v1.json").read_text())["digests"]
    assert log(old) == then["log"]
    check_contents(old, PINS | SEQUEL_PINS)

    assert Story(old).tell() == then["answers"]
    assert sequel(old) == then["sequel"]
    with pytest.raises(hedgerow.OpIdReused):
        old.branch("main").import_rows({"id": ["other"]}, op_id="rows")
    assert old.refs() == before

    old.create_branch("work", "main").import_rows({"id": ["g", "k"], "payload": [b"g", b"k"]})
    assert old.merge("work", "main").added == 1
    old.gc()
    assert digests(old) == then["digests"]
    assert old.check().findings == []


@pytest.mark.parametrize("folder", ["v4-0.6.0-cluster.tar.gz"], indirect=True)
def test_a_stored_cluster_grows_and_can_then_lose_most_of_its_founders(folder):
    then, founders = json.loads((folder / "then.json").read_text()), local.up(folder)["nodes"]
    subprocess.run([sys.executable, "-m", "hedgerow", "cluster", "add", folder, "--nodes", "2"], check=True)
    cluster = json.loads((folder / "cluster.json").read_text())
    for node in founders[:2]:
        os.killpg(node["pid"], signal.SIGKILL)
    grown = hedgerow.connect(cluster["url"], cluster["token"])
    assert digests(grown) == then["digests"]
    check_contents(grown, PINS | SEQUEL_PINS)
    # Earlier releases refuse a folder with any mark but their own.
    assert {mark.name.partition(".needs-")[2] for mark in folder.glob("*/joined.*")} == {"0.9-or-later"}


@pytest.mark.parametrize("folder", [CLUSTER.name], indirect=True)
def test_tokens_restrictions_and_stored_runs_of_format_6_keep_their_meaning(folder):
    cluster = local.up(folder)
    old, team = (hedgerow.connect(cluster["url"], token) for token in (cluster["token"], TEAM_TOKEN))
    create = [sys.executable, "-m", "hedgerow", "token", "create", "other", "--store", cluster["url"]]
    token = subprocess.check_output(create, env=os.environ | {"HEDGEROW_TOKEN": cluster["token"]}, text=True)

    assert lasting(answers(old)) == lasting(json.loads((folder / "then.json").read_text()))
    assert stored_runs(old, folder / "backup") == {"of rows", "of the archive"}
    assert old.result("rows/0").added == 2
    done = team.branch("ldc/main").import_rows({"id": [IDS[0], "by the team", "new"], "n": [0, -4, -5]})
    assert (done.added, done.unchanged) == (1, 2)
    with pytest.raises(hedgerow.Unauthorized):
        hedgerow.connect(cluster["url"], token.strip()).snapshot("ldc/main").digest()
    old.gc()
    assert old.check().findings == []
