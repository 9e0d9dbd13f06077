"""Merges of what earlier releases recorded too little of."""

import tarfile
from itertools import permutations

import pytest
from make_forgetful_fixture import LINES, path_of

import hedgerow


def unpacked(name, folder):
    with tarfile.open(path_of(name)) as packed:
        packed.extraction_filter = getattr(tarfile, "data_filter", None)
        packed.extractall(folder)
    return hedgerow.connect(folder)


def test_the_same_replacement_on_two_branches_gives_way_to_a_later_one(tmp_path):
    store = unpacked("v1-twins", tmp_path)
    store.branch("one").attach("p", {"id": ["a"], "k": [2]}, replace=True)
    assert store.merge("other", "one").added == 0


def value(store, ref):
    return store.snapshot(ref).get(["a"])["p/k"][0].as_py()


@pytest.mark.parametrize("name", ["v1-lines", "v2-lines"])
def test_a_line_of_replacements_gives_way_only_to_one_that_continues_it(tmp_path, name):
    store, lines = unpacked(name, tmp_path), LINES | {"1234": [1, 2, 3, 4], "new": [1, 2]}
    for name, source, written in ("1234", "line-123", [4]), ("new", "main", [1, 2]):
        branch = store.create_branch(f"line-{name}", source)
        for each in written:
            branch.attach("p", {"id": ["a"], "k": [each]}, replace=True)
    for ours, theirs in permutations(lines, 2):
        into = store.create_branch(f"{ours}-with-{theirs}", f"line-{ours}").name
        short, long = sorted((lines[ours], lines[theirs]), key=len)
        if long[: len(short)] == short or long[-1] == short[-1]:
            store.merge(f"line-{theirs}", into)
            assert value(store, into) == long[-1]
            store.merge(into, onward := store.create_branch(f"{into}-onward", f"line-{theirs}").name)
            assert value(store, onward) == long[-1]
        else:
            with pytest.raises(hedgerow.Conflict):
                store.merge(f"line-{theirs}", into)


@pytest.mark.parametrize("spelling", ["short", "branch", "merge"])
def test_a_revert_with_a_message_is_no_late_work_however_it_was_asked_for(tmp_path, spelling):
    store = unpacked("v2-worded", tmp_path)
    assert store.merge("gone", f"back-{spelling}").removed == 1


def test_an_attach_with_that_message_is(tmp_path):
    with pytest.raises(hedgerow.Conflict):
        unpacked("v2-worded", tmp_path).merge("gone", "back-attach")


@pytest.mark.parametrize("carrier", ["whole", "subset"])
def test_a_revert_counts_what_it_keeps_out_however_it_came(tmp_path, carrier):
    store = unpacked("v3-subset", tmp_path)
    store.merge(carrier, "main")
    assert store.merge("part", "main").suppressed == 1


def rows(store, ref):
    return repr([row.get("n") for row in store.snapshot(ref).scan().read_all().to_pylist()])


@pytest.mark.parametrize("sides", [("float", "removed"), ("removed", "float")])
def test_a_removed_row_keeps_out_only_its_own_type_in_any_order(tmp_path, sides):
    store = unpacked("v2-untyped", tmp_path)
    store.create_branch("stale", "removed")
    with pytest.raises(hedgerow.Conflict, match="withdrawn on one side"):  # It is not suppressed.
        store.merge(*sides)
    assert store.merge(*sides, prefer="source" if sides[0] == "float" else "into").suppressed == 0
    for source in "integer", "stale", "kept-out":
        store.merge(source, sides[1])
        assert rows(store, sides[1]) == "[0.0]"
    for into in "integer", "stale":
        store.merge(sides[1], into)
        assert rows(store, into) == "[0.0]"


def test_a_row_that_was_wrongly_kept_out_comes_with_a_later_merge(tmp_path):
    store = unpacked("v2-untyped", tmp_path)
    store.merge("float", "removed", prefer="source")
    store.merge("removed", "kept-out")
    assert rows(store, "kept-out") == "[0.0]"


def test_a_replaced_row_does_not_supersede_one_of_another_type(tmp_path):
    with pytest.raises(hedgerow.Conflict):
        unpacked("v2-untyped", tmp_path).merge("float", "replaced")


def test_a_row_that_is_restored_in_another_type_stays_until_it_is_removed(tmp_path):
    store = unpacked("v2-untyped", tmp_path)
    store.branch("removed").import_rows({"id": ["a"], "n": [0.0]}, restore=True)
    store.merge("kept-out", "removed")
    assert rows(store, "removed") == "[0.0]"
    store.branch("removed").remove(["a"])
    store.merge("float", "removed")
    assert rows(store, "removed") == "[]"


@pytest.mark.parametrize("has_a_twin", [False, True])
def test_a_row_that_a_revert_took_from_elsewhere_is_counted_once(tmp_path, has_a_twin):
    store = unpacked("v4-elsewhere", tmp_path)
    assert store.merge("taken", "other").suppressed == 1
    (trunk := store.create_branch("trunk", source=None if has_a_twin else "taken")).import_rows({"id": ["y"]})
    trunk.remove(["y"])
    assert [store.merge("taken", "trunk").suppressed for _ in range(2)] == [has_a_twin, 0]
