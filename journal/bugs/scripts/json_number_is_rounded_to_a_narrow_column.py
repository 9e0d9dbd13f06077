"""A JSON number that a float32 column cannot hold is stored as another.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` has a float64 column.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow as pa

import hedgerow

CONTROL = "--control" in sys.argv


def load(folder, line, *options, may_fail=False):
    (path := Path(folder, "t.jsonl")).write_text(json.dumps(line) + "\n")
    command = [Path(sys.executable).with_name("hedgerow"), "import", path, "--no-audio", "--into", "main"]
    status = subprocess.run([*command, "--store", f"{folder}/store", *options]).returncode
    if status and not may_fail:
        sys.exit(2)
    return status


with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    column = pa.array([1], pa.float64() if CONTROL else pa.float32())
    store.create_branch("main").import_rows({"id": ["a"], "recorded": column})
    status = load(folder, {"id": "b", "recorded": 1700000061.5}, may_fail=True)
    print(rows := store.snapshot("main").scan().read_all().to_pylist())
sys.exit(int(not status and rows[-1]["recorded"] != 1700000061.5))
