"""A port with TLS: handshakes wait their turn, bodies arrive whole, and idle connections are small."""

import asyncio
import random
import socket
import ssl
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from functools import partial
from http import HTTPStatus
from math import inf

import psutil
import pytest
import uvloop

from hedgerow.client.http.connection import Connection
from hedgerow.cluster.calls import listener, transports
from hedgerow.cluster.calls.listener import Acceptor
from hedgerow.cluster.front.exchanges import Exchange
from hedgerow.cluster.settings import secrets
from hedgerow.util import tls as util_tls


@pytest.fixture
def keys(tmp_path):
    return secrets.create(tmp_path / "secrets", [])


def dial(acceptor, keys):
    """A connection that has sent the first message of its handshake."""
    hello = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        keys.client_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="localhost").do_handshake()
    connection = socket.create_connection(acceptor._socket.getsockname())
    connection.sendall(hello.read())
    return connection


@pytest.fixture
def opened(monkeypatch):
    """The ports of the callers whose handshakes have begun. The clock stands still, so no turn is long."""
    ports = []

    async def accept(_, connection, __):
        with connection:
            ports.append(connection.getpeername()[1])

    monkeypatch.setattr(transports, "accept", accept)
    monkeypatch.setattr(listener, "monotonic", lambda: 0)
    return ports


@pytest.mark.parametrize("is_crowded, most_a_turn", [(False, listener.HANDSHAKES_A_TURN), (True, 1)])
def test_handshakes_go_in_turns_from_the_newest_and_skip_callers_who_left_or_never_spoke(
    keys, opened, is_crowded, most_a_turn
):
    async def main():
        tls = keys.server_context()
        with ExitStack() as stack:
            acceptor = Acceptor(asyncio.Protocol, "127.0.0.1", 0, tls, is_crowded=lambda: is_crowded)
            stack.callback(acceptor.close)
            waiting = []
            for _ in range(20):
                dial(acceptor, keys).close()
                waiting.append(stack.enter_context(dial(acceptor, keys)).getsockname()[1])
                stack.enter_context(socket.create_connection(acceptor._socket.getsockname()))
            most = 0
            while not opened or acceptor._opening:
                before = len(opened)
                await asyncio.sleep(0)
                most = max(most, len(opened) - before)
            assert (opened, most) == (waiting[::-1], most_a_turn)

    uvloop.run(asyncio.wait_for(main(), 60))


@pytest.mark.parametrize("is_native", [transports.IS_NATIVE, False])
@pytest.mark.parametrize("step, size", [(300_000, 3_000_005), (inf, (4 << 20) + 32_748)])
def test_a_body_arrives_whole_when_a_read_ends_inside_its_last_record(
    keys, monkeypatch, is_native, step, size
):
    monkeypatch.setattr(transports, "IS_NATIVE", is_native)
    body = random.Random(size).randbytes(size)

    async def echo(http):
        await asyncio.sleep(0.1)  # As at a gate, while the kernel gathers the body.
        room = memoryview(bytearray(size))
        while (at := http.received_bytes) < size:
            await http.fill(room[at : min(at + step, size)])
        await http.send(HTTPStatus.OK, [room])

    def call(address):
        with closing(Connection(address, keys.client_context(), 60)) as connection:
            return [connection.post("/", "", body, inf) for _ in range(3)]

    async def main():
        tls = transports.unbuffered(keys.server_context())
        with closing(Acceptor(partial(Exchange, echo), "127.0.0.1", 0, tls)) as acceptor:
            acceptor._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            answers = await asyncio.to_thread(call, acceptor._socket.getsockname())
            await asyncio.sleep(0.01)
        return answers

    assert uvloop.run(main()) == [(200, body)] * 3


