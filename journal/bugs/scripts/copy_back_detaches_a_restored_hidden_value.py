"""A copy from a store that did nothing undoes the revert of a detach. `--control` merges with no copies."""

import sys
import tempfile

import hedgerow

with tempfile.TemporaryDirectory() as folder:
    lab = hedgerow.connect(f"{folder}/lab")
    laptop = lab if "--control" in sys.argv else hedgerow.connect(f"{folder}/laptop")

    def send(source: hedgerow.Store, branch: str, name: str, to: hedgerow.Store) -> None:
        source.pin(branch, name)
        if source is not to:
            source.copy(name, to)

    main = lab.create_branch("main")
    main.import_rows({"id": ["a", "b"], "text": ["x", "y"]})
    main.attach("p", {"id": ["a", "b"], "k": [1, 2]})
    send(lab, "main", "v1", laptop)
    detach = main.detach("p", ["k"], ["a"])
    send(lab, "main", "v2", laptop)
    removal = main.remove(["a"])
    lab.revert(detach.id, "main")
    send(lab, "main", "v3", laptop)

    laptop.create_branch("work", "v3").attach("review", {"id": ["b"], "good": [True]})
    send(laptop, "work", "reviewed", lab)
    print("the merge removed", lab.merge("reviewed", "main").removed)
    lab.revert(removal.id, "main")
    [row] = lab.snapshot("main").get(["a"]).to_pylist()
print(row)
sys.exit(row["p/k"] != 1)
