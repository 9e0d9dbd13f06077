"""Merges, imports of audio and reads, while a local cluster grows, loses a largest minority, and shrinks.

    python benchmarks/changing_machines.py FOLDER [--nodes 9] [--rate 10] [--audio-mb 500]

For each step it prints the seconds that it took, and the waits of the merges and reads meanwhile.
It checks every answer.
"""

import argparse
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np

import hedgerow
from hedgerow.cluster import local

WRITERS = 8
CLIP_BYTES = 128_000


def clip(id: str) -> bytes:
    return hashlib.shake_128(id.encode()).digest(CLIP_BYTES)


class Load:
    def __init__(self, store: hedgerow.Store) -> None:
        self.store, self.ids, self.is_done = store, list[str](), threading.Event()
        self.waits: dict[str, list[float]] = {"merge": [], "get": []}

    def cycle(self, clips: int = 2) -> None:
        ids = [uuid.uuid4().hex for _ in range(clips)]
        self.store.create_branch(ids[0], "main").import_rows({"id": ids, "payload": list(map(clip, ids))})
        began = time.monotonic()
        assert self.store.merge(ids[0], "main").added == clips
        self.waits["merge"].append(time.monotonic() - began)
        self.ids += ids

    def read(self) -> None:
        ids, began = random.sample(self.ids, 4), time.monotonic()
        found = self.store.snapshot("main").get(ids)
        self.waits["get"].append(time.monotonic() - began)
        assert found["payload"].to_pylist() == list(map(clip, ids))

    def repeat(self, work: Callable[[], None], seconds: float) -> None:
        due = time.monotonic() + random.random() * seconds
        while not self.is_done.wait(max(due - time.monotonic(), 0)):
            due = time.monotonic() + seconds
            work()

    @contextmanager
    def step(self, name: str, spare: int) -> Iterator[None]:
        began, self.waits = time.monotonic(), {"merge": [], "get": []}
        yield
        while self.store.status()["spare_failures"] != spare:
            time.sleep(0.5)
        print(
            f"{name}: {time.monotonic() - began:.0f} s, {len(self.ids) * CLIP_BYTES / 1e6:.0f} MB", flush=True
        )
        for kind, waits in self.waits.items():
            figures = " ".join(f"{it:.2f}" for it in np.percentile(waits, [50, 99, 100]))
            print(f"  {len(waits)} of {kind}, in seconds at p50, p99 and worst: {figures}", flush=True)


def change(folder: Path, load: Load, count: int) -> None:
    def run(command: str, *arguments: str) -> None:
        subprocess.run([sys.executable, "-m", "hedgerow", "cluster", command, folder, *arguments], check=True)

    minority = (count - 1) // 2
    with load.step("three nodes", 1):
        time.sleep(10)
    with load.step(f"add {count - 3}", minority):
        run("add", "--nodes", str(count - 3))
    lost = random.sample(json.loads((folder / "cluster.json").read_text())["nodes"], minority)
    with load.step(f"lose {' '.join(node['name'] for node in lost)}", 0):
        for node in lost:
            os.killpg(node["pid"], signal.SIGKILL)
        time.sleep(10)
        for node in lost:
            shutil.rmtree(node["data"])
    with load.step("replace them", minority):
        for node in lost:
            run("replace", node["name"])
    nodes = sorted(load.store.status()["nodes"], key=lambda node: not node["refs_leading"])
    with load.step("retire the leader and another", minority - 1):
        run("retire", nodes[0]["name"], nodes[1]["name"], "--yes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--rate", type=float, default=10, help="cycles a second")
    parser.add_argument("--audio-mb", type=int, default=500, help="imported first")
    options = parser.parse_args()
    try:
        cluster = local.up(options.folder, 3, cores=1)
        load = Load(store := hedgerow.connect(cluster["url"], cluster["token"]))
        store.create_branch("main")
        while len(load.ids) * CLIP_BYTES <= options.audio_mb * 1e6:
            load.cycle(200)
        with ThreadPoolExecutor(WRITERS + 1) as threads:
            running = [
                threads.submit(load.repeat, load.cycle, WRITERS / options.rate) for _ in range(WRITERS)
            ]
            running.append(threads.submit(load.repeat, load.read, 0.2))
            try:
                change(options.folder, load, options.nodes)
            finally:
                load.is_done.set()
                for thread in running:
                    thread.result()
        snapshot, nodes = store.snapshot("main"), store.status()["nodes"]
        assert snapshot.count() == len(load.ids) and store.check().findings == []
        for at in range(0, len(load.ids), 500):
            ids = load.ids[at : at + 500]
            assert snapshot.get(ids)["payload"].to_pylist() == list(map(clip, ids))
        print("MB on each node:", *(node["stored_bytes"] // 10**6 for node in nodes))
        assert not any(node["restarts"] for node in nodes), nodes
    finally:
        local.down(options.folder)


if __name__ == "__main__":
    main()
