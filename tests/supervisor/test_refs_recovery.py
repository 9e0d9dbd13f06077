"""Members come back from old, empty, damaged and full disks without losing a write, or say why they wait."""

import asyncio
import os
import resource
import signal

import pytest
from refs_rig import eventually, group_members, with_rig

from hedgerow.cluster import ports
from hedgerow.cluster.supervisor import operator
from hedgerow.cluster.supervisor.protocol import Order
from hedgerow.cluster.supervisor.wal import read_log
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.etcd_channel import messages


def flip(path, marker=b"value-"):
    """Flip a bit in each stored value, in place."""
    with path.open("r+b") as file:
        content = file.read()
        at = content.index(marker)
        while at >= 0:
            os.pwrite(file.fileno(), bytes([content[at] ^ 1]), at)
            at = content.find(marker, at + 1)


async def flushed(rig, name):
    """etcd commits its database every 100 ms or so."""

    async def on_disk():
        return max(rig.acknowledged.values()) in (rig.folder / name / "etcd/member/snap/db").read_bytes()

    await eventually(on_disk)


async def remove_member(rig, name):
    """Leave the cluster as a node that dies in the middle of a rejoin does."""
    member_id = (await rig.member(name)).header.member_id
    rig.kill(name)
    await rig.write()
    await rig.refs.gateway.call(messages.MemberRemoveRequest(ID=member_id), repeatable=False)


@with_rig("abc")
async def test_the_rollback_that_loses_writes_on_stock_etcd(rig):
    await rig.serve()
    await rig.write(5)
    await rig.save_live_disk("b")
    rig.kill("c")
    await rig.write(50)
    rig.signal("a", signal.SIGSTOP)
    rig.kill("b")
    rig.restore_disk("b")
    rig.start("bc")
    await rig.waits("b", "a: with no quorum")
    with pytest.raises(Unavailable):
        await rig.connect("b").get("k/00000001")
    await eventually(lambda: asyncio.sleep(0, any("waiting for a" in line for line in rig.messages("c"))))
    rig.signal("a", signal.SIGCONT)
    await rig.serve()
    await rig.check()


@pytest.mark.parametrize("disk", ["old", "empty"])
@with_rig("abcde")
async def test_a_whole_restart_in_which_one_disk_has_the_last_writes(rig, disk):
    await rig.serve()
    for name in "ab":
        await rig.save_live_disk(name)
    rig.kill("cd")
    await rig.write(50)
    rig.kill("abe")
    for name in "ab":
        rig.restore_disk(name) if disk == "old" else rig.wipe(name)
    await rig.serve()
    await rig.check()


@with_rig("abcde")
async def test_a_cold_start_with_members_that_missed_changes_of_membership(rig):
    await rig.serve()
    rig.kill("c")
    for name in "abde":
        rig.kill(name)
        await rig.serve(name)
    await rig.write(20)
    rig.kill("abde")
    rig.wipe("de")
    await rig.serve()
    await rig.check()


@with_rig("abcde")
async def test_two_nodes_rejoin_at_once_and_one_rejoins_while_another_is_dead(rig):
    await rig.serve()
    await rig.save_live_disk("a")
    await rig.write(20)
    rig.kill("ab")
    rig.restore_disk("a")
    rig.wipe("b")
    await rig.serve()
    rig.kill("cd")
    await rig.serve("c")
    await rig.write(20)
    await rig.check("abce")
    assert not any("cold start" in line for line in rig.messages("a"))


@with_rig("a")
async def test_a_single_node_restarts_but_never_starts_afresh(rig):
    await rig.serve()
    await rig.write(5)
    rig.kill("a")
    await rig.serve()
    await rig.check()
    rig.kill("a")
    rig.wipe("a")
    rig.start("a")
    await rig.waits("a", "put the original disks back")


@with_rig("abc")
async def test_a_majority_of_empty_disks_waits_even_with_a_permit_to_found(rig):
    await rig.serve()
    await rig.write(5)
    rig.kill("abc")
    rig.save_disk("b")
    rig.wipe("ab")
    rig.secrets.founding_permit_path.touch()
    rig.start("abc")
    await rig.waits("c", "only c can show one")
    rig.kill("b")
    rig.restore_disk("b")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_new_cluster_waits_for_all_of_its_members(rig):
    rig.start("ab")
    await rig.waits("a", "c: with no quorum")
    await rig.serve()
    assert not rig.secrets.founding_permit_path.exists()


@pytest.mark.parametrize("damage", ["values", "log", "pages"])
@with_rig("abc")
async def test_a_cold_start_with_a_damaged_folder(rig, damage):
    await rig.serve()
    await rig.write(50)
    await flushed(rig, "a")
    rig.kill("abc")
    member = rig.folder / "a/etcd/member"
    if damage == "values":
        flip(member / "snap/db")
    elif damage == "log":
        flip(next(member.glob("wal/*.wal")))
    else:
        rig.spoil("a", "database")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_damage_to_a_running_member_is_never_served_and_is_repaired(rig):
    await rig.serve()
    await rig.write(50)
    await flushed(rig, "a")
    before = (await rig.member("a")).header.member_id
    flip(rig.folder / "a/etcd/member/snap/db")
    with pytest.raises(Unavailable, match="damaged"):
        await rig.alone("a").get("k/00000001")
    assert [await rig.etcds.proves_damaged(rig.cluster.node(name), "etcd") for name in "ab"] == [True, False]

    async def replaced():
        return (await rig.member("a")).header.member_id != before

    await eventually(replaced)
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_etcd_is_replaced_when_it_crashes_and_dies_with_its_supervisor(rig):
    await rig.serve()
    await rig.write(5)
    before = (await rig.member("b")).header.member_id
    os.kill(rig.etcd_pid("b"), signal.SIGKILL)
    await eventually(lambda: asyncio.sleep(0, rig.messages("b").count("the etcd member is voting") == 2))
    assert (await rig.member("b")).header.member_id != before
    await rig.check()
    supervisor = rig.processes.pop("b")
    supervisor.kill()
    supervisor.wait()
    await eventually(lambda: asyncio.sleep(0, not group_members(supervisor.pid)))


