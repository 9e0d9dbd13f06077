"""Threads write and merge at random on a few branches. Then the model recomputes each commit from its parents.

Threads seldom meet at the worst moment, so a second test overtakes plans on purpose, in an order that a seed decides.
Whatever order the races took, each commit must be what its operation gives on the head that it landed on.
"""

import asyncio
import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import product, takewhile
from typing import NamedTuple

import pyarrow as pa
import pytest
from plain_model import Content, answer_of, without_nulls
from turns import Turn, in_any_order

import hedgerow
from hedgerow.engine.landing.queue import Queues
from hedgerow.engine.landing.reservation import Reservations

SEEDS = int(os.environ.get("HEDGEROW_MODEL_SEEDS", "1"))
ABSENT = ("a row is absent", None, None)
THREADS, STEPS = 6, 40
STEPS_PER_NEW_ID = 2
"""The ids in use slide forward, so that there are always new ones to race for."""


class Step(NamedTuple):
    branch: str
    answer: object
    turn: Turn
    expect: object
    """Gives the content and the conflicts from its turn and the contents of the parents."""
    heads: tuple = ()
    """For a refusal, the commits that each branch concerned was at meanwhile."""


class Worker:
    def __init__(self, store, trunks, name, rng, spread, undoes, contents):
        self.store, self.trunks, self.name, self.rng, self.spread = store, trunks, name, rng, spread
        self.undoes, self.contents = undoes, contents
        self.steps = []

    def run(self):
        rng, own = self.rng, None
        for step in range(STEPS):
            if step % 8 == 0:
                own = f"{self.name}/{step}"
                self.store.create_branch(own, source=rng.choice(self.trunks))
            branch = rng.choice([*self.trunks, own, own])
            ids = [f"s{step // STEPS_PER_NEW_ID + i}" for i in rng.sample(range(6), rng.choice([1, 1, 2, 5]))]
            ids = [
                f"{id}.{i}" for id in ids for i in rng.sample(range(self.spread), rng.randint(1, self.spread))
            ]
            kind = rng.random()
            if self.undoes and rng.random() < 0.35:
                self.undo(branch, ids)
            elif kind < 0.4:
                self.merge(rng.choice([name for name in (*self.trunks, own) if name != branch]), branch)
            else:
                self.import_rows(branch, ids)
                if kind < 0.9:
                    self.attach(branch, ids)
        return self.steps

    def import_rows(self, branch, ids):
        data, rows = pa.table({"id": ids, "x": ids}), {id: {"x": id} for id in ids}
        self.record(
            [branch],
            lambda: self.store.branch(branch).import_rows(data),
            lambda turn, head: head.imported(rows, False, turn),
        )

    def undo(self, name, ids):
        branch, rng, kind = self.store.branch(name), self.rng, self.rng.randrange(4)
        self.import_rows(name, ids)
        if kind == 0:
            self.record(
                [name],
                lambda: branch.remove(ids),
                lambda turn, head: head.without(lambda p: p.id in ids and not p.key, turn),
            )
        elif kind == 1:
            among = rng.choice([None, ids])
            self.record(
                [name],
                lambda: branch.detach("p", ids=among),
                lambda turn, head: head.without(lambda p: p.key and p.id in (among or [p.id]), turn),
            )
        elif kind == 2:
            row = {"x": rng.choice("ab"), "payload": rng.choice([None, b"other"])}
            data = pa.Table.from_pylist([{"id": id, **row} for id in ids])
            restore = rng.random() < 0.7
            self.record(
                [name],
                lambda: branch.import_rows(data, replace=True, restore=restore),
                lambda turn, head: head.imported(dict.fromkeys(ids, row), True, turn, restore),
            )
        elif commits := [commit for commit in self.store.log(name, limit=8) if commit.parents]:
            commit = rng.choice(commits)
            self.record(
                [name],
                lambda: self.store.revert(commit.id, name),
                lambda turn, head: head.reverted(
                    self.contents[commit.parents[0]], self.contents[commit.id], turn
                ),
            )

    def attach(self, branch, ids):
        rng = self.rng
        keys, replace = rng.choice(["k", "j", "kj"]), rng.random() < 0.5
        values = {(id, "p", key): rng.choice(["x", "x", "x", "y", "z", None]) for id in ids for key in keys}
        data = pa.table({"id": ids} | {key: [values[id, "p", key] for id in ids] for key in keys})
        self.record(
            [branch],
            lambda: self.store.branch(branch).attach("p", data, replace),
            # A head that lacks one of the rows explains neither a commit nor a conflict.
            lambda turn, head: (
                head.attached(values, replace, turn) if head.rows.keys() >= set(ids) else (head, {ABSENT})
            ),
        )

    def merge(self, source, into):
        prefer = self.rng.choice([None, "into", "source"])
        self.record(
            [into, source],
            lambda: self.store.merge(source, into, prefer),
            lambda turn, head, other: head.merged(other, prefer, turn),
        )

    def record(self, branches, call, expect):
        starts = {name: self.store.snapshot(name).id for name in branches}
        start = time.monotonic()
        try:
            answer = answer_of(call)
        except hedgerow.NotFound:  # A row was removed meanwhile, or nothing was attached yet.
            assert self.undoes
            return
        if answer == (1, {(None, None, None)}):  # That very merge stands reverted.
            assert self.undoes and len(branches) == 2
            return
        turn = Turn(start, time.monotonic(), getattr(answer, "time", None))
        heads = (
            () if isinstance(answer, hedgerow.Commit) else tuple(self.since(*item) for item in starts.items())
        )
        self.steps.append(Step(branches[0], answer, turn, expect, heads))

    def since(self, name, start):
        return [start, *takewhile(start.__ne__, (commit.id for commit in self.store.log(name)))]


