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
    return {row["id"]: row.get("p/k") for row in target.snapshot(into).scan().read_all().to_pylist()}


def test_a_later_pin_corrects_a_subset_of_a_subset(lab, connect):
    for source, name in pairwise(["main", "one", "two", "three"]):
        lab.pin(source, name, where="id != 'd'")
    lab.copy("three", laptop := connect("laptop"))
    laptop.create_branch("work", "three")
    correct(lab.branch("main"))
    assert merge_from(lab, "main", laptop, "work") == CORRECTED


@pytest.mark.parametrize("old", [None, "id != 'd'"])
@pytest.mark.parametrize("new", [None, "id != 'd'"])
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
