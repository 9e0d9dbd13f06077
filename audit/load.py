"""The clients' load. It knows nothing of faults, and needs only a URL and an administrator's token."""

import itertools
import json
import multiprocessing
import os
import random
import secrets
import threading
import time
import traceback
from concurrent.futures import Future, ThreadPoolExecutor

import pyarrow as pa

import hedgerow

from .client import LOST, PATIENCE, Client, command, events, family_of, plain
from .rights import PRODUCERS
from .samples import KEYS, NULL, TYPED

FIRST = {"payload": 0, "text": 0, "v": 0}
GC_LIMIT = 120  # seconds after the load's end


class GaveUp(Exception):
    """A job leaves its branch, perhaps with a request still on its way."""


def any_write(blocks):
    """There are few values, so that twins, rivals and restores meet."""
    kind = random.choice(["import"] * 3 + ["attach"] * 4 + ["remove", "detach"] * 2)
    request = {"do": kind, "blocks": random.sample(range(blocks), random.choice([1, 1, 2]))}
    if kind in ("import", "attach"):
        request["replace"] = random.random() < 0.6
    if kind == "import":
        request["restore"] = request["replace"] and random.random() < 0.6
        name = random.choice(list(FIRST))
        changed = {name: random.choice([0, 1, 1, 2, None])}
        request["row"] = random.choice([FIRST, FIRST, FIRST | changed, changed, changed])
    elif kind != "remove":
        request["keys"] = random.choice([["a"], ["a"], ["a"], ["b"], KEYS, [TYPED]])
    if kind == "attach":
        typed = [random.choice(["int64", "double"]), random.choice([0, 0, 1])]
        request["value"] = typed if request["keys"] == [TYPED] else random.choice([0, 0, 1, 1, 2, NULL])
    return request


def upload(url, tokens, folder, op, request, began):
    """The whole life of a client that is killed while it writes."""
    client = Client(url, tokens, folder)
    client.store("writer").branches()
    began.set()
    client.send(op, request, "writer", abandoned=True)


