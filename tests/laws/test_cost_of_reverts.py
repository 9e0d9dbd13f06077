"""A merge does not read the reverted work that its source has nothing to do with."""

import pytest

import hedgerow
from hedgerow.engine.cells import lookup
from hedgerow.engine.graph.commits import Commits
from hedgerow.format import note_tree

MANY = 2000


def ids(tag, count=MANY):
    return [f"{tag}{n}" for n in range(count)]


def score(branch, samples, value, replace=False):
    branch.attach("p", {"id": samples, "k": [value] * len(samples)}, replace=replace)


def add_rows(bad):
    bad.import_rows({"id": ids("bad")})


def add_scored_rows(bad):
    add_rows(bad)
    score(bad, ids("bad"), 1)


def add_rows_and_correct_one(bad):
    add_rows(bad)
    bad.import_rows({"id": ["old1"], "note": ["wrong"]}, replace=True)


BAD_WORK = [
    add_rows,
    add_scored_rows,
    add_rows_and_correct_one,
    lambda bad: bad.attach("q", {"id": ids("old"), "k": [1] * MANY}),
    lambda bad: score(bad, ids("old"), 2, replace=True),
    lambda bad: bad.import_rows({"id": ids("old"), "note": ["wrong"] * MANY}, replace=True),
    lambda bad: bad.remove(ids("old")),
]


@pytest.fixture
def asked(monkeypatch):
    """How many ids or rows each look-up was for."""
    counts, find, find_values = [], lookup.find, lookup.find_values
    monkeypatch.setattr(lookup, "find", lambda *args: counts.append(args[2]) or find(*args))
    monkeypatch.setattr(
        lookup, "find_values", lambda *args, **more: counts.append(len(args[4])) or find_values(*args, **more)
    )
    return counts


@pytest.fixture
def store(tmp_path):
    store = hedgerow.connect(tmp_path)
    main = store.create_branch("main")
    main.import_rows({"id": ids("old")})
    score(main, ids("old"), 0)
    return store


@pytest.mark.parametrize("work", BAD_WORK)
def test_a_team_that_only_merges_up_pays_for_its_own_work(store, asked, work):
    team = store.create_branch("team", source="main")
    work(store.create_branch("bad", source="main"))
    store.revert(store.merge("bad", into="main").id, on="main")
    store.branch("main").remove(["old7"])
    for turn in "abc":
        team.import_rows({"id": ids(turn, 10)})
        score(team, ids(turn, 10), 3)
        asked.clear()
        merge = store.merge("team", into="main")
        assert (merge.added, merge.suppressed) == (20, 0)
        assert sum(asked) < MANY / 10


def test_a_source_with_a_little_of_the_reverted_work_pays_for_that(store, asked):
    team = store.create_branch("team", source="main")
    team.import_rows({"id": ids("bad", 3)})
    store.create_branch("bad", source="team").import_rows({"id": ids("bad")})
    store.revert(store.merge("bad", into="main").id, on="main")
    asked.clear()
    assert store.merge("team", into="main").suppressed == 3
    assert sum(asked) < MANY / 10


def test_a_job_reads_few_of_the_notes_that_earlier_ones_left(store, monkeypatch):
    def job(name, source):
        (branch := store.create_branch(name, source)).import_rows({"id": [name]})
        score(branch, [name], 1)
        branch.detach("p", ids=[name])
        return store.merge(name, into="main")

    monkeypatch.setattr(note_tree, "LEAF_NOTES", 1)
    for name in ids("bad", 60):
        store.revert(job(name, None).id, on="main")
    read, note_node = set(), Commits.note_node
    monkeypatch.setattr(Commits, "note_node", lambda self, at: read.add(at) or note_node(self, at))
    for source in "main", None:
        read.clear()
        assert job(f"from-{source}", source).added == 1
        assert 0 < len(read) < 15
    for name in ids("bad", 60):
        with pytest.raises(hedgerow.Conflict, match="revert"):
            store.merge(name, into="main")
