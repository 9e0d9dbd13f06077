"""On one machine, `cluster add` is given an empty disk by a link. It moves the link aside, and uses another disk.

With --mount the disk is mounted there, and with --replace a dead node's is. The command then fails each time,
with the change recorded. Those two need root. With --control the folders are plain.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

REPLACES, CONTROL = "--replace" in sys.argv, "--control" in sys.argv


def cluster(*words: object) -> int:
    return subprocess.call([sys.executable, "-m", "hedgerow", "cluster", *map(str, words)], timeout=200)


def shows(top: Path) -> bool:
    folder, disk = top / "cluster", top / "disk"
    data = folder / ("node3" if REPLACES else "node4")
    data.mkdir(parents=True)
    disk.mkdir()
    try:
        if CONTROL:
            disk = data
        elif REPLACES or "--mount" in sys.argv:
            subprocess.run(["mount", "--bind", disk, data], check=True)
        else:
            data.rmdir()
            data.symlink_to(disk)
        assert cluster("up", folder, "--nodes", 3, "--cores", 1) == 0
        if REPLACES:
            os.killpg(json.loads((folder / "cluster.json").read_text())["nodes"][2]["pid"], signal.SIGKILL)
            time.sleep(2)
        change = ("replace", folder, "node3") if REPLACES else ("add", folder, "--nodes", 1)
        status = cluster(*change) and cluster(*change)
        print("Its status is", status, "and the disk has", os.listdir(disk))
        return bool(status) or not (disk / "objects").exists()
    finally:
        cluster("down", folder)
        subprocess.run(["umount", "-l", data], capture_output=True)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            code = int(shows(Path(scratch)))
    except Exception:
        traceback.print_exc()
        code = 2
    sys.exit(code)
