"""Merges and reads of what 0.4.0 and 0.5.0 reverted, removed and stored again."""

import tarfile

import pytest
from make_reverts_fixture import path_of

import hedgerow


@pytest.fixture(params=[2, 3], ids="format {}".format)
def old(request, tmp_path):
    with tarfile.open(path_of(request.param)) as packed:
        packed.extraction_filter = getattr(tarfile, "data_filter", None)
        packed.extractall(tmp_path)
    return hedgerow.connect(tmp_path / "store")


def cells(store, ref, id):
    [row] = store.snapshot(ref).get([id]).to_pylist()
    return {name: value for name, value in row.items() if "/" in name and value is not None}


def test_a_revert_that_came_by_a_merge_counts_what_it_keeps_out(old):
    assert [old.merge(source, "main").suppressed for source in ("part", "job", "since")] == [4, 5, 0]


def test_nulls_that_were_stored_in_a_wider_type_are_read(old):
    assert old.snapshot("wide").scan().read_all()["p/same"].to_pylist() == [None] * 10
    old.merge("wide", old.create_branch("onward").name)
    assert cells(old, "onward", "a")["p/a"] == 1


@pytest.mark.parametrize("by", ["a restore", "another row", "a merge"])
def test_a_reverted_key_does_not_return_with_its_row(old, by):
    if by == "a merge":
        old.merge("clips-other", "clips")
    else:
        more = {"lang": ["en"]} if by == "another row" else {}
        old.branch("clips").import_rows({"id": ["a"], "payload": [b"A"], **more}, replace=not more)
    assert cells(old, "clips", "a") == {"q/k": "fine"}


@pytest.mark.parametrize("on", ["clips", "repair"])
def test_it_returns_if_the_revert_is_undone(old, on):
    old.create_branch("repair", "clips")
    old.revert(next(old.log("clips")).id, on)
    old.merge("repair", "clips")
    old.branch("clips-restored").import_rows({"id": ["a"]}, restore=True)
    for ref in "clips", "clips-restored":
        assert cells(old, ref, "a") == {"p/k": "junk", "q/k": "fine"}


@pytest.mark.parametrize("sides", [("bits-floats", "bits"), ("bits", "bits-floats")])
def test_a_detach_keeps_out_only_its_own_type(old, sides):
    stale = old.create_branch("stale", "bits")
    assert old.merge("bits-integers", old.create_branch("again", "bits").name).suppressed == 2
    old.merge(*sides)
    for source in "bits-integers", stale.name:
        old.merge(source, sides[1])
    assert repr(old.snapshot(sides[1]).get(["a", "b"])["p/k"].to_pylist()) == "[0.0, 1.5]"


def test_a_value_of_another_type_can_be_attached_and_replaced_after_it(old):
    bits = old.branch("bits")
    bits.attach("p", {"id": ["a"], "k": [0.0]})
    old.create_branch("behind", "bits")
    for value in 1.0, 0.0, 2.0:
        bits.attach("p", {"id": ["a"], "k": [value]}, replace=True)
    old.merge("bits-floats", "behind")
    old.merge("bits", "behind")
    assert cells(old, "behind", "a") == {"p/k": 2.0}


def test_a_removal_of_a_row_keeps_out_only_its_own_types(old):
    with pytest.raises(hedgerow.Conflict, match="withdrawn on one side"):  # It is not suppressed.
        old.merge("rows-floats", "rows")
    assert old.merge("rows-floats", "rows", prefer="source").added == 1


@pytest.mark.parametrize("source", ["plain-row", "plain-value", "worded-row", "preferred"])
def test_what_a_revert_or_prefer_put_back_is_not_late_work(old, source):
    old.merge("gone", f"back-{source}")
    assert cells(old, f"back-{source}", "keyed") == {}
    assert len(old.snapshot(f"back-{source}")) == 1


def test_nor_is_a_value_that_a_revert_with_a_message_put_back(old):
    old.merge("gone", "back-worded-value")
    assert cells(old, "back-worded-value", "keyed") == {}
