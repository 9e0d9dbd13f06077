"""Removing, detaching, correcting and reverting, one rule at a time. `tests/model` has their combinations."""

import pyarrow as pa
import pytest
from lab import places, refused

from hedgerow import Conflict, InvalidInput, NotFound


@pytest.fixture
def trunk(store, n):
    branch = store.create_branch(n.main)
    branch.import_rows({"id": ["a", "b"], "payload": [b"A", b"B"]})
    branch.attach("p", {"id": ["a", "b"], "k": ["x", "x"]})
    return branch


def counts(commit):
    return commit.added, commit.unchanged, commit.removed, commit.suppressed


def values(store, ref, column="p/k"):
    return dict(zip(*store.snapshot(ref).scan(["id", column]).read_all().to_pydict().values(), strict=True))


def test_a_removed_row_stays_out_until_it_is_restored_with_its_keys(store, n, trunk):
    before, row = store.pin(n.main, n.before), {"id": ["a"], "payload": [b"A"]}
    digest = before.digest()
    store.create_branch(n.twin).import_rows(row)
    store.create_branch(n.older, n.main).attach("p", {"id": ["a", "b"], "j": [1, 2]})
    assert counts(trunk.remove(["a"])) == (0, 0, 2, 0)
    assert counts(trunk.remove(["a"])) == (0, 1, 0, 0)
    with pytest.raises(NotFound):
        trunk.remove(["b", "never"])
    with pytest.raises(Conflict, match=r"withdrawn.*restore=True"):
        trunk.import_rows(row)
    assert counts(store.merge(n.twin, n.main)) == (0, 0, 0, 1)
    assert counts(store.merge(n.older, n.main)) == (1, 0, 0, 1)
    assert values(store, n.main, "p/j") == {"b": 2}
    store.gc()
    assert counts(trunk.import_rows(row, restore=True)) == (3, 0, 0, 0)
    assert values(store, n.main, "p/j") == {"a": 1, "b": 2}
    assert store.snapshot(n.before).digest() == digest


def test_a_removal_yields_to_another_value_and_stays_in_force_beside_it(store, n, trunk):
    for name in n.one, n.twin:
        store.create_branch(name, n.main).attach("p", {"id": ["a"], "k": ["bad"]}, replace=True)
    store.merge(n.one, n.main)
    assert counts(trunk.detach("p", ids=["a"])) == (0, 0, 1, 0)
    assert store.snapshot(n.main).missing("p", "k").read_all()["id"].to_pylist() == ["a"]
    trunk.attach("p", {"id": ["a"], "k": ["good"]})
    trunk.attach("p", {"id": ["a"], "k": ["better"]}, replace=True)
    assert counts(store.merge(n.twin, n.main)) == (0, 0, 0, 1)
    assert values(store, n.main) == {"a": "better", "b": "x"}


def test_a_corrected_row_keeps_its_keys_only_with_its_payload(store, n, trunk):
    fixed = trunk.import_rows(
        {"id": ["a", "b"], "payload": [b"A", b"other"], "lang": ["cy", "cy"]}, replace=True
    )
    assert (counts(fixed), values(store, n.main)) == ((2, 0, 1, 0), {"a": "x", "b": None})
    assert counts(store.revert(fixed.id, n.main)) == (3, 0, 0, 0)
    assert values(store, n.main) == {"a": "x", "b": "x"}


def test_keys_of_both_sides_meet_on_a_row_that_prefer_settles(store, n, trunk):
    other = store.create_branch(n.other)
    other.import_rows({"id": ["a"], "payload": [b"A"], "lang": ["cy"]})
    other.attach("p", {"id": ["a"], "k": ["y"]})
    assert counts(store.merge(n.other, n.main, prefer="source")) == (2, 0, 0, 0)
    assert values(store, n.main) == {"a": "y", "b": "x"}


