"""Random histories full of removals, detaches, replaced rows and reverts, on the store and on the plain model.

A history is a list of seeds, one for each step, so a failure can be shortened by leaving steps out.
`HEDGEROW_MODEL_SEEDS=200 pytest -n auto tests/model` searches for longer.
"""

import os
import random
import re
from collections import Counter
from dataclasses import dataclass, field
from itertools import chain, permutations

import pyarrow as pa
import pytest
from plain_model import GONE, Content, answer_of, without_nulls
from reverted_merges import concerns_a_merge, first_parents, may_refuse, refusing_reverts, reverted_sources

import hedgerow
from hedgerow import Commit, InvalidInput, NotFound

BRANCHES = ["main", "left", "right"]
COLUMNS = [("p", "k"), ("p", "j"), ("q", "k"), ("q", "typed")]
STEPS = 60


@dataclass(eq=False)
class Point:
    """A commit, as the model knows it."""

    id: str
    content: Content = field(default_factory=Content)
    parents: tuple = ()
    undone: "Point | None" = None
    subset_of: "Point | None" = None
    digest: str = ""

    def __post_init__(self):
        self.history = {self}.union(*(parent.history for parent in self.parents))

    @property
    def changes_something(self):
        return self.content.held != self.parents[0].content.held


def meets_a_revert_anew(head, source):
    """Whether a revert of a merge, which the source lacks, came after the target last merged this very commit."""
    earlier = next((each.history for each in first_parents(head) if each.parents[1:] == (source,)), set())
    return any(each.undone and concerns_a_merge(each) for each in head.history - source.history - earlier)


def values_met(head):
    """Each (place, value) that it has had. The cells of a subset keep their pasts."""
    met = set()
    for point in head.history:
        cells = point.content.cells
        met |= {(place, cell.value) for place, cell in cells.items()}
        if point.subset_of:
            met |= {(place, value) for place, value in values_met(point.subset_of) if place in cells}
    return met


def check_refusal(answer, clashes):
    """A column whose types clash is named once, in place of the rivals that differ in it. All others are listed."""
    total, named = answer
    columns, of_types = ({place for place in places if place[0] is None} for places in (named, clashes))
    assert {key for _, _, key in columns - of_types} <= {"typed", "note"}
    assert named - columns <= clashes
    assert total == len(named)
    stood_for = {(producer, producer and key) for _, producer, key in columns}
    assert {place[1:] for place in clashes - of_types - named} <= stood_for


def payloads(store, ref, id):
    rows = store.snapshot(ref).scan().read_all().to_pylist()
    return [row.get("payload") for row in rows if row["id"] == id]


