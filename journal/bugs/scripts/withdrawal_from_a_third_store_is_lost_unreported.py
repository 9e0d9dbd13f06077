"""Withdrawal from a third store is lost unreported.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` leaves the trigger out.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import traceback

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
    lab = hedgerow.connect("lab")
    lab.create_branch("main").import_rows({"id": ["a", "b", "c"], "lang": ["en", "en", "cy"]})
    lab.pin("main", "v1")
    run("copy v1 --store lab --to team")
    hedgerow.connect("team").pin("v1", "english", where="lang == 'en'")
    if CONTROL:
        run("copy v1 --store team --to laptop")
    run("copy english --store team --to laptop")
    laptop = hedgerow.connect("laptop")
    laptop.create_branch("work", "english").remove(["a"])
    laptop.pin("work", "reviewed")
    if run("copy reviewed --store laptop --to lab", check=False).returncode == 1:
        return True
    run("merge reviewed --into main --store lab")
    return lab.snapshot("main").count(where="id == 'a'") == 0


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
