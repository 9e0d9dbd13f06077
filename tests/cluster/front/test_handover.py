"""A writer's connection goes to another front before its handshake. Any other stays where it was dealt."""

import asyncio
import os
import socket
from array import array
from contextlib import ExitStack, closing
from http import HTTPStatus
from math import inf

import pytest
import uvloop

from hedgerow.client.http import remote
from hedgerow.client.http.connection import Connection, writers_tls
from hedgerow.cluster.calls.listener import Acceptor
from hedgerow.cluster.front.balancing import Inbox
from hedgerow.cluster.front.exchanges import Exchange
from hedgerow.cluster.settings import secrets
from hedgerow.errors import Unavailable
from hedgerow.service.messages import DeleteBranch, GetResult


@pytest.fixture
def keys(tmp_path):
    return secrets.create(tmp_path / "secrets", [])


def answering(name):
    return lambda: Exchange(lambda http: http.send(HTTPStatus.OK, [name]))


@pytest.mark.parametrize(
    "is_writer, is_open, expected",
    [(True, True, b"needed"), (False, True, b"spare"), (True, False, b"spare")],
)
def test_only_a_writer_is_passed_and_only_to_an_open_inbox(keys, is_writer, is_open, expected):
    def call(address):
        tls = writers_tls(str(keys.ca_path)) if is_writer else keys.client_context()
        with closing(Connection(address, tls, 60)) as connection:
            return bytes(connection.post("/", "", b"", inf)[1])

    async def main():
        with ExitStack() as stack:

            def passes_on(connection):
                return own.pass_writer(connection, other.name)

            tls = keys.server_context()
            needed = stack.enter_context(closing(Acceptor(answering(b"needed"), "127.0.0.1", 0, tls)))
            spare = Acceptor(answering(b"spare"), "127.0.0.1", 0, tls, passes_on=passes_on)
            own, other = stack.enter_context(closing(Inbox(spare.take))), Inbox(needed.take)
            stack.callback(spare.close)
            stack.callback(other.close) if is_open else other.close()
            return await asyncio.to_thread(call, spare._socket.getsockname())

    assert uvloop.run(main()) == expected


def test_an_inbox_drops_what_is_not_a_tcp_socket():
    async def main():
        taken = asyncio.Queue()
        pipe, other_end = os.pipe()
        with closing(Inbox(taken.put_nowait)) as inbox, socket.socket() as tcp:
            with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
                for descriptors in [], [other_end], [sender.fileno()], [tcp.fileno()]:
                    rights = socket.SOL_SOCKET, socket.SCM_RIGHTS, array("i", descriptors)
                    sender.sendmsg([b"\0"], [rights], 0, b"\0" + inbox.name)
            with await taken.get() as connection:
                assert os.path.sameopenfile(connection.fileno(), tcp.fileno())
        os.close(other_end)
        assert os.read(pipe, 1) == b""
        os.close(pipe)

    uvloop.run(main())


@pytest.mark.parametrize(
    "call, is_writer", [(DeleteBranch("b", False, op_id="1"), True), (GetResult("1"), False)]
)
def test_the_client_dials_as_a_writer_only_for_an_operation(keys, monkeypatch, call, is_writer):
    def dial(_, tls, *__):
        assert (tls is writers_tls(str(keys.ca_path), keys.ca_path.stat().st_mtime_ns)) == is_writer
        raise ConnectionRefusedError

    monkeypatch.setattr(remote, "Connection", dial)
    with pytest.raises(Unavailable):
        remote.Remote("127.0.0.1:1", "token", str(keys.ca_path)).send(call, None, inf)
