"""Nodes whose leader is named by an etcd that someone else runs."""

import asyncio
import json
import shutil
import subprocess
from contextlib import suppress

import msgspec
import pytest
from old_rig import check_migrated, unpack
from refs_rig import Rig, answered, eventually, with_rig

from hedgerow.cluster.etcd.client import Client
from hedgerow.cluster.etcd.version import find_etcd
from hedgerow.cluster.node.migration import dump
from hedgerow.cluster.settings import config, ports
from hedgerow.errors import Unavailable
from hedgerow.util.tls import client_tls


def use(rig, **table):
    with rig.file.open("a") as file:
        file.write("\n[etcd]\n" + "".join(f"{name} = {json.dumps(value)}\n" for name, value in table.items()))
    rig.cluster = config.load(rig.file)


async def other_rig(rig, name, names):
    (rig.folder / name).mkdir()
    return await rig.enter_async_context(Rig(rig.folder / name, names))


async def plain_etcd(rig, data, port):
    """One member without TLS, on the folder `data`. Returns its process and its URL."""
    url = f"http://127.0.0.1:{port}"
    flags = f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--data-dir={data}"
    command = [find_etcd().path, *flags, f"--listen-peer-urls=http://127.0.0.1:{port + 1}"]
    etcd = rig.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    rig.callback(etcd.kill)
    client = await rig.enter_async_context(Client(client_tls(None), 5))

    async def answers():
        with suppress(Unavailable):
            return await client.range(url, key=b"x")

    await eventually(answers)
    return etcd, url


async def change_leader(rig):
    rig.kill(await rig.leader())
    await rig.write(5)
    await rig.serve()


@with_rig("abc")
async def test_two_clusters_share_one_etcd_through_the_loss_of_a_member(rig):
    await rig.serve()
    users = [await other_rig(rig, name, "xyz") for name in ("first", "second")]
    for user in users:
        use(
            user,
            endpoints=[f"https://{node.address('etcd')}" for node in rig.cluster.members()],
            ca=str(rig.secrets.ca_path),
            certificate=str(rig.secrets.certificate_path),
            key=str(rig.secrets.key_path),
        )
        await user.serve()
    await answered(users[0].refs.commit, {}, {"mine": b""})
    rig.kill("a")
    for user in users:
        await change_leader(user)
        await user.check()
        assert not list(user.folder.glob("*/arbiter"))
    assert await answered(users[1].refs.get, "mine") == [None]


@with_rig("abc")
async def test_an_etcd_that_stops_goes_back_in_time_or_is_emptied_loses_nothing(rig):
    data, backup, [port] = rig.folder / "theirs", rig.folder / "backup", ports.reserve(rig.folder, 1)
    etcd, url = await plain_etcd(rig, data, port)
    use(rig, endpoints=[url + "/"])
    await rig.serve()
    for kept in data, backup, rig.folder / "empty":
        etcd.kill()
        etcd.wait()
        await rig.write(5)
        if kept == data:
            shutil.copytree(data, backup)
        etcd, _ = await plain_etcd(rig, kept, port)
        await change_leader(rig)
    await rig.check()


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
    _, url = await plain_etcd(rig, theirs, *ports.reserve(rig.folder, 1))
    use(rig, endpoints=[url])
    if is_interrupted:
        rig.start(
            "abc", "import os; from hedgerow.metadata import files; files.found = lambda *_: os._exit(1)"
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
