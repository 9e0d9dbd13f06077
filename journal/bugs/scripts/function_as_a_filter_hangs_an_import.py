"""A module passes a function of its own as `where` while it is imported, and hangs where it should be refused.

With --control the module is run as the main program.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

MODULE = """
import hedgerow

store = hedgerow.connect("store")
store.create_branch("main").import_rows({"id": ["a"], "n": [1]})
try:
    store.snapshot("main").count(where=lambda row: row["n"] > 0)
except hedgerow.InvalidInput as error:
    print("Refused:", error)
"""

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "data.py").write_text(MODULE)
        arguments = ["data.py"] if "--control" in sys.argv else ["-c", "import data"]
        try:
            outcome = subprocess.run([sys.executable, *arguments], cwd=scratch, timeout=20).returncode and 2
        except subprocess.TimeoutExpired:
            print("It hangs.")
            outcome = 1
    sys.exit(outcome)
