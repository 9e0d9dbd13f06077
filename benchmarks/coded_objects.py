"""What a local cluster stores and spends for audio and for cycles, and how it reads with a minority dead.

    python benchmarks/coded_objects.py DIR NODES

It uses only what users have, so any release's Python can run it. It prints one line of JSON.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median
from typing import Any

import click
import psutil
import pyarrow as pa
from blake3 import blake3

import hedgerow

CLIP_BYTES, CLIPS, IMPORTS = 128_000, 250, 8
ROWS = 200_000


def run(*words: object) -> str:
    return subprocess.check_output([sys.executable, "-m", "hedgerow", *map(str, words)], text=True)


def processes(nodes: list[dict[str, Any]]) -> list[psutil.Process]:
    tops = [psutil.Process(node["pid"]) for node in nodes]
    return [process for top in tops for process in (top, *top.children(recursive=True))]


def clip(id: str) -> bytes:
    return blake3(id.encode()).digest(CLIP_BYTES)


def seconds(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def read(clips: hedgerow.Snapshot, rows: hedgerow.Snapshot, ids: list[str]) -> dict[str, float]:
    def get() -> None:
        id = random.choice(ids)
        assert clips.get([id], ["payload"])["payload"].to_pylist() == [clip(id)]

    gets = [seconds(get) for _ in range(300)]
    table = clips.scan(["id", "payload"]).read_all()
    assert sorted(table["id"].to_pylist()) == sorted(ids)
    assert all(row["payload"] == clip(row["id"]) for row in table.to_pylist())
    scans = [seconds(lambda: clips.scan(["id", "payload"]).read_all()) for _ in range(5)]
    return {
        "get_ms": round(1e3 * median(gets), 2),
        "slowest_get_ms": round(1e3 * max(gets)),
        "scan_mb_s": round(len(ids) * CLIP_BYTES / median(scans) / 1e6),
        "row_scan_ms": round(1e3 * median(seconds(lambda: rows.scan().read_all()) for _ in range(5))),
    }


def measure(folder: Path) -> dict[str, Any]:
    cluster = json.loads((folder / "cluster.json").read_text())
    os.environ["HEDGEROW_TOKEN"], nodes = cluster["token"], cluster["nodes"]

    def spent() -> tuple[float, float, float]:
        stored = sum(path.stat().st_blocks * 512 for path in folder.glob("node*/objects/0*/*"))
        return stored, sum(sum(process.cpu_times()[:2]) for process in processes(nodes)), time.monotonic()

    store = hedgerow.connect(cluster["url"], cluster["token"])
    branch, ids = store.create_branch("audio"), [str(number) for number in range(CLIPS * IMPORTS)]
    tables = pa.table({"id": ids, "payload": list(map(clip, ids))}).to_batches(CLIPS)
    before = spent()
    for batch in tables:
        branch.import_rows(pa.table(batch))
    stored, cpu, took = ((b - a) / len(ids) / CLIP_BYTES for a, b in zip(before, spent(), strict=True))
    bench = f"--rows {ROWS} --base rows --processes 2 --rate 10 --seconds 8 --open-branches 10 --json"
    report = json.loads(run("bench", "--store", cluster["url"], *bench.split()))
    snapshots = store.snapshot("audio"), store.snapshot(f"bench/base/rows-random-32-at-{ROWS}")
    found = {
        "audio": {"times_stored": round(stored, 2), "cpu_s_gb": round(cpu * 1e9, 1), "mb_s": 1e-6 // took},
        "cycle": report["figures"]["costs"],
        "healthy": read(*snapshots, ids),
    }
    for process in processes(nodes[len(nodes) // 2 + 1 :]):
        process.kill()
    return found | {"minority_dead": read(*snapshots, ids)}


@click.command(help=__doc__)
@click.argument("folder", type=Path)
@click.argument("nodes", type=int)
def main(folder: Path, nodes: int) -> None:
    folder.mkdir()
    try:
        run("cluster", "up", folder, "--nodes", nodes, "--cores", 1)
        print(json.dumps({"nodes": nodes} | measure(folder)), flush=True)
    finally:
        run("cluster", "down", folder)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
