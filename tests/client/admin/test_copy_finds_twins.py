"""Removals reach a pin's samples by whichever way those came to the other store."""

import random
from itertools import pairwise

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli.copy import copy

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
def test_an_older_pin_is_refused_if_the_newer_ones_copy_lacks_the_corrections_between(lab, connect, old, new):
    lab.pin("main", "old", where=old)
    correct(lab.branch("main"))
    lab.pin("main", "new", where=new)
    lab.copy("new", laptop := connect("laptop"))
    before = laptop.refs()
    with pytest.raises(hedgerow.HedgerowError, match="has what 'new' had removed or replaced"):
        lab.copy("old", laptop)
    assert laptop.refs() == before
    for name in "old", "new":
        lab.copy(name, other := connect("other"))
    other.create_branch("work", "old")
    assert merge_from(lab, "main", other, "work") == CORRECTED


@pytest.mark.parametrize("first", ["main", "job"])
def test_a_fork_is_refused_until_it_has_merged_the_pin_that_went_first(lab, connect, first):
    lab.create_branch("job", "main").import_rows({"id": ["e"]})
    correct(lab.branch("main"))
    second, laptop = "job" if first == "main" else "main", connect("laptop")
    for name in first, second:
        lab.pin(name, f"{name}-1")
    lab.copy(f"{first}-1", laptop)
    with pytest.raises(hedgerow.HedgerowError, match="would not know that"):
        lab.copy(f"{second}-1", laptop)
    lab.merge(f"{first}-1", second)
    laptop.create_branch("work", f"{first}-1")
    assert merge_from(lab, second, laptop, "work") == CORRECTED | {"e": None}


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_a_pin_between_two_that_were_sent_is_refused_only_for_a_sample_that_both_lack(
    lab, connect, is_withdrawn
):
    main, laptop = lab.branch("main"), connect("laptop")
    lab.pin("main", "first")
    main.import_rows({"id": ["e"]})
    main.attach("p", {"id": ["e"], "k": [1]})
    lab.pin("main", "between")
    correct(main)
    main.remove(["e"]) if is_withdrawn else main.attach("p", {"id": ["e"], "k": [2]}, replace=True)
    lab.pin("main", "last")
    for name in "first", "last":
        lab.copy(name, laptop)
    if is_withdrawn:
        with pytest.raises(hedgerow.HedgerowError, match="such as for 'e'"):
            lab.copy("between", laptop)
        return
    lab.copy("between", laptop)
    laptop.merge("last", laptop.create_branch("work", "between").name)
    assert shown(laptop, "work") == CORRECTED | {"e": 2}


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


WITHDRAWALS = {
    "removed": lambda main, row: main.import_rows(row) and main.remove(["x"]),
    "reverted": lambda main, row: main.store.revert(main.import_rows(row).id, "main"),
    "redacted": lambda main, row: (
        main.import_rows(row) and main.import_rows({"id": ["x"], "payload": [b"redacted"]}, replace=True)
    ),
}


@pytest.mark.parametrize("how", [*WITHDRAWALS, "suppressed"])
@pytest.mark.parametrize("first_pin", ["the lab's", "the partner's"])
def test_no_audio_travels_of_a_sample_that_the_receiver_never_had(lab, connect, tmp_path, first_pin, how):
    main, partner, audio = lab.branch("main"), connect("partner"), random.Random(0).randbytes(20_000)
    row = {"id": ["x"], "payload": [audio]}
    if how == "suppressed":
        lab.create_branch("job", "main").import_rows(row)
        WITHDRAWALS["removed"](main, row)
    if first_pin == "the lab's":
        lab.copy(lab.pin("main", "first") and "first", partner)
        partner.create_branch("main", "first")
    else:
        partner.create_branch("main").import_rows({"id": ["theirs"], "payload": [b"shared"]})
        partner.copy(partner.pin("main", "first") and "first", lab)
        lab.merge("first", "main")
    if how == "suppressed":
        for value in 1, 2, 1:
            lab.branch("job").attach("p", {"id": ["x"], "k": [value]}, replace=True)
        lab.merge("job", "main")
    else:
        WITHDRAWALS[how](main, row)
    correct(main)
    assert merge_from(lab, "main", partner, "main") == shown(lab, "main")
    files = (each for each in tmp_path.rglob("*") if each.is_file() and audio[100:164] in each.read_bytes())
    assert {each.relative_to(tmp_path).parts[0] for each in files} == {"lab"}


