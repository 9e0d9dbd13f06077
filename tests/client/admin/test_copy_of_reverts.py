"""The revert of work from before the last copy changes what both stores show. Hidden values do not travel."""

import random

import pytest

import hedgerow
from tests.client.admin.copies import assert_same, copy_with_stops


def cut(branch, payload):
    return branch.import_rows({"id": ["a"], "payload": [payload]}, restore=True)


def put(branch, value):
    return branch.attach("p", {"id": ["a"], "k": [value]}, replace=True)


def merged(main, payload):
    job = main.store.create_branch("job", "main")
    cut(job, payload)
    put(job, 2)
    return main.store.merge("job", "main")


# Each returns the commit to revert. `a` starts with the payload 1 and the value 1.
WORK = {
    "a value": lambda main: cut(main, b"2") and put(main, 2),
    "a replacement": lambda main: cut(main, b"2") and put(main, 2) and put(main, 3),
    "a detach": lambda main: main.detach("p", ids=["a"]),
    "a detach of two payloads' values": lambda main: cut(main, b"2") and put(main, 2) and main.detach("p"),
    "a row with its value": lambda main: main.remove(["a"]) and merged(main, b"2"),
    "a payload with its value": lambda main: merged(main, b"2"),
}
SINCE = {
    "nothing": lambda main: None,
    "removed": lambda main: main.remove(["a"]),
    "cut again": lambda main: cut(main, b"3") and put(main, 4),
}
CASES = [(work, since) for work in WORK for since in SINCE if since == "nothing" or "with its" not in work]


def shown(store):
    return store.snapshot("main").scan().read_all().to_pylist()


def revert_and_compare(folder, work, since, is_return, copy):
    lab, laptop = (hedgerow.connect(folder / name) for name in ("lab", "laptop"))
    main = lab.create_branch("main")
    cut(main, b"1")
    put(main, 1)
    lab.pin("main", "run")
    lab.copy("run", laptop)
    laptop.create_branch("main", "run")
    sender, receiver = (laptop, lab) if is_return else (lab, laptop)

    def send(name, copy):
        sender.pin("main", name)
        copy(sender, name, receiver)
        receiver.merge(name, "main")

    commit = WORK[work](sender.branch("main"))
    send("before", hedgerow.Store.copy)
    SINCE[since](sender.branch("main"))
    sender.revert(commit.id, "main")
    send("after", copy)
    assert shown(receiver) == shown(sender)
    for name in receiver.branches():
        if name.startswith("copy/after/"):
            receiver.delete_branch(name)  # It is merged.


@pytest.mark.parametrize("is_return", [False, True])
@pytest.mark.parametrize(("work", "since"), CASES)
def test_a_revert_of_work_before_the_last_copy_leaves_the_same_rows_and_values(
    tmp_path, work, since, is_return
):
    revert_and_compare(tmp_path, work, since, is_return, hedgerow.Store.copy)


@pytest.mark.parametrize("since", ["nothing", "cut again"])
def test_the_copy_of_such_a_revert_may_stop_anywhere(tmp_path, since):
    revert_and_compare(tmp_path, "a replacement", since, True, copy_with_stops)


def test_a_revert_that_changes_a_type_back_is_copied_though_a_row_was_removed(tmp_path):
    lab, laptop = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop"))
    main, ids = lab.create_branch("main"), ["a", "b"]
    main.import_rows({"id": ids})
    main.attach("p", {"id": ids, "k": [1, 1]})
    lab.pin("main", "run")
    lab.copy("run", laptop)
    job = lab.create_branch("job", "main")
    job.detach("p")
    job.attach("p", {"id": ids, "k": ["one", "one"]})
    merge = lab.merge("job", "main")
    lab.pin("main", "before")
    lab.copy("before", laptop)
    laptop.create_branch("main", "before")
    main.remove(["a"])
    lab.revert(merge.id, "main")
    lab.pin("main", "after")
    lab.copy("after", laptop)
    laptop.merge("after", "main")
    assert laptop.snapshot("main").scan(["id", "p/k"]).read_all().to_pylist() == [{"id": "b", "p/k": 1}]