class Load(Client):
    def __init__(self, url, tokens, folder, run, seconds, pace):
        super().__init__(url, tokens, folder)
        self.folder, self.run, self.seconds, self.pace = folder, run, seconds, pace
        self.until = 0
        self.trunks, self.sent, self.landed, self.pins = [], [], [], []

    def start(self):
        self.began = time.monotonic()
        self.until = self.began + self.seconds

    def do(self, op, token="admin", **request):
        """Sends a request, at times first with little patience or to one node alone."""
        dice = random.random()
        if dice < 0.25:
            store = self.store(token, 0.02) if dice < 0.05 else self.one_node(token, 1.0)
            answer = self.send(op, request, token, store)
            if answer == LOST and random.random() < 0.2:
                raise GaveUp
        if dice >= 0.25 or answer == LOST:
            answer = self.settle(op, request, token)
        if answer == LOST:
            raise GaveUp
        self.sent.append((op, request, token))
        return answer

    def trunk(self, kind, lifetime):
        """Trunks are replaced as time passes, which keeps them small enough to read whole."""
        number = int((time.monotonic() - self.began) / lifetime)
        name = f"{self.run}/{kind}{number // 2}/trunk{number}"
        if name not in self.trunks:
            self.do(f"{name}/create", do="create", ref=name, source=None)
            if kind != "few":
                self.do(f"{name}/protect", do="protect", ref=name)
            else:
                self.seed({"ref": name}, 8)
            self.trunks.append(name)
        return name

    def seed(self, at, blocks):
        ref, at = at["ref"], at | {"blocks": list(range(blocks)), "replace": False}
        self.do(f"{ref}/rows", do="import", row=FIRST, **at)
        self.do(f"{ref}/keys", do="attach", keys=["a"], value=0, **at)

    def commit(self, op, token="admin", **request):
        """Reads what it commits, which tells the checker which of the allowed outcomes the store took."""
        answer = self.do(op, token, **request)
        if "id" in answer:
            self.read(self.store("reader"), answer["id"], family_of(request["ref"]), "scan")
        return answer

    def fork(self, trunk, name, token):
        self.do(f"{name}/create", token, do="create", ref=name, source=trunk)
        return {"ref": name, "via": [f"{name}/create", trunk]}

    def bulk_job(self, kind="bulk", spread=12, speed=5):
        """Imports a range that others overlap, perhaps beside a twin, and merges it into a protected trunk."""
        trunk = self.trunk(kind, 40)
        first = int((time.monotonic() - self.began) % 40 * speed) + random.randrange(spread)
        blocks, name = list(range(first, first + random.randint(1, 6))), f"{trunk}-{secrets.token_hex(5)}"
        dice, keys = random.random(), random.sample(KEYS, random.randint(1, 2))
        merger = random.choice(["writer", *PRODUCERS])

        def job(name):
            at = self.fork(trunk, name, "writer") | {"blocks": blocks, "replace": False, "value": 0}
            self.do(f"{name}/rows", "writer", do="import", row=FIRST, **at)
            self.do(f"{name}/keys", "writer", do="attach", keys=keys, **at)
            if 0.25 < dice < 0.3:
                self.do(f"{name}/remove", "writer", do="remove", **at | {"blocks": blocks[:1]})
            elif 0.3 < dice < 0.4:
                changed = {"replace": True, "value": random.randrange(2, 10**9)}
                self.do(f"{name}/replace", "writer", do="attach", keys=keys, **at | changed)
            if dice < 0.9:
                merge = {"do": "merge", "ref": trunk, "source": name, "prefer": None}
                if self.do(f"{name}/merge", merger, **merge) == {"error": "Unauthorized"}:
                    self.do(f"{name}/merge-as-admin", **merge)
            if (
                "error" in self.do(f"{name}/delete", "writer", do="delete", ref=name, force=False)
                and dice < 0.98
            ):
                self.do(f"{name}/force", do="delete", ref=name, force=True)

        if dice > 0.25:
            return job(name)
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(job, [name, name if dice < 0.15 else name + "-twin"]))

    def large_job(self):
        self.bulk_job("large", spread=4, speed=0.3)

    def contested_job(self):
        """Replaces, removes and reverts on a dozen samples."""
        trunk = self.trunk("few", 6)
        name = f"{trunk}-{secrets.token_hex(5)}"
        at = self.fork(trunk, name, "admin")
        for step in range(random.randint(1, 3)):
            request = (at if random.random() < 0.9 else {"ref": trunk}) | any_write(10)
            if random.random() < 0.12:
                request = {"do": "merge", "ref": name, "source": trunk, "prefer": None}
            self.commit(f"{name}/{step}", **request)
        answer = self.do(f"{name}/merge", do="merge", ref=trunk, source=name, prefer=None)
        if "error" in answer and random.random() < 0.7:
            prefer = random.choice(["into", "source"])
            answer = self.commit(f"{name}/prefer", do="merge", ref=trunk, source=name, prefer=prefer)
        if "error" in self.do(f"{name}/delete", do="delete", ref=name, force=False):
            self.do(f"{name}/force", do="delete", ref=name, force=True)
        if "id" in answer:
            self.read(self.store("reader"), answer["id"], family_of(trunk))
            if random.random() < 0.15:
                undone = self.do(f"{name}/revert", do="revert", ref=trunk, commit=answer["id"])
                if "id" in undone and random.random() < 0.3:
                    self.do(f"{name}/revert-again", do="revert", ref=trunk, commit=undone["id"])

    def knot(self, steps=30):
        """Three branches do all that can be done to two samples, and merge every way. The first may be protected."""
        name = f"{self.run}/knot/{secrets.token_hex(5)}"
        refs, commits, writes = [f"{name}-{letter}" for letter in "abc"], [], []
        at = {refs[0]: self.fork(None, refs[0], "admin")}
        self.seed(at[refs[0]], 1)
        at |= {ref: self.fork(refs[0], ref, "admin") for ref in refs[1:]}
        if is_protected := random.random() < 0.4:
            self.do(f"{name}/protect", do="protect", ref=refs[0])
        for step in range(steps):
            (ref, source), dice = random.sample(refs, 2), random.random()
            if dice < 0.12 and commits:
                made_on, commit = random.choice(commits[-6:])
                request = {"do": "revert", "ref": made_on if dice < 0.1 else ref, "commit": commit}
            elif dice < 0.45 or (is_protected and ref == refs[0]):
                request = {"do": "merge", "ref": ref, "source": source, "prefer": None}
            else:  # A write may be a rerun, on any branch.
                writes.append(random.choice(writes) if writes and dice < 0.6 else any_write(2))
                request = writes[-1] | at[ref]
            answer = self.commit(f"{name}/{step}", "writer", **request)
            if "error" in answer and request["do"] in ("merge", "revert") and random.random() < 0.7:
                if answer["error"] == "Conflict" and request["do"] == "merge":
                    request["prefer"] = random.choice(["into", "source"])
                answer = self.commit(f"{name}/{step}/again", **request)
            if "id" in answer:
                commits.append((request["ref"], answer["id"]))
        for ref in refs[is_protected:]:
            self.do(f"{ref}/force", do="delete", ref=ref, force=True)

    def audio_job(self):
        """Imports tens of MB of clips. Its first run is deleted by force beside a collection and a rerun.

        The rerun cuts the same clips into other writes, so the store may think that it has them already.
        """
        trunk = self.trunk("audio", 60)
        name, is_merged = f"{trunk}-{secrets.token_hex(5)}", random.random() < 0.5
        first = random.randrange(8) + (0 if is_merged else 20)  # No trunk keeps the later blocks alive.
        blocks = list(range(first, first + random.randint(2, 5)))
        rows = {"do": "import", "blocks": blocks, "row": FIRST, "replace": False}
        request = rows | self.fork(trunk, f"{name}-first", "writer")
        if random.random() < 0.5:
            self.abandon(f"{name}-first/rows", request)
        else:
            self.do(f"{name}-first/rows", "writer", **request)
        at = self.fork(trunk, name, "writer")

        def drop():
            time.sleep(random.uniform(0, 0.5))
            self.do(f"{name}-first/force", do="delete", ref=f"{name}-first", force=True)
            self.collector()

        with ThreadPoolExecutor(1) as pool:
            dropped, cut = pool.submit(drop), random.randrange(1, len(blocks))
            time.sleep(random.uniform(0, 0.5))
            for part in (blocks[cut:][::-1], blocks[: cut + 1]):
                self.do(f"{name}/rows{part[0]}-{len(part)}", "writer", **rows | at | {"blocks": part})
            self.do(
                f"{name}/keys", "writer", do="attach", blocks=blocks, keys=["a"], value=0, replace=False, **at
            )
            if random.random() < 0.5:
                fix = {"blocks": blocks[:1], "row": {"text": random.randint(1, 9)}, "replace": True}
                self.do(f"{name}/transcripts", "writer", **rows | at | fix)
            if is_merged:
                self.do(f"{name}/merge", do="merge", ref=trunk, source=name, prefer="source")
            dropped.result()
        self.read(self.store("reader"), name)
        self.do(f"{name}/force", do="delete", ref=name, force=True)

    def abandon(self, op, request):
        """Kills a client in the middle of a write, which nobody sends again."""
        spawn = multiprocessing.get_context("spawn")
        began = spawn.Event()
        client = spawn.Process(target=upload, args=(self.url, self.tokens, self.folder, op, request, began))
        client.start()
        if began.wait(PATIENCE):
            client.join(random.uniform(0.02, 0.5))
        client.kill()
        client.join()

    def watcher(self):
        """Asks one node for a head, as often as it can."""
        if self.trunks:
            self.head(self.one_node(timeout=0.7), random.choice(self.trunks[-3:]))

    def researcher(self):
        if not self.trunks:
            return
        trunk, dice = random.choice(self.trunks[-4:]), random.random()
        if dice < 0.2:  # processes race for a pin's name
            name = f"{trunk}-pin{int(time.monotonic() - self.began) // 2}"
            request = {"source": trunk}
            if dice < 0.07 and (head := self.head(self.store("reader"), trunk)):
                request = {"source": head, "version": 0}
            if "head" in self.do(f"{name}/{secrets.token_hex(4)}", "writer", do="pin", ref=name, **request):
                self.pins.append(name)
                self.read(self.store("reader"), name, how="digest")
                if "/few" in trunk:
                    self.do(f"{name}/merge", do="merge", ref=trunk, source=name, prefer=None)
        elif dice < 0.5 and self.pins:
            self.read(self.one_node(), random.choice(self.pins))
        elif dice < 0.65:
            self.read(self.one_node(), trunk)
        elif dice < 0.7:
            self.record("refs", lambda: self.listing(self.one_node()))
        else:
            op, request, token = random.choice(self.sent)
            self.record("result", lambda: self.one_node().result(op), op=op)
            self.send(op, request, token, self.one_node(token))

    def listing(self, store):
        return {"refs": {ref.name: ref.head for ref in store.refs() if ref.name.startswith(self.run)}}

    def trespasser(self):
        """Sends what must be refused, whatever has failed."""
        bulk, name = self.trunk("bulk", 40), f"{self.run}/bulk/{secrets.token_hex(5)}"
        create = {"do": "create", "ref": name, "source": None}
        cases = [
            ("admin", {"do": "import", "ref": bulk, "blocks": [999], "row": FIRST, "replace": False}),
            ("admin", {"do": "delete", "ref": bulk, "force": True}),
        ]
        if len(self.tokens) > 1:
            cases += [("reader", create), ("writer", create | {"ref": "outside" + name})]
            values = {"ref": self.trunk("few", 6), "blocks": [999], "keys": KEYS[:1]}
            cases += [
                ("stranger", values | {"do": do, "value": 0, "replace": False}) for do in ("attach", "detach")
            ]
            cases += [("expired", create)] * (time.monotonic() > self.began + 10)
        token, request = random.choice(cases)
        self.send(name, request, token, self.one_node(token), must="Unauthorized")
        self.send(f"{bulk}/create", create, "admin", self.one_node("admin"), must="OpIdReused")

    def keeper_of_tokens(self):
        if len(self.tokens) > 1:
            name = f"{self.run}-{secrets.token_hex(4)}"
            made = command("token", "create", name, "--store", self.url)
            if made.returncode == 0:
                self.tokens[name] = made.stdout.strip()
                self.record("token", lambda: self.one_node(name).pins() and None, must=None)
                if command("token", "revoke", name, "--store", self.url).returncode == 0:
                    time.sleep(2)
                    for node in self.nodes:
                        store = self.store(name, 1.0, node)
                        self.record("token", lambda store=store: store.pins() and None, must="Unauthorized")

    def gardener(self):
        """Enriches, beside other processes, with a function that never gives the same answer twice."""
        name = f"garden-{self.run}/{int(time.monotonic() - self.began) // 30}"
        store, new = self.store(), [secrets.token_hex(6) for _ in range(20)]

        def draw(rows):
            return pa.table(
                {"id": rows["id"], "x": (x := [random.getrandbits(60) for _ in rows["id"]]), "y": x}
            )

        def call():
            store.create_branch(name, exist_ok=True).import_rows({"id": new})
            store.enrich(name, "g", ["x", "y"], draw, batch_size=8)
            return {"rows": [list(r.values()) for r in store.snapshot(name).scan().read_all().to_pylist()]}

        self.record("garden", call, ref=name, new=new)

    def deriver(self):
        """Enriches from a key that is replaced while the function runs, so that its first results are out of date."""
        name, ids = f"derived-{self.run}/{secrets.token_hex(5)}", [str(n) for n in range(12)]
        store = self.store(timeout=PATIENCE)

        def call():
            def derive(rows):
                branch.attach("in", {"id": ids[::2], "x": [2] * 6}, replace=True, op_id=f"{name}/replace")
                return {"id": rows["id"], "y": rows["in/x"]}

            branch = store.create_branch(name)
            branch.import_rows({"id": ids})
            branch.attach("in", {"id": ids[:-1], "x": [1] * 11})
            store.enrich(name, "out", ["y"], derive, ["in/x"], batch_size=4)
            snapshot = store.snapshot(name)
            return {"found": snapshot.get(ids)["out/y"].to_pylist(), "count": snapshot.count("out/y")}

        self.record("derived", call, expected={"found": [2, 1] * 5 + [2, None], "count": 11})

    def collector(self):
        self.record("gc", self.collect)

    def collect(self):
        """`gc` has no timeout. One that hangs is left running, so that the run still ends with a verdict."""
        ended = Future()

        def call():
            try:
                ended.set_result(self.store().gc())
            except Exception as error:
                ended.set_exception(error)

        threading.Thread(target=call, daemon=True).start()
        ended.result(max(0, self.until - time.monotonic()) + GC_LIMIT)

    def archivist(self):
        folder = self.folder / "backup"

        def call():
            self.store().backup(folder)
            return self.listing(hedgerow.connect(str(folder)))

        refs = self.record("refs", call, instant=True).get("refs", {})
        for name in random.sample(sorted(refs), min(4, len(refs))):
            self.read(hedgerow.connect(str(folder)), refs[name], family_of(name), "digest", backup=True)

    def repeat(self, role, rest):
        for turn in itertools.count():
            if turn and time.monotonic() > self.until:
                return
            try:
                getattr(self, role)()
            except GaveUp:
                pass
            except Exception:
                self.record("role", lambda: {"error": "Crash"}, text=traceback.format_exc())
            time.sleep(max(0, min(random.uniform(0, 2 * rest), self.until - time.monotonic())))


