"""Random histories, run on the embedded store and on the plain model, give the same answers.

`HEDGEROW_MODEL_SEEDS=200 pytest -n auto tests/model` searches for longer.
"""

import os
import tempfile
from contextlib import nullcontext
from dataclasses import dataclass, field

import pyarrow as pa
import pytest
from hypothesis import HealthCheck, Phase, seed, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, rule, run_state_machine_as_test
from plain_model import Content, answer_of, without_nulls

import hedgerow
from hedgerow import AlreadyExists, NotFound, NotMerged

BRANCHES = ["main", "left", "right", "spare"]
IDS = list("abcdef")
PRODUCERS, KEYS = ["p", "q"], ["k", "j"]

branch_names = st.sampled_from(BRANCHES)
some_ids = st.lists(st.sampled_from(IDS), min_size=1, max_size=4, unique=True)
some_values = st.sampled_from(["x", "y", "z", None])
picks = st.integers(0, 1000)


@dataclass(eq=False)
class Line:
    """One life of a branch or pin: the lines that it descends from, and the commits that were merged into it."""

    origins: set
    sources: set = field(default_factory=set)


@dataclass(eq=False)
class Point:
    """A commit, as the model knows it."""

    id: str
    content: Content
    parents: tuple = ()
    line: Line | None = None
    digest: str = ""

    def lines(self):
        """Those along its first parents."""
        return {self.line} | (self.parents[0].lines() if self.parents else set())

    def history(self):
        found, todo = {}, [self]
        while todo:
            point = todo.pop()
            if point.id not in found:
                found[point.id] = point
                todo += point.parents
        return found


