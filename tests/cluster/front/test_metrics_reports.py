"""A front's counts reach the node's metrics once, whichever of its calls to the home fail."""

import asyncio
from types import SimpleNamespace

import pytest

from hedgerow.cluster.front import metrics
from hedgerow.errors import Unavailable


@pytest.mark.parametrize("arrives", [False, True], ids=["call lost", "answer lost"])
def test_a_report_that_fails_is_counted_once(monkeypatch, arrives):
    monkeypatch.setattr(metrics, "_REPORT_SECONDS", 0)
    home, calls = metrics.NodeMetrics(None, None), []

    async def call(node, role, method, body):
        calls.append(body)
        if arrives or len(calls) > 2:
            answer = await home.handlers()[method](body)
        if len(calls) <= 2:
            front.count("Describe", "ok", 0, 0, 0)
            raise Unavailable("it does not answer")
        return answer

    async def report():
        reporting = asyncio.create_task(front.report_forever())
        for _ in range(20):
            await asyncio.sleep(0)
        reporting.cancel()

    front = metrics.FrontMetrics(None, SimpleNamespace(call=call), lambda: 0)
    front.count("Describe", "ok", 0, 0, 0)
    asyncio.run(report())
    assert sum(home._tallies["Describe", "ok"].buckets) == 3