def process(number, ready, *arguments):
    load = Load(*arguments)
    ready.wait()
    load.start()
    rests = {"bulk_job": 0.5, "contested_job": 0.4, "watcher": 0.1, "researcher": 0.4}
    roles = [(role, rest / load.pace) for role, rest in rests.items()] * 2 + [
        ("trespasser", 2),
        ("gardener", 4),
        ("deriver", 8),
        ("large_job", 4),
        ("knot", 1 / load.pace),
    ]
    roles += [[("collector", 6), ("keeper_of_tokens", 10)], [("archivist", 8), ("audio_job", 2)], []][
        min(number, 2)
    ]
    threads = [threading.Thread(target=load.repeat, args=role) for role in roles]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def make_tokens(url, run):
    if not url.startswith("hedgerow://"):
        return {"admin": None}
    tokens = {"admin": os.environ.get("HEDGEROW_TOKEN")}
    writer = ["--access", "write", "--refs", f"{run}/*", "--expires"]
    kinds = {
        name: [*writer, "3h", *(f"--producers={each}" for each in own)] for name, own in PRODUCERS.items()
    }
    for name, options in {"reader": [], "expired": [*writer, "1s"], **kinds}.items():
        made = command("token", "create", f"{run}-{name}", *options, "--store", url, check=True)
        tokens[name] = made.stdout.strip()
    return tokens


