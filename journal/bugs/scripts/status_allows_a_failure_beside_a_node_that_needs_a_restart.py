"""A running node's folder is renamed, with a link in its place. `status` allows a failure, which stops all writes.

--control renames nothing. With --start, the bug is that `cluster start` calls that node serving, and leaves it so.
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

import hedgerow

DIR = Path(tempfile.mkdtemp())


def cluster(command, *words):
    return subprocess.call(["hedgerow", "cluster", command, DIR, *words], timeout=300) == 0


def story():
    assert cluster("up", "--nodes", "3", "--cores", "1")
    info = json.loads((DIR / "cluster.json").read_text())
    store, end = hedgerow.connect(info["url"], info["token"], timeout=40), time.monotonic() + 90
    main = store.create_branch("main")
    main.import_rows({"id": ["a"], "payload": [os.urandom(100_000)]})
    while store.status()["spare_failures"] < 1:
        assert time.monotonic() < end
    if "--control" not in sys.argv:
        (DIR / "node3").rename(DIR / "disk3")
        (DIR / "node3").symlink_to("disk3")
    time.sleep(10)
    if "--start" in sys.argv:
        has_started = cluster("start", "node3")
        return has_started and "a restart" in (store.status()["nodes"][2]["waiting_for"] or "")
    status = store.status()
    print("spare failures:", status["spare_failures"], [it["waiting_for"] for it in status["nodes"]])
    if status["spare_failures"] < 1:
        return False
    os.killpg(info["nodes"][0]["pid"], signal.SIGKILL)
    try:
        main.import_rows({"id": ["b"], "payload": [os.urandom(3_000_000)]})
    except hedgerow.Unavailable as error:
        print("without node1:", error)
        return True
    return False


try:
    code = int(story())
except Exception:
    traceback.print_exc()
    code = 2
finally:
    cluster("down")
    shutil.rmtree(DIR)
sys.exit(code)
