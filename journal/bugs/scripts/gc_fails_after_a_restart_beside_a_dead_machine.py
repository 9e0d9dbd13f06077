"""One node of five dies, and the rest restart before it is called dead. The next `gc` waits a minute, and fails.

A commit that never existed is `Unavailable`. --control leaves the restart out.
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
from concurrent.futures import ThreadPoolExecutor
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


def is_unavailable(call):
    try:
        print(call())
    except hedgerow.HedgerowError as error:
        print(repr(error))
        return isinstance(error, hedgerow.Unavailable)
    return False


def story():
    cluster("up", "--nodes", "5", "--cores", "1")
    cluster("down")
    (file := DIR / "cluster.toml").write_text("dead_after_minutes = 0.25\n" + file.read_text())
    cluster("up")
    store = hedgerow.connect(info()["url"], token=info()["token"], timeout=15)

    def collect():
        write(store.create_branch("junk"))
        store.delete_branch("junk", force=True)
        return is_unavailable(store.gc)

    def is_rebuilt():
        status = store.status()
        return any(it["membership"] == "dead" for it in status["nodes"]) and not status["move"]

    write(store.create_branch("main"))
    assert not collect()
    until(lambda: store.status()["spare_failures"] == 2)
    kill(["node5"])
    time.sleep(5)
    if not CONTROL:
        kill(rest := ["node1", "node2", "node3", "node4"])
        time.sleep(1)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda name: cluster("start", name), rest))
    until(is_rebuilt)
    print("spare_failures:", store.status()["spare_failures"], flush=True)
    return collect() | is_unavailable(lambda: store.snapshot("00000001" + "0" * 42).count())


try:
    code = int(story())
except Exception:
    traceback.print_exc()
    code = 2
finally:
    cluster("down", check=False)
    shutil.rmtree(TOP)
sys.exit(code)
