"""A withdrawal that format 4 noted beside its cell outlasts a fork's revert, as any other does."""

import uuid

import pytest
from test_stored_forgetfully import unpacked

from hedgerow import Conflict


def test_a_fork_that_reverts_its_merge_of_the_trunk_ends_no_noted_withdrawal(tmp_path):
    store = unpacked("v4-notes", tmp_path)
    store.create_branch("early", store.result("revert").parents[0])
    store.merge("consent", "main")
    store.revert(store.merge("main", "early").id, "early")
    with pytest.raises(Conflict, match="'x' was withdrawn"):
        store.merge("early", "main")


def is_withdrawn(store, ref):
    try:
        store.create_branch(uuid.uuid4().hex[:20], ref).import_rows({"id": ["x"], "text": ["new"]})
    except Conflict:
        return True
    return False


def test_nor_does_one_that_had_lost_the_row_already(tmp_path):
    store = unpacked("v4-notes", tmp_path)
    store.create_branch("early", "main")
    store.merge("consent", "main")
    store.revert(store.merge("main", "early").id, "early")
    assert not is_withdrawn(store, "early")
    assert is_withdrawn(store, store.merge("early", "main").id)


@pytest.mark.parametrize("is_merged_first", [False, True])
def test_nor_does_the_revert_of_a_job_that_was_forked_from_it(tmp_path, is_merged_first):
    store = unpacked("v4-notes", tmp_path)
    bad = store.merge(store.create_branch("job", "consent").import_rows({"id": ["j"]}).id, "main")
    steps = [lambda: store.revert(bad.id, "main"), lambda: store.merge("consent", "main")]
    found = [is_withdrawn(store, step().id) for step in steps[:: -1 if is_merged_first else 1]]
    assert found == [is_merged_first, True]


def test_a_restore_does_not_answer_a_note_that_it_never_saw(tmp_path):
    store = unpacked("v4-notes", tmp_path)
    store.branch("consent").import_rows({"id": ["x"]}, restore=True)
    for way in ("twice", "consent"), ("consent", "twice"):
        with pytest.raises(Conflict, match="'x' was withdrawn"):
            store.merge(*way)


@pytest.mark.parametrize("order", [1, -1])
def test_two_notes_are_reverted_one_by_one(tmp_path, order):
    store = unpacked("v4-notes", tmp_path)
    notes = [store.result("remove").id, store.snapshot("twice").id][::order]
    assert [is_withdrawn(store, store.revert(each, "twice").id) for each in notes] == [True, False]


def test_a_note_returns_when_its_stored_revert_is_reverted(tmp_path):
    store = unpacked("v4-notes", tmp_path)
    turns = [store.revert(store.snapshot("regretted").id, "regretted") for _ in range(3)]
    assert [is_withdrawn(store, each.id) for each in turns] == [True, False, True]
