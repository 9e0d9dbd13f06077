"""The connection to a member, through a wire that the tests break."""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
from unittest import mock

import pytest
from refs_rig import eventually, with_rig

from hedgerow.cluster.etcd_version import find_etcd
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd import EtcdRefs
from hedgerow.storage.etcd_channel import messages
from hedgerow.storage.refs import Entry
from hedgerow.tls import client_tls


class Wire:
    """Relays TCP to a node's member."""

    def __init__(self, rig, name="a", seconds_to_connect=0):
        self._rig, self._name, self._seconds_to_connect = rig, name, seconds_to_connect
        self._deaf = set()
        self.callers = []

    async def open(self):
        server = await asyncio.start_server(self._relay, "127.0.0.1", 0)
        self._rig.callback(server.close)
        self._rig.callback(self.cut)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    def drop_replies(self):
        """On the connections that are open now."""
        self._deaf.update(self.callers)

    def cut(self):
        for caller in self.callers:
            caller.close()

    async def _relay(self, requests, caller):
        self.callers.append(caller)
        await asyncio.sleep(self._seconds_to_connect)
        replies, member = await asyncio.open_connection(
            "127.0.0.1", self._rig.cluster.node(self._name).ports["etcd"]
        )
        await asyncio.gather(self._copy(requests, member), self._copy(replies, caller))

    async def _copy(self, source, sink):
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while data := await source.read(1 << 16):
                if sink not in self._deaf:
                    sink.write(data)


def connect(rig, urls, tls=None):
    refs = EtcdRefs(urls, tls or rig.secrets.client_context())
    rig.push_async_callback(refs.close)
    return refs


async def wired(rig):
    await rig.serve()
    wire = Wire(rig)
    refs = connect(rig, [f"https://{await wire.open()}"])
    assert await refs.get("x") == [None]
    return wire, refs


@with_rig("a")
async def test_a_commit_whose_reply_is_lost_is_not_sent_again(rig):
    wire, refs = await wired(rig)
    wire.drop_replies()
    commit = asyncio.create_task(refs.commit({}, {"x": b"1"}))
    await eventually(lambda: rig.refs.scan("x", "y", 1))
    wire.cut()
    with pytest.raises(Unavailable):
        await commit
    found = await refs.gateway.call(messages.RangeRequest(key=b"hedgerow/x"), repeatable=True)
    assert found.kvs[0].version == 1


@with_rig("a")
async def test_a_silent_connection_is_replaced(rig):
    wire, refs = await wired(rig)
    wire.drop_replies()
    assert await refs.gateway.status() is None
    assert await refs.commit({"x": 0}, {"x": b"1"})


@with_rig("a")
async def test_a_commit_that_could_not_connect_goes_to_the_next_member(rig):
    await rig.serve()
    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        addresses = f"127.0.0.1:{refusing.getsockname()[1]}", rig.cluster.node("a").address("etcd")
        assert await connect(rig, [f"https://{each}" for each in addresses]).commit({"x": 0}, {"x": b"1"})


@with_rig("a")
async def test_proxy_variables_are_ignored(rig):
    await rig.serve()
    proxy = Wire(rig)
    url = f"http://{await proxy.open()}"
    with mock.patch.dict(os.environ, grpc_proxy=url, https_proxy=url, no_proxy="", no_grpc_proxy=""):
        assert await rig.alone("a").get("x") == [None]
    assert not proxy.callers


@with_rig("a")
async def test_the_key_may_share_the_file_of_its_certificate(rig):
    await rig.serve()
    both = rig.folder / "both.pem"
    both.write_bytes(rig.secrets.key_path.read_bytes() + rig.secrets.certificate_path.read_bytes())
    url = f"https://localhost:{rig.cluster.node('a').ports['etcd']}/"
    assert await connect(rig, [url], client_tls(rig.secrets.ca_path, both)).get("x") == [None]


@with_rig("a")
async def test_an_existing_etcd_without_tls(rig):
    url, peer = (f"http://{rig.cluster.node('a').address(port)}" for port in ("etcd", "etcd_peer"))
    flags = f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={peer}"
    etcd = rig.enter_context(subprocess.Popen([find_etcd(), *flags], cwd=rig.folder))
    rig.callback(etcd.kill)
    refs = connect(rig, [url], client_tls(None))
    await eventually(refs.gateway.status)
    revision = await refs.commit({"x": 0}, {"x": b"1"})
    assert await refs.get("x") == [Entry(b"1", revision)]


def test_clients_do_not_load_grpc_since_they_may_fork():
    modules = "hedgerow.client.embedded, hedgerow.client.remote, hedgerow.cli.enrich, hedgerow.cli.bench"
    subprocess.run(
        [sys.executable, "-c", f"import sys, {modules}; assert 'grpc' not in sys.modules"], check=True
    )