SERVER = """
import asyncio, sys, uvloop
from http import HTTPStatus
from hedgerow.cluster.calls.listener import Acceptor
from hedgerow.cluster.calls.transports import unbuffered
from hedgerow.cluster.front.exchanges import Exchange
from hedgerow.cluster.settings.secrets import Secrets

async def echo(http):
    await http.fill(body := memoryview(bytearray(http.head.size)))
    await http.send(HTTPStatus.OK, [body])

async def serve():
    acceptor = Acceptor(lambda: Exchange(echo), "127.0.0.1", 0, unbuffered(Secrets(sys.argv[1]).server_context()))
    print(acceptor._socket.getsockname()[1], flush=True)
    await asyncio.Event().wait()

uvloop.run(serve())
"""


@pytest.mark.skipif(not transports.IS_NATIVE, reason="this Python has OpenSSL built in")
def test_an_idle_connection_holds_under_50_kb_whatever_it_has_carried(keys):
    command, tls, sizes = [sys.executable, "-c", SERVER, keys.folder], keys.client_context(), []
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server, ExitStack() as stack:
        stack.callback(server.kill)
        address = "127.0.0.1", int(server.stdout.readline())
        for count in 20, 400:
            for _ in range(count):
                connection = stack.enter_context(closing(Connection(address, tls, 60)))
                assert connection.post("/", "", bytes(400_000), inf)[0] == 200
            sizes.append(psutil.Process(server.pid).memory_info().rss)
    assert (sizes[1] - sizes[0]) / 400 < 50_000


@pytest.mark.parametrize("has_tls", [True, False])
def test_neither_end_of_a_connection_waits_to_fill_a_packet(keys, has_tls):
    async def main():
        accepted = asyncio.get_running_loop().create_future()

        class Server(asyncio.Protocol):
            connection_made = accepted.set_result

        with closing(Acceptor(Server, "127.0.0.1", 0, keys.server_context() if has_tls else None)) as port:
            tls = keys.client_context() if has_tls else None
            dialled, _ = await transports.dial(
                asyncio.Protocol, "localhost", port._socket.getsockname()[1], tls
            )
            for end in (await accepted, dialled):
                with closing(end):
                    assert end.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)

    uvloop.run(main())


def test_a_dial_that_is_cancelled_as_it_ends_leaves_the_socket_to_its_transport(keys):
    async def main():
        descriptors = []

        class Cancelling(asyncio.Protocol):
            def connection_made(self, transport):
                made.append(transport)
                dialled.cancel()

        async def dial(port):
            try:
                await transports.dial(Cancelling, "localhost", port, keys.client_context())
            except asyncio.CancelledError:
                descriptors.append(made[0].get_extra_info("socket").fileno())
                made[0].abort()

        with closing(Acceptor(asyncio.Protocol, "127.0.0.1", 0, keys.server_context())) as acceptor:
            made, dialled = [], asyncio.create_task(dial(acceptor._socket.getsockname()[1]))
            await dialled
        assert len(descriptors) == 1 and descriptors[0] != -1

    uvloop.run(main())


@pytest.mark.skipif(not transports.IS_NATIVE, reason="this Python's OpenSSL cannot be reached")
@pytest.mark.parametrize("is_chacha_quicker", [False, True])
def test_a_node_chooses_the_quicker_cipher_and_disables_none(keys, monkeypatch, is_chacha_quicker):
    assert 0 < util_tls._record_seconds(b"aes-256-gcm") < util_tls._record_seconds(b"no such cipher")
    monkeypatch.setattr(util_tls, "_is_chacha_quicker", lambda: is_chacha_quicker)
    tls, up, down = util_tls.with_quicker_cipher(keys.server_context()), ssl.MemoryBIO(), ssl.MemoryBIO()
    client = keys.client_context().wrap_bio(down, up, server_hostname="localhost")
    for end in [client, tls.wrap_bio(up, down, server_side=True)] * 2:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    assert ("CHACHA20" in client.cipher()[0]) == is_chacha_quicker
    assert {it["name"] for it in tls.get_ciphers()} == {
        it["name"] for it in keys.server_context().get_ciphers()
    }
