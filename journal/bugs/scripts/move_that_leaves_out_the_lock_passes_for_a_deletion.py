"""A running node's folder is copied without its lock file, and deleted. Later writes are lost.

--control copies the lock too.
"""

import json
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

import hedgerow

EXCLUDE = "" if "--control" in sys.argv else "--exclude=lock"
MOVE = f"mkdir data && tar c -C cluster/node1 {EXCLUDE} . | tar x -C data; rm -r cluster/node1"


def cluster(*words):
    return subprocess.call(["hedgerow", "cluster", *words], timeout=200) == 0


def story(folder):
    assert cluster("up", folder, "--nodes", "1", "--cores", "1")
    info, file = json.loads((folder / "cluster.json").read_text()), folder / "cluster.toml"
    store, confirmed = hedgerow.connect(info["url"], info["token"], timeout=10), set()
    store.create_branch("main").import_rows({"id": ["a"]})
    time.sleep(3)
    print("the move ended with", subprocess.call(MOVE, shell=True, cwd=folder.parent))
    time.sleep(3)
    with suppress(hedgerow.HedgerowError):
        for number in range(8):
            store.create_branch(f"b{number}").import_rows({"id": ["b"]})
            confirmed.add(f"b{number}")
            time.sleep(1)
    file.write_text(file.read_text().replace('data = "node1"', 'data = "../data"'))
    assert cluster("down", folder) and cluster("up", folder)
    lost = confirmed - set(store.branches())
    print(f"{len(lost)} of {len(confirmed)} confirmed writes are lost")
    return bool(lost)


with tempfile.TemporaryDirectory() as place:
    try:
        code = int(story(Path(place, "cluster")))
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        cluster("down", Path(place, "cluster"))
sys.exit(code)
