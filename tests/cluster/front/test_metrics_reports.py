"""A front's counts reach the node's metrics once, whichever of its calls to the home fail."""

import asyncio
from types import SimpleNamespace

import pytest

from hedgerow.cluster.front import metrics
from hedgerow.errors import Unavailable

LABELS = "Describe", "ok", "lab", "0.8.0"


@pytest.mark.parametrize("arrives", [False, True], ids=["call lost", "answer lost"])
def test_a_report_that_fails_is_counted_once(monkeypatch, arrives):
    monkeypatch.setattr(metrics, "_REPORT_SECONDS", 0)
    home, calls = metrics.NodeMetrics(None, None), []

    async def call(node, role, method, body):
        calls.append(body)
        if arrives or len(calls) > 2:
            answer = await home.handlers()[method](body)
        if len(calls) <= 2:
            front.count(LABELS, 0, 0, 0)
            raise Unavailable("it does not answer")
        return answer

    async def report():
        reporting = asyncio.create_task(front.report_forever())
        for _ in range(20):
            await asyncio.sleep(0)
        reporting.cancel()

    front = metrics.FrontMetrics(None, SimpleNamespace(call=call), lambda: 0)
    front.count(LABELS, 0, 0, 0)
    asyncio.run(report())
    assert sum(home._tallies[LABELS[:3]].buckets) == 3


def test_a_token_is_a_client_for_an_hour_and_counted_for_a_day(monkeypatch):
    home = metrics.NodeMetrics(None, None)

    def after(hours, *labels):
        monkeypatch.setattr(metrics, "monotonic", lambda: 3600 * hours)
        asyncio.run(
            home._count(metrics._Report(1, hours, 0, {it: metrics._Tally(sent_bytes=1) for it in labels}))
        )
        counted = {it.labels["token"]: it.value for it in list(home._of_requests())[2].samples}
        return sorted(asyncio.run(home._clients(None))), counted

    new, other, handed_over = (*LABELS[:3], "0.9.0"), ("Describe", "ok", "ci", "0.9.0"), (*LABELS[:3], "")
    clients = [("ci", "0.9.0"), ("lab", "0.8.0"), ("lab", "0.9.0")]
    assert after(1, LABELS, new, other, handed_over) == (clients, {"ci": 1, "lab": 3})
    assert after(3, new) == ([("lab", "0.9.0")], {"ci": 1, "lab": 4})
    assert after(26) == ([], {"lab": 4})
