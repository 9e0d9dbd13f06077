"""A machine may be started before it is added, and learns only then which machine of the map it is."""

import asyncio
import socket
from contextlib import closing
from http.client import HTTPSConnection

from refs_rig import answered, eventually, with_rig

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import Machine
from hedgerow.cluster.node.map_copies import connect
from hedgerow.cluster.settings import config, setup

SERIAL = "0000000a"


@with_rig("a")
async def test_a_caller_that_dialled_just_before_does_not_hear_of_the_old_machine_for_ever(rig):
    await rig.serve()
    peers, _ = connect(rig.cluster, rig.cluster.node("a"))
    rig.push_async_callback(peers.close)
    await answered(peers.live.source.establish, peers.live.map)
    new = Machine(f"b+{SERIAL}", "b", "127.0.0.1", *setup.reserve(rig.folder, 1), "")
    setup.rewrite(rig.file, {"a": {}, "b": {"name": "b", "host": new.host, "port": new.port, "data": "b"}})
    rig.cluster = config.load(rig.file)
    rig.start("b")
    await rig.waits("b", "cluster add")

    async def has_learnt():
        return (status := await rig.status("b")) and status.serial == SERIAL

    address, tls = (new.host, rig.cluster.node("b").ports["supervisor"]), rig.secrets.client_context()
    with (
        socket.create_connection(address) as dialled,
        closing(HTTPSConnection(*address, context=tls)) as caller,
    ):
        await rig.waits("b", "cluster add")  # So the dial has been accepted.
        await answered(peers.live.change, lambda it: it if it.named("b") else changes.invited(it, [new]))
        await eventually(has_learnt)
        caller.sock = tls.wrap_socket(dialled, server_hostname=new.host)
        for _ in range(2):
            caller.request("GET", "/status")
            answer = await asyncio.to_thread(lambda: caller.getresponse().read())
    assert SERIAL in answer.decode()
