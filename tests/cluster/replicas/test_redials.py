"""A peer that refuses costs few dials, and one that has come back answers its first call."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

from hedgerow.cluster.calls import link
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import ECHO, Listener, _Caller
from hedgerow.cluster.settings import secrets
from hedgerow.errors import Unavailable
from hedgerow.util import sockets


class Network(asyncio.SelectorEventLoop):
    """Its time jumps to the next timer. A host refuses dials unless it is among the `listeners`."""

    def __init__(self, folder):
        super().__init__()
        self.now, self.dials, self.listeners = 1000.0, 0, {}
        self._selector.select = self._jump
        self._secret = secrets.create(folder, []).peer_secret
        self.peers = Peers(SimpleNamespace(secrets=folder, tls=False), None)

    def time(self):
        return self.now

    def _jump(self, seconds):
        self.now += seconds or 1e-4
        return []

    def start(self, name, id=None):
        self.listeners[name] = Listener(self._secret + (id or name), {}, {})

    async def create_connection(self, make, sock, **_):
        self.dials += 1
        if (host := sock) not in self.listeners:
            raise ConnectionRefusedError
        ends = make(), _Caller(self.listeners[host])
        for end, other in ends, ends[::-1]:
            end.connection_made(self._transport(other))
        return None, ends[0]

    def _transport(self, other):
        return SimpleNamespace(
            writelines=lambda parts: self.call_soon(other.data_received, b"".join(parts)),
            abort=lambda: self.call_soon(other.connection_lost, None),
            get_extra_info={}.get,
            get_write_buffer_size=int,
            is_closing=bool,
        )

    async def answers(self, name):
        with suppress(Unavailable):
            return await self.peers.call(node(name), "blobs", ECHO, b"x") == b"x"
        return False

    async def dials_in(self, seconds, callers=0):
        async def call():
            while self.now < end:
                began = self.now
                assert not await self.answers("a")
                assert self.now - began < 0.11
                await asyncio.sleep(0.01)

        before, end = self.dials, self.now + seconds
        await asyncio.gather(asyncio.sleep(seconds), *(call() for _ in range(callers)))
        return self.dials - before

    def suspects(self, name):
        return self.peers.is_suspect(node(name), "blobs")


def node(name):
    return SimpleNamespace(name=name, id=name, host=name, ports={"blobs": 0})


def on_network(test):
    def run(tmp_path, monkeypatch):
        with asyncio.Runner(loop_factory=lambda: Network(tmp_path)) as runner:
            monkeypatch.setattr(link, "monotonic", (network := runner.get_loop()).time)
            monkeypatch.setattr(sockets, "addresses", lambda host: asyncio.sleep(0, [host]))
            monkeypatch.setattr(sockets, "_connected", lambda host, _: asyncio.sleep(0, host))
            try:
                runner.run(test(network))
            finally:
                runner.run(network.peers.close())

    return run


@on_network
async def test_a_crowd_of_calls_shares_ten_dials_a_second(network):
    assert await network.dials_in(10, callers=20) < 400
    assert await network.dials_in(10, callers=100) <= 101


@on_network
async def test_machines_that_nobody_calls_are_dialled_ever_less_and_found_by_themselves(network):
    for name in "abcdef":
        assert not await network.answers(name)
    assert await network.dials_in(60) < 600
    assert await network.dials_in(60) < 200
    network.start("a")
    await asyncio.sleep(2.1)
    assert not network.suspects("a")


@on_network
async def test_a_peer_that_has_come_back_answers_its_first_call(network):
    for step in range(60):
        await network.dials_in(step * 0.233, callers=1)
        network.start("a")
        assert await network.answers("a")
        await network.listeners.pop("a").close()


@on_network
async def test_a_short_absence_ends_within_a_tick(network):
    assert not await network.answers("a")
    await asyncio.sleep(10)
    network.start("a")
    await asyncio.sleep(0.11)
    assert not network.suspects("a")


@on_network
async def test_a_peer_is_looked_for_at_once_if_there_is_a_hint_for_it_or_another_fails(network):
    for name in "ab":
        assert not await network.answers(name)
    await asyncio.sleep(300)
    while not await network.dials_in(0.1):
        pass
    for name in "ab":
        network.start(name)
    network.peers.tell(node("a"), "blobs", "hint", b"")
    await asyncio.sleep(0.11)
    assert not network.suspects("a") and network.suspects("b")
    assert not await network.answers("c")
    await asyncio.sleep(0.11)
    assert not network.suspects("b")


@on_network
async def test_a_successor_is_seldom_greeted_as_the_machine_that_it_replaced(network):
    network.start("a", "successor")
    await network.dials_in(20, callers=1)
    assert await network.dials_in(20, callers=5) <= 10
    assert await network.dials_in(160) <= 10
    network.start("a")
    await asyncio.sleep(link.REBUFF_SECONDS)
    assert await network.answers("a")
