"""Which commits gave a sample its row and values."""

import pytest

import hedgerow


def told(store, ref, sample):
    return [
        (o.key, o.value, o.state, o.commit.id, [merge.id for merge in o.rewritten_by])
        for o in store.history(ref, sample)
    ]


def test_lists_each_write_and_none_of_other_branches(store, n):
    main = store.create_branch(n.main)
    rows = main.import_rows({"id": [n.a, n.b]}, op_id=n.rows)
    first = main.attach("p", {"id": [n.a, n.b], "j": [None, None], "k": [1, 2]})
    second = main.attach("p", {"id": [n.b], "k": [3]}, replace=True)
    store.create_branch(n.other, n.main).attach("p", {"id": [n.b], "k": [4]}, replace=True)
    assert told(store, n.main, n.b) == [
        (None, None, "current", rows.id, []),
        ("j", None, "current", first.id, []),
        ("k", 3, "current", second.id, []),
        ("k", 2, "superseded", first.id, []),
    ]
    assert store.history(n.main, n.a)[0].commit == rows
    assert told(store, first.id, n.b)[-1] == ("k", 2, "current", first.id, [])
    with pytest.raises(hedgerow.NotFound):
        store.history(n.main, n.c)
    with pytest.raises(hedgerow.InvalidInput):
        store.history(n.main, "")


def test_a_value_that_merges_rewrote_is_credited_to_its_first_writer(store, n):
    main, team, job = (store.create_branch(name) for name in (n.main, n.team, n.job))
    job_rows = job.import_rows({"id": ["a", "b"]})
    job_keys = job.attach("p", {"id": ["a", "b"], "k": [1, 2]})
    team_rows = team.import_rows({"id": ["a"]})
    team_keys = team.attach("p", {"id": ["a"], "k": [9]})
    merge = store.merge(n.job, n.team, prefer="source")
    store.merge(n.team, main.name)
    assert told(store, n.main, "a") == [
        (None, None, "current", team_rows.id, []),
        (None, None, "equal", job_rows.id, []),
        ("k", 9, "superseded", team_keys.id, []),
        ("k", 1, "current", job_keys.id, [merge.id]),
    ]
    assert told(store, n.main, "b") == [
        (None, None, "current", job_rows.id, []),
        ("k", 2, "current", job_keys.id, []),
    ]


def test_removals_corrections_and_reverts_are_listed_and_copies_keep_their_origin(store, n):
    def steps():
        return [
            (o.key, o.value, o.is_removal, o.state, o.commit, o.rewritten_by)
            for o in store.history(n.main, "a")
        ]

    main = store.create_branch(n.main)
    row = main.import_rows({"id": ["a"], "lang": ["en"]})
    keys = main.attach("p", {"id": ["a"], "j": [1], "k": [2]})
    detach = main.detach("p", ["j"])
    fix = main.import_rows({"id": ["a"], "lang": ["cy"]}, replace=True)
    removal = main.remove(["a"])
    older = [(None, None, False, "superseded", row, [])]
    assert steps() == [
        (None, None, True, "current", removal, []),
        (None, None, False, "superseded", fix, []),
        *older,
        ("j", None, True, "removed", detach, []),
        ("j", 1, False, "superseded", keys, []),
        ("k", 2, False, "removed", keys, []),
    ]
    back, again = (store.revert(commit.id, n.main) for commit in (removal, detach))
    assert steps() == [
        (None, None, False, "current", back, []),
        (None, None, True, "superseded", removal, []),
        (None, None, False, "equal", fix, []),
        *older,
        ("j", 1, False, "current", again, []),
        ("j", None, True, "superseded", detach, []),
        ("j", 1, False, "equal", keys, []),
        ("k", 2, False, "current", keys, []),
    ]