@with_rig("abc")
async def test_a_full_disk_waits_without_giving_up_its_vote(rig):
    await rig.serve()
    rig.kill("c")
    limit = resource.RLIMIT_FSIZE
    rig.start("c", preexec_fn=lambda: resource.setrlimit(limit, (1 << 20, resource.RLIM_INFINITY)))
    await rig.waits("c", "a disk with room")
    await rig.write(5)
    resource.prlimit(rig.processes["c"].pid, limit, (resource.RLIM_INFINITY,) * 2)
    await rig.serve()
    await rig.check()


@with_rig("abcde")
async def test_the_floor_holds_until_a_dead_machine_is_replaced(rig):
    await rig.serve()
    await remove_member(rig, "e")
    rig.kill("d")
    rig.start("d")
    await rig.waits("d", "zone5 to finish rejoining")
    await rig.write(5)
    await rig.serve()
    await rig.check()


@with_rig("abcde")
async def test_a_supervisor_paused_before_its_removal_cannot_break_the_floor(rig):
    await rig.serve()
    paused = (await rig.member("e")).header.member_id
    rig.kill("de")
    await rig.write()
    turn = b'{"zone": "zone5", "doomed": [%d]}' % paused
    await rig.etcds.to(rig.cluster.node("a")).commit({}, {"turn": turn})
    rig.start("d")
    await rig.waits("d", "zone5 to finish rejoining")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_dead_machine_is_replaced_by_one_with_another_name_and_address(rig):
    await rig.serve()
    await rig.write(5)
    rig.kill("c")
    rig.edit(f"port = {rig.cluster.node('c').ports['front']}", f"port = {ports.reserve(rig.folder, 1)[0]}")
    rig.edit('"c"', '"z"')
    await rig.serve("z")
    for name in "ab":
        rig.kill(name)
        await rig.serve(name)
    await rig.check("abz")


@with_rig("abc")
async def test_an_operator_can_start_without_an_absent_member(rig):
    await rig.serve()
    await rig.write(5)
    with pytest.raises(InvalidInput, match="need no recovery"):
        await operator.recover(rig.cluster, ["a"])
    rig.kill("abc")
    rig.start("bc")
    for name in "bc":
        await rig.waits(name, "a: with no quorum")
    with pytest.raises(InvalidInput, match="at least 2"):
        await operator.recover(rig.cluster, ["a", "b"])
    await operator.recover(rig.cluster, ["a"])
    await rig.write(5)
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_an_operator_can_salvage_the_last_copy_with_its_uncommitted_tail(rig):
    await rig.serve()
    rig.kill("a")
    await rig.serve()
    last = await rig.leader()
    others = rig.names.replace(last, "")
    await rig.write(5)
    rig.kill(others)
    with pytest.raises(Unavailable):
        await rig.alone(last).commit({}, {"k/tail": b"in the log, but not known to be committed"})
    rig.wipe(others)
    rig.start(others)
    await rig.waits("a", f"only {last} can show one")
    with pytest.raises(Unavailable, match="waiting for 2 nodes"):
        await operator.recover(rig.cluster, [])
    await operator.recover(rig.cluster, [], salvage=True)
    await rig.serve()
    await rig.check()
    assert await rig.refs.get("k/tail") != [None]
    rig.kill("abc")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_an_order_from_an_earlier_attempt_is_refused(rig):
    await rig.serve()
    rig.kill("ab")
    node = rig.cluster.node("c")
    earlier, later = await rig.supervisors.hold(node), await rig.supervisors.hold(node)
    with pytest.raises(Unavailable, match="earlier attempt"):
        await rig.supervisors.order(node, Order(earlier.nonce, "try"))
    await rig.supervisors.order(node, Order(later.nonce, "confirm"))
    assert (await rig.status("c")).refs == "stopped"


@with_rig("abc")
async def test_the_log_reads_as_etcd_reports_it_across_snapshots_and_a_torn_tail(rig):
    await rig.serve()
    rig.kill("c")
    await asyncio.gather(*(rig.write(10_500) for _ in range(32)))
    await rig.serve()
    await rig.check()
    members = {name: await rig.member(name) for name in rig.names}
    await rig.refs.commit({}, {"last": b"torn" * 1000})
    rig.kill("abc")
    leader = next(name for name, each in members.items() if each.leader == each.header.member_id)
    for name, member in members.items():
        log = read_log(rig.folder / name / "etcd")
        assert log.member_id == member.header.member_id
        assert log.voters == {each.header.member_id for each in members.values()}
        assert log.position[0] == member.header.raft_term
        assert log.position[1] - members[leader].raft_index in (0, 1, 2)
    folder = rig.folder / leader / "etcd"
    before = read_log(folder).position
    with max(folder.glob("member/wal/*.wal")).open("r+b") as file:
        file.seek(file.read().index(b"torn") + 100)
        file.write(bytes(8192))
    assert read_log(folder).position < before


@with_rig("abcde")
async def test_a_node_rejoins_while_another_is_paused(rig):
    await rig.serve()
    rig.signal("b", signal.SIGSTOP)
    rig.kill("c")
    await rig.serve("c")
    await rig.write(5)
    await rig.check("acde")