def test_a_new_type_of_a_column_sends_no_audio_from_before_the_first_pin(lab, connect, tmp_path):
    main, partner, audio = lab.branch("main"), connect("partner"), random.Random(0).randbytes(20_000)
    for payload in audio, b"redacted":
        main.import_rows({"id": ["c"], "payload": [payload]}, replace=True)
    main.import_rows({"id": ["x"], "note": [1]})
    lab.copy(lab.pin("main", "first") and "first", partner)
    main.remove(["x"])
    main.import_rows({"id": ["y"], "note": ["one"]})
    for value in 1, 2, 1:
        main.attach("p", {"id": ["c"], "k": [value]}, replace=True)
    lab.pin("main", "next")
    with pytest.raises(hedgerow.HedgerowError, match="would send a payload of 'c'"):
        lab.copy("next", partner)
    files = (each for each in tmp_path.rglob("*") if each.is_file() and audio[100:164] in each.read_bytes())
    assert {each.relative_to(tmp_path).parts[0] for each in files} == {"lab"}


@pytest.mark.parametrize("id", ["a", "x"])
def test_the_command_says_that_a_removal_stayed_behind(lab, connect, tmp_path, id):
    lab.copy(lab.pin("main", "first") and "first", connect("laptop"))
    lab.branch("main").import_rows({"id": ["x"]})
    lab.branch("main").remove([id])
    lab.pin("main", "next")
    stores = ["--store", str(tmp_path / "lab"), "--to", str(tmp_path / "laptop")]
    result = CliRunner().invoke(copy, ["next", *stores])
    assert (result.exit_code, "were not sent" in result.stderr) == (0, id == "x")


@pytest.mark.parametrize("order", [1, -1])
def test_a_removal_that_comes_by_two_routes_is_made_once(lab, connect, order):
    ann, bob = connect("ann"), connect("bob")
    lab.pin("main", "run")
    for store in ann, bob:
        lab.copy("run", store)
    correct(ann.create_branch("work", "run"))
    ann.pin("work", "cleaned")
    ann.copy("cleaned", bob)
    work = bob.create_branch("work", "cleaned")
    work.import_rows({"id": ["a"], "payload": [b"1"]}, replace=True)
    work.attach("p", {"id": ["b"], "k": [1]}, replace=True)
    bob.pin("work", "restored")
    for store, name in [(bob, "restored"), (ann, "cleaned")][::order]:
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
    main.import_rows({"id": ["c"], **row}, replace=True)
    lab.pin("main", "next")
    lab.copy("next", laptop)
    for store in lab, laptop:
        store.create_branch("work", "next")
        store.merge("one", "work")
        assert shown(store, "work") == CORRECTED | {"y": None}


@pytest.mark.parametrize("before", ["a pin from a third store", "an unrelated pin", "a pin sent back"])
def test_no_earlier_exchange_makes_withdrawn_samples_travel(lab, connect, before):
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


def test_an_older_pin_may_go_second_if_the_newer_one_only_added(lab, connect):
    correct(main := lab.branch("main"))
    lab.pin("main", "old")
    main.import_rows({"id": ["e"]})
    lab.pin("main", "new")
    laptop = connect("laptop")
    for name in "new", "old":
        lab.copy(name, laptop)
    for name in "new", "old":
        laptop.create_branch(f"from-{name}", name).attach("p", {"id": ["c"], "k": [3]}, replace=True)
    main.remove(["d"])
    assert merge_from(lab, "main", laptop, "from-new") == {"b": None, "c": 3, "e": None}
    laptop.merge("next", "from-old")
    assert shown(laptop, "from-old") == shown(laptop, "from-new")
