"""The audit's model against a folder, where branches get the same work by several ways, and some merge is reverted.

`HEDGEROW_KNOTS=300 pytest -n auto tests/faults/test_ways_of_reverted_work.py` searches for longer.
"""

import itertools
import os
import random

import pytest

import hedgerow
from audit.cells import Moment
from audit.model import Change, Model
from hedgerow.engine.landing import batch


class Both:
    """Each step starts at a commit, on a new branch, and must have an outcome that the model allows."""

    def __init__(self, store):
        self.store, self.model, self.steps = store, Model(lambda block: 1), itertools.count()
        self.root = store.snapshot(store.create_branch("root").name).id
        self.model.add_root(self.root)

    def do(self, head, kind, other=None):
        branch = self.store.create_branch(f"b{(step := next(self.steps))}", head)
        blocks = {} if other else {step: {"v": step % 2}}
        change = Change(kind, Moment(str(step), step, step, "", branch.name), blocks)
        allowed = {each.error: each for each in self.model.outcomes(change, head, other)}
        try:
            call = getattr(self.store, kind, None)
            commit = (
                call(other, branch.name)
                if other
                else branch.import_rows({"id": [str(step)], "v": [step % 2]})
            )
        except hedgerow.HedgerowError as error:
            answer, commit = type(error).__name__, None
        assert (None if commit else answer) in allowed, f"{kind} at step {step}"
        if commit:
            named = other if kind == "revert" else None
            self.model.add(commit.id, commit.parents, allowed[None].state, named, branch.name)
        return commit and commit.id

    def subset(self, head, v):
        self.store.pin(head, name := f"p{next(self.steps)}", where=f"v == {v}")
        self.model.add_subset(commit := self.store.snapshot(name).id, head, lambda row: row["v"] == v)
        return commit


@pytest.mark.parametrize("seed", range(int(os.environ.get("HEDGEROW_KNOTS", 6))))
def test_the_store_refuses_the_sources_that_the_model_does(tmp_path, seed, monkeypatch):
    if seed % 2:  # Its notes then lie in trees, as an old store's do.
        monkeypatch.setattr(batch, "PRIVATE_TAIL", 0)
    both, rng = Both(hedgerow.connect(tmp_path)), random.Random(seed)
    start = both.do(both.root, "import")
    job = both.do(start, "import")
    commits, merges = [both.do(start, "merge", job) for _ in range(3)], []
    while len(merges) < 10:
        dice, head, source = rng.random(), rng.choice(commits), rng.choice(commits)
        if dice < 0.3:
            commits.append(both.do(head, "import"))
        elif dice < 0.45 and seed % 3 == 2:
            commits.append(both.subset(head, rng.randrange(2)))
        else:
            commits.append(both.do(rng.choice([head, head, start]), "merge", source))
            merges.append(commits[-1])
    history = both.model.commits

    def having(commit):
        return rng.choice([each for each in commits if commit in history.ancestors(each)])

    for merge in merges:
        head = trunk = rng.choice(commits)
        if merge not in history.ancestors(trunk):
            head = both.do(trunk, "merge", having(merge))
        if revert := both.do(head, "revert", merge):
            forks = [both.do(trunk, "merge", having(history[merge].parents[1])) for _ in range(3)]
            for source in *forks, *rng.sample(commits, 5):
                both.do(revert, "merge", source)
