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


@pytest.mark.parametrize("disks", [1, 2])
@pytest.mark.parametrize("work", LOST.values(), ids=LOST)
def test_a_stores_own_next_pin_does_not_go_on_from_a_new_disk(stores, tmp_path, work, disks):
    lab, ann, _ = stores
    work(lab.branch("main"))
    for number in range(6):  # Nobody else has these.
        lab.branch("main").import_rows({"id": [f"new-{number}"]})
        lab.pin("main", f"run-{number}")
    send(disk := lab, "v3")
    for number in range(disks):
        disk.copy("v3", disk := hedgerow.connect(tmp_path / f"new-{number}"))
    before = ann.refs()
    with pytest.raises(hedgerow.HedgerowError, match=r"without its corrections.*'v2'"):
        disk.copy("v3", ann)
    assert ann.refs() == before
    for name in "v2", "v3":
        lab.copy(name, disk := hedgerow.connect(tmp_path / "both"))
    disk.copy("v3", ann)
    ann.merge("v3", "main")
    assert rows(ann) == rows(lab)


@pytest.mark.parametrize("kind", ["subset", "side release"])
def test_nor_to_a_store_that_got_the_sample_in_another_pin(stores, tmp_path, kind):
    lab, bob, disk = stores[0], hedgerow.connect(tmp_path / "bob"), hedgerow.connect(tmp_path / "new")
    lab.create_branch("side", "main").import_rows({"id": ["y"]})
    lab.pin("main", "part", where="id == 'x'") if kind == "subset" else lab.pin("side", "part")
    lab.copy("part", bob)
    lab.branch("main").remove(["x"])
    send(lab, "v3", disk)
    with pytest.raises(hedgerow.HedgerowError, match=r"without its corrections.*'part'"):
        disk.copy("v3", bob)


def test_only_the_store_that_made_the_removals_does_without_them(stores, tmp_path):
    lab, ann, _ = stores
    lab.branch("main").remove(["x"])
    send(lab, "v3", ann)
    lab.branch("main").import_rows({"id": ["y"]})
    send(lab, "v4", disk := hedgerow.connect(tmp_path / "new"))
    with pytest.raises(hedgerow.HedgerowError, match="without its corrections"):
        disk.copy("v4", ann)  # Ann has yet to merge v3.
    ann.merge("v3", "main")
    ann.branch("main").import_rows({"id": ["y", "z"]})
    send(ann, "done", disk := hedgerow.connect(tmp_path / "back"))
    disk.copy("done", lab)
    lab.merge("done", "main")
    assert rows(ann) == rows(lab)


def test_a_message_has_room_for_any_number_of_pins(stores, tmp_path, monkeypatch):
    monkeypatch.setattr("hedgerow.client.admin.copying.relays._MOST_CHARACTERS", 70)
    lab, ann, _ = stores
    for number in range(20):
        lab.branch("main").import_rows({"id": [f"new-{number}"]})
        lab.pin("main", f"run-{number}")
    lab.branch("main").remove(["x"])
    send(lab, "v3", disk := hedgerow.connect(tmp_path / "new"))
    assert max(len(ref.message) for ref in disk.refs()) < 140
    with pytest.raises(hedgerow.HedgerowError, match="without its corrections"):
        disk.copy("v3", ann)


@pytest.mark.parametrize("is_direct_later", [False, True])
@pytest.mark.parametrize("undo", ["detach", "revert"])
def test_a_disk_skips_no_pin_that_a_removal_needs_to_reach_a_direct_copy(tmp_path, undo, is_direct_later):
    home, disk, far = (hedgerow.connect(tmp_path / name) for name in ("home", "disk", "far"))
    main = home.create_branch("main")
    main.import_rows({"id": ["a"]})
    main.attach("p", {"id": ["a"], "k": [1]})
    bad = main.import_rows({"id": ["bad"]})
    for name, store in [("direct", far), ("skipped", disk)][:: -1 if is_direct_later else 1]:
        main.import_rows({"id": [name]})
        home.pin("main", name)
        home.copy(name, store)
    main.detach("p") if undo == "detach" else home.revert(bad.id, "main")
    last = home.pin("main", "last")
    home.copy("last", disk)
    with pytest.raises(hedgerow.HedgerowError, match=r"'direct' shows.* Copy 'skipped' first"):
        disk.copy("last", far)
    for name in "skipped", "last":
        disk.copy(name, far)
    with pytest.raises(
        hedgerow.Conflict, match="removed in another store"
    ):  # It lacks the direct copy's writes.
        far.merge("last", far.create_branch("work", "direct").name)
    far.merge("last", "work", prefer="source")
    assert far.snapshot("work").keys() == last.keys()
    assert far.snapshot("work").count() == last.count()
