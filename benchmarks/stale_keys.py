"""What it costs to find and recompute stale values in a chain of three producers.

python benchmarks/stale_keys.py FOLDER [--rows N] [--corrected N] [--batch-size N] [--workers N]

It builds the chain in a new store, and corrects scattered values of the first producer. Then, for each later one, it
times `snapshot.stale` in new processes, kills a run in its third batch, runs it again, and counts what `fn` was given.
"""

import argparse
import multiprocessing
import os
import signal
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import hedgerow

CHAIN = {"asr": "x", "norm": "asr/y", "score": "norm/y"}
IMPORT_ROWS = 1 << 19
REFRESH_BATCH = 250
SPAWN = multiprocessing.get_context("spawn")


def ids(numbers: np.ndarray) -> pa.Array:
    return pc.utf8_lpad(pa.array(numbers).cast(pa.string()), 10, "0")


def successor(rows: pa.Table) -> dict:
    return {"id": rows["id"], "y": pc.add(rows.column(1), 1).cast(pa.int32())}


def enrich(folder: Path, producer: str, batch_size: int, fn=successor) -> None:
    store = hedgerow.connect(folder / "store")
    store.enrich("main", producer, ["y"], fn, ["id", CHAIN[producer]], batch_size=batch_size)


def refresh(folder: Path, producer: str, dies_in: int) -> None:
    batches = []

    def fn(rows: pa.Table) -> dict:
        with (folder / f"{producer}.calls").open("a") as calls:
            calls.writelines(f"{each}\n" for each in rows["id"].to_pylist())
        batches.append(rows)
        if len(batches) == dies_in:
            os.kill(os.getpid(), signal.SIGKILL)
        return successor(rows)

    enrich(folder, producer, REFRESH_BATCH, fn)


def find(folder: Path, producer: str) -> tuple[float, list[str]]:
    snapshot = hedgerow.connect(folder / "store").snapshot("main")
    snapshot.get(ids(np.arange(1)), ["id"])  # It opens the index.
    began = time.perf_counter()
    found = snapshot.stale(producer, "y").read_all()["id"].to_pylist()
    return time.perf_counter() - began, found


def anew(work, *args):
    with ProcessPoolExecutor(1, SPAWN) as pool:
        return pool.submit(work, *args).result()


def build(folder: Path, rows: int, batch_size: int, workers: int) -> None:
    main = hedgerow.connect(folder / "store").create_branch("main")
    for start in range(0, rows, IMPORT_ROWS):
        numbers = np.arange(start, min(start + IMPORT_ROWS, rows), dtype=np.int32)
        main.import_rows({"id": ids(numbers), "x": numbers})
    with ProcessPoolExecutor(workers, SPAWN) as pool:
        for producer in CHAIN:
            began = time.perf_counter()
            list(pool.map(partial(enrich, folder, producer), [batch_size] * workers))
            print(f"{producer}: {rows:,} values in {time.perf_counter() - began:.1f} s", flush=True)


def correct(folder: Path, rows: int, count: int) -> None:
    store = hedgerow.connect(folder / "store")
    corrected = ids(np.sort(np.random.default_rng().choice(rows, count, replace=False)))
    wrong = store.snapshot("main").get(corrected, ["asr/y"])["asr/y"]
    store.branch("main").attach(
        "asr", {"id": corrected, "y": pc.add(wrong, 5).cast(pa.int32())}, replace=True
    )
    for producer in "norm", "score":
        searches = [anew(find, folder, producer) for _ in range(3)]
        assert all(found == corrected.to_pylist() for _, found in searches)
        (folder / f"{producer}.calls").write_text("")
        for dies_in in 3, 0:
            began = time.perf_counter()
            (process := SPAWN.Process(target=refresh, args=(folder, producer, dies_in))).start()
            process.join()
            assert process.exitcode == (-signal.SIGKILL if dies_in else 0)
        seconds, calls = (
            time.perf_counter() - began,
            Counter((folder / f"{producer}.calls").read_text().split()),
        )
        assert sorted(calls) == corrected.to_pylist()
        after, left = anew(find, folder, producer)
        assert not left
        print(
            f"{producer}: found {count:,} in {', '.join(f'{each:.2f}' for each, _ in searches)} s; "
            f"computed {calls.total():,}; the rerun took {seconds:.1f} s; found none in {after:.3f} s"
        )
    found = store.snapshot("main").get(corrected, ["asr/y", "score/y"])
    assert pc.add(found["asr/y"], 2).to_pylist() == found["score/y"].to_pylist()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--corrected", type=int, default=2000)
    parser.add_argument("--batch-size", type=int, default=1024)
    parser.add_argument("--workers", type=int, default=2)
    args = parser.parse_args()
    if not args.folder.exists():
        args.folder.mkdir(parents=True)
        build(args.folder, args.rows, args.batch_size, args.workers)
    correct(args.folder, args.rows, args.corrected)


if __name__ == "__main__":
    main()
