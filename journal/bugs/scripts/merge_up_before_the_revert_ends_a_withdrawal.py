"""A branch that began empty merges down and up, and then reverts the merge down. The trunk's withdrawal ends.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` does not merge up in between.
"""

import sys
import tempfile

import hedgerow

with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows({"id": ["a", "b"]})
    store.create_branch("team")  # as `import --into` does
    store.merge("main", into="team")
    if store.branch("main").remove(["a"]).removed != 1:
        sys.exit(2)
    down = store.merge("main", into="team")
    if "--control" not in sys.argv:
        store.merge("team", into="main")
    store.revert(down.id, on="team")
    try:
        store.merge("team", into="main")
    except hedgerow.Conflict as conflict:
        print(conflict)
    print("main has", ids := store.snapshot("main").head()["id"].to_pylist())
sys.exit(int("a" in ids))
