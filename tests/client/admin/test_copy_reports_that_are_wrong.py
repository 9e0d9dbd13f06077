"""What `copy` says that it left behind should be all of that, with the true cause."""

import pytest

import hedgerow


def notes(store):
    return [ref.message for ref in store.refs() if "Left behind" in ref.message]


@pytest.mark.parametrize("hiding", ["a new payload", "a removal"])
@pytest.mark.parametrize(("reverts", "value"), [(1, 2), (2, None), (3, 2)])
@pytest.mark.parametrize("undone", ["a detach", "a new value"])
def test_the_revert_of_copied_work_reaches_a_hidden_value(tmp_path, undone, hiding, reverts, value):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    (main := lab.create_branch("main")).import_rows({"id": ["a", "b"], "payload": [b"A", b"B"]})
    main.attach("p", {"id": ["a", "b"], "k": [1, 2]})
    lab.pin("main", "v1")
    lab.copy("v1", laptop)
    work = laptop.create_branch("work", "v1")
    if undone == "a detach":
        work.detach("p", ids=["b"])
    else:
        work.attach("p", {"id": ["b"], "k": [3]}, replace=True)
        value = value or 3
    laptop.pin("work", "back")
    laptop.copy("back", lab)
    last = lab.merge("back", "main")
    if hiding == "a removal":
        main.remove(["b"])
    else:
        main.import_rows({"id": ["b"], "payload": [b"new"]}, replace=True)
    for _ in range(reverts):
        last = lab.revert(last.id, "main")
    lab.pin("main", "v2")
    lab.copy("v2", laptop)
    laptop.merge("v2", "work")
    for branch in main, work:
        branch.import_rows({"id": ["b"], "payload": [b"B"]}, replace=True)
        assert branch.store.snapshot(branch.name).get(["b"])["p/k"].to_pylist() == [value]
    assert not notes(laptop)


@pytest.mark.filterwarnings("ignore:the copy")
@pytest.mark.parametrize("is_one_added", [False, True])
def test_a_row_from_before_a_copied_subset_is_not_called_added_since(tmp_path, is_one_added):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    (main := lab.create_branch("main")).import_rows({"id": ["a", "b", "c"]})
    lab.pin("main", "part", where="id == 'a'")
    lab.copy("part", laptop)
    main.import_rows({"id": ["new"]})
    main.remove(["b", "new"] if is_one_added else ["b"])
    lab.pin("main", "whole")
    lab.copy("whole", laptop)
    [note] = notes(laptop)
    assert "a copied subset had left out" in note
    assert ("added and removed since the last copy" in note) == is_one_added
