"""Real members follow the map's wish, and keep the voters in their files."""

import asyncio
import signal
from functools import partial

import pytest
from refs_rig import answered, eventually, with_rig

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import Machine
from hedgerow.cluster.node.map_copies import connect, saved_map
from hedgerow.cluster.node.operator import recover
from hedgerow.cluster.settings import config, setup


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


async def add_b_and_c(rig, peers):
    new = [
        Machine(f"{name}+0000000a", name, "127.0.0.1", port, "")
        for name, port in zip("bc", setup.reserve(rig.folder, 2), strict=True)
    ]
    await answered(peers.live.change, lambda it: it if it.named("b") else changes.reshaped(it, new))
    entries = {
        it.id: {"name": it.name, "host": it.host, "port": it.port, "data": it.name, "serial": "0000000a"}
        for it in new
    }
    setup.rewrite(rig.file, {"a": {}, **entries})
    rig.cluster, note = config.load(rig.file), rig.secrets.folder / "voters-term"
    await rig.serve("abc")

    async def has_grown():
        return len((await answered(peers.live.fresh)).voters) == 3 and note.exists()

    await eventually(has_grown)


@with_rig("a")
async def test_an_emptied_founder_comes_back_though_its_file_names_no_other_node(rig):
    await rig.serve()
    peers, rig.refs = connect(rig.cluster, rig.cluster.node("a"))
    rig.push_async_callback(peers.close)
    await answered(peers.live.source.establish, peers.live.map)
    old_file = rig.file.read_text()
    await add_b_and_c(rig, peers)
    await rig.write(5)
    rig.kill("a")
    rig.wipe("a")
    rig.file.write_text(old_file)
    await rig.serve("a")
    await rig.check("a")


@pytest.mark.parametrize(
    "sign, words", [("the note", "the voters have changed"), ("the file", "from before b was added")]
)
@with_rig("a")
async def test_a_lone_founder_on_its_old_disk_waits_for_the_machines_that_were_added(rig, sign, words):
    await rig.serve()
    peers, rig.refs = connect(rig.cluster, rig.cluster.node("a"))
    rig.push_async_callback(peers.close)
    await answered(peers.live.source.establish, peers.live.map)
    await rig.write(5)
    await eventually(lambda: asyncio.to_thread(saved_map, rig.cluster.node("a")))
    await rig.save_live_disk("a")
    old_file, note = rig.file.read_text(), rig.secrets.folder / "voters-term"
    await add_b_and_c(rig, peers)
    new_file = rig.file.read_text()

    async def start_alone():
        rig.kill("abc")
        rig.restore_disk("a")
        rig.file.write_text(old_file) if sign == "the note" else note.unlink(missing_ok=True)
        (rig.folder / "a.log").unlink()
        rig.start("a")
        await rig.logs("a", words)  # After it has waited for two seconds.
        assert (await rig.member("a")).state == "waiting"

    await rig.write(5)
    await start_alone()
    rig.file.write_text(new_file)
    await rig.serve("abc")
    await rig.check("abc")

    await start_alone()
    await recover(config.load(rig.file), [], salvage=True)
    await rig.serve("a")
