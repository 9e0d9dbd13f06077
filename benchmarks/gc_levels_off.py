"""Whether `gc` keeps up with writers whose branches are all deleted by force.

    python benchmarks/gc_levels_off.py WRITERS SECONDS

It starts three nodes, and runs one `gc` after another. Each line is one of them: when it ended, how long it took, what
it freed, the writers' rate meanwhile, and what one node's objects took on disk afterwards.
"""

import os
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

import hedgerow
from hedgerow.cluster import local


def main(writers: int, seconds: float) -> None:
    stop, cycles = threading.Event(), [0] * writers

    def write(worker: int) -> None:
        for name in (f"w{worker}-{step}" for step in count()):
            if stop.is_set():
                return
            rows = {"id": [f"{name}-{i}" for i in range(5)], "payload": [os.urandom(20000) for _ in range(5)]}
            store.create_branch(name).import_rows(rows)
            store.delete_branch(name, force=True)
            cycles[worker] += 1

    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(writers) as pool:
        try:
            cluster = local.up(Path(folder), 3, cores=1)
            store = hedgerow.connect(cluster["url"], cluster["token"])
            load, start = [pool.submit(write, worker) for worker in range(writers)], time.monotonic()
            print("    at   gc s  objects  cycles/s    MiB")
            while (began := time.monotonic()) < start + seconds:
                before, freed, now = sum(cycles), store.gc(), time.monotonic()
                rate, used = (sum(cycles) - before) / (now - began), disk_bytes(Path(folder, "node1/objects"))
                print(
                    f"{now - start:6.0f} {now - began:6.1f} {freed.objects:8} {rate:9.0f} {used >> 20:6}",
                    flush=True,
                )
            stop.set()
            [each.result() for each in load]
            store.gc()
            print(
                f"at rest: {disk_bytes(Path(folder, 'node1/objects')) >> 20} MiB after {sum(cycles):,} cycles"
            )
        finally:
            stop.set()
            local.down(Path(folder))


def disk_bytes(folder: Path) -> int:
    while True:
        try:
            return sum(path.stat().st_blocks * 512 for path in folder.rglob("*"))
        except FileNotFoundError:
            pass


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
