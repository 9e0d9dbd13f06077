"""After each step of a random history, a filter keeps just the rows that it keeps of a plain scan.

The same filters are asked throughout, so most answers come from statistics and from other commits' answers.
`HEDGEROW_MODEL_SEEDS=200 pytest -n auto tests/model` searches for longer.
"""

import os
import random
from collections import Counter
from contextlib import suppress
from math import nan

import in_bulk
import numpy as np
import pyarrow as pa
import pytest

import hedgerow
from hedgerow.engine.reading import passing, skipping
from hedgerow.filters import filter, parse, statistics

BRANCHES, STEPS = ["main", "side"], 40
FILTERS = [
    "n == 3",
    "n >= 9 or s == 'b'",
    "x <= 0 and n < 14",
    "x > 0.9",
    "s in ['a', 'c']",
    "s is None",
    "field('p/k') > 4",
    "n > 2 and field('p/k') is None",
    "field('q/k') == 1 or field('p/k') == 2",
]


class History:
    def __init__(self, store, seed):
        self.store, self.rng, self.made, self.commits = store, random.Random(seed), 0, []
        main = store.create_branch("main")
        for _ in range(12):
            main.import_rows(self.rows(self.new_ids(), False))
        for producer in "pq":
            for ids in np.array_split(self.ids(main), 6):
                main.attach(producer, self.keys(ids.tolist(), False))
        store.create_branch("side", "main")

    def new_ids(self):
        first, self.made = self.made, self.made + self.rng.choice([1, 4, 8, 8, 23])
        return [f"s{at}" for at in range(first, self.made)]

    def ids(self, branch):
        return self.store.snapshot(branch.name).scan(["id"]).read_all()["id"].to_pylist()

    def some(self, branch):
        ids, count = self.ids(branch), self.rng.choice([1, 2, 9])
        start = self.rng.randrange(len(ids))
        return self.rng.choice([ids[start : start + count], ids[-count:], self.rng.sample(ids, count)])

    def column(self, pool, count, type):
        return pa.array(self.rng.choices(self.rng.sample(pool, 2), k=count), type)

    def rows(self, ids, are_wide):
        columns = {
            "n": self.column([*range(16), None], len(ids), pa.int64() if are_wide else pa.int8()),
            "x": self.column(
                [nan, -0.0, 0.0, 0.9, 2, None], len(ids), pa.float64() if are_wide else pa.float32()
            ),
            "s": self.column(["a", "b", "c", "d" * 300, None], len(ids), pa.string()),
        }
        return {"id": ids} | {name: it for name, it in columns.items() if self.rng.random() < 0.9}

    def keys(self, ids, are_wide):
        return {
            "id": ids,
            "k": self.column([*range(8), None], len(ids), pa.int64() if are_wide else pa.int8()),
        }

    def step(self):
        """Returns the ref to look at."""
        rng, store = self.rng, self.store
        name, other = rng.sample(BRANCHES, 2) if rng.random() < 0.4 else BRANCHES
        branch, are_wide, producer = store.branch(name), rng.random() < 0.05, rng.choice("pq")
        if rng.random() < 0.1:
            store.pin(name, pin := f"pin{rng.random()}", where=(where := rng.choice(FILTERS)))
            assert self.ids(store.create_branch(f"{pin}/all", pin)) == kept(store.snapshot(name), where)
            return pin
        work = [
            lambda: branch.import_rows(self.rows(self.new_ids(), are_wide)),
            lambda: branch.import_rows(self.rows(self.new_ids(), are_wide)),
            lambda: branch.import_rows(self.rows(self.some(branch), are_wide), replace=True),
            lambda: branch.attach(producer, self.keys(self.some(branch), are_wide), replace=True),
            lambda: branch.attach(producer, self.keys(self.some(branch), are_wide), replace=True),
            lambda: branch.detach(producer, ids=self.some(branch)),
            lambda: branch.remove(self.some(branch)),
            lambda: store.merge(other, name, rng.choice(["into", "source"])),
            lambda: store.revert(rng.choice(self.commits[-4:] or [store.snapshot(name)]).id, name),
        ]
        with suppress(hedgerow.Conflict, hedgerow.InvalidInput, hedgerow.NotFound):
            self.commits.append(rng.choice(work)())
        return name


def kept(snapshot, where, table=None):
    table = snapshot.scan().read_all() if table is None else table
    return table["id"].filter(parse(where).mask(table)).to_pylist()


@pytest.mark.parametrize("seed", range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "3"))))
def test_filters_keep_what_they_keep_of_a_scan(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(filter, "SPAN_ROWS", [16, 37, 1000][seed % 3])
    monkeypatch.setattr(skipping, "SPAN_ROWS", 32)
    for module, name, value in in_bulk.IN_BULK if seed % 2 else ():
        monkeypatch.setattr(module, name, value)
    monkeypatch.setattr(passing, "_LEAST_GAP", 2)
    monkeypatch.setattr(passing, "_NEAR", 3)
    monkeypatch.setattr(skipping, "LEAST_ROWS", 2)
    monkeypatch.setattr(statistics, "_ROWS_A_FINGERPRINT", 2)
    spared, fill, rule_out = Counter(), passing.Earlier.fill, skipping.Skipper.rule_out

    def counting(name, work):
        async def counted(*args):
            spared[name] += np.count_nonzero(args[-1])
            await work(*args)
            spared[name] -= np.count_nonzero(args[-1])

        return counted

    monkeypatch.setattr(passing.Earlier, "fill", counting("taken over", fill))
    monkeypatch.setattr(skipping.Skipper, "rule_out", counting("ruled out", rule_out))
    history = History(store := hedgerow.connect(tmp_path), seed)
    for step in range(STEPS):
        table = (snapshot := store.snapshot(history.step())).scan().read_all()
        for where in history.rng.sample(FILTERS, 5):
            if set(parse(where).columns) <= set(table.column_names):
                wanted, fresh = kept(snapshot, where, table), store.snapshot(snapshot.id)
                assert step % 3 == 0 or fresh.count(where=where) == len(wanted), (step, where)
                assert fresh.scan(["id"], where=where).read_all()["id"].to_pylist() == wanted, (step, where)
    assert min(spared.values()) > 100, spared
