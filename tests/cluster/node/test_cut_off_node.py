"""A node that is cut off lets its clients go. Slow refs send nobody away."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from hedgerow.cluster.calls import link
from hedgerow.cluster.calls.connectivity import Reach
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.front import server
from hedgerow.cluster.settings import secrets
from hedgerow.errors import Unavailable


class Request:
    def __init__(self, name, signs):
        self.head = SimpleNamespace(path=server.wire.PATH + name)
        self.show_life = lambda is_crowded: signs.update([name])


class Waiting:
    """A front with a merge and a status request in progress, and no answer from the refs."""

    _is_crowded = server.Front._is_crowded

    def __init__(self, relays, unreachable, refuses):
        self.unreachable, self.signs, self.asked = set(unreachable), Counter(), 0
        self._refuses = refuses
        self._reach = Reach(self, lambda: list(relays))
        self._working = {Request(name, self.signs): (0.0, 0.0) for name in ("Merge", "Status")}

    async def call(self, relay, *_):
        self.asked += 1
        while relay in self.unreachable:
            if self._refuses:
                raise Unavailable("it cannot be reached")
            await asyncio.sleep(0.001)
        return msgpack.encode(None)

    async def merge_signs(self, ticks):
        self.signs.clear()
        showing = asyncio.create_task(server.Front._show_life(self))
        while self.signs["Status"] < ticks:
            await asyncio.sleep(0.001)
        showing.cancel()
        return self.signs["Merge"]


@pytest.fixture(autouse=True)
def quick_signs(monkeypatch):
    monkeypatch.setattr(server, "LIFE_SECONDS", 0.02)


@pytest.mark.parametrize("refuses", [False, True])
@pytest.mark.parametrize("relays, unreachable", [("abc", "bc"), ("abc", "abc"), ("abcde", "cde")])
def test_signs_of_life_stop_while_most_relays_are_out_of_reach(relays, unreachable, refuses):
    async def main():
        front = Waiting(relays, unreachable, refuses)
        assert await front.merge_signs(10) == 1
        front.unreachable.clear()
        assert await front.merge_signs(10) >= 5

    asyncio.run(main())


@pytest.mark.parametrize("refuses", [False, True])
@pytest.mark.parametrize("relays, unreachable", [("a", ""), ("abc", ""), ("abc", "a"), ("abcde", "ab")])
def test_they_go_on_while_only_the_refs_are_slow(relays, unreachable, refuses):
    assert asyncio.run(Waiting(relays, unreachable, refuses).merge_signs(20)) >= 15


def test_a_front_that_hears_from_the_refs_asks_nobody(monkeypatch):
    monkeypatch.setattr("hedgerow.cluster.calls.connectivity._FRESH_SECONDS", 600)
    front = Waiting("abc", "abc", False)
    front._reach.prove()
    assert asyncio.run(front.merge_signs(5)) == 5
    assert not front.asked


@pytest.mark.parametrize("role, away, waits", [("home", 60, 3), ("home", 0.5, 0.5), ("blobs", 60, 0)])
def test_a_home_that_was_away_comes_after_the_healthy_for_a_while(role, away, waits, tmp_path, monkeypatch):
    now = 1000.0
    monkeypatch.setattr(link, "monotonic", lambda: now)
    secrets.create(tmp_path / "secrets", ["127.0.0.1"])
    back, gone, well = nodes = [
        SimpleNamespace(name=name, id=name, serial="", host=name, ports={role: 0}) for name in "abc"
    ]
    peers = Peers(SimpleNamespace(secrets=tmp_path / "secrets", tls=False), well)

    async def main():
        nonlocal now
        for node in back, gone:
            peers._link(node, role, b"").give_up("does not answer")
        now += away
        peers._link(back, role, b"").hear()
        if waits:
            now += waits - 0.01
            assert peers.healthy_first(nodes, role) == [well, back, gone]
        now += 0.02
        assert peers.healthy_first(nodes, role) == [back, well, gone]
        await peers.close()

    asyncio.run(main())
