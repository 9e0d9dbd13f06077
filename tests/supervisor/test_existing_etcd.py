"""Whole nodes that keep their refs in an etcd that someone else runs."""

import asyncio
import json

import pyarrow as pa
from refs_rig import with_rig

import hedgerow
from hedgerow.cluster import local, ports, setup


def create(folder, rig):
    """A cluster file that names the rig's members, which have another certificate authority."""
    folder.mkdir()
    nodes = [
        {"name": f"node{number}", "host": "127.0.0.1", "port": port, "data": f"node{number}"}
        for number, port in enumerate(ports.reserve(folder, 3))
    ]
    setup.create(folder, {"cores": 1}, nodes)
    etcd = {
        "endpoints": [f"https://{node.address('etcd')}" for node in rig.cluster.members()],
        "ca": str(rig.secrets.ca_path),
        "certificate": str(rig.secrets.certificate_path),
        "key": str(rig.secrets.key_path),
    }
    with (folder / setup.CLUSTER_FILE).open("a") as file:
        file.write("\n[etcd]\n" + "".join(f"{name} = {json.dumps(value)}\n" for name, value in etcd.items()))


def use(folder, rig):
    cluster = local.up(folder)
    store = hedgerow.connect(cluster["url"], cluster["token"])
    store.create_branch("main").import_rows(pa.table({"id": ["a"]}))
    rig.kill("a")
    store.create_branch("work", "main").import_rows(pa.table({"id": ["b"]}))
    store.merge("work", into="main")
    local.down(folder)
    local.up(folder)
    assert store.snapshot("main").scan().read_all()["id"].to_pylist() == ["a", "b"]
    assert len(store.status()["nodes"]) == 3


@with_rig("abc")
async def test_nodes_serve_through_the_loss_of_a_member_and_their_own_restart(rig):
    await rig.serve()
    folder = rig.folder / "user"
    create(folder, rig)
    rig.callback(local.down, folder)
    await asyncio.to_thread(use, folder, rig)
    assert not list(folder.glob("node*/etcd"))
    assert await rig.alone("b").scan("", "~", 1)
