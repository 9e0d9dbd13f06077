"""`log(id=)` takes seconds in a store of two rows. With `--control`, the keys are attached with no merge."""

import sys
import tempfile
import time

import hedgerow

PRODUCERS, KEYS = 50, 8

with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(folder)
    main = store.create_branch("main")
    main.import_rows({"id": ["a", "b"], "text": ["x", "y"]})
    values = {"id": ["a", "b"], **{f"k{key}": [1, 2] for key in range(KEYS)}}
    for number in range(PRODUCERS):
        if "--control" in sys.argv:
            main.attach(f"p{number}", values)
        else:
            store.create_branch(f"b{number}", "main").attach(f"p{number}", values)
            store.merge(f"b{number}", "main")
    start = time.monotonic()
    commits = list(store.log("main", id="a"))
    seconds = time.monotonic() - start
print(f"{len(commits)} commits in {seconds:.2f} s")
sys.exit(seconds > 2)
