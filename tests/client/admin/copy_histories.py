"""Random work in three stores, with copies between them. Each copy and merge is held to four properties.

- **Exact:** a copy succeeds with the pin's content, wherever it was stopped. Only relayed work is refused, for a pin
  that it missed, and work in which the revert of a merge ended a withdrawal that a pin of both stores has.
- **No leak:** no request to the receiver holds an id, payload or value that it lacks and the pin does not show.
- **Arrives:** merged into a branch of any earlier pin that it grew from, a copy gives what that merge gives in the
  sender: the same conflicts, and the same content once those are settled. One store alone may refuse or leave out a
  cell only if an earlier pin has its removal there alone, or has reverted its merge, or was made there by a filter
  after that cell was undone. It also refuses a copied removal that meets a write which the copy lacks.
- **Stays:** no plain merge brings back a withdrawn id, unless someone who saw the withdrawal did.

Run as a program under a release, it adds that release's fixture of histories that have begun.
"""

import json
import random
import re
import tarfile
import tempfile
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from unittest.mock import patch

import pyarrow as pa

import hedgerow
from hedgerow.client.session import Session
from hedgerow.format import VERSION

PLACES = "lab", "ann", "bob"
SECRET = re.compile(r"secret-\d+-")
REFUSALS = hedgerow.Conflict, hedgerow.InvalidInput, hedgerow.NotFound
ACTS = {
    "add": 4, "correct": 3, "import_again": 2, "remove": 3, "attach": 4, "detach": 2, "revert": 2,
    "fork": 1.5, "merge": 3, "pin": 0.5, "send": 7,
}  # fmt: skip


class Stopped(Exception):
    pass


def fixture_of(version):
    return Path(__file__).parents[2] / f"format/fixtures/v{version}-copies.tar.gz"


def content(store, ref):
    rows = store.snapshot(ref).scan().read_all().to_pylist()
    return {row["id"]: {name: value for name, value in row.items() if value is not None} for row in rows}


def origins(store, ref, id):
    with suppress(hedgerow.NotFound):
        return [each for each in store.history(ref, id) if each.state != "left out"]
    return []


def removes_unseen_work(store, copy, other, id, key):
    """Whether the history of a copy has a copied removal of this cell, and lacks a write of it that the other has."""
    ours, theirs = ([it for it in origins(store, ref, id) if it.key == key] for ref in (copy, other))
    commits = [{it.commit.id for it in each} for each in (ours, theirs)]
    return any(it.is_removal and it.commit.id not in commits[1] for it in ours) and any(
        not it.is_removal and it.commit.id not in commits[0] for it in theirs
    )


def is_withdrawn(store, ref, id):
    from hedgerow.client.admin.copying.ids import Ids, withdrawn

    return bool(withdrawn(store.snapshot(ref), Ids.of([pa.table({"id": [id]})])))


def pin_message(store, name):
    return next(each.message for each in store.refs() if each.name == name)


def cells(store, ref):
    """By id and key, which is None for the row."""
    found = {}
    for id, row in content(store, ref).items():
        found[id, None] = repr(sorted(it for it in row.items() if "/" not in it[0]))
        found |= {(id, name[2:]): repr(value) for name, value in row.items() if "/" in name}
    return found


