"""A node that takes no writes because it cannot tell the time says so to operators and load balancers."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from test_status_of_links import create

from hedgerow.cluster.front import server
from hedgerow.cluster.front.clock import Clock
from hedgerow.cluster.node.status import NodeReport, Survey
from hedgerow.errors import Unavailable


@pytest.mark.parametrize("error", [0, 5])
def test_health_status_and_the_log_name_clocks_that_stop_writes(tmp_path, monkeypatch, caplog, error):
    cluster = create(tmp_path, "abc")

    async def report(_, node):
        is_up = node.name != "c"
        return NodeReport(node.name, node.zone, up=is_up, whole=is_up, refs_serving=is_up, same_file=True)

    def voter(ahead):
        return AsyncMock(side_effect=lambda: time.time() + ahead)

    async def ask():
        front = server.Front(cluster, cluster.nodes[0], server.Peers(cluster, cluster.nodes[0]), None)
        front.engine = SimpleNamespace(refs=AsyncMock())
        front._clock = Clock(
            lambda: [voter(0), voter(error), AsyncMock(side_effect=Unavailable("it is down"))]
        )
        await front._clock._poll_once()
        health = SimpleNamespace(head=SimpleNamespace(path="/health"), send=AsyncMock())
        return await asyncio.gather(front._answer_plainly(health), front._status(), return_exceptions=True)

    monkeypatch.setattr(Survey, "_report", report)
    monkeypatch.setattr(server, "ClusterCoordinator", lambda *_: None)
    for name in "_judge_index", "_judge_reach":
        monkeypatch.setattr(Survey, name, AsyncMock())
    health, status = asyncio.run(ask())

    assert status["spare_failures"] == (-1 if error else 0)
    for said in health, status["nodes"][0].waiting_for, caplog.text:
        assert ("differ by 5 s" in str(said)) == bool(error)
