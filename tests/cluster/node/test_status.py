import json
import os
import signal
import time
from urllib.error import HTTPError
from urllib.request import urlopen

import pyarrow as pa
import pytest
from click.testing import CliRunner
from prometheus_client.parser import text_string_to_metric_families

import hedgerow
from hedgerow.cli import main
from hedgerow.cluster import local


@pytest.fixture
def cluster(tmp_path):
    try:
        yield local.up(tmp_path, 3, cores=2)
    finally:
        local.down(tmp_path)


def eventually(read, is_right):
    deadline = time.monotonic() + 120
    while not is_right(found := read()):
        assert time.monotonic() < deadline, found
        time.sleep(0.1)
    return found


def shown(cluster, *options):
    environment = {"HEDGEROW_STORE": cluster["url"], "HEDGEROW_TOKEN": cluster["token"]}
    return CliRunner().invoke(main, ["status", *options], env=environment, catch_exceptions=False).stdout


def answer(cluster, path):
    try:
        with urlopen(cluster["nodes"][0]["url"].replace("hedgerow://", "http://") + path) as response:
            return response.status
    except HTTPError as error:
        return error.code


def test_status_counts_the_bytes_and_the_failures_left(cluster):
    store = hedgerow.connect(cluster["url"], cluster["token"])
    trunk = store.create_branch("main")
    trunk.import_rows(pa.table({"id": ["a", "b"], "payload": [os.urandom(3_000_000), b""]}))
    trunk.attach("p", pa.table({"id": ["a"], "y": [1]}))
    status = eventually(
        store.status,
        lambda it: it["spare_failures"] == 1 and all(n["stored_bytes"] > 3e6 for n in it["nodes"]),
    )
    for node in status["nodes"]:
        assert node["up"] and node["stored_bytes"] < 4e6 and node["missing_copies"] == 0
        assert {"front", "blobs", "index", "home", "keeper", "journal"} <= set(node["cpu_by_role"])
        assert node["etcd_serving"] is None
        assert node["cpu_seconds"] == pytest.approx(sum(node["cpu_by_role"].values()))
    eventually(  # On a loaded machine, the leader may make way for another at any time.
        lambda: ([node["name"] for node in store.status()["nodes"] if node["refs_leading"]], shown(cluster)),
        lambda it: (
            len(it[0]) == 1 and f"{it[0][0]} leads the refs" in it[1] and "can take 1 more failure." in it[1]
        ),
    )
    assert json.loads(shown(cluster, "--json"))["coverage"] == {"main": {"rows": 2, "keys": {"p/y": 1}}}

    os.killpg(cluster["nodes"][2]["pid"], signal.SIGSTOP)
    try:
        status = eventually(store.status, lambda it: it["spare_failures"] == 0)
    finally:
        os.killpg(cluster["nodes"][2]["pid"], signal.SIGKILL)
    assert [(node["up"], node["cpu_seconds"] is None) for node in status["nodes"]] == [
        (True, False),
        (True, False),
        (False, True),
    ]
    os.killpg(cluster["nodes"][1]["pid"], signal.SIGKILL)
    text = shown(cluster)
    assert (text.count("DOWN"), "Too many nodes have failed" in text) == (2, True)


def test_metrics_add_up_the_requests_of_all_of_a_nodes_fronts(cluster):
    url = cluster["nodes"][0]["url"]
    for attempt in range(20):  # Each has a connection of its own, which goes to either front.
        with pytest.raises(hedgerow.Unauthorized):
            hedgerow.connect(url, f"wrong-{attempt}").snapshot("main")

    def scrape():
        with urlopen(url.replace("hedgerow://", "http://") + "/metrics") as response:
            families = text_string_to_metric_families(response.read().decode())
        return {
            (it.name, *sorted(it.labels.values())): it.value for family in families for it in family.samples
        }

    # The node's home keeps the totals, and a front can serve before it has started.
    eventually(lambda: answer(cluster, "/metrics"), lambda status: status == 200)
    refusals = "hedgerow_request_seconds_count", "Describe", "Unauthorized", "nobody"
    eventually(scrape, lambda found: found.get(refusals) == 20)
    for found in (scrape() for _ in range(10)):
        assert found[refusals] == 20
        assert found["hedgerow_cpu_seconds_total",] > 0
    assert found["hedgerow_refs_serving",] == 1
    assert found["hedgerow_refs_revision",] > 0


def test_health_checks_need_no_token_and_only_alive_outlasts_the_quorum(cluster):
    for path in "/alive", "/health", "/metrics":
        eventually(lambda path=path: answer(cluster, path), lambda status: status == 200)
    for node in cluster["nodes"][1:]:
        os.killpg(node["pid"], signal.SIGKILL)
    eventually(lambda: answer(cluster, "/health"), lambda status: status == 503)
    assert answer(cluster, "/alive") == 200