class Trial:
    """One store's merge of a pin into a branch of an earlier one. After a conflict it prefers the pin."""

    def __init__(self, store, pin, base, branch, built_on=()):
        self.store, self.pin, self.base, self.built_on = store, pin, base, built_on
        self.refusals, self.merged = [], None
        store.create_branch(branch, base)
        for prefer in None, "source":
            try:
                store.merge(pin, branch, prefer)
                self.merged = cells(store, branch)
                break
            except hedgerow.Conflict as conflict:
                self.refusals.append(conflict)
        store.delete_branch(branch, force=True)
        named = [{(it["id"], it["key"]) for it in each.cells.to_pylist()} for each in self.refusals]
        self.conflicts, self.unsettled, *_ = *named, set(), set()

    def __str__(self):
        return f"{self.refusals} {self.merged}"

    def differences(self, other):
        """Each cell that only this store refuses or leaves out, with the reason that the manual gives, if any."""
        if other.has_reverted_the_work():  # That refusal comes before any cell is looked at.
            return
        for cell in self.conflicts - other.conflicts | self.unsettled - other.unsettled:
            if not cell[0]:
                yield cell, self.has_reverted_the_work() and "reverted merges"
            elif cell in self.unsettled:
                yield cell, self.is_stale(*cell) and "stale for a subset"
            elif removes_unseen_work(self.store, self.pin, self.base, *cell):
                yield cell, "a copied removal meets unseen work"
            else:
                yield cell, self.is_unseen_by(other, *cell) and "conflicts with unseen removals"
        if None in (self.merged, other.merged):
            return
        for cell, value in other.merged.items() - self.merged.items():
            if cell in self.merged:
                yield cell, False
            elif value == (cells(self.store, self.base) | cells(self.store, self.pin)).get(cell):
                yield cell, self.is_unseen_by(other, *cell) and "left out by unseen removals"
            else:
                is_restored = (cell[0], None) in other.conflicts - self.conflicts
                yield cell, is_restored and other.had_hidden(cell, value) and "keys of restored rows"

    def had_hidden(self, cell, value):
        removals = [it for it in origins(self.store, self.base, cell[0]) if it.is_removal and not it.key]
        before = [cells(self.store, it.commit.parents[0]).get(cell) for it in removals]
        return cell[0] not in content(self.store, self.base) and value in before

    def removals(self, pin, id, key):
        """Of this cell or its row, each with what it took if that showed."""
        found = Counter(["withdrawn"] * is_withdrawn(self.store, pin, id))
        for each in origins(self.store, pin, id):
            if each.is_removal and each.key in (None, key):
                found[each.key, cells(self.store, each.commit.parents[0]).get((id, each.key))] += 1
        return found

    def is_unseen_by(self, other, id, key):
        """The side that lacks the cell has a removal of it only here. A copy has those of its bases."""
        sides = {self.pin: self.built_on, self.base: [self.base]}
        pins = [it for side in sides if (id, key) not in cells(self.store, side) for it in sides[side]]
        return any(self.removals(it, id, key) - other.removals(it, id, key) for it in pins)

    def is_stale(self, id, key):
        """This store made the base by a filter that rejected the sample, after this cell was replaced or removed."""
        subset = next(self.store.log(self.base))
        past = origins(self.store, subset.parents[0], id) if subset.is_subset else []
        return id not in content(self.store, self.base) and any(
            it.key == key and it.state not in ("current", "equal") for it in past
        )

    def has_reverted_the_work(self):
        work = {each.id for each in self.store.log(self.pin, merged=True)}
        return any(
            work.intersection(next(self.store.log(it.reverted)).parents[1:])
            for it in self.store.log(self.base, merged=True)
            if it.reverted and it.id in str(self.refusals)
        )


