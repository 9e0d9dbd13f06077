"""`mv` takes a running node's data to another disk. Branches that are confirmed after it has returned are lost.

--control moves it within its disk.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

import hedgerow


def cluster(*words):
    return subprocess.call(["hedgerow", "cluster", *words], timeout=200) == 0


def story(folder, new):
    assert cluster("up", folder, "--nodes", "1", "--cores", "1")
    info, file = json.loads((folder / "cluster.json").read_text()), folder / "cluster.toml"
    store, confirmed = hedgerow.connect(info["url"], info["token"], timeout=10), set()
    store.create_branch("main").import_rows({"id": ["a"]})
    time.sleep(3)
    print("mv ended with", subprocess.call(["mv", folder / "node1", new]))
    with suppress(hedgerow.HedgerowError):
        for number in range(200):
            confirmed.add(store.create_branch(f"b{number}", "main").name)
    file.write_text(file.read_text().replace('data = "node1"', f'data = "{new}"'))
    assert cluster("down", folder) and cluster("up", folder)
    lost = confirmed - set(store.branches())
    print(f"{len(lost)} of {len(confirmed)} confirmed branches are lost")
    return bool(lost)


with tempfile.TemporaryDirectory() as near, tempfile.TemporaryDirectory(dir="/dev/shm") as far:
    try:
        assert os.stat(near).st_dev != os.stat(far).st_dev
        code = int(story(Path(near, "cluster"), Path(near if "--control" in sys.argv else far, "data")))
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        cluster("down", Path(near, "cluster"))
sys.exit(code)
