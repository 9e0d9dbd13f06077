"""One torn line leaves quotes in a whole TSV.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` leaves the trigger out.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import traceback

import pandas as pd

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
    texts = {f"utt-{at}": f'he said "no" {at} times' for at in range(100)}
    pd.DataFrame({"id": list(texts), "text": list(texts.values())}).to_csv("rows.tsv", sep="\t", index=False)
    if not CONTROL:
        os.truncate("rows.tsv", os.path.getsize("rows.tsv") - 5)
    store = hedgerow.connect("store")
    store.create_branch("main")
    done = run("import rows.tsv --into main --no-audio", check=CONTROL)
    rows = store.snapshot("main").scan().read_all().to_pylist()
    wrong = [row for row in rows if row["text"] != texts[row["id"]]]
    print(f"status {done.returncode}, {len(wrong)} of {len(rows)} rows wrong: {wrong[:1]}")
    return not wrong


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
