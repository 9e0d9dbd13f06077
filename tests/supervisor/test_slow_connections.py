"""A read needs two members, so it must wait for a slow one even while another is well."""

from unittest.mock import patch

from refs_rig import with_rig
from test_etcd_channel import Wire, connect

from hedgerow.storage import etcd_gateway


@with_rig("abc")
async def test_a_read_succeeds_when_two_members_are_slow_to_connect(rig):
    await rig.serve()
    await rig.write()
    wires = Wire(rig, "a", seconds_to_connect=2), Wire(rig, "b"), Wire(rig, "c", seconds_to_connect=2)
    refs = connect(rig, [f"https://{await wire.open()}" for wire in wires])
    [(key, value)] = rig.acknowledged.items()
    with patch.object(etcd_gateway, "DEADLINE_S", 30):
        assert (await refs.get(key))[0].value == value
