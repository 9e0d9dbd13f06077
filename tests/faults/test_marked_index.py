"""A zone's index on two marked nodes of three keeps racing imports apart, even after it is lost."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from refs_rig import eventually

from faults.clusters import LoopbackCluster
from hedgerow.cluster.settings import setup

MARKS = {1: False, 2: True, 3: True}
ROWS = 300


@pytest.fixture
def cluster(tmp_path):
    nodes = [
        {"name": f"node{node}", "host": "127.0.0.1", "port": port, "data": f"node{node}", "index": marked}
        for (node, marked), port in zip(MARKS.items(), setup.reserve(tmp_path, len(MARKS)), strict=True)
    ]
    setup.create(tmp_path, {"cores": 1}, nodes, zones=1)
    with closing(LoopbackCluster(tmp_path, len(MARKS))) as cluster:
        yield cluster


def test_overlapping_imports_add_each_id_once(cluster):
    store = cluster.target.connect()
    store.create_branch("main")
    fronts = [node.connect() for node in cluster.target.nodes()]

    def write(job):
        fronts[job % len(fronts)].create_branch(f"job{job}", source="main").import_rows(
            {"id": [f"s{number}" for number in range(job * ROWS // 3, job * ROWS // 3 + ROWS)]}
        )

    def merge(job):
        return fronts[job % len(fronts)].merge(f"job{job}", into="main").added

    def race(jobs):
        """All import before any merges, so only the index can tell them of each other."""
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(write, jobs))
            return sum(pool.map(merge, jobs))

    async def is_on_the_marked():
        return {node: (cluster.data(node) / "index").exists() for node in MARKS} == MARKS

    added = race(range(0, 12, 2))
    assert asyncio.run(is_on_the_marked())
    for node in filter(MARKS.get, MARKS):
        cluster.stop(node)
        shutil.rmtree(cluster.data(node) / "index")
        cluster.start(node)
    added += race([*range(1, 12, 2), *range(12, 18)])  # These repeat old ids, and then share new ones.

    wanted = [f"s{number}" for number in range(17 * ROWS // 3 + ROWS)]
    assert sorted(store.snapshot("main").scan(["id"]).read_all()["id"].to_pylist()) == sorted(wanted)
    assert added == len(wanted)
    asyncio.run(eventually(is_on_the_marked))  # Another node stands in for one whose restart takes over 5 s.
