"""Two stores withdraw a sample, one reverts, and the other's withdrawal never arrives. `--control` uses one store."""

import sys
import tempfile
import warnings

import hedgerow

warnings.simplefilter("always", UserWarning)
with tempfile.TemporaryDirectory() as folder:
    lab = hedgerow.connect(f"{folder}/lab")
    laptop = lab if "--control" in sys.argv else hedgerow.connect(f"{folder}/laptop")

    def send(source: hedgerow.Store, branch: str, name: str, to: hedgerow.Store) -> None:
        source.pin(branch, name)
        if source is not to:
            source.copy(name, to)

    main = lab.create_branch("main")
    main.import_rows({"id": ["a", "b"], "text": ["x", "y"]})
    send(lab, "main", "v1", laptop)
    main.remove(["a"])
    removal = laptop.create_branch("work", "v1").remove(["a"])
    send(laptop, "work", "reviewed", lab)
    lab.merge("reviewed", "main")
    laptop.revert(removal.id, "work")
    send(lab, "main", "v2", laptop)
    try:
        laptop.merge("v2", "work")
    except hedgerow.Conflict as conflict:
        print(conflict)
        laptop.merge("v2", "work", prefer="source")
    there = laptop.snapshot("work").head()["id"].to_pylist()
    print("the laptop shows", there)
    send(laptop, "work", "again", lab)
    try:
        lab.merge("again", "main")
    except hedgerow.Conflict as conflict:
        print(conflict)
    here = lab.snapshot("main").head()["id"].to_pylist()
    print("the lab shows", here)
sys.exit("a" in here + there)