class Overtaker(Worker):
    """Teams bring the same rows, with keys. Between a plan and its landing, it may change the plan's branch."""

    def run(self):
        rng, self.patience = self.rng, 0
        for number in range(3):
            self.ids = [f"s{number}.{i}" for i in range(5)]
            self.commits, teams = [], [f"{self.name}/{number}.{i}" for i in range(3)]
            for team in teams:
                self.store.create_branch(team, source=rng.choice(self.trunks))
            for _ in range(7):
                self.change(rng.choice(teams), 0.15)
            for branch in *self.trunks, rng.choice(teams):
                self.patience = 2
                if rng.random() < 0.75:
                    self.merge(rng.choice([team for team in teams if team != branch]), branch)
                else:
                    self.change(branch, 0)
                self.patience = 0
        return self.steps

    def change(self, branch, merges):
        rng, first = self.rng, len(self.steps)
        ids = rng.sample(self.ids, rng.randint(1, 4))
        if self.commits and rng.random() < merges:
            self.merge(rng.choice(self.commits), branch)
        elif self.undoes and rng.random() < 0.3:
            self.undo(branch, ids)
        else:
            self.import_rows(branch, ids)
            if rng.random() < 0.7:
                self.attach(branch, rng.sample(ids, rng.randint(1, len(ids))))
        self.commits += [step.answer.id for step in self.steps[first:] if not step.heads]

    def overtake(self, branch):
        patience, self.patience = self.patience, 0
        for _ in range(self.rng.randint(1, 3) if patience else 0):
            self.change(branch, 0.7)
        self.patience = max(0, patience - 1)


@pytest.mark.parametrize("undoes", [False, True])
@pytest.mark.parametrize("spread", [1, 30])
@pytest.mark.parametrize("number", range(SEEDS))
def test_every_commit_follows_from_its_parents(store, n, monkeypatch, number, spread, undoes):
    # An embedded write of more than a few rows then makes several segments, and compares in parts.
    monkeypatch.setattr("hedgerow.format.segment.MAX_ROWS", 70)
    monkeypatch.setattr("hedgerow.engine.data.layouts._PART_BYTES", 2000)
    trunks = [n[f"trunk{i}"] for i in range(2 + number % 2)]
    for trunk in trunks:
        store.create_branch(trunk)
    contents = {store.snapshot(trunk).id: Content(line=trunk) for trunk in trunks}
    workers = [
        Worker(store, trunks, n[f"w{i}"], random.Random(number * THREADS + i), spread, undoes, contents)
        for i in range(THREADS)
    ]
    with ThreadPoolExecutor(THREADS) as pool:
        steps = [step for done in pool.map(Worker.run, workers) for step in done]
    verify(store, n, steps, contents)


@pytest.mark.parametrize("undoes", [False, True])
@pytest.mark.parametrize("number", range(10 * SEEDS))
def test_an_overtaken_plan_is_right_where_it_lands(tmp_path, n, monkeypatch, number, undoes):
    async def land_late(queues, proposal, land=Queues.land):
        await asyncio.to_thread(worker.overtake, proposal.name)
        return await land(queues, proposal)

    monkeypatch.setattr(Queues, "land", land_late)
    monkeypatch.setattr(Reservations, "request", lambda *_: None)  # It would hold back the second overtaking.
    store, trunks = hedgerow.connect(tmp_path), [n["left"], n["right"]]
    contents = {store.snapshot(store.create_branch(trunk).name).id: Content(line=trunk) for trunk in trunks}
    worker = Overtaker(store, trunks, n["team"], random.Random(number), 1, undoes, contents)
    verify(store, n, worker.run(), contents)


def verify(store, n, steps, contents):
    logs = {name: [commit.id for commit in store.log(name)] for name in store.branches() if n.among([name])}
    landed = [step for step in steps if isinstance(step.answer, hedgerow.Commit)]
    for step in sorted(landed, key=lambda step: step.answer.time):
        commit = step.answer
        assert commit.id in logs[step.branch]
        parents = [contents[parent] for parent in commit.parents]
        content = parents[0].explaining(commit, in_any_order(step.expect, step.turn, *parents))
        snapshot = store.snapshot(commit.id)
        assert without_nulls(snapshot.scan().read_all().sort_by("id")) == content.samples()
        assert snapshot.keys() == Counter(
            f"{producer}/{key}" for _, producer, key in content.values if producer
        )
        contents[commit.id], content.line = content, step.branch

    for step in steps:
        if not isinstance(step.answer, hedgerow.Commit):
            total, places = step.answer
            assert total == len(places)
            assert any(
                clashes == places
                for ids in product(*step.heads)
                for _, clashes in in_any_order(step.expect, step.turn, *map(contents.get, ids))
            )
