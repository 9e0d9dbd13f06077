"""Removals reach a pin's samples by whichever way those came to the other store."""

from itertools import pairwise

import pytest

import hedgerow

CORRECTED = {"b": None, "c": 2, "d": 1}


@pytest.fixture
def connect(tmp_path):
    return lambda name: hedgerow.connect(tmp_path / name)


@pytest.fixture
def lab(connect):
    main = (lab := connect("lab")).create_branch("main")
    main.import_rows({"id": list("abcd"), "payload": [b"1"] * 4})
    main.attach("p", {"id": list("abcd"), "k": [1] * 4})
    return lab


def correct(branch):
    branch.remove(["a"])
    branch.detach("p", ids=["b"])
    branch.attach("p", {"id": ["c"], "k": [2]}, replace=True)


def merge_from(source, branch, target, into):
    source.pin(branch, "next")
    source.copy("next", target)
    target.merge("next", into)
    return shown(target, into)


def shown(store, ref):
    return {row["id"]: row.get("p/k") for row in store.snapshot(ref).scan().read_all().to_pylist()}


def test_a_later_pin_corrects_a_subset_of_a_subset(lab, connect):
    for source, name in pairwise(["main", "one", "two", "three"]):
        lab.pin(source, name, where="id != 'd'")
    lab.copy("three", laptop := connect("laptop"))
    laptop.create_branch("work", "three")
    correct(lab.branch("main"))
    assert merge_from(lab, "main", laptop, "work") == CORRECTED


@pytest.mark.parametrize("new", [None, "id != 'd'"])
@pytest.mark.parametrize("old", [None, "id != 'd'"])
def test_a_later_pin_corrects_an_older_one_that_was_sent_second(lab, connect, old, new):
    lab.pin("main", "old", where=old)
    correct(lab.branch("main"))
    lab.pin("main", "new", where=new)
    laptop = connect("laptop")
    for name in "new", "old":
        lab.copy(name, laptop)
    laptop.create_branch("work", "old")
    lab.branch("main").import_rows({"id": ["e"]})
    assert merge_from(lab, "main", laptop, "work") == CORRECTED | {"e": None}


def relay(lab, connect, hops):
    """The last of a chain of stores, with a branch from the pin. The pin's message is nearly as long as it may be."""
    stores = [lab, *(connect(f"hop-{each}") for each in range(hops))]
    lab.pin("main", "run", message="\U0001f33f" * 1000)
    for source, target in pairwise(stores):
        source.copy("run", target)
    stores[-1].create_branch("main", "run")
    return stores[-1]


@pytest.mark.parametrize("hops", [2, 6])
@pytest.mark.parametrize("way", [1, -1])
def test_a_copy_of_a_copy_is_a_twin_of_the_original(lab, connect, hops, way):
    source, target = [lab, relay(lab, connect, hops)][::way]
    correct(source.branch("main"))
    assert merge_from(source, "main", target, "main") == CORRECTED


def test_work_on_a_copy_of_a_copy_is_refused_if_it_lost_its_past_on_the_way(lab, connect):
    laptop = relay(lab, connect, 2)
    correct(laptop.branch("main"))
    laptop.pin("main", "next")
    laptop.copy("next", disk := connect("disk"))
    with pytest.raises(hedgerow.HedgerowError, match="without its corrections"):
        disk.copy("next", lab)


def test_a_store_that_passes_a_pin_on_sends_no_withdrawn_sample(lab, connect):
    laptop, server = relay(lab, connect, 2), connect("hop-0")
    main = server.create_branch("main", "run")
    main.import_rows({"id": ["withdrawn"], "payload": [b"private"]})
    main.remove(["withdrawn"])
    merge_from(server, "main", laptop, "main")
    with pytest.raises(hedgerow.NotFound):
        laptop.history("next", "withdrawn")


def test_a_store_that_merged_a_partners_pin_sends_it_no_withdrawn_sample(lab, connect):
    partner = connect("partner")
    partner.create_branch("own").import_rows({"id": ["theirs"], "payload": [b"shared"]})
    merge_from(partner, "own", lab, "main")
    lab.branch("main").import_rows({"id": ["withdrawn"], "payload": [b"private"]})
    lab.branch("main").remove(["withdrawn"])
    lab.pin("main", "later")
    lab.copy("later", partner)
    with pytest.raises(hedgerow.NotFound):
        partner.history("later", "withdrawn")