def test_a_revert_is_refused_where_things_changed_again_and_can_be_reverted(store, n, trunk):
    store.create_branch(n.job, n.main).attach("p", {"id": ["a", "b"], "k": ["y", "y"]}, replace=True)
    merge = store.merge(n.job, n.main)
    later = trunk.attach("p", {"id": ["b"], "k": ["z"]}, replace=True)
    with pytest.raises(Conflict, match="changed again") as refused:
        store.revert(merge.id, n.main)
    [cell] = refused.value.cells.to_pylist()
    assert (cell["id"], cell["into_value"], cell["source_value"], cell["into_commit"]) == (
        "b",
        "z",
        "x",
        later.id,
    )
    store.revert(later.id, n.main)
    revert = store.revert(merge.id, n.main)
    assert (revert.message, values(store, n.main)) == (f"Revert {merge.id}", {"a": "x", "b": "x"})
    with pytest.raises(Conflict, match=revert.id):
        store.merge(n.job, n.main)
    store.revert(revert.id, n.main)
    assert counts(store.merge(n.job, n.main)) == (0, 0, 0, 0)
    assert values(store, n.main) == {"a": "y", "b": "y"}


def test_a_revert_that_a_row_refuses_also_lists_the_keys_of_rows_that_would_return(store, n, trunk):
    job = store.create_branch(n.job, n.main)
    job.attach("p", {"id": ["a"], "k": ["y"]}, replace=True)
    store.create_branch(n.other, n.job).attach("p", {"id": ["a"], "k": ["z"]}, replace=True)
    job.remove(["a"])
    job.import_rows({"id": ["b"], "payload": [b"second"]}, replace=True)
    merge = store.merge(n.job, n.main)
    store.merge(n.other, n.main)
    trunk.import_rows({"id": ["b"], "payload": [b"third"]}, replace=True)
    with pytest.raises(Conflict) as refused:
        store.revert(merge.id, n.main)
    listed = {(cell["id"], cell["key"]) for cell in refused.value.cells.to_pylist()}
    assert (refused.value.total, listed) == (2, {("a", "k"), ("b", None)})


def test_a_refused_revert_from_elsewhere_hides_no_later_conflict(store, n, trunk):
    other = store.create_branch(n.other)
    other.import_rows({"id": ["a"], "payload": [b"A"]})
    for value in "z", "x":
        other.attach("p", {"id": ["a"], "k": [value]}, replace=True)
    commit = trunk.attach("p", {"id": ["a"], "k": ["y"]}, replace=True)
    with pytest.raises(InvalidInput, match="whole commit"):
        store.revert(commit.id, n.other)
    with pytest.raises(Conflict):
        store.merge(n.main, n.other)


def test_a_freed_column_takes_another_type_and_no_older_branch_brings_it_back(store, n, trunk):
    bad = trunk.import_rows({"id": ["c"], "snr": ["loud"]})
    trunk.attach("q", {"id": ["c"], "snr": ["loud"]})
    store.create_branch(n.older, n.main).import_rows({"id": ["d"]})
    revert = store.revert(bad.id, n.main)
    store.merge(n.older, n.main)
    assert store.snapshot(n.main).schema.names == ["id", "payload", "p/k"]
    trunk.import_rows({"id": ["e"], "snr": [1.5]})
    trunk.attach("q", {"id": ["e"], "snr": [1.5]})
    with pytest.raises(Conflict, match="clash of types"):
        store.revert(revert.id, n.main)


@pytest.mark.parametrize("retyped", [False, True])
def test_a_key_that_the_source_has_out_of_sight_arrives_with_its_own_type(store, n, trunk, retyped):
    team = store.create_branch(n.team, n.main)
    team.attach("p", {"id": ["a"], "j": [1]})
    removal = trunk.remove(["a"])
    store.merge(n.main, n.team)
    if retyped:
        team.import_rows({"id": ["c"]})
        team.attach("p", {"id": ["c"], "j": ["text"]})
    store.revert(removal.id, n.main)
    if retyped:
        with pytest.raises(Conflict, match="clash of types"):
            store.merge(n.team, n.main)
    else:
        assert counts(store.merge(n.team, n.main)) == (1, 0, 0, 0)
        assert values(store, n.main, "p/j") == {"a": 1, "b": None}


