"""The histories of undoing, with subsets: pinned, branched from, and merged both ways."""

import os
import random
from collections import Counter

import pytest
from test_undoing_against_model import BRANCHES, SHAPES, STEPS, History, Point, shrink_limits

import hedgerow


class WithSubsets(History):
    """A subset is a point with no parents: it has seen nothing but what it holds."""

    def import_rows(self, name):
        if self.heads[name].content.rows and self.rng.random() < 0.6:
            return self.use_subset(name)
        return super().import_rows(name)

    def subset(self, name, ids):
        source = self.heads[name]
        content = source.content.subset(ids)
        self.forks += 1
        pin = self.store.pin(name, f"subset{self.forks}", where=f"id in {ids}")
        point = Point(pin.id, content, subset_of=source)
        self.told.append(f"{pin.id[8:16]} is the subset {sorted(content.rows)} of {name}")
        whole = self.store.snapshot(name)
        assert pin.scan().read_all() == whole.scan(where=f"id in {ids}").read_all()
        self.check(point)
        self.check_diff(source, point)
        return point

    def use_subset(self, name):
        rng, point = self.rng, self.subset(name, self.some(self.ids))
        other = rng.choice([each for each in BRANCHES if each != name])
        match rng.randrange(4):
            case 0:
                commit = self.merge_point(point.id, point, name, None)
                assert (commit.added, commit.removed) == (0, 0)
            case 1:
                self.merge_point(point.id, point, other, self.prefer())
            case _:
                self.store.pin(other, f"earlier{self.forks}")
                self.store.delete_branch(other, force=True)
                self.fork(other, point)
                self.told[-1] = f"{other} starts again at {point.id[8:16]}"

    def check_repeated(self, merge):
        """A segment that came in part is not seen, so what was left out of that part is counted again."""
        assert (merge.added, merge.removed) == (0, 0)

    def write_keys(self, name, values, replace):
        """The model frees the type of a column that no row has, and a subset does not. So no types clash here."""
        super().write_keys(name, {place: value and str(value) for place, value in values.items()}, replace)

    def write_rows(self, name, rows, *how):
        rows = {id: row | {"note": "1"} if row.get("note") == 1 else row for id, row in rows.items()}
        super().write_rows(name, rows, *how)

    def check_columns(self, snapshot, table, content):
        """A subset keeps its source's columns, even those that none of its rows has."""
        assert +Counter(snapshot.keys()) == Counter(f"{p}/{key}" for _, p, key in content.values if p)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("number", range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "3"))))
def test_subsets_agree_with_the_model(tmp_path, monkeypatch, number, shape):
    id_count, segment_rows = SHAPES[shape]
    if segment_rows:
        shrink_limits(monkeypatch, segment_rows)
        monkeypatch.setattr("hedgerow.engine.branching.subsets.PACK_BYTES", 100)
        monkeypatch.setattr("hedgerow.engine.branching.subsets._SEGMENTS_AT_ONCE", 2)
        monkeypatch.setattr("hedgerow.engine.branching.subsets.MAX_ROWS", segment_rows // 2)  # More are many.
    history = WithSubsets(*(hedgerow.connect(tmp_path / name) for name in ("store", "copies")), id_count)
    try:
        history.run(range(number * STEPS, (number + 1) * STEPS))
    except BaseException:
        print(*(line[:300] for line in history.told), sep="\n")
        raise


def test_a_subset_has_had_what_was_detached_from_its_rows(tmp_path):
    history = WithSubsets(hedgerow.connect(tmp_path), None, 1)
    history.write_rows("main", {"s000": {"payload": b"a"}}, False)
    history.write_keys("main", {("s000", "p", "k"): "x"}, False)
    attached, history.rng = history.heads["main"], random.Random(0)
    history.detach("main")
    part = history.new_branch(history.subset("main", ["s000"]))
    merge = history.merge_point(attached.id, attached, part, None)
    assert (merge.added, merge.suppressed) == (0, 0)
    assert not any(history.store.snapshot(part).keys().values())