class Histories(RuleBasedStateMachine):
    def __init__(self):
        super().__init__()
        self.folder = tempfile.TemporaryDirectory()
        self.store = hedgerow.connect(self.folder.name)
        self.heads, self.pins = {}, {}
        self.lines = {}
        self.answers = []

    @initialize()
    def start(self):
        self.create("main", None)
        self.import_rows("main", IDS[:2], 1)
        self.create("left", 0)
        self.create("right", 0)

    def teardown(self):
        try:
            for name, point in (self.heads | self.pins).items():
                self.check(name, point)
                assert [commit.id for commit in self.store.log(name, limit=1)] == [point.id]
                assert sorted(c.id for c in self.store.log(name, merged=True)) == sorted(point.history())
            assert (sorted(self.store.branches()), sorted(self.store.pins())) == (
                sorted(self.heads),
                sorted(self.pins),
            )
        finally:
            self.folder.cleanup()

    def branch(self, name):
        return name if name in self.heads else "main"

    def source(self, pick):
        """A ref and its commit: usually a branch, sometimes a pin or any commit that a ref reaches."""
        refs = self.heads | self.pins
        if pick % 4 == 3:
            refs = {id: point for head in refs.values() for id, point in head.history().items()}
        return list(refs.items())[pick // 4 % len(refs)]

    @rule(name=branch_names, pick=st.none() | picks)
    def create(self, name, pick):
        source, point = (None, None) if pick is None else self.source(pick)
        if name in self.heads:
            with pytest.raises(AlreadyExists):
                self.store.create_branch(name, source=source)
        else:
            self.store.create_branch(name, source=source)
            self.lines[name] = line = self.line_from(source, point)
            self.heads[name] = point or Point(self.store.snapshot(name).id, Content(), line=line)

    def line_from(self, source, point):
        parent = self.lines.get(source)
        return Line((point.lines() if point else set()) | ({parent, *parent.origins} if parent else set()))

    @rule(name=branch_names)
    def delete(self, name):
        """The main branch stays for the other rules, so it is only asked whether it could go."""
        if name not in self.heads:
            return
        point, line = self.heads[name], self.lines[name]
        holders = [
            self.lines[other]
            for other, head in self.heads.items()
            if other != name and point.id in head.history() and line not in self.lines[other].origins
        ]
        [is_merged] = (ref.merged for ref in self.store.refs() if ref.name == name)
        if is_merged:
            assert holders or not point.parents
        else:
            assert point.parents
            assert not any(holder is point.line or point in holder.sources for holder in holders)
        if name != "main":
            with nullcontext() if is_merged else pytest.raises(NotMerged):
                self.store.delete_branch(name)
            if not is_merged:
                self.store.delete_branch(name, force=True)
            del self.heads[name], self.lines[name]

    @rule(names=st.permutations(BRANCHES), size=st.integers(2, 3))
    def merge_in_a_ring_and_delete(self, names, size):
        ring = [name for name in names if name in self.heads][:size]
        for source, into in zip(ring, ring[1:] + ring[:1], strict=True):
            self.merge_ref(source, self.heads[source], into, "source")
        for name in ring:
            self.delete(name)

    @rule(pick=picks)
    def pin(self, pick):
        name, (source, point) = f"pin{len(self.pins)}", self.source(pick)
        assert self.store.pin(source, name).id == point.id
        self.pins[name], self.lines[name] = point, self.line_from(source, point)

    @rule(name=branch_names, ids=some_ids, variant=st.integers(0, 11))
    def import_rows(self, name, ids, variant):
        name = self.branch(name)
        rows = {id: {"payload": id.encode()} for id in ids}
        if variant == 11:
            rows[ids[0]]["note"] = "odd"
        schema = [("id", pa.string()), ("payload", pa.binary()), ("note", pa.string())][: 2 + variant % 2]
        data = pa.Table.from_pylist([{"id": id, **row} for id, row in rows.items()], pa.schema(schema))
        branch = self.store.branch(name)
        expected = self.heads[name].content.imported(rows, False, len(self.answers))
        if commit := self.apply(name, lambda op_id: branch.import_rows(data, op_id=op_id), *expected):
            assert commit.added + commit.unchanged == len(rows)

    @rule(
        name=branch_names,
        producer=st.sampled_from(PRODUCERS),
        ids=some_ids,
        replace=st.booleans(),
        data=st.data(),
    )
    def attach(self, name, producer, ids, replace, data):
        keys = data.draw(st.lists(st.sampled_from(KEYS), min_size=1, unique=True))
        column = st.lists(some_values, min_size=len(ids), max_size=len(ids))
        self.write_keys(name, producer, ids, {key: data.draw(column) for key in keys}, replace)

    @rule(name=branch_names, id=st.sampled_from(["a", "c"]), value=some_values)
    def replace_a_busy_cell(self, name, id, value):
        if id not in self.heads[self.branch(name)].content.rows:
            self.import_rows(name, [id], 0)
        self.write_keys(name, "p", [id], {"k": [value]}, True)

    def write_keys(self, name, producer, ids, columns, replace):
        name = self.branch(name)
        branch, content = self.store.branch(name), self.heads[name].content
        data = pa.table({"id": ids, **columns})
        if known := [id for id in ids if id in content.rows]:
            data = data.filter([id in known for id in ids])
        else:
            with pytest.raises(NotFound):
                branch.attach(producer, data, replace=replace)
            return
        values = {(row["id"], producer, key): row[key] for row in data.to_pylist() for key in columns}
        expected = content.attached(values, replace, len(self.answers))
        if commit := self.apply(name, lambda op_id: branch.attach(producer, data, replace, op_id), *expected):
            assert commit.added + commit.unchanged == len(values)

    @rule(pick=picks, into=branch_names, prefer=st.sampled_from([None, None, "into", "source"]))
    def merge(self, pick, into, prefer):
        self.merge_ref(*self.source(pick), self.branch(into), prefer)

    @rule(one=branch_names, other=branch_names, prefer=st.sampled_from([None, "into", "source"]))
    def criss_cross(self, one, other, prefer):
        one, other = self.branch(one), self.branch(other)
        before = self.heads[other]
        self.merge_ref(one, self.heads[one], other, prefer)
        self.merge_ref(before.id, before, one, prefer)

    def merge_ref(self, source, point, into, prefer):
        if source == into:
            return
        taken_in = point.id in self.heads[into].history()
        expected = self.heads[into].content.merged(point.content, prefer, len(self.answers))
        if commit := self.apply(
            into, lambda op_id: self.store.merge(source, into, prefer, op_id), *expected, point
        ):
            assert 0 <= commit.unchanged <= (0 if taken_in else point.content.size() - commit.added)
            self.lines[into].sources.add(point)

    @rule(pick=picks)
    def replay(self, pick):
        call, answer = self.answers[pick % len(self.answers)]
        assert answer_of(call) == answer
        assert {name: self.store.snapshot(name).id for name in self.heads} == {
            n: p.id for n, p in self.heads.items()
        }

    @rule(pick=picks)
    def read(self, pick):
        self.check(*self.source(pick))

    def apply(self, name, operation, content, clashes, *merged):
        """Runs a write or a merge, which must make `content` or name `clashes`."""
        head, op_id = self.heads[name], f"op{len(self.answers)}"
        answer = answer_of(call := lambda: operation(op_id))
        self.answers.append((call, answer))
        if clashes:
            assert answer == (len(clashes), clashes)
            assert self.store.snapshot(name).id == head.id
            return None
        assert isinstance(answer, hedgerow.Commit)
        assert set(answer.parents) == {head.id, *(point.id for point in merged)}
        assert answer.parents[0] == head.id
        assert (answer.added, answer.removed) == content.counts_since(head.content, bool(merged))
        self.heads[name] = Point(answer.id, content, (head, *merged), self.lines[name])
        self.check(name, self.heads[name])
        return answer

    def check(self, ref, point):
        snapshot, rows, cells = self.store.snapshot(ref), point.content.rows, point.content.values
        scanned = without_nulls(snapshot.scan().read_all())
        order = [row["id"] for row in scanned]
        assert sorted(scanned, key=lambda row: row["id"]) == point.content.samples()
        assert without_nulls(snapshot.get(order[::-1])) == scanned[::-1]
        assert (snapshot.id, snapshot.count()) == (point.id, len(rows))
        for absent in sorted(set(IDS) - set(rows))[:1]:
            with pytest.raises(NotFound):
                snapshot.get([absent])
        for producer in PRODUCERS:
            for key in KEYS:
                missing = [id for id in order if (id, producer, key) not in cells]
                assert snapshot.missing(producer, key).read_all()["id"].to_pylist() == missing
                among = snapshot.missing(producer, key, order[1:]).read_all()["id"].to_pylist()
                assert sorted(among) == sorted(set(missing) - set(order[:1]))
                assert snapshot.count(f"{producer}/{key}") == len(rows) - len(missing)
        digest = snapshot.digest()
        assert point.digest in ("", digest)
        point.digest = digest


@pytest.mark.parametrize("number", range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "4"))))
def test_the_store_agrees_with_the_model(number):
    limits = settings(
        max_examples=6,
        phases=[Phase.generate],
        stateful_step_count=60,
        deadline=None,
        database=None,
        suppress_health_check=list(HealthCheck),
    )
    run_state_machine_as_test(seed(number)(lambda: Histories()), settings=limits)
