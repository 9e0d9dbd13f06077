"""`enrich` with a class that loads a model."""

import numpy as np
import pytest

from hedgerow import InvalidInput


def test_a_worker_makes_one_instance(store, n):
    made = []

    class Model:
        def __init__(self):
            made.append(self)

        def __call__(self, rows):
            return {"id": rows["id"], "v": np.ones((len(rows), 2), np.int8)}

    store.create_branch(n.main).import_rows({"id": list("abcde")})
    with pytest.raises(InvalidInput, match="no __call__"):
        store.enrich(n.main, "p", ["v"], object)
    assert store.enrich(n.main, "p", ["v"], Model, batch_size=2).committed == 5
    assert len(made) == 1
    assert store.snapshot(n.main).scan(["p/v"]).read_all()[0].to_pylist() == [[1, 1]] * 5
    assert store.snapshot(n.main).lineage()["producers"]["p"]["function"].endswith("Model")
