"""Store named through a link and dots is another folder.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` leaves the trigger out.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import hedgerow

CONTROL = "--control" in sys.argv


def run(line, check=True):
    command = [sys.executable, "-m", "hedgerow", *line.split()]
    done = subprocess.run(
        command, env=os.environ | {"HEDGEROW_STORE": "store"}, capture_output=True, text=True
    )
    print(f"$ hedgerow {line}\n{done.stdout}{done.stderr}", end="")
    if check:
        done.check_returncode()
    return done


def is_right():
    Path("project/scripts").mkdir(parents=True)
    Path("scripts").symlink_to("project/scripts")
    run("branch create main --store project/store")
    name = "project/scripts/../store" if CONTROL else "scripts/../store"
    assert os.path.samefile(name, "project/store")
    listed = run(f"branch list --store {name}").stdout
    run(f"branch create job --store {name}")
    return "main" in listed and "job" in hedgerow.connect("project/store").branches()


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
