"""Filters at size: `python -m benchmarks.filters TARGET ROWS [shard] [ranks] [subset] [spills]`.

It loads the rows unless the store has them. Each trial uses a filter that the store has not seen.
"""

import multiprocessing
import os
import resource
import sys
import time
from statistics import median

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import hedgerow
from hedgerow.client.batching.mixture import Mixture
from hedgerow.client.batching.plan import ByDuration, Epoch

STEP, RANKS, COLUMNS = 250_000, 256, ["id", "duration"]


def load(store, rows):
    name = f"filters-{rows}"
    if name not in store.pins():
        trunk, rng = store.create_branch(f"{name}/main", exist_ok=True), np.random.default_rng(0)
        for start in range(0, rows, STEP):
            ids = pa.array(np.arange(start, start + STEP)).cast(pa.string())
            trunk.import_rows({"id": ids, "duration": rng.uniform(1, 30, STEP)})
            trunk.attach("q", {"id": ids, "score": rng.random(STEP)})
        store.pin(trunk.name, name)
    return name


def new_filter():
    """Half of the rows pass, at random."""
    return pc.field("q/score") > 0.5 + np.random.default_rng().random() * 1e-9


def timed(work):
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def shard(store, name):
    def rank(index, where):
        return timed(lambda: store.snapshot(name).scan(COLUMNS, (index, 64), where=where).read_all())

    where = new_filter()
    first = rank(0, where)
    plain, filtered = map(median, zip(*((rank(i, None), rank(i, where)) for i in range(1, 64)), strict=True))
    print(f"first reader {first:.2f} s; later ones {filtered * 1e3:.1f} ms, unfiltered {plain * 1e3:.1f} ms")


def first_batch(target, name, index, where, start, times):
    store = hedgerow.connect(target)
    start.wait()
    reader = store.snapshot(name).scan(COLUMNS, (index, RANKS), where=where, shuffle=1)
    assert len(reader.read_next_batch())
    times[index] = time.monotonic()
    start.wait()


def merge_for_ever(target, name, merges):
    store = hedgerow.connect(target)
    while True:
        job = store.create_branch(f"{name}/{os.urandom(8).hex()}", f"{name}/main")
        job.import_rows({"id": [f"{job.name}/{at}" for at in range(100)]})
        store.merge(job.name, f"{name}/main")
        store.delete_branch(job.name)
        merges.value += 1


def ranks(store, name):
    context, target = multiprocessing.get_context("fork"), store.session.target
    store.snapshot(name).head(1, where="id == '0'")  # So that the ranks inherit what a filter imports.
    start, times, merges = context.Barrier(RANKS + 1), context.Array("d", RANKS), context.RawValue("q")
    where = new_filter()
    merger = context.Process(target=merge_for_ever, args=(target, name, merges), daemon=True)
    readers = [
        context.Process(target=first_batch, args=(target, name, index, where, start, times), daemon=True)
        for index in range(RANKS)
    ]
    for process in merger, *readers:
        process.start()
    start.wait(120)
    before = merges.value
    start.wait(120)
    merger.terminate()
    for process in merger, *readers:
        process.join()
    first, last = min(times), max(times)
    print(
        f"{RANKS} ranks: the last {last - first:.2f} s after the first, {merges.value - before} merges meanwhile"
    )


def subset(store, name):
    pin = f"{name}/{os.urandom(8).hex()}"
    seconds = timed(lambda: store.pin(name, pin, where=new_filter()))
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    scans = [timed(lambda ref=ref: sum(map(len, store.snapshot(ref).scan()))) for ref in (pin, name)]
    print(
        f"subset {seconds:.2f} s, peak {peak} MB here; its scan {scans[0]:.2f} s, its source's {scans[1]:.2f} s"
    )


def spills(store, name):
    plan = ByDuration(Mixture(store.snapshot(name)), int(time.time()), None, 600, "duration", order=1)
    first, later = (timed(Epoch(plan, 0).count) for _ in range(2))
    print(f"counting an epoch's batches: first reader {first:.2f} s, a later one {later * 1e3:.1f} ms")


if __name__ == "__main__":
    store = hedgerow.connect(sys.argv[1], timeout=600)
    name = load(store, int(sys.argv[2]))
    for trial in sys.argv[3:]:
        {each.__name__: each for each in (shard, ranks, subset, spills)}[trial](store, name)
