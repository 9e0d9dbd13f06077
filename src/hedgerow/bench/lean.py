"""A driver's workers on one event loop, so that a few cores can saturate a cluster with small writes.

The jobs, the records and the checks are those of any run. A job with a twist goes through the client, in a thread.
"""

import asyncio
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from hedgerow import Branch
from hedgerow.bench.calls import expect
from hedgerow.bench.cycle import Cycle, Session
from hedgerow.bench.lean_calls import Caller, nodes_of
from hedgerow.bench.plan import Kind
from hedgerow.bench.pool import tick
from hedgerow.bench.records import Outcome
from hedgerow.client.http.connection import writers_tls
from hedgerow.client.op_ids import signed
from hedgerow.service.messages import Attach, CreateRef, DeleteBranch, ImportRows, Merge, Operation

_ROWS_AT_ONCE = 1 << 15


async def closed_loop(
    session: Session,
    jobs: range,
    workers: range,
    cycles: list[Cycle],
    run_twisted: Callable[[int, float], None],
) -> None:
    """Adds the cycles of clean jobs to `cycles`."""
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(len(workers) or 1))
    tls, nodes = writers_tls(session.store.session.ca_file), nodes_of(session)
    shared, end = _with_tables(session, jobs), session.plan.settings.window[1]

    async def work(caller: Caller) -> None:
        while (start := session.now()) < end and (taken := next(shared, None)):
            job, table = taken
            if session.plan.twist[job]:
                await asyncio.to_thread(run_twisted, job, start)
            else:
                cycles.append(cycle := Cycle(session, job, 0, start))
                with session.checking(cycle.name):
                    await _run(cycle, table, caller)
        caller.close()

    session.sleep_until(0)
    await asyncio.gather(*(work(Caller(session, worker, tls, nodes)) for worker in workers))


def _with_tables(session: Session, jobs: range) -> Iterator[tuple[int, pa.Table]]:
    step = max(1, _ROWS_AT_ONCE // session.plan.settings.batch_rows)
    for start in range(0, len(jobs), step):
        with session.meter.generating():
            tables = session.plan.first_tables(np.array(some := jobs[start : start + step]))
        yield from ((job, tables.pop(job)) for job in some)


async def _run(cycle: Cycle, table: pa.Table, caller: Caller) -> None:
    name, record, plan, now = cycle.name, cycle.record, cycle.session.plan, cycle.session.now
    began, record["arrow_bytes"] = now(), table.nbytes
    await caller.call(CreateRef("branch", name, cycle.trunk, **signed(f"{name}/branch")))
    cycle.branch = Branch(cycle.store, name)
    record["branch"] = (branched := now()) - began

    write: Operation = ImportRows(name, sources=(None,), **(signature := signed(f"{name}/write")))
    if plan.kind[cycle.job] != Kind.IMPORT.value:
        write = Attach(name, plan.producer(cycle.job).name, "attach", **signature)
    written = await caller.call(write, table)
    expect("the write's added and unchanged", (written.added, written.unchanged), (len(table), 0))
    record["outcome"], record["sent"] = Outcome.IN_DOUBT.value, (sent := now())
    record["write"] = sent - branched

    merged = await caller.call(Merge(name, cycle.trunk, "merge", **signed(f"{name}/merge")))
    record["answered"] = answered = now()
    record["merge"] = record["merge_call"] = answered - sent
    cycle.note_merge(merged)
    cycle.check_merge(merged, written)
    expect("the merge's added and unchanged", (merged.added, merged.unchanged), (len(table), 0))

    await caller.call(DeleteBranch(name, False, **signed(f"{name}/delete")))
    record["delete"], record["cycle"] = (ended := now()) - answered, ended - began
    cycle.branch, cycle.done = None, True
    tick()
