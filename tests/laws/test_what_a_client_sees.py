"""Seeded histories, held to properties of what scans show. Nothing here knows of revisions, or predicts a merge.

`HEDGEROW_SEEN_SEEDS=2000 pytest -n auto tests/laws/test_what_a_client_sees.py` searches for longer.
"""

import asyncio
import os
import random
from dataclasses import dataclass, field

import pyarrow as pa
import pytest
from observing import Place, fork, read, row_value
from reverted_merges import first_parents, lineage

import hedgerow
from hedgerow import Conflict, InvalidInput, NotFound
from hedgerow.engine.branching import subsets
from hedgerow.engine.notes import old_formats

ROW = Place("a")
STEPS = 30
SEEDS = int(os.environ.get("HEDGEROW_SEEN_SEEDS", "16"))


@dataclass(eq=False)
class Seen:
    id: str
    kind: str = "root"
    shown: dict = field(default_factory=dict)
    parents: tuple = ()
    undone: "Seen | None" = None
    subset_of: "Seen | None" = None
    commit: object = None

    def __post_init__(self):
        self.history = {self}.union(*(parent.history for parent in self.parents))

    @property
    def row(self):
        return self.shown.get(ROW)


def had(head):
    """The commits that it has, other than by a merge that was ever reverted."""
    reverted, found, waiting = {each.undone for each in lineage(head)}, set(), [head]
    while waiting:
        if (point := waiting.pop()) and point not in found:
            found.add(point)
            waiting += *point.parents[: 1 if point in reverted else 2], point.subset_of
    return found


def unanswered_removes(point, among):
    """Those that nobody in the point's history has reverted, nor followed by a restore or a `prefer`."""
    said = [each for each in lineage(point) if each.kind in ("restore", "into", "source")]
    answered = {each.undone for each in lineage(point)}.union(*map(lineage, said))
    return {each for each in among if each.kind == "remove"} - answered


def check_merge(merge):
    head, source = merge.parents
    commit = merge.commit
    assert head.shown.keys() & source.shown.keys() <= merge.shown.keys(), "it drops what both sides show"
    assert len(head.shown.keys() - merge.shown.keys()) <= commit.removed
    known = set().union(merge.shown.items(), *(each.shown.items() for each in had(head)))
    unseen = source.shown.items() - known
    assert len(unseen) <= commit.suppressed + commit.unchanged, "work is left out unseen"
    assert sum(place not in merge.shown for place, _ in unseen) <= commit.suppressed, (
        "work is kept out unseen"
    )
    assert merge.row is None or not unanswered_removes(merge, [source]), "it ends its source's withdrawal"


def check_withdrawals(point):
    """Only the revert of a merge that brought a withdrawal can end it."""
    merges = [it.undone for it in lineage(point) if it.undone and len(it.undone.parents) == 2]
    brought = set().union(*(lineage(merge) - had(merge.parents[0]) for merge in merges))
    assert point.row is None or not unanswered_removes(point, lineage(point) - brought), (
        "a withdrawal has ended"
    )


