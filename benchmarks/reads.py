"""Measure reads: `python -m benchmarks.reads TARGET [CASE...]`, with any token in HEDGEROW_TOKEN.

Each case loads its own branch, unless an earlier run did, and then prints warm figures.
In place of a case, give the name of a ref, such as a trunk that `hedgerow bench` left.
"""

import statistics
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import hedgerow
from hedgerow.bench.data import Corpus, Producer, count_from, seed_of

BATCH = 10_000


def corpus(name: str, payload_bytes: int = 32) -> Corpus:
    return Corpus(seed_of(name), "random", payload_bytes)


def load_rows(branch: hedgerow.Branch, rows: int, batch: int, payload_bytes: int = 32) -> None:
    def load(first: int) -> None:
        branch.import_rows(corpus(branch.name, payload_bytes).rows(count_from(first, batch)))

    in_threads(load, range(0, rows, batch), batch)


def load_key(branch: hedgerow.Branch, producer: Producer, slots: int) -> None:
    def attach(slot: int) -> None:
        numbers = producer.numbers(slot)
        table = pa.table({"id": corpus(branch.name).ids(numbers), "score": producer.values(numbers)})
        branch.attach(producer.name, table)

    in_threads(attach, range(slots), producer.batch_rows)


def in_threads(write: Callable[[int], None], numbers: range, batch: int) -> None:
    """Tiny writes mostly wait for the disk, so many go at once."""
    with ThreadPoolExecutor(32 if batch < 100 else 4) as pool:
        list(pool.map(write, numbers))


def scan(label: str, reader: Callable[[], Iterable[pa.RecordBatch]]) -> None:
    seconds = []
    for _ in range(5):
        began = time.perf_counter()
        rows = sum(map(len, reader()))
        seconds.append(time.perf_counter() - began)
    size_bytes = sum(batch.nbytes for batch in reader())
    median = statistics.median(seconds)
    print(
        f"{label:40}{rows / median / 1e6:9.3f} M rows/s {size_bytes / median / 1e9:6.2f} GB/s"
        f" {median:7.3f} s (first {seconds[0]:.3f}, best {min(seconds):.3f})",
        flush=True,
    )


def get(label: str, snapshot: hedgerow.Snapshot, count: int, columns: list[str] | None = None) -> None:
    """Every call asks for other ids. The first half of the calls warm the caches."""
    draws, seconds = np.random.default_rng(0), []
    every_id = snapshot.scan(["id"]).read_all()["id"].combine_chunks()
    while len(seconds) < 2000 and sum(seconds) < 3:
        ids = every_id.take(draws.choice(len(every_id), count, replace=False))
        began = time.perf_counter()
        snapshot.get(ids, columns)
        seconds.append(time.perf_counter() - began)
    print(f"{label:40}{statistics.median(seconds[len(seconds) // 2 :]) * 1e3:9.2f} ms", flush=True)


def load_clips(branch: hedgerow.Branch) -> None:
    load_rows(branch, 4000, 1000, 128 << 10)


def read_clips(snapshot: hedgerow.Snapshot) -> None:
    scan("128 KB clips", snapshot.scan)
    scan("128 KB clips, shuffled", lambda: snapshot.scan(shuffle=1))
    scan("128 KB clips, one in eight", lambda: snapshot.scan(where=pc.field("lang") == "en"))


def load_narrow(branch: hedgerow.Branch) -> None:
    load_rows(branch, 1000 * BATCH, BATCH)
    for name, slots in ("a", 1000), ("b", 990):
        load_key(branch, Producer(name, False, 1000, BATCH), slots)


def read_narrow(snapshot: hedgerow.Snapshot) -> None:
    columns = ["id", "a/score", "b/score"]
    scan("ids and two keys", lambda: snapshot.scan(columns))
    scan("ids and two keys, shuffled", lambda: snapshot.scan(columns, shuffle=1))
    scan(
        "ids and two keys, half of the rows", lambda: snapshot.scan(columns, where=pc.field("a/score") < 0.5)
    )
    scan("all seven columns", snapshot.scan)
    scan("missing 1%", lambda: snapshot.missing("b", "score"))
    for count in 1, 1000:
        get(f"get {count}, ids and two keys", snapshot, count, columns)
        get(f"get {count}, all seven columns", snapshot, count)


def load_scattered(branch: hedgerow.Branch) -> None:
    load_rows(branch, 300 * BATCH, BATCH, 0)
    for name in "ab":
        load_key(branch, Producer(f"scattered-{name}", True, 3000, BATCH // 10), 1500)


def read_scattered(snapshot: hedgerow.Snapshot) -> None:
    scan("two keys in 3,000 scattered segments", lambda: snapshot.scan(["id", *snapshot.keys()]))


def load_wide(branch: hedgerow.Branch) -> None:
    load_rows(branch, 4 * BATCH, BATCH)
    for first in range(0, 4 * BATCH, BATCH):
        ids, draws = corpus(branch.name).ids(count_from(first, BATCH)), np.random.default_rng(first)
        for producer in range(10):
            keys = {f"k{key}": draws.random(BATCH, np.float32) for key in range(100)}
            branch.attach(f"wide{producer}", pa.table({"id": ids, **keys}))


def read_wide(snapshot: hedgerow.Snapshot) -> None:
    scan("1,000 keys", snapshot.scan)
    scan("two of 1,000 keys", lambda: snapshot.scan(["id", "wide0/k0", "wide9/k99"]))
    get("get 1, 1,000 keys", snapshot, 1)


def load_tiny(branch: hedgerow.Branch) -> None:
    load_rows(branch, 30_000, 10)
    load_key(branch, Producer("tiny", False, 3000, 10), 3000)


def read_tiny(snapshot: hedgerow.Snapshot) -> None:
    scan("6,000 segments of 10 values", snapshot.scan)


def read_any(snapshot: hedgerow.Snapshot) -> None:
    scan(f"{snapshot.count():,} rows, {len(snapshot.schema)} columns", snapshot.scan)
    for count in 1, 1000:
        get(f"get {count}", snapshot, count)


CASES = {
    "clips": (load_clips, read_clips),
    "narrow": (load_narrow, read_narrow),
    "scattered": (load_scattered, read_scattered),
    "wide": (load_wide, read_wide),
    "tiny": (load_tiny, read_tiny),
}


def main(target: str, *cases: str) -> None:
    store = hedgerow.connect(target)
    for case in cases or CASES:
        if case not in CASES:
            read_any(store.snapshot(case))
            continue
        load, read = CASES[case]
        if f"reads/{case}/pin" not in store.pins():
            load(store.create_branch(f"reads/{case}", exist_ok=True))
            store.pin(f"reads/{case}", f"reads/{case}/pin")
        read(store.snapshot(f"reads/{case}/pin"))


if __name__ == "__main__":
    main(*sys.argv[1:])
