"""Idle connections do not lock out a new client."""

import socket
import subprocess
import sys

SERVER = """
import asyncio, resource, uvloop
from http import HTTPStatus
from hedgerow.cluster.front.exchanges import Exchange
from hedgerow.cluster.calls.listener import Acceptor

async def serve():
    resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
    acceptor = Acceptor(lambda: Exchange(lambda each: each.send(HTTPStatus.OK, [])), "127.0.0.1", 0, None)
    print(acceptor._socket.getsockname()[1], flush=True)
    await asyncio.Event().wait()

uvloop.run(serve())
"""


def ask(connection):
    connection.sendall(b"GET /x HTTP/1.1\r\n\r\n")
    assert connection.recv(1000).startswith(b"HTTP/1.1 200")


def test_the_idlest_connections_make_room():
    with subprocess.Popen([sys.executable, "-c", SERVER], stdout=subprocess.PIPE) as server:
        connections = []
        try:
            address = "127.0.0.1", int(server.stdout.readline())
            for _ in range(200):
                connections.append(socket.create_connection(address, 60))
                ask(connections[-1])
            assert connections[0].recv(1) == b""
        finally:
            server.kill()
            for connection in connections:
                connection.close()
