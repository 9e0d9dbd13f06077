"""Short histories around a subset, which random ones seldom reach. The witness must notice each rule's absence."""

import numpy as np
import pyarrow as pa
import pytest
from witness import Broken, Witness

import hedgerow
from hedgerow.engine.writing import missed, revivals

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
]


@pytest.mark.parametrize(("story", "named", "check"), STORIES, ids=[it[0].__name__ for it in STORIES])
def test_the_witness_allows_the_refusal_and_demands_it(tmp_path, monkeypatch, story, named, check):
    async def refuse_nothing(*_):
        return np.zeros(0, np.int64)

    assert story(History(tmp_path / "sound")).named == named
    monkeypatch.setattr(*check, refuse_nothing)
    with pytest.raises(Broken, match=r"^law"):
        story(History(tmp_path / "planted"))
