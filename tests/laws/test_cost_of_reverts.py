"""A merge does not read the reverted work that its source has nothing to do with."""

import asyncio
import os
import random
from collections import Counter
from contextlib import suppress

import pytest

import hedgerow
from hedgerow.engine.cells import lookup
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.landing import batch
from hedgerow.engine.notes import revert_screen
from hedgerow.format import tree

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

    monkeypatch.setattr(tree, "LEAF_NOTES", 1)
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


def in_a_fork(work):
    """The work is merged, and that merge is reverted."""

    def undo(store, name, own):
        work(store.create_branch(name, "main"), own)
        store.revert(store.merge(name, "main").id, "main")

    return undo


def on_a_team(store, name, own):
    score(store.create_branch(name, "team"), own, 1, replace=True)
    store.revert(store.merge(name, "team").id, "team")
    store.merge("team", "main")


def merged_before(store, name, own):
    store.revert(next(each.id for each in store.log("main", id=own[0]) if len(each.parents) == 2), "main")


OTHERS_UNDOS = {
    "corrected values": in_a_fork(lambda fix, own: score(fix, own, 1, replace=True)),
    "one value, again and again": in_a_fork(lambda fix, _: score(fix, ["old0"], 1, replace=True)),
    "imports": in_a_fork(lambda fix, own: fix.import_rows({"id": [f"new-{own[0]}"]})),
    "corrected rows": in_a_fork(lambda fix, own: fix.import_rows({"id": own, "note": ["x"]}, replace=True)),
    "reverted removals": in_a_fork(lambda fix, own: fix.remove(own)),
    "reverts on another trunk": on_a_team,
    "merges from before the fork": merged_before,
    "detaches": lambda store, _, own: store.branch("main").detach("p", ids=own),
    "removals": lambda store, _, own: store.branch("main").remove(own),
}
LATE_WORK = {
    "value": lambda branch: branch.attach("q", {"id": ["old1000"], "k": [1]}),
    "row": lambda branch: branch.import_rows({"id": [branch.name]}),
    "correction": lambda branch: score(branch, ["old1001"], 1, replace=True),
}


@pytest.mark.parametrize("undo", OTHERS_UNDOS.values(), ids=OTHERS_UNDOS)
def test_a_late_merge_reads_no_more_after_many_undos_of_other_rows(store, monkeypatch, undo):
    """It counts all that a merge asks for, whether or not a cache has it."""
    undos, reads = 40, Counter()

    def count(owner, name, size=lambda _: 1):
        method = getattr(owner, name)

        def counted(self, what, *more):
            reads[name] += size(what)
            return method(self, what, *more)

        monkeypatch.setattr(owner, name, counted)

    monkeypatch.setattr(tree, "LEAF_NOTES", 1)
    monkeypatch.setattr(batch, "SHARED_TAIL", 0)
    for name in ids("old", undos) if undo is merged_before else ():
        score(store.create_branch(name, "main"), [name], 1, replace=True)
        store.merge(name, "main")
    store.create_branch("team", "main")
    for name, work in LATE_WORK.items():
        work(store.create_branch(name, "main"))
    store.create_branch("twice", "main").import_rows({"id": ["first"]})
    store.merge("twice", "main")
    store.branch("twice").import_rows({"id": ["second"]})
    for name in ids("old", undos):
        undo(store, f"fix-{name}", [name])
    for owner, name in (Commits, "get"), (Commits, "note_node"), (Segments, "claims"), (Segments, "header"):
        count(owner, name)
    count(Segments, "entries", lambda numbers: len(list(numbers)))
    for name in *LATE_WORK, "twice":
        reads.clear()
        assert store.merge(name, "main").added == 1
        assert max(reads.values()) < undos, (name, reads)


