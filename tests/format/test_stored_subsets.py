"""A subset of format 4, which has no removals, and the notes of the undos that missed what it left out."""

import pytest
from test_stored_forgetfully import unpacked

from hedgerow import Conflict

UNDOS = pytest.mark.parametrize("undo", ["revert", "detach"])


@pytest.fixture
def store(tmp_path):
    return unpacked("v4-missed", tmp_path)


def values(store, ref):
    return {row["id"]: row.get("p/k") for row in store.snapshot(ref).scan().read_all().to_pylist()}


def refuses(store, source, target, undo_id, prefer=None):
    with pytest.raises(Conflict, match=f"that the undo {undo_id} missed"):
        store.merge(source, target, prefer)


def test_each_has_the_digest_that_it_had(store):
    digests = dict(name.split("/")[1:] for name in store.pins() if name.startswith("digest/"))
    assert {name: store.snapshot(name).digest() for name in ("part", "revert", "detach")} == digests


@pytest.mark.parametrize("source", ["part", "job", "nested"])
def test_its_merge_takes_the_sample_that_its_source_had_withdrawn(store, source):
    store.create_branch("job", "part").import_rows({"id": ["c"], "v": [0]})
    store.pin("job", "nested", where="v == 0")
    team, had = store.create_branch("team", "older"), store.snapshot("older").get(["gone"])
    assert [store.merge(source, "team").removed for _ in range(2)] == [2, 0]
    with pytest.raises(Conflict, match="'gone' was withdrawn"):
        team.import_rows({"id": ["gone"], "v": [7]})
    team.import_rows({"id": ["gone"]}, restore=True)
    for again in source, "main":
        assert store.snapshot(store.merge(again, "team").id).get(["gone"]) == had


def test_a_row_that_the_target_has_corrected_conflicts_with_it(store):
    store.create_branch("team", "older").import_rows({"id": ["gone"], "v": [7]}, replace=True)
    with pytest.raises(Conflict, match="'gone' was withdrawn on one side"):
        store.merge("part", "team")
    store.revert(store.merge("part", "team", "source").id, "team")
    assert values(store, "team") == values(store, "older")


@pytest.mark.parametrize("prefer", ["into", "source"])
def test_so_does_one_that_it_has_back_only_by_reverting_a_merge_down(store, prefer):
    whole = next(store.log("part")).parents[0]
    store.create_branch("team", "older").import_rows({"id": ["own"]})
    store.revert(store.merge(whole, "team").id, "team")
    with pytest.raises(Conflict, match="'gone' was withdrawn on one side"):
        store.merge("part", "team")
    for policy in prefer, None:
        store.merge("part", "team", policy)
        assert ("gone" in values(store, "team")) == (prefer == "into")


def test_an_older_job_does_not_bring_the_removed_sample(store):
    store.create_branch("team", "part")
    with pytest.raises(Conflict, match="'gone' was removed before the subset"):
        store.merge("older", "team", "source")


@pytest.mark.parametrize("way", ["merge", "import", "replace"])
@pytest.mark.parametrize("has_a_removal", [False, True])
def test_nor_does_another_row_for_that_sample_come(store, way, has_a_removal):
    team, other = store.create_branch("team", "part"), {"id": ["gone"], "payload": [b"other"]}
    if has_a_removal:
        imported = store.create_branch("undone").import_rows({"id": ["gone"], "v": [7]})
        store.revert(imported.id, "undone")
        store.merge("undone", "team")
    with pytest.raises(Conflict, match=r"'gone' was (removed before the subset|withdrawn)"):
        if way == "merge":
            store.create_branch("job", "older").import_rows(other, replace=True)
            store.merge("job", "team")
        else:
            team.import_rows(other, replace=way == "replace")


def test_a_new_subset_keeps_a_withdrawal_that_was_noted_beside_its_cell(tmp_path):
    store = unpacked("v4-again", tmp_path)
    team = store.create_branch("team", store.pin("main", "part", where="v == 0").id)
    store.merge("part", (trunk := store.create_branch("trunk")).name)
    for branch in team, trunk:
        assert branch.import_rows({"id": ["y"], "v": [1]}).added == 1
        with pytest.raises(Conflict, match="'x' was withdrawn"):
            branch.import_rows({"id": ["x"], "v": [1]})


@UNDOS
@pytest.mark.parametrize("way", ["source", "twin", "older job", "sibling", "subset", "merged note", "nested"])
def test_what_an_undo_missed_comes_by_no_plain_merge(store, undo, way):
    source, target, undo_id = "main", undo, store.snapshot(undo).id
    if way == "twin":
        store.create_branch(source := "twin").import_rows({"id": ["b"], "v": [1]})
        store.branch("twin").attach("p", {"id": ["b"], "k": [2]})
    elif way in ("older job", "sibling"):
        store.merge("main", store.create_branch(source := "job", "part").name)
        if way == "sibling":
            store.merge(undo, "job")
    elif way == "subset":
        store.pin("main", source := "rest", where="v == 1")
    elif way == "merged note":
        store.merge(undo, store.create_branch(target := "team", "part").name)
    elif way == "nested":
        store.create_branch(target := "team", store.pin(undo, "smaller", where="v == 0").id)
    for prefer in None, "into":
        refuses(store, source, target, undo_id, prefer)


@UNDOS
def test_its_jobs_merge_and_no_plain_trunk_takes_the_note(store, undo):
    store.create_branch("job", undo).import_rows({"id": ["new"]})
    store.merge("job", undo)
    store.merge(undo, "main")
    store.create_branch("trunk").import_rows({"id": ["z"]})
    for source in undo, "main":
        store.merge(source, "trunk")
    assert values(store, "trunk") == {"z": None, "a": None, "new": None, "b": 2}


@UNDOS
def test_preferring_the_source_ends_the_refusal(store, undo):
    store.merge("main", undo, "source")
    store.branch("main").import_rows({"id": ["d"]})
    store.merge("main", undo)
    assert values(store, undo) == {"a": None, "b": 2, "d": None}


@UNDOS
def test_the_refusal_lasts_while_the_undo_stands(store, undo):
    undo_id = store.snapshot(undo).id
    again = store.revert(store.revert(undo_id, undo).id, undo)
    refuses(store, "main", undo, undo_id)
    store.revert(again.id, undo)
    store.merge("main", undo)
    assert values(store, undo) == {"a": 1, "b": 2}
