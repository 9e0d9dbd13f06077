"""Rerun of remove fails once its branch is deleted.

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
    main = hedgerow.connect("store").create_branch("main")
    main.import_rows({"id": ["a", "b"]})
    main.attach("pitch", {"id": ["b"], "f0": [1.0]})
    job = [
        "branch create job --from main",
        "remove a --from job",
        "detach pitch --from job",
        "merge job --into main",
    ]
    job += [] if CONTROL else ["branch delete job"]
    lines = [f"{line} --op-id step-{at}" for at, line in enumerate(job)]
    first = [run(line).stdout for line in lines]
    return [run(line, check=False).stdout for line in lines] == first


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
