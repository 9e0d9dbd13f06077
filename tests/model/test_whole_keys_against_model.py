"""Histories in which most values are the first of their cells, so that undoing goes by whole segments."""

import os
from collections import Counter

import pytest
from in_bulk import IN_BULK
from test_subsets_against_model import WithSubsets
from test_undoing_against_model import BRANCHES, COLUMNS, STEPS, shrink_limits
from whole_segments import watched  # noqa: F401

import hedgerow

SEEDS = int(os.environ.get("HEDGEROW_MODEL_SEEDS", "1"))
SHAPES = [("p", 1), ("p", 2), ("q", 1), ("q", 2)]
"""A producer, and how many of its keys a write has."""


class WholeKeys(WithSubsets):
    def __init__(self, *args):
        super().__init__(*args)
        self.used = set()
        self.write_rows("main", {id: {"payload": id.encode()} for id in self.ids}, False)
        for name in BRANCHES[1:]:
            self.merge_point("main", self.heads["main"], name, None)

    def some(self, ids):
        """Few, so that most segments stay uncontested."""
        return super().some(ids)[: self.rng.choice([1, 2, 8])]

    def recent(self, points):
        return points[-1] if self.rng.random() < 0.5 else super().recent(points)

    def attach(self, name, shape=None):
        producer, width = shape or self.rng.choice(SHAPES)
        fresh = [id for id in self.heads[name].content.rows if (id, producer) not in self.used]
        if not fresh or self.rng.random() < 0.15:
            return super().attach(name)
        ids = sorted(fresh)[: self.rng.randint(1, 3)] if self.rng.random() < 0.7 else self.some(fresh)
        keys = [key for owner, key in COLUMNS if owner == producer][:width]
        self.used |= {(id, producer) for id in ids}
        self.write(name, self.write_keys, {(id, producer, key): "x" for id in ids for key in keys}, False)

    def write_again(self, name):
        """Or a job of several writes, which is merged, and then undone here or on a fork."""
        if self.rng.random() < 0.3:
            return super().write_again(name)
        job, shape = self.new_branch(self.heads[name]), self.rng.choice(SHAPES)
        for _ in range(self.rng.randint(1, 3)):
            self.attach(job, shape)
        self.merge_point(job, self.heads[job], name, None)
        where = self.new_branch(self.heads[name]) if self.rng.random() < 0.5 else name
        self.rng.choice([self.revert, self.detach])(where)
        if where != name:
            self.merge_point(where, self.heads[where], name, self.prefer())


def run(path, monkeypatch, number):
    with monkeypatch.context() as patch:
        if number % 2:
            shrink_limits(patch, 5)
        for setting in IN_BULK if number % 3 == 2 else ():
            patch.setattr(*setting)
        history = WholeKeys(*(hedgerow.connect(path / name) for name in ("store", "copies")), 60)
        try:
            history.run(range(number * STEPS, (number + 1) * STEPS))
        except BaseException:
            print(*(line[:300] for line in history.told), sep="\n")
            raise


@pytest.mark.parametrize("number", range(3, 3 + 2 * SEEDS))
def test_whole_keys_agree_with_the_model(tmp_path, monkeypatch, number):
    run(tmp_path, monkeypatch, number)


def test_the_histories_take_every_short_cut(tmp_path, monkeypatch, watched):  # noqa: F811
    for number in range(3):
        run(tmp_path / str(number), monkeypatch, number)
    undos = [
        f"{verb} of {what}"
        for verb in ("revert", "detach")
        for what in ("whole segments", "contested segments", "several at once")
    ]
    others = ["merge of a removal", "reach of a revert", "subset by the index", "counting pages"]
    assert {*+Counter(watched)} >= {*undos, *others}