def test_a_restore_ends_a_removal_that_came_before_it_by_another_route(lab, connect):
    ann, bob = connect("ann"), connect("bob")
    lab.pin("main", "run")
    for store in ann, bob:
        lab.copy("run", store)
    correct(ann.create_branch("work", "run"))
    ann.pin("work", "cleaned")
    ann.copy("cleaned", bob)
    work = bob.create_branch("work", "cleaned")
    work.import_rows({"id": ["a"], "payload": [b"1"]}, restore=True)
    work.attach("p", {"id": ["b"], "k": [1]}, replace=True)
    bob.pin("work", "restored")
    for store, name in (ann, "cleaned"), (bob, "restored"):
        store.copy(name, lab)
        lab.merge(name, "main")
    assert shown(lab, "main") == {"a": 1, "b": 1, "c": 2, "d": 1}


@pytest.mark.parametrize("row", [{}, {"lang": ["cy"]}, {"speaker": ["s1"]}], ids=str)
def test_a_subset_is_corrected_though_a_column_took_another_type(lab, connect, row):
    main, laptop = lab.branch("main"), connect("laptop")
    main.import_rows({"id": ["x"], "speaker": [7]})
    lab.pin("main", "one", where="id != 'x' and id != 'd'")
    lab.copy("one", laptop)
    main.remove(["x"])
    main.import_rows({"id": ["y"], "speaker": ["s8"]})
    lab.pin("main", "two", where="id == 'd'")
    lab.copy("two", laptop)
    correct(main)
    main.import_rows({"id": ["c"], **row}, restore=True)
    lab.pin("main", "next")
    lab.copy("next", laptop)
    for store in lab, laptop:
        store.create_branch("work", "next")
        store.merge("one", "work")
        assert shown(store, "work") == CORRECTED | {"y": None}


@pytest.mark.parametrize("before", ["a pin from a third store", "an unrelated pin", "a pin sent back"])
def test_no_earlier_exchange_makes_a_pin_take_its_withdrawn_samples_along(lab, connect, before):
    partner = connect("partner")
    if before == "a pin from a third store":
        vendor, lab = lab, relay(lab, connect, 2)
        vendor.copy("run", partner)
    elif before == "an unrelated pin":
        partner.create_branch("own").import_rows({"id": ["q"]})
        partner.pin("own", "unrelated")
        partner.copy("unrelated", lab)
    (main := lab.branch("main")).import_rows({"id": ["e"]})
    lab.pin("main", "first")
    lab.copy("first", partner)
    if before == "a pin sent back":
        partner.copy("first", lab, name="back")
    partner.create_branch("main", "first")
    main.import_rows({"id": ["withdrawn"], "payload": [b"private"]})
    main.remove(["withdrawn"])
    correct(main)
    assert merge_from(lab, "main", partner, "main") == CORRECTED | {"e": None}
    with pytest.raises(hedgerow.NotFound):
        partner.history("next", "withdrawn")


def test_a_nested_subset_does_not_take_the_place_of_the_one_around_it(lab, connect):
    laptop = connect("laptop")
    for source, name, where in ("main", "train", "id != 'd'"), ("train", "smoke", "id == 'a'"):
        lab.pin(source, name, where=where)
        lab.copy(name, laptop)
    laptop.create_branch("work", "train").remove(["b"])
    lab.branch("main").import_rows({"id": ["e"]})
    assert merge_from(lab, "main", laptop, "work") == {"a": 1, "c": 1, "d": 1, "e": None}


SETTLED_ANEW = pytest.mark.xfail(
    strict=True,
    raises=hedgerow.Conflict,
    reason="the two values had no past in common, so the copy settled them",
)


