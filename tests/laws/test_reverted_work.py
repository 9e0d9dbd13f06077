"""Random histories of jobs, their forks and subsets, and merges that are reverted on any branch.

`HEDGEROW_MODEL_SEEDS=100 pytest -n auto tests/laws/test_reverted_work.py` searches for longer.
"""

import os
import random

import pyarrow as pa
import pytest
from reverted_merges import left_out
from witness import Witness

import hedgerow

SEEDS, STEPS, TRUNKS = int(os.environ.get("HEDGEROW_MODEL_SEEDS", "3")), 14, 2


class Teams:
    def __init__(self, store, rng):
        self.witness, self.rng, self.ids = Witness(store), rng, ["old"]
        start = self.witness.import_rows(self.witness.root, pa.table({"id": self.ids}))
        self.trunks, self.work, self.merges, self.counted = [start] * TRUNKS, [start], [], 0

    def some(self, head):
        ids = sorted({place.id for place in head.state.shown})
        return self.rng.sample(ids, min(len(ids), 3))

    def change(self, head):
        rng, ids = self.rng, self.some(head)
        if ids and rng.random() < 0.45:
            values = pa.table({"id": ids, "duration": [rng.choice("xxy")] * len(ids)})
            return self.witness.attach(head, rng.choice(["import", "q"]), values, replace=True)
        if ids and rng.random() < 0.2:
            return self.witness.import_rows(head, pa.table({"id": ids[:1], "note": ["fixed"]}), replace=True)
        if rng.random() < 0.8:
            self.ids += [f"r{len(self.ids)}", f"r{len(self.ids) + 1}"]
        return self.witness.import_rows(head, pa.table({"id": self.ids[-2:]}))

    def job(self):
        """Each of its commits, and perhaps a subset, is a source later."""
        rng = self.rng
        head = rng.choice([*self.trunks, *self.work[-4:]])
        for _ in range(rng.randint(1, 3)):
            head = self.change(head) or head
            self.work.append(head)
        if rng.random() < 0.35 and (ids := self.some(head)):
            self.work.append(head := self.witness.subset(head, ids))
        self.merge(head)

    def merge(self, source, at=None):
        at = self.rng.randrange(TRUNKS) if at is None else at
        if point := self.witness.merge(
            self.trunks[at], source, self.rng.choice([None, None, "into", "source"])
        ):
            self.trunks[at] = point
            self.merges.append((at, point))
            self.counted += any(left_out(point))

    def revert(self):
        at, merge = self.rng.choice(self.merges[-3:])
        at = at if self.rng.random() < 0.8 else self.rng.randrange(TRUNKS)
        if point := self.witness.revert(self.trunks[at], merge):
            self.trunks[at] = point
            self.merges += [(at, point)] * (self.rng.random() < 0.2)

    def merge_a_trunk(self):
        at = self.rng.randrange(TRUNKS)
        source = self.trunks[at - 1]
        if self.rng.random() < 0.2 and (ids := self.some(source)):
            source = self.witness.subset(source, ids)
        self.merge(source, at)

    def merge_old_work(self):
        source = self.rng.choice(self.work[-8:])
        if self.rng.random() < 0.3:
            source = self.witness.merge(source, self.rng.choice(self.merges)[1]) or source
        self.merge((self.rng.random() < 0.6 and self.change(source)) or source)

    def run(self):
        self.job()
        steps = [self.job, self.revert, self.merge_a_trunk, self.merge_old_work]
        for step in self.rng.choices(steps, [2, 3, 3, 5], k=STEPS):
            step()


@pytest.mark.parametrize("number", range(SEEDS))
def test_what_a_reverted_merge_keeps_out_is_refused_or_counted(tmp_path, number):
    """The witness checks every merge. Histories go on until several have had something to count."""
    rng, counted = random.Random(number), 0
    for history in range(30):
        teams = Teams(hedgerow.connect(tmp_path / str(history)), rng)
        teams.run()
        if (counted := counted + teams.counted) >= 5:
            break
    assert counted >= 5
