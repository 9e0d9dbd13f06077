"""The lean workers run the same jobs as the client's, under the same checks."""

import asyncio
import socket
from collections import Counter
from contextlib import closing, suppress
from functools import partial
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

import hedgerow
from hedgerow.api.hosts import BUSY_HEADER
from hedgerow.bench import lean
from hedgerow.bench.lean import Caller
from hedgerow.bench.plan import Plan
from hedgerow.bench.run import run
from hedgerow.bench.settings import Settings
from hedgerow.service.messages import Merge

LEAN = Settings(
    run="lean",
    base="lean",
    rows=1000,
    batch_rows=100,
    seconds=1,
    saturate=4,
    lean=True,
    twist_share=0.1,
    grace_seconds=300,
    processes=1,
)


@pytest.mark.parametrize("ids", ["random", "paths"])
def test_tables_that_are_made_together_are_those_of_each_job(ids):
    plan = Plan(replace(LEAN, ids=ids))
    tables = plan.first_tables(np.arange(0, 900, 3))
    assert len(tables) == 300 and all(table.equals(plan.table(job)) for job, table in tables.items())


def test_a_run_goes_around_a_node_that_refuses_connections(shared_cluster):
    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        url = shared_cluster["url"].replace("://", f"://127.0.0.1:{dead.getsockname()[1]},")
        report = run(partial(hedgerow.connect, url, shared_cluster["token"]), LEAN)
    assert not report.problems and report.rows_scanned == report.rows_held > 2 * LEAN.rows


def connect_and_miscount(url, token):
    call = Caller.call

    async def miscount(self, request, data=None):
        answer = await call(self, request, data)
        return replace(answer, added=0) if isinstance(request, Merge) else answer

    Caller.call = miscount
    return hedgerow.connect(url, token)


def test_a_wrong_count_is_caught(shared_cluster, monkeypatch):
    monkeypatch.setattr(Caller, "call", Caller.call)
    connect = partial(connect_and_miscount, shared_cluster["url"], shared_cluster["token"])
    report = run(connect, replace(LEAN, run="lean-lie", base="lean-lie", twist_share=0))
    assert "the merge's added and unchanged" in report.problems[0]


def test_a_call_waits_while_the_node_gives_signs_of_life(monkeypatch):
    async def main():
        clock = [0.0]
        monkeypatch.setattr(lean, "monotonic", lambda: clock[0])
        connection = lean._Connection(Mock())
        connection.transport = Mock()
        answer = connection.ask([])
        for clock[0] in 1, 2, 3:
            connection.data_received(b"HTTP/1.1 100 Continue\r\n\r\n")
            connection._watch()
        assert not answer.done()
        clock[0] = 7
        connection._watch()
        assert answer.result() is None

    asyncio.run(main())


def test_the_workers_of_a_busy_node_spread_over_the_others(monkeypatch):
    monkeypatch.setattr(lean, "SILENCE_SECONDS", 3600)
    monkeypatch.setattr("hedgerow.client.http.nodes.monotonic", lambda: 0)
    calls = Counter()

    async def serve(number, reader, writer):
        with closing(writer), suppress(asyncio.IncompleteReadError, ConnectionError):
            while head := await reader.readuntil(b"\r\n\r\n"):
                await reader.readexactly(int(head.split()[-1]))
                calls[number] += 1
                hint = b"" if number else BUSY_HEADER + b": 1\r\n"
                writer.write(b"HTTP/1.1 200 OK\r\n%bContent-Length: 0\r\n\r\n" % hint)

    async def main():
        servers = [await asyncio.start_server(partial(serve, n), "127.0.0.1", 0) for n in range(4)]
        session = Mock()
        hosts = ",".join(f"127.0.0.1:{it.sockets[0].getsockname()[1]}" for it in servers)
        session.store.session.target, session.store.session.ca_file = f"hedgerow://{hosts}", None
        nodes = lean.nodes_of(session)
        callers = [Caller(session, worker, None, nodes) for worker in range(12)]
        for caller in [callers[0], *callers]:
            await caller._post("CreateRef", b"")
        for each in *callers, *servers:
            each.close()

    asyncio.run(main())
    assert calls == {0: 1, 1: 4, 2: 4, 3: 4}
