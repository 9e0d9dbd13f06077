"""Short histories around a subset, which random ones seldom reach. The witness must notice each rule's absence."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from subset_histories import try_seed
from witness import Broken, Witness, is_mirrored

import hedgerow
from hedgerow.engine.branching import subsets
from hedgerow.engine.drafting import revivals
from hedgerow.engine.drafting.conflicts import Conflicts
from hedgerow.engine.undoing import whole_commits

SEEDS = int(os.environ.get("HEDGEROW_MODEL_SEEDS", "4"))
ROW, KEY = ("b", None, None), ("b", "p", "k")


def rows(ids, payload=b"A"):
    return pa.table({"id": list(ids), "payload": [payload] * len(ids)})


def values(ids, value):
    return pa.table({"id": list(ids), "k": [value] * len(ids)})


class History:
    """Its subsets reject b."""

    def __init__(self, path):
        self.witness = witness = Witness(hedgerow.connect(path))
        self.only_a = witness.import_rows(witness.root, rows("a"))
        self.both = witness.import_rows(self.only_a, rows("b"))
        self.keyed = witness.attach(self.both, "p", values("ab", 1))

    def part(self, whole):
        return self.witness.subset(whole, ["a"])

    def merge(self, head, source):
        return self.witness.merge_in_every_order([head, source, self.witness.root])[0, 1]

    def a_replaced_row(self):
        return self.merge(self.part(self.witness.import_rows(self.both, rows("b", b"B"), True)), self.both)

    def a_detached_value(self):
        return self.merge(self.part(self.witness.detach(self.keyed, "p", ids=["b"])), self.keyed)

    def a_replaced_value(self):
        return self.merge(self.part(self.witness.attach(self.keyed, "p", values("b", 2), True)), self.keyed)

    def a_replaced_row_and_a_rival(self):
        """The rival is named in both directions, and the row in one."""
        job = self.witness.attach(self.both, "p", values("a", 2))
        part = self.part(self.witness.import_rows(self.both, rows("b", b"B"), True))
        return self.merge(self.witness.attach(part, "p", values("a", 3)), job)

    def an_import_that_was_left_out(self):
        return self.witness.revert(self.part(self.both), self.both)

    def an_attach_that_was_left_out_in_part(self):
        return self.witness.revert(self.part(self.keyed), self.keyed)

    def an_attach_that_a_newer_subset_left_out_in_part(self):
        part, keyed = self.part(self.keyed), self.witness.attach(self.keyed, "p", values("ab", 2), True)
        return self.witness.revert(self.witness.merge(part, self.part(keyed)), keyed)

    def a_removal_that_the_branch_only_repeated(self):
        own, other = (self.witness.remove(self.keyed, ["b"]) for _ in range(2))
        return self.witness.revert(own, other)


async def refuse_nothing(*_):
    return np.zeros(0, np.int64)


MERGES = [
    (History.a_replaced_row, {ROW}, "check_rows"),
    (History.a_detached_value, {KEY}, "check_values"),
    (History.a_replaced_value, {KEY}, "check_values"),
    (History.a_replaced_row_and_a_rival, {ROW, ("a", "p", "k")}, "check_rows"),
]


@pytest.mark.parametrize(("story", "named", "check"), MERGES, ids=[it[0].__name__ for it in MERGES])
def test_the_witness_allows_the_refusal_of_a_merge_and_demands_it(tmp_path, monkeypatch, story, named, check):
    assert story(History(tmp_path / "sound")).named == named
    monkeypatch.setattr(revivals, check, refuse_nothing)
    with pytest.raises(Broken, match=r"^law"):
        story(History(tmp_path / "planted"))


@pytest.mark.parametrize(
    "story",
    [
        History.an_import_that_was_left_out,
        History.an_attach_that_was_left_out_in_part,
        History.an_attach_that_a_newer_subset_left_out_in_part,
        History.a_removal_that_the_branch_only_repeated,
    ],
)
def test_the_witness_allows_the_refusal_of_a_revert_and_demands_it(tmp_path, monkeypatch, story):
    assert isinstance(story(History(tmp_path / "sound")).answer, hedgerow.InvalidInput)
    monkeypatch.setattr(whole_commits, "require", refuse_nothing)
    with pytest.raises(Broken, match=r"^law 6: a revert lacks some of its commit"):
        story(History(tmp_path / "planted"))


def test_the_witness_demands_the_revert_of_a_commit_that_the_branch_has_had(tmp_path, monkeypatch):
    witness = (history := History(tmp_path)).witness
    part = history.part(witness.remove(history.both, ["b"]))
    assert witness.revert(part, history.both)
    monkeypatch.setattr(whole_commits, "lacks", lambda *_: True)
    with pytest.raises(Broken, match=r"^law 6: a commit that the branch has had is refused"):
        witness.revert(part, history.both)


def test_the_witness_demands_that_a_subset_keeps_removals(tmp_path, monkeypatch):
    async def none(_, live):
        return np.zeros(live.segment.size, bool)

    witness = (history := History(tmp_path)).witness
    removal = witness.remove(history.both, ["b"])
    assert witness.merge(history.both, history.part(removal)).counts[2] == 1
    monkeypatch.setattr(subsets._Subset, "_revisions", none)
    with pytest.raises(Broken, match=r"^law 6: it returns unrestored"):
        witness.merge(history.both, history.part(removal))


def rivals(path, beside):
    """Two sides with rivals for b's key, the first of them from a subset, and a conflict in another key."""
    witness = (history := History(path)).witness
    own = witness.attach(witness.import_rows(history.part(history.keyed), rows("b")), "p", values("b", 2))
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