class History:
    def __init__(self, store, other_store, id_count):
        self.store, self.other_store, self.ids = store, other_store, [f"s{i:03}" for i in range(id_count)]
        self.heads, self.points, self.writes, self.answers, self.told = {}, [], [], [], []
        self.forks, self.lines = 0, {}
        """A branch that is deleted and made again is another line."""
        store.create_branch("main")
        self.heads["main"] = Point(store.snapshot("main").id, Content(line="main"))
        for name in BRANCHES[1:]:
            self.fork(name, self.heads["main"])

    def run(self, seeds):
        weights = {
            self.import_rows: 5,
            self.attach: 6,
            self.remove: 2,
            self.detach: 2,
            self.revert: 4,
            self.merge: 6,
            self.criss_cross: 1,
            self.merge_older_branch: 2,
            self.write_again: 3,
            self.replay: 0.5,
            self.read: 2,
            self.merge_in_every_order: 0.4,
        }
        for seed in seeds:
            self.rng = random.Random(seed)
            [step] = self.rng.choices(list(weights), list(weights.values()))
            step(self.rng.choice(BRANCHES))
        for point in self.points[::5]:
            assert self.store.snapshot(point.id).digest() == point.digest
        checked = self.store.check()
        assert (checked.missing, checked.damaged) == (0, 0)

    @property
    def turn(self):
        return len(self.answers)

    def fork(self, name, point):
        self.store.create_branch(name, source=point.id)
        self.heads[name], self.lines[name] = point, f"{name} {self.forks}"
        self.told.append(f"{name} starts at {self.label(point)}")
        return name

    def new_branch(self, point):
        self.forks += 1
        return self.fork(f"fork{self.forks}", point)

    def label(self, point):
        return f"#{self.points.index(point)}" if point in self.points else "the start"

    def some(self, ids):
        share = self.rng.choice([0.15, 0.5, 0.5, 1])
        chosen = [id for id in self.ids if self.rng.random() < share and id in ids]
        return self.rng.sample(chosen, len(chosen)) or sorted(ids)[:1]

    def recent(self, points):
        return points[-1 - int(self.rng.random() ** 2 * len(points))]

    def import_rows(self, name):
        rng, ids = self.rng, self.some(self.ids)
        rows = {id: {"payload": id.encode()} for id in ids}
        odd = rng.choice([{}, {}, {}, {"payload": b"other"}, {"note": "a"}, {"note": "b"}, {"note": 1}])
        if "payload" in odd:
            rows |= dict.fromkeys(self.some(ids), odd)
        else:
            rows = {id: row | odd for id, row in rows.items()}
        dice = rng.random()
        self.write(name, self.write_rows, rows, dice < 0.4, dice < 0.25)

    def attach(self, name):
        rng, rows = self.rng, self.heads[name].content.rows
        if not rows:
            return self.import_rows(name)
        ids, producer = self.some(rows), rng.choice("ppq")
        keys = [key for owner, key in COLUMNS if owner == producer]
        values = {}
        for key in rng.choice([keys, keys[:1], keys[1:]]):
            pool = rng.choice(
                [["x"], [1], [1, 2]] if key == "typed" else [["x"], ["x"], ["y"], ["x", "y", "z", None]]
            )
            values |= {(id, producer, key): rng.choice(pool) for id in ids}
        self.write(name, self.write_keys, values, rng.random() < 0.4)

    def write(self, name, how, *args):
        self.writes.append((how, args))
        how(name, *args)

    def write_again(self, name):
        """A retry under a new op id, or a twin on another branch."""
        if self.writes:
            how, args = self.recent(self.writes)
            how(name, *args)

    def write_rows(self, name, rows, replace, restore=False):
        content = self.heads[name].content
        whole = {id: content.corrected(id, row, restore) if replace else row for id, row in rows.items()}
        self.told.append(f"{name}: import {rows} {replace=} {restore=}")

        def call(op_id):
            return self.store.branch(name).import_rows(
                table_of(rows), op_id, replace=replace, restore=restore
            )

        if Content().imported(rows, False, 0)[0].clashes_with(content):
            with pytest.raises(InvalidInput, match="note"):
                call(None)
        elif commit := self.apply(name, call, *content.imported(whole, replace, self.turn, restore)):
            assert commit.unchanged == sum(content.rows.get(id) == row for id, row in whole.items())

    def write_keys(self, name, values, replace):
        content, columns = self.heads[name].content, {}
        self.told.append(f"{name}: attach {values} {replace=}")
        ids, [producer] = list({id: 0 for id, _, _ in values}), {producer for _, producer, _ in values}
        for (_, _, key), value in values.items():
            columns.setdefault(key, []).append(value)

        def call(op_id):
            return self.store.branch(name).attach(producer, pa.table({"id": ids} | columns), replace, op_id)

        kinds = {type(value) for value in columns.get("typed", ())}
        if kinds and len(kinds | content.types()["q", "typed"]) > 1:
            with pytest.raises(InvalidInput, match="typed"):
                call(None)
        elif set(ids) - set(content.rows):
            with pytest.raises(NotFound):
                call(None)
        elif commit := self.apply(name, call, *content.attached(values, replace, self.turn)):
            assert commit.added + commit.unchanged == len(values)

    def remove(self, name):
        content, branch = self.heads[name].content, self.store.branch(name)
        known = content.ids
        if unknown := sorted(set(self.ids) - known)[:1]:
            with pytest.raises(NotFound):
                branch.remove([*content.rows, *unknown])
        ids = self.some(known)
        self.told.append(f"{name}: remove {ids}")
        expected = content.without(lambda place: place.id in ids and not place.producer, self.turn)
        commit = self.apply(name, lambda op_id: branch.remove(ids, op_id), *expected)
        assert commit.unchanged == len(set(ids) - set(content.rows))

    def detach(self, name):
        rng, content = self.rng, self.heads[name].content
        if not (columns := sorted({place[1:3] for place in content.held if place.producer})):
            return self.attach(name)
        producer, key = rng.choice(columns)
        keys, ids = rng.choice([None, [key]]), rng.choice([None, self.some(content.ids)])
        self.told.append(f"{name}: detach {producer} {keys} {ids}")
        expected = content.without(
            lambda p: p.producer == producer and p.key in (keys or [p.key]) and p.id in (ids or [p.id]),
            self.turn,
        )
        self.apply(name, lambda op_id: self.store.branch(name).detach(producer, keys, ids, op_id), *expected)

    def revert(self, name):
        head = self.heads[name]
        points = [p for p in self.points if p in head.history] if self.rng.random() < 0.9 else self.points
        if not points:
            return
        point = self.recent(points)
        self.told.append(f"{name}: revert {self.label(point)}")
        if not head.content.has_had(point.parents[0].content, point.content):
            with pytest.raises(InvalidInput, match="needs its whole commit"):
                self.store.revert(point.id, name)
            assert self.store.snapshot(name).id == head.id
            return
        expected = head.content.reverted(point.parents[0].content, point.content, self.turn)
        if self.apply(name, lambda op_id: self.store.revert(point.id, name, op_id), *expected):
            self.heads[name].undone = point

    def merge(self, into):
        source = self.rng.choice([name for name in BRANCHES if name != into])
        self.merge_point(source, self.heads[source], into, self.prefer())

    def prefer(self):
        return self.rng.choice([None, None, "into", "source"])

    def criss_cross(self, one):
        other = self.rng.choice([name for name in BRANCHES if name != one])
        before = self.heads[other]
        self.merge_point(one, self.heads[one], other, self.prefer())
        self.merge_point(before.id, before, one, self.prefer())

    def merge_older_branch(self, into):
        """One write on a fork of an earlier commit, as a job that was still open would make it."""
        name = self.new_branch(
            self.recent([p for p in self.points if p in self.heads[into].history] or [self.heads[into]])
        )
        self.rng.choice([self.write_again, self.attach, self.import_rows, self.remove, self.detach])(name)
        self.merge_point(name, self.heads[name], into, self.prefer())

    def merge_in_every_order(self, _):
        points, ends = [self.heads[name] for name in BRANCHES], []
        for first, *others in permutations(points):
            name = self.new_branch(first)
            if all(self.merge_point(point.id, point, name, None) for point in others):
                ends.append(self.heads[name].content.held)
        assert all(end == ends[0] for end in ends)

    def merge_point(self, source, point, into, prefer):
        head = self.heads[into]
        self.told.append(f"{into}: merge {source[:8]} at {self.label(point)} {prefer=}")

        def call(op_id):
            return self.store.merge(source, into, prefer, op_id)

        if revert := self.refusing_revert(source, point, into, prefer):
            with pytest.raises(hedgerow.Conflict, match=f"the revert {revert.id}"):
                call(None)
            return None
        content, clashes = head.content.merged(point.content, prefer, self.turn)
        if commit := self.apply(into, call, content, clashes, point):
            # What the source shows and the result does not, must be counted, unless the target knew it already.
            vanished = point.content.live.keys() - content.live.keys()
            met = values_met(head)
            news = {place for place in vanished if (place, point.content.live[place]) not in met}
            assert len(news) <= commit.suppressed
            brought = {place for place, cell in point.content.cells.items() if cell.value is not GONE}
            assert commit.suppressed <= sum(
                content.live.get(p, GONE) != point.content.cells[p].value for p in brought
            )
            assert commit.added + commit.unchanged + commit.suppressed <= len(
                brought | content.live.keys() - head.content.live.keys()
            )
            if point in head.history:
                if meets_a_revert_anew(head, point):
                    assert (commit.added, commit.unchanged, commit.removed) == (0, 0, 0)
                else:
                    self.check_repeated(commit)
        return commit

    def refusing_revert(self, source, point, into, prefer):
        try:
            self.store.merge(source, into, prefer, dry_run=True)
        except hedgerow.Conflict as conflict:
            if conflict.cells.select(["id", "key"]).to_pylist() == [{"id": None, "key": None}]:
                [revert] = [each for each in self.points if f"the revert {each.id}" in str(conflict)]
                assert may_refuse(revert, point)
                return revert
        assert not any(refusing_reverts(self.heads[into], point))
        assert point not in reverted_sources(self.heads[into])
        return None

    def check_repeated(self, merge):
        assert (merge.added, merge.unchanged, merge.removed, merge.suppressed) == (0, 0, 0, 0)

    def replay(self, _):
        if self.answers:
            call, answer = self.rng.choice(self.answers)
            assert answer_of(call) == answer

    def apply(self, name, operation, content, clashes, *merged):
        """Runs an operation, which must make `content` or name `clashes`."""
        head, op_id = self.heads[name], f"op{len(self.answers)}"
        answer = answer_of(call := lambda: operation(op_id))
        self.answers.append((call, answer))
        if clashes:
            self.told[-1] += " (refused)"
            assert not isinstance(answer, Commit), clashes
            check_refusal(answer, clashes)
            assert self.store.snapshot(name).id == head.id
            return None
        assert isinstance(answer, Commit)
        content.line = self.lines.get(name, name)
        self.heads[name] = point = Point(answer.id, content, (head, *merged))
        self.points.append(point)
        self.told[-1] += f" = {self.label(point)}"
        self.check(point)
        assert (answer.added, answer.removed) == content.counts_since(head.content, bool(merged))
        assert merged or not answer.suppressed
        self.check_diff(head, point)
        return answer

    def check(self, point):
        snapshot, content = self.store.snapshot(point.id), point.content
        table = snapshot.scan().read_all()
        scanned, order = without_nulls(table), table["id"].to_pylist()
        assert sorted(scanned, key=lambda row: row["id"]) == content.samples()
        assert snapshot.count() == len(order)
        self.check_columns(snapshot, table, content)
        digest = snapshot.digest()
        assert point.digest in ("", digest)
        point.digest = digest
        return snapshot, scanned, order

    def check_columns(self, snapshot, table, content):
        assert snapshot.keys() == Counter(
            f"{producer}/{key}" for _, producer, key in content.values if producer
        )
        columns = {name for row in content.rows.values() for name in row}
        assert set(table.column_names) == {"id", *columns, *snapshot.keys()}
        assert snapshot.schema == table.schema

    def read(self, name):
        if not self.points:
            return
        rng, point = self.rng, self.recent(self.points)
        self.told.append(f"read {self.label(point)}")
        snapshot, scanned, order = self.check(point)
        assert without_nulls(snapshot.get(order[::-1])) == scanned[::-1]
        for absent in sorted(set(self.ids) - set(order))[:1]:
            with pytest.raises(NotFound):
                snapshot.get([absent])
        for shuffle in None, 7:
            shards = [
                without_nulls(snapshot.scan(shard=(i, 3), shuffle=shuffle).read_all()) for i in range(3)
            ]
            assert max(map(len, shards)) - min(map(len, shards)) <= 1
            assert sorted(chain(*shards), key=lambda row: row["id"]) == point.content.samples()
        for producer, key in COLUMNS:
            missing = [id for id in order if (id, producer, key) not in point.content.values]
            assert snapshot.missing(producer, key).read_all()["id"].to_pylist() == missing
            among = snapshot.missing(producer, key, order[1:]).read_all()["id"].to_pylist()
            assert sorted(among) == sorted(set(missing) - set(order[:1]))
            assert snapshot.count(f"{producer}/{key}") == len(order) - len(missing)
        self.check_diff(point, self.heads[name])
        self.check_diff(rng.choice(self.points), point)
        for id in self.some(point.content.ids)[:3]:
            self.check_history(point, id)
        self.store.pin(point.id, pin := f"pin{len(self.told)}")
        assert self.copy(pin).digest() == point.digest

    def copy_all_the_same(self, pin):
        """Undos that cannot be carried refuse a copy, which changes nothing, until it is asked for as stored."""
        before = self.other_store.refs()
        try:
            return self.store.copy(pin, self.other_store)
        except hedgerow.LeftBehind:
            assert self.other_store.refs() == before
            return self.store.copy(pin, self.other_store, as_stored=True)

    def copy(self, pin):
        """It may then be refused only for audio that would leak, and must go through once the receiver has that."""
        before = self.other_store.refs()
        try:
            return self.copy_all_the_same(pin)
        except hedgerow.HedgerowError as error:
            if not (named := re.search(r"never had: the one that '(\w+)' has in commit (\w+)", str(error))):
                raise
        id, commit = named.groups()
        assert self.other_store.refs() == before
        (payload,) = payloads(self.store, commit, id)
        received = {each.id for ref in before for each in self.other_store.log(ref.name, merged=True)}
        assert payload not in payloads(self.store, pin, id)
        assert not any(payload in payloads(self.other_store, each, id) for each in received)
        sent = (ref.name for ref in before if ref.name in self.store.pins())
        earlier = {each.id for name in sent for each in self.store.log(name, merged=True)}
        assert any(payload in payloads(self.store, each, id) for each in earlier), (
            "it is new since the last copy"
        )
        self.store.pin(commit, given := f"{pin}-needs-{len(before)}")
        self.copy_all_the_same(given)
        return self.copy(pin)

    def check_history(self, point, id):
        origins = self.store.history(point.id, id)
        current = [each for each in origins if each.state == "current"]
        assert Counter((each.producer, each.key) for each in current).most_common(1)[0][1] == 1
        shown = {(id, o.producer, o.key): o.value for o in current if not o.is_removal}
        assert shown == {
            p: value if p[1] else None for p, value in point.content.values.items() if p[0] == id
        }
        by_id = {each.id: each for each in self.points}
        for origin in origins:
            commit = by_id[origin.commit.id]
            if origin.producer and len(commit.parents) == 1:
                cells = commit.content.cells.items()
                written = GONE if origin.is_removal else origin.value
                assert written in [
                    cell.value for p, cell in cells if p[:3] == (id, origin.producer, origin.key)
                ]
            # A merge invents no value, though it can leave a cell empty.
            assert len(commit.parents) == 1 or origin.is_removal

    def check_diff(self, old, new):
        before, after = old.content.values, new.content.values
        expected = [
            (*place, "added" if place not in before else "removed" if place not in after else "changed")
            for place in before.keys() | after.keys()
            if before.get(place, GONE) != after.get(place, GONE)
        ]
        found = self.store.diff(old.id, new.id).read_all().to_pylist()
        assert Counter(tuple(cell.values()) for cell in found) == Counter(expected)


