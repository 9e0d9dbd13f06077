"""A node that cannot reach the refs lets its clients go, and they do not come straight back."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from hedgerow.client.remote import Remote
from hedgerow.cluster.front.server import Front
from hedgerow.cluster.relay import RelayedRefs


def test_signs_of_life_stop_while_the_refs_are_silent():
    async def main():
        answer, signs = asyncio.Future(), []
        me = SimpleNamespace(name="a", zone="a")
        peers = SimpleNamespace(ranked=lambda _, nodes: nodes, first=lambda *_: answer)
        refs = RelayedRefs(SimpleNamespace(members=lambda: [me]), me, peers, None)
        http = SimpleNamespace(transport=SimpleNamespace(is_closing=lambda: False, write=signs.append))
        front = SimpleNamespace(_working={1: (http, 0.0, 0.0)}, _refs_silence=refs.silence)
        showing, reading = asyncio.create_task(Front._show_life(front)), asyncio.create_task(refs.get("k"))
        while refs.silence() < 0.7:
            await asyncio.sleep(0.01)
        signs.clear()
        await asyncio.sleep(0.6)
        assert not signs
        answer.set_result(msgspec.msgpack.encode([None]))
        assert await reading == [None]
        assert refs.silence() == 0
        while not signs:
            await asyncio.sleep(0.01)
        showing.cancel()

    asyncio.run(main())


@pytest.mark.parametrize("ports, chosen", [([1, 2, 3], {1, 2}), ([1], {1})])
def test_when_all_nodes_have_failed_lately_the_last_is_not_tried_next(ports, chosen):
    remote = Remote(",".join(f"127.0.0.1:{port}" for port in ports), "token", None)
    remote._avoid_until.update({("127.0.0.1", port): 1e12 + port for port in ports})
    assert {remote._choose(None, False)[1][1] for _ in range(200)} == chosen
