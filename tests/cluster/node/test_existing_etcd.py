"""Cluster files that name an etcd which someone else runs, as those up to 0.6.0 may."""

import asyncio
import json
import shutil
import subprocess
from contextlib import suppress

import msgspec
import pytest
from old_rig import check_migrated, unpack
from refs_rig import eventually, with_rig

from hedgerow.cluster.node.migration import dump
from hedgerow.cluster.node.migration.etcd import Client, find_etcd
from hedgerow.cluster.settings import config, setup
from hedgerow.errors import Unavailable
from hedgerow.util.tls import client_tls


def use(rig, **table):
    with rig.file.open("a") as file:
        file.write("\n[etcd]\n" + "".join(f"{name} = {json.dumps(value)}\n" for name, value in table.items()))
    rig.cluster = config.load(rig.file)


async def plain_etcd(rig, data, port):
    """One member without TLS, on the folder `data`. Returns its process and its URL."""
    url = f"http://127.0.0.1:{port}"
    flags = f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--data-dir={data}"
    command = [find_etcd(), *flags, f"--listen-peer-urls=http://127.0.0.1:{port + 1}"]
    etcd = rig.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    rig.callback(etcd.kill)
    client = await rig.enter_async_context(Client(client_tls(None), 5))

    async def answers():
        with suppress(Unavailable):
            return await client.range(url, key=b"x")

    await eventually(answers)
    return etcd, url


@with_rig("abc")
async def test_without_refs_of_the_old_release_it_is_never_called(rig):
    callers = []
    server = await asyncio.start_server(lambda _, caller: callers.append(caller), "127.0.0.1", 0)
    rig.callback(server.close)
    use(rig, endpoints=[f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"])
    await rig.serve()
    rig.kill(await rig.leader())
    await rig.write(5)
    await rig.serve()
    await rig.check()
    assert not callers


@pytest.mark.parametrize("is_interrupted", [False, True])
@with_rig("abc")
async def test_the_refs_of_the_old_release_move_out_of_it_once(rig, is_interrupted):
    expected = unpack(rig, "lone")
    theirs = (rig.folder / "a/etcd").rename(rig.folder / "theirs")
    shutil.rmtree(rig.folder / "a")
    for node in rig.cluster.nodes:
        (rig.folder / node.name).mkdir()
        (rig.folder / node.name / f"joined.{rig.secrets.cluster_id}.{node.zone}-of-3").touch()
    rig.save_disk("a")
    _, url = await plain_etcd(rig, theirs, *setup.reserve(rig.folder, 1))
    use(rig, endpoints=[url])
    if is_interrupted:
        rig.start(
            "abc",
            "import os; from hedgerow.cluster.journal.consensus import files; files.found = lambda *_: os._exit(1)",
        )
        await eventually(lambda: asyncio.sleep(0, any(each.poll() for each in rig.processes.values())))
        rig.kill("abc")
    await check_migrated(rig, expected)

    async with Client(client_tls(None), 5) as client:
        [store] = (await client.range(url, key=b"hedgerow/store")).kvs
    assert dump.is_intact(store.key, store.value)
    assert msgspec.msgpack.decode(dump.unsealed(store.value))[0] != 1, "0.3.0 would take it for its format"

    rig.kill("abc")
    rig.restore_disk("a")
    rig.wipe("bc")
    rig.start("abc")
    await rig.waits("a", "2 nodes with their folders from 0.3.0")
