"""An id whose only `remove` was reverted is free once its import is, in the receiver as in the sender."""

from contextlib import nullcontext

import pytest

import hedgerow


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
    laptop.revert(laptop.merge("v2", "work").id, "work")
    if is_row_reverted:
        laptop.revert(next(laptop.log("v1", id="a")).id, "work")
    laptop.pin("work", "back")
    laptop.copy("back", lab)

    with nullcontext() if is_row_reverted else pytest.raises(hedgerow.Conflict, match="'a'"):
        lab.merge("back", "main")
    lab.merge("back", "main", prefer="into")
    with pytest.raises(hedgerow.Conflict, match="withdrawn"):
        main.import_rows({"id": ["a"], "n": [2]})


@pytest.mark.parametrize("withdrawer", ["sender", "receiver"])
def test_such_a_sample_conflicts_with_its_withdrawal_and_still_corrects_older_pins(tmp_path, withdrawer):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    (main := lab.create_branch("main")).import_rows({"id": ["a", "other"]})
    main.attach("p", {"id": ["a"], "k": ["old"]})
    lab.pin("main", "v1"), lab.copy("v1", laptop)
    here, there = (laptop, lab) if withdrawer == "sender" else (lab, laptop)
    here.create_branch("without", "v1").remove(["a"])
    here.pin("without", "v2"), here.copy("v2", there)
    laptop.create_branch("work", "v1").attach("p", {"id": ["a"], "k": ["new"]}, replace=True)
    laptop.revert(laptop.merge("v2", "work").id, "work")
    laptop.pin("work", "back"), laptop.copy("back", lab)

    for store in laptop, lab:
        store.create_branch("on-v2", "v2")
        with pytest.raises(hedgerow.Conflict, match="'a'"):
            store.merge("back", "on-v2")
        store.create_branch("on-v1", "v1")
        store.merge("back", "on-v1")
        assert store.snapshot("on-v1").get(["a"])["p/k"].to_pylist() == ["new"]


def test_nor_does_it_end_one_by_way_of_a_pin_that_has_the_merge(tmp_path):
    lab, laptop = hedgerow.connect(tmp_path / "lab"), hedgerow.connect(tmp_path / "laptop")
    (main := lab.create_branch("main")).import_rows({"id": ["a", "other"]})
    lab.pin("main", "v1"), lab.copy("v1", laptop)
    main.remove(["a"])
    lab.pin("main", "v2"), lab.copy("v2", laptop)
    laptop.create_branch("work", "v1")
    merge = laptop.merge("v2", "work")
    laptop.pin("work", "merged"), laptop.copy("merged", lab)
    laptop.revert(merge.id, "work")
    laptop.pin("work", "back"), laptop.copy("back", lab)
    with pytest.raises(hedgerow.Conflict, match="'a'"):
        lab.merge("back", "main")
