"""Samples a second that `enrich` commits with a free `fn`, against plain attach cycles on the same cluster.

python benchmarks/enrichment.py FOLDER [--rows N] [--workers N] [--batch-size N]...
"""

import argparse
import multiprocessing
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import hedgerow
import hedgerow.client.enrich.worker
from hedgerow.cluster import local
from hedgerow.enrich.protocol import SURVEY_ROWS, FindGaps, GetScope, Job, Survey

IMPORT_ROWS = 50_000


def ids(numbers: np.ndarray) -> pa.Array:
    return pc.utf8_lpad(pa.array(numbers).cast(pa.string()), 16, "0")


def free(rows: pa.Table) -> pa.Table:
    return pa.table({"id": rows["id"], "y": np.zeros(len(rows), np.float32)})


def cycles(store: hedgerow.Store, producer: str, size: int, rows: int, workers: int, worker: int) -> None:
    for start in range(worker * size, rows, workers * size):
        branch = store.create_branch(f"{producer}-{start}", "main")
        branch.attach(producer, free(pa.table({"id": ids(np.arange(start, min(start + size, rows)))})))
        store.merge(branch.name, "main")
        store.delete_branch(branch.name)


def enrich(store: hedgerow.Store, producer: str, size: int, rows: int, workers: int, worker: int) -> None:
    store.enrich("main", producer, ["y"], free, ["id"], batch_size=size)


def seconds(work) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def compare(store: hedgerow.Store, rows: int, workers: int, size: int) -> None:
    rates = {cycles: [], enrich: []}
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
        list(pool.map(time.sleep, [1] * workers))
        for turn in range(3):
            for way, found in rates.items():
                producer = f"{way.__name__}-{size}-{turn}"
                work = partial(way, store, producer, size, rows, workers)
                found.append(rows / seconds(lambda work=work: list(pool.map(work, range(workers)))))
                assert store.snapshot("main").count(f"{producer}/y") == rows
    plain, leased = map(statistics.median, rates.values())
    print(f"batches of {size:,}: cycles {plain:,.0f}/s, enrich {leased:,.0f}/s, ratio {leased / plain:.2f}")


def search(store: hedgerow.Store, rows: int) -> None:
    """The cost of a rerun with a scattered 1% missing, and with nothing missing, against a scan."""
    done = np.flatnonzero(np.random.default_rng(0).random(rows) >= 0.01)
    store.branch("main").attach("rerun", free(pa.table({"id": ids(done)})))
    rerun = partial(store.enrich, "main", "rerun", ["y"], free, ["id"], batch_size=10_000)
    scan = seconds(lambda: store.snapshot("main").scan(["id", "rerun/y"]).read_all())
    scope = store.session.call(GetScope("main", "rerun", ("y",)))
    job, starts = Job("main", scope.line, "rerun", ("y",), b""), range(0, rows, SURVEY_ROWS)
    surveys = [Survey(0, scope.commit, start, min(start + SURVEY_ROWS, rows)) for start in starts]
    find = seconds(lambda: [store.session.call(FindGaps(job, survey, [], ["id"])) for survey in surveys])
    print(f"scan {scan:.3f} s, finding 1% {find:.3f} s")
    print(f"rerun of 1% {seconds(rerun):.3f} s, rerun of nothing {seconds(rerun):.4f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder")
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--batch-size", type=int, action="append")
    options = parser.parse_args()
    try:
        cluster = local.up(options.folder, 3, cores=2)
        store = hedgerow.connect(cluster["url"], cluster["token"])
        trunk = store.create_branch("main")
        for start in range(0, options.rows, IMPORT_ROWS):
            trunk.import_rows(pa.table({"id": ids(np.arange(start, min(start + IMPORT_ROWS, options.rows)))}))
        for size in options.batch_size or [1024, 10_000]:
            compare(store, options.rows, options.workers, size)
        search(store, options.rows)
    finally:
        local.down(options.folder)


if __name__ == "__main__":
    main()
