"""Holds the checkers' model to an account of history that knows nothing of names, and to the documents' own cases."""

import itertools
import random
from dataclasses import dataclass, field

import pytest

from audit import cells
from audit.cells import Moment
from audit.model import Change, Model, Typed


@dataclass(eq=False)
class Commit:
    cell: cells.Cell
    overruled: frozenset[int] = frozenset()
    """The values that a `replace` or a `prefer` put aside, here or in an ancestor."""
    ancestors: set["Commit"] = field(default_factory=set)

    @property
    def value(self):
        return cells.value(self.cell)

    def child(self, cell, other, by_order):
        child = Commit(cell)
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
        commits = [Commit(cells.EMPTY)]
        for step in range(40):
            ours, theirs = rng.choice(commits[-6:]), rng.choice(commits)
            force, moment = rng.random() < 0.5, Moment(str(step), step, step)
            if rng.random() < 0.4:
                if force or ours.value is None:
                    cell = cells.write(ours.cell, rng.randrange(3), force, moment)
                    commits.append(ours.child(cell, ours, force))
                continue
            both, is_contested = (
                ours.cell.union(theirs.cell),
                cells.is_contested(ours.cell, theirs.cell, None),
            )
            if theirs in ours.ancestors:
                assert both == ours.cell and not is_contested
            if not is_contested:
                commits.append(ours.child(cells.join(ours.cell, theirs.cell, moment), theirs, False))
            elif force:
                settled = cells.settle(both, rng.choice((ours, theirs)).cell, moment)
                commits.append(ours.child(settled, theirs, True))


class Branches:
    """Branches A, B and C of a trunk with one row. Each step must have only one allowed outcome."""

    def __init__(self):
        self.model, self.steps = Model(lambda block: 1), itertools.count()
        self.model.add_root("root")
        self.heads = {"A": "root"}
        self.do("A", "import", {"payload": 0, "text": 0})
        self.heads = dict.fromkeys("ABC", self.heads["A"])

    def do(self, branch, kind, given=None, restore=False):
        """`given` is a row, a value, a merge's source, or the branch whose head is reverted."""
        step, head = next(self.steps), self.heads[branch]
        other = self.heads[given] if kind in ("merge", "revert") else None
        change = Change(
            kind, Moment(str(step), step, step), {} if other else {0: given}, ["k"], restore, restore=restore
        )
        [outcome] = self.model.outcomes(change, head, other)
        if outcome.error:
            return outcome.error
        parents = [head, other] if kind == "merge" else [head]
        self.model.add(str(step), parents, outcome.state, other if kind == "revert" else None)
        self.heads[branch] = str(step)
        rows = [dict(found.pop("")) | found for _, found in outcome.state.scan()]
        return rows, outcome.counts.added, outcome.counts.removed, outcome.counts.suppressed


ROW = {"payload": 0, "text": 0}
CASES = {
    "rivals on a hidden key": (
        [("A", "attach", 1), ("B", "attach", 2), ("A", "remove"), ("A", "merge", "B")],
        "Conflict",
    ),
    "a key for a removed row": ([("A", "remove"), ("B", "attach", 2), ("A", "merge", "B")], ([], 0, 0, 1)),
    "a hidden key is detached": ([("A", "attach", 1), ("A", "remove"), ("A", "detach")], ([], 0, 1, 0)),
    "work before a removal": (
        [("B", "attach", 1), ("A", "attach", 1), ("A", "detach"), ("A", "merge", "B")],
        ([ROW], 0, 0, 1),
    ),
    "work after a removal": (
        [("A", "attach", 1), ("A", "detach"), ("B", "attach", 1), ("B", "merge", "A")],
        "Conflict",
    ),
    "a value of another type": (
        [
            ("A", "attach", Typed("int", 0)),
            ("A", "detach"),
            ("B", "attach", Typed("float", 0)),
            ("A", "merge", "B"),
        ],
        ([ROW | {"k": Typed("float", 0)}], 1, 0, 0),
    ),
    "a reverted merge with further commits": (
        [
            ("B", "attach", 1),
            ("A", "merge", "B"),
            ("A", "revert", "A"),
            ("B", "attach", 2, True),
            ("A", "merge", "B"),
        ],
        "Conflict",
    ),
    "work that came through a reverted merge": (
        [
            ("B", "attach", 1),
            ("A", "merge", "B"),
            ("C", "merge", "A"),
            ("A", "revert", "A"),
            ("A", "merge", "C"),
        ],
        ([ROW], 0, 0, 0),
    ),
    "a removed row is corrected": (
        [("A", "attach", 1), ("A", "remove"), ("A", "import", {"text": 5}, True)],
        ([ROW | {"text": 5, "k": 1}], 2, 0, 0),
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_the_model_leaves_no_choice_where_the_documents_leave_none(name):
    steps, expected = CASES[name]
    branches = Branches()
    *earlier, last = [branches.do(*step) for step in steps]
    assert not any(isinstance(answer, str) for answer in earlier)
    assert last == expected
