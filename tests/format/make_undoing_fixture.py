"""Writes histories whose merges need facts that format 2 did not store. Run it under 0.4.0.

The fixture of a released version stays as it is.
"""

import tarfile
import tempfile
from pathlib import Path

import hedgerow

UNDOING = Path(__file__).parent / "fixtures/v2-undoing.tar.gz"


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


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(UNDOING, "w:gz") as packed:
        write(hedgerow.connect(scratch))
        packed.add(scratch, "store")
