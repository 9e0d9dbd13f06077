"""Series of records passes by the checks of cells.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` leaves the trigger out.
"""

import contextlib
import sys
import tempfile
import traceback
from datetime import date, datetime

import pandas as pd

import hedgerow

CONTROL = "--control" in sys.argv


def is_right():
    store = hedgerow.connect("store")
    records = [{"id": "a", "when": date(2024, 1, 31)}, {"id": "b", "when": datetime(2024, 1, 31, 9, 30)}]
    try:
        store.create_branch("main").import_rows(pd.DataFrame(records) if CONTROL else pd.Series(records))
    except hedgerow.InvalidInput:
        return True
    print(found := store.snapshot("main").head().to_pylist())
    return found == records


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
