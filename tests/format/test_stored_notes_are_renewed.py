"""A withdrawal that format 4 noted beside its cell outlasts a fork's revert, as any other does."""

import pytest
from test_stored_forgetfully import unpacked

from hedgerow import Conflict


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a noted withdrawal is not renewed")
def test_a_fork_that_reverts_its_merge_of_the_trunk_ends_no_noted_withdrawal(tmp_path):
    store = unpacked("v4-notes", tmp_path)
    store.create_branch("early", store.result("revert").parents[0])
    store.merge("consent", "main")
    store.revert(store.merge("main", "early").id, "early")
    with pytest.raises(Conflict, match="'x' was withdrawn"):
        store.merge("early", "main")
