"""The child process that sends a silent worker's heartbeats."""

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
