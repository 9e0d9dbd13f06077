"""The nodes keep trying cold starts of their own while an operator salvages."""

from unittest.mock import patch

from refs_rig import with_rig

from hedgerow.cluster.supervisor import operator
from hedgerow.cluster.supervisor.protocol import Supervisors


async def restart_with_one_copy(rig):
    """Only c keeps its disk."""
    await rig.serve()
    await rig.write(5, rig.alone("c"))
    rig.kill("abc")
    rig.wipe("ab")
    rig.start("abc")


@with_rig("abc")
async def test_a_salvage_that_is_stopped_as_it_opens_is_made_again(rig):
    await restart_with_one_copy(rig)
    await rig.waits("a", "only c can show one")
    obey, held = Supervisors.order, []

    async def obey_and_hold(supervisors, node, order):
        await obey(supervisors, node, order)
        if order.action == "open" and not held:
            held.append(await supervisors.hold(node))

    with patch.object(Supervisors, "order", obey_and_hold):
        await operator.recover(rig.cluster, [], salvage=True)
    assert held
    assert (await rig.status("c")).refs == "serving"
    await rig.serve()
    await rig.check()