class History:
    acts = ACTS

    def __init__(self, stores, seed, prefix="", types=False, is_checked=True, saved=None):
        self.stores, self.rng, self.prefix = (
            dict(zip(PLACES, stores, strict=True)),
            random.Random(seed),
            prefix,
        )
        self.types, self.is_checked, self.told, self.tally = types, is_checked, [], Counter()
        self.commits = {}
        self.state = saved or {
            "count": 0,
            "branches": {at: [] for at in PLACES},
            "pins": {at: [] for at in PLACES},
            "known": {at: [] for at in PLACES},
            "rows": {},
            "restored": [],
        }
        self.branches, self.pins, self.known, self.rows, self.restored = map(
            self.state.get, ["branches", "pins", "known", "rows", "restored"]
        )
        if not saved:
            self.start("lab", None)
            for act in self.add, self.add, self.add, self.add, self.attach:
                act("lab", self.branches["lab"][0])

    def run(self, steps):
        for _ in range(steps):
            at = self.rng.choice([each for each in [*PLACES, "lab", "lab", "ann"] if self.branches[each]])
            branch = self.rng.choice(self.branches[at][:1] + self.branches[at])
            [act] = self.rng.choices(list(self.acts), list(self.acts.values()))
            try:
                getattr(self, act)(at, branch)
            except BaseException:
                print(*self.told, sep="\n")
                raise
        return self

    def name(self, kind):
        self.state["count"] += 1
        return f"{kind}-{self.state['count']}-"

    def secret(self, at):
        self.known[at].append(text := self.name("secret"))
        return text

    def do(self, at, told, act, branch=None):
        """The result, or the refusal."""
        try:
            result = act(self.stores[at])
        except REFUSALS as refusal:
            self.told.append(f"{at}: {told}, refused: {refusal}"[:300])
            return refusal
        self.told.append(f"{at}: {told}")
        if branch:
            self.commits.setdefault(branch, []).append((result.id, len(self.told)))
        return result

    def write(self, at, branch, call, *arguments, **options):
        def act(store):
            return getattr(store.branch(branch), call)(*arguments, **options)

        return self.do(at, f"{call} on {branch} {arguments} {options}", act, branch)

    def some(self, at, branch, most=1):
        ids = sorted(content(self.stores[at], branch))
        return self.rng.sample(ids, min(len(ids), self.rng.randint(1, most)))

    def start(self, at, source):
        self.branches[at].append(name := self.prefix + self.name("branch"))
        self.do(at, f"{name} from {source}", lambda store: store.create_branch(name, source))

    def fork(self, at, branch):
        self.start(at, self.rng.choice([branch, *self.pins[at][-1:]]))

    def add(self, at, branch):
        row = {"id": self.secret(at), "lang": self.rng.choice("xy")}
        if self.rng.random() < 0.85:
            row["payload"] = self.secret(at)
        if self.types and self.rng.random() < 0.3:
            row["note"] = self.rng.choice([1, "one"])
        self.rows[row["id"]] = row
        self.write(at, branch, "import_rows", as_table(row))

    def import_again(self, at, branch):
        """Someone has the old corpus, and may not know of a withdrawal."""
        row = self.rows[id := self.rng.choice(sorted(self.rows))]
        self.known[at] += SECRET.findall(str(row))
        how = self.rng.choice([{}, {"replace": True}, {"restore" if self.is_checked else "replace": True}])
        was_out = id not in content(self.stores[at], branch) and origins(self.stores[at], branch, id)
        if not isinstance(self.write(at, branch, "import_rows", as_table(row), **how), Exception) and was_out:
            self.restored.append(id)

    def correct(self, at, branch):
        for id in self.some(at, branch):
            column = self.rng.choice(["payload", "who", "lang"])
            value = self.rng.choice("xy") if column == "lang" else self.secret(at)
            self.write(at, branch, "import_rows", as_table({"id": id, column: value}), replace=True)

    def remove(self, at, branch):
        if ids := self.some(at, branch):
            self.write(at, branch, "remove", ids)

    def attach(self, at, branch):
        if ids := self.some(at, branch, 3):
            kind = self.rng.choice(["number", "text", "word"][: 2 + self.types])
            made = {
                "number": lambda: self.rng.randrange(3),
                "text": lambda: self.secret(at),
                "word": lambda: "one",
            }
            table = {"id": ids, "text" if kind == "text" else "k": [made[kind]() for _ in ids]}
            self.write(at, branch, "attach", "p", table, replace=True)

    def detach(self, at, branch):
        ids = self.some(at, branch) if self.rng.random() < 0.7 else None
        self.write(at, branch, "detach", "p", [self.rng.choice(["k", "text"])], ids or None)

    def revert(self, at, branch, among=3):
        if commits := self.commits.get(branch):
            (commit, step), before = self.rng.choice(commits[-among:]), content(self.stores[at], branch)
            self.do(at, f"revert step {step} on {branch}", lambda store: store.revert(commit, branch), branch)
            self.restored += content(self.stores[at], branch).keys() - before.keys()

    def merge(self, at, branch, source=None):
        store, source = self.stores[at], source or self.rng.choice(self.branches[at] + self.pins[at][-2:])
        if source == branch:
            return
        before = store.snapshot(branch).id
        done = self.do(at, f"merge {source} into {branch}", lambda it: it.merge(source, branch), branch)
        came = content(store, branch).keys() - content(store, before).keys() - set(self.restored)
        assert not [id for id in came if self.is_checked and is_withdrawn(store, before, id)], "stays"
        if isinstance(done, hedgerow.Conflict):
            self.restored += [cell["id"] for cell in done.cells.to_pylist() if cell["key"] is None]
            prefer = self.rng.choice(["into", "source"])
            self.do(at, f"prefer {prefer}", lambda it: it.merge(source, branch, prefer), branch)

    def pin(self, at, branch):
        name, where = (
            self.prefix + self.name("pin"),
            self.rng.choice([None] * 3 + ["lang == 'x'", "lang == 'y'"]),
        )
        if not isinstance(
            self.do(at, f"{name} of {branch} {where}", lambda it: it.pin(branch, name, where=where)),
            Exception,
        ):
            self.pins[at].append(name)

    def send(self, at, branch):
        to = self.rng.choice([each for each in [*PLACES, "lab", "lab", "ann"] if each != at])
        self.pin(at, branch)
        if not (unsent := [each for each in self.pins[at] if each not in self.pins[to]]):
            return
        name = self.rng.choice(unsent) if self.rng.random() < 0.25 else unsent[-1]
        sender, receiver = self.stores[at], self.stores[to]
        self.told.append(f"{at}: copy {name} to {to}")
        refs = receiver.refs()
        try:
            with self.listening(receiver) as heard:
                copied, pin = self.copy(sender, name, receiver), sender.snapshot(name)
        except hedgerow.HedgerowError as refusal:
            is_of_a_revert = "only the revert of a merge" in str(refusal)
            if self.is_checked and is_of_a_revert:
                assert receiver.refs() == refs, "exact"
                self.require_a_reverted_merge(at, to, name, str(refusal))
            elif self.is_checked:
                self.require_a_gap(at, to, name, str(refusal))
            self.tally["refused reverts" if is_of_a_revert else "refused relays"] += 1
            return
        assert (copied.digest(), copied.schema, copied.keys()) == (pin.digest(), pin.schema, pin.keys()), (
            "exact"
        )
        self.known[to] += SECRET.findall(str(content(sender, name)))
        if self.is_checked:
            assert heard <= set(self.known[to]), f"no leak: {heard - set(self.known[to])}"
            self.require_arrival(at, to, name)
        self.known[to] += heard
        self.tally.update({"copies": 1, "secrets sent": len(heard)})
        self.pins[to].append(name)
        if self.branches[to] and self.rng.random() < 0.75:
            self.merge(to, self.rng.choice(self.branches[to][:1] + self.branches[to]), name)
        else:
            self.start(to, name)

    @contextmanager
    def listening(self, receiver):
        heard, exchange = set(), Session.exchange

        def overheard(session, request, data=None):
            if session.target == receiver.session.target:
                heard.update(SECRET.findall(f"{request} {data and data.to_pylist()}"))
            return exchange(session, request, data)

        with patch.object(Session, "exchange", overheard):
            yield heard

    def copy(self, sender, name, receiver):
        for allowed in self.rng.sample(range(8), self.rng.choice([0, 0, 1, 2])):
            writes = iter(range(allowed))

            def stop(_, writes=writes):
                if next(writes, None) is None:
                    raise Stopped

            with suppress(Stopped):
                return self.copy_all_the_same(sender, name, receiver, progress=stop)
            self.tally["stops"] += 1
        return self.copy_all_the_same(sender, name, receiver)

    def copy_all_the_same(self, sender, name, receiver, **options):
        try:
            return sender.copy(name, receiver, **options)
        except hedgerow.LeftBehind:
            assert name not in {each.name for each in receiver.refs()}, "exact"
            self.tally["left behind"] += 1
            return sender.copy(name, receiver, as_stored=True, **options)

    def earlier(self, at, name):
        """The pins of a store that one of them grew from, with itself and the subsets of its past."""
        store = self.stores[at]
        past = {each.id for each in store.log(name, merged=True)}
        return [
            each
            for each in self.pins[at]
            if past & {(head := next(store.log(each))).id, *head.parents[: head.is_subset]}
        ]

    def missed(self, at, copy):
        """The pins that a store lacked when it got a copy, which grew from them or has withdrawn what they show."""
        found, new = set(), {copy}
        while new:
            found |= new
            new = {
                it for by in PLACES for pin in new & {*self.pins[by]} for it in self.earlier(by, pin)
            } - found
        everywhere = [(self.stores[each], pin) for each in PLACES for pin in self.pins[each]]
        gone = {id for it, pin in everywhere if pin in found for id in self.rows if is_withdrawn(it, pin, id)}
        found |= {pin for it, pin in everywhere if gone & content(it, pin).keys()}
        return found - {*self.pins[at][: self.pins[at].index(copy)]}

    def require_a_gap(self, at, to, name, refusal):
        """The refusal names an earlier pin that the work had missed when it came here, or that it would skip now."""
        assert "by way of a store" in refusal, f"exact: {refusal}"
        ours, theirs, earlier = self.pins[at], self.pins[to], self.earlier(at, name)
        named = {each for each in ours + theirs if repr(each) in refusal}
        copies = [each for each in earlier if "Copy of commit" in pin_message(self.stores[at], each)]
        assert copies and named & {*theirs}, f"exact: {refusal}"
        if skipped := named - {*theirs}:
            assert skipped <= {*copies} - {name}, f"exact: {refusal}"
        else:
            assert named <= {it for copy in copies for it in self.missed(at, copy)}, f"exact: {refusal}"
        assert name not in {each.name for each in self.stores[to].refs()}, "exact"

    def require_a_reverted_merge(self, at, to, name, refusal):
        """It names such a revert, a pin of both stores that lacks it, and samples that only that pin withdraws."""
        store, ids = self.stores[at], SECRET.findall(refusal)
        [other] = [each for each in self.pins[at] if repr(each) in refusal]
        [revert] = [each for each in store.log(name, merged=True) if each.id in refusal]
        assert len(next(store.log(revert.reverted)).parents) == 2, f"exact: {refusal}"
        assert revert.id not in {each.id for each in store.log(other, merged=True)}, f"exact: {refusal}"
        heads = {store.snapshot(each).id for each in self.pins[at] if each in self.pins[to]}
        assert ids and store.snapshot(other).id in heads, f"exact: {refusal}"
        for id in ids:
            assert is_withdrawn(store, other, id) and not is_withdrawn(store, name, id), f"exact: {refusal}"
            assert origins(store, revert.parents[0], id) != origins(store, revert.id, id), f"exact: {refusal}"

    def require_arrival(self, at, to, name):
        bases = [each for each in self.earlier(at, name) if each in self.pins[to]]
        for base in bases:
            home = Trial(self.stores[at], name, base, self.prefix + self.name("trial"))
            self.judge(home, Trial(self.stores[to], name, base, self.prefix + self.name("trial"), bases))

    def judge(self, home, away):
        found = [*home.differences(away), *away.differences(home)]
        self.tally.update(["arrivals", *(reason for _, reason in found)])
        assert all(reason for _, reason in found), f"arrives on {home.base}: {found}\n{home}\n{away}"

    def digests(self):
        refs = ((at, name) for at in PLACES for name in self.branches[at] + self.pins[at])
        return {f"{at} {name}": self.stores[at].snapshot(name).digest() for at, name in refs}


class RevertedMerges(History):
    """It removes more, and often reverts a merge at once, and then that revert."""

    acts = ACTS | {"remove": 6, "revert": 3, "merge": 4, "attach": 2, "detach": 1, "correct": 1, "add": 2}

    def merge(self, at, branch, source=None):
        super().merge(at, branch, source)
        for _ in range(self.rng.choice([1, 1, 2]) if self.rng.random() < 0.4 else 0):
            self.revert(at, branch, among=1)


def as_table(row):
    return {name: [value.encode() if name == "payload" else value] for name, value in row.items()}


def begin(folder, seed, kept):
    """It keeps a backup of each store."""
    history = History([hedgerow.connect(folder / at) for at in PLACES], seed, is_checked=False).run(30)
    kept.mkdir()
    for at, store in history.stores.items():
        store.backup(kept / at)
    (kept / "state.json").write_text(json.dumps([history.state, history.digests()]))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as made, tarfile.open(fixture_of(VERSION), "x:gz") as packed:
        for seed in range(3):
            begin(Path(made, f"live-{seed}"), seed, kept := Path(made, str(seed)))
            packed.add(kept, kept.name)
