"""Subsets and reverts that are copied back take nothing from the lab that their pin has not removed."""

import pytest

import hedgerow
from tests.client.admin.copies import assert_same, copy_with_stops

ROWS = {"id": ["a", "b"], "payload": [b"A", b"B"]}


@pytest.fixture
def lab(tmp_path):
    store = hedgerow.connect(tmp_path / "lab")
    main = store.create_branch("main")
    main.import_rows(ROWS)
    main.attach("p", {"id": ["a", "b"], "k": [1, 2]})
    store.pin("main", "run")
    return store


@pytest.fixture
def laptop(lab, tmp_path):
    lab.copy("run", store := hedgerow.connect(tmp_path / "laptop"))
    return store


def without_b(store, ref="run"):
    return store.create_branch("work", store.pin(ref, "some", where="id == 'a'").id)


def send(laptop, lab, name="done", where=None):
    pin = laptop.pin("work", name, where=where)
    assert_same(copy_with_stops(laptop, name, lab), pin)


def keys(store):
    return {row["id"]: row["p/k"] for row in store.snapshot("main").scan().read_all().to_pylist()}


@pytest.mark.parametrize("then", ["nothing", "subset", "merge"])
def test_a_row_that_was_left_out_and_imported_again_keeps_its_keys(lab, laptop, then):
    before = laptop.create_branch("before", "run")
    before.attach("p", {"id": ["a", "b"], "k": [10, 20]}, replace=True)
    without_b(laptop, "before").import_rows(ROWS)
    if then == "merge":
        laptop.create_branch("side", "some").attach("q", {"id": ["a"], "j": [1]})
        laptop.merge("side", "work")
    send(laptop, lab, where="id != 'z'" if then == "subset" else None)
    lab.merge("done", "main")
    assert keys(lab) == {"a": 10, "b": 2}


def test_another_row_under_an_id_that_was_left_out_is_a_rival(lab, laptop):
    without_b(laptop).import_rows({"id": ["b"], "payload": [b"other"]})
    send(laptop, lab)
    with pytest.raises(hedgerow.Conflict):
        lab.merge("done", "main")


def test_history_tells_what_was_left_out_from_what_was_superseded(lab):
    lab.branch("main").attach("p", {"id": ["a", "b"], "k": [10, 20]}, replace=True)
    without_b(lab, "main").import_rows({"id": ["b"], "payload": [b"other"]})
    states = {id: [(each.value, each.state) for each in lab.history("work", id)] for id in "ab"}
    assert states["a"] == [(None, "current"), (10, "current"), (1, "superseded")]
    assert states["b"] == [(None, "current"), (None, "left out"), (20, "left out"), (2, "superseded")]


WRITES = {
    "value": lambda branch, n=3: branch.attach("p", {"id": ["b"], "k": [n]}, replace=True),
    "row": lambda branch, n=3: branch.import_rows({"id": ["b"], "payload": [b"B"], "n": [n]}, restore=True),
    "new row": lambda branch, n=3: branch.import_rows({"id": ["c"], "payload": [b"C"], "n": [n]}),
}


@pytest.mark.parametrize("is_before_the_copy", [True, False])
@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_a_write_that_was_reverted_between_two_copies_spares_the_same_work(
    lab, laptop, write, is_before_the_copy
):
    laptop.revert(write(laptop.create_branch("work", "run")).id, "work")
    for act in [lambda: write(lab.branch("main")), lambda: send(laptop, lab)][
        :: 1 if is_before_the_copy else -1
    ]:
        act()
    before = lab.snapshot("main").scan().read_all().sort_by("id")
    lab.merge("done", "main")
    assert lab.snapshot("main").scan().read_all().sort_by("id") == before


def test_a_removal_conflicts_with_the_same_work_after_the_copy(lab, laptop):
    laptop.create_branch("work", "run").detach("p", ids=["b"])
    send(laptop, lab)
    for value in 3, 2:
        WRITES["value"](lab.branch("main"), value)
    with pytest.raises(hedgerow.Conflict, match="written on the other since"):
        lab.merge("done", "main")
    WRITES["value"](lab.branch("main"), 4)
    with pytest.raises(hedgerow.Conflict, match="removed in another store"):
        lab.merge("done", "main")
    lab.merge("done", "main", prefer="into")
    assert keys(lab) == {"a": 1, "b": 4}


def test_restored_rows_are_not_asked_about_one_by_one(lab, laptop, monkeypatch):
    work = laptop.create_branch("work", "run")
    laptop.revert(work.detach("p", ids=["a"]).id, "work")
    laptop.revert(work.remove(["a", "b"]).id, "work")
    monkeypatch.delattr(hedgerow.Store, "history")
    send(laptop, lab)
