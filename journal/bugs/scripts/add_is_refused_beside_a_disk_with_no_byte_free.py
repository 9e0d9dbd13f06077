"""Another program fills one disk of three to its last byte. `cluster add` is refused, and says to start that node.

With --control 20 MiB stay free, which is under the reserve too. It needs the right to mount.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import hedgerow


def cluster(*words: object) -> int:
    return subprocess.call([sys.executable, "-m", "hedgerow", "cluster", *map(str, words)], timeout=120)


def shows(folder: Path) -> bool:
    (disk := folder / "node3").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "none", disk], check=True)
    try:
        assert cluster("up", folder, "--nodes", 3, "--cores", 1) == 0
        described = json.loads((folder / "cluster.json").read_text())
        main = hedgerow.connect(described["url"], token=described["token"]).create_branch("main")
        for number in range(40):
            main.import_rows({"id": [str(number)], "payload": [os.urandom(500_000)]})
            if number == 20:
                size = shutil.disk_usage(disk).free - (20 << 20)
                subprocess.run(["fallocate", "-l", str(size), disk / "another-programs-file"], check=True)
            if number > 20 and "--control" not in sys.argv:
                subprocess.run(["cp", "/dev/zero", disk / f"more-{number}"], capture_output=True)
        time.sleep(5)
        return bool(cluster("add", folder, "--nodes", 2, "--no-wait"))
    finally:
        cluster("down", folder)
        subprocess.run(["umount", "-l", disk])


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            code = int(shows(Path(scratch, "cluster")))
    except Exception:
        traceback.print_exc()
        code = 2
    sys.exit(code)
