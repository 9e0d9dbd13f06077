"""A node refuses a client or a node of another release, and says why."""

import asyncio
from pathlib import Path

import pytest

import hedgerow
from hedgerow.cluster.calls import frames
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.journal import ask_status
from hedgerow.cluster.settings import config
from hedgerow.service import wire


@pytest.mark.parametrize("path", ["/v1/", "/v4/", "/v99/"])
def test_a_client_of_another_release_is_told_to_install_the_same(shared_cluster, monkeypatch, n, path):
    store = hedgerow.connect(shared_cluster["url"], shared_cluster["token"])
    with monkeypatch.context() as patch:
        patch.setattr(wire, "PATH", path)
        for call in store.status, lambda: store.create_branch(n.main):
            with pytest.raises(hedgerow.InvalidInput, match="does not serve this client's release"):
                call()
    assert not n.among(store.branches())


def test_a_node_of_another_release_gets_no_answer(shared_cluster, monkeypatch):
    cluster = config.load(Path(shared_cluster["nodes"][0]["data"]).with_name("cluster.toml"))

    async def ask():
        peers = Peers(cluster, cluster.nodes[0])
        try:
            return await ask_status(peers, cluster.nodes[1])
        finally:
            await peers.close()

    assert asyncio.run(ask())
    monkeypatch.setattr(frames, "NODE_PROTOCOL", 1)
    with pytest.raises(hedgerow.Unavailable):
        asyncio.run(ask())
