"""A keeper calls its peers where the map now has them."""

import asyncio

from msgspec.structs import replace
from replica_world import Peers, simulate

from hedgerow.cluster.map import changes
from hedgerow.errors import Unavailable


def test_a_node_becomes_whole_though_a_peer_has_moved_since_it_started():
    async def call(peers, node, *rest, real=Peers.call):
        if node.host != peers._world.map.machine(node.id).host:
            await asyncio.sleep(0.1)
            raise Unavailable("nothing listens there")
        return await real(peers, node, *rest)

    async def story(world):
        await world.start()
        world.cluster = replace(
            world.cluster, nodes=world.cluster.nodes[:2]
        )  # Its file does not list the peer.
        for name in "ac":
            await world.machines[name].crash()
        world.machines["a"].start()
        await asyncio.sleep(3)
        world.change(changes.moved, "c", "elsewhere", 7000)
        world.machines["c"].start()
        await world.until(world.machines["a"].is_whole, 15)

    simulate(0, "a b c", story, [(Peers, "call", call)])