class Walk:
    def __init__(self, store, seed):
        self.store, self.rng = store, random.Random(seed)
        self.root = Seen(store.snapshot(store.create_branch("root").name).id)
        self.points = [self.root]
        self.heads = [self.put(self.root, {"payload": b"A", "note": "x"})] * 3

    def do(self, kind, call, *parents, undone=None):
        try:
            commit = call(fork(self.store, parents[0].id))
        except (Conflict, InvalidInput, NotFound):
            return None
        point = Seen(commit.id, kind, read(self.store, commit.id)[0], parents, undone, commit=commit)
        return self.note(point, *parents, undone)

    def note(self, point, *causes):
        print(
            len(self.points),
            point.kind,
            [self.points.index(it) for it in causes if it],
            *point.shown.values(),
        )
        self.points.append(point)
        check_withdrawals(point)
        return point

    def put(self, head, columns, how="import"):
        data, flags = pa.Table.from_pylist([{"id": "a", **columns}]), {how: True} if how != "import" else {}
        return self.do(how, lambda on: on.import_rows(data, **flags), head)

    def undo(self, head, undone):
        return self.do("revert", lambda on: self.store.revert(undone.id, on.name), head, undone=undone)

    def join(self, head, source, prefer=None):
        merge = self.do(
            prefer or "merge", lambda on: self.store.merge(source.id, on.name, prefer), head, source
        )
        if merge:
            check_merge(merge)
        return merge

    def write(self, head):
        rng = self.rng
        columns = rng.choice([{"payload": rng.choice([b"A", b"B"])}, {}]) | {"note": rng.choice("xy")}
        values = {"id": ["a"], "k": [rng.choice("xyz")]}
        return rng.choice(
            [
                lambda: self.put(head, columns, rng.choice(["replace", "replace", "restore"])),
                lambda: self.do("attach", lambda on: on.attach("p", values, replace=True), head),
            ]
            * 2
            + [
                lambda: self.do("detach", lambda on: on.detach("p"), head),
                lambda: self.do("remove", lambda on: on.remove(["a"]), head),
            ]
        )()

    def revert(self, head):
        own = [each for each in first_parents(head) if each.parents]
        return own and self.undo(head, own[int(self.rng.random() ** 3 * len(own))])

    def merge(self, head):
        source = self.rng.choice(self.heads)
        return self.join(head, source) or self.join(head, source, self.rng.choice(["into", "source"]))

    def revert_a_fork(self, head):
        parent = self.rng.choice(self.heads)
        merge = (job := self.write(parent)) and self.join(head, job)
        return merge and (undone := self.undo(merge, merge)) and (self.join(undone, parent) or undone)

    def merge_a_reverted_job(self, head):
        work = self.write(self.rng.choice(list(first_parents(head))))
        return work and (job := self.undo(work, work)) and self.join(head, job)

    def subset(self, head):
        pin = self.store.pin(head.id, f"subset{len(self.points)}", where="id == 'a'")
        return self.note(Seen(pin.id, "subset", head.shown, subset_of=head), head)

    def answers(self, head, rival):
        tries = [self.put(head, {}, "restore"), self.put(head, {"note": "new"}, "replace")]
        tries.append(self.join(rival, head, "source"))
        return [each and each.shown for each in tries]

    def probe(self, head, junk, rival):
        answers = restored, replaced, _ = self.answers(head, rival)
        if head.row is None and replaced:
            assert replaced[ROW] == row_value({"note": "new"}), "a replace takes from a reverted row"
        if head.kind == "remove" and head.parents[0].row is not None:
            assert restored == head.parents[0].shown, "a restore gives another row"
        for both in self.join(head, junk), self.join(junk, head):
            assert self.answers(both, rival) == answers, "a reverted row changes an answer"

    def steps(self):
        steps = {self.write: 6, self.revert: 4, self.merge: 4, self.subset: 0.3}
        return steps | {self.revert_a_fork: 1.5, self.merge_a_reverted_job: 1.5}

    def run(self):
        work = self.put(self.root, {"payload": b"junk", "junk": 1})
        junk, rival = self.undo(work, work), self.put(self.root, {"payload": b"rival"})
        steps = self.steps()
        for _ in range(STEPS):
            [step], at = self.rng.choices(list(steps), list(steps.values())), self.rng.randrange(3)
            self.heads[at] = step(self.heads[at]) or self.heads[at]
        for head in self.heads:
            self.probe(head, junk, rival)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_nothing_is_lost_or_returns_unseen(tmp_path, seed):
    Walk(hedgerow.connect(tmp_path), seed).run()


class ThroughSubsets(Walk):
    """A merge takes a subset of its source in half of the cases in which the target has the row."""

    def merge(self, head):
        if head.row is None or self.rng.random() < 0.5:
            return super().merge(head)
        source = self.rng.choice(self.heads)
        source = self.subset(
            self.rng.choice([source, self.do("remove", lambda on: on.remove(["a"]), source) or source])
        )
        return self.join(head, source) or self.join(head, source, self.rng.choice(["into", "source"]))

    def steps(self):
        return {self.write: 6, self.revert: 4, self.merge: 8, self.revert_a_fork: 1}


@pytest.mark.parametrize("seed", range(SEEDS // 4))
@pytest.mark.parametrize("is_old", [False, True])
def test_nor_by_a_subset_even_if_it_holds_no_removals_as_under_060(tmp_path, monkeypatch, seed, is_old):
    revisions = subsets._Subset._revisions

    async def of_shown_rows(subset, live):
        return await revisions(subset, live) & bool(subset._source.manifest.rows)

    if is_old:
        monkeypatch.setattr(subsets._Subset, "_revisions", of_shown_rows)
        monkeypatch.setattr(old_formats, "_lacks_removals", lambda *_: asyncio.sleep(0, True))
    ThroughSubsets(hedgerow.connect(tmp_path), seed).run()
