"""Machines that are known by names."""

import asyncio
import socket
import threading
from collections import Counter

import pytest

from hedgerow.cluster.calls.link import Link
from hedgerow.cluster.calls.listener import Acceptor
from hedgerow.cluster.calls.serving import ECHO, Listener, _Caller
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable


def test_a_name_that_is_slow_to_resolve_has_one_look_up_and_delays_no_other(monkeypatch):
    asked, may_deny, usual = Counter(), threading.Event(), socket.getaddrinfo

    def resolve(host, *arguments, **named):
        asked[host] += 1
        if host == "dead.test":
            may_deny.wait()
            raise socket.gaierror("there is no such name")
        return usual("127.0.0.1", *arguments, **named)

    async def main():
        listener = Listener("secret", {}, {})
        listener.server = Acceptor(lambda: _Caller(listener), "127.0.0.1", 0, None)
        ports = {"blobs": listener.server._socket.getsockname()[1]}
        hosts = ["living.test", *["dead.test"] * 100]
        living, *dead = links = [
            Link(Node(it, it, it, "", ports, 1), "blobs", "secret", None) for it in hosts
        ]
        try:
            failures = await asyncio.gather(*(it.call(ECHO, b"") for it in dead), return_exceptions=True)
            assert set(map(type, failures)) == {Unavailable}
            assert asked["dead.test"] == 1
            assert await living.call(ECHO, b"x") == b"x"
        finally:
            may_deny.set()
            await asyncio.gather(listener.close(), *(it.close() for it in links))

    monkeypatch.setattr(socket, "getaddrinfo", resolve)
    asyncio.run(main())


@pytest.mark.parametrize("address", ["127.0.0.1", "::1"])
def test_a_node_with_a_name_listens_at_either_kind_of_address(address):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("needs IPv6")

    async def main():
        acceptor = Acceptor(asyncio.Protocol, Node("a", "a.test", "a", "", {}, 1).listen_host(), 0, None)
        try:
            socket.create_connection((address, acceptor._socket.getsockname()[1])).close()
        finally:
            acceptor.close()

    asyncio.run(main())