def table_of(rows):
    return pa.Table.from_pylist([{"id": id, **row} for id, row in rows.items()])


def shrink_limits(monkeypatch, rows):
    """Make writes of several segments, and move every mask into the tree soon."""
    for module in "format.segment", "engine.undoing.undo", "engine.undoing.erasing", "engine.drafting.moves":
        monkeypatch.setattr(f"hedgerow.{module}.MAX_ROWS", rows)
    monkeypatch.setattr("hedgerow.values.light._LEAST_COUNTED", 1)
    for tail in "SHARED_TAIL", "PRIVATE_TAIL":
        monkeypatch.setattr(f"hedgerow.engine.landing.batch.{tail}", 6)


SHAPES = {"few ids": (3, None), "tiny segments": (7, 3), "large masks": (110, 90)}


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("number", range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "3"))))
def test_undoing_agrees_with_the_model(tmp_path, monkeypatch, number, shape):
    id_count, segment_rows = SHAPES[shape]
    if segment_rows:
        shrink_limits(monkeypatch, segment_rows)
    history = History(*(hedgerow.connect(tmp_path / name) for name in ("store", "copies")), id_count)
    try:
        history.run(range(number * STEPS, (number + 1) * STEPS))
    except BaseException:
        print(*(line[:300] for line in history.told), sep="\n")
        raise


