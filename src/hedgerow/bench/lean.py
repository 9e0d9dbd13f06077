"""A driver's workers on one event loop, so that a few cores can saturate a cluster with small writes.

The jobs, the records and the checks are those of any run. A job with a twist goes through the client, in a thread.
"""

import asyncio
import ssl
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from time import monotonic
from typing import Any

import numpy as np
import pyarrow as pa

from hedgerow import Branch
from hedgerow.api.hosts import is_loopback
from hedgerow.api.outcomes import Failure
from hedgerow.api.release import USER_AGENT
from hedgerow.api.timeouts import LONGEST_SILENCE_SECONDS, SILENCE_SECONDS
from hedgerow.bench.calls import expect
from hedgerow.bench.cycle import Cycle, Session
from hedgerow.bench.plan import Kind
from hedgerow.bench.pool import tick
from hedgerow.bench.records import Outcome
from hedgerow.client.http.connection import Head, parse_address, writers_tls
from hedgerow.client.http.nodes import Node, Nodes
from hedgerow.client.session import SCHEME, signed
from hedgerow.service import wire
from hedgerow.service.messages import Attach, CreateRef, DeleteBranch, ImportRows, Merge, Operation

# ------------------------------------------------------------------------------------------------------------
# The client's requests, from an event loop and for a fraction of its CPU. The client itself takes any that fails.

_CALL_SECONDS = 10


class _Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self, node: Node) -> None:
        self.node = node
        self.answer: asyncio.Future[bytes | None] = asyncio.Future()
        """Its body, if the call succeeded."""
        self._held = b""
        self._asked_at = self._heard_at = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def ask(self, parts: list[bytes | memoryview]) -> asyncio.Future[bytes | None]:
        self.answer = asyncio.Future()
        self._asked_at = self._heard_at = monotonic()
        self.transport.writelines(parts)
        if not self._timer:
            self._watch()
        return self.answer

    def _watch(self) -> None:
        """Like the client, it waits for as long as the node gives signs of life."""
        borne = max(SILENCE_SECONDS, min(self._heard_at - self._asked_at, LONGEST_SILENCE_SECONDS))
        self._timer = None
        if (
            left := self._heard_at + borne - monotonic()
        ) <= 0 or self._heard_at - self._asked_at > _CALL_SECONDS:
            self.end(None)
        elif not self.answer.done():
            self._timer = asyncio.get_running_loop().call_later(min(left, SILENCE_SECONDS), self._watch)

    def data_received(self, data: bytes) -> None:
        self._heard_at = monotonic()
        self._held += data
        while (head := Head.starting(self._held)) and head.is_interim:
            self._held = self._held[head.size :]
        if head and len(self._held) >= head.size + (head.body_size or 0):
            self.end(self._held[head.size :] if head.status == HTTPStatus.OK else None)
            self._held = b""
            if head.is_busy:
                self.node.hear_busy()
            if not head.keeps_alive:
                self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self.end(None)

    def end(self, body: bytes | None) -> None:
        if not self.answer.done():
            self.answer.set_result(body)


def nodes_of(session: Session) -> Nodes:
    """For the callers of one event loop to share."""
    return Nodes(map(parse_address, session.store.session.target.removeprefix(SCHEME).split(",")), None)


class Caller:
    """One worker's connection. Workers are dealt to the nodes of the URL that the client would not avoid.

    Each moves on when a call fails.
    """

    def __init__(self, session: Session, worker: int, tls: ssl.SSLContext, nodes: Nodes) -> None:
        self._session, self._turn, self._tls, self._nodes = session, worker, tls, nodes
        self._client = session.store.session
        self._headers = f"Host: hedgerow\r\n{USER_AGENT}Authorization: Bearer {self._client.known_token()}"
        self._connection: _Connection | None = None

    async def call(self, request: Operation, data: pa.Table | None = None) -> Any:
        with suppress(OSError):
            if body := await self._post(type(request).__name__, wire.encode_request(request, data)):
                outcome = wire.decode(body, request.answer)[0]
                if not isinstance(outcome, Failure):
                    return outcome
        self.close()
        self._turn += 1
        return await asyncio.to_thread(self._session.call, partial(self._client.operate, request, data))

    def close(self) -> None:
        if self._connection:
            self._connection.transport.abort()

    async def _post(self, name: str, body: bytes | memoryview) -> bytes | None:
        if self._connection and self._connection.node.address in self._nodes.avoided():
            self.close()
        if not self._connection or self._connection.transport.is_closing():
            async with asyncio.timeout(SILENCE_SECONDS):
                self._connection = await self._dial()
        head = f"POST {wire.PATH}{name} HTTP/1.1\r\n{self._headers}\r\nContent-Length: {len(body)}\r\n\r\n"
        return await self._connection.ask([head.encode(), body])

    async def _dial(self) -> _Connection:
        nodes, avoided = list(self._nodes.all.values()), self._nodes.avoided()
        if (node := nodes[self._turn % len(nodes)]).address in avoided:
            nodes = [it for it in nodes if it.address not in avoided]
            node = nodes[self._turn % len(nodes)]
        (host, port), loop = node.address, asyncio.get_running_loop()
        tls = self._tls if self._client.ca_file or not is_loopback(host) else None
        transport, connection = await loop.create_connection(partial(_Connection, node), host, port, ssl=tls)
        connection.transport = transport
        return connection


# ------------------------------------------------------------------------------------------------------------
# A driver's workers on one event loop, so that a few cores can saturate a cluster with small writes.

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
