"""The merge table, conflicts, `prefer`, and merges of schemas."""

import numpy as np
import pyarrow as pa
import pytest
from lab import cell, column, counts, head, ids, numbered, places, put, refused, scan, table

CONFLICT = object()


@pytest.mark.parametrize(
    ("base", "trunk", "branch", "result", "added"),
    [
        ("", "", "x", "x", 1),
        ("", "x", "", "x", 0),
        ("", "x", "x", "x", 0),
        ("", "x", "y", CONFLICT, None),
        ("", "x", "xy", "y", 1),
        ("", "xy", "x", "y", 0),
        ("", "xy", "yx", CONFLICT, None),
        ("x", "", "y", "y", 1),
        ("x", "y", "", "y", 0),
        ("x", "y", "y", "y", 0),
        ("x", "y", "z", CONFLICT, None),
        ("x", "", "yz", "z", 1),
        ("x", "", "yx", "x", 0),
    ],
)
def test_the_merge_table(store, n, main, fork, base, trunk, branch, result, added):
    """Each string lists the values that a side gives the cell, each replacing the last."""
    for value in base:
        put(main, value, replace=True)
    for side, values in ((fork(n.work), branch), (main, trunk)):
        for value in values:
            put(side, value, replace=True)
    if result is CONFLICT:
        assert (
            places(refused(store, n.work, n.main))
            == places(refused(store, n.main, n.work))
            == {("a", "p", "k")}
        )
    else:
        assert store.merge(n.work, into=n.main).added == added
        store.merge(n.main, into=n.work)
        assert cell(store, n.main) == cell(store, n.work) == result


def test_a_merge_holds_every_row_and_key_of_both_sides(store, n, main, fork):
    work = fork(n.work)
    work.import_rows(table("de", speaker=[4, 5]))
    work.attach("p", table("ad", k=[1, 4]))
    main.import_rows(table("f", lang=["fi"]))
    main.attach("p", table("bf", k=[2, 6]))
    main.attach("p", table("a", j=["j"]))
    source = head(store, n.work)
    assert counts(store.merge(n.work, into=n.main)) == (4, 0)
    assert scan(store, n.main, ["id", "lang", "speaker", "p/j", "p/k"]).to_pydict() == {
        "id": list("abcdef"),
        "lang": ["en", "fr", None, None, None, "fi"],
        "speaker": [None, None, None, 4, 5, None],
        "p/j": ["j", None, None, None, None, None],
        "p/k": [1, 2, None, 4, None, 6],
    }
    assert head(store, n.work) == source


def test_equal_work_on_both_sides_is_unchanged(store, n, main, fork):
    for branch, letters in ((fork(n.work), "de"), (main, "ef")):
        branch.import_rows(table(letters, lang=list(letters)))
        branch.attach("p", table("a" + letters, k=list("a" + letters)))
    assert counts(store.merge(n.work, into=n.main)) == (2, 3)
    assert column(store, n.main, "p/k") == {"a": "a", "b": None, "c": None, "d": "d", "e": "e", "f": "f"}


def test_a_merge_that_adds_nothing_still_commits(store, n, fork):
    fork(n.work).import_rows(table("d"))
    first, second = (store.merge(n.work, into=n.main) for _ in range(2))
    assert (counts(first), counts(second)) == ((1, 0), (0, 0))
    assert second.parents[0] == first.id != second.id == head(store, n.main)


def test_a_pin_a_commit_or_an_unrelated_branch_can_be_merged(store, n, main):
    other = store.create_branch(n.other)
    first = other.import_rows(table("ad", payload=[b"A", b"D"], lang=["en", "de"]))
    other.import_rows(table("e"))
    store.pin(n.other, n.pin)
    other.import_rows(table("f"))
    assert counts(store.merge(first.id, into=n.main)) == (1, 1)
    assert [store.merge(source, into=n.main).added for source in (n.pin, n.other)] == [1, 1]
    assert sorted(ids(store, n.main)) == list("abcdef")


def test_a_conflict_names_both_values_and_commits(store, n, main, fork):
    work = fork(n.work)
    work.import_rows(table("d"))
    theirs, ours = put(work, "theirs"), put(main, "ours")
    conflict = refused(store, n.work, n.main)
    [found] = conflict.cells.to_pylist()
    assert (conflict.total, found["id"], found["producer"], found["key"]) == (1, "a", "p", "k")
    assert "ours" in found["into_value"]
    assert "theirs" in found["source_value"]
    assert (found["into_commit"], found["source_commit"]) == (ours.id, theirs.id)


def test_a_conflict_counts_exactly_and_lists_at_least_a_thousand(store, n, main, fork):
    names = numbered(3000)
    main.import_rows(table(names))
    for side, branch in enumerate((fork(n.work), main)):
        branch.import_rows(table("de", x=[side, 0]))
        for part in (names[:1200], names[1200:]):
            branch.attach("p", table(part, k=np.arange(len(part)) % 2 * side, j=np.full(len(part), side)))
        branch.attach("q", table("a", k=[side]))
    conflict = refused(store, n.work, n.main)
    real = (
        {("d", None, None), ("a", "q", "k")}
        | {(i, "p", "j") for i in names}
        | {(i, "p", "k") for i in names[1::2]}
    )
    assert conflict.total == len(real) == 4502
    assert 1000 <= conflict.cells.num_rows == len(places(conflict))
    assert places(conflict) <= real


