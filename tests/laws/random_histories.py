"""Random histories with several rows, keys, types, payloads and subsets.

python tests/laws/random_histories.py FIRST_SEED LAST_SEED [--processes N]
"""

import argparse
import random
import sys
import tempfile
import uuid
from multiprocessing import Pool

import pyarrow as pa
from every_history import MEMORY, report
from observing import Place
from witness import Broken, Witness, require

import hedgerow

STEPS = 40
TEXTS = [("x", pa.string()), ("x", pa.string()), ("y", pa.string()), ("z", pa.string()), (None, pa.string())]
NUMBERS = [(0, pa.int64()), (0.0, pa.float64()), (None, pa.int64()), (None, pa.float64()), (None, pa.null())]


class Wanderer:
    """Even seeds keep to one row, payload and key, where steps meet most. Odd ones use everything."""

    def __init__(self, store, is_wide, plain_writer=None):
        self.witness, self.is_wide = Witness(store, plain_writer, ["q/n"]), is_wide
        self.ids = [letter + uuid.uuid4().hex[:6] for letter in "abc"[: 3 if is_wide else 1]]
        first = pa.table({"id": self.ids[:2], "payload": [b"A"] * len(self.ids[:2])})
        self.points = [self.witness.import_rows(self.witness.root, first)]
        self.heads, self.writes = self.points * 3, []

    def run(self, seeds):
        weights = {
            self.import_rows: 4 if self.is_wide else 1,
            self.attach: 8,
            self.remove: 1.5,
            self.detach: 2,
            self.revert: 3,
            self.merge: 6,
            self.write_again: 2,
            self.start_earlier: 0.5,
            self.subset: 1 if self.is_wide else 0.2,
            self.merge_in_every_order: 1,
        }
        for seed in seeds:
            self.rng = random.Random(seed)
            [step], branch = self.rng.choices(list(weights), list(weights.values())), self.rng.randrange(3)
            if point := step(self.heads[branch]):
                self.heads[branch] = point
                self.points.append(point)
        self.merge_in_every_order(None)

    def some(self, ids):
        return [id for id in self.ids if self.rng.random() < 0.5 and id in ids] or ids[:1]

    def known(self, head):
        return [id for id in self.ids if Place(id) in head.acts]

    def column(self, ids, choices):
        value, type = self.rng.choice(choices)
        return pa.array([value] * len(ids), type)

    def write(self, head, how):
        self.writes.append(how)
        return how(head)

    def write_again(self, head):
        return self.writes and self.rng.choice(self.writes[-4:])(head)

    def import_rows(self, head):
        rng, ids = self.rng, self.some(self.ids)
        columns = {"payload": [b"A"] * len(ids)}
        if self.is_wide:
            columns = rng.choice([columns, columns, columns, {"payload": [b"B"] * len(ids)}, {}])
            columns |= rng.choice(
                [{}, {}, {"note": self.column(ids, TEXTS)}, {"n": self.column(ids, NUMBERS)}]
            )
        data, dice = pa.table({"id": ids} | columns), rng.random()
        return self.write(head, lambda head: self.witness.import_rows(head, data, dice < 0.6, dice < 0.4))

    def attach(self, head):
        rng, ids = self.rng, self.some([id for id in self.ids if Place(id) in head.state.cells])
        if not ids:
            return self.import_rows(head)
        producer, keys = rng.choice([("p", "k"), ("p", "kj"), ("q", "n")][: 3 if self.is_wide else 1])
        data = pa.table(
            {"id": ids} | {key: self.column(ids, NUMBERS if key == "n" else TEXTS) for key in keys}
        )
        replace = rng.random() < 0.65

        def attach(head):
            has_rows = all(Place(id) in head.state.cells for id in ids)
            return has_rows and self.witness.attach(head, producer, data, replace)

        return self.write(head, attach)

    def remove(self, head):
        ids = self.some(self.known(head))
        return ids and self.witness.remove(head, ids)

    def detach(self, head):
        producer, keys = self.rng.choice([("p", None), ("p", ["k"]), ("q", None)][: 3 if self.is_wide else 2])
        return self.witness.detach(
            head, producer, keys, self.rng.choice([None, self.some(self.known(head)) or None])
        )

    def revert(self, head):
        is_own = self.rng.random() < 0.9
        points = [point for point in self.points if point.parents and (point in head.history or not is_own)]
        return points and self.witness.revert(head, points[-1 - int(self.rng.random() ** 2 * len(points))])

    def merge(self, head):
        sources = self.heads if self.rng.random() < 0.8 else self.points
        prefer = self.rng.choice([None, None, "into", "source"])
        return self.witness.merge(
            head, self.rng.choice([p for p in sources if p is not head] or [head]), prefer
        )

    def start_earlier(self, _):
        return self.rng.choice([self.witness.root, *self.points])

    def subset(self, head):
        source = self.rng.choice(self.heads)
        subset = source.state.cells and self.witness.subset(source, self.some(self.ids))
        return subset and (subset if self.rng.random() < 0.5 else self.witness.merge(head, subset))

    def merge_in_every_order(self, _):
        results = self.witness.merge_in_every_order(self.heads)
        again = self.witness.merge_in_every_order([self.witness.retry(head) for head in self.heads])
        for order, point in results.items():
            is_same = point.outcome == again[order].outcome
            require(is_same, "law 4: a retry changes a ruling", point.outcome, point, again[order])


def seeds_of(number):
    return list(range(number * STEPS, (number + 1) * STEPS))


def fault_in(number, seeds):
    with tempfile.TemporaryDirectory(dir=MEMORY) as folder:
        try:
            Wanderer(hedgerow.connect(folder), number % 2).run(seeds)
        except Broken as fault:
            return fault
    return None


def try_seed(number):
    return number, fault_in(number, seeds_of(number))


def shrunk(case):
    """Leaves out every step that the fault does not need."""
    (number, fault), seeds = case, seeds_of(case[0])
    for size in 8, 3, 1, 1:
        for at in reversed(range(0, len(seeds), size)):
            fewer = seeds[:at] + seeds[at + size :]
            if (found := fault_in(number, fewer)) and found.args[0] == fault.args[0]:
                seeds, fault = fewer, found
    return Broken(fault.args[0], f"seed {number}: {fault.args[1]}", fault.args[2])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs=2)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--shrink", action="store_true")
    options = parser.parse_args()
    numbers = range(options.seeds[0], options.seeds[1] + 1)
    with Pool(options.processes, maxtasksperchild=10) as pool:
        cases = [case for case in pool.imap(try_seed, numbers) if case[1]]
        print(f"{len(numbers)} histories of {STEPS} steps; faults in {[number for number, _ in cases]}")
        if options.shrink:
            cases.sort(key=lambda case: -len(case[1].args[2]))
            report(pool.map(shrunk, {case[1].args[0]: case for case in cases}.values()), set())
        else:
            report([fault for _, fault in cases], set())
    return bool(cases)


if __name__ == "__main__":
    sys.exit(main())
