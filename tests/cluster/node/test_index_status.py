"""A node whose index is being rebuilt is not `up`, so a rolling restart waits for it."""

import asyncio
from itertools import chain, count, repeat
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import asdict

from hedgerow.api.hosts import PROTOCOL
from hedgerow.cli.status import _state
from hedgerow.cluster.journal import Status
from hedgerow.cluster.node import protocol, status
from hedgerow.errors import Unavailable


def surveyed(monkeypatch, positions, logged=900):
    """The status of three nodes that only hold an index, given the positions that the last one reports."""
    answers = {"a": repeat(900), "b": repeat(900), "c": positions}
    nodes = [SimpleNamespace(name=name, zone=name, index=True, storage=False, refs=False) for name in answers]

    async def call(node, role, *_):
        if role == "home":
            return msgpack.encode({})
        if role != "index" or (position := next(answers[node.name])) is None:
            raise Unavailable("it does not answer")
        return msgpack.encode(position)

    async def supervisor(node):
        return protocol.Status(node.name, 1, True, {}, PROTOCOL, whole_file="same")

    async def usage(_):
        return SimpleNamespace(
            **dict.fromkeys(protocol.Usage.__struct_fields__, 0) | {"cpu_by_role": {}, "stopped": []}
        )

    async def member(*_):
        return Status("following", True, "a", 1, 1, 1, 0, "", None, segments=logged)

    monkeypatch.setattr(status.Survey, "_member", member)
    monkeypatch.setattr(status, "Secrets", lambda _: SimpleNamespace(client_context=lambda: None))
    monkeypatch.setattr(status, "Supervisors", lambda _: SimpleNamespace(status=supervisor, usage=usage))
    cluster = SimpleNamespace(
        nodes=nodes, secrets="", zones=lambda: answers, whole_digest=lambda: "same", survives=str
    )
    found = asyncio.run(status.Survey(cluster, SimpleNamespace(call=call)).status())
    return [_state(asdict(node)) for node in found["nodes"]], found["spare_failures"]


@pytest.mark.parametrize("positions", [count(), repeat(None)], ids=["rebuilding", "starting"])
def test_a_node_is_not_up_before_its_index_is(monkeypatch, positions):
    assert surveyed(monkeypatch, positions) == (["up", "up", "indexing"], 0)


def test_an_index_that_is_a_moment_behind_is_up(monkeypatch):
    assert surveyed(monkeypatch, chain([880, 890], repeat(905))) == (["up"] * 3, 1)


def test_indexes_that_all_lag_alike_after_a_restart_are_not_up(monkeypatch):
    assert surveyed(monkeypatch, repeat(900), logged=5000) == (["indexing"] * 3, -2)
