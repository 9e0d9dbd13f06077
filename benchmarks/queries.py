"""Filters and SQL beside DuckDB on Parquet: `python benchmarks/queries.py ROWS [--seed N] [--only NAME...]`.

It uses the store in HEDGEROW_STORE, as `benchmarks/local_cluster` sets it, and loads it unless it has these rows. They
have 25 keys, four of them attached in random order. Speakers are text, and a few have far more clips than the rest.
Each trial has a constant that was never asked before, and its answer must equal DuckDB's. `first` is the first trial,
which is also the first use of its columns if the nodes have just started. Times are in milliseconds.
"""

import argparse
import json
import math
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

import hedgerow

BATCH, ROW_GROUP, TRIALS = 10_000, 122_880, 5
KEYS = dict.fromkeys(["vad", "snr", "lid", "pitch", "asr"], "abcd") | {"gain": "a", "mos": "ab", "diar": "ab"}
SCATTERED = "mos", "diar"
LANGUAGES = pa.array(["en", "zh", "es", "hi", "de", "fr", "ja", "sw", "cy", "ga"])


class Corpus:
    """Every cell follows from the seed and its row's number."""

    def __init__(self, rows, seed):
        self.count, self.seed = rows, seed
        clips = np.random.default_rng(seed).lognormal(4.5, 1.3, rows // 50).astype(int) + 1
        self.ends = np.cumsum(clips)
        self.speakers = self.text(np.arange(len(clips)), 1)

    def mix(self, numbers, salt):
        x = (numbers.astype(np.uint64) + np.uint64((self.seed * 100 + salt) << 40)) * np.uint64(
            0x9E3779B97F4A7C15
        )
        x = (x ^ x >> np.uint64(31)) * np.uint64(0xBF58476D1CE4E5B9)
        return x ^ x >> np.uint64(29)

    def even(self, numbers, salt):
        return (self.mix(numbers, salt) >> np.uint64(40)).astype(np.float32) / (1 << 24)

    def text(self, numbers, salt):
        digits = pa.py_buffer(self.mix(numbers, salt).tobytes().hex().encode())
        return pa.Array.from_buffers(pa.binary(16), len(numbers), [None, digits]).cast(pa.string())

    def rows(self, numbers):
        return {
            "id": self.text(numbers, 2),
            "duration": 0.5 + 30 * self.even(numbers, 3) ** 2,
            "speaker": self.speakers.take(self.ends.searchsorted(numbers, "right")),
            "lang": LANGUAGES.take((10 * self.even(numbers, 4) ** 3).astype(int)),
        }

    def keys(self, producer, numbers):
        first = 10 + 4 * list(KEYS).index(producer)
        return {key: self.even(numbers, salt) for salt, key in enumerate(KEYS[producer], first)}


def load(store, corpus, name):
    trunk, batches = store.create_branch(f"{name}/main"), corpus.count // BATCH

    def attach(producer, numbers):
        work = store.create_branch(f"{name}/{producer}/{numbers[0]}", trunk.name)
        work.attach(producer, {"id": corpus.text(numbers, 2)} | corpus.keys(producer, numbers))
        store.merge(work.name, trunk.name)
        store.delete_branch(work.name)

    for numbers in np.split(np.arange(corpus.count), batches):
        trunk.import_rows(corpus.rows(numbers))
    with ThreadPoolExecutor(12) as pool:
        for at, producer in enumerate(sorted(KEYS, key=lambda each: each not in SCATTERED)):
            rng = np.random.default_rng([corpus.seed, at])
            order = rng.permutation(corpus.count) if producer in SCATTERED else np.arange(corpus.count)
            list(pool.map(attach, [producer] * batches, np.split(order, batches)))
    store.pin(trunk.name, name)
    time.sleep(10)  # For the last bundles.


def write_parquet(corpus, path):
    def group(start):
        numbers = np.arange(start, min(start + ROW_GROUP, corpus.count))
        keys = {f"{it}/{key}": column for it in KEYS for key, column in corpus.keys(it, numbers).items()}
        return pa.table(corpus.rows(numbers) | keys)

    with pq.ParquetWriter(path, group(0).schema, use_dictionary=["lang", "speaker"]) as writer:
        for start in range(0, corpus.count, ROW_GROUP):
            writer.write_table(group(start))
    # DuckDB adds Bloom filters, so that it too can skip by a speaker.
    duckdb.sql(f"copy (from '{path}') to '{path}.new' (format parquet)")
    os.replace(f"{path}.new", path)


def timed(work):
    began = time.perf_counter()
    answer = work()
    return 1e3 * (time.perf_counter() - began), answer


def are_same(ours, theirs):
    return len(ours) == len(theirs) and all(
        a[0] == b[0] and math.isclose(a[1], b[1], rel_tol=1e-6)
        for a, b in zip(sorted(ours), sorted(theirs), strict=True)
    )


def report(name, ours, others, other="duckdb"):
    figures = {
        "first": ours[0],
        "median": median(ours[1:]),
        "worst": max(ours[1:]),
        other: median(others[1:]),
    }
    figures["ratio"] = figures["median"] / figures[other]
    print(json.dumps({"name": name} | {key: round(value, 2) for key, value in figures.items()}), flush=True)


def measure(store, corpus, name, path, only):
    rng, threads = np.random.default_rng(), len(os.sched_getaffinity(0))
    db = duckdb.connect(config={"threads": threads})

    def speaker():
        return f"speaker == '{corpus.rows(rng.integers(corpus.count, size=1))['speaker'][0]}'"

    def on_parquet(query):
        return db.sql(query.replace("samples", f"'{path}'")).fetchall()

    def on_store(query, **options):
        db.register("samples", store.snapshot(name).to_dataset(**options))
        return db.sql(query).fetchall()

    def count_speaker():
        where = speaker()
        return lambda: [
            ("", store.snapshot(name).count(where=where))
        ], f"select '', count(*) from samples where {where}"

    def select(key):
        limit = rng.integers(2400, 2700) / (1 << 24) + rng.integers(1, 256) / (1 << 36)

        def scan():
            table = store.snapshot(name).scan(["id", "duration"], where=pc.field(key) < limit).read_all()
            return list(zip(*table.to_pydict().values(), strict=True))

        return scan, f"""select id, duration from samples where "{key}" < {limit:.17e}::float"""

    def mean(column, **options):
        query = f"""select lang, avg("{column}" + {rng.random()}::double) from samples group by lang"""
        return lambda: on_store(query, **options), query

    def later(where):
        """The same filter again, and then after a commit of ten rows."""
        branch, again, after = store.create_branch(f"{name}/{rng.integers(1 << 60)}", name), [], []
        for trial in range(TRIALS + 1):
            count = store.snapshot(branch.name).count(where=(asked := where()))
            again.append(timed(lambda asked=asked: store.snapshot(branch.name).count(where=asked)))
            numbers = corpus.count + 10 * trial + np.arange(10)
            branch.import_rows(corpus.rows(numbers) | {"speaker": ["new"] * 10})
            after.append(timed(lambda asked=asked: store.snapshot(branch.name).count(where=asked)))
            assert again[-1][1] == after[-1][1] == count
        return [[took for took, _ in each] for each in (after, again)]

    queries = {
        "count_speaker": count_speaker,
        "select_ordered_key": lambda: select("snr/a"),
        "select_scattered_key": lambda: select("mos/a"),
        "mean_of_column": lambda: mean("duration"),
        "mean_of_scattered_key": lambda: mean("diar/b"),
        "mean_of_column_by_dictionary": lambda: mean("duration", dictionaries=True),
        "mean_of_scattered_key_by_dictionary": lambda: mean("diar/b", dictionaries=True),
    }
    for label in filter(only, queries):
        ours, theirs = [], []
        for work, query in (queries[label]() for _ in range(TRIALS + 1)):
            (took, answer), (wanted_took, wanted) = timed(work), timed(lambda query=query: on_parquet(query))
            assert are_same(answer, wanted), query
            ours.append(took), theirs.append(wanted_took)
        report(label, ours, theirs)
    filters = {"speaker_later": speaker, "key_later": lambda: pc.field("mos/b") > rng.random()}
    for label in filter(only, filters):
        report(label, *later(filters[label]), "repeat")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("rows", type=int, help="a multiple of 10,000")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="*")
    parser.add_argument("--parquet", type=Path, help="keep the Parquet file here, for the next run")
    options = parser.parse_args()
    store = hedgerow.connect(os.environ["HEDGEROW_STORE"], os.environ.get("HEDGEROW_TOKEN"))
    corpus = Corpus(options.rows, options.seed)
    if (name := f"queries-{options.rows}-{options.seed}") not in store.pins():
        load(store, corpus, name)
    with tempfile.TemporaryDirectory() as folder:
        if not (path := options.parquet or Path(folder, "samples.parquet")).exists():
            write_parquet(corpus, path)
        measure(store, corpus, name, path, lambda label: options.only is None or label in options.only)


if __name__ == "__main__":
    main()
