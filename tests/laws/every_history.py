"""Every history of one row and one key on three branches, each followed by every order of merging.

    python tests/laws/every_history.py DEPTH [--start empty|row|value] [--processes N]

Histories count as one if they differ only in the names of branches or values, or in the order of steps on different
branches, unless that is the order of a removal and a write of the same thing.
"""

import argparse
import sys
import tempfile
import time
import uuid
from functools import partial
from itertools import chain, combinations, permutations, product
from multiprocessing import Pool
from pathlib import Path

import pyarrow as pa
from observing import Place
from witness import Broken, Witness, require

import hedgerow

STARTS = {
    "empty": [],
    "row": [("import", None)],
    "value": [("import", None), ("attach", "x")],
}
"""What the three branches share."""
MEMORY = "/dev/shm" if Path("/dev/shm").is_dir() else None


class World:
    """A step is (branch, verb, argument). A commit is labelled (branch, n), and a shared one (None, n)."""

    def __init__(self, store, start, path, with_retries=False):
        self.witness, self.id, self.path = Witness(store), uuid.uuid4().hex[:12], path
        self.heads, self.points = {None: self.witness.root}, {}
        for step in STARTS[start]:
            self.take((None, *step), with_retries)
        self.heads = dict.fromkeys(range(3), self.heads[None])
        for step in path:
            self.take(step, with_retries)
        if with_retries:
            retried = {head: self.witness.retry(head) for head in dict.fromkeys(self.heads.values())}
            self.heads = {branch: retried[head] for branch, head in self.heads.items()}

    def label(self, branch):
        return branch, sum(owner == branch for owner, _ in self.points)

    def take(self, step, with_retries):
        point = self.attempt(*step)
        require(point, "law 4: after a retry, a step is refused", step, point)
        self.points[self.label(step[0])] = point
        self.heads[step[0]] = self.witness.retry(point) if with_retries else point

    def attempt(self, branch, verb, argument):
        witness, head, ids = self.witness, self.heads[branch], [self.id]
        match verb:
            case "import" | "restore":
                return witness.import_rows(
                    head, pa.table({"id": ids, "payload": [b"A"]}), restore=verb == "restore"
                )
            case "correct":
                return witness.import_rows(head, pa.table({"id": ids, "note": ["fixed"]}), replace=True)
            case "attach" | "replace":
                return witness.attach(head, "p", pa.table({"id": ids, "k": [argument]}), verb == "replace")
            case "detach":
                return witness.detach(head, "p")
            case "remove":
                return witness.remove(head, ids)
            case "revert":
                return witness.revert(head, self.points[argument])
        return witness.merge(head, self.heads[argument[0]], None if verb == "merge" else verb)

    def successors(self):
        """Tries every step. Gives the fingerprint and path of each that leads somewhere new."""
        for branch, head in self.heads.items():
            if Place(self.id) in head.state.cells:
                steps = [*product(("attach", "replace"), "xy"), ("remove", None)]
            else:
                steps = [("import", None), ("restore", None)]
            steps += [("correct", None), ("detach", None), *(("revert", label) for label in self.points)]
            for verb, argument in steps:
                if (point := self.attempt(branch, verb, argument)) and point.outcome != head.outcome:
                    yield self.after((branch, verb, argument), point)
            for other in set(self.heads) - {branch}:
                for verb in "merge", "into", "source":
                    step = branch, verb, self.label(other)
                    point = self.attempt(*step)
                    if point and (self.heads[other] not in head.history or point.outcome != head.outcome):
                        yield self.after(step, point)
                    if point and verb == "merge":
                        break

    def after(self, step, point):
        path, points = (*self.path, step), self.points | {self.label(step[0]): point}
        own = {
            label: [(place, act) for place, acts in p.acts.items() for act in acts if act.turn == p.turn]
            for label, p in points.items()
            if label[0] is not None
        }
        late = [
            (first, second)
            for first, second in combinations(own, 2)
            for (here, cut), (there, write) in product(own[first], own[second])
            if here == there and cut.removes and cut.old == write.new
        ]
        is_symmetric = (None, 1) not in points
        return min(
            fingerprint(path, late, dict(enumerate(branches)) | dict(zip("xy", values, strict=True)))
            for branches in permutations(range(3))
            for values in ("xy", "yx")[: 1 + is_symmetric]
        ), path


def fingerprint(path, late, names):
    def renamed(it):
        return (names.get(it[0]), it[1]) if isinstance(it, tuple) else names.get(it)

    steps = sorted(
        ((names[branch], verb, renamed(it)) for branch, verb, it in path), key=lambda step: step[0]
    )
    return repr((steps, sorted({(renamed(first), renamed(second)) for first, second in late})))


def check(store, start, path):
    """Every order of merging, with `prefer` where that is refused, and again with a retry after every step."""
    world, retried = World(store, start, path), World(store, start, path, with_retries=True)
    results, again = (w.witness.merge_in_every_order(list(w.heads.values())) for w in (world, retried))
    for order, point in results.items():
        ends = [
            {place[1:]: v for place, v in p.outcome.items()} if p else None for p in (point, again[order])
        ]
        require(ends[0] == ends[1], "law 4: a retry changes a ruling", f"without it: {ends[0]}", again[order])
        for prefer in () if point else ("into", "source"):
            if settled := world.witness.merge(*point.parents, prefer):
                for side in point.parents:
                    repeated = world.witness.merge(settled, side)
                    is_same = not repeated or repeated.outcome == settled.outcome
                    require(is_same, "prefer settles for good", repeated.outcome, repeated)


def visit(start, goes_on, paths):
    """Gives the successors of these paths, and the laws that they break."""
    following, broken = [], []
    with tempfile.TemporaryDirectory(dir=MEMORY) as folder:
        store = hedgerow.connect(folder)
        for path in paths:
            try:
                if goes_on:
                    following.extend(World(store, start, path).successors())
                check(store, start, path)
            except Broken as fault:
                broken.append(fault)
    return following, broken


def search(start, depth, run=map):
    """Yields, for each length of history, the number of distinct ones and the faults in them."""
    level = [()]
    for length in range(depth + 1):
        parts = [level[at : at + 8] for at in range(0, len(level), 8)]
        following, broken = zip(*run(partial(visit, start, length < depth), parts), strict=True)
        yield len(level), list(chain(*broken))
        level = list(dict(chain(*following)).values())


def report(faults, told):
    """Prints the shortest case of each kind, once."""
    for fault in sorted(faults, key=lambda fault: len(fault.args[2])):
        if fault.args[0] not in told:
            told.add(fault.args[0])
            print(f"\n{sum(each.args[0] == fault.args[0] for each in faults)} times, {fault}\n", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("depth", type=int)
    parser.add_argument("--start", choices=STARTS, default="row")
    parser.add_argument("--processes", type=int, default=1)
    options, began, told = parser.parse_args(), time.monotonic(), set()
    with Pool(options.processes, maxtasksperchild=10) as pool:
        for length, (states, faults) in enumerate(search(options.start, options.depth, pool.imap)):
            report(faults, told)
            seconds = time.monotonic() - began
            print(f"{length} steps: {states:,} states, {len(faults):,} faults, {seconds:.0f} s", flush=True)
    return bool(told)


if __name__ == "__main__":
    sys.exit(main())
