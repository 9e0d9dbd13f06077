"""Clients of 0.8.0 work with this release's nodes. They run the real package, which `scripts/test` builds."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Literal

import msgspec
import pytest
import shapes

import hedgerow
from hedgerow.cluster import local

HERE = Path(__file__).parent
OLD = HERE.parents[1] / ".tools" / "old-client"

pytestmark = pytest.mark.skipif(not OLD.exists(), reason="run scripts/fetch-old-client.sh")


def old_python(*arguments, **variables):
    """The arguments of `Popen` for a program that imports the old release."""
    environment = {**os.environ, "PYTHONPATH": str(OLD), **variables}
    return {"args": [sys.executable, *map(str, arguments)], "env": environment, "stdout": subprocess.PIPE}


def old_job(job, folder, cluster, trunk):
    url, token = cluster["url"], cluster["token"]
    return old_python(HERE / "old_jobs.py", job, folder, url, trunk, HEDGEROW_STORE=url, HEDGEROW_TOKEN=token)


def test_requests_and_answers_have_changed_only_by_addition():
    old = json.loads(subprocess.run(**old_python(HERE / "shapes.py"), check=True).stdout)
    new = shapes.of_requests()

    assert len(old) > 50
    assert old.keys() - new.keys() == set()
    assert [
        found
        for name in old
        for part, reader in (("request", "new"), ("answer", "old"), ("refusal", "old"))
        for found in shapes.breaks(old[name][part], new[name][part], reader, f"{name} {part}")
    ] == []


def record(*fields, **options):
    return msgspec.defstruct("Message", fields, **options)


@pytest.mark.parametrize(
    ("old", "new", "reader", "is_addition"),
    [
        (record(("a", int)), record(("a", int), ("b", int, 0)), "new", True),
        (record(("a", int)), record(("a", int), ("b", int)), "old", True),
        (Literal["x"], Literal["x", "y"], "new", True),
        (record(("a", int)), record(("a", int), ("b", int)), "new", False),
        (record(("a", int), ("b", int, 0)), record(("a", int)), "old", False),
        (record(("a", list[int])), record(("a", list[str])), "old", False),
        (record(("a", int), forbid_unknown_fields=True), record(("a", int), ("b", int, 0)), "old", False),
        (record(("a", int), array_like=True), record(("b", int), ("a", int), array_like=True), "old", False),
        (Literal["x"], Literal["x", "y"], "old", False),
        (int, int | None, "old", False),
    ],
)
def test_the_comparison_tells_an_addition_from_a_break(old, new, reader, is_addition):
    assert (not list(shapes.breaks(shapes.shape(old), shapes.shape(new), reader))) == is_addition


@pytest.mark.parametrize("job", ["cycles", "poller", "reads", "audio", "enrich", "training"])
def test_an_old_job_runs(shared_cluster, tmp_path, n, job):
    if job == "training":
        pytest.importorskip("torch")
    subprocess.run(**old_job(job, tmp_path, shared_cluster, n.main), check=True)


def test_an_old_clients_lineage_has_what_its_requests_say(shared_cluster, tmp_path, n):
    subprocess.run(**old_job("enrich", tmp_path, shared_cluster, n.main), check=True)
    assert hedgerow.connect(shared_cluster["url"], shared_cluster["token"]).snapshot(n.main).lineage() == {
        "imports": [],
        "producers": {
            "pitch": {"keys": ["f0"], "inputs": [], "function": None, "messages": []},
            "sums": {"keys": ["twice"], "inputs": ["n"], "function": None, "messages": []},
        },
        "filters": [],
        "is_complete": False,
    }


def test_an_old_job_goes_on_through_the_upgrade_of_its_cluster(tmp_path):
    def await_cycles(count):
        assert all(job.stdout.readline() for _ in range(count))

    folder = tmp_path / "cluster"
    try:
        start = old_python("-m", "hedgerow", "cluster", "up", folder, "--nodes", 3, "--cores", 1)
        subprocess.run(**start, check=True)
        cluster = json.loads((folder / "cluster.json").read_text())
        with subprocess.Popen(**old_job("through_an_upgrade", tmp_path, cluster, "main")) as job:
            try:
                await_cycles(5)
                local.down(folder)
                local.up(folder, 3)
                store = hedgerow.connect(cluster["url"], cluster["token"])
                upgraded = len(list(store.log("main")))
                while int(job.stdout.readline()) < upgraded + 5:
                    pass
                (tmp_path / "stop").touch()
                job.communicate()
            finally:
                job.kill()
        assert job.returncode == 0
        found = store.check()
        assert (found.missing, found.damaged) == (0, 0)
    finally:
        local.down(folder)
