"""Random histories of corrections, chained producers, merges, reverts and subsets, against the model of staleness.

`HEDGEROW_MODEL_SEEDS=200 pytest -n auto tests/model` searches for longer.
"""

import os
import random
from contextlib import suppress

import plain_staleness as model
import pyarrow as pa
import pytest

import hedgerow
from hedgerow import Conflict, HedgerowError, InvalidInput, NotFound
from hedgerow.client.reading import questions
from hedgerow.engine.reading import stale

SEEDS = int(os.environ.get("HEDGEROW_MODEL_SEEDS", 8))
STEPS = 70
IDS = list("abcdef")
TEXTS = ["x", "y", "z", None]


def rows_of(snapshot):
    rows = snapshot.scan().read_all().to_pylist()
    lacking = {key: set(ids(snapshot.missing(*key.split("/")))) for key in snapshot.keys()}  # noqa: SIM118
    return [row | {"has": {key for key in lacking if row["id"] not in lacking[key]}} for row in rows]


def ids(reader):
    return sorted(reader.read_all()["id"].to_pylist())


def is_late(row):
    """The result of a producer that often gives the same for other inputs."""
    return (row.get("asr/k") or "") > "x"


class History:
    def __init__(self, store, seed):
        self.store, self.random = store, random.Random(seed)
        self.branches, self.commits, self.answers = ["main"], [], {}
        self.late_from = set()
        """Each id and input for which `is_late` was computed."""
        main = store.create_branch("main")
        store.create_branch("twin", source="main")
        for branch in main, store.branch("twin"):  # The same rows and values, at other addresses.
            branch.import_rows({"id": IDS, "text": ["x"] * len(IDS), "payload": [b"1"] * len(IDS)})
            branch.attach("asr", {"id": IDS[1:], "k": ["x"] * len(IDS[1:])})
        self.branches.append("twin")

    def step(self, number):
        draw, store = self.random, self.store
        name, some = draw.choice(["main", *self.branches]), draw.sample(IDS, draw.randint(1, 3))
        branch, texts = store.branch(name), pa.array(draw.choices(TEXTS, k=len(some)), pa.string())
        match draw.choice("eeeeeeeettaaaoomphdxrrrmmmmbbsf"):
            case "e":
                return self.enrich(name, draw.choice([*model.INPUTS, "norm", "late"]))
            case "t":
                return branch.import_rows(
                    {"id": some, "text": texts}, **{draw.choice(["replace", "restore"]): True}
                )
            case "o":
                return branch.import_rows({"id": some, draw.choice(["note", "other"]): texts}, replace=True)
            case "p":
                return branch.import_rows(
                    {"id": some[:1], "payload": [draw.choice([b"1", b"2"])]}, replace=True
                )
            case "a":
                return branch.attach("asr", {"id": some, "k": texts}, replace=True)
            case "h":
                direct = {"id": some[:1], "k": [f"{model.DIRECT} {draw.randrange(2)}"]}
                return branch.attach(draw.choice(list(model.INPUTS)), direct, replace=True)
            case "d":
                return branch.detach(draw.choice(["asr", *model.INPUTS]), ids=some[:2])
            case "x":
                return branch.remove(some[:1])
            case "r" if self.commits:
                return store.revert(draw.choice(self.commits[-6:]), on=name)
            case "m":
                return self.merge(draw.choice(self.branches), name)
            case "b":
                self.branches.append(store.create_branch(f"b{number}", source=name).name)
            case "s":
                subset = store.pin(name, f"s{number}", where=f"id != '{some[0]}'")
                self.check(subset)
                self.branches.append(store.create_branch(f"b{number}", source=subset.id).name)
            case "f" if name != "main":
                self.branches.remove(name)
                store.delete_branch(name, force=True)
                store.gc()
        return None

    def merge(self, source, into):
        has_all = self.store.snapshot(into).id in {commit.id for commit in self.store.log(source)}
        is_whole = not any(commit.is_subset for commit in self.store.log(source))
        before = self.late_values(into)
        commit = self.store.merge(source, into, prefer=self.random.choice([None, "into", "source"]))
        for cell, is_stale in self.late_values(into).items():
            assert before.get(cell, True) or not is_stale, "neither the value nor its input changed"
        if has_all and is_whole and not any(each.reverted for each in self.store.log(source, merged=True)):
            assert self.check(self.store.snapshot(into)) == self.check(self.store.snapshot(source))
        return commit

    def late_values(self, name):
        """Whether each is stale, by its row's payload, its input and itself."""
        snapshot = self.store.snapshot(name)
        rows, found = rows_of(snapshot), ids(snapshot.stale("late", "k"))
        return {
            (row["id"], row["payload"], row["asr/k"], row["late/k"]): row["id"] in found
            for row in rows
            if row["has"] >= {"asr/k", "late/k"}
        }

    def enrich(self, name, producer):
        before, salt, seen = self.store.snapshot(name), self.random.randrange(2), []
        rows, columns = rows_of(before), model.INPUTS.get(producer, ["asr/k"])
        if producer == "late":
            wanted = {*ids(before.missing("late", "k")), *ids(before.stale("late", "k"))}
            due = sorted(row["id"] for row in rows if row["id"] in wanted and "asr/k" in row["has"])
        else:
            due = model.due(rows, producer)

        def fn(table):
            given = [row | {"has": columns} for row in table.to_pylist()]
            seen.extend(row["id"] for row in given)
            if producer == "late":
                self.late_from |= {(row["id"], row["asr/k"]) for row in given}
                return {"id": table["id"], "k": list(map(is_late, given))}
            return {"id": table["id"], "k": [model.computed(row, producer, salt) for row in given]}

        if set(columns) - set(before.schema.names):
            return None
        try:
            report = self.store.enrich(
                name, producer, ["k"], fn, columns, batch_size=self.random.choice([2, 9])
            )
        except HedgerowError as error:  # Other steps may be refused.
            raise AssertionError("a run failed") from error
        assert sorted(seen) == due
        assert report.computed == report.committed == len(due)
        after = self.store.snapshot(name)
        assert not set(due) & {*ids(after.stale(producer, "k")), *ids(after.missing(producer, "k"))}
        return next(self.store.log(name)) if due else None

    def check(self, snapshot):
        rows = rows_of(snapshot)
        found = {producer: ids(snapshot.stale(producer, "k")) for producer in (*model.INPUTS, "late")}
        assert found == {"late": found["late"], **{each: model.stale(rows, each) for each in model.INPUTS}}
        for row in (row for row in rows if "late/k" in row["has"]):
            inputs = {text for id, text in self.late_from if id == row["id"]}
            if "asr/k" not in row["has"] or row["asr/k"] not in inputs or row["late/k"] != is_late(row):
                assert row["id"] in found["late"]
            elif inputs == {row["asr/k"]}:
                assert row["id"] not in found["late"]
        assert snapshot.stale_counts() == {f"{each}/k": len(own) for each, own in found.items() if own}
        assert self.answers.setdefault(snapshot.id, found) == found
        return found

    def run(self):
        for number in range(STEPS):
            commit = None
            with suppress(Conflict, NotFound, InvalidInput):
                commit = self.step(number)
            if commit:
                self.commits.append(commit.id)
                self.check(self.store.snapshot(commit.id))

    def check_all(self, store):
        for name in self.branches:
            for commit in store.log(name):
                self.check(store.snapshot(commit.id))
            snapshot = store.snapshot(name)
            found = self.check(snapshot)
            for id in ids(snapshot.scan(["id"])):
                marked = [origin.producer for origin in store.history(name, id) if origin.is_stale]
                assert sorted(marked) == sorted(producer for producer in found if id in found[producer])


@pytest.mark.parametrize("seed", range(SEEDS))
def test_stale_values_are_those_whose_inputs_differ(tmp_path, monkeypatch, seed):
    """Odd seeds note a check after every search. The end is checked again in a backup, with nothing in memory."""
    monkeypatch.setattr(stale, "WORTH_NOTING", 0 if seed % 2 else 1 << 30)
    monkeypatch.setattr(questions, "reads_may_note", lambda _: True)
    monkeypatch.setattr(stale, "PAGE_ROWS", 2)
    history = History(store := hedgerow.connect(tmp_path / "store"), seed)
    history.run()
    store.gc()
    store.backup(tmp_path / "backup")
    history.check_all(hedgerow.connect(tmp_path / "backup"))