def test_what_cannot_be_undone_is_named(store, n, trunk):
    for call in (
        lambda: trunk.detach("nobody"),
        lambda: trunk.detach("p", ["none"]),
        lambda: trunk.detach("p", ids=["z"]),
    ):
        with pytest.raises(NotFound):
            call()
    with pytest.raises(InvalidInput, match="first of its branch"):
        store.revert(list(store.log(n.main))[-1].id, n.main)
    assert counts(trunk.detach("p", ids=[])) == counts(trunk.detach("p", [])) == (0, 0, 0, 0)
    assert counts(trunk.remove(["a", "a"]))[2] == 2


def test_a_rival_is_refused_and_a_replacement_wins_while_their_row_is_removed(store, n):
    main = store.create_branch(n.main)
    main.import_rows({"id": ["a"]})
    store.create_branch(n.rival, source=n.main).attach("p", {"id": ["a"], "k": [2]})
    main.attach("p", {"id": ["a"], "k": [1]})
    store.create_branch(n.fix, source=n.main).attach("p", {"id": ["a"], "k": [3]}, replace=True)
    removal = main.remove(["a"])
    assert places(refused(store, n.rival, n.main)) == {("a", "p", "k")}
    assert counts(store.merge(n.fix, n.main)) == (0, 0, 0, 1)
    store.revert(removal.id, n.main)
    assert store.snapshot(n.main).get(["a"])["p/k"].to_pylist() == [3]


@pytest.mark.parametrize(("prefer", "kept"), [("into", "x"), ("source", "y")])
@pytest.mark.parametrize("removers", [["x"], ["y"], ["x", "y"]])
def test_rivals_out_of_sight_are_refused_until_a_side_is_preferred(store, n, removers, prefer, kept):
    store.create_branch(n.main).import_rows({"id": ["a"]})
    for name in "xy":
        branch = store.create_branch(n[name], source=n.main)
        branch.attach("p", {"id": ["a"], "k": [name]})
        if name in removers:
            branch.remove(["a"])
    assert places(refused(store, n.y, n.x)) == places(refused(store, n.x, n.y)) == {("a", "p", "k")}
    store.merge(n.y, n.x, prefer=prefer)
    store.branch(n.x).import_rows({"id": ["a"]}, restore=True)
    assert values(store, n.x) == {"a": kept}


@pytest.mark.parametrize("ids", [None, ["a"]])
def test_a_detach_takes_the_values_of_removed_rows_and_of_earlier_payloads(store, n, trunk, ids):
    trunk.import_rows({"id": ["a"], "payload": [b"second"]}, replace=True)
    trunk.attach("p", {"id": ["a"], "k": ["y"]})
    trunk.remove(["a"])
    detach = trunk.detach("p", ids=ids)
    assert counts(detach) == (0, 0, 2 if ids else 3, 0)
    for payload in b"A", b"second":
        assert counts(trunk.import_rows({"id": ["a"], "payload": [payload]}, restore=True)) == (1, 0, 0, 0)
    assert store.revert(detach.id, n.main).added == detach.removed
    assert values(store, n.main) == {"a": "y", "b": "x"}


def test_a_merge_counts_a_hidden_value_that_it_takes_away(store, n, trunk):
    store.create_branch(n.job, n.main).detach("p", ids=["a"])
    trunk.remove(["a"])
    assert counts(store.merge(n.job, n.main)) == (0, 0, 1, 0)


def test_a_revert_takes_back_the_keys_that_came_with_a_row(store, n, trunk):
    for name, lang in (n.bad, "wrong"), (n.good, "cy"):
        store.create_branch(name, n.main).import_rows({"id": ["c"], "payload": [b"C"], "lang": [lang]})
    store.branch(n.bad).attach("p", {"id": ["c"], "k": ["garbage"]})
    assert counts(store.revert(store.merge(n.bad, n.main).id, n.main)) == (0, 0, 2, 0)
    assert counts(store.merge(n.good, n.main)) == (1, 0, 0, 0)
    assert values(store, n.main)["c"] is None


