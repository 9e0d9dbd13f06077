"""An id whose only `remove` was reverted is free once its import is, in the receiver as in the sender."""

from contextlib import nullcontext
from itertools import product

import pytest

import hedgerow
from tests.client.admin.copy_histories import content


def require_refusal(sender, pin, receiver, revert):
    refs = receiver.refs()
    for as_stored in False, True:
        with pytest.raises(hedgerow.InvalidInput, match=f"'v2'.* withdrawn 'a', .*{revert.id}.*restore=True"):
            sender.copy(pin, receiver, as_stored=as_stored)
        assert receiver.refs() == refs


@pytest.mark.parametrize("is_sent_between", [True, False])
@pytest.mark.parametrize("back_by", ["revert", "restore"])
@pytest.mark.parametrize("has_its_own", [False, True])
def test_the_receiver_may_import_it_again(tmp_path, is_sent_between, back_by, has_its_own):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    main, received = lab.create_branch("main"), laptop.create_branch("main")

    def send(name):
        lab.pin("main", name)
        lab.copy(name, laptop)
        laptop.merge(name, "main", prefer="into" if has_its_own else None)

    main.import_rows({"id": ["other"]})
    wrong = main.import_rows({"id": ["a"], "n": [1]})
    send("imported")
    removal = main.remove(["a"])
    if has_its_own:
        received.remove(["a"])
    send("removed")
    if back_by == "revert":
        lab.revert(removal.id, "main")
    else:
        main.import_rows({"id": ["a"]}, restore=True)
        wrong = next(lab.log("main"))
    if is_sent_between:
        send("back")
    lab.revert(wrong.id, "main")
    send("reverted")

    for branch in main, received:
        is_withdrawn = back_by == "restore" or (has_its_own and branch is received)
        with pytest.raises(hedgerow.Conflict, match="withdrawn") if is_withdrawn else nullcontext():
            assert branch.import_rows({"id": ["a"], "n": [2]}).added == 1


def test_a_store_that_never_had_the_withdrawal_does_not_end_it(tmp_path):
    lab, laptop, third = (hedgerow.connect(tmp_path / name) for name in "abc")
    (main := lab.create_branch("main")).import_rows({"id": ["a", "other"]})
    lab.pin("main", "v1")
    main.remove(["a"])
    lab.pin("main", "v2")
    for name in "v1", "v2":
        lab.copy(name, laptop)
    laptop.copy("v2", third)
    third.revert(third.create_branch("work", "v2").import_rows({"id": ["a"]}).id, "work")
    third.pin("work", "back")
    third.copy("back", laptop)
    with pytest.raises(hedgerow.Conflict, match="withdrawn"):
        laptop.create_branch("work", "back").import_rows({"id": ["a"], "n": [2]})


@pytest.mark.parametrize("is_subset", [False, True])
@pytest.mark.parametrize("is_row_reverted", [False, True])
def test_the_revert_of_a_merge_ends_no_withdrawal_that_came_by_another_route(
    tmp_path, is_subset, is_row_reverted
):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    (main := lab.create_branch("main")).import_rows({"id": ["other"]})
    lab.pin("main", "v0")
    main.import_rows({"id": ["a"]})
    lab.pin("main", "v1")
    main.remove(["a"])
    lab.pin("main", "v2", where="id != ''" if is_subset else None)
    for name in "v0", "v1", "v2":
        lab.copy(name, laptop)
    laptop.create_branch("work", "v1")
    revert = laptop.revert(laptop.merge("v2", "work").id, "work")
    if is_row_reverted:
        laptop.revert(next(laptop.log("v1", id="a")).id, "work")
    laptop.pin("work", "back")
    require_refusal(laptop, "back", lab, revert)

    laptop.branch("work").remove(["a"])
    laptop.pin("work", "mended"), laptop.copy("mended", lab)
    lab.merge("mended", "main")
    with pytest.raises(hedgerow.Conflict, match="withdrawn"):
        main.import_rows({"id": ["a"], "n": [2]})


@pytest.mark.parametrize("withdrawer", ["sender", "receiver"])
@pytest.mark.parametrize("way_out", ["revert", "remove", "restore"])
def test_each_way_out_merges_as_in_the_sender(tmp_path, withdrawer, way_out):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    (main := lab.create_branch("main")).import_rows({"id": ["a", "other"]})
    main.attach("p", {"id": ["a"], "k": ["old"]})
    lab.pin("main", "v1"), lab.copy("v1", laptop)
    here, there = (laptop, lab) if withdrawer == "sender" else (lab, laptop)
    here.create_branch("without", "v1").remove(["a"])
    here.pin("without", "v2"), here.copy("v2", there)
    (work := laptop.create_branch("work", "v1")).attach("p", {"id": ["a"], "k": ["new"]}, replace=True)
    revert = laptop.revert(laptop.merge("v2", "work").id, "work")
    laptop.pin("work", "refused")
    require_refusal(laptop, "refused", lab, revert)

    laptop.revert(revert.id, "work") if way_out == "revert" else work.remove(["a"])
    if way_out == "restore":
        work.import_rows({"id": ["a"]}, restore=True)
    laptop.pin("work", "back"), laptop.copy("back", lab)
    for store, base in product((laptop, lab), ("v1", "v2")):
        store.create_branch(f"on-{base}", base)
        store.merge("back", f"on-{base}")
        rows = content(store, f"on-{base}")
        assert rows.get("a") == ({"id": "a", "p/k": "new"} if way_out == "restore" else None)


def test_nor_does_it_end_one_though_the_sender_has_restored_another(tmp_path):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    (main := lab.create_branch("main")).import_rows({"id": ["a", "other"]})
    lab.pin("main", "v1"), lab.copy("v1", laptop)
    main.remove(["a"])
    lab.pin("main", "v2"), lab.copy("v2", laptop)
    (work := laptop.create_branch("work", "v1")).remove(["a"])
    work.import_rows({"id": ["a"]}, restore=True)
    revert = laptop.revert(laptop.merge("v2", "work", prefer="source").id, "work")
    laptop.pin("work", "back")
    require_refusal(laptop, "back", lab, revert)


def test_the_revert_of_a_forks_merge_travels_after_a_pin_that_has_the_merge(tmp_path):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    lab.create_branch("main").import_rows({"id": ["a", "other"]})
    lab.pin("main", "v0"), lab.copy("v0", laptop)
    lab.create_branch("job", "main").remove(["a"])
    merge = lab.merge("job", "main")
    lab.pin("main", "v1"), lab.copy("v1", laptop)
    lab.revert(merge.id, "main")
    lab.pin("main", "v2"), lab.copy("v2", laptop)
    laptop.create_branch("work", "v1")
    laptop.merge("v2", "work")
    assert "a" in content(laptop, "work")


def test_nor_does_it_end_one_by_way_of_a_pin_that_has_the_merge(tmp_path):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    (main := lab.create_branch("main")).import_rows({"id": ["a", "other"]})
    lab.pin("main", "v1"), lab.copy("v1", laptop)
    main.remove(["a"])
    lab.pin("main", "v2"), lab.copy("v2", laptop)
    laptop.create_branch("work", "v1")
    merge = laptop.merge("v2", "work")
    laptop.pin("work", "merged"), laptop.copy("merged", lab)
    revert = laptop.revert(merge.id, "work")
    laptop.pin("work", "back")
    require_refusal(laptop, "back", lab, revert)
