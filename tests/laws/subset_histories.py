"""Random histories that stay around undos on the branches of subsets, which other random ones seldom reach.

python tests/laws/subset_histories.py FIRST_SEED LAST_SEED [--processes N]
"""

import argparse
import random
import sys
import tempfile
from multiprocessing import Pool

import pyarrow as pa
from every_history import MEMORY, report
from observing import Place
from witness import Broken, Witness

import hedgerow

STEPS = 22
TRUNK, JOB, TEAM, FORK = range(4)


class Team:
    """A trunk and a job have all the rows. A team and its fork start from a subset of the trunk."""

    def __init__(self, store, seed):
        self.witness, self.rng = Witness(store), random.Random(seed)
        trunk = self.witness.root
        for ids in self.rng.choice([["abc"], ["a", "bc"], ["ab", "c"]]):
            trunk = self.witness.import_rows(trunk, pa.table({"id": list(ids), "payload": [b"A"] * len(ids)}))
        for _ in range(self.rng.randrange(3)):
            trunk = self.attach(trunk) or trunk
        self.heads = [trunk, trunk, *[self.witness.subset(trunk, ["a"])] * 2]

    def run(self):
        weights = {
            (TRUNK, JOB): {self.attach: 4, self.detach: 1, self.revert: 1, self.merge: 2, self.remove: 1},
            (TEAM, FORK): {
                self.attach: 1,
                self.detach: 3,
                self.revert: 3,
                self.merge: 3,
                self.take_subset: 2,
            },
        }
        for _ in range(STEPS):
            [branch] = self.rng.choices([TRUNK, JOB, TEAM, FORK], [3, 1, 4, 2])
            steps = next(steps for branches, steps in weights.items() if branch in branches)
            [step] = self.rng.choices(list(steps), list(steps.values()))
            self.heads[branch] = head = step(self.heads[branch]) or self.heads[branch]
            if branch in (TEAM, FORK):
                self.try_both_ways(head, self.heads[self.rng.choice([TRUNK, TRUNK, JOB])])

    def try_both_ways(self, head, whole):
        """On forks, so that the trunk goes on along its own branch."""
        branches = dict(self.witness.branches)
        self.witness.branches.clear()
        self.witness.merge_both_ways(head, whole)
        self.witness.branches = branches

    def some(self, head):
        ids = [id for id in "abc" if Place(id) in head.state.cells]
        return [id for id in ids if self.rng.random() < 0.7] or ids[:1]

    def attach(self, head):
        ids, key = self.some(head), self.rng.choice("kkkj")
        value = self.rng.choice([1, 1, 2, 3, "text"] if key == "j" else [1, 1, 2, 3])
        return ids and self.witness.attach(head, "p", pa.table({"id": ids, key: [value] * len(ids)}), True)

    def detach(self, head):
        ids = self.rng.choice([None, None, None, self.some(head) or None])
        return self.witness.detach(head, "p", self.rng.choice([None, ["k"]]), ids)

    def remove(self, head):
        return (ids := self.some(head)[-1:]) and self.witness.remove(head, ids)

    def revert(self, head):
        points = sorted((point for point in head.causes() if point.parents), key=lambda point: -point.turn)
        return self.witness.revert(head, points[int(self.rng.random() ** 2 * len(points))])

    def merge(self, head):
        [source] = self.rng.choices(self.heads, [1, 1, 3, 3])
        prefer = self.rng.choice([None, None, None, "into", "source"])
        return source is not head and self.witness.merge(head, source, prefer)

    def take_subset(self, head):
        source = self.heads[self.rng.choice([TRUNK, TRUNK, TRUNK, JOB, TEAM])]
        subset = self.witness.subset(source, self.rng.choice([["a"], ["a"], ["a", "b"]]))
        return subset if self.rng.random() < 0.25 else self.witness.merge(head, subset)


def try_seed(seed):
    with tempfile.TemporaryDirectory(dir=MEMORY) as folder:
        try:
            Team(hedgerow.connect(folder), seed).run()
        except Broken as fault:
            return Broken(fault.args[0], f"seed {seed}: {fault.args[1]}", fault.args[2])
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs=2)
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    seeds = range(options.seeds[0], options.seeds[1] + 1)
    with Pool(options.processes, maxtasksperchild=10) as pool:
        faults = {seed: fault for seed, fault in zip(seeds, pool.imap(try_seed, seeds), strict=True) if fault}
    print(f"{len(seeds)} histories of {STEPS} steps; faults in {list(faults)}")
    report(list(faults.values()), set())
    return bool(faults)


if __name__ == "__main__":
    sys.exit(main())
