"""One node with 150 MB on a disk of 400 grows to three on that disk. The change is allowed, and writes stop.

--others retires one of four instead, each on its own disk, which other files have mostly filled.
--control makes the disks twice as large. It needs the right to mount.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import pyarrow as pa

import hedgerow

OTHERS, CONTROL = "--others" in sys.argv, "--control" in sys.argv
TOP = Path(tempfile.mkdtemp())
DIR = TOP / "cluster"
DISKS = [DIR / f"node{number}" for number in range(1, 5)] if OTHERS else [DIR]


def cluster(command, *words, check=True):
    return subprocess.run(["hedgerow", "cluster", command, DIR, *words], check=check).returncode


def write(branch):
    ids = [os.urandom(8).hex() for _ in range(10)]
    branch.import_rows(pa.table({"id": ids, "payload": [os.urandom(100_000) for _ in ids]}))


def story():
    for disk in DISKS:
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={400 << CONTROL}m", "none", disk], check=True)
    cluster("up", "--nodes", "4" if OTHERS else "1", "--cores", "1")
    info = json.loads((DIR / "cluster.json").read_text())
    store = hedgerow.connect(info["url"], token=info["token"], timeout=30)
    main = store.create_branch("main")
    for _ in range(150):
        write(main)
    for disk in DISKS if OTHERS else ():
        size = (340 << 20) - shutil.disk_usage(disk).used
        subprocess.run(["fallocate", "-l", str(size), disk / "another-programs-file"], check=True)
    if cluster(*(["retire", "node4"] if OTHERS else ["add", "--nodes", "2"]), "--no-wait", check=False):
        return False
    end = time.monotonic() + 120
    time.sleep(3)
    while (move := store.status()["move"]) and "cannot join" not in move and time.monotonic() < end:
        time.sleep(1)
    print(move, [shutil.disk_usage(disk).free >> 20 for disk in DISKS], "MiB free", flush=True)
    try:
        for _ in range(3):
            write(main)
    except hedgerow.Unavailable as error:
        print("writes have stopped:", error)
        return True
    return "take no more" in move


try:
    code = int(story())
except Exception:
    traceback.print_exc()
    code = 2
finally:
    cluster("down", check=False)
    for disk in filter(os.path.ismount, DISKS):
        subprocess.run(["umount", "-l", disk])
    shutil.rmtree(TOP)
sys.exit(code)
