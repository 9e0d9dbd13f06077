"""Filter text rounds its number for an exact column.

Exits 1 while the bug shows, 0 once it is fixed, and 2 if the set-up failed. `--control` leaves the trigger out.
"""

import contextlib
import sys
import tempfile
import traceback
from decimal import Decimal

import pyarrow as pa

import hedgerow

CONTROL = "--control" in sys.argv


def is_right():
    number = "1.001" if CONTROL else "1.000000000000000001"
    store = hedgerow.connect("store")
    column = pa.array([Decimal(number), Decimal(1)], pa.decimal128(38, 18))
    store.create_branch("main").import_rows({"id": ["wanted", "one"], "x": column, "y": [1.0, 1.0]})
    snapshot = store.snapshot("main")
    found = [snapshot.head(where=where)["id"].to_pylist() for where in (f"x == {number}", "x == y")]
    print(found)
    return found == [["wanted"], ["one"]]


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            status = 0 if is_right() else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
