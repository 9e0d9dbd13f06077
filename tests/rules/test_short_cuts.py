"""The engine leaves most cells unread, or settles them as arrays. That must equal putting every cell to the rules.

Random histories run on a folder, and on dictionaries of cells that only `merge_rules.rule` changes.
`HEDGEROW_MODEL_SEEDS=200 pytest -n auto tests/rules` searches for longer.
"""

import os
import random

import pyarrow as pa
import pytest

import hedgerow
from hedgerow import values
from hedgerow.api.access import Permit
from hedgerow.engine.cells import reruns
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.rules import merge_rules
from hedgerow.engine.rules.merge_rules import EMPTY, Cell, Occasion, Removal, are_equal

BRANCHES, IDS, KEYS, STEPS = "ABC", "ab", "jk", 70
ROWS = {payload * 12 + note.encode() * 12: (payload, note) for payload in (b"P", b"Q") for note in "mn"}


class Both:
    """A row's cell is at (id,), and a value's at (id, payload, key)."""

    def __init__(self, store, rng, plans):
        self.store, self.rng, self.plans = store, rng, plans
        self.cells, self.commits, self.time, self.values = {name: {} for name in BRANCHES}, [], 0, {}
        for name in BRANCHES:
            store.create_branch(name)

    def payloads(self, name):
        cells = self.cells[name].items()
        return {place[0]: ROWS[cell.content][0] for place, cell in cells if len(place) == 1 and cell.content}

    def some(self, items):
        return self.rng.sample(sorted(items), self.rng.randint(1, len(items)))

    def apply(self, name, offers, policy, call):
        self.time += 1
        old, now = self.cells[name], Occasion(self.time, str(self.time).encode())
        ruled = {p: merge_rules.rule(old.get(p, EMPTY), cell, policy, now) for p, cell in offers.items()}
        if policy not in merge_rules.MERGES:
            offers = {place: Cell.first(cell.content, 0) for place, cell in offers.items()}
        print(name, policy, {place: self.told(cell) for place, cell in offers.items()})
        if refused := [place for place, cell in ruled.items() if isinstance(cell, str)]:
            with pytest.raises(hedgerow.Conflict) as conflict:
                call()
            assert (policy == "attach" and len(refused[0]) == 1) or conflict.value.total == len(refused)
            return
        commit, self.cells[name] = call(), old | ruled
        if policy not in merge_rules.MERGES:
            self.commits.append((name, commit.id, old, self.cells[name]))
        if Draft.is_protected and self.plans:
            expected = any(merge_rules.supersedes(old.get(p, EMPTY), offers[p], ruled[p]) for p in ruled)
            assert self.plans.pop().change.supersedes == expected
        self.check(name)

    def told(self, cell):
        return ROWS.get(cell.content) or self.values.get(cell.content, "absent")

    def check(self, name):
        cells, snapshot = self.cells[name], self.store.snapshot(name)
        rows = {row["id"]: row for row in snapshot.scan().read_all().to_pylist()}
        assert {id: (row["payload"], row["note"]) for id, row in rows.items()} == {
            id: ROWS[cells[id,].content] for id in self.payloads(name)
        }
        for key in KEYS:
            found = {id: cells.get((id, row["payload"], key), EMPTY).content for id, row in rows.items()}
            missing = snapshot.missing("p", key).read_all()["id"].to_pylist()
            assert {id: row[f"p/{key}"] for id, row in rows.items() if id not in missing} == {
                id: self.values[content] for id, content in found.items() if content
            }
            assert snapshot.count(f"p/{key}") == len(rows) - len(missing)

    def import_rows(self, name):
        contents = {id: self.rng.choices(list(ROWS), [8, 1, 1, 0])[0] for id in self.some(IDS)}
        payloads, notes = zip(*map(ROWS.get, contents.values()), strict=True)
        data, replace = {"id": list(contents), "payload": payloads, "note": notes}, self.rng.random() < 0.5
        offers = {(id,): Cell.first(content, 0) for id, content in contents.items()}
        policy = self.rng.choice(["replace", "restore", "restore"]) if replace else "attach"
        how = {policy: True} if replace else {}
        self.apply(name, offers, policy, lambda: self.store.branch(name).import_rows(data, **how))

    def attach(self, name):
        if not (payloads := self.payloads(name)):
            return self.import_rows(name)
        ids, offers, replace = self.some(payloads), {}, self.rng.random() < 0.5
        data = {
            key: pa.array(self.rng.choices(["x", "y", None], [4, 2, 1], k=len(ids)))
            for key in self.some(KEYS)
        }
        for key, array in data.items():
            for id, content, value in zip(
                ids, values.content_names(array).tolist(), array.tolist(), strict=True
            ):
                self.values[content], offers[id, payloads[id], key] = value, Cell.first(content, 0)
        policy = "replace" if replace else "attach"
        self.apply(
            name, offers, policy, lambda: self.store.branch(name).attach("p", {"id": ids, **data}, replace)
        )

    def remove(self, name):
        if payloads := self.payloads(name):
            ids = self.some(payloads)
            self.apply(
                name, {(id,): EMPTY for id in ids}, "withdraw", lambda: self.store.branch(name).remove(ids)
            )

    def detach(self, name):
        if places := [place for place, cell in self.cells[name].items() if len(place) > 1 and cell.content]:
            id, _, key = self.rng.choice(places)
            ids = self.rng.choice([None, [id]])
            offers = {p: EMPTY for p in places if p[2] == key and p[0] in (ids or IDS)}
            self.apply(name, offers, "undo", lambda: self.store.branch(name).detach("p", [key], ids))

    def revert(self, name):
        if commits := [each for each in self.commits if each[0] == name][-4:]:
            _, commit, before, after = self.rng.choice(commits)
            offers = {
                p: before.get(p, EMPTY)
                for p in after
                if not are_equal(before.get(p, EMPTY).content, after[p].content)
            }
            now = {place: self.cells[name][place].content for place in offers}
            if not all(
                are_equal(now[p], after[p].content) or are_equal(now[p], offers[p].content) for p in offers
            ):
                return
            taken = [p for p in offers if len(p) == 1 and not after[p].content]
            for p in taken:  # It also offers the withdrawals that it takes back.
                ended = {it: Removal(it, 0, True) for it in after[p].withdrawals() - before[p].withdrawals()}
                offers[p] = Cell(Cell.first(offers[p].content, 0).puts, ended, EMPTY.past)
            if ids := [p[0] for p in taken if merge_rules.is_withdrawn_since(self.cells[name][p], after[p])]:
                with pytest.raises(hedgerow.Conflict, match="withdrawn since") as conflict:
                    self.store.revert(commit, name)
                assert sorted(conflict.value.cells["id"].to_pylist()) == sorted(ids)
            else:
                self.apply(name, offers, "undo", lambda: self.store.revert(commit, name))

    def merge(self, name):
        source, prefer = (
            self.rng.choice(BRANCHES.replace(name, "")),
            self.rng.choice([None, None, "into", "source"]),
        )
        print("from", source, end=": ")
        self.apply(
            name, self.cells[source], prefer or "merge", lambda: self.store.merge(source, name, prefer)
        )

    def fork(self, name):
        source = self.rng.choice(BRANCHES.replace(name, ""))
        print(name, "starts again at", source)
        self.store.delete_branch(name, force=True)
        self.store.create_branch(name, source)
        self.cells[name], self.commits = (
            self.cells[source],
            [each for each in self.commits if each[0] != name],
        )


@pytest.mark.parametrize("seed", range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "6"))))
def test_the_engine_rules_as_the_rules_do(tmp_path, monkeypatch, seed):
    rng, plans, finish = random.Random(seed), [], Draft.finish

    async def finish_and_tell(draft, *args):
        plans[:] = [await finish(draft, *args)]
        return plans[0]

    monkeypatch.setattr(Draft, "finish", finish_and_tell)
    monkeypatch.setattr(Draft, "is_protected", seed % 2 == 0)
    monkeypatch.setattr(Permit, "require", lambda *_: None)  # It plans as for a protected branch, writes too.
    if seed % 3 == 0:
        monkeypatch.setattr(reruns, "_MOST_SCANNED", 0)
    both = Both(hedgerow.connect(tmp_path), rng, plans)
    weights = {
        both.import_rows: 3,
        both.attach: 6,
        both.remove: 1,
        both.detach: 2,
        both.revert: 2,
        both.merge: 7,
        both.fork: 1,
    }
    for step in rng.choices(list(weights), list(weights.values()), k=STEPS):
        step(rng.choice(BRANCHES))
