"""The main job on three local nodes, in turn with the index's files in memory and with most of them evicted all along.

    python benchmarks/evicted_index.py FOLDER ROWS

It stands in for memory that holds a quarter of those files. Only their tags and coverage are left alone, which every
probe needs. It takes the right to page out its nodes' processes, and FOLDER must be on a disk.
"""

import ctypes
import json
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from statistics import mean

import psutil

from hedgerow.cluster import local
from hedgerow.index import run

PROCESS_MADVISE, MADV_PAGEOUT, PAGE = 440, 21, 4096
syscall = ctypes.CDLL(None).syscall


def evict(pid, mapped):
    """Pages that a process has mapped do not leave the cache on advice about their file."""
    parts, base = run.Run(Path(mapped.path)).parts, int(mapped.addr.split("-")[0], 16)
    with open(os.pidfd_open(pid)) as process, open(mapped.path) as file:
        for start, stop in (parts.id_entries, parts.spilled_tags), (parts.value_entries, parts.coverage):
            first = -(-start // PAGE) * PAGE
            if (length := stop // PAGE * PAGE - first) > 0:
                span = (ctypes.c_size_t * 2)(base + first, length)
                syscall(PROCESS_MADVISE, process.fileno(), span, ctypes.c_size_t(1), MADV_PAGEOUT, 0)
                os.posix_fadvise(file.fileno(), first, length, os.POSIX_FADV_DONTNEED)


def bench(cluster, rows, evicts):
    """Returns the mean share of the files that the processes had in memory."""
    shards = [it for node in cluster["nodes"] for it in psutil.Process(node["pid"]).children()]
    shards, shares = [it for it in shards if it.cmdline()[-1] == "index"], []
    options = (
        f"--base evicted --rows {rows} --lean --saturate 12 --processes 1 --seconds 6 --check-fraction 0.01"
    )
    command = [sys.executable, "-m", "hedgerow", "bench", "--store", cluster["url"], *options.split()]
    with subprocess.Popen(command, env={**os.environ, "HEDGEROW_TOKEN": cluster["token"]}) as running:
        while running.poll() is None:
            maps = [(it.pid, each) for it in shards for each in it.memory_maps(grouped=False)]
            if maps := [(pid, each) for pid, each in maps if run.NAME.fullmatch(Path(each.path).name)]:
                shares.append(sum(each.rss for _, each in maps) / sum(each.size for _, each in maps))
            for each in maps if evicts else ():
                with suppress(FileNotFoundError):
                    evict(*each)
            time.sleep(0.2)
    assert not running.returncode
    return round(mean(shares), 2)


if __name__ == "__main__":
    cluster = local.up(sys.argv[1], 3, max(1, len(os.sched_getaffinity(0)) // 3))
    try:
        for evicts in (False, *[False, True] * 3):
            print(
                json.dumps({"evicts": evicts, "in_memory": bench(cluster, sys.argv[2], evicts)}), flush=True
            )
    finally:
        local.down(sys.argv[1])
