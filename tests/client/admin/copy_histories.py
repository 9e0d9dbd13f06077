"""Random work in three stores, with copies between them. Each copy and merge is held to four properties.

- **Exact:** a copy succeeds with the pin's content, wherever it was stopped.
- **No leak:** no request to the receiver holds an id, payload or value that it lacks and the pin does not show.
- **Arrives:** merged into a branch of any earlier pin that it grew from, a copy gives what that merge gives in the
  sender, be that a conflict. A cell may differ only for an undo that one store's pin has and the other's lacks: a
  removal in the receiver's, one in the sender's of a sample that the pin shows, or what either store undid before it
  made that pin by a filter or revert.
- **Stays:** no plain merge brings back a withdrawn id, unless someone who saw the withdrawal did.

Run as a program under a release, it adds that release's fixture of histories that have begun.
"""

import json
import random
import re
import tarfile
import tempfile
import warnings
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


def is_withdrawn(store, ref, id):
    from hedgerow.client.admin.copying.ids import Ids, withdrawn

    return bool(withdrawn(store.snapshot(ref), Ids.of([pa.table({"id": [id]})])))


class History:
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
            [act] = self.rng.choices(list(ACTS), list(ACTS.values()))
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

    def revert(self, at, branch):
        if commits := self.commits.get(branch):
            (commit, step), before = self.rng.choice(commits[-3:]), content(self.stores[at], branch)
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
        try:
            with self.listening(receiver) as heard:
                copied, pin = self.copy(sender, name, receiver), sender.snapshot(name)
        except hedgerow.HedgerowError as refusal:
            assert "by way of a store" in str(refusal) or not self.is_checked, "exact"
            self.tally["refused relays"] += 1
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

        with patch.object(Session, "exchange", overheard), warnings.catch_warnings():
            warnings.filterwarnings("ignore", "the copy .* left behind")
            yield heard

    def copy(self, sender, name, receiver):
        for allowed in self.rng.sample(range(8), self.rng.choice([0, 0, 1, 2])):
            writes = iter(range(allowed))

            def stop(_, writes=writes):
                if next(writes, None) is None:
                    raise Stopped

            with suppress(Stopped):
                return sender.copy(name, receiver, progress=stop)
            self.tally["stops"] += 1
        return sender.copy(name, receiver)

    def require_arrival(self, at, to, name):
        sender, receiver = self.stores[at], self.stores[to]
        past = {each.id for each in sender.log(name, merged=True)}
        shared = [each for each in self.pins[at] if each in self.pins[to]]
        bases = [
            each
            for each in shared
            if past & {(head := next(sender.log(each))).id, *head.parents[: head.is_subset]}
        ]

        def is_unseen(id, key):
            """The removal of a value explains that key alone."""

            def removals(store, pin):
                """Each with what it took, if that showed."""
                found = Counter(["withdrawn"] * is_withdrawn(store, pin, id))
                for each in origins(store, pin, id):
                    if each.is_removal and each.key in (None, key):
                        had = content(store, each.commit.parents[0]).get(id, {})
                        row = {name: value for name, value in had.items() if "/" not in name}
                        found[each.key, repr(had.get(f"p/{each.key}") if each.key else row)] += 1
                return found

            sides = [(receiver, sender), (sender, receiver)][: 1 + (id in content(sender, name))]
            return id and any(
                removals(one, each) - removals(other, each) for each in bases for one, other in sides
            )

        def is_stale(store, id, base):
            """It made that subset, and so knows what became of the samples that it left out."""
            subset = next(store.log(base))
            past = origins(store, subset.parents[0], id) if id and subset.is_subset else []
            return id not in content(store, base) and any(it.state not in ("current", "equal") for it in past)

        def unexplained(store, base, refusal):
            work, cells = {each.id for each in store.log(name, merged=True)}, refusal.cells.to_pylist()
            reverts = [it for it in store.log(base, merged=True) if it.reverted and it.id in str(refusal)]
            if any(work.intersection(next(store.log(it.reverted)).parents[1:]) for it in reverts):
                # That store has reverted a merge of this work. Such a refusal names no sample.
                cells = [each for each in cells if each["id"]]
            return {(each["id"], each["key"]) for each in cells if not is_stale(store, each["id"], base)}

        for base in bases:
            home, away = (self.try_merge(store, name, base) for store in (sender, receiver))
            if isinstance(home, Exception):
                differing = set() if isinstance(away, Exception) else unexplained(sender, base, home)
            elif isinstance(away, Exception):
                differing = unexplained(receiver, base, away)
            else:
                differing = {
                    (id, column[2:] if "/" in column else None)
                    for id in {*home, *away}
                    for column, _ in home.get(id, {}).items() ^ away.get(id, {}).items()
                }
            self.tally.update({"arrivals": 1, "arrivals under an unseen removal": bool(differing)})
            assert all(is_unseen(*cell) for cell in differing), (
                f"arrives on {base}: {differing}\n{home}\n{away}"
            )

    def try_merge(self, store, name, base):
        branch = store.create_branch(self.prefix + self.name("trial"), base).name
        try:
            store.merge(name, branch)
            return content(store, branch)
        except hedgerow.Conflict as conflict:
            return conflict
        finally:
            store.delete_branch(branch, force=True)

    def digests(self):
        refs = ((at, name) for at in PLACES for name in self.branches[at] + self.pins[at])
        return {f"{at} {name}": self.stores[at].snapshot(name).digest() for at, name in refs}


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