def test_null_conflicts_with_a_value(store, n, main, fork):
    put(fork(n.work), None)
    put(main, "x")
    assert refused(store, n.work, n.main).total == 1


def test_a_refused_merge_lands_once_the_branch_agrees(store, n, main, fork):
    work = fork(n.work)
    work.attach("p", table("ab", k=["y", "b"]))
    put(main, "x")
    refused(store, n.work, n.main)
    put(work, "x", replace=True)
    assert store.merge(n.work, into=n.main).added == 1
    assert column(store, n.main, "p/k") == {"a": "x", "b": "b", "c": None}


@pytest.mark.parametrize(("prefer", "winner", "added"), [("into", "ours", 1), ("source", "theirs", 2)])
def test_prefer_settles_a_conflict_for_good(store, n, main, fork, prefer, winner, added):
    fork(n.work).attach("p", table("ab", k=["theirs", "b"]))
    put(fork(n.late), "ours" if prefer == "source" else "theirs")
    put(main, "ours")
    fork(n.before)
    assert store.merge(n.work, into=n.main, prefer=prefer).added == added
    for other in (n.work, n.late, n.before):
        assert store.merge(other, into=n.main).added == 0
        store.merge(n.main, into=other)
        assert column(store, other, "p/k") == {"a": winner, "b": "b", "c": None}


@pytest.mark.parametrize("prefer", ["into", "source"])
def test_prefer_leaves_cells_without_a_conflict_alone(store, n, main, fork, prefer):
    main.attach("p", table("ab", k=["old", "old"]))
    put(fork(n.work), "new", replace=True)
    put(main, "new", replace=True, sample="b")
    store.merge(n.work, into=n.main, prefer=prefer)
    assert (cell(store, n.main, "a"), cell(store, n.main, "b")) == ("new", "new")


@pytest.mark.parametrize(("prefer", "lang", "added"), [("into", "fr", 0), ("source", "de", 1)])
def test_different_rows_conflict_until_prefer_settles_them(store, n, main, fork, prefer, lang, added):
    fork(n.work).import_rows(table("d", lang=["de"]))
    main.import_rows(table("d", lang=["fr"]))
    assert places(refused(store, n.work, n.main)) == {("d", None, None)}
    assert store.merge(n.work, n.main, prefer).added == added
    store.merge(n.main, n.work)
    assert [store.snapshot(name).get(["d"])["lang"].to_pylist() for name in (n.main, n.work)] == [[lang]] * 2


def test_a_null_column_takes_the_other_sides_type(store, n, main, fork):
    work = fork(n.work)
    work.attach("p", table("ab", k=pa.nulls(2), j=[[1], []]))
    main.attach("p", table("bc", k=[None, 1.5], j=[[], [None]]))
    assert counts(store.merge(n.work, into=n.main)) == (2, 2)
    assert scan(store, n.main, ["p/k", "p/j"]) == pa.table(
        {"p/k": [None, None, 1.5], "p/j": [[1], [], [None]]}
    )


@pytest.mark.parametrize("prefer", [None, "source"])
def test_a_clash_of_types_is_a_conflict_that_names_the_column(store, n, main, fork, prefer):
    fork(n.keys).attach("p", table("a", pitch=[1]))
    fork(n.rows).import_rows(table("d", speaker=[1]))
    main.attach("p", table("b", pitch=[1.0]))
    main.import_rows(table("e", speaker=["1"]))
    assert "pitch" in str(refused(store, n.keys, n.main, prefer=prefer))
    assert "speaker" in str(refused(store, n.rows, n.main, prefer=prefer))


def test_the_largest_conflict_report_is_recorded(store, n, main, fork):
    rng = np.random.default_rng(0)
    names = [rng.bytes(512).hex() for _ in range(1200)]
    main.import_rows(table(names))
    for branch in (fork(n.work), main):
        values = ["".join(map(chr, rng.integers(0x1F300, 0x1F600, 300))) for _ in names]
        branch.attach("p" * 200, table(names, **{"k" * 200: values}))
    conflict = refused(store, n.work, n.main, op_id=n.op)
    assert (conflict.total, conflict.cells.num_rows) == (1200, 1000)
    assert store.result(n.op).cells == conflict.cells


def test_conflicts_on_rows_and_keys_of_several_types_share_one_report(store, n, main, fork):
    for side, branch in enumerate((fork(n.work), main)):
        branch.import_rows(table("d", payload=[bytes([side]) * 500_000]))
        branch.import_rows(table("e", x=[side]))
        branch.attach("p", table("a", k=[[side * 0.5]], j=[None if side else "text"]))
    conflict = refused(store, n.work, n.main)
    assert places(conflict) == {("d", None, None), ("e", None, None), ("a", "p", "k"), ("a", "p", "j")}
    assert all(c["into_value"] != c["source_value"] for c in conflict.cells.to_pylist())
