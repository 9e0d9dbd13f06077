"""In random histories, each merge is reviewed first. It must then do just what the review said."""

import os

import pytest
from plain_model import answer_of
from test_undoing_against_model import SHAPES, STEPS, History, shrink_limits

import hedgerow
from hedgerow.client.reading.changes import Comparison
from hedgerow.engine import scratch


def cell_of(row, change):
    if change.key:
        return row[f"{change.producer}/{change.key}"]
    return {
        name: value for name, value in row.items() if name != "id" and "/" not in name and value is not None
    }


def check_values(change, before, after):
    old = None if change.change == "added" else cell_of(before[change.id], change)
    new = None if change.change == "removed" else cell_of(after[change.id], change)
    if change.key:
        assert (change.old, change.new) == (old, new)
        return
    names = {name for name, _ in (old or {}).items() ^ (new or {}).items()}
    for given, row in (change.old, old), (change.new, new):
        expected = None if row is None else {name: row.get(name) for name in names}
        if expected and expected.get("payload"):
            expected["payload"] = given["payload"] | {"size": len(expected["payload"])}
        assert given == expected


class Reviewed(History):
    def read(self, name):
        pass

    def merge_point(self, source, point, into, prefer):
        review = self.store.review(source, into, prefer)
        changes = list(review.changes()) if self.rng.random() < 0.5 else None
        answered = len(self.answers)
        commit = result = super().merge_point(source, point, into, prefer)
        assert bool(review.conflict) == (commit is None)
        if review.conflict:
            if len(self.answers) > answered:
                places = {(c["id"], c["producer"], c["key"]) for c in review.conflict.cells.to_pylist()}
                assert self.answers[-1][1] == (review.conflict.total, places)
            fork = self.store.create_branch(f"settled{len(self.told)}", review.old).name
            result = answer_of(lambda: self.store.merge(review.new, fork, prefer or "into"))
        if changes is None:  # The store has since given the rehearsal's numbers to other segments.
            changes = list(review.changes())
        if isinstance(result, hedgerow.Commit):
            self.check_review(review, changes, result)
        else:
            assert changes == []
        return commit

    def check_review(self, review, changes, merge):
        for count in "added", "unchanged", "removed", "suppressed":
            assert getattr(review, count) == getattr(merge, count)
        assert (review.old, review.new) == merge.parents
        assert sorted(changes, key=repr) == sorted(
            Comparison(self.store.session, review.old, merge.id).changes(), key=repr
        )
        scans = [self.store.snapshot(each).scan().read_all().to_pylist() for each in (review.old, merge.id)]
        before, after = ({row["id"]: row for row in rows} for rows in scans)
        for change in changes:
            check_values(change, before, after)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("number", range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "3"))))
def test_a_merge_does_what_its_review_said(tmp_path, monkeypatch, number, shape):
    id_count, segment_rows = SHAPES[shape]
    if segment_rows:
        shrink_limits(monkeypatch, segment_rows)
    if number % 3 == 1:
        monkeypatch.setattr("hedgerow.engine.merging.bulk.LEAST_SEGMENTS", 1)
    if number % 3 == 2:  # Each request rehearses anew, as if it came to another node.
        monkeypatch.setattr("hedgerow.engine.core._SEARCH_BYTES", 0)
    if number % 2:
        monkeypatch.setattr(scratch, "SPILL_AFTER_BYTES", 0)
    added, append = [], scratch.Scratch.append
    monkeypatch.setattr(scratch.Scratch, "append", lambda *args: added.append(1) or append(*args))
    history = Reviewed(hedgerow.connect(tmp_path), None, id_count)
    try:
        history.run(range(number * STEPS, (number + 1) * STEPS))
    except BaseException:
        print(*(line[:300] for line in history.told), sep="\n")
        raise
    assert added
