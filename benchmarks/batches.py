"""`hedgerow.torch.Batches`: `python -m benchmarks.batches scale FOLDER ROWS...`, or `... padding FOLDER`."""

import itertools
import multiprocessing
import statistics
import sys
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import psutil
import pyarrow as pa

import hedgerow
from hedgerow.torch import Batches

SPREADS = {
    "uniform": lambda rng, n: rng.uniform(1, 30, n),
    "log-normal": lambda rng, n: np.clip(rng.lognormal(1.8, 0.7, n), 1, 30),
    "sorted": lambda rng, n: np.sort(rng.uniform(1, 30, n)),
}


def load(folder, name, seconds):
    store = hedgerow.connect(folder)
    if name not in store.pins():
        branch = store.create_branch(f"loading/{name}")
        for start in range(0, len(seconds), 1_000_000):
            part = seconds[start : start + 1_000_000]
            ids = pa.array(np.arange(start, start + len(part))).cast(pa.string())
            branch.import_rows({"id": ids, "duration": part})
        store.pin(branch.name, name)
    return store.snapshot(name)


def first_batch(folder, name, shard, share):
    """In a new process: the seconds and megabytes to the first batch, and then batches a second."""
    pa.array([1]).cast(pa.float64())
    pin, process = hedgerow.connect(folder).snapshot(name), psutil.Process()
    before, began = process.memory_info().rss, time.perf_counter()
    batches = Batches(pin, ["id", "duration"], max_duration=600, shard=shard)
    batches.seek(1, int(share * pin.count() * 15.5 / 600))
    items = iter(batches)
    next(items)
    seconds, grown = time.perf_counter() - began, process.memory_info().rss - before
    taken = sum(1 for _ in itertools.islice(items, 200))
    return seconds, grown / 1e6, taken / (time.perf_counter() - began - seconds)


def scale(folder, *sizes):
    for rows in map(int, sizes):
        load(folder, str(rows), SPREADS["uniform"](np.random.default_rng(0), rows))
        for shard, share in ((0, 1), 0), ((255, 256), 0), ((255, 256), 0.9), ((3999, 4000), 0):
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
                runs = [pool.submit(first_batch, folder, str(rows), shard, share).result() for _ in range(3)]
            seconds, megabytes, rate = map(statistics.median, zip(*runs, strict=True))
            print(
                f"{rows:,} rows, shard {shard}, {share:.0%} done: {seconds:.3f} s, {megabytes:.0f} MB, {rate:.0f}/s"
            )


def describe(batches, limit):
    padded = [max(batch) * len(batch) for batch in batches]
    heard = sum(map(sum, batches))
    return (
        f"padding {1 - heard / sum(padded):.1%}, audio {heard / limit / len(batches):.1%} of the limit,"
        f" {len(batches)} batches, {sum(each > limit for each in padded)} over"
    )


def padding(folder):
    from lhotse import CutSet, MonoCut
    from lhotse.dataset import DynamicBucketingSampler

    for spread, rows, limit in [*((each, 200_000, 600) for each in SPREADS), ("uniform", 2_000, 600)]:
        seconds = SPREADS[spread](np.random.default_rng(0), rows)
        ours = Batches(load(folder, f"{spread}-{rows}", seconds), ["duration"], max_duration=limit)
        print(
            spread,
            rows,
            "hedgerow:",
            describe([batch["duration"].tolist() for batch in ours], limit),
            flush=True,
        )
        cuts = CutSet([MonoCut(str(at), 0, each, 0) for at, each in enumerate(seconds.tolist())])
        for buckets, buffer in (10, 20_000), (30, 20_000), (100, 20_000), (150, 200_000), (300, 200_000):
            options = {"num_buckets": buckets, "buffer_size": buffer, "num_cuts_for_bins_estimate": rows}
            sampler = DynamicBucketingSampler(cuts, max_duration=limit, shuffle=True, **options)
            batches = [[cut.duration for cut in batch] for batch in sampler]
            print(f"  Lhotse, {buckets} buckets, buffer {buffer}:", describe(batches, limit), flush=True)


if __name__ == "__main__":
    {"scale": scale, "padding": padding}[sys.argv[1]](*sys.argv[2:])
