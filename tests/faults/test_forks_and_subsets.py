"""The audit's model against a folder, in seeded histories whose branches start at old commits and at subsets."""

import os
import random

import pytest

from audit.check import Checker
from audit.client import Client, events
from audit.load import FIRST, any_write

STEPS = 30


class Knot:
    def __init__(self, folder):
        self.client = Client(str(folder / "store"), {"admin": None}, folder)
        self.branches, self.commits, self.writes, self.sent = [], [], [], 0

    def do(self, **request):
        self.sent += 1
        answer = self.client.send(str(self.sent), request)
        if "id" in answer:
            self.commits.append((request["ref"], answer["id"]))
            self.client.read(self.client.store(), answer["id"], "knot", "scan")
        return answer

    def fork(self, source, version=None):
        """With a version, of the subset whose rows have it."""
        ref = f"run/knot/{len(self.branches)}"
        if version is not None:
            if "error" in self.do(do="pin", ref=f"{ref}-pin", source=source, version=version):
                return None
            source = f"{ref}-pin"
        self.do(do="create", ref=ref, source=source)
        self.client.head(self.client.store(), ref)
        self.branches.append(ref)
        return ref

    def add(self, ref, block, version):
        return self.do(do="import", ref=ref, blocks=[block], row=FIRST | {"v": version}, replace=False)["id"]

    def merge(self, source, ref, prefer=None):
        return self.do(do="merge", ref=ref, source=source, prefer=prefer)

    def step(self, is_protected):
        trunk, dice = self.branches[0], random.random()
        ref, source = random.sample([trunk, *self.branches[1:][-3:]], 2)
        if dice < 0.12:
            self.fork(random.choice(self.commits)[1], random.choice([None, None, 0, 0, 1]))
        elif dice < 0.28:
            made_on, commit = random.choice(self.commits[-6:])
            self.do(do="revert", ref=made_on if dice < 0.25 else ref, commit=commit)
        elif dice < 0.6 or (is_protected and ref == trunk):
            if "error" in self.merge(source, ref):
                self.merge(source, ref, random.choice(["into", "source"]))
        else:
            self.writes.append(random.choice(self.writes) if self.writes and dice < 0.7 else any_write(2))
            self.do(ref=ref, **self.writes[-1])


@pytest.fixture
def knot(tmp_path):
    """Its trunk has one sample."""
    state, knot = random.getstate(), Knot(tmp_path)
    knot.add(trunk := knot.fork(None), 0, 0)
    knot.do(do="attach", ref=trunk, blocks=[0], keys=["a"], value=0, replace=False)
    yield knot
    random.setstate(state)
    knot.client.recorder.close()


@pytest.mark.parametrize("seed", range(int(os.environ.get("HEDGEROW_KNOTS", 12))))
def test_random_histories(knot, tmp_path, seed):
    random.seed(seed)
    trunk = knot.branches[0]
    knot.fork(trunk)
    knot.add(knot.fork(trunk), 1, 1)
    if is_protected := seed % 4 == 0:
        knot.do(do="protect", ref=trunk)
    for _ in range(STEPS):
        knot.step(is_protected)
    assert Checker(events(tmp_path)).run() == []


@pytest.mark.parametrize("seed", range(42, 42 + int(os.environ.get("HEDGEROW_KNOTS", 12)) // 3))
def test_random_histories_of_reverted_withdrawals(knot, tmp_path, seed):
    random.seed(seed)
    knot.merge(knot.fork(knot.branches[0]), knot.fork(None))
    for _ in range(STEPS):
        ref, source = random.sample(knot.branches, 2)
        made = [commit for made_on, commit in knot.commits if made_on == ref]
        match random.randrange(6):
            case 0:
                knot.do(do="import", ref=ref, blocks=[0], row=FIRST, replace=True, restore=True)
            case 1 | 2:
                knot.do(do="remove", ref=source, blocks=[0])
                if random.random() < 0.3:
                    knot.add(source := knot.fork(source), knot.sent, 0)
                if merge := knot.merge(source, ref).get("id"):
                    knot.do(do="revert", ref=ref, commit=merge)
            case 3 if made:
                knot.do(do="revert", ref=ref, commit=random.choice(made[-2:]))
            case _ if "error" in knot.merge(source, ref):
                knot.merge(source, ref, random.choice(["into", "source"]))
    assert Checker(events(tmp_path)).run() == []


def test_a_subset_without_the_reverted_work_is_let_in(knot, tmp_path):
    trunk = knot.branches[0]
    work = knot.add(job := knot.fork(trunk), 1, 1)
    knot.do(do="revert", ref=trunk, commit=knot.merge(job, trunk)["id"])
    assert "id" in knot.merge(knot.fork(work, 0), trunk)
    assert Checker(events(tmp_path)).run() == []


def test_a_subset_has_not_had_what_it_left_out(knot, tmp_path):
    """So the merge that brings the rest is work, and once it is reverted, the forks that have that work are refused."""
    trunk = knot.branches[0]
    subset = knot.fork(knot.add(job := knot.fork(trunk), 1, 1), 1)
    knot.do(do="revert", ref=subset, commit=knot.merge(trunk, subset)["id"])
    assert knot.merge(job, subset)["error"] == "Conflict"
    assert Checker(events(tmp_path)).run() == []


def test_a_rerun_that_loses_on_a_protected_branch_counts_though_its_branch_has_had_both_copies(
    knot, tmp_path
):
    trunk = knot.branches[0]
    knot.add(job := knot.fork(trunk), 1, 0)
    knot.add(trunk, 1, 0)
    knot.merge(trunk, job)
    knot.do(do="import", ref=trunk, blocks=[1], row=FIRST | {"v": 1}, replace=True)
    knot.do(do="protect", ref=trunk)
    assert knot.merge(job, trunk)["suppressed"] == 1
    assert Checker(events(tmp_path)).run() == []


@pytest.mark.parametrize("is_left_out", [False, True])
def test_work_that_a_subset_left_out_does_not_come_through_the_reverted_merge(knot, tmp_path, is_left_out):
    trunk = knot.branches[0]
    work = knot.add(job := knot.fork(trunk), 1, 1)
    knot.do(do="attach", ref=job, blocks=[1], keys=["a"], value=0, replace=False)
    knot.do(do="revert", ref=trunk, commit=(merge := knot.merge(job, trunk)["id"]))
    knot.merge(knot.fork(work, 1), subset := knot.fork(merge, 0 if is_left_out else 1))
    assert knot.merge(subset, trunk)["suppressed"] == is_left_out
    assert Checker(events(tmp_path)).run() == []
