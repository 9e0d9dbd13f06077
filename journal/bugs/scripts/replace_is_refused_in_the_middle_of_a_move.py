"""Five nodes with disks two thirds full grow to seven. Two die during the move, and neither can be replaced.

--shrink retires one of six instead, and only one dies. --control fills the disks a third. It needs the right to mount.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import pyarrow as pa

import hedgerow

CONTROL = "--control" in sys.argv
TOP = Path(tempfile.mkdtemp())
DIR = TOP / "cluster"


def cluster(command, *words, check=True):
    return subprocess.run(["hedgerow", "cluster", command, DIR, *words], check=check).returncode


def info():
    return json.loads((DIR / "cluster.json").read_text())


def kill(names):
    for node in info()["nodes"]:
        if node["name"] in names:
            os.killpg(node["pid"], signal.SIGKILL)


def write(branch):
    ids = [os.urandom(8).hex() for _ in range(5)]
    branch.import_rows(pa.table({"id": ids, "payload": [os.urandom(100_000) for _ in ids]}))


def until(test):
    end = time.monotonic() + 120
    while not test():
        if time.monotonic() > end:
            raise TimeoutError
        time.sleep(0.05)


def story():
    shrinks = "--shrink" in sys.argv
    cluster("up", "--nodes", "6" if shrinks else "5", "--cores", "1")
    cluster("down")
    for objects in list(DIR.glob("*/objects")):
        objects.rename(aside := TOP / objects.parent.name)
        objects.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", objects], check=True)
        subprocess.run(["cp", "-a", f"{aside}/.", objects], check=True)
    cluster("up")
    store = hedgerow.connect(info()["url"], token=info()["token"])
    main = store.create_branch("main")
    while shutil.disk_usage(DIR / "node1/objects").used < (33 if CONTROL else 66) << 20:
        write(main)
    until(lambda: store.status()["spare_failures"] == 2)
    cluster(*(["retire", "node6"] if shrinks else ["add", "--nodes", "2"]), "--no-wait")
    until(lambda: "Moving" in store.status()["move"])
    kill(dead := ["node5"] if shrinks else ["node4", "node5"])
    time.sleep(30)
    print(store.status()["move"], flush=True)
    return all(cluster("replace", name, "--no-wait", check=False) for name in dead)


try:
    code = int(story())
except Exception:
    traceback.print_exc()
    code = 2
finally:
    cluster("down", check=False)
    for objects in filter(os.path.ismount, DIR.glob("*/objects")):
        subprocess.run(["umount", "-l", objects])
    shutil.rmtree(TOP)
sys.exit(code)
