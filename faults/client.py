"""Sends requests through hedgerow's public interface, and records each with its reply."""

import contextlib
import random
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import hedgerow
from audit.recorder import Recorder
from faults import enrichment, orchards, samples, study
from faults.record import NO_ANSWER, Reply, Request

CRASH = "Crash"
ONE_NODE_TIMEOUT_S = 2.0
HASTY_TIMEOUTS_S = (0.003, 0.01, 0.04)


@dataclass(frozen=True)
class Target:
    url: str
    token: str | None = None
    ca_file: str | None = None

    def connect(self, **options: float) -> hedgerow.Store:
        return hedgerow.connect(self.url, token=self.token, ca_file=self.ca_file, **options)

    def status(self) -> dict[str, Any]:
        try:
            return self.connect(timeout=3).status()
        except hedgerow.Unavailable as error:
            return {"nodes": [], "spare_failures": None, "error": str(error)}

    def is_whole_within(self, seconds: float) -> bool:
        """Waits until every node is up, with all its copies and a current index."""
        deadline = time.monotonic() + seconds
        while "://" in self.url:
            nodes = self.status()["nodes"]
            if nodes and all(node["up"] and node["whole"] and not node["indexing"] for node in nodes):
                break
            if time.monotonic() > deadline:
                return False
            time.sleep(0.2)
        return True

    def nodes(self) -> list["Target"]:
        scheme, found, hosts = self.url.partition("://")
        urls = [f"{scheme}://{host}" for host in hosts.split(",")] if found else [self.url]
        return [Target(url, self.token, self.ca_file) for url in urls]


def _name(ref: str) -> str:
    return ref.partition("#")[0]


def _send(store: hedgerow.Store, request: Request) -> Any:
    name, op_id = _name(request.ref), request.op_id
    source = _name(request.source or "")
    match request.kind:
        case "create":
            return store.create_branch(name, source=source or None, op_id=op_id)
        case "import":
            # `store.branch` would refuse the name of a deleted branch before the op id could be replayed.
            rows = samples.rows(request.space, request.blocks)
            rows = samples.rearranged(rows.sort_by("id") if request.mingled else rows)
            return hedgerow.Branch(store, name).import_rows(rows, op_id=op_id, replace=request.force)
        case "attach":
            keys = samples.rearranged(
                samples.keys(request.space, request.blocks, request.producer, request.keys)
            )
            return hedgerow.Branch(store, name).attach(request.producer, keys, request.force, op_id=op_id)
        case "remove":
            return hedgerow.Branch(store, name).remove(samples.ids(request.space, request.blocks), op_id)
        case "detach":
            ids = samples.ids(request.space, request.blocks)
            return hedgerow.Branch(store, name).detach(request.producer, request.keys, ids, op_id)
        case "revert":
            return store.revert(source, name, op_id)
        case "merge":
            return store.merge(source, into=name, prefer=request.prefer, op_id=op_id)
        case "dry run":
            return store.merge(source, into=name, prefer=request.prefer, dry_run=True)
        case "ensure":
            return store.create_branch(name, exist_ok=True)
        case "pin":
            return store.pin(source, name, op_id=op_id)
        case "delete":
            return store.delete_branch(name, force=request.force, op_id=op_id)
        case "head":
            snapshot = store.snapshot(name)
            return Reply(id=snapshot.id, rows=snapshot.count())
        case "listed head":
            heads = [Reply(id=ref.head) for ref in store.refs() if ref.name == name]
            return heads[0] if heads else hedgerow.NotFound(f"refs() lacks {name}")
        case "read" if enrichment.is_garden(request.space):
            return enrichment.harvest(store.snapshot(name))
        case "read" if orchards.is_orchard(request.space):
            return orchards.harvest(store.snapshot(name))
        case "read":
            return samples.read(request.space, store.snapshot(name))
        case "study":
            return study.study(store, request.space, store.snapshot(name))
        case "diff":
            cells = store.diff(source, name).read_all().to_pylist()
            return Reply(
                columns=samples.sum_up_changes((c["change"], samples.column_of(c), c["id"]) for c in cells)
            )
        case "log" | "ancestry":
            commits = store.log(name, merged=request.kind == "ancestry")
            return Reply(commits=tuple(_describe(commit) for commit in commits))
        case "names" | "list":
            return Reply(names=tuple(n for n in [*store.branches(), *store.pins()] if name in n))
        case "result":
            result = store.result(request.about)
            return Reply(absent=True) if result is None else result
        case "gc":
            return store.gc()
        case "check":
            found = store.check()
            return Reply(
                message=str(found.findings[:5]),
                missing=found.missing,
                orphaned=found.orphaned,
                unrepaired=found.damaged + found.short_of_copies,
            )
        case "enrich" if orchards.is_orchard(request.space):
            return orchards.enrich(store, name)
        case "enrich":
            report = store.enrich(name, enrichment.PRODUCER, enrichment.KEYS, enrichment.produce, ["id", "n"])
            return Reply(added=report.committed)


