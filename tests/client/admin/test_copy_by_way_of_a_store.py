"""Work is refused only where a store in between has lost its corrections."""

import pytest

import hedgerow


@pytest.fixture
def stores(tmp_path):
    """All have `v1`. The disk lacks `v2`, which adds a row and a key, and from which Ann works."""
    lab, ann, disk = (hedgerow.connect(tmp_path / name) for name in ("lab", "ann", "disk"))
    (main := lab.create_branch("main")).import_rows({"id": ["a", "b"]})
    main.attach("p", {"id": ["a"], "old": [1]})
    send(lab, "v1", ann, disk)
    main.import_rows({"id": ["x"]})
    main.attach("p", {"id": ["a", "b"], "k": [1, 1]})
    send(lab, "v2", ann)
    ann.create_branch("main", "v2")
    return lab, ann, disk


def send(sender, name, *receivers):
    sender.pin("main", name)
    for each in receivers:
        sender.copy(name, each)


def rows(store):
    return store.snapshot("main").scan().read_all().sort_by("id").to_pylist()


LOST = {
    "remove": lambda main: main.remove(["x"]),
    "detach": lambda main: main.detach("p", ["k"], ["a"]),
    "replace": lambda main: main.attach("p", {"id": ["a"], "k": [2]}, replace=True),
}
CARRIED = {
    "remove": lambda main: main.remove(["b"]),
    "detach": lambda main: main.detach("p", ["old"]),
    "replace": lambda main: main.attach("p", {"id": ["a"], "old": [2]}, replace=True),
    "add": lambda main: main.import_rows({"id": ["y"]}),
}


@pytest.mark.parametrize("work", LOST.values(), ids=LOST)
def test_an_older_pin_in_between_does_not_carry_work_on_a_newer_one(stores, work):
    lab, ann, disk = stores
    work(ann.branch("main"))
    send(ann, "done", disk)
    with pytest.raises(hedgerow.HedgerowError, match="without its corrections"):
        disk.copy("done", lab)
    assert "done" not in lab.pins()
    ann.copy("done", lab)
    lab.merge("done", "main")
    assert rows(lab) == rows(ann)


@pytest.mark.parametrize("work", CARRIED.values(), ids=CARRIED)
def test_it_does_carry_work_on_what_it_has(stores, work):
    lab, ann, disk = stores
    work(ann.branch("main"))
    send(ann, "done", disk)
    disk.copy("done", lab)
    lab.merge("done", "main")
    assert rows(lab) == rows(ann)


@pytest.mark.parametrize("is_new", [False, True])
def test_work_goes_back_to_a_store_that_had_corrected_a_third_ones(stores, tmp_path, is_new):
    _, ann, bob = stores
    bob = hedgerow.connect(tmp_path / "bob") if is_new else bob
    ann.branch("main").remove(["x"])
    send(ann, "v3", bob)
    bob.create_branch("main", "v3").remove(["b"])
    send(bob, "done", ann)
    ann.merge("done", "main")
    assert rows(ann) == rows(bob)
