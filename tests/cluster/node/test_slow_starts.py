"""`cluster up` does not take a member that is still starting for one that is missing."""

import asyncio
from itertools import count
from types import SimpleNamespace

import pytest

from hedgerow.cluster import local
from hedgerow.cluster.node.protocol import NODE_PROTOCOL, Status
from hedgerow.cluster.settings import setup

WAIT = "the journal's member in b"


@pytest.mark.parametrize("restarts, outcome", [({}, None), ({"journal": 1}, WAIT)])
def test_up_waits_for_a_journal_that_has_yet_to_answer_unless_it_has_failed(
    tmp_path, monkeypatch, restarts, outcome
):
    async def statuses(*_):
        clock.now = next(seconds)
        serves = clock.now > 60
        return [
            Status("a", 1, True, {}, NODE_PROTOCOL, is_voter=serves, waiting_for=None if serves else WAIT),
            Status("b", 2, True, restarts, NODE_PROTOCOL, is_voter=serves),
        ]

    seconds, clock = count(0, 10), SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(local, "time", clock)
    monkeypatch.setattr(local.Supervisors, "statuses", statuses)
    setup.create(tmp_path, {"data": "data"}, [{"host": name} for name in "abc"])
    cluster = local.Local(tmp_path)
    cluster.is_running, cluster._spawn = lambda *_: True, lambda _: None
    cluster._is_healthy = lambda *_: asyncio.sleep(0, True)
    assert cluster.start(list(cluster.cluster.nodes[:2]), timeout_s=20) == outcome
