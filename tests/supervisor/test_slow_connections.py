"""A read needs two members, so it must wait for a slow one even while another is well."""

import asyncio
from contextlib import closing, suppress
from unittest.mock import patch

from refs_rig import with_rig

from hedgerow.storage import etcd_gateway
from hedgerow.storage.etcd import EtcdRefs


async def pipe(reader, writer):
    with suppress(OSError), closing(writer):
        while data := await reader.read(1 << 16):
            writer.write(data)


async def behind_a_proxy(rig, name, seconds_to_connect):
    async def relay(reader, writer):
        await asyncio.sleep(seconds_to_connect)
        answers, requests = await asyncio.open_connection("127.0.0.1", rig.cluster.node(name).ports["etcd"])
        await asyncio.gather(pipe(reader, requests), pipe(answers, writer))

    server = await asyncio.start_server(relay, "127.0.0.1", 0)
    rig.callback(server.close)
    return f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"


@with_rig("abc")
async def test_a_read_succeeds_when_two_members_are_slow_to_connect(rig):
    await rig.serve()
    await rig.write()
    urls = [await behind_a_proxy(rig, name, seconds) for name, seconds in zip("abc", (2, 0, 2), strict=True)]
    refs = EtcdRefs(urls, rig.secrets.client_context())
    rig.push_async_callback(refs.close)
    [(key, value)] = rig.acknowledged.items()
    with patch.object(etcd_gateway, "DEADLINE_S", 30):
        assert (await refs.get(key))[0].value == value
