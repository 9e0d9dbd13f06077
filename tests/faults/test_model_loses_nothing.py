"""The checker's merge rule is the store's own, so hold it to an account of history that knows nothing of names."""

import random
from dataclasses import dataclass, field, replace

import pytest

from faults import model
from faults.record import Block, Request

BLOCK = Block(0, 1)
SLOT = 1, "p/a"


@dataclass(eq=False)
class Commit:
    state: model.State
    overruled: frozenset[int] = frozenset()
    """The values that a `replace` or a `prefer` put aside, here or in an ancestor."""
    ancestors: set["Commit"] = field(default_factory=set)

    @property
    def value(self):
        return self.state.sample(BLOCK)[SLOT].variant

    def child(self, outcome, other, by_order):
        child = Commit(self.state.updated(outcome))
        lost = {self.value, other.value} - {None, child.value}
        if not by_order:
            winners = [side for side in (self, other) if side.value == child.value]
            assert all(any(value in side.overruled for side in winners) for value in lost)
        child.overruled = self.overruled | other.overruled | lost
        child.ancestors = {self, other} | self.ancestors | other.ancestors
        return child


@pytest.mark.parametrize("seed", range(4))
def test_a_value_goes_only_if_the_winner_overruled_it_and_an_ancestor_changes_nothing(seed):
    rng = random.Random(seed)
    for _ in range(150):
        row = model.write(model.State(), Request("import", "", blocks=((BLOCK, 1),)))
        commits = [Commit(model.State().updated(row))]
        for step in range(40):
            ours, theirs = rng.choice(commits[-6:]), rng.choice(commits)
            force = rng.random() < 0.5
            if rng.random() < 0.4:
                blocks, theirs = ((BLOCK, rng.randrange(3)),), ours
                fields = {"blocks": blocks, "producer": "p", "keys": ("a",), "force": force}
                outcome = model.write(ours.state, Request("attach", "", op_id=f"op{step}", **fields))
            else:
                request = Request("merge", "", op_id=f"op{step}")
                outcome = model.merge(ours.state, theirs.state, request)
                if theirs in ours.ancestors:
                    assert replace(outcome, out_of_sight=0) == model.Outcome()
                if force := force and bool(outcome.conflicts):
                    request = Request("merge", "", op_id=f"op{step}", prefer=rng.choice(("into", "source")))
                    outcome = model.merge(ours.state, theirs.state, request)
            if not outcome.conflicts:
                commits.append(ours.child(outcome, theirs, force))