def start(url, folder, seconds, processes=2, pace=1.0):
    """Starts the load, and returns a function that waits for its end."""
    run = "audit" + secrets.token_hex(3)
    arguments = (url, make_tokens(url, run), folder, run, seconds, pace)
    spawn = multiprocessing.get_context("spawn")
    ready = spawn.Barrier(processes + 1, timeout=PATIENCE)
    children = [spawn.Process(target=process, args=(n, ready, *arguments)) for n in range(processes)]
    for child in children:
        child.start()
    ready.wait()

    def wait():
        for child in children:
            child.join()
        load, crashed = Load(*arguments), any(child.exitcode for child in children)
        load.record("load", lambda: {"error": "Crash"} if crashed else None, unix=time.time())
        return load

    return wait


def conclude(load):
    """Once the faults have ended: settles every open request, and reads everything once more."""
    requests, answered = {}, set()
    for event in events(load.folder):
        if event["kind"] == "op":
            if event.get("must") != "OpIdReused":
                requests[event["op"]] = event
            if event["answer"] != LOST or event.get("abandoned"):
                answered.add(event["op"])
    store = load.store()

    def settle(event):
        request = event["request"]
        if "id" in (answer := load.settle(event["op"], request, event["by"])) and is_held(request["ref"]):
            load.read(store, answer["id"], family_of(request["ref"]), "scan")

    def is_held(ref):
        return ref in store.branches()

    with ThreadPoolExecutor(8) as pool:
        unsettled = [e for op, e in requests.items() if op not in answered and "must" not in e]
        list(pool.map(settle, unsettled))
        load.collector()
        list(pool.map(lambda op: load.record("result", lambda: store.result(op), op=op), requests))
        refs = load.record("refs", lambda: load.listing(store), last=True).get("refs", {})
        list(pool.map(lambda ref: load.read(load.one_node(timeout=60.0), ref, how="digest", last=True), refs))

    def log(ref, merged):
        return {"log": [plain(commit) for commit in store.log(ref, merged=merged)]}

    trunks = [ref for ref in refs if "-" not in ref]
    for ref in trunks:
        for merged in (False, True):
            load.record("log", lambda ref=ref, merged=merged: log(ref, merged), ref=ref, merged=merged)

    def restore():
        store.backup(load.folder / "backup", verify=True)
        hedgerow.restore(str(load.folder / "backup"), str(load.folder / "restored"))
        return load.listing(hedgerow.connect(str(load.folder / "restored")))

    if "refs" in load.record("refs", restore, instant=True, last=True):
        restored = hedgerow.connect(str(load.folder / "restored"))
        for ref in trunks:
            load.read(restored, ref, how="digest", last=True)
        for op in random.sample(sorted(requests), min(200, len(requests))):
            load.record("result", lambda op=op: restored.result(op), op=op)

    def inspect():
        for _ in range(3):  # the first look has damaged copies repaired
            load.collect()
            report = json.loads(command("check", "--json", "--store", load.url).stdout)
            if not any(report.get(name) for name in ("missing", "damaged", "orphaned", "error")):
                break
        return {"report": report}

    load.record("check", inspect)
