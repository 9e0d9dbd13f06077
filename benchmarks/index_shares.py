"""What the index costs on a local cluster, and the pause when three holders of one share are killed.

    python benchmarks/index_shares.py DIR [--nodes 13] [--marked 3] [--rows 1000000] [--seconds 8]

Run it with each release's Python. `--marked` puts the index on that many nodes. Needs Linux.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import click
import psutil

import hedgerow
from hedgerow.cluster.settings import setup


def run(*words, **options):
    command = [sys.executable, "-m", "hedgerow", *map(str, words)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout


def memory_mb(nodes):
    by_role = Counter()
    for node in nodes:
        for child in psutil.Process(node["pid"]).children():
            by_role[child.cmdline()[-1]] += (child.memory_info().rss - child.memory_info().shared) // 10**6
    files = sum(it.stat().st_size for node in nodes for it in Path(node["data"]).glob("index/*/*.run*"))
    return f"{by_role.total()} MB in all, {by_role['index']} in the index, and {files // 10**6} in its files"


def cpu_seconds(nodes):
    children = [child for node in nodes for child in psutil.Process(node["pid"]).children()]
    return Counter({(it.cmdline()[-1], it.pid): sum(it.cpu_times()[:2]) for it in children})


def pause(cluster, store, ref):
    """Of look-ups by id, whose answers it checks."""
    snapshot = store.snapshot(ref)
    ids = next(iter(snapshot.scan(["id"])))["id"].to_pylist()[:500]
    folders = [(it.name, node) for node in cluster["nodes"] for it in Path(node["data"]).glob("index/*")]
    victims = [node for name, node in folders if name == folders[-1][0]][-3:]
    before = cpu_seconds(others := [node for node in cluster["nodes"] if node not in victims])
    for node in victims:
        os.killpg(node["pid"], signal.SIGKILL)
    began = time.monotonic()
    while time.monotonic() - began < 300:
        with suppress(hedgerow.Unavailable):
            assert snapshot.get(ids, ["id"])["id"].to_pylist() == ids
            print(f"paused for {time.monotonic() - began:.1f} s")
            spent = (cpu_seconds(others) - before).most_common()
            for role in "index", "blobs":
                print(f"CPU seconds of each {role}:", *(f"{it:.1f}" for (its, _), it in spent if its == role))
            return
    raise TimeoutError


@click.command()
@click.argument("parent")
@click.option("--nodes", default=13)
@click.option("--marked", default=0)
@click.option("--rows", default=1_000_000)
@click.option("--batch-rows", default=10_000)
@click.option("--seconds", default=8, help="With 0, it only loads the rows, with no payloads.")
def main(parent, nodes, marked, rows, batch_rows, seconds):
    with tempfile.TemporaryDirectory(dir=parent) as name:
        folder = Path(name)
        entries = [
            {"name": f"n{at}", "host": "127.0.0.1", "port": port, "data": f"n{at}", "index": at < marked}
            for at, port in enumerate(setup.reserve(folder, nodes))
        ]
        setup.create(folder, {"cores": 1}, entries)
        try:
            run("cluster", "up", folder)
            cluster = json.loads((folder / "cluster.json").read_text())
            load = ["--lean", "--saturate", 32, "--seconds", seconds, "--check-fraction", 0.05]
            said = run(
                *("bench", "--store", cluster["url"], "--json", "--base", "b", "--rows", rows),
                *([*load, "--batch-rows", batch_rows] if seconds else ["--load-only", "--payload-bytes", 0]),
                env=os.environ | {"HEDGEROW_TOKEN": cluster["token"]},
            )
            if seconds:
                figures = json.loads(said)["figures"]
                costs = figures["costs"]["server"]
                line = f"{figures['whole']['cycles_per_second']} cycles/s; ms a cycle: {costs['cpu_ms']}"
                print(re.sub(r"(\.\d\d)\d+", r"\1", f"{line} {costs['cpu_ms_by_role']} {costs['wire']}"))
            print(memory_mb(cluster["nodes"]))
            store = hedgerow.connect(cluster["url"], token=cluster["token"])
            ref = f"bench/base/b-random-{32 if seconds else 0}-at-{rows}"
            pause(cluster, store, ref)
        finally:
            run("cluster", "down", folder)
            for log in folder.glob("*.log"):
                print(log.read_text(), file=sys.stderr)


if __name__ == "__main__":
    main()
