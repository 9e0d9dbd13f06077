"""Ways to append to an object log: `python experiments/log_writers.py FOLDER`. See journal/chosen-copies.md.

The first table puts through the native thread and through a Python one, beside an idle and a busy event loop.
The second times bare synced appends: through the page cache, into allocated space, and with O_DIRECT.
"""

import asyncio
import mmap
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import uvloop

from hedgerow.storage.object_logs import LoggedObjects, writes

SIZES = 1024, 328 << 10
PUTS = 300
native, pool = writes.write_and_close, ThreadPoolExecutor(1)


def in_python(descriptor, parts, done):
    loop = asyncio.get_running_loop()

    def write():
        written = os.writev(descriptor, parts)
        os.close(descriptor)
        loop.call_soon_threadsafe(done, written)

    pool.submit(write)


async def compute():
    while True:
        sum(range(20_000))
        await asyncio.sleep(0)


async def put_many(folder, size, is_busy):
    objects, data, delays = LoggedObjects(folder), os.urandom(size), []
    busy = asyncio.create_task(compute() if is_busy else asyncio.sleep(0))
    cpu = time.process_time()
    for _ in range(PUTS):
        began = time.perf_counter()
        await objects.put("00000001" + os.urandom(20).hex(), data)
        delays.append(time.perf_counter() - began)
    busy.cancel()
    return statistics.median(delays) * 1e3 if is_busy else (time.process_time() - cpu) / PUTS * 1e3


def append_many(folder, size, way):
    size = -(-size // 4096) * 4096 if way == "direct" else size
    flags = os.O_WRONLY | os.O_CREAT | os.O_DSYNC | (os.O_DIRECT if way == "direct" else 0)
    descriptor, data, aligned = os.open(f"{folder}/log", flags), os.urandom(size), mmap.mmap(-1, size)
    if way == "allocated":
        os.posix_fallocate(descriptor, 0, size * PUTS)
    cpu, began = time.process_time(), time.perf_counter()
    for _ in range(PUTS):
        if way == "direct":
            aligned[:] = data
        os.write(descriptor, aligned if way == "direct" else data)
    os.close(descriptor)
    return (time.process_time() - cpu) / PUTS * 1e3, (time.perf_counter() - began) / PUTS * 1e3


def thrice(work):
    results = []
    for _ in range(3):
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
            results.append(work(folder))
    return sorted(results)[1]


for size in SIZES:
    for name, writes.write_and_close in ("native", native), ("python", in_python):
        cpu = thrice(lambda folder, size=size: uvloop.run(put_many(folder, size, False)))
        delay = thrice(lambda folder, size=size: uvloop.run(put_many(folder, size, True)))
        print(f"{size:7} {name:9} {cpu:.2f} ms of CPU; beside a busy loop it takes {delay:.2f} ms")
for size in SIZES:
    for way in "cached", "allocated", "direct":
        cpu, delay = thrice(lambda folder, size=size, way=way: append_many(folder, size, way))
        print(f"{size:7} {way:9} {cpu:.2f} ms of CPU, and takes {delay:.2f} ms")
