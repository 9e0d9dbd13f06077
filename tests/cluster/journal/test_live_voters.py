"""Real members follow the map's wish, and keep the voters in their files."""

import signal
from functools import partial

from refs_rig import answered, eventually, with_rig

from hedgerow.cluster.map import changes
from hedgerow.cluster.node.map_copies import connect, saved_map


async def hand_a_over_to_d(rig):
    peers, rig.refs = connect(rig.cluster, rig.cluster.node("b"))
    rig.push_async_callback(peers.close)
    await answered(peers.live.source.establish, peers.live.map)
    await answered(peers.live.change, partial(changes.reshaped, retire=["a"]))

    async def is_recorded():
        return (await answered(peers.live.fresh)).voters == tuple("bcd")

    await eventually(is_recorded)
    voting = await answered(rig.refs.voting)
    assert (voting.voters, voting.waiting_for) == (set("bcd"), None)


@with_rig("abcd")
async def test_a_member_that_wakes_after_its_removal_does_not_count(rig):
    rig.start("d")
    await rig.serve("abc")
    await rig.write(5)
    rig.signal("a", signal.SIGSTOP)
    await hand_a_over_to_d(rig)
    await rig.write(5)
    rig.signal("cd", signal.SIGSTOP)
    rig.signal("a", signal.SIGCONT)
    await rig.waits("b", "member in c, d, since there is no quorum")
    rig.kill("abcd")
    rig.wipe("d")
    await rig.serve("bcd")
    await rig.check("bcd")


@with_rig("abcd")
async def test_founders_that_all_have_old_disks_give_way_to_a_later_voter(rig):
    rig.start("d")
    await rig.serve("abc")
    await rig.write(5)
    for name in "abc":
        await rig.save_live_disk(name)
    await hand_a_over_to_d(rig)
    await rig.write(5)
    await rig.check("bcd")

    async def is_saved():
        return (saved := saved_map(rig.cluster.node("d"))) and saved.voters == tuple("bcd")

    await eventually(is_saved)
    rig.kill("abc")
    for name in "abc":
        rig.restore_disk(name)
    rig.start("a")
    await rig.serve("bcd")
    await rig.check("bcd")
