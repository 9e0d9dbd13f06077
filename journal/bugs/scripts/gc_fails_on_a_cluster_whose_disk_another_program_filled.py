"""Another program fills the disk of a one-machine cluster. `gc` should still free a deleted branch's audio.

With --control that program leaves 4 MiB. It needs root and `unshare`.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

import hedgerow

CLUSTER = sys.executable, "-m", "hedgerow", "cluster"


def run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)


def shows(disk: Path) -> bool:
    cluster = json.loads((disk / "team/cluster.json").read_text())
    store = hedgerow.connect(cluster["url"], cluster["token"], timeout=15)
    store.create_branch("main").import_rows({"id": ["kept"], "payload": [b"audio"]})
    junk = store.create_branch("junk")
    for n in range(10):
        junk.import_rows({"id": [str(n)], "payload": [os.urandom(4 << 20)]})
    store.delete_branch("junk", force=True)
    left = (4 << 20) * ("--control" in sys.argv)
    with (disk / "other").open("wb", buffering=0) as other:
        for _ in range(20):  # The nodes free a few blocks now and then.
            with suppress(OSError):
                other.write(bytes(max(shutil.disk_usage(disk).free - left, 0)))
            time.sleep(0.2)
    has_failed = False
    for name, call in ("gc", store.gc), ("A read", lambda: store.snapshot("main").get(["kept"]).to_pylist()):
        began = time.monotonic()
        try:
            print(name, "gave", call(), flush=True)
        except hedgerow.Unavailable as error:
            print(f"{name} failed after {time.monotonic() - began:.0f} s: {error}", flush=True)
            has_failed = True
    print(shutil.disk_usage(disk).free >> 20, "MiB are free.")
    (disk / "other").unlink()
    store = hedgerow.connect(cluster["url"], cluster["token"])
    print("Without the other program's file, main has", store.snapshot("main").head().to_pylist())
    return has_failed


if __name__ == "__main__":
    if "--inside" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--inside"])
    with tempfile.TemporaryDirectory() as top:
        try:
            run("mount", "-t", "tmpfs", "-o", "size=200m", "none", top)
            run(*CLUSTER, "up", f"{top}/team", "--nodes", os.environ.get("NODES", "1"), "--cores", "1")
            status = int(shows(Path(top)))
        except Exception:
            traceback.print_exc()
            status = 2
        finally:
            subprocess.run([*CLUSTER, "down", f"{top}/team"], check=False, stdout=subprocess.DEVNULL)
            subprocess.run(["umount", "--lazy", top], check=False)
    sys.exit(status)
