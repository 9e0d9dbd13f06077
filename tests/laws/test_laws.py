"""The laws of merging, held against observed answers.

`every_history.py` and `random_histories.py`, run as scripts, search for longer.
"""

import os
import subprocess
import sys
from itertools import product

import pyarrow as pa
import pytest
from every_history import search
from random_histories import Wanderer, seeds_of, try_seed
from witness import Witness

import hedgerow

SEEDS = int(os.environ.get("HEDGEROW_MODEL_SEEDS", "4"))


@pytest.mark.parametrize(("start", "states"), [("row", [1, 5, 44]), ("empty", [1, 3, 23])])
def test_every_short_history_obeys_the_laws(start, states):
    levels = list(search(start, len(states) - 1))
    for _, faults in levels:
        assert not faults, str(faults[0])
    assert [found for found, _ in levels] == states


@pytest.mark.parametrize("number", range(SEEDS))
def test_random_histories_obey_the_laws(number):
    _, fault = try_seed(number)
    assert not fault, str(fault)


@pytest.fixture
def admin_and_writer(shared_cluster, n):
    url, admin = shared_cluster["url"], shared_cluster["token"]
    command = [sys.executable, "-m", "hedgerow", "token", "create", n.prefix.strip("/"), "--access", "write"]
    env = os.environ | {"HEDGEROW_STORE": url, "HEDGEROW_TOKEN": admin}
    writer = subprocess.check_output(command, env=env, text=True).strip()
    return hedgerow.connect(url, admin), hedgerow.connect(url, writer)


