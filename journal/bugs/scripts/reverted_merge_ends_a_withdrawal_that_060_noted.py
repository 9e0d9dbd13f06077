"""A fork's revert brings back an id that 0.6.0 withdrew. The first argument is a Python that has 0.6.0.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` removes a row that is there.
"""

import subprocess
import sys
import tempfile
from contextlib import suppress

import hedgerow

EARLIER = """
import sys, hedgerow
store = hedgerow.connect(sys.argv[1])
first = store.create_branch("main").import_rows({"id": ["a"]})
store.create_branch("job", "main")
if "--control" not in sys.argv:
    store.revert(first.id, "main")
store.branch("main").remove(["a"])
"""

with tempfile.TemporaryDirectory() as folder:
    if len(sys.argv) < 2 or subprocess.run([sys.argv[1], "-c", EARLIER, folder, *sys.argv[2:]]).returncode:
        sys.exit(2)
    store = hedgerow.connect(folder)
    store.revert(store.merge("main", "job").id, "job")
    with suppress(hedgerow.Conflict):
        store.merge("job", "main")
    sys.exit(store.snapshot("main").count())
