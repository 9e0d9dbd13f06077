"""After the load: settles what is unknown, then asks the store about everything, and adds that to the record."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.recorder import Recorder
from faults import record
from faults.client import Client, Target
from faults.record import Request

THREADS = 16
REPLAYS = 500
BRANCH_READS = 100
NODE_TIMEOUT_S = 60.0
REPAIR_LIMIT_S = 60.0
GC_LIMIT_S = 120.0


def inquire(target: Target, folder: Path) -> list[str]:
    """Returns a violation for each thing that the store did not answer."""
    calls = record.load(folder)
    run = calls[0].request.ref.split("/")[0]
    recorder = Recorder(folder / f"inquest{time.time_ns()}.calls")
    client = Client(target, recorder, NODE_TIMEOUT_S)
    originals: dict[str | None, Request] = {}
    for call in calls:
        originals.setdefault(call.request.op_id, call.request)
    operations = [request for op_id, request in originals.items() if op_id]
    rng = random.Random(0)

    def some(items: list[Request], limit: int) -> list[Request]:
        return rng.sample(items, min(limit, len(items)))

    with ThreadPoolExecutor(THREADS) as pool:

        def send(requests: list[Request]) -> None:
            list(pool.map(client.insist, requests))

        unknown = record.unanswered(calls)
        send([Request("result", request.ref, about=request.op_id or "") for request in unknown])
        send(unknown)
        send(list({call.request for call in calls if call.request.kind == "enrich"}))
        limit = max(GC_LIMIT_S, calls[-1].start - calls[0].start)  # A longer load leaves more to mark.
        collected = all(client.answers_within(Request("gc"), limit) for _ in range(2))
        deadline = time.monotonic() + REPAIR_LIMIT_S
        while client.insist(Request("check")).unrepaired and time.monotonic() < deadline:
            time.sleep(1)
        send([Request("result", request.ref, about=request.op_id or "") for request in operations])
        denied = {call.request for call in calls if call.is_denied}
        send(some([request for request in operations if request not in denied], REPLAYS))
        for request in operations:
            # It lands if its branch has the commit by now. A reused name may be another branch's.
            if request in denied and "#" not in request.ref:
                client.insist(request)
                client.insist(Request("result", request.ref, about=request.op_id or ""))

        names = set(client.insist(Request("names", run)).names)
        lives = {r.ref.partition("#")[0]: r for r in operations if r.kind in ("create", "pin")}
        live = [request for name, request in lives.items() if name in names]
        trunks = [r.ref for r in live if r.ref.endswith(("/main", "/left", "/right"))]
        pins = [r.ref for r in live if r.kind == "pin"]
        others = [r.ref for r in live if r.kind == "create" and r.ref not in trunks]
        send([Request("log", ref) for ref in trunks])
        send([Request("head", ref) for ref in others])
        send(some([Request("read", ref) for ref in others if "/bulk/" not in ref], BRANCH_READS))
        send([Request("read", ref) for ref in trunks])
        reads = [(Request("read", pin), node) for pin in pins for node in range(client.node_count)]
        replies = list(pool.map(lambda read: client.once(*read), reads))
    silent = [
        read for (read, _), reply in zip(reads, replies, strict=True) if reply.error == record.NO_ANSWER
    ]
    violations = [f"promise 4: a node did not answer {read}" for read in silent]
    if not collected:  # The record stays open for its reply.
        return [*violations, f"promise 6: gc() on an idle store did not end within {limit:.0f} s"]
    recorder.close()
    return violations
