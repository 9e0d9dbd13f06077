"""How fast a cluster refills a largest minority of its disks, idle and beside cycles, and how long `check` takes.

    python benchmarks/refill.py DIR [--nodes 7] [--fill-seconds 15] STEP...

A step is `check`, or the cycles a second beside which to refill, which may be 0. Only the objects are wiped, so the
index and the journal need no repair. A new `DIR` is filled first, and an old one is used again.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import click

import hedgerow
from hedgerow.cluster import local

HEDGEROW = sys.executable, "-m", "hedgerow"
POLL_SECONDS = 0.2


def bench(cluster: dict, *options: object) -> subprocess.Popen[str]:
    """It returns once the cycles have begun."""
    command = [
        *HEDGEROW,
        "bench",
        "--store",
        cluster["url"],
        "--json",
        "--base",
        "refill",
        "--processes",
        "2",
    ]
    command += ["--check-fraction", "0.001", *map(str, options)]
    environment = os.environ | {"HEDGEROW_TOKEN": cluster["token"]}
    running = subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    assert running.stderr
    next(line for line in running.stderr if "Warming up" in line)
    return running


def stored_bytes(nodes: list[dict]) -> int:
    return sum(it.stat().st_size for node in nodes for it in Path(node["data"], "objects").glob("0*/*"))


def refill(folder: Path, rate: float, seconds: float) -> None:
    cluster = local.up(folder)
    wiped = cluster["nodes"][len(cluster["nodes"]) // 2 + 1 :]
    size_bytes = stored_bytes(wiped)
    local.down(folder)
    for node in wiped:
        shutil.rmtree(Path(node["data"], "repair"))
        for epoch in Path(node["data"], "objects").glob("0*/"):
            shutil.rmtree(epoch)
    cluster, began = local.up(folder), time.monotonic()
    load = bench(cluster, "--rate", rate, "--seconds", seconds) if rate else None
    loaded_at, store = time.monotonic(), hedgerow.connect(cluster["url"], cluster["token"])
    while not all(node["whole"] for node in store.status()["nodes"]):
        time.sleep(POLL_SECONDS)
    took = time.monotonic() - began
    line = f"{len(wiped)} disks, {size_bytes / 1e6:,.0f} MB: {took:.1f} s, {size_bytes / took / 1e6:.0f} MB/s"
    if load:
        report = json.loads(load.communicate()[0])
        cycle = report["figures"]["whole"]["cycle"]
        line += f", beside {rate:g} cycles a second from {loaded_at - began:.1f} s on"
        line += f": cycle p50 {cycle['p50_ms']:.0f} and p99 {cycle['p99_ms']:.0f} ms, {len(report['problems'])} wrong"
    print(line, flush=True)


def check(folder: Path) -> None:
    cluster = local.up(folder)
    size_bytes, began = stored_bytes(cluster["nodes"]), time.monotonic()
    report = hedgerow.connect(cluster["url"], cluster["token"], timeout=3600).check()
    took = time.monotonic() - began
    print(
        f"check: {report.objects:,} objects in {took:.1f} s, {size_bytes / took / 1e6:.0f} MB/s, {report.findings}"
    )


@click.command(help=__doc__)
@click.argument("folder", type=Path)
@click.argument("steps", nargs=-1)
@click.option("--nodes", default=7)
@click.option("--fill-seconds", default=15.0)
@click.option("--load-seconds", default=20.0)
def main(folder: Path, steps: list[str], nodes: int, fill_seconds: float, load_seconds: float) -> None:
    try:
        if not folder.exists():
            cluster = local.up(folder, nodes, 1)
            bench(cluster, "--lean", "--saturate", 24 * nodes, "--seconds", fill_seconds).communicate()
        for step in steps:
            check(folder) if step == "check" else refill(folder, float(step), load_seconds)
    finally:
        local.down(folder)


if __name__ == "__main__":
    main()
