"""A member returns with a clock that is 20 s fast, and another dies just then. The third stops taking writes.

With --control it dies 13 s later, when the third has read that clock. It needs libfaketime.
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

import hedgerow


def cluster(*words: object, **variables: str) -> None:
    command = [sys.executable, "-m", "hedgerow", "cluster", *map(str, words)]
    subprocess.check_call(command, env=os.environ | variables, timeout=200)


def shows(folder: Path) -> bool:
    def kill(at: int) -> None:
        os.killpg(json.loads((folder / "cluster.json").read_text())["nodes"][at]["pid"], signal.SIGKILL)

    def write_for(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            main.import_rows({"id": [os.urandom(8).hex()]})
            time.sleep(0.1)

    cluster("up", folder, "--nodes", 3, "--cores", 1)
    described = json.loads((folder / "cluster.json").read_text())
    main = hedgerow.connect(described["nodes"][0]["url"], described["token"], timeout=15).create_branch(
        "main"
    )
    for at in 2, 0:
        time.sleep(5)
        kill(at)
    time.sleep(1)
    cluster("start", folder, "node1")
    write_for(4)
    faked = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME": "+20s",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    cluster("start", folder, "node3", **faked)
    write_for(13 if "--control" in sys.argv else 1)
    kill(1)
    try:
        write_for(30)
    except hedgerow.Unavailable as error:
        print(error)
        return True
    finally:
        print("false wakings of node1:", (folder / "node1.log").read_text().count("stood still"))
    return False


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        try:
            outcome = int(shows(Path(scratch)))
        except Exception:
            traceback.print_exc()
            outcome = 2
        finally:
            cluster("down", scratch)
    sys.exit(outcome)
