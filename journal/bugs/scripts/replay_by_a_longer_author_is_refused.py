"""A write that has landed is `InvalidInput` when it is resubmitted under a longer author's name.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` uses a short message.
"""

import os
import subprocess
import sys
import tempfile
import traceback

import hedgerow

MESSAGE = "m" * (80 if "--control" in sys.argv else 4080)


def merge(folder, author):
    words = "merge", "job", "--into", "main", "-m", MESSAGE, "--op-id", "job/merge", "--store", folder
    done = subprocess.run(
        [sys.executable, "-m", "hedgerow", *words],
        env=os.environ | {"HEDGEROW_AUTHOR": author},
        capture_output=True,
        text=True,
    )
    print(f"{author}: {done.stdout}{done.stderr}", end="")
    return done.returncode, done.stdout


def is_right(folder):
    store = hedgerow.connect(folder)
    store.create_branch("main")
    store.create_branch("job").import_rows({"id": ["a"]})
    return merge(folder, "ada@gpu1") == merge(folder, "ada@worker-17.example.org")


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as top:
            status = 0 if is_right(top) else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
