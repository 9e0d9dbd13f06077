"""Every short cut through the log gives what a walk of the parents gives, after large merges and subsets too."""

import random
from contextlib import suppress
from datetime import timedelta

import numpy as np
import pytest

import hedgerow
from hedgerow import Conflict, NotFound
from hedgerow.engine.landing import batch
from hedgerow.engine.merging import bulk
from hedgerow.format import tree
from hedgerow.service import messages


@pytest.fixture
def store(tmp_path, monkeypatch):
    """Its leaves have four segments, its tails are short, and nearly every merge goes in bulk."""
    for module, name, value in [
        (tree, "LEAF_BITS", 2),
        (tree, "LEAF_MASK", 3),
        (tree, "EMPTY_LEAF", tree.EMPTY_LEAF._replace(states=np.zeros(4, np.int64))),
        (batch, "SHARED_TAIL", 2),
        (batch, "PRIVATE_TAIL", 2),
        (bulk, "LEAST_SEGMENTS", 3),
    ]:
        monkeypatch.setattr(module, name, value)
    return hedgerow.connect(tmp_path)


def grow(store, rng):
    """Makes a random history, and returns its branches."""
    branches = [store.create_branch("main")]
    branches[0].import_rows({"id": ["first"], "lot": [0]})
    for step in range(40):
        branch, other = rng.choice(branches), rng.choice(branches)
        ids = store.snapshot(branch.name).scan(["id"]).read_all()["id"].to_pylist()
        some, kind = rng.sample(ids, min(len(ids), 2)), rng.randrange(10)
        with suppress(Conflict, hedgerow.InvalidInput, NotFound):
            if kind < 2:
                for write in range(rng.randrange(1, 10)):
                    branch.import_rows({"id": [f"{step}-{write}-{lot}" for lot in (0, 1)], "lot": [0, 1]})
            elif kind == 2:
                branch.attach("p", {"id": some, "k": [step] * len(some)}, replace=True)
            elif kind == 3:
                branch.import_rows(
                    {"id": some, "lot": [0] * len(some), "step": [step] * len(some)}, replace=True
                )
            elif kind == 4:
                branch.remove(some) if step % 2 else store.revert(
                    next(store.log(branch.name)).id, branch.name
                )
            else:
                source = other.name
                if rng.random() < 0.4:
                    source = store.pin(source, f"subset-{step}", where=f"lot == {rng.randrange(2)}").id
                if kind < 7:
                    branches.append(store.create_branch(f"branch-{step}", source))
                else:
                    store.merge(source, branch.name, prefer="source")
    return branches


def walked(store, ref):
    line = [next(store.log(ref, 1))]
    while line[-1].parents:
        line.append(next(store.log(line[-1].parents[0], 1)))
    return line


def check_times(store, ref):
    line = walked(store, ref)
    for at, commit in enumerate(line[:-1]):
        assert store.snapshot(ref, at=commit.time).id == commit.id
        assert store.snapshot(ref, at=commit.time - timedelta(microseconds=1)).id == commit.parents[0]
        assert list(store.log(ref, 3, until=commit.time)) == line[at : at + 3]
    for commit_id, depth in store.session.call(messages.ListWaypoints(line[0].id)):
        assert line[-1 - depth].id == commit_id


@pytest.mark.parametrize("seed", range(6))
def test_random_histories(store, seed):
    rng = random.Random(seed)
    for branch in rng.sample(branches := grow(store, rng), min(3, len(branches))):
        check_times(store, branch.name)
        line = walked(store, branch.name)[:-1]
        changed = {c.id: set(store.diff(c.parents[0], c.id).read_all()["id"].to_pylist()) for c in line}
        ids = store.snapshot(branch.name).scan(["id"]).read_all()["id"].to_pylist()
        for sample in rng.sample(ids, min(len(ids), 12)):
            found = list(store.log(branch.name, id=sample))
            assert [c for c in line if c in found] == found
            assert {c.id for c in line if sample in changed[c.id]} <= {c.id for c in found}
            # What changes a cell's past and not its content shows in no diff, but the sample is there by then.
            assert sample in changed[found[-1].id]
            everything = list(store.log(branch.name, id=sample, merged=True))
            assert set(found) | {each.commit for each in store.history(branch.name, sample)} <= set(
                everything
            )


def test_a_leaf_that_a_merge_shares_with_its_source_leads_no_search_astray(store):
    main = store.create_branch("main")
    main.import_rows({"id": ["first"]})
    job = store.create_branch("job", "main")
    for at in range(40):
        job.import_rows({"id": [f"job-{at}"]})
    merge = store.merge("job", "main")
    for at in range(60):
        main.import_rows({"id": [f"later-{at}"]})
    check_times(store, "main")
    assert all(list(store.log("main", id=f"job-{at}")) == [merge] for at in range(40))


def test_each_part_of_one_import_is_credited_to_the_merge_that_brought_it(store):
    store.create_branch("main")
    store.create_branch("corpus").import_rows({"id": ["a", "b", "c"], "lot": [0, 1, 2]})
    merges = [
        store.merge(store.pin("corpus", f"lot-{lot}", where=f"lot == {lot}").id, "main") for lot in (0, 1)
    ]
    with pytest.raises(NotFound):
        store.log("main", id="c")
    removal = store.branch("main").remove(["a"])
    merges.append(store.merge("corpus", "main"))
    found = [list(store.log("main", id=sample)) for sample in "abc"]
    assert found == [[removal, merges[0]], [merges[1]], [merges[2]]]


def test_a_subset_has_the_history_that_its_source_has(store):
    main = store.create_branch("main")
    main.import_rows({"id": ["a", "b"], "payload": [b"A", b"B"], "lot": [0, 0]})
    main.attach("p", {"id": ["a", "b"], "k": [1, 2]})
    main.import_rows({"id": ["a"], "lot": [1]}, replace=True)
    store.pin("main", "subset", where="lot == 1")
    store.create_branch("fork", "subset").import_rows({"id": ["c"]})
    store.create_branch("other")
    store.merge("fork", "other")

    def writes(ref):
        return [(each.key, each.state, each.commit) for each in store.history(ref, "a")]

    assert writes("subset") == writes("fork") == writes("other") == writes("main")
    assert list(store.log("fork", id="a")) == list(store.log("main", id="a"))