@pytest.mark.parametrize("of_rows", [False, True])
@pytest.mark.parametrize("prefer", ["into", "source"])
def test_a_removal_does_not_take_later_work_unasked(store, n, trunk, of_rows, prefer):
    def write(name):
        branch = store.create_branch(name)
        branch.import_rows({"id": ["a"], "payload": [b"A"]})
        branch.attach("p", {"id": ["a"], "k": ["x"]})

    write(n.earlier)
    trunk.remove(["a"]) if of_rows else trunk.detach("p", ids=["a"])
    write(n.later)
    write(n.rerun)
    cell = ("a", None, None) if of_rows else ("a", "p", "k")
    assert places(refused(store, n.later, n.main)) == places(refused(store, n.main, n.later)) == {cell}
    assert store.merge(n.earlier, n.main).suppressed == 1 + of_rows
    store.merge(n.later, n.earlier)
    assert places(refused(store, n.earlier, n.main)) == {cell}
    store.merge(n.later, n.main, prefer=prefer)
    assert store.merge(n.rerun, n.main).suppressed == (1 + of_rows) * (prefer == "into")
    assert values(store, n.main).get("a") == ("x" if prefer == "source" else None)


@pytest.mark.parametrize(
    ("removed", "other"),
    [(0, 0.0), ("a", b"a"), ([0], [0.0]), ({"u": 1}, {"v": 1}), ([None, 0], [None, 0.0])],
)
def test_a_removal_keeps_out_no_value_of_another_type(store, n, trunk, removed, other):
    store.create_branch(n.job, n.main).attach("q", {"id": ["a"], "k": [other]})
    trunk.attach("q", {"id": ["a"], "k": [removed]})
    trunk.detach("q")
    assert counts(store.merge(n.job, n.main)) == (1, 0, 0, 0)
    trunk.remove(["b"])
    for value in removed, other:
        commit = trunk.import_rows({"id": ["c"], "column": [value]})
        assert commit.added == 1
        store.revert(commit.id, n.main)


@pytest.mark.parametrize(
    ("removed", "other", "added"),
    [("int64", "float64", 1), ("int64", "int64", 0), ("int64", "null", 0), ("null", "float64", 0)],
)
def test_a_removed_null_keeps_out_those_of_its_type_and_of_the_null_type(
    store, n, trunk, removed, other, added
):
    for branch, type in (store.create_branch(n.job, n.main), other), (trunk, removed):
        branch.attach("q", pa.table({"id": ["a"], "k": pa.nulls(1, type)}))
    trunk.detach("q")
    assert counts(store.merge(n.job, n.main)) == (added, 0, 0, 1 - added)


def test_nulls_of_clashing_types_are_refused_both_ways(store, n, trunk):
    job = store.create_branch(n.job, n.main)
    trunk.attach("q", pa.table({"id": ["a"], "k": pa.array([None], pa.int64())}))
    job.attach("q", {"id": ["a", "b"], "k": [None, 0.5]})
    for pair in (n.job, n.main), (n.main, n.job):
        assert "clash of types" in str(refused(store, *pair))
    store.merge(n.job, n.main, prefer="source")
    assert store.snapshot(n.main).schema.field("q/k").type == pa.float64()


def test_prefer_lets_no_row_that_never_had_a_payload_displace_one(store, n, trunk):
    store.create_branch(n.fix).import_rows({"id": ["a"], "text": ["hello"]})
    assert refused(store, n.fix, n.main, prefer="source").total == 1
    assert refused(store, n.main, n.fix, prefer="into").total == 1
    store.merge(n.fix, n.main, prefer="into")
    assert values(store, n.main, "payload") == {"a": b"A", "b": b"B"}


