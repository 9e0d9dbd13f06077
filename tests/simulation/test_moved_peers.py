"""A keeper calls its peers where the map now has them."""

import asyncio

from replica_world import Peers, simulate

from hedgerow.cluster.map import changes
from hedgerow.errors import Unavailable


def test_a_node_becomes_whole_though_a_peer_has_moved_since_it_started():
    def start(peers, node, *call, real=Peers.start):
        if node.host != peers._world.map.machine(node.id).host:
            raise Unavailable("nothing listens there")
        return real(peers, node, *call)

    async def story(world):
        await world.add("b c")
        await world.until(world.has_moved, 600)
        for name in "ac":
            await world.machines[name].crash()
        world.machines["a"].start()
        await asyncio.sleep(3)
        world.change(changes.moved, "c", "elsewhere", 7000)
        world.machines["c"].start()
        await world.until(world.machines["a"].is_whole, 20)

    simulate(0, "a", story, [(Peers, "start", start)])
