"""Two nodes of three start before their disks are mounted. The operator follows the runbook, and loses writes.

The third was down before the others. With --control the two are restarted after the mount. It needs root.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import hedgerow


def cluster(*words: object) -> int:
    command = [sys.executable, "-m", "hedgerow", "cluster", *map(str, words)]
    return subprocess.run(command, input=b"y\n", timeout=200).returncode


def shows(top: Path) -> bool:
    folder, late = top / "cluster", ["node1", "node2"]
    try:
        assert cluster("up", folder, "--nodes", 3, "--cores", 1) == 0
        described = json.loads((folder / "cluster.json").read_text())
        store = hedgerow.connect(described["url"], token=described["token"], timeout=30)
        (main := store.create_branch("main")).import_rows({"id": ["first"]})
        os.killpg(described["nodes"][2]["pid"], signal.SIGKILL)
        for number in range(10):
            main.import_rows({"id": [f"later{number}"]})
        assert cluster("down", folder) == 0
        for name in late:
            (folder / name).rename(top / name)
            (folder / name).mkdir()
        assert cluster("up", folder) != 0
        for name in late:
            subprocess.run(["mount", "--bind", top / name, folder / name], check=True)
        if "--control" in sys.argv:
            assert cluster("down", folder) == cluster("up", folder) == 0
        try:
            found = len(store.snapshot("main"))
        except hedgerow.Unavailable:
            print("It still waits, 30 s after the mount.", flush=True)
            cluster("recover", folder / "cluster.toml", "--salvage")
            found = len(hedgerow.connect(described["url"], token=described["token"]).snapshot("main"))
        print(f"{found} of 11 acknowledged rows are there.")
        return found < 11
    finally:
        cluster("down", folder)
        for name in late:
            subprocess.run(["umount", "-lq", folder / name])


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            status = int(shows(Path(scratch)))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
