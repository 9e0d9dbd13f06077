"""The child process that sends a silent worker's heartbeats."""

import subprocess
import sys
import time

import numpy as np

import hedgerow
from hedgerow.client.enrich import heartbeat_proxy
from hedgerow.enrich.protocol import MAX_BATCH_ROWS, Batch, GetScope, Job, Samples, Sync

PIPE_BYTES = 1 << 16


def test_it_repeats_a_heartbeat_that_is_larger_than_its_pipe(tmp_path):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main")
    scope = store.session.call(GetScope("main", "p", ("y",)))
    scattered = Samples.of(np.random.default_rng(0).integers(1, 100, MAX_BATCH_ROWS).cumsum())
    assert len(scattered.steps) > PIPE_BYTES
    job = Job("main", scope.line, "p", ("y",), b"")
    heartbeat_proxy.announce(store.session, Sync(job, "silent", scope, 0, [Batch(1, scattered)]))
    try:
        deadline = time.monotonic() + 30
        while not (runs := store.enrichments()):
            assert time.monotonic() < deadline, "no heartbeat came"
            time.sleep(0.1)
    finally:
        heartbeat_proxy.withdraw("silent")
    assert [run.leased for run in runs] == [MAX_BATCH_ROWS]


def test_a_path_object_in_the_module_path_does_no_harm(tmp_path):
    program = f"""
import hedgerow, pathlib, sys
sys.path.append(pathlib.Path("lib"))
store = hedgerow.connect({str(tmp_path)!r})
store.create_branch("main").import_rows({{"id": ["a"]}})
assert store.enrich("main", "p", ["y"], lambda rows: {{"id": rows["id"], "y": [1]}}).committed == 1
"""
    subprocess.run([sys.executable, "-c", program], check=True)
