"""A machine that loses power closes no connection. Once it is back, it resets each old one that is used."""

import socket

import pytest
from msgspec import msgpack
from replica_rig import with_rig

from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable


async def position(_):
    return msgpack.encode(7)


async def index_node(rig):
    rig.describe("a")
    with socket.create_server(("127.0.0.1", 0)) as free:
        node = Node("a", "127.0.0.1", "a", "", {"index": free.getsockname()[1]}, 1, index=True)
    return node, await serve(rig.cluster, node, "index", {"position": position})


@with_rig
async def test_status_does_not_blame_a_node_for_a_connection_from_before_its_power_cut(rig):
    node, listener = await index_node(rig)
    survey = Survey(rig.cluster, rig.peers)
    async with survey._supervisors:
        assert await survey._position(node) == 7
        [old] = listener.callers
        old.on_frame = lambda *_: old.abort()
        assert await survey._position(node) == 7
        assert old not in listener.callers
        await listener.close()
        assert await survey._position(node) is None


@with_rig
async def test_both_ends_probe_an_idle_connection(rig):
    node, listener = await index_node(rig)
    await rig.peers.call(node, "index", "position", b"")
    for end in *listener.callers, rig.peers._link(node, "index", b"")._connection:
        connection = end.transport.get_extra_info("socket")
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= 10
    await listener.close()


@with_rig
async def test_a_fault_in_a_prompt_or_a_hint_ends_no_other_call(rig):
    node, listener = await index_node(rig)
    listener.prompts[b"broken"] = listener.hints[b"broken"] = lambda *_: {}["why"]
    await rig.peers.call(node, "index", "position", b"")
    rig.peers.tell(node, "index", "broken", b"")
    broken, sound = (rig.peers.start(node, "index", method, b"") for method in ("broken", "position"))
    with pytest.raises(Unavailable, match="broken failed: KeyError"):
        await broken
    assert await sound == msgpack.encode(7)
    await listener.close()
