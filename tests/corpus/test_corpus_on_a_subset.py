"""Imports into a branch that comes from a subset."""

import tarfile
from pathlib import Path

import hedgerow


def test_a_row_that_was_removed_before_the_subset_is_restored_with_its_keys(lab):
    main = lab.store.create_branch("whole")
    main.import_rows({"id": ["a", "b", "c"], "text": ["x", "y", "z"]})
    main.attach("p", {"id": ["a"], "k": [1]})
    main.remove(["a"])
    lab.store.create_branch("work", lab.store.pin("whole", "train", where="id != 'b'").id)
    files = {"m.csv": "id,text\na,x\nc,new\n"}
    assert lab.load(files, into="work", replace=True) == {"c": {"text": "new"}}
    assert lab.load(files, into="work", restore=True)["a"] == {"text": "x", "p/k": 1}


def test_a_subset_of_format_4_lacks_those_keys_and_says_so(lab):
    with tarfile.open(Path(__file__).parents[1] / "format/fixtures/v4-missed.tar.gz") as fixture:
        fixture.extractall(lab.folder / "old", filter="data")
    lab.store = hedgerow.connect(next((lab.folder / "old").rglob("refs.sqlite")).parent)
    lab.store.create_branch("after", "part")
    assert "gone" not in lab.load({"m.csv": "id\ngone\n"}, "m.csv", into="after", restore=True)
    assert "without its keys, which the subset" in lab.complaints()