def test_a_revert_on_a_subset_brings_no_row_without_its_values(tmp_path):
    lab, laptop = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop"))
    main = lab.create_branch("main")
    main.import_rows({"id": ["a", "b"]})
    main.attach("p", {"id": ["a", "b"], "k": [1, 1]})
    for id in "ab":
        lab.pin("main", f"only-{id}", where=f"id == '{id}'")
        lab.copy(f"only-{id}", laptop)
    for store in lab, laptop:
        store.create_branch("work", "only-b")
        removal = store.create_branch("other", "only-a").remove(["a"])
        with pytest.raises(hedgerow.InvalidInput, match="whole commit"):
            store.revert(removal.id, "work")


def test_a_revert_sends_no_payload_that_was_replaced_before_the_first_pin(tmp_path):
    lab, partner = (hedgerow.connect(tmp_path / name) for name in ("lab", "partner"))
    cut(main := lab.create_branch("main"), audio := random.Random(0).randbytes(20_000))
    scored = put(main, 1)
    cut(main, b"redacted")
    lab.pin("main", "first")
    lab.copy("first", partner)
    lab.revert(scored.id, "main")
    lab.pin("main", "next")
    lab.copy("next", partner)
    files = (each for each in tmp_path.rglob("*") if each.is_file() and audio[100:164] in each.read_bytes())
    assert {each.relative_to(tmp_path).parts[0] for each in files} == {"lab"}


def test_preferring_a_pin_that_restored_a_row_brings_back_no_other(tmp_path):
    lab, laptop = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop"))
    (main := lab.create_branch("main")).import_rows({"id": list("abcd"), "payload": [b"1"] * 4})
    main.attach("p", {"id": list("abcd"), "k": [1] * 4})
    lab.pin("main", "run")
    lab.copy("run", laptop)
    main.remove(["b"])
    removal = laptop.create_branch("work", "run").remove(["a"])
    laptop.pin("work", "removed")
    laptop.copy("removed", lab)
    laptop.revert(removal.id, "work")
    laptop.pin("work", "restored")
    laptop.copy("restored", lab)
    lab.merge("restored", "main", "source")
    assert sorted(lab.snapshot("main").scan(["id"]).read_all()["id"].to_pylist()) == ["a", "c", "d"]


def test_the_revert_of_a_new_payload_is_copied_though_an_earlier_copy_detached_its_value(tmp_path):
    lab, laptop = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop"))
    cut(main := lab.create_branch("main"), b"1")
    put(main, 1)
    lab.pin("main", "first")
    lab.copy("first", laptop)
    recut = cut(main, b"2")
    second = lab.pin("main", "second")
    as_0_5_did = laptop.create_branch("copy/second/old", "first")
    as_0_5_did.detach("p", ids=["a"])
    cut(as_0_5_did, b"2")
    laptop.pin(as_0_5_did.name, "second", message=f"Copy of commit {second.id}")
    lab.revert(recut.id, "main")
    lab.pin("main", "third")
    lab.copy("third", laptop)


@pytest.mark.parametrize("hiding", ["removed", "cut again"])
def test_a_value_that_a_revert_changed_while_hidden_arrives_once_a_pin_shows_it(tmp_path, hiding):
    lab, laptop = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop"))
    cut(main := lab.create_branch("main"), b"1")
    put(main, 1)
    mistake = put(main, 2)
    lab.copy(lab.pin("main", "first") and "first", laptop)
    laptop.create_branch("main", "first")
    SINCE[hiding](main)
    lab.revert(mistake.id, "main")
    lab.copy(lab.pin("main", "hidden") and "hidden", laptop)
    cut(laptop.create_branch("look", "hidden"), b"1")
    assert not laptop.snapshot("look").keys()
    cut(main, b"1")
    lab.copy(lab.pin("main", "shown") and "shown", laptop)
    laptop.merge("shown", "main")
    assert shown(laptop) == shown(lab) == [{"id": "a", "payload": b"1", "p/k": 1}]


def test_a_row_returns_though_its_hidden_value_has_a_former_type(tmp_path):
    lab, laptop = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop"))
    (main := lab.create_branch("main")).import_rows({"id": ["a", "b"], "payload": [b"1"] * 2})
    put(main, 1)
    for name, act in [
        ("first", lambda: None),
        ("hidden", lambda: main.detach("p") and main.remove(["a"])),
        ("retyped", lambda: main.attach("p", {"id": ["b"], "k": ["one"]})),
        ("restored", lambda: cut(main, b"1")),
    ]:
        act()
        pin = lab.pin("main", name)
        assert_same(copy_with_stops(lab, name, laptop), pin)
