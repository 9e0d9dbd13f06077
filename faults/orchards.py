"""Derived keys under faults: a chain of two producers, whose input keeps being corrected, and its check.

The first producer repeats its input, so a scan shows which values are stale. Like a garden, an orchard has commits that
no client sees.
"""

import random
from collections import Counter
from typing import Any

import pyarrow as pa

from faults.enrichment import BED
from faults.history import History, Operation
from faults.record import Reply

INPUT = "p/a"
CHAIN = {"first": INPUT, "second": "first/a"}
"""What each producer is given."""


def is_orchard(space: str) -> bool:
    return "/orchard" in space


def enrich(store: Any, trunk: str) -> Reply:
    """Key `a` repeats the input, and key `b` is never the same twice."""
    for producer, column in CHAIN.items():

        def produce(rows: pa.Table, column: str = column) -> dict[str, Any]:
            return {"id": rows["id"], "a": rows[column], "b": [random.getrandbits(40)] * len(rows)}

        if column in store.snapshot(trunk).keys():  # noqa: SIM118
            store.enrich(trunk, producer, ["a", "b"], produce, [column], batch_size=BED // 3)
    return Reply()


def harvest(snapshot: Any) -> Reply:
    """For each bed, how many samples the chain has yet to do, and the sum of their random keys."""
    rows, flaws = snapshot.scan(["id", "n", *snapshot.keys()]).read_all().to_pylist(), []
    for producer, column in CHAIN.items():
        stale = {row["id"] for row in rows if row.get(f"{producer}/a") not in (None, row.get(column))}
        for key in "ab":
            if sorted(snapshot.stale(producer, key).read_all()["id"].to_pylist()) != sorted(stale):
                flaws.append(f"stale({producer!r}, {key!r}) is not the samples whose input differs")
    due, sums = Counter[str](), Counter[str]()
    for row in rows:
        bed = str(row["n"] // BED)
        due[bed] += len({row.get(name) for name in (INPUT, "first/a", "second/a")}) > 1
        sums[bed] += sum(row.get(f"{producer}/b") or 0 for producer in CHAIN)
    columns = tuple((bed, due[bed], sums[bed]) for bed in sorted(due))
    return Reply(id=snapshot.id, rows=len(rows), columns=columns, flaws=tuple(flaws))


def check_orchard(history: History) -> None:
    for op in (*history.operations.values(), *history.reads):
        if op.reply.error and op.request.kind != "result" and op.reply.error != "AlreadyExists":
            history.blame(3, f"{op} failed: {op.reply}")
    reads = [op for op in history.reads if not op.reply.error]
    runs = [op for op in reads if op.request.kind == "enrich"]
    corrections: dict[str, list[Operation]] = {}
    for op in history.operations.values():
        if op.request.kind == "attach":
            corrections.setdefault(str(op.request.blocks[0][0].first // BED), []).append(op)
    sums: dict[tuple[str, int], int] = {}
    for op in (op for op in reads if op.request.kind == "read"):
        for flaw in op.reply.flaws:
            history.blame(3, f"{op}: {flaw}")
        began = max((run.start for run in runs if run.end < op.start), default=0)
        for bed, due, checksum in op.reply.columns:
            earlier = [each for each in corrections.get(bed, []) if each.start < op.end]
            if all(each.end < began for each in earlier):
                if due:
                    history.blame(3, f"{op} found {due} samples of bed {bed} stale or missing after a run")
                elif sums.setdefault((bed, len(earlier)), checksum) != checksum:
                    history.blame(3, f"{op} found bed {bed} computed again, though no input had changed")