@pytest.mark.parametrize("number", range(1000, 1000 + SEEDS // 2))
def test_a_cluster_obeys_them_and_a_plain_writer_only_adds(admin_and_writer, number):
    admin, writer = admin_and_writer
    Wanderer(admin, number % 2, writer).run(seeds_of(number))


def test_a_subset_cannot_revert_a_change_to_a_row_that_it_left_out(admin_and_writer):
    witness = Witness(*admin_and_writer)
    first = witness.import_rows(witness.root, pa.table({"id": ["a"], "payload": [b"A"]}))
    both = witness.import_rows(first, pa.table({"id": ["b"], "payload": [b"B"]}))
    part = witness.subset(both, ["a"])
    for undone in both, witness.remove(both, ["b"]):
        assert witness.revert(part, undone).outcome == "InvalidInput"


def test_a_row_removed_before_a_subset_stays_out_in_both_directions(tmp_path):
    witness = Witness(hedgerow.connect(tmp_path))
    both = witness.import_rows(witness.root, pa.table({"id": ["a", "b"], "payload": [b"A", b"B"]}))
    part = witness.subset(witness.remove(both, ["b"]), ["a"])
    results = witness.merge_in_every_order([both, part, witness.root])
    assert results[0, 1].outcome == results[1, 0].outcome == part.outcome


def test_a_revert_of_a_key_that_the_branch_never_had_is_refused_whatever_its_row(tmp_path):
    witness = Witness(hedgerow.connect(tmp_path))
    job = witness.import_rows(witness.root, pa.table({"id": ["a"], "payload": [b"A"]}))
    for value in 1, 2:
        job = witness.attach(job, "p", pa.table({"id": ["a"], "k": [value]}), replace=True)
    other = witness.import_rows(witness.root, pa.table({"id": ["a"], "payload": [b"B"]}))
    same = witness.import_rows(other, pa.table({"id": ["a"], "payload": [b"A"]}), replace=True)
    replaced = witness.import_rows(same, pa.table({"id": ["a"], "payload": [b"B"]}), replace=True)
    for head in other, same, replaced, witness.remove(same, ["a"]):
        assert witness.revert(head, job).outcome == "InvalidInput"


def test_a_revert_does_not_pass_over_a_second_remove(tmp_path):
    witness = Witness(hedgerow.connect(tmp_path))
    row = witness.import_rows(witness.root, pa.table({"id": ["a"], "payload": [b"A"]}))
    first = witness.remove(row, ["a"])
    second = witness.remove(first, ["a"])
    assert witness.revert(second, first).named == {("a", None, None)}
    assert witness.revert(witness.revert(second, second), first).outcome == row.outcome


def test_a_revert_passes_over_a_twin_but_not_over_a_remove_after_a_restore(tmp_path):
    witness, given = Witness(hedgerow.connect(tmp_path)), pa.table({"id": ["a"], "payload": [b"A"]})
    row = witness.import_rows(witness.root, given)
    first, twin = witness.remove(row, ["a"]), witness.remove(row, ["a"])
    witness.revert(witness.merge(first, twin), first)
    witness.revert(witness.remove(witness.import_rows(first, given, restore=True), ["a"]), first)


def test_a_refused_revert_names_each_row_and_value_that_changed_since(tmp_path):
    witness = Witness(hedgerow.connect(tmp_path))

    def write(head, value):
        head = witness.import_rows(head, pa.table({"id": ["a", "b"], "n": [value] * 2}), replace=True)
        return witness.attach(head, "p", pa.table({"id": ["a", "b"], "k": [value] * 2}), replace=True)

    merge = witness.merge(first := write(witness.root, 1), write(first, 2))
    assert len(witness.revert(write(merge, 3), merge).named) == 4


class Removing:
    """A job removes its x. The trunk had that x, and then got it anew. `late` has not seen any of it."""

    def __init__(self, path, kind, again):
        self.store, self.is_row = hedgerow.connect(path), kind == "row"
        self.store.create_branch("main").import_rows({"id": ["b" if self.is_row else "a"]})
        for name in "job", "late", "rerun":
            self.store.create_branch(name, "main")
        self.put("job", "x")
        if again == "by prefer":
            self.put("main", "y")
            self.store.merge("job", "main", prefer="source")
        else:
            self.store.merge("job", "main")
            changed = self.put("main", "y")
            if again == "by a revert":
                self.store.revert(changed.id, "main")
            else:
                self.put("main", "x")

    def put(self, name, value):
        branch, data = self.store.branch(name), {"id": ["a"], "k": [value]}
        return branch.import_rows(data, restore=True) if self.is_row else branch.attach("p", data, True)

    def remove(self):
        job = self.store.branch("job")
        return job.remove(["a"]) if self.is_row else job.detach("p")

    def shown(self, name):
        rows = self.store.snapshot(name).scan().read_all().to_pylist()
        return next((row.get("k" if self.is_row else "p/k") for row in rows if row["id"] == "a"), None)


@pytest.fixture(
    params=product(["row", "value"], ["by prefer", "by a change back", "by a revert"]), ids=" ".join
)
def removing(request, tmp_path):
    return Removing(tmp_path, *request.param)


@pytest.mark.parametrize(("prefer", "kept"), [("into", "x"), ("source", None)])
def test_a_removal_takes_no_later_work_that_arrived_as_an_equal_value(removing, prefer, kept):
    store = removing.store
    removing.remove()
    removing.put("late", "x")
    store.merge("late", "main")
    for source, target in ("job", "main"), ("main", "job"):
        with pytest.raises(hedgerow.Conflict):
            store.merge(source, target)
    assert removing.shown("main") == "x"

    store.merge("job", "main", prefer=prefer)
    removing.put("rerun", "x")
    for source, target in ("rerun", "main"), ("main", "job"), ("job", "main"), ("main", "late"):
        store.merge(source, target)
        assert removing.shown(target) == kept


def test_a_removal_takes_earlier_work_that_arrived_as_an_equal_value(removing):
    removing.put("late", "x")
    removing.remove()
    removing.store.merge("late", "main")
    assert removing.store.merge("job", "main").removed == 1
    assert removing.shown("main") is None


def test_a_rerun_does_not_contest_the_replacement_of_what_was_restored(removing):
    store = removing.store
    removing.remove()
    store.merge("job", "main")
    removing.put("main", "x")
    store.merge("main", "job")
    removing.put("job", "z")
    removing.put("late", "x")
    store.merge("late", "main")
    store.merge("job", "main")
    assert removing.shown("main") == "z"


@pytest.mark.parametrize("kind", ["row", "value"])
@pytest.mark.parametrize("was_late", ["the change back", "a rerun of the first write"])
def test_a_rerun_does_not_reopen_what_prefer_settled(tmp_path, kind, was_late):
    def put(name, values):
        for value in values:
            branch, data = store.branch(name), {"id": ["a"], "k": [value]}
            branch.import_rows(data, replace=True) if kind == "row" else branch.attach("p", data, True)

    def rerun(values):
        put(store.create_branch(f"rerun-{values}", start.id).name, values)
        store.merge(f"rerun-{values}", "main")

    store = hedgerow.connect(tmp_path)
    start = store.create_branch("main").import_rows({"id": ["b" if kind == "row" else "a"]})
    put("main", "x")
    team = store.create_branch("team", "main")
    put("main", "" if was_late == "the change back" else "yx")
    team.remove(["a"]) if kind == "row" else team.detach("p")
    put("main", "yx") if was_late == "the change back" else rerun("x")
    with pytest.raises(hedgerow.Conflict):
        store.merge("main", "team")
    store.merge("main", "team", prefer="into")

    rerun("x" if was_late == "the change back" else "xyx")
    assert store.merge("main", "team").added == 0
    put("main", "zx")  # This is new work.
    with pytest.raises(hedgerow.Conflict):
        store.merge("main", "team")
