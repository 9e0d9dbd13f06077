"""The copy of a subset merges as the subset does in its own store."""

import pytest

import hedgerow
from tests.client.admin.copies import assert_same, copy_with_stops


@pytest.fixture
def stores(tmp_path):
    lab, laptop = (hedgerow.connect(tmp_path / name) for name in ("lab", "laptop"))
    main = lab.create_branch("main")
    main.import_rows({"id": ["a", "b", "c", "d"], "lang": ["de", "en", "en", "fr"]})
    main.attach("p", {"id": ["a", "b", "c", "d"], "k": [1] * 4})
    return lab, laptop


def send(sender, name, receiver, where=None, ref="main"):
    pin = sender.pin(ref, name, where=where)
    assert_same(copy_with_stops(sender, name, receiver), pin)


def keys(store, ref):
    return {row["id"]: row.get("p/k") for row in store.snapshot(ref).scan().read_all().to_pylist()}


@pytest.mark.parametrize("is_return", [False, True])
@pytest.mark.parametrize("is_removed", [False, True])
def test_a_branch_of_a_copied_subset_keeps_out_what_was_removed_before_it(stores, is_return, is_removed):
    lab, laptop = stores
    send(lab, "first", laptop)
    laptop.create_branch("main", "first")
    sender, receiver = stores[::-1] if is_return else stores
    receiver.create_branch("job", "first").attach("p", {"id": ["b"], "other": [1]})
    sender.branch("main").attach("p", {"id": ["b"], "k": [2]}, replace=True)
    if is_removed:
        sender.branch("main").remove(["c"])
    send(sender, "some", receiver, "id == 'b'")
    receiver.create_branch("team", "some")
    receiver.merge("job", "team")
    assert ("c" in keys(receiver, "team")) != is_removed
    receiver.merge("some", "main")
    assert keys(receiver, "main") == {"a": 1, "b": 2, "d": 1} | ({} if is_removed else {"c": 1})


@pytest.mark.parametrize("later", ["lang == 'en'", "lang != 'fr'", "id == 'b'", None])
def test_a_later_pin_corrects_the_copy_of_an_earlier_subset(stores, later):
    lab, laptop = stores
    main = lab.branch("main")
    send(lab, "first", laptop, "lang == 'en'")
    send(lab, "apart", laptop, "lang == 'fr'" if later else "lang == 'none'")
    for store in stores:
        store.create_branch("work", "first")

    def deliver(name):
        send(lab, name, laptop, later)
        for store in stores:
            store.merge(name, "work")
        assert keys(laptop, "work") == keys(lab, "work")

    main.detach("p", ids=["a", "b"])
    deliver("detached")
    for value in 2, 3:
        main.attach("p", {"id": ["a", "b", "c"], "k": [value] * 3}, replace=True)
    deliver("corrected")
    main.import_rows({"id": ["e"], "lang": ["en"]})
    main.remove(["c"])
    deliver("removed")


CORRECTIONS = {
    "detach": lambda main: main.detach("p", ids=["a"]),
    "replace": lambda main: main.attach("p", {"id": ["a"], "k": [2]}, replace=True),
    "remove": lambda main: main.remove(["a"]),
}


@pytest.mark.parametrize("later", ["lang != 'fr'", None])
@pytest.mark.parametrize("correct", CORRECTIONS.values(), ids=CORRECTIONS)
@pytest.mark.parametrize("has_returned", [False, True])
def test_a_later_pin_corrects_the_copies_of_two_subsets(stores, later, correct, has_returned):
    lab, laptop = stores
    for lang in "de", "en":
        send(lab, lang, laptop, f"lang == '{lang}'")
    if has_returned:
        laptop.create_branch("review", "en").attach("p", {"id": ["b"], "k": [5]}, replace=True)
        send(laptop, "reviewed", lab, ref="review")
        lab.merge("reviewed", "main")
    correct(lab.branch("main"))
    send(lab, "both", laptop, later)
    for store in stores:
        store.merge("both", store.create_branch("work", "de").name)
    assert keys(laptop, "work") == keys(lab, "work")


def test_a_whole_pin_brings_a_removal_made_between_two_subsets(stores):
    lab, laptop = stores
    send(lab, "first", laptop, "lang == 'en'")
    lab.branch("main").remove(["b"])
    send(lab, "second", laptop, "lang == 'en'")
    send(lab, "all", laptop)
    laptop.create_branch("work", "first")
    for name in "second", "all":
        laptop.merge(name, "work")
    assert sorted(keys(laptop, "work")) == ["a", "c", "d"]


@pytest.mark.parametrize("first", [None, "lang == 'en'"])
@pytest.mark.parametrize("later", [None, "lang == 'en'"])
def test_a_row_that_a_returned_subset_had_lost_is_sent_again(stores, first, later):
    lab, laptop = stores
    send(lab, "first", laptop, first)
    laptop.create_branch("main", "first").remove(["b"])
    send(laptop, "reviewed", lab, "lang == 'en'")
    lab.merge("reviewed", "main")
    send(lab, "next", laptop, later)
    if not first:
        laptop.merge("next", "main")
        assert sorted(keys(laptop, "main")) == ["a", "c", "d"]


@pytest.mark.parametrize("later", ["lang != 'fr'", None])
def test_a_correction_that_went_with_one_subset_comes_with_a_pin_that_builds_on_another(stores, later):
    lab, laptop = stores
    send(lab, "first", laptop, "lang == 'de'")
    lab.branch("main").detach("p", ids=["a"])
    send(lab, "second", laptop, "lang == 'de'")
    send(lab, "other", laptop, "lang == 'en'")
    send(lab, "both", laptop, later)
    laptop.merge("both", laptop.create_branch("work", "first").name)
    assert keys(laptop, "work")["a"] is None


@pytest.mark.parametrize("earlier", [(None, None), ("id != 'd'", "id != 'b'")])
@pytest.mark.parametrize("later", [None, "id != 'c'"])
@pytest.mark.parametrize("how", ["import", "revert", "import, then correct twice"])
def test_a_sample_with_keys_is_restored_after_its_removal_was_copied(stores, earlier, later, how):
    lab, laptop = stores
    main = lab.branch("main")
    send(lab, "first", laptop, earlier[0])
    removal = main.remove(["a"])
    send(lab, "second", laptop, earlier[1])
    if how == "revert":
        lab.revert(removal.id, "main")
    else:
        main.import_rows({"id": ["a"]}, restore=True)
    for value in (2, 1) if "correct" in how else ():
        main.attach("p", {"id": ["a"], "k": [value]}, replace=True)
    main.import_rows({"id": ["e"], "lang": ["en"]})
    send(lab, "restored", laptop, later)
    main.remove(["a"])
    send(lab, "removed", laptop, later)
    for start in ["first"] if earlier[1] else ["first", "second"]:
        for name in "restored", "removed":
            for store in stores:
                store.merge(name, store.create_branch(f"from-{start}", start, exist_ok=True).name)
            assert keys(laptop, f"from-{start}") == keys(lab, f"from-{start}"), (start, name)


def test_a_restored_sample_reaches_a_branch_of_the_subset_that_lacked_it(stores):
    lab, laptop = stores
    send(lab, "first", laptop)
    lab.branch("main").remove(["a"])
    send(lab, "second", laptop, "id != 'b'")
    lab.branch("main").import_rows({"id": ["a"]}, restore=True)
    send(lab, "restored", laptop)
    for store in stores:
        store.merge("restored", store.create_branch("work", "second").name)
    assert keys(laptop, "work") == keys(lab, "work")
