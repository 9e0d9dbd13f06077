"""An expression that is 30,000 calls deep ends the process, when given as a dataset's column rather than its filter.

With --control it is the filter, and is refused.
"""

import subprocess
import sys
import tempfile

PROGRAM = """
import functools, operator, sys
import pyarrow.compute as pc
import hedgerow

store = hedgerow.connect("store")
store.create_branch("main").import_rows({"id": ["a"], "n": [1]})
deep = functools.reduce(operator.or_, (pc.field("n") == n for n in range(30_000)))
arguments = {"filter": deep} if "--control" in sys.argv else {"columns": {"x": deep}}
try:
    store.snapshot("main").to_dataset().to_table(**arguments)
except hedgerow.InvalidInput as error:
    print("Refused:", error)
"""

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        status = subprocess.run([sys.executable, "-c", PROGRAM, *sys.argv[1:]], cwd=scratch).returncode
    print("Status:", status)
    sys.exit(1 if status < 0 else status and 2)