@pytest.mark.parametrize(
    ("values", "prefer"), [pytest.param([], None, marks=SETTLED_ANEW), ([], "into"), ([3, 2], None)]
)
def test_an_older_pin_that_was_sent_second_leaves_work_on_the_newer_one_alone(lab, connect, values, prefer):
    if values:
        correct(lab.branch("main"))
    lab.pin("main", "old")
    for value in values:
        lab.branch("main").attach("p", {"id": ["c"], "k": [value]}, replace=True)
    if not values:
        correct(lab.branch("main"))
    lab.pin("main", "new")
    laptop = connect("laptop")
    for name in "new", "old":
        lab.copy(name, laptop)
    laptop.create_branch("work", "new").attach("p", {"id": ["c"], "k": [3]}, replace=True)
    lab.branch("main").import_rows({"id": ["e"]})
    try:
        merge_from(lab, "main", laptop, "work")
    except hedgerow.Conflict as conflict:
        assert conflict.cells["id"].to_pylist() == ["c"]
        if not prefer:
            raise
        laptop.merge("next", "work", prefer)
    assert shown(laptop, "work") == CORRECTED | {"c": 3, "e": None}


def test_a_withdrawal_that_came_by_another_way_reaches_a_sample_that_a_filter_rejected(lab, connect):
    ann, bob = connect("ann"), connect("bob")
    lab.pin("main", "run")
    for store in ann, bob:
        lab.copy("run", store)
    ann.copy(ann.pin("run", "part", where="id != 'a'") and "part", lab)
    bob.create_branch("work", "run").remove(["a"])
    bob.pin("work", "cleaned")
    bob.copy("cleaned", lab)
    lab.merge("cleaned", lab.create_branch("both", "part").name)
    ann.create_branch("main", "run")
    assert "a" not in merge_from(lab, "both", ann, "main")


@pytest.mark.parametrize("order", [1, -1])
def test_two_earlier_pins_may_each_have_a_payload_that_the_other_lacks(lab, connect, order):
    main, laptop = lab.branch("main"), connect("laptop")
    main.import_rows({"id": ["x", "y"], "payload": [None, b"y"]})
    lab.pin("main", "old")
    main.import_rows({"id": ["x", "y"], "payload": [b"x", None]}, replace=True)
    lab.pin("main", "new")
    for name in ["new", "old"][::order]:
        lab.copy(name, laptop)
    laptop.create_branch("work", "old")
    merge_from(lab, "main", laptop, "work")
    assert laptop.snapshot("work").get(["x", "y"])["payload"].to_pylist() == [b"x", None]


def test_a_relayed_subset_does_not_withdraw_a_restored_sample_that_it_leaves_out(lab, connect):
    ann, bob, main = connect("ann"), connect("bob"), lab.branch("main")
    lab.pin("main", "run")
    for store in ann, bob:
        lab.copy("run", store)
    main.remove(["a"])
    lab.copy(lab.pin("main", "without") and "without", ann)
    main.import_rows({"id": ["a"]}, restore=True)
    lab.copy(lab.pin("main", "part", where="id != 'a'") and "part", ann)
    ann.copy("part", bob)
    bob.merge("part", bob.create_branch("main", "run").name)
    assert "a" in shown(bob, "main")


def test_a_commit_that_came_twice_is_built_on_by_the_way_that_kept_its_samples(lab, connect):
    laptop = connect("laptop")
    lab.copy(lab.pin("main", "run") and "run", laptop)
    laptop.create_branch("work", "run")
    for name, where in ("once", None), ("twice", None), ("part", "id != 'b'"):
        laptop.pin("work", name, where=where)
        laptop.copy(name, lab)
    for name in "once", "part":
        lab.merge(name, "main")
    correct(lab.branch("main"))
    assert merge_from(lab, "main", laptop, "work") == CORRECTED


def test_a_restore_that_a_filter_kept_from_the_pin_is_not_withdrawn_again(lab, connect):
    laptop = connect("laptop")
    lab.copy(lab.pin("main", "run") and "run", laptop)
    lab.branch("main").remove(["a"])
    lab.copy(lab.pin("main", "without") and "without", laptop)
    laptop.create_branch("work", "without").import_rows({"id": ["a"]}, restore=True)
    laptop.copy(laptop.pin("work", "restored") and "restored", lab)
    lab.merge(lab.pin("restored", "part", where="id != 'a'").id, "main")
    assert "a" in merge_from(lab, "main", laptop, "work")
