"""Reverts: `python -m benchmarks.undoing story TARGET`, or `... scale FOLDER ROWS...`."""

import itertools
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

import hedgerow

BAD_ROWS, BAD_TEXTS, WRITERS = 100, 1000, 4


def story(store, prefix="", merges=500):
    """A bad merge, many merges since, one revert under load, and as many older branches. Returns what it saw."""
    main, ids = f"{prefix}main", [f"clip-{i}" for i in range(2 * BAD_TEXTS)]
    trunk = store.create_branch(main)
    trunk.import_rows({"id": ids, "payload": [id.encode() for id in ids]})
    trunk.attach("asr", {"id": ids[: BAD_TEXTS // 2], "text": ["good"] * (BAD_TEXTS // 2)})
    before = store.pin(main, f"{prefix}before")
    bad_rows = {"id": [f"bad-{i}" for i in range(BAD_ROWS)], "snr": ["loud"] * BAD_ROWS}

    def blunder(name):
        branch = store.create_branch(name, before.id)
        branch.import_rows(bad_rows)
        branch.attach("asr", {"id": ids[:BAD_TEXTS], "text": ["bad"] * BAD_TEXTS}, replace=True)
        return name

    def work(name):
        branch = store.create_branch(name, main)
        branch.import_rows({"id": [name]})
        branch.attach("vad", {"id": [name], "seconds": [1.0]})
        return name

    def older(number):
        """One in ten repeats the blunder, and one in ten has keys for the bad rows."""
        name = f"{prefix}older/{number}"
        if number % 10 == 0:
            return blunder(name)
        if number % 10 == 1:
            store.create_branch(name, main).attach("lid", {"id": bad_rows["id"], "lang": ["cy"] * BAD_ROWS})
            return name
        return work(name)

    serials, stop = itertools.count(), threading.Event()

    def cycle(_=None):
        return store.merge(work(f"{prefix}job/{next(serials)}"), main)

    def load():
        while not stop.is_set():
            cycle()
            is_loaded.set()

    bad, is_loaded = store.merge(blunder(f"{prefix}bad"), main), threading.Event()
    with ThreadPoolExecutor(2 * WRITERS) as pool:
        list(pool.map(cycle, range(merges)))
        open_branches = list(pool.map(older, range(merges)))
        writers = [pool.submit(load) for _ in range(WRITERS)]
        try:
            is_loaded.wait(60)
            began = time.perf_counter()
            revert = store.revert(bad.id, main)
            seconds = time.perf_counter() - began
        finally:
            stop.set()
        for writer in writers:
            writer.result()
        late = list(pool.map(lambda name: store.merge(name, main), open_branches))
    after = store.snapshot(main)
    return {
        "revert seconds": seconds,
        "revert counts": (revert.added, revert.removed),
        "suppressed": sum(commit.suppressed for commit in late),
        "rows lost or left": after.count()
        - len(ids)
        - next(serials)
        - sum(n % 10 > 1 for n in range(merges)),
        "texts are as before": after.get(ids, ["asr/text"]) == before.get(ids, ["asr/text"]),
        "columns": after.schema.names,
        "texts": after.count("asr/text"),
    }


def scale(folder, *sizes):
    """Reverts merges of 10,000 rows with a key, made when the store was half its size."""
    for size in map(int, sizes):
        path = f"{folder}/{size}"
        store = hedgerow.connect(path)
        trunk, bad = store.create_branch("main"), []

        def write(branch, start, count):
            ids = pa.array(np.arange(start, start + count)).cast(pa.string())
            branch.import_rows({"id": ids, "duration": np.ones(count)})
            branch.attach("p", {"id": ids, "k": np.arange(count)})

        for start in range(0, size, 500_000):
            for number in range(9) if start == size // 2 else ():
                write(store.create_branch(f"bad/{number}", "main"), size + number * 10_000, 10_000)
                bad.append(store.merge(f"bad/{number}", "main"))
            write(trunk, start, 500_000)
        seconds = []
        for merge in bad:
            began = time.perf_counter()
            assert store.revert(merge.id, "main").removed == 20_000
            seconds.append(time.perf_counter() - began)
        print(f"{size:,} rows: first {seconds[0]:.3f} s, median {statistics.median(seconds):.3f} s")


if __name__ == "__main__":
    if sys.argv[1] == "story":
        print(story(hedgerow.connect(sys.argv[2])))
    else:
        scale(*sys.argv[2:])
