"""Short histories around a subset, which random ones seldom reach. The witness must notice each rule's absence."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from subset_histories import try_seed
from witness import Broken, Witness, is_mirrored

import hedgerow
from hedgerow.engine.graph.switches import Switches
from hedgerow.engine.writing import missed, newer_subsets, revivals
from hedgerow.engine.writing.conflicts import Conflicts

SEEDS = int(os.environ.get("HEDGEROW_MODEL_SEEDS", "4"))
ROW, KEY = ("b", None, None), ("b", "p", "k")


def rows(ids, payload=b"A"):
    return pa.table({"id": list(ids), "payload": [payload] * len(ids)})


def values(ids, value):
    return pa.table({"id": list(ids), "k": [value] * len(ids)})


class History:
    """Each story ends in a refusal on a branch of a subset that leaves b out."""

    def __init__(self, path):
        self.witness = witness = Witness(hedgerow.connect(path))
        self.only_a = witness.import_rows(witness.root, rows("a"))
        self.both = witness.import_rows(self.only_a, rows("b"))
        self.keyed = witness.attach(self.both, "p", values("ab", 1))

    def part(self, whole):
        return self.witness.subset(whole, ["a"])

    def merge(self, head, source):
        return self.witness.merge_in_every_order([head, source, self.witness.root])[0, 1]

    def a_removed_row(self):
        return self.merge(self.part(self.witness.remove(self.both, ["b"])), self.both)

    def a_replaced_row(self):
        return self.merge(self.part(self.witness.import_rows(self.both, rows("b", b"B"), True)), self.both)

    def a_detached_value(self):
        return self.merge(self.part(self.witness.detach(self.keyed, "p", ids=["b"])), self.keyed)

    def a_replaced_value(self):
        return self.merge(self.part(self.witness.attach(self.keyed, "p", values("b", 2), True)), self.keyed)

    def a_removed_row_and_a_rival(self):
        """The rival is named in both directions, and the row in one."""
        job = self.witness.attach(self.both, "p", values("a", 2))
        part = self.part(self.witness.remove(self.both, ["b"]))
        return self.merge(self.witness.attach(part, "p", values("a", 3)), job)

    def an_import_after_a_jobs_own_removal(self):
        job = self.witness.import_rows(self.only_a, rows("b", b"B"))
        part = self.part(self.witness.remove(self.both, ["b"]))
        return self.witness.import_rows(self.witness.merge(part, self.witness.remove(job, ["b"])), rows("b"))

    def a_restore_without_keys(self):
        return self.witness.import_rows(self.part(self.witness.remove(self.keyed, ["b"])), rows("b"), True)

    def a_revert_without_keys(self):
        return self.witness.revert(self.part(removal := self.witness.remove(self.keyed, ["b"])), removal)

    def a_row_that_a_revert_missed(self):
        return self.merge(self.witness.revert(self.part(self.both), self.both), self.both)

    def a_value_that_a_revert_missed(self):
        return self.merge(self.witness.revert(self.part(self.keyed), self.keyed), self.keyed)

    def a_value_that_a_detach_missed(self):
        return self.merge(self.witness.detach(self.part(self.keyed), "p"), self.keyed)

    def a_detach_after_a_reverted_one(self):
        first = self.witness.detach(self.part(self.keyed), "p")
        return self.merge(self.witness.detach(self.witness.revert(first, first), "p"), self.keyed)

    def a_detach_beside_a_siblings_reverted_one(self):
        own, siblings = (self.witness.detach(self.part(self.keyed), "p") for _ in range(2))
        return self.merge(self.witness.revert(self.witness.merge(own, siblings), siblings), self.keyed)

    def a_detach_after_a_siblings_reverted_merge(self):
        merge = self.witness.merge(self.part(self.keyed), self.witness.detach(self.part(self.keyed), "p"))
        return self.merge(self.witness.detach(self.witness.revert(merge, merge), "p"), self.keyed)

    def refreshed(self):
        part, keyed = self.part(self.keyed), self.witness.attach(self.keyed, "p", values("ab", 2), True)
        return self.witness.merge(part, self.part(keyed)), keyed

    def a_newer_value_that_a_revert_missed(self):
        part, keyed = self.refreshed()
        return self.merge(self.witness.revert(part, keyed), keyed)

    def a_newer_value_that_a_detach_missed(self):
        part, keyed = self.refreshed()
        return self.merge(self.witness.detach(part, "p"), keyed)


class Spared(History):
    """Each story ends in a merge that an undo which missed b must not refuse."""

    def __init__(self, path):
        super().__init__(path)
        self.start = self.part(self.keyed)
        self.detached = self.witness.detach(self.start, "p")

    def a_reverted_detach(self):
        return self.merge(self.witness.revert(self.detached, self.detached), self.keyed)

    def the_detach_of_another_subset(self):
        return self.merge(self.witness.merge(self.part(self.keyed), self.detached), self.keyed)

    def a_value_that_was_written_again(self):
        gone = self.witness.detach(self.keyed, "p", ids=["b"])
        return self.merge(self.detached, self.witness.attach(gone, "p", values("b", 1), True))

    def a_jobs_own_value(self):
        job = self.witness.import_rows(self.detached, rows("b"))
        return self.merge(self.detached, self.witness.attach(job, "p", values("b", 1)))

    def a_value_that_the_target_has(self):
        own = self.witness.import_rows(self.detached, rows("b"))
        return self.merge(self.witness.attach(own, "p", values("b", 1)), self.keyed)


STORIES = [
    (History.a_removed_row, {ROW}, (revivals, "check_rows")),
    (History.a_replaced_row, {ROW}, (revivals, "check_rows")),
    (History.a_detached_value, {KEY}, (revivals, "check_values")),
    (History.a_replaced_value, {KEY}, (revivals, "check_values")),
    (History.a_removed_row_and_a_rival, {ROW, ("a", "p", "k")}, (revivals, "check_rows")),
    (History.an_import_after_a_jobs_own_removal, {ROW}, (revivals, "check_import")),
    (History.a_restore_without_keys, {ROW}, (revivals, "check_keys")),
    (History.a_revert_without_keys, {ROW}, (revivals, "check_keys")),
    (History.a_row_that_a_revert_missed, {ROW}, (missed, "check")),
    (History.a_value_that_a_revert_missed, {KEY}, (missed, "check")),
    (History.a_value_that_a_detach_missed, {KEY}, (missed, "check")),
    (History.a_detach_after_a_reverted_one, {KEY}, (missed, "check")),
    (History.a_detach_beside_a_siblings_reverted_one, {KEY}, (missed, "check")),
    (History.a_detach_after_a_siblings_reverted_merge, {KEY}, (missed, "check")),
    (History.a_newer_value_that_a_revert_missed, {KEY}, (missed, "check")),
    (History.a_newer_value_that_a_detach_missed, {KEY}, (newer_subsets, "note_merge")),
]


@pytest.mark.parametrize(("story", "named", "check"), STORIES, ids=[it[0].__name__ for it in STORIES])
def test_the_witness_allows_the_refusal_and_demands_it(tmp_path, monkeypatch, story, named, check):
    async def refuse_nothing(*_):
        return np.zeros(0, np.int64)

    assert story(History(tmp_path / "sound")).named == named
    monkeypatch.setattr(*check, refuse_nothing)
    with pytest.raises(Broken, match=r"^law"):
        story(History(tmp_path / "planted"))


async def every_undo(_, undos, origins):
    return {undo: np.ones(len(origins), bool) for undo in undos}


async def any_subset(_):
    return ["one subset"]


OVERZEAL = [
    (Spared.a_reverted_detach, (Switches, "turned", lambda it, _, name, __: it.notes({name: 1}))),
    (Spared.the_detach_of_another_subset, (missed, "_subsets", any_subset)),
    (Spared.a_value_that_was_written_again, (missed, "_is_as_then", lambda *_: True)),
    (Spared.a_jobs_own_value, (missed, "_concerned", every_undo)),
    (Spared.a_value_that_the_target_has, (missed, "_follows", lambda *_: True)),
]


@pytest.mark.parametrize(("story", "fault"), OVERZEAL, ids=[it[0].__name__ for it in OVERZEAL])
def test_the_witness_allows_no_other_refusal(tmp_path, monkeypatch, story, fault):
    assert story(Spared(tmp_path / "sound"))
    monkeypatch.setattr(*fault)
    with pytest.raises(Broken, match=r"^law 8: refused without cause"):
        story(Spared(tmp_path / "planted"))


def test_a_missed_value_that_prefer_took_gives_way_to_the_sources_correction(tmp_path):
    witness = (history := Spared(tmp_path)).witness
    taken = witness.merge(history.detached, history.keyed, "source")
    assert witness.merge(taken, witness.attach(history.keyed, "p", values("b", 2), True))


def rivals(path, beside):
    """Two sides with rivals for b's key, which a detach on the first had missed, and a conflict in another key."""
    witness = (history := Spared(path)).witness
    own = witness.attach(witness.import_rows(history.detached, rows("b")), "p", values("b", 2))
    sides = [(own, 1), (history.keyed, beside)]
    return witness, [witness.attach(side, "q", values("a", value)) for side, value in sides]


BESIDE = pytest.mark.parametrize("beside", [2, "text"], ids=["another rival", "a clash of types"])


@BESIDE
def test_the_witness_demands_each_rival(tmp_path, monkeypatch, beside):
    witness, sides = rivals(tmp_path, beside)
    add = Conflicts.add
    monkeypatch.setattr(Conflicts, "add", lambda it, n, clash: clash.producer == "p" or add(it, n, clash))
    with pytest.raises(Broken, match=r"^law 2: a conflict omits rivals"):
        witness.merge(*sides)


@BESIDE
@pytest.mark.parametrize("omitted", ["p", "q"])
def test_two_refusals_agree_only_if_they_name_the_same(tmp_path, beside, omitted):
    witness, sides = rivals(tmp_path, beside)
    one, other = witness.merge(*sides), witness.merge(*sides[::-1])
    assert is_mirrored(one, other)
    other.answer = hedgerow.Conflict("", 1, other.answer.cells.filter(pc.field("producer") != omitted))
    assert not is_mirrored(one, other)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_random_histories_around_subsets_obey_the_laws(seed):
    fault = try_seed(seed)
    assert not fault, str(fault)
