"""Members come back from old, empty, damaged and full disks without losing a write, or say why they wait."""

import asyncio
import os
import resource
import signal
from contextlib import suppress
from unittest.mock import patch

import pytest
from refs_rig import answered, eventually, group_members, outrun_the_batches, with_rig

from hedgerow.cluster.node import operator
from hedgerow.cluster.node.protocol import Supervisors
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.util.tls import client_tls

NO_QUORUM = "no quorum"
NOT_INTACT = "an intact journal"


def gives_up_soon():
    return patch("hedgerow.cluster.journal.client._RECOVERY_SECONDS", 3)


def flip(path, marker=b"value-"):
    """Flip a bit in each stored value, in place."""
    with path.open("r+b") as file:
        content = file.read()
        at = content.index(marker)
        while at >= 0:
            os.pwrite(file.fileno(), bytes([content[at] ^ 1]), at)
            at = content.find(marker, at + 1)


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
    await rig.waits("b", NO_QUORUM)
    with pytest.raises(Unavailable):
        await rig.connect("b").get(min(rig.acknowledged))
    await rig.logs("c", NO_QUORUM)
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
async def test_a_cold_start_with_members_that_missed_several_terms(rig):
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
    rig.secrets.founded_path.unlink()
    rig.start("abc")
    await rig.waits("c", NOT_INTACT)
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


@pytest.mark.parametrize("damage", ["values", "log", "pages", "cut", "unreadable"])
@with_rig("abc")
async def test_a_cold_start_with_a_damaged_folder_and_one_that_is_behind(rig, damage):
    await rig.serve()
    rig.kill("c")
    await rig.write(50)
    rig.kill("ab")
    if damage == "values":
        flip(max((rig.folder / "a/journal").glob("batches-*")))
    else:
        rig.spoil("a", damage)
    await rig.serve()
    await rig.check()


@pytest.mark.parametrize("role", ["leader", "follower"])
@with_rig("abc")
async def test_damage_to_a_running_member_is_never_served_or_passed_on_and_is_repaired(rig, role):
    await rig.serve()
    leader = await rig.leader()
    damaged = leader if role == "leader" else rig.names.replace(leader, "")[0]
    newcomer = rig.names.replace(leader, "")[1]
    await rig.write(50)
    await rig.check()
    rig.kill(newcomer)
    rig.wipe(newcomer)
    flip(max((rig.folder / damaged / "journal").glob("batches-*")))
    assert rig.on_disk(damaged) is None
    await rig.serve()
    await rig.write(5)
    await rig.check(rig.names.replace(damaged, ""))
    rig.kill(damaged)
    await rig.serve()
    await rig.check()


@with_rig("a")
async def test_a_lone_node_refuses_damage_until_it_is_salvaged(rig):
    await rig.serve()
    await rig.write(5)
    kept = dict(rig.acknowledged)
    await rig.write(5)
    rig.kill("a")
    flip(max((rig.folder / "a/journal").glob("batches-*")), b"value-00000006")
    rig.start("a")
    await rig.waits("a", NOT_INTACT)
    await operator.recover(rig.cluster, [], salvage=True)
    rig.acknowledged = kept
    await rig.write(5)
    await rig.check()


@with_rig("abc")
async def test_a_process_is_replaced_when_it_crashes_and_dies_with_its_supervisor(rig):
    await rig.serve()
    await rig.write(5)
    os.kill(before := rig.pid("b", "journal"), signal.SIGKILL)
    await eventually(lambda: asyncio.sleep(0, rig.pid("b", "journal") not in (None, before)))
    await rig.serve()
    await rig.write(5)
    await rig.check()
    supervisor = rig.processes.pop("b")
    supervisor.kill()
    supervisor.wait()
    await eventually(lambda: asyncio.sleep(0, not group_members(supervisor.pid)))


@with_rig("a")
async def test_the_supervisor_answers_only_a_node_certificate(rig):
    await rig.serve()
    async with Supervisors(client_tls(rig.secrets.ca_path)) as anonymous:
        assert await anonymous.status(rig.cluster.node("a")) is None


