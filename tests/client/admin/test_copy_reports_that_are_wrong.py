"""What `copy` says that it left behind should be all of that, with the true cause."""

import pytest

import hedgerow


def notes(store):
    return [ref.message for ref in store.refs() if "Left behind" in ref.message]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no diff lists a hidden value")
def test_a_hidden_restore_of_a_copied_detach_travels_or_is_reported(tmp_path):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    (main := lab.create_branch("main")).import_rows({"id": ["a", "b"], "payload": [b"A", b"B"]})
    main.attach("p", {"id": ["a", "b"], "k": [1, 2]})
    lab.pin("main", "v1")
    lab.copy("v1", laptop)
    (work := laptop.create_branch("work", "v1")).detach("p", ids=["b"])
    laptop.pin("work", "back")
    laptop.copy("back", lab)
    merge = lab.merge("back", "main")
    main.import_rows({"id": ["b"], "payload": [b"new"]}, replace=True)
    lab.revert(merge.id, "main")
    lab.pin("main", "v2")
    lab.copy("v2", laptop)
    laptop.merge("v2", "work")
    work.import_rows({"id": ["b"], "payload": [b"B"]}, replace=True)
    assert notes(laptop) or laptop.snapshot("work").get(["b"])["p/k"].to_pylist() == [2]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a row that a subset left out counts as added since"
)
def test_a_row_from_before_a_copied_subset_is_not_called_added_since(tmp_path):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    (main := lab.create_branch("main")).import_rows({"id": ["a", "b", "c"]})
    lab.pin("main", "part", where="id == 'a'")
    lab.copy("part", laptop)
    main.remove(["b"])
    lab.pin("main", "whole")
    lab.copy("whole", laptop)
    assert not any("added and removed since the last copy" in note for note in notes(laptop))
