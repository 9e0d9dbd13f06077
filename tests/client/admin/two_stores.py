"""Random work in a lab and on a laptop, with copies between them, beside the same work in one store."""

import random

import hedgerow

IDS = "abc"
FILTERS = ["lang == 'en'", "id == 'a'", "id != 'a'"]


class Story:
    def __init__(self, folder, seed, first=(None,), sends=0.1):
        """`first` has the filter of each pin that the laptop starts with. `sends` is the share of steps that copy."""
        self.seed, self.told, self.sends = seed, [], sends
        self.pins = {"lab": [], "laptop": [f"run-{number}" for number in range(len(first))]}
        self.one, self.lab, self.laptop = (
            hedgerow.connect(folder / name) for name in ("one", "lab", "laptop")
        )
        for store in self.one, self.lab:
            main = store.create_branch("lab-0")
            main.import_rows({"id": ["a", "b", "z"], "payload": [b"1"] * 3, "lang": ["en"] * 3})
            main.attach("p", {"id": ["a", "b", "z"], "k": [1, 1, 1]})
            for name, where in zip(self.pins["laptop"], first, strict=True):
                store.pin("lab-0", name, where=where)
        for name in self.pins["laptop"]:
            self.lab.copy(name, self.laptop)
        self.stores = {"lab": self.lab, "laptop": self.laptop}
        self.refs = {"lab": ["lab-0"], "laptop": []}
        self.commits = {"lab": [], "laptop": []}
        for name in self.pins["laptop"]:
            self.fork("laptop", name)

    def both(self, side, act, *said):
        """Does it in one store and on that side, which must then agree."""
        self.told.append((side, *said))
        results, cause = [], ""
        for at, store in enumerate((self.one, self.stores[side])):
            before = heads(store)
            try:
                results.append(act(store, at))
            except (hedgerow.Conflict, hedgerow.InvalidInput, hedgerow.NotFound) as error:
                assert heads(store) == before
                results.append(None)
                cause = str(error)
        assert (results[0] is None) == (results[1] is None), f"only one of them refuses it: {cause}"
        for ref in self.refs[side]:
            assert content(self.stores[side], ref) == content(self.one, ref), ref
        if isinstance(results[0], hedgerow.Commit):
            self.commits[side].append((results, len(self.told)))
        return results[0]

    def fork(self, side, source):
        name = f"{side}-{len(self.refs[side])}"
        self.both(side, lambda store, _: store.create_branch(name, source), "fork", source, name)
        self.refs[side].append(name)

    def write(self, side, ref):
        rng = self.rng
        id, value, payload = rng.choice(IDS), rng.choice([1, 2]), rng.choice([b"1", b"1", b"2"])
        row = {"id": [id], "payload": [payload], "lang": [rng.choice(["en", "en", "de"])]}
        acts = {
            "attach": lambda branch: branch.attach("p", {"id": [id], "k": [value]}, replace=True),
            "import": lambda branch: branch.import_rows(row, restore=True),
            "remove": lambda branch: branch.remove([id]),
            "detach": lambda branch: branch.detach("p", ids=[id]),
        }
        kind = rng.choice([*acts, "attach", "attach"])
        detail = {"attach": value, "import": row}.get(kind)
        self.both(side, lambda store, _: acts[kind](store.branch(ref)), kind, ref, id, detail)

    def merge(self, side, source, into):
        for prefer in None, self.rng.choice(["into", "source"]):
            if self.both(
                side, lambda store, _, p=prefer: store.merge(source, into, p), "merge", source, into, prefer
            ):
                return

    def revert(self, side, ref):
        if self.commits[side]:
            commits, step = self.rng.choice(self.commits[side][-3:])
            self.both(
                side,
                lambda store, at: store.revert(commits[at].id, ref, message="no"),
                "revert",
                step,
                ref,
            )

    def send(self, side, ref):
        other, name = "lab" if side == "laptop" else "laptop", f"pin-{len(self.told)}"
        where = self.rng.choice(FILTERS) if self.rng.random() < 1.5 * self.sends else None
        if (
            self.both(side, lambda store, _: store.pin(ref, name, where=where), "send", ref, name, where)
            is None
        ):
            return
        self.stores[side].copy(name, self.stores[other])
        self.pins[other].append(name)
        if self.rng.random() < 0.3:
            self.write(other, self.rng.choice(self.refs[other]))
        self.merge(other, name, self.rng.choice(self.refs[other]))

    def run(self, steps):
        """Each step has its own chance, so a failure can be shortened by leaving steps out."""
        for step in steps:
            self.rng = random.Random(f"{self.seed} {step}")
            side = self.rng.choice(list(self.stores))
            ref, other, lot = (
                self.rng.choice(self.refs[side]),
                self.rng.choice(self.refs[side]),
                self.rng.random(),
            )
            if self.pins[side] and self.rng.random() < self.sends:
                other = self.rng.choice(self.pins[side])
            if self.rng.random() < self.sends or step == steps[-1]:
                self.send(side, ref)
            elif lot < 0.15:
                self.fork(side, other)
            elif lot < 0.35 and ref != other:
                self.merge(side, other, ref)
            elif lot > 0.87:
                self.revert(side, ref)
            else:
                self.write(side, ref)


def heads(store):
    return {ref.name: ref.head for ref in store.refs()}


def content(store, ref):
    rows = store.snapshot(ref).scan().read_all().to_pylist()
    return {row["id"]: (row["payload"], row["lang"], row.get("p/k")) for row in rows}
