"""What a long history costs, on a local cluster of three that `aging.py` has filled. The cluster must be up.

    python benchmarks/history.py FOLDER rows catch-up restart refill rows backup

Each line gives wall time, and the CPU time of all the nodes' processes, background work included.
"""

import json
import os
import shutil
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil
from aging import connect

from hedgerow.cluster import local

NODE = int(os.environ.get("NODE", 3)) - 1
"""The one that is restarted, emptied and read through. The first two hold the index."""
OTHER = (NODE + 1) % 3


def nodes(folder: Path) -> list[dict]:
    return json.loads((folder / "cluster.json").read_text())["nodes"]


def workers(node: dict) -> list[psutil.Process]:
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(node["pid"]).children()
    return []


def cpu_seconds(folder: Path) -> Counter[str]:
    spent = Counter[str]()
    for process in (each for node in nodes(folder) for each in workers(node)):
        spent[process.cmdline()[-1]] += sum(process.cpu_times()[:2])
    return spent


@contextmanager
def timed(folder: Path, what: str) -> Iterator[None]:
    before, began = cpu_seconds(folder), time.monotonic()
    yield
    seconds, spent = time.monotonic() - began, cpu_seconds(folder) - before
    roles = ", ".join(f"{role} {it:.1f}" for role, it in spent.most_common(4))
    print(f"{what}: {seconds:.2f} s; CPU {spent.total():.1f} s ({roles})", flush=True)


def rows(folder: Path) -> None:
    for node in OTHER, NODE:
        version, rng, spent = connect(folder, node).snapshot("main"), np.random.default_rng(), []
        for _ in range(30):
            before = cpu_seconds(folder)
            assert version.take(rng.choice(len(version), 1000, replace=False)).num_rows == 1000
            after = cpu_seconds(folder) - before
            spent.append(after["front"] + after["blobs"])
        means = (statistics.mean(spent[start : start + 10]) for start in (0, 10, 20))
        print(f"1,000 rows through node{node + 1}, CPU s by tens:", *map("{:.3f}".format, means), flush=True)


def catch_up(folder: Path) -> None:
    def elections() -> int:
        return sum(log.read_text().count("the journal is leading") for log in folder.glob("node?.log"))

    store, before = connect(folder, 0), elections()
    for turn in "first", "next":
        branch = store.create_branch(f"behind/{os.urandom(4).hex()}", "old")
        with timed(folder, f"catch up, {turn} team"):
            added = store.merge("main", into=branch.name).added
        assert added == len(store.snapshot("main"))
    print(f"{elections() - before} elections", flush=True)


def restart(folder: Path, is_emptied: bool = False) -> None:
    node, store = nodes(folder)[NODE], connect(folder, OTHER)
    os.killpg(node["pid"], signal.SIGKILL)
    time.sleep(2)
    if is_emptied:
        shutil.rmtree(node["data"])
    with timed(folder, "refill" if is_emptied else "restart"):
        began = time.monotonic()
        local.start(folder, node["name"])
        print(f"  serves after {time.monotonic() - began:.2f} s")
        while local.await_whole(folder):
            pass
        print(f"  whole after {time.monotonic() - began:.2f} s")
        while store.status()["spare_failures"] < 1:
            time.sleep(0.1)
    sizes = {
        it.cmdline()[-1]: it.memory_info() for it in workers(nodes(folder)[NODE]) if "-m" in it.cmdline()
    }
    print("  MB of its own:", {role: it.rss - it.shared >> 20 for role, it in sizes.items()}, flush=True)


def backup(folder: Path) -> None:
    with tempfile.TemporaryDirectory(dir=folder) as target:
        for what in "backup", "backup again":
            own = time.process_time()
            with timed(folder, what):
                copied = connect(folder).backup(target)
            own = time.process_time() - own
            print(f"  {copied.objects:,} objects, {copied.bytes >> 20} MB; own CPU {own:.1f} s", flush=True)


ROWS = {
    "rows": rows,
    "catch-up": catch_up,
    "restart": restart,
    "refill": lambda folder: restart(folder, is_emptied=True),
    "backup": backup,
}

if __name__ == "__main__":
    for row in sys.argv[2:]:
        ROWS[row](Path(sys.argv[1]))
