"""Many workers start at once over half-finished work. STORM_WORKERS=4000 runs it at full size."""

import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pyarrow as pa
import pytest
from enrich_rig import calls, environment, ids, load, note, until

import hedgerow
from hedgerow.cluster import local
from hedgerow.cluster.calls.peers import candidates
from hedgerow.cluster.settings import config, setup
from hedgerow.enrich.protocol import GetScope, Job

WORKERS = int(os.environ.get("STORM_WORKERS", "100"))
PROCESSES = 40 if WORKERS >= 1000 else 10
BATCH = 20
MISSING = WORKERS * BATCH * 5
BATCH_SECONDS = max(1, WORKERS / 400)
KEYS = ("a", "b")


def not_deterministic(rows):
    note(rows)
    time.sleep(BATCH_SECONDS * random.uniform(0.5, 1.5))
    drawn = [random.getrandbits(60) for _ in range(len(rows))]
    return pa.table({"id": rows["id"], "a": drawn, "b": drawn})


@pytest.fixture
def cluster(tmp_path):
    try:
        yield local.up(tmp_path / "cluster", 5 if WORKERS >= 1000 else 3, cores=2 if WORKERS >= 1000 else 1)
    finally:
        local.down(tmp_path / "cluster")


def coordinators(store, folder):
    job = Job("main", store.session.call(GetScope("main", "p", KEYS)).line, "p", KEYS, b"")
    return [node.name for node in candidates(config.load(folder / setup.CLUSTER_FILE).nodes, job.id())]


@pytest.mark.parametrize(
    ("killed_node", "overlap"),
    [(None, True), (0, False), (1, False), (0, True), (1, True)],
    ids=["no-crash", "coordinator-killed", "other-killed", "overlapping", "other-killed-overlapping"],
)
def test_storm(cluster, tmp_path, killed_node, overlap):
    store, noted = hedgerow.connect(cluster["url"], cluster["token"]), tmp_path / "calls"
    load(store, "main", 2 * MISSING)
    finished = sorted(random.Random(1).sample(ids(2 * MISSING), MISSING))
    store.branch("main").attach("p", pa.table({"id": finished, "a": [-1] * MISSING, "b": [-1] * MISSING}))
    settings = environment((cluster["url"], cluster["token"]), noted) | {"OVERLAP": "1" * overlap}
    with ExitStack() as stack:
        processes = []
        for _ in range(PROCESSES):
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            processes.append(
                stack.enter_context(subprocess.Popen([sys.executable, __file__], env=settings, **pipes))
            )
            stack.callback(processes[-1].kill)
        for process in processes:
            process.stdout.readline()
        for process in processes:
            process.stdin.close()
        victims = [] if killed_node is None else processes[: PROCESSES // 10]
        if victims:
            name = coordinators(store, tmp_path / "cluster")[killed_node]
            until(lambda: store.snapshot("main").count("p/a") > 1.25 * MISSING)
            os.killpg(next(node["pid"] for node in cluster["nodes"] if node["name"] == name), signal.SIGKILL)
            for process in victims:
                process.kill()
        assert [process.wait() for process in processes[len(victims) :]] == [0] * (PROCESSES - len(victims))

    computed, kills = calls(noted), len(victims) * WORKERS // PROCESSES
    print(f"{WORKERS} workers, {kills} killed: {(computed.total() - MISSING) / BATCH} batches in excess")
    assert set(computed) == set(ids(2 * MISSING)) - set(finished)
    assert computed.total() - MISSING <= kills * BATCH * (1 + overlap)
    found = store.snapshot("main").scan(["id", "p/a", "p/b"]).read_all().to_pydict()
    assert found["p/a"] == found["p/b"] and None not in found["p/a"]
    assert [sample for sample, a in zip(found["id"], found["p/a"], strict=True) if a == -1] == finished
    assert sum(commit.added for commit in store.log("main")) == 2 * MISSING * (1 + len(KEYS))
    assert store.branches() == ["main"]


if __name__ == "__main__":
    import hedgerow.client.enrich.worker

    store, count = hedgerow.connect(os.environ["HEDGEROW_STORE"]), WORKERS // PROCESSES
    start = threading.Event()

    def work():
        start.wait()
        store.enrich(
            "main", "p", KEYS, not_deterministic, batch_size=BATCH, overlap=bool(os.environ["OVERLAP"])
        )

    with ThreadPoolExecutor(count) as pool:
        workers = [pool.submit(work) for _ in range(count)]
        print("ready", flush=True)
        sys.stdin.read()
        start.set()
    for worker in workers:
        worker.result()