@with_rig("abc")
async def test_large_commits_need_no_second_try(rig):
    """The rig retries them, which would hide a leader that fails every other one. Here four in a row must land."""

    async def series():
        for _ in range(4):
            value = os.urandom(4 << 20)
            assert await rig.refs.commit({}, {"k/large": value})
        return value

    await rig.serve()
    rig.acknowledged["k/large"] = await answered(series)
    await rig.check()


@with_rig("abc")
async def test_a_member_with_a_full_disk_holds_up_nobody_and_returns(rig):
    await rig.serve()
    await rig.write(5)
    full = await rig.leader()
    limit = resource.RLIMIT_FSIZE

    def allow(size):
        for pid in group_members(rig.processes[full].pid):
            with suppress(ProcessLookupError):
                resource.prlimit(pid, limit, (size, resource.RLIM_INFINITY))

    assert await answered(rig.refs.commit, {}, {"ballast": os.urandom(2 << 20)})
    allow(1 << 20)
    await rig.write(20)
    assert not (await rig.status(full)).is_voter
    await rig.check(rig.names.replace(full, ""))
    await eventually(lambda: asyncio.sleep(0, allow(resource.RLIM_INFINITY) or rig.on_disk(full)))
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_an_operator_can_start_without_an_absent_member(rig):
    await rig.serve()
    await rig.write(5)
    with pytest.raises(InvalidInput, match="need no recovery"):
        await operator.recover(rig.cluster, ["a"])
    rig.kill("abc")
    rig.start("bc")
    for name in "bc":
        await rig.waits(name, NO_QUORUM)
    with pytest.raises(InvalidInput, match="at least 2"):
        await operator.recover(rig.cluster, ["a", "b"])
    await operator.recover(rig.cluster, ["a"])
    await rig.write(5)
    await rig.serve()
    await rig.check()


@with_rig("abc", is_steady=True)
async def test_an_operator_can_salvage_the_last_copy_with_its_uncommitted_tail(rig):
    await rig.serve()
    rig.kill("a")
    await rig.serve()
    last = await rig.leader()
    others = rig.names.replace(last, "")
    await rig.write(5)
    rig.signal(others, signal.SIGSTOP)
    with pytest.raises(Unavailable):
        await rig.refs.commit({}, {"k/tail": b"in the log, but not known to be committed"})
    rig.kill(others)
    rig.wipe(others)
    rig.start(others)
    await rig.waits(last, NOT_INTACT)
    with gives_up_soon(), pytest.raises(Unavailable, match=NOT_INTACT):
        await operator.recover(rig.cluster, [])
    await operator.recover(rig.cluster, [], salvage=True)
    await rig.serve()
    await rig.check()
    assert await rig.refs.get("k/tail") != [None]
    rig.kill("abc")
    await rig.serve()
    await rig.check()


@with_rig("abc", is_steady=True)
async def test_a_member_that_is_far_behind_restores_the_quorum(rig):
    await rig.serve()
    leader = await rig.leader()
    sleeper, other = rig.names.replace(leader, "")
    rig.signal(sleeper, signal.SIGSTOP)
    await outrun_the_batches(rig)
    rig.kill(other)
    rig.signal(sleeper, signal.SIGCONT)
    await rig.write(5)
    await rig.check(leader + sleeper)


@with_rig("abcde")
async def test_a_cold_start_in_which_two_need_a_checkpoint_and_two_have_lost_their_disks(rig):
    await rig.serve()
    rig.kill("cd")
    await outrun_the_batches(rig)
    rig.kill("abe")
    rig.wipe("ab")
    await rig.serve()
    await rig.check()


@with_rig("abcde")
async def test_a_node_rejoins_while_another_is_paused(rig):
    await rig.serve()
    rig.signal("b", signal.SIGSTOP)
    rig.kill("c")
    await rig.serve("c")
    await rig.write(5)
    await rig.check("acde")
