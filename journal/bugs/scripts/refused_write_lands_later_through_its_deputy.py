"""A write that was refused as `Unauthorized` lands later, through the node that it had been handed to.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` pauses no node.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import hedgerow

CONTROL = "--control" in sys.argv
ROWS = 2_000_000  # To remove them must take over a second.


def cluster(*words):
    subprocess.run([sys.executable, "-m", "hedgerow", "cluster", *words], check=True, capture_output=True)


def callers(node):
    """The open connections to a node's first port."""
    port = f":{int(node['url'].rpartition(':')[2]):04X}"
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    return {row[2] for row in rows if row[1].endswith(port) and row[3] == "01"}


def is_right(folder, pool):
    info = json.loads(Path(folder, "cluster.json").read_text())
    stores = {node["name"]: hedgerow.connect(node["url"], info["token"], 120) for node in info["nodes"]}
    name = next(it["name"] for it in next(iter(stores.values())).status()["nodes"] if it["refs_leading"])
    leader = next(node for node in info["nodes"] if node["name"] == name)
    user, admin = (store for other, store in stores.items() if other != name)
    main, ids = admin.create_branch("main"), [f"clip-{at}" for at in range(ROWS)]
    main.import_rows({"id": [*ids, "busy"]})
    before, is_quiet = callers(leader), threading.Event()

    def keep_busy():
        while not is_quiet.wait(0.05):
            main.attach("pitch", {"id": ["busy"], "f0": [time.time()]}, replace=True)

    busy, removal = pool.submit(keep_busy), pool.submit(user.branch("main").remove, ids)
    while not (removal.done() or callers(leader) - before):
        time.sleep(0.01)
    is_quiet.set()
    busy.result()
    assert not removal.done(), "the removal was not handed over"
    time.sleep(0.5)
    if not CONTROL:
        os.killpg(leader["pid"], signal.SIGSTOP)
    try:
        admin.protect("main")
        error = removal.exception()
        print(f"remove gave {error or removal.result()!r}; main has {len(admin.snapshot('main'))} rows")
        admin.unprotect("main")
    finally:
        os.killpg(leader["pid"], signal.SIGCONT)
    if not error or isinstance(error, hedgerow.Unavailable):
        return True
    assert isinstance(error, hedgerow.Unauthorized)
    deadline = time.monotonic() + 40
    while (left := len(admin.snapshot("main"))) > ROWS and time.monotonic() < deadline:
        time.sleep(0.5)
    print(f"later, main has {left} rows")
    return left > ROWS


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as top, ThreadPoolExecutor() as threads:
            try:
                cluster("up", top, "--nodes", "3")
                status = 0 if is_right(top, threads) else 1
            finally:
                cluster("down", top)
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
