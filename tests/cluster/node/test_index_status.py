"""A node whose index is being rebuilt is not `up`, so a rolling restart waits for it."""

import asyncio
from itertools import chain, count, repeat
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import asdict

from hedgerow.api.hosts import NODE_PROTOCOL
from hedgerow.cli.status import _state
from hedgerow.cluster.journal import Status
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.node import protocol, status
from hedgerow.cluster.settings import config
from hedgerow.errors import Unavailable


def surveyed(monkeypatch, positions, logged=900, reached=0):
    """The status of three nodes that each hold an index, given the positions that the last one reports."""
    answers = {"a": repeat(900), "b": repeat(900), "c": positions}
    text = "".join(f'[[nodes]]\nhost = "{name}"\nindex = true\n' for name in answers)
    cluster = config.parse(text, Path("/"))

    async def call(node, role, method, _):
        if method == "reached":
            return msgpack.encode(reached)
        if role == "home":
            return msgpack.encode({})
        if role != "index" or (position := next(answers[node.name])) is None:
            raise Unavailable("it does not answer")
        return msgpack.encode(position)

    async def supervisor(node):
        return protocol.Status(node.name, 1, True, {}, NODE_PROTOCOL)

    async def usage(_):
        return SimpleNamespace(
            **dict.fromkeys(protocol.Usage.__struct_fields__, 0) | {"cpu_by_role": {}, "stopped": []}
        )

    async def copies(*_):
        return SimpleNamespace(**dict.fromkeys(status.NodeStatus.__struct_fields__, 0) | {"whole": True})

    async def member(*_):
        return Status("following", True, "a", 1, 1, 1, 0, "", None, segments=logged)

    monkeypatch.setattr(status.Survey, "_member", member)
    monkeypatch.setattr(status, "Secrets", lambda _: SimpleNamespace(client_context=lambda: None))
    monkeypatch.setattr(status, "Supervisors", lambda _: SimpleNamespace(status=supervisor, usage=usage))
    monkeypatch.setattr(status.Survey, "_copies", copies)
    live = LiveMap(cluster, cluster.nodes[0], first_map(cluster), None)
    found = asyncio.run(status.Survey(cluster, SimpleNamespace(call=call, live=live)).status())
    return [_state(asdict(node)) for node in found["nodes"]], found["spare_failures"]


@pytest.mark.parametrize("positions", [count(), repeat(None)], ids=["rebuilding", "starting"])
def test_a_node_is_not_up_before_its_index_is(monkeypatch, positions):
    assert surveyed(monkeypatch, positions) == (["up", "up", "indexing"], 0)


def test_an_index_that_is_a_moment_behind_is_up(monkeypatch):
    assert surveyed(monkeypatch, chain([880, 890], repeat(905))) == (["up"] * 3, 1)


def test_indexes_that_all_lag_alike_after_a_restart_are_not_up(monkeypatch):
    assert surveyed(monkeypatch, repeat(900), logged=5000) == (["indexing"] * 3, -2)


def test_none_has_failed_while_indexes_answer_from_runs_that_they_have_yet_to_copy(monkeypatch):
    assert surveyed(monkeypatch, repeat(900), logged=5000, reached=5000) == (["indexing"] * 3, 0)


def test_too_many_have_failed_while_a_share_has_no_holder():
    text = "zones = 9\n" + "".join(f'[[nodes]]\nhost = "h{number}"\n' for number in range(9))
    map = first_map(config.parse(text, Path("/")))

    def spare(down):
        known = {"whole": True, "refs_serving": True}
        reports = {
            it.id: status.NodeReport(it.name, it.zone, it.id not in down, **known) for it in map.machines
        }
        return status.spare_failures(map, reports)

    assert spare([it.holders[0] for it in map.index]) == 1
    assert spare(map.index[0].holders) == -1
