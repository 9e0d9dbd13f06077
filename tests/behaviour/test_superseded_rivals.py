"""Values that have each superseded the other's content, on a folder and on a cluster."""

from contextlib import suppress
from itertools import permutations

import pytest

from hedgerow import Conflict


def put(branch, *values):
    for value in values:
        branch.attach("p", {"id": ["a"], "k": [value]}, replace=True)


def test_a_repeated_attach_leaves_a_conflict_standing(store, n, main, fork):
    job = fork(n.job)
    put(main, 1, 2)
    put(job, 3, 1)
    for _ in range(2):
        with pytest.raises(Conflict):
            store.merge(n.job, n.main)
        assert job.attach("p", {"id": ["a"], "k": [1]}).added == 0


def test_orders_of_merging_agree_beside_a_detach_and_a_retry(store, n, main, fork):
    names = n.first, n.second, n.third
    first, second, third = map(fork, names)
    put(first, 1, 2)
    first.attach("p", {"id": ["a"], "k": [2]})
    put(second, 2, 1)
    put(third, 1)
    third.detach("p")
    results = []
    for number, order in enumerate(permutations(names)):
        fork(trunk := f"{n.trunk}-{number}")
        with suppress(Conflict):
            for name in order:
                store.merge(name, trunk)
            results.append(store.snapshot(trunk).get(["a"]).to_pylist()[0].get("p/k"))
    assert set(results) == {2}