def _describe(answer: Any) -> Reply:
    match answer:
        case Reply():
            return answer
        case hedgerow.Commit():
            return Reply(
                id=answer.id,
                parents=tuple(answer.parents),
                op_id=answer.op_id,
                signed=f"{answer.time} {answer.author}",
                added=answer.added,
                unchanged=answer.unchanged,
                removed=answer.removed,
                suppressed=answer.suppressed,
            )
        case hedgerow.Snapshot():
            return Reply(id=answer.id)
        case str():
            return Reply(last_head=answer)
        case hedgerow.Conflict():
            listed = answer.cells.to_pylist()
            cells = tuple((cell["id"] or "", samples.column_of(cell)) for cell in listed)
            sides = tuple((c["into_value"], c["source_value"]) if c["key"] else (None, None) for c in listed)
            return Reply(error="Conflict", total=answer.total, cells=cells, sides=sides)
        case hedgerow.HedgerowError():
            return Reply(error=type(answer).__name__, message=str(answer))
        case Exception():
            return Reply(error=CRASH, message="".join(traceback.format_exception(answer)))
    return Reply()


class Client:
    """One process's connections to a store."""

    def __init__(self, target: Target, recorder: Recorder, node_timeout: float = ONE_NODE_TIMEOUT_S) -> None:
        self._recorder = recorder
        self._store = target.connect()
        self._routes = [(node, node_timeout) for node in target.nodes()]
        self.node_count = len(self._routes)
        self._routes += [(target, timeout) for timeout in HASTY_TIMEOUTS_S]
        self._stores: dict[int, hedgerow.Store] = {}

    def once(self, request: Request, route: int | None = None) -> Reply:
        """Sends a request. The routes below `node_count` go to one node alone, and the others give up early."""
        number = self._recorder.begin(request=request, patient=route is None)
        try:
            answer = _send(self._store if route is None else self._connect(route), request)
        except Exception as error:
            answer = error
        reply = _describe(answer)
        self._recorder.end(number, reply=reply)
        return reply

    def answers_within(self, request: Request, seconds: float) -> bool:
        """For `gc` and `check`, which wait for as long as it takes. One that runs late is left running."""
        answered = threading.Event()

        def send() -> None:
            with contextlib.suppress(TimeoutError):
                self.insist(request)
                answered.set()

        thread = threading.Thread(target=send, daemon=True)
        thread.start()
        thread.join(seconds)
        return answered.is_set()

    def _connect(self, route: int) -> hedgerow.Store:
        if route not in self._stores:
            target, timeout = self._routes[route]
            self._stores[route] = target.connect(timeout=timeout)
        return self._stores[route]

    def insist(self, request: Request, tries: int = 3) -> Reply:
        """Resubmits a request until it is answered, and raises `TimeoutError` if it never is."""
        for _ in range(tries):
            reply = self.once(request)
            if reply.error != NO_ANSWER:
                return reply
        raise TimeoutError(f"no answer to {request}: {reply.message}")

    def unreliably(self, request: Request, rng: random.Random) -> Reply:
        """Gets an answer, at times after losing the first one, or while a twin goes through another node."""
        luck = rng.random()
        if luck < 0.15:
            self.once(request, rng.randrange(self.node_count, len(self._routes)))
        with contextlib.ExitStack() as twins:
            if luck > 0.85:
                twin = threading.Thread(target=self.once, args=(request, rng.randrange(self.node_count)))
                twin.start()
                twins.callback(twin.join)
            return self.insist(request)

    def race(self, *requests: Request) -> None:
        with ThreadPoolExecutor(len(requests)) as pool:
            list(pool.map(self.insist, requests))
