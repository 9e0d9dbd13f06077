"""A node that an upgrade missed is shown as down, and does not stop `status`."""

import asyncio

import pytest
from aiohttp import web
from test_status_of_links import create

from hedgerow.api.hosts import NODE_PROTOCOL
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.settings.secrets import Secrets


@pytest.mark.parametrize(
    ("protocol", "age"), [(NODE_PROTOCOL - 1, "an earlier"), (NODE_PROTOCOL + 1, "a later")]
)
def test_a_node_whose_answers_have_other_fields_is_down(tmp_path, protocol, age):
    cluster = create(tmp_path, "abc")
    (secrets := Secrets(cluster.secrets)).certify(["127.0.0.1"])
    other = cluster.nodes[1]

    async def answer(_):
        return web.json_response(
            {"name": "b", "pid": 1, "joined": True, "restarts": {}, "protocol": protocol}
        )

    async def survey():
        (app := web.Application()).router.add_get("/{path}", answer)
        await (runner := web.AppRunner(app)).setup()
        context = secrets.server_context(mutual=True)
        await web.TCPSite(runner, "127.0.0.1", other.ports["supervisor"], ssl_context=context).start()
        asking = Survey(cluster, peers := Peers(cluster, cluster.nodes[0]))
        try:
            async with asking._supervisors:
                while not (report := await asking.report(other)).waiting_for:
                    assert not report.up
                return report
        finally:
            await peers.close()
            await runner.cleanup()

    report = asyncio.run(survey())
    assert not report.up
    assert report.waiting_for.endswith(f"b runs {age} one")
