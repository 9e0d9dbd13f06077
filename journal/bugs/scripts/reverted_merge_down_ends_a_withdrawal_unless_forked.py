"""A branch that began empty reverts a merge down. Merged up, it brings the trunk's withdrawn sample back.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` forks it from the trunk.
"""

import sys
import tempfile

import hedgerow

with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows({"id": ["a"], "payload": [b"A"]})
    store.protect("main")
    team = store.create_branch("team", "main" if "--control" in sys.argv else None)  # as `import --into` does
    team.import_rows({"id": ["b"], "payload": [b"B"]})
    store.merge("team", into="main")
    store.merge("main", into="team")

    store.create_branch("consent", "main").remove(["a"])
    if store.merge("consent", into="main").removed != 1:
        sys.exit(2)
    store.revert(store.merge("main", into="team").id, on="team")
    try:
        store.merge("team", into="main")
    except hedgerow.Conflict as conflict:
        print(conflict)
    print("main has", ids := store.snapshot("main").head()["id"].to_pylist())
sys.exit(int("a" in ids))