def test_a_clash_of_types_is_listed_with_the_other_conflicts(tmp_path):
    history = History(hedgerow.connect(tmp_path), None, 2)
    for name, note in ("main", 1), ("left", "a"):
        history.write_rows(name, {"s000": {"note": note}}, False)
        history.write_rows(name, {"s001": {"payload": b"same"}}, False)
        history.write_keys(name, {("s001", "p", "k"): name}, False)
    history.merge_point("left", history.heads["left"], "main", None)
    assert history.answers[-1][1] == (2, {(None, None, "note"), ("s001", "p", "k")})


@pytest.mark.parametrize("shape", ["few ids", "tiny segments"])
def test_jobs_from_before_the_first_copy_are_copied(tmp_path, monkeypatch, shape):
    """One has a column in an older type, and one removes a row that no copy had."""
    test_undoing_agrees_with_the_model(tmp_path, monkeypatch, 6, shape)


def test_a_pin_is_copied_past_merges_in_every_order(tmp_path, monkeypatch):
    test_undoing_agrees_with_the_model(tmp_path, monkeypatch, 20, "tiny segments")


def test_a_pin_is_copied_past_a_merge_that_changed_a_columns_type(tmp_path, monkeypatch):
    test_undoing_agrees_with_the_model(tmp_path, monkeypatch, 23, "tiny segments")
