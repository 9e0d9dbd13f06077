"""A node whose disk hangs does not keep another from seeing that a lost object is back."""

from replica_world import simulate
from test_hung_reads import hang

from hedgerow.cluster.replicas.messages import SKIM
from hedgerow.storage.objects import object_name

NAME = object_name(1, b"data")


def test_a_spare_forgets_a_loss_though_one_owner_never_answers():
    async def story(world):
        await world.start()
        [spare] = set(world.cluster.nodes).difference(world.placement.owners(NAME, 1))
        await world.machines["b"].objects.put(NAME, b"data")
        hung, losses = world.machines["c"], world.machines[spare.name].disk.losses
        hung.handlers = hung.handlers | {SKIM.name: hang}
        losses.note(NAME)
        await world.until(lambda: not losses.names(), 60)

    simulate(0, "a1 a2 b c", story)
