"""A busy process has few turns a second. Dials that wait for them time out, and are made again for ever."""

import asyncio
import socket
from contextlib import ExitStack
from itertools import pairwise

import pytest
import uvloop

from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.settings import setup

DIALS, TURNS = 100, 20


@pytest.mark.parametrize("role, most_a_turn", [("journal", 6), ("blobs", DIALS)])
def test_a_peer_port_takes_all_waiting_dials_in_a_few_turns(tmp_path, role, most_a_turn):
    """The handshakes of one turn hold the loop, which a journal's must not be for long."""
    (port,) = setup.reserve(tmp_path, 1)
    cluster = setup.create(tmp_path, {}, [{"name": "a", "host": "127.0.0.1", "port": port, "data": "a"}])

    async def main():
        listener = await serve(cluster, node := cluster.nodes[0], role, {})
        with ExitStack() as dials:
            for _ in range(DIALS):
                dials.enter_context(socket.create_connection((node.host, node.ports[role])))
            taken = [0]
            for _ in range(TURNS):
                await asyncio.sleep(0)
                taken.append(len(listener.callers))
            await listener.close()
        return taken

    taken = uvloop.run(main())
    assert taken[-1] == DIALS
    assert max(later - earlier for earlier, later in pairwise(taken)) == most_a_turn
