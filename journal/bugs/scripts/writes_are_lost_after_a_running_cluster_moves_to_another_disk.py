"""`mv` takes the folder of a running cluster to another file system. Later writes are gone after a restart.

With --control it is moved within its file system. With --three it has three nodes, and not one.
With --data only the one node's data folder is moved, and the cluster file is edited before the restart.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

import psutil

import hedgerow


def cluster(*words: object) -> int:
    return subprocess.call([sys.executable, "-m", "hedgerow", "cluster", *map(str, words)], timeout=200)


def shows(old: Path, new: Path) -> bool:
    acknowledged = ["first"]
    assert cluster("up", old, "--nodes", 3 if "--three" in sys.argv else 1, "--cores", 1) == 0
    described = json.loads((old / "cluster.json").read_text())
    nodes = [psutil.Process(node["pid"]) for node in described["nodes"]]
    store = hedgerow.connect(described["url"], token=described["token"], timeout=15)
    try:
        (main := store.create_branch("main")).import_rows({"id": acknowledged})
        time.sleep(3)
        if "--data" in sys.argv:
            subprocess.run(["mv", old / "node1", new], check=True)
            file = old / "cluster.toml"
            file.write_text(file.read_text().replace('data = "node1"', f'data = "{new}"'))
            new = old
        else:
            print("mv, and down in the new place:", subprocess.call(["mv", old, new]), cluster("down", new))
        with suppress(hedgerow.HedgerowError):
            for number in range(10):
                main.import_rows({"id": [f"later{number}"], "payload": [os.urandom(20_000)]})
                acknowledged.append(f"later{number}")
                time.sleep(1)
    finally:  # As the machine's shutdown would.
        for node in filter(psutil.Process.is_running, nodes):
            with suppress(ProcessLookupError):
                os.killpg(node.pid, signal.SIGTERM)
        psutil.wait_procs(nodes, timeout=15)
    try:
        assert cluster("up", new) == 0
        found = len(store.snapshot("main").scan().read_all())
        print(f"{found} of {len(acknowledged)} acknowledged rows are there.", store.check())
        return found < len(acknowledged)
    finally:
        cluster("down", new)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as small, tempfile.TemporaryDirectory() as large:
            assert os.stat(small).st_dev != os.stat(large).st_dev
            status = int(shows(Path(small, "old"), Path(small if "--control" in sys.argv else large, "new")))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
