"""What a job needs whose results vary from run to run: `keep_existing`, vectors from NumPy, and a model as a class."""

import numpy as np
import pyarrow as pa
import pytest

from hedgerow import Conflict, InvalidInput, OpIdReused


@pytest.fixture
def main(store, n):
    (main := store.create_branch(n.main)).import_rows({"id": list("abcde")})
    return main


def column(store, ref, name):
    return store.snapshot(ref).scan([name]).read_all()[name]


def test_values_that_are_there_stay(store, n, main):
    main.attach("p", {"id": list("abc"), "k": [1, 2, None]})
    data = {"id": list("abcd"), "k": [1, 9, 9, 4], "other": list("wxyz")}
    commit = main.attach("p", data, op_id=n.op, keep_existing=True)

    assert (commit.added, commit.unchanged, commit.suppressed, commit.removed) == (5, 1, 2, 0)
    assert column(store, n.main, "p/k").to_pylist() == [1, 2, None, 4, None]
    assert main.attach("p", data, op_id=n.op, keep_existing=True) == commit
    with pytest.raises(OpIdReused):
        main.attach("p", data, op_id=n.op)


def test_a_suppressed_value_leaves_no_trace_in_merges_or_reverts(store, n, main):
    main.attach("p", {"id": ["a"], "k": [1]})
    job = store.create_branch(n.job, source=n.main)
    commit = job.attach("p", {"id": ["a", "b"], "k": [9, 2]}, keep_existing=True)
    merged = store.merge(n.job, into=n.main)
    assert (merged.added, merged.suppressed) == (1, 0)

    store.revert(commit.id, n.main)
    assert column(store, n.main, "p/k").to_pylist() == [1, None, None, None, None]


def test_it_neither_restores_nor_replaces(main):
    main.attach("p", {"id": ["a", "b"], "k": [1, 2]})
    main.detach("p", ids=["a"])
    with pytest.raises(Conflict):
        main.attach("p", {"id": ["a"], "k": [1]}, keep_existing=True)
    with pytest.raises(InvalidInput, match="not both"):
        main.attach("p", {"id": ["b"], "k": [3]}, replace=True, keep_existing=True)


@pytest.mark.parametrize("order", "CF")
def test_a_matrix_is_a_vector_for_each_row(store, n, main, order):
    matrix = np.arange(15, dtype=np.float16).reshape(5, 3).copy(order)
    main.attach("p", {"id": list("abcde"), "v": matrix})
    assert column(store, n.main, "p/v").type == pa.list_(pa.float16(), 3)
    assert column(store, n.main, "p/v").to_pylist() == matrix.tolist()
    with pytest.raises(InvalidInput):
        main.attach("q", {"id": list("abc"), "v": matrix})
