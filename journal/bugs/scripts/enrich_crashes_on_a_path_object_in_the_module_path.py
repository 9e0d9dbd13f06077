"""Enrich crashes on a path object in the module path.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` leaves the trigger out.
"""

import contextlib
import os
import sys
import tempfile
import traceback
from pathlib import Path

import hedgerow

CONTROL = "--control" in sys.argv


def is_right():
    store = hedgerow.connect("store")
    store.create_branch("main").import_rows({"id": ["a"], "text": ["hi"]})
    sys.path.append(os.getcwd() if CONTROL else Path.cwd())
    try:
        report = store.enrich("main", "echo", ["text"], lambda rows: rows)
    except TypeError as error:
        print(repr(error))
        return False
    return report.committed == 1


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
