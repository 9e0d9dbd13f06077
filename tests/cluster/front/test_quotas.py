"""A token that has stored more than its quota."""

import json
import os
import time

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow import Unauthorized
from hedgerow.cli import main


def create(cluster, name, *options):
    environment = {"HEDGEROW_STORE": cluster["url"], "HEDGEROW_TOKEN": cluster["token"]}
    return CliRunner().invoke(main, ["token", "create", name, *options, "--json"], env=environment)


def test_it_may_store_no_more_but_all_else_goes_on(shared_cluster, n):
    url, root = shared_cluster["url"], hedgerow.connect(shared_cluster["url"], shared_cluster["token"])
    team = hedgerow.connect(url, json.loads(create(shared_cluster, n.team, "--quota", "1MB").stdout)["token"])
    team.create_branch(n.main)
    job = team.create_branch(n.job, source=n.main)
    rows = {"id": ["a", "b"], "payload": [os.urandom(600_000), os.urandom(600_000)]}
    first = job.import_rows(rows, op_id=n.op)

    with pytest.raises(Unauthorized, match=r"has stored 1,2\d\d,\d\d\d bytes, and its quota is 1,000,000"):
        while True:
            job.import_rows({"id": ["a"], "payload": rows["payload"][:1]})
            time.sleep(0.2)
    time.sleep(2)  # Each front reads the sums for itself.
    head = team.snapshot(n.job).id
    for refused in (
        lambda: job.import_rows({"id": ["c"], "payload": [os.urandom(5_000_000)]}, op_id=n.refused),
        lambda: job.attach("p", {"id": ["a"], "k": [1]}, op_id=n.refused),
        lambda: team.enrich(n.job, "p", ["k"], lambda rows: {"id": rows["id"], "k": [1] * len(rows)}),
    ):
        with pytest.raises(Unauthorized, match="quota"):
            refused()
    assert (team.snapshot(n.job).id, team.result(n.refused)) == (head, None)

    assert job.import_rows(rows, op_id=n.op) == first
    assert team.merge(n.job, into=n.main).added == 2
    assert job.remove(["a"]).removed == 1
    assert team.snapshot(n.main).get(["b"])["payload"].to_pylist() == rows["payload"][1:]

    root.create_branch(n.other).import_rows(rows)
    (used,) = (it["bytes"] for it in root.usage("token").to_pylist() if it["name"] == n.team)
    assert 1_200_000 < used < 1_300_000


@pytest.mark.parametrize("options", [["5"], ["-1GB"], ["9999999PB"], ["1GB", "--access", "read"]])
def test_a_wrong_quota_makes_no_token(shared_cluster, n, options):
    assert create(shared_cluster, n.team, "--quota", *options).exit_code
    assert create(shared_cluster, n.team, "--quota", "1.5 tib").exit_code == 0
