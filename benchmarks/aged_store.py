"""What an aged cluster costs to use and to keep. Run it at two ages, and compare.

    python benchmarks/aged_store.py FOLDER JOBS [ROW...]

It starts the cluster in FOLDER, or three new nodes, ages it to JOBS if it is younger, measures the rows, and stops it.
Each row is a function of that name here. Some write, and leave the store a little older.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from statistics import median

import numpy as np
import psutil

import hedgerow
from hedgerow.bench.ageing.history import History
from hedgerow.bench.settings import Settings

FOLDER, JOBS = Path(sys.argv[1]), int(sys.argv[2])
CORES = len(os.sched_getaffinity(0))
HISTORY = History(Settings(run="", base="old", batch_rows=10, age=JOBS))
PINS = 30


def command(*words):
    subprocess.run([sys.executable, "-m", "hedgerow", *map(str, words)], check=True, stdout=sys.stderr)


def seconds(work, *arguments):
    began = time.perf_counter()
    work(*arguments)
    return round(time.perf_counter() - began, 4)


def processes():
    for node in json.loads((FOLDER / "cluster.json").read_text())["nodes"]:
        for process in psutil.Process(node["pid"]).children():
            with suppress(psutil.Error, IndexError):
                yield process.cmdline()[-1] if "-m" in process.cmdline() else process.name(), process


def age_by(store, more):
    prefix = HISTORY.pin("")
    done = max((int(pin.removeprefix(prefix)) for pin in store.pins() if pin.startswith(prefix)), default=0)
    if done < (wanted := max(done, JOBS) + more):
        size = f"--age {wanted} --processes {max(1, CORES // 3)} --saturate {4 * CORES}"
        options = f"--base old --batch-rows 10 --check-fraction {0 if more else 1} {size}"
        command("bench", "--store", os.environ["HEDGEROW_STORE"], *options.split())


def recent(store, count, step):
    """The merges that followed most of the jobs."""
    return [commit.id for commit in store.log(HISTORY.trunk, limit=min(count * step, JOBS // 3))][::step]


def getter(store, count, seed):
    """It gets one scattered key for rows of as many different merges, all from the first half of the history."""
    scattered = [each for each in HISTORY.enrichments if each.producer.scattered]
    producer, done = max(scattered, key=lambda each: each.jobs.searchsorted(JOBS // 2))
    slots = np.random.default_rng(seed).permutation(done.searchsorted(JOBS // 2))[:count]
    numbers = producer.numbers_at(slots, np.zeros(len(slots), int))
    ids, values = HISTORY.corpus.ids(numbers).to_pylist(), producer.values(numbers).tolist()

    def get(commit):
        assert store.snapshot(commit).get(ids, [producer.column])[0].to_pylist() == values

    return get


def memory(store):
    """MB of the largest process of each role, without mapped files."""
    most = Counter()
    for role, process in processes():
        most[role] = max(most[role], process.memory_info().rss - process.memory_info().shared >> 20)
    return most


def jobs(store, count=8000):
    before = sum(sum(process.cpu_times()[:2]) for _, process in processes())
    age_by(store, count)
    spent = sum(sum(process.cpu_times()[:2]) for _, process in processes()) - before
    return {"server_cpu_ms": round(1e3 * spent / count, 1)}


def commits(store):
    """Gets of 16 ids, each on another commit, as jobs make them on their own branches."""
    times, peak = [], 0
    for at, commit in enumerate(recent(store, 3000, 1)):
        times.append(seconds(getter(store, 16, at), commit))
        if at % 50 == 0:
            peak = max(peak, memory(store)["front"])
    return {"seconds": median(times), "front_peak_mb": peak}


def pins(store):
    """A get of 2,000 ids, again and again on one pin, and then on 30 in turn."""
    get, several = getter(store, 2000, random.randrange(1 << 32)), recent(store, PINS, 300)
    return {
        len(set(turns)): median([seconds(get, commit) for commit in turns * 2][len(turns) :])
        for turns in (several[:1] * PINS, several)
    }


def scan(store):
    """The trunk's rows three times, and then the same rows after one large import. The first of each is cold."""
    columns = [name for name in store.snapshot(HISTORY.trunk).schema.names if "/" not in name]
    large = store.create_branch(f"large/{os.urandom(4).hex()}")
    found = {}
    for name, ref in ("small", HISTORY.trunk), ("large", large.name):
        snapshot = store.snapshot(ref)
        found[name] = [seconds(lambda it: it.scan(columns).read_all(), snapshot) for _ in range(3)]
        if name == "small":
            large.import_rows(snapshot.scan(columns).read_all())
    store.delete_branch(large.name, force=True)
    return found


def gc(store):
    """The first, and then one with little new."""
    first = seconds(command, "gc")
    age_by(store, 100)
    return first, seconds(command, "gc")


def backup(store):
    with tempfile.TemporaryDirectory(dir=FOLDER.parent) as folder:
        first = seconds(command, "backup", "--to", folder)
        age_by(store, 100)
        command("gc")
        again = seconds(command, "backup", "--to", folder)
        return {"seconds": (first, again), "files": sum(len(names) for *_, names in os.walk(folder))}


def check(store):
    return seconds(command, "check")


def restart(store):
    command("cluster", "down", FOLDER)
    return seconds(command, "cluster", "up", FOLDER)


if __name__ == "__main__":
    shape = [] if FOLDER.exists() else ["--nodes", 3, "--cores", max(1, CORES // 5)]
    command("cluster", "up", FOLDER, *shape)
    try:
        cluster = json.loads((FOLDER / "cluster.json").read_text())
        os.environ.update(HEDGEROW_STORE=cluster["url"], HEDGEROW_TOKEN=cluster["token"])
        store = hedgerow.connect(cluster["nodes"][0]["url"], cluster["token"])
        age_by(store, 0)
        found = {row: globals()[row](store) for row in sys.argv[3:]}
    finally:
        command("cluster", "down", FOLDER)
    print(json.dumps(found))
