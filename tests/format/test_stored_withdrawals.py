"""The removals of format 4, which it did not mark as withdrawals, and the rows that it moved with their keys."""

import pyarrow as pa
import pytest
from test_stored_forgetfully import unpacked

from hedgerow import Conflict
from hedgerow.service import questions

MANY = [f"many{number}" for number in range(80)]
IDS = ["removed", "back", "kept", "reverted", "again", "taken-back", *MANY]
WITHDRAWN = sorted(["removed", "again", *MANY[:40]])


@pytest.fixture
def store(tmp_path):
    return unpacked("v4-withdrawals", tmp_path)


def keys(store, ref="clips"):
    rows = store.snapshot(ref).scan().read_all().to_pylist()
    return {row["id"]: (row.get("p/k"), row.get("q/k")) for row in rows}


def test_each_has_the_digest_that_it_had(store):
    digests = dict(name.split("/")[1:] for name in store.pins())
    assert {name: store.snapshot(name).digest() for name in ("main", "clips")} == digests


def test_a_removal_is_a_withdrawal_unless_only_a_revert_made_it(store):
    request = questions.FindWithdrawn(store.snapshot("main").id)
    assert sorted(store.session.fetch(request, pa.table({"id": IDS}))["id"].to_pylist()) == WITHDRAWN


@pytest.mark.parametrize("way", ["import", "merge", "merge down"])
def test_just_those_refuse_the_next_release(store, way):
    given = [id for id in IDS if id not in ("back", "kept")]
    release = {"id": given, "text": ["next"] * len(given)}
    store.create_branch("next").import_rows(release)
    with pytest.raises(Conflict, match="withdrawn") as refusal:
        if way == "import":
            store.branch("main").import_rows(release)
        else:
            store.merge(*(("next", "main") if way == "merge" else ("main", "next")))
    assert sorted(refusal.value.cells["id"].to_pylist()) == WITHDRAWN
    assert store.branch("main").import_rows(release, restore=True).added == len(given)


def test_an_old_correction_does_not_bring_it_back(store):
    with pytest.raises(Conflict, match="'removed' was withdrawn on one side"):
        store.merge("typos", "main")


def test_a_row_that_came_back_then_stays_and_merges(store):
    store.branch("main").import_rows({"id": ["back"], "text": ["newer"]}, replace=True)
    store.merge("main", "consent")
    assert store.snapshot("consent").get(["back"])["text"].to_pylist() == ["newer"]


@pytest.mark.parametrize("removal", ["consent", "twice"])
@pytest.mark.parametrize("prefer", ["into", "source"])
def test_a_remove_of_a_reverted_row_is_merged_as_any_other(tmp_path, removal, prefer):
    store = unpacked("v4-notes", tmp_path)
    with pytest.raises(Conflict, match="'x' was withdrawn on one side") as refusal:
        store.merge(removal, "rerun")
    assert refusal.value.total == 1
    store.merge(removal, "rerun", prefer=prefer)
    assert ("x" in keys(store, "rerun")) == (prefer == "into")


def test_such_a_remove_refuses_the_revert_of_the_revert_until_it_is_reverted(tmp_path):
    store = unpacked("v4-notes", tmp_path)
    store.merge("consent", "main")
    with pytest.raises(Conflict, match="'x' was withdrawn"):
        store.revert(store.result("revert").id, "main")
    undone = store.revert(store.result("remove").id, "main")
    store.create_branch("redone", "main")
    store.revert(undone.id, "redone")
    with pytest.raises(Conflict, match="'x' was withdrawn"):
        store.branch("redone").import_rows({"id": ["x"]})
    assert store.revert(store.result("revert").id, "main").added == 2


def test_such_a_remove_that_was_reverted_withdraws_nothing_where_it_is_merged(tmp_path):
    store = unpacked("v4-notes", tmp_path)
    store.merge("regretted", "main")
    assert store.branch("main").import_rows({"id": ["x"], "text": ["right"]}).added == 1


def test_rows_keep_their_keys_through_a_correction_and_lose_them_by_a_move(store):
    clips = store.branch("clips")
    clips.import_rows({"id": ["moved", "fixed"], "text": ["a", "b"]}, replace=True)
    assert keys(store) == {"moved": (1, None), "fixed": (2, None)}
    move = clips.import_rows({"id": ["moved", "fixed"], "payload_start": [5.0, 6.0]}, replace=True)
    assert keys(store) == {"moved": (None, None), "fixed": (None, None)}
    store.revert(move.id, "clips")
    assert keys(store) == {"moved": (1, None), "fixed": (2, None)}


@pytest.mark.parametrize(("source", "into"), [("job", "clips"), ("clips", "job")])
def test_keys_for_the_place_that_it_left_then_wait_for_its_return(store, source, into):
    assert store.merge(source, into).suppressed == (into == "clips")
    assert keys(store, into) == {"moved": (1, None), "fixed": (2, 4)}
    store.revert(store.result("move").id, into)
    assert keys(store, into) == {"moved": (1, 3), "fixed": (2, 4)}


@pytest.mark.parametrize("source", ["main", "subset", "team"])
def test_what_a_merged_fork_of_format_2_reverted_is_not_withdrawn(tmp_path, source):
    store = unpacked("v2-forked", tmp_path)
    store.pin("main", "subset", where="id != 'a'")
    store.merge("subset", store.create_branch("team").name)
    rerun = store.create_branch("rerun", source)
    with pytest.raises(Conflict, match="'z' was withdrawn"):
        rerun.import_rows({"id": ["z"], "text": ["right"]})
    assert rerun.import_rows({"id": ["x"], "text": ["right"]}).added == 1
