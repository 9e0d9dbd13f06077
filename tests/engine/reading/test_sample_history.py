"""Which commits gave a sample its row and values."""

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow import cli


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


def test_only_the_merge_that_brought_a_value_is_named(store, n):
    def brought():
        return {(o.key, o.value): o.merged_by for o in store.history(n.main, "a")}

    (main := store.create_branch(n.main)).import_rows({"id": ["a"]})
    team, job, rival = (store.create_branch(name, n.main) for name in (n.team, n.job, n.rival))
    main.attach("p", {"id": ["a"], "kept": [1], "equal": [1], "lost": [1]})
    job.attach("p", {"id": ["a"], "new": [1], "equal": [1]})
    job.attach("p", {"id": ["a"], "new": [2]}, replace=True)
    team.attach("p", {"id": ["a"], "kept": [2]})
    rival.attach("p", {"id": ["a"], "lost": [2]})
    store.merge(n.job, n.team)
    first = store.merge(n.team, n.main, prefer="into")
    second = store.merge(n.rival, n.main, prefer="source")
    store.merge(n.main, n.job)
    store.merge(n.job, n.main)

    assert {cell: merge for cell, merge in brought().items() if merge} == {
        ("new", 2): first,
        ("lost", 2): second,
    }
    assert not any(o.merged_by for o in store.history(n.main, "a") if o.key == "equal")


def test_the_command_names_the_token_and_that_merge(store, address, n):
    store.create_branch(n.main).import_rows({"id": ["a"]})
    store.create_branch(n.job, n.main).attach("p", {"id": ["a"], "j": [2], "k": [2]})
    store.branch(n.main).attach("p", {"id": ["a"], "k": [1]})
    merge = store.merge(n.job, n.main, prefer="into")

    environment = {"HEDGEROW_STORE": address[0], "HEDGEROW_TOKEN": address[1]}
    lines = (
        CliRunner().invoke(cli.main, ["history", "a", "--ref", n.main], env=environment).output.splitlines()
    )

    [at] = [at for at, line in enumerate(lines) if "merged by" in line]
    assert merge.id in lines[at] and lines[at - 2].startswith("p/j = 2")
    assert {f"token {merge.token}  as " in line for line in lines if " by " in line} == {bool(address[1])}
