"""What earlier releases reverted, or imported, is undone as if this one had."""

import pytest
from make_forgetful_fixture import MANY
from test_stored_forgetfully import unpacked

from hedgerow import Conflict

RIGHT = {"id": MANY, "text": ["right"] * len(MANY)}


@pytest.fixture(params=["v4-regrets", "v5-regrets"])
def store(request, tmp_path):
    return unpacked(request.param, tmp_path)


@pytest.mark.parametrize("branch", ["undone", "merged", "gone"])
@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_an_id_whose_only_remove_was_reverted_is_free_once_its_import_is(store, branch, is_elsewhere):
    store.merge(store.revert(store.result("import").id, "main" if is_elsewhere else branch).id, branch)
    store.branch("before").import_rows(RIGHT)
    assert store.merge("before", branch, dry_run=True).added == len(MANY)
    assert store.branch(branch).import_rows(RIGHT).added == len(MANY)


@pytest.mark.parametrize(
    ("branch", "undone"), [("redone", None), ("twins", "import"), ("restored", "restore")]
)
def test_any_other_withdrawal_stays(store, branch, undone):
    if undone:
        store.revert(store.result(undone).id, branch)
    with pytest.raises(Conflict, match="was withdrawn") as refusal:
        store.branch(branch).import_rows(RIGHT)
    assert refusal.value.total == len(MANY)


def test_a_revert_leaves_the_lengths_that_the_importer_attached_and_no_others(tmp_path):
    store = unpacked("v4-lengths", tmp_path)
    store.revert(store.result("merge").id, "main")
    store.merge("right", "main")
    store.branch("main").import_rows({"id": ["y"], "text": ["right"]})
    assert store.snapshot("main").get(["x", "y"])["import/duration"].to_pylist() == [0.25, None]
