"""Writes histories whose merges need facts that format 2 did not store. Run it under 0.4.0.

The fixture of a released version stays as it is.
"""

import tarfile
import tempfile
from pathlib import Path

import hedgerow

UNDOING = Path(__file__).parent / "fixtures/v2-undoing.tar.gz"
STORED_AGAIN = UNDOING.with_name("v2-stored-again.tar.gz")


def write(store: hedgerow.Store) -> None:
    main = store.create_branch("main")
    main.import_rows({"id": ["row", "keyed"], "text": ["first", "first"]})
    main.attach("p", {"id": ["keyed"], "k": [1]})
    names = "idle", "team", "early row", "early value", "late row", "late value"
    forks = {name: store.create_branch(name.replace(" ", "-"), source="main") for name in names}
    forks["team"].import_rows({"id": ["new"]})
    store.revert(store.merge("idle", into="main").id, on="main")

    def correct(of_row: hedgerow.Branch, of_value: hedgerow.Branch) -> None:
        of_row.import_rows({"id": ["row"], "text": ["second"]}, replace=True)
        of_value.attach("p", {"id": ["keyed"], "k": [2]}, replace=True)

    correct(forks["early row"], forks["early value"])
    correct(main, main)
    main.remove(["row"])
    main.detach("p")
    correct(forks["late row"], forks["late value"])


def write_stored_again(store: hedgerow.Store) -> None:
    """Each removal, and each correction of a team, is stored again after the other."""
    main = store.create_branch("main")
    main.import_rows({"id": ["row", "keyed"], "text": ["first", "first"]})
    main.attach("p", {"id": ["keyed"], "k": [1]})
    names = "other", "early row", "early value", "late row", "late value"
    forks = {name: store.create_branch(name.replace(" ", "-"), source="main") for name in names}

    def correct(of_row: hedgerow.Branch, of_value: hedgerow.Branch, to: int) -> None:
        of_row.import_rows({"id": ["row"], "text": [str(to)]}, replace=True)
        of_value.attach("p", {"id": ["keyed"], "k": [to]}, replace=True)

    def correct_and_remove(branch: hedgerow.Branch, to: int) -> None:
        correct(branch, branch, to)
        branch.remove(["row"])
        branch.detach("p")

    store.create_branch("removed", source="main").remove(["row"])
    store.branch("removed").detach("p")
    undone = store.create_branch("undone", source="main")
    correct(undone, undone, 4)
    for commit in list(store.log("undone", limit=2)):
        store.revert(commit.id, on="undone")
    correct(forks["early row"], forks["early value"], 2)
    correct_and_remove(main, 2)
    correct(forks["late row"], forks["late value"], 2)
    correct_and_remove(forks["other"], 3)
    store.merge("other", into="main")
    for name in names[1:]:
        store.merge("other", into=store.create_branch(forks[name].name + "-team", forks[name].name).name)


if __name__ == "__main__":
    for path, fill in (UNDOING, write), (STORED_AGAIN, write_stored_again):
        if not path.exists():
            with tempfile.TemporaryDirectory() as scratch, tarfile.open(path, "w:gz") as packed:
                fill(hedgerow.connect(scratch))
                packed.add(scratch, "store")
