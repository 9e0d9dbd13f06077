"""Known issues of merges and reverts."""

import pyarrow as pa
import pytest

import hedgerow
from hedgerow import Conflict


@pytest.fixture
def store(tmp_path):
    (store := hedgerow.connect(tmp_path)).create_branch("main").import_rows({"id": ["a"]})
    return store


@pytest.mark.xfail(strict=True, raises=Conflict, reason="a replacement's name is a hash of its type too")
def test_what_replaces_a_null_replaces_its_untyped_twin(store):
    (main := store.branch("main")).attach("p", {"id": ["a"], "k": ["x"]})
    for branch, type in (store.create_branch("fork", "main"), pa.null()), (main, pa.string()):
        branch.attach("p", {"id": ["a"], "k": pa.nulls(1, type)}, replace=True)
    main.attach("p", {"id": ["a"], "k": ["y"]}, replace=True)
    assert store.merge("fork", "main").added == 0