class Undoers:
    """Two trunks on which a few cells are written, merged and reverted, and forks from all along the way."""

    def __init__(self, store, rng):
        self.store, self.rng, self.merges, self.forks = store, rng, [], []
        store.create_branch("main").import_rows({"id": list("abcd")})
        store.create_branch("team", "main")

    def write(self, branch):
        id, number = self.rng.choice("abcdef"), self.rng.randrange(3)
        acts = [
            *[lambda: score(branch, [id], number, replace=True)] * 3,
            lambda: branch.import_rows({"id": [id], "note": [number]}, restore=True),
            lambda: branch.import_rows({"id": [f"{branch.name}-{number}"]}),
            lambda: branch.remove([id]),
            lambda: branch.detach("p", ids=[id]),
        ]
        with suppress(hedgerow.NotFound, hedgerow.Conflict):
            self.rng.choice(acts)()

    def merge(self, source, into):
        with suppress(hedgerow.Conflict):
            prefer = self.rng.choice([None, "into", "source"])
            self.merges.append((into, self.store.merge(source, into, prefer).id))

    def step(self):
        rng, (trunk, other) = self.rng, self.rng.choice([("main", "team")] * 2 + [("team", "main")])
        if (lot := rng.random()) < 0.45:
            source = rng.choice([trunk] * 4 + self.forks[-2:])
            self.forks.append((fork := self.store.create_branch(f"f{len(self.forks)}", source)).name)
            for _ in range(rng.choice([0, 1, 1, 2])):
                self.write(fork)
            if rng.random() < 0.7:
                self.merge(fork.name, trunk)
        elif lot < 0.55:
            self.merge(other, trunk)
        elif lot < 0.65 and self.forks:
            self.merge(*rng.sample([trunk, rng.choice(self.forks)], 2))
        elif self.merges:
            into, commit = rng.choice(self.merges[-3:])
            with suppress(hedgerow.Conflict, hedgerow.InvalidInput):
                into = into if rng.random() < 0.8 else trunk
                self.merges += [(into, self.store.revert(commit, into).id)][: rng.random() < 0.3]

    def tried(self, source):
        try:
            merge = self.store.merge(source, "main", dry_run=True)
        except hedgerow.Conflict as conflict:
            return str(conflict)
        return merge.added, merge.unchanged, merge.removed, merge.suppressed


@pytest.mark.parametrize("seed", range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "3"))))
def test_the_reverts_that_a_merge_passes_over_would_change_nothing(tmp_path, monkeypatch, seed):
    if seed % 2:
        monkeypatch.setattr(tree, "LEAF_NOTES", 1)
        monkeypatch.setattr(batch, "SHARED_TAIL", 0)
    monkeypatch.setattr(revert_screen, "_SEGMENTS_A_REVERT", 1000)
    undoers = Undoers(hedgerow.connect(tmp_path), random.Random(seed))
    for step in range(40):
        undoers.step()
        for fork in undoers.forks if step % 8 == 7 else ():
            screened = undoers.tried(fork)
            with monkeypatch.context() as patch:
                patch.setattr(revert_screen, "concerning", lambda *_: asyncio.sleep(0))
                assert screened == undoers.tried(fork), fork


def test_a_revert_on_another_trunk_concerns_a_fork_that_shows_what_its_merge_had_replaced(store):
    store.create_branch("team", "main")
    score(store.branch("main"), ["old0"], 1, replace=True)
    store.create_branch("late", "main")
    score(store.create_branch("fix", "main"), ["old0"], 2, replace=True)
    store.revert(store.merge("fix", "team").id, "team")
    store.merge("team", "main")
    assert store.merge("late", "main").suppressed == 1


def test_and_a_revert_concerns_a_fork_that_has_its_merges_withdrawal_by_another_way(store):
    store.create_branch("consent", "main").remove(["old0"])
    store.create_branch("job", "consent").import_rows({"id": ["new"]})
    bad = store.merge("job", "main")
    store.merge("consent", store.create_branch("late", "main").name)
    store.revert(bad.id, "main")
    with pytest.raises(hedgerow.Conflict, match="withdrawn on one side"):
        store.merge("late", "main")
