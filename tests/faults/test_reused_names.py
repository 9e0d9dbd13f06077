"""A branch that takes the name of a deleted one is another branch, to the store and to the checker."""

import pytest

import hedgerow
from audit.cells import Moment
from audit.model import Change, Model
from faults.record import Block


@pytest.mark.parametrize("is_reused", [False, True])
def test_a_revert_speaks_for_no_withdrawal_of_an_earlier_branch_of_that_name(tmp_path, is_reused):
    store, model, block = hedgerow.connect(tmp_path), Model(lambda it: it.size), Block(0, 1)

    def outcome(kind, *heads):
        at = len(model.commits)
        blocks = {"import": {block: {"payload": 1}}, "remove": {block: 1}}.get(kind, {})
        [found] = model.outcomes(Change(kind, Moment(str(at), at, at + 0.5), blocks, [], False, None), *heads)
        return found

    def note(kind, commit, branch, source=None):
        model.add(commit.id, commit.parents, outcome(kind, *commit.parents).state, source, branch)
        return commit.id

    first = store.create_branch("main").import_rows({"id": ["a"]})
    model.add_root(first.parents[0], "main")
    note("import", first, "main")
    removal = note("remove", store.create_branch("job", "main").remove(["a"]), "job#1")
    store.create_branch("other", removal)
    if is_reused:
        store.delete_branch("job", force=True)
        store.create_branch("job", "other")
    life = f"job#{1 + is_reused}"
    note("merge", store.merge("main", "job"), life, "main")
    merge = note("merge", store.merge("job", "main"), "main", "job")
    head = note("merge", store.merge("other", "main"), "main", "other")

    assert outcome("revert", head, merge).error == ("Conflict" if is_reused else None)
    if is_reused:
        with pytest.raises(hedgerow.Conflict):
            store.revert(merge, "main")
    else:
        assert store.revert(merge, "main").added == 1
