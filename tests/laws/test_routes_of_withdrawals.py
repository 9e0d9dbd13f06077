"""The witness, on seeded histories that stay around the reverted merges of withdrawals.

`HEDGEROW_MODEL_SEEDS=500 pytest -n auto tests/laws/test_routes_of_withdrawals.py` searches for longer.
"""

import asyncio
import os
import random

import pyarrow as pa
import pytest
from reverted_merges import first_parents
from witness import Broken, Witness

import hedgerow
from hedgerow.engine.history import descent
from hedgerow.engine.notes import renewals

SEEDS = 2 * int(os.environ.get("HEDGEROW_MODEL_SEEDS", "4"))
STEPS = 24


class Walk:
    def __init__(self, folder, seed):
        self.witness, self.rng = Witness(hedgerow.connect(folder)), random.Random(seed)
        self.heads = [self.put(self.witness.root)] * 3

    def put(self, head):
        data = pa.table({"id": ["a"], self.rng.choice("mn"): [self.rng.choice("xy")]})
        return self.witness.import_rows(head, data, True, self.rng.random() < 0.5)

    def remove(self, head):
        return self.witness.remove(head, ["a"])

    def merge(self, head):
        return self.witness.merge(
            head, self.rng.choice(self.heads), self.rng.choice([None, "into", "source"])
        )

    def revert(self, head):
        own = [each for each in first_parents(head) if each.parents]
        return self.witness.revert(head, own[int(self.rng.random() ** 3 * len(own))])

    def revert_a_fork(self, head):
        witness, parent = self.witness, self.rng.choice([*self.heads, self.remove(head)])
        job = witness.import_rows(parent, pa.table({"id": ["b"]}))
        if (
            self.rng.random() < 0.7
        ):  # The first call from a point is on its own branch, and this one on a fork.
            job = witness.import_rows(parent, pa.table({"id": ["b"]}))
        if not (head := job and (bad := witness.merge(head, job))):
            return None
        steps = [lambda: witness.revert(head, bad), lambda: witness.merge(head, parent)]
        for step in self.rng.sample(steps, 2):
            head = step() or head
            witness.merge(parent, head)
        return head

    def run(self):
        for _ in range(STEPS):
            at = self.rng.randrange(3)
            step = self.rng.choice(
                [self.put, self.remove, *[self.merge, self.revert, self.revert_a_fork] * 2]
            )
            self.heads[at] = step(self.heads[at]) or self.heads[at]


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_withdrawal_is_renewed_just_where_it_came_by_another_route(tmp_path, seed):
    Walk(tmp_path, seed).run()


MISTAKES = {
    "nothing is renewed": (renewals, "note", lambda *_: asyncio.sleep(0)),
    "no route is another": (descent, "held_apart", lambda *_: asyncio.sleep(0, set())),
    "every route is another": (descent, "held_apart", lambda *given: asyncio.sleep(0, set(given[3]))),
}


@pytest.mark.parametrize("mistake", MISTAKES)
def test_the_witness_takes_neither_mistake_for_right(tmp_path, monkeypatch, mistake):
    monkeypatch.setattr(*MISTAKES[mistake])
    with pytest.raises(Broken, match=r"^law [268]"):
        for seed in range(8):
            Walk(tmp_path / str(seed), seed).run()
