"""Promise 3 for `enrich`: workers with a producer that never gives the same answer twice, and their check.

Enrichment makes commits that no client sees, so its trunks, the gardens, are checked here and not in the model.
"""

import random
from typing import Any

import numpy as np
import pyarrow as pa

from faults import samples
from faults.history import History
from faults.record import Reply
from hedgerow.values import Hasher

PRODUCER, KEYS = "e", ["a", "b"]
BED = 300  # Samples are planted, and summed up, in beds of this many.


def is_garden(space: str) -> bool:
    return "/garden" in space


def produce(rows: pa.Table) -> pa.Table:
    """Both keys get the same value, so that keys from two results show."""
    values = samples.mix(rows["n"].to_numpy() + np.uint64(random.SystemRandom().getrandbits(62)))
    return pa.table({"id": rows["id"], **dict.fromkeys(KEYS, values)})


def harvest(snapshot: Any) -> Reply:
    table = snapshot.scan().read_all()
    flaws = [] if len(table["id"].unique()) == len(table) else ["a row is there twice"]
    beds = []
    names = [f"{PRODUCER}/{key}" for key in KEYS]
    if any(name in table.column_names for name in names):
        if not table[names[0]].equals(table[names[1]]):
            flaws.append("a sample's keys are from different results")
        filled = table.filter(table[names[0]].is_valid())
        places, values = filled["n"].to_numpy() // BED, filled[names[0]].to_numpy()
        beds = [(str(p), int((places == p).sum()), int(values[places == p].sum())) for p in np.unique(places)]
    hasher = Hasher(table.schema)
    hasher.update(table)
    if (digest := snapshot.digest()) != hasher.hexdigest():
        flaws.append(samples.OTHER_DIGEST)
    return Reply(id=snapshot.id, rows=len(table), columns=tuple(beds), digest=digest, flaws=tuple(flaws))


def check_garden(history: History) -> None:
    reads = [op for op in history.reads if not op.reply.error]
    runs = [op for op in reads if op.request.kind == "enrich"]
    imports = [op for op in history.operations.values() if op.request.kind == "import" and not op.reply.error]
    logs = {op.reply.commits[0].id: op.reply.commits for op in reads if op.request.kind == "log"}
    sums: dict[str, int] = {}
    for op in history.operations.values():
        if op.reply.error and (op.request.kind, op.reply.error) != ("create", "AlreadyExists"):
            history.blame(3, f"{op} was refused: {op.reply}")
    for op in history.reads:
        if op.reply.error and op.request.kind != "result":
            history.blame(3, f"{op} failed: {op.reply}")
        elif op.request.kind == "log" and {i.reply for i in imports if i.end < op.start} - {
            *op.reply.commits
        }:
            history.blame(1, f"an import is not in the log of {op.request.ref}")
    for op in (op for op in reads if op.request.kind == "read"):
        for flaw in op.reply.flaws:
            history.blame(3, f"{op}: {flaw}")
        full = {bed: checksum for bed, count, checksum in op.reply.columns if count == BED}
        if any(sums.setdefault(bed, checksum) != checksum for bed, checksum in full.items()):
            history.blame(3, f"{op} found values that differ from an earlier read's")
        began = max((run.start for run in runs if run.end < op.start), default=0)
        due = {str(i.request.blocks[0][0].first // BED) for i in imports if i.end < began}
        if due - full.keys():
            history.blame(3, f"{op} found beds {due - full.keys()} unfilled after a run had finished")
        if op.reply.id in logs:
            values = sum(count for _, count, _ in op.reply.columns)
            if sum(commit.added for commit in logs[op.reply.id]) != op.reply.rows + len(KEYS) * values:
                history.blame(3, f"the commits of {op.request.ref} added more or less than it holds")
            if sum(run.reply.added for run in runs if run.end < op.start) > values:
                history.blame(3, f"workers claim to have committed more than {op.request.ref} holds")
