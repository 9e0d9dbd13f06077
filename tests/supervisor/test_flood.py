"""A member that wakes from a pause is spared the leader's repeats, and nothing else loses a connection."""

import asyncio
import itertools
import os
import signal
import socket
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest
from refs_rig import eventually, with_rig

from hedgerow.cluster.supervisor import flood
from hedgerow.cluster.supervisor.flood import hang_up, stem_floods
from hedgerow.storage.etcd import MAX_REQUEST_BYTES

FLOODED = "sent the same entries over and over"
CHILD = """
import socket, sys
links = [socket.create_connection(("127.0.0.1", int(port))) for port in sys.argv[1:]]
sys.stdin.read(1)
links[1].sendall(b"open")
"""


def test_only_connections_to_the_named_ports_are_closed(monkeypatch):
    monkeypatch.delattr(os, "pidfd_open", raising=False)
    with socket.create_server(("127.0.0.1", 0)) as peer, socket.create_server(("127.0.0.1", 0)) as other:
        ports = [server.getsockname()[1] for server in (peer, other)]
        with (
            subprocess.Popen([sys.executable, "-c", CHILD, *map(str, ports)], stdin=subprocess.PIPE) as child,
            peer.accept()[0] as closed,
            other.accept()[0] as kept,
        ):
            hang_up(psutil.Process(child.pid), ports[:1])
            assert closed.recv(4) == b""
            child.stdin.close()
            assert kept.recv(4) == b"open"


def test_a_system_that_cannot_be_watched_costs_only_a_warning(monkeypatch, caplog):
    monkeypatch.delattr(psutil.Process, "io_counters")
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(stem_floods(os.getpid(), None, ()), 0.5))
    assert caplog.text.count("slow to catch up") == 1


def test_the_watch_goes_on_after_an_error(monkeypatch, caplog):
    taken, attempts = itertools.count(0, 100 * MAX_REQUEST_BYTES), []

    def fail_once(*_):
        attempts.append(None)
        if len(attempts) == 1:
            raise OSError("too many open files")

    async def stuck_follower():
        return SimpleNamespace(raft_index=7, leader=1, header=SimpleNamespace(member_id=2))

    async def watch():
        refs = SimpleNamespace(gateway=SimpleNamespace(status=stuck_follower))
        watching = asyncio.create_task(stem_floods(os.getpid(), refs, ()))
        await eventually(lambda: asyncio.sleep(0, FLOODED in caplog.text))
        watching.cancel()

    monkeypatch.setattr(flood, "_bytes_taken", lambda _: next(taken))
    monkeypatch.setattr(flood, "hang_up", fail_once)
    asyncio.run(watch())
    assert len(attempts) >= 2 and "too many open files" in caplog.text


async def fill(refs):
    async def write():
        for _ in range(40):
            assert await refs.commit({}, {"filler": os.urandom(2000)})

    await asyncio.gather(*(write() for _ in range(50)))


async def pause_the_leader(rig):
    """Its successor knows nothing of its log, and so repeats itself. Two wakings in three meet a flood."""
    sleeper = await rig.leader()
    refs = rig.alone(rig.names.replace(sleeper, "")[0])
    rig.signal(sleeper, signal.SIGSTOP)
    await rig.write(5, refs)
    await fill(refs)
    for _ in range(5000):  # Each sends the sleeper a heartbeat.
        await refs.get("filler")
    await rig.write(5, refs)
    rig.signal(sleeper, signal.SIGCONT)
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_woken_member_hangs_up_on_a_flood_and_keeps_its_vote(rig):
    def count(words):
        return sum(words in message for name in rig.names for message in rig.messages(name))

    await rig.serve()
    await fill(rig.refs)
    for _ in range(5):
        assert await rig.refs.commit({}, {"large": os.urandom(MAX_REQUEST_BYTES // 2)})
    assert not count(FLOODED)
    for _ in range(12):
        if not count(FLOODED):
            await pause_the_leader(rig)
    assert count(FLOODED)
    assert count("the etcd member is voting") == 3