def test_keys_of_different_payloads_are_no_rivals(store, n, trunk):
    other = store.create_branch(n.other)
    other.import_rows({"id": ["a"], "payload": [b"other"]})
    other.attach("p", {"id": ["a"], "k": ["z"]})
    assert places(refused(store, n.other, n.main)) == {("a", None, None)}


def test_a_row_that_comes_back_to_the_branch_that_undid_it_is_not_counted(store, n, trunk):
    job = store.create_branch(n.job, n.main)
    fix = job.import_rows({"id": ["a"], "lang": ["cy"]}, replace=True)
    store.merge(n.job, n.main)
    store.revert(fix.id, n.job)
    assert store.merge(n.main, n.job).suppressed == 0


@pytest.mark.parametrize("of_rows", [False, True])
def test_a_merge_that_would_show_what_both_sides_keep_out_is_refused(store, n, trunk, of_rows):
    removals = {}
    for name in n.one, n.other:
        branch = store.create_branch(name, n.main)
        removals[name] = (branch.remove(["a"]) if of_rows else branch.detach("p", ids=["a"])).id
        store.revert(removals[name], name)
    store.merge(removals[n.other], n.one)
    store.merge(removals[n.one], n.other)
    assert "both sides keep out" in str(refused(store, n.one, n.other))
    assert counts(store.merge(n.one, n.other, prefer="source"))[::2] == (0, 0)
    store.merge(n.other, n.one)
    assert values(store, n.one).get("a") is values(store, n.other).get("a") is None


@pytest.mark.parametrize("prefer", ["into", "source"])
def test_a_value_conflicts_if_each_side_has_superseded_the_others_revision(store, n, trunk, prefer):
    for name, first in (n.one, "v"), (n.other, "w"):
        branch = store.create_branch(name, n.main)
        for value in first, "y":
            branch.attach("p", {"id": ["a"], "k": [value]}, replace=True)
        onward = store.create_branch(name + "-onward", name)
        onward.attach("p", {"id": ["a"], "k": ["z"]}, replace=True)
        onward.detach("p", ids=["a"])
    store.merge(n.other + "-onward", n.one)
    store.merge(n.one + "-onward", n.other)
    assert values(store, n.one)["a"] == values(store, n.other)["a"] == "y"
    for source, into in (n.one, n.other), (n.other, n.one):
        conflict = refused(store, source, into)
        assert conflict.cells.select(["id", "into_value", "source_value"]).to_pylist() == [
            {"id": "a", "into_value": "y", "source_value": "y"}
        ]
    assert counts(store.merge(n.one, n.other, prefer=prefer)) == (0, 1, 0, 0)
    store.merge(n.other, n.one)
    assert values(store, n.one)["a"] == values(store, n.other)["a"] == "y"
    assert store.snapshot(n.other).count("p/k") == 2


def test_a_restore_is_not_late_for_the_removal_that_it_restored(store, n, main, fork):
    removal = main.remove(["a"])
    fork(n.job).import_rows({"id": ["a"]}, restore=True)
    store.revert(removal.id, n.main)
    main.remove(["a"])
    assert store.merge(n.job, n.main).suppressed == 1
    assert len(store.snapshot(n.main)) == 2


def test_a_write_that_adds_nothing_gives_no_column_a_type(store, n, main):
    main.attach("p", {"id": ["a"], "k": pa.nulls(1)})
    schema = store.snapshot(n.main).schema
    assert main.attach("p", {"id": ["a"], "k": pa.nulls(1, pa.float64())}).added == 0
    assert main.import_rows({"id": ["c"], "payload": [b"C"], "note": pa.nulls(1, pa.int8())}).added == 0
    assert store.snapshot(n.main).schema == schema


def test_a_revert_brings_no_row_from_elsewhere(store, n, fork):
    job, _ = fork(n.job), fork(n.other)
    job.import_rows({"id": ["x"]})
    with pytest.raises(InvalidInput, match="has not had its change to the row of 'x'"):
        store.revert(job.remove(["x"]).id, n.other)
