"""Fn that holds the interpreter locks a folder.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` leaves the trigger out.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import hedgerow

CONTROL = "--control" in sys.argv


MODULE = f"""
import ctypes, random, time

def fn(rows):
    end = time.monotonic() + random.uniform(0, 0.15)
    while time.monotonic() < end:
        pass
    ctypes.{"CDLL" if CONTROL else "PyDLL"}(None).sleep(4)  # Only CDLL lets go of the lock.
    return dict(id=rows["id"], key=rows["id"])
"""


def is_right():
    Path("native.py").write_text(MODULE)
    hedgerow.connect("store").create_branch("main").import_rows({"id": [f"utt-{at}" for at in range(90)]})
    other = hedgerow.connect("store", timeout=2).create_branch("other")
    line = "enrich main --store store --producer p --keys key --fn native:fn --batch-size 1 --workers 3"
    with subprocess.Popen([sys.executable, "-m", "hedgerow", *line.split()]) as workers:
        try:
            while workers.poll() is None:
                other.import_rows({"id": [os.urandom(8).hex()]})
                time.sleep(0.5)
        except hedgerow.Unavailable as error:
            print(error)
            return False
        finally:
            workers.terminate()
    assert workers.returncode == 0
    return True


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
