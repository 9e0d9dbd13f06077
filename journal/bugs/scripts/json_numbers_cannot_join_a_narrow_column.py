"""JSON numbers cannot join a narrow column.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` leaves the trigger out.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import pyarrow as pa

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
    main.attach("pitch", {"id": ["a"], "f0": pa.array([1.5], pa.float32())})
    main.attach("words", {"id": ["a"], "n": pa.array([1], pa.int32())})
    statuses = []
    for producer, key, value in ("pitch", "f0", 0.5), ("words", "n", 5):
        file = Path("keys.csv" if CONTROL else "keys.jsonl")
        file.write_text(f"id,{key}\nb,{value}\n" if CONTROL else json.dumps({"id": "b", key: value}) + "\n")
        statuses.append(run(f"attach {file} --into main --producer {producer}", check=False).returncode)
    return not any(statuses)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
