"""Enrich dies if fn holds the interpreter past the timeout.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` leaves the trigger out.
"""

import contextlib
import ctypes
import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import hedgerow

CONTROL = "--control" in sys.argv


def run(line, check=True):
    command = [sys.executable, "-m", "hedgerow", *line.split()]
    done = subprocess.run(
        command, env=os.environ | {"HEDGEROW_STORE": "store"}, capture_output=True, text=True
    )
    print(f"$ hedgerow {line}\n{done.stdout}{done.stderr}", end="")
    if check:
        done.check_returncode()
    return done


def fn(rows):
    sums = [sum(payload) for payload in rows["payload"].to_pylist()]
    (ctypes.CDLL if CONTROL else ctypes.PyDLL)(None).sleep(5)  # Only the first lets go of the lock.
    return {"id": rows["id"], "sum": sums}


def is_right():
    run("cluster up cluster --nodes 1")
    try:
        url = json.loads(Path("cluster/cluster.json").read_text())["url"]
        store = hedgerow.connect(url, Path("cluster/secrets/admin.token").read_text(), timeout=4)
        ids = [f"utt-{at}" for at in range(600)]
        store.create_branch("main").import_rows({"id": ids, "payload": [os.urandom(50_000) for _ in ids]})
        try:
            return store.enrich("main", "sums", ["sum"], fn, batch_size=40).committed == len(ids)
        except hedgerow.Unavailable as error:
            print(repr(error), store.snapshot("main").keys())
            return False
    finally:
        run("cluster down cluster")


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
