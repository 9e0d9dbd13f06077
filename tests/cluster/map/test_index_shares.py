"""Where the shares of the index go."""

import asyncio
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import Machine, Map, Share
from hedgerow.cluster.map.shares import Fitness, divided, planned, stepped
from hedgerow.cluster.settings import setup
from hedgerow.errors import Unavailable
from hedgerow.index.interface import ALL, members


def step(map, fitness):
    """Each copy is made by the next step."""
    return changes.with_index(map, *stepped(map, fitness, lambda id, slots: slots in map.index_shares(id)))


def test_a_division_has_each_slot_once():
    for count in range(1, 33):
        assert [slot for share in divided(count) for slot in members(share)] == members(ALL)


@pytest.mark.parametrize("seed", range(40))
def test_after_any_change_the_shares_settle_in_two_steps_on_three_zones(seed):
    draw = random.Random(seed)
    zones = draw.choice([1, 3, 5, 100])
    machines = [Machine(f"m{at}", "", "", 1, f"z{at % zones}") for at in range(draw.randint(3, 24))]
    map = Map(1, tuple(machines), True, (), (), ())
    map = replace(map, index=planned(map, Fitness()))
    for _ in range(10):
        active = draw.sample(machines, draw.randint(3, len(machines)))
        absent = {it.id for it in draw.sample(active, draw.choice([0, 0, 1, 2]))}
        marked = {it.id for it in draw.sample(active, draw.choice([0, 0, 0, 3]))}
        map = replace(
            map, machines=tuple(it if it in active else replace(it, state="dead") for it in machines)
        )
        fitness = Fitness(marked, absent, absent)
        map = step(step(map, fitness), fitness)
        assert not map.next_index and replace(step(map, fitness), version=map.version) == map
        living = {it.id: it.zone for it in active if it.id not in absent}
        for share in map.index:
            found = [living[id] for id in share.holders if id not in absent]
            assert len(found) == len(set(found)) == min(len(set(living.values())), 3)
        if zones == 100 and not absent and not marked:
            assert max(Counter(id for it in map.index for id in it.holders).values()) == 1


def test_a_node_whose_index_has_ended_is_not_suspect(tmp_path):
    nodes = [
        {"name": f"n{at}", "host": "127.0.0.1", "port": port, "data": f"n{at}"}
        for at, port in enumerate(setup.reserve(tmp_path, 3))
    ]
    cluster = setup.create(tmp_path, {}, nodes)

    async def main():
        peers, node = Peers(cluster, cluster.nodes[0]), cluster.nodes[1]
        peers.follow(peers.live)
        for is_holder in True, False:
            peers.tell(node, "index", "announce", b"")  # A front may have held it back since before.
            with pytest.raises(Unavailable):
                await peers.call(node, "index", "held", b"")
            assert peers.is_suspect(node, None) == is_holder
            peers.live.offer(changes.with_index(peers.live.map, [Share(ALL, ("n0",))]))
        await peers.close()

    asyncio.run(main())
