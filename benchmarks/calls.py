"""The CPU that a call between two processes costs, both ends together, beside its parts alone.

python benchmarks/calls.py [--seconds 1]
"""

import argparse
import asyncio
import multiprocessing
import socket
import ssl
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil
import uvloop

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.settings import secrets
from hedgerow.cluster.settings.config import Cluster, Node

SHAPES = (200, 1), (200, 32), (26_000, 1), (330_000, 1), (330_000, 8), (8_000_000, 2)
"""The bytes of a request, and how many are in flight."""
_SOCKET_BYTES = 330_000


async def _nothing(_: bytes) -> bytes:
    return b""


def _serve(cluster: Cluster) -> None:
    async def run() -> None:
        await serve(cluster, cluster.nodes[0], "blobs", {"work": _nothing})
        await asyncio.Event().wait()

    uvloop.run(run())


def _cpu_seconds(pid: int) -> float:
    return time.process_time() + sum(psutil.Process(pid).cpu_times()[:2])


async def _call(cluster: Cluster, pid: int, seconds: float) -> None:
    node = cluster.nodes[0]
    peers = Peers(cluster, node)

    async def repeat(body: bytes, until: float) -> int:
        count = 0
        while time.monotonic() < until:
            await peers.call(node, "blobs", "work", body)
            count += 1
        return count

    await asyncio.sleep(0.5)
    for size, at_once in SHAPES:
        body = b"x" * size
        await repeat(body, time.monotonic() + 0.1)
        before, until = _cpu_seconds(pid), time.monotonic() + seconds
        count = sum(await asyncio.gather(*(repeat(body, until) for _ in range(at_once))))
        micros = (_cpu_seconds(pid) - before) / count * 1e6
        print(
            f"{'TLS' if cluster.tls else 'plain':5} {size:>9,} bytes, {at_once:>2} at once: {micros:7.0f} µs"
        )
    await peers.close()


def _time(label: str, work, seconds: float) -> None:
    count, before = 0, time.process_time()
    while time.process_time() - before < seconds:
        work()
        count += 1
    print(f"{label:33} {(time.process_time() - before) / count * 1e6:8.0f} µs")


def _parts(made: secrets.Secrets, seconds: float) -> None:
    body, room = b"x" * _SOCKET_BYTES, memoryview(bytearray(_SOCKET_BYTES))
    print(f"The parts alone, for {_SOCKET_BYTES:,} bytes")
    _time("a copy", lambda: room.__setitem__(slice(None), body), seconds)

    with socket.create_server(("127.0.0.1", 0)) as server:
        sender = socket.create_connection(server.getsockname())
        receiver = server.accept()[0]
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def through_a_socket() -> None:
        for at in range(0, len(body), 55_000):
            receiver.recv_into(room, sender.send(room[at : at + 55_000]), socket.MSG_WAITALL)

    _time("a socket, both ends", through_a_socket, seconds)

    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    writer = made.client_context().wrap_bio(back, there, server_hostname="127.0.0.1")
    reader = made.server_context().wrap_bio(there, back, server_side=True)
    for end in (writer, reader) * 2:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()

    def through_tls() -> None:
        writer.write(body)
        while there.pending:
            reader.read(len(room), room)

    _time("TLS in memory, both ends", through_tls, seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=1)
    seconds = parser.parse_args().seconds
    with tempfile.TemporaryDirectory() as folder:
        made = secrets.create(Path(folder, "secrets"), [])
        for tls in False, True:
            with socket.create_server(("127.0.0.1", 0)) as free:
                node = Node("a", "127.0.0.1", "a", folder, {"blobs": free.getsockname()[1]}, 1)
            cluster = Cluster([node], str(made.folder), tls)
            server = multiprocessing.get_context("fork").Process(target=_serve, args=(cluster,), daemon=True)
            server.start()
            uvloop.run(_call(cluster, server.pid, seconds))
            server.kill()
        _parts(made, seconds)


if __name__ == "__main__":
    main()
