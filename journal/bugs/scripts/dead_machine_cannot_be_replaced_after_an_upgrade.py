"""One of three nodes dies, and the other two are upgraded. They pass for emptied, so it cannot be replaced.

Its argument is the `hedgerow` program of release 0.4.0. With --control the node dies after the upgrade.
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

EARLIER = next((it for it in sys.argv[1:] if it != "--control"), None) or sys.exit(2)
CONTROL = "--control" in sys.argv
DIR = Path(tempfile.mkdtemp())
WRITE = """
import hedgerow, sys
main = hedgerow.connect(*sys.argv[1:]).create_branch("main")
main.import_rows({"id": ["a"], "payload": [bytes(100_000)]})
"""


def cluster(command, *words, program="hedgerow", check=True):
    return subprocess.run([program, "cluster", command, DIR, *words], check=check, timeout=300).returncode


def info():
    return json.loads((DIR / "cluster.json").read_text())


def kill_node3():
    os.killpg(info()["nodes"][2]["pid"], signal.SIGKILL)
    time.sleep(10)


def story():
    cluster("up", "--nodes", "3", "--cores", "1", program=EARLIER)
    subprocess.run(
        [Path(EARLIER).with_name("python"), "-c", WRITE, info()["url"], info()["token"]], check=True
    )
    if not CONTROL:
        kill_node3()
    cluster("down", program=EARLIER)
    for name in ["node1", "node2", *["node3"] * CONTROL]:
        cluster("start", name)
    if not CONTROL:
        subprocess.call(
            ["hedgerow", "cluster", "recover", DIR / "cluster.toml", "--without", "node3", "--yes"]
        )
    store = hedgerow.connect(info()["url"], info()["token"])
    assert store.snapshot("main").get(["a"])["payload"][0].as_py() == bytes(100_000)
    time.sleep(30)
    if CONTROL:
        kill_node3()
    return cluster("replace", "node3", check=False) != 0


try:
    code = int(story())
except Exception:
    traceback.print_exc()
    code = 2
finally:
    cluster("down", check=False)
    shutil.rmtree(DIR)
sys.exit(code)
