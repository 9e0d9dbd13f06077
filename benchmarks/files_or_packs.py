"""Durable puts and cached reads on one disk: a file for each object, against a log for those up to some size.

    python benchmarks/files_or_packs.py [FOLDER]

Disk writes are those of the whole machine, so they need a quiet one.
"""

import asyncio
import os
import random
import sys
import tempfile
import time
from unittest.mock import patch

import numpy as np
import psutil
import uvloop

from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.object_logs import LoggedObjects, records
from hedgerow.storage.objects import Span

MIXES = {
    "2 KiB": [2 << 10],
    "cycle": [100 << 10, 2 << 10, 2 << 10, 1100 << 10, 16 << 10],
    "8 MiB": [8 << 20],
}
LAYOUTS = {
    "files": (FolderObjects, 0),
    "log to 64 KiB": (LoggedObjects, 64 << 10),
    "log to 2 MiB": (LoggedObjects, 2 << 20),
    "log for all": (LoggedObjects, 1 << 30),
}
SECONDS = 1.5


def any_name(epoch):
    return f"{epoch:08x}{random.randbytes(20).hex()}"


async def puts(store, sizes, at_once):
    bodies, latencies = [os.urandom(size) for size in sizes], []
    began, cpu, writes = time.monotonic(), time.process_time(), psutil.disk_io_counters().write_count

    async def writer(turn):
        while (start := time.monotonic()) < began + SECONDS:
            turn += 1
            await store.put(any_name(1), bodies[turn % len(bodies)])
            latencies.append(time.monotonic() - start)

    await asyncio.gather(*map(writer, range(at_once)))
    p50, p99 = np.percentile(latencies, [50, 99]) * 1000
    rate, cost = len(latencies) / (time.monotonic() - began), (time.process_time() - cpu) / len(latencies)
    writes = (psutil.disk_io_counters().write_count - writes) / len(latencies)
    return f"{rate:.0f} | {p50:.1f} | {p99:.1f} | {1000 * cost:.2f} | {writes:.2f}"


async def reads(kind, folder, epochs, objects_each):
    """Microseconds to list an object, to read a part of it, and to read a part again."""
    store, body = kind(folder), os.urandom(2048)
    names = [any_name(epoch + 1) for epoch in range(epochs) for _ in range(objects_each)]
    for start in range(0, len(names), 1000):
        await asyncio.gather(*(store.put(name, body) for name in names[start : start + 1000]))
    await asyncio.sleep(1.1)
    for epoch in store.list_epochs():
        store.list_names(epoch)  # As a node's keeper does, which indexes the logs.
    store, began = kind(folder), time.process_time()
    for epoch in store.list_epochs():
        store.list_names(epoch)
    costs, sample = [(time.process_time() - began) / len(names)], random.sample(names, 5000)
    for _ in range(2):
        began = time.process_time()
        for name in sample:
            await store.get(name, Span(0, 1024, body.startswith))
        costs.append((time.process_time() - began) / len(sample))
    return " | ".join(f"{cost * 1e6:.1f}" for cost in costs)


if __name__ == "__main__":
    parent = sys.argv[1] if sys.argv[1:] else None
    print("| epochs | objects in each | layout | µs to list one | to read it | again |")
    for shape in (500, 20), (1, 20_000):
        for layout, kind in ("files", FolderObjects), ("log", LoggedObjects):
            with tempfile.TemporaryDirectory(dir=parent) as folder:
                print(f"| {shape[0]} | {shape[1]} | {layout} | {uvloop.run(reads(kind, folder, *shape))} |")
    print("| objects | at once | layout | puts/s | p50 ms | p99 ms | CPU ms | disk writes |")
    for mix, sizes in MIXES.items():
        for at_once in 1, 32:
            for layout, (kind, largest) in LAYOUTS.items():
                os.sync()
                with (
                    tempfile.TemporaryDirectory(dir=parent) as folder,
                    patch.object(records, "LARGEST_BYTES", largest),
                ):
                    figures = uvloop.run(puts(kind(folder), sizes, at_once))
                print(f"| {mix} | {at_once} | {layout} | {figures} |", flush=True)
