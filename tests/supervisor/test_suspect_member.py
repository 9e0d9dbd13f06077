"""Once damage has been seen, the cluster is not whole until the damaged member has been replaced."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from refs_rig import eventually, with_rig

from hedgerow.cluster.status import Survey, spare_failures
from hedgerow.cluster.supervisor import self_check
from hedgerow.cluster.supervisor.agreement import Comparer
from hedgerow.cluster.supervisor.folder import Folder
from hedgerow.cluster.supervisor.rejoin import Rejoin
from hedgerow.cluster.supervisor.self_check import SelfCheck
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd import COMPARE_KEY, SUPERVISOR_PREFIX


async def no_workers(*_, **__):
    raise Unavailable("the rig has no workers")


@with_rig("abc")
async def test_a_rolling_restart_is_not_told_to_go_on_while_the_leader_is_damaged(rig):
    await rig.serve()
    leader = await rig.leader()
    restarted = rig.names.replace(leader, "")[0]
    survey = Survey(rig.cluster, SimpleNamespace(call=no_workers))
    rig.push_async_exit(survey._supervisors)

    async def is_whole():
        reports = (await survey.status())["nodes"]
        for report in reports:
            report.whole, report.indexing = True, False
        return spare_failures(rig.cluster, reports) == 1

    await eventually(is_whole)
    await rig.flip_revision(leader, "x", await rig.refs.commit({}, {"x": b"1"}))
    rig.kill(restarted)
    rig.start(restarted)
    await eventually(is_whole)
    assert rig.messages(leader).count("the etcd member is voting") == 2


def routine_checks(rig, name, database_bytes):
    pulse = SimpleNamespace(has_leader=True, database_bytes=database_bytes)
    return asyncio.create_task(
        SelfCheck(rig.cluster.node(name), rig.cluster.members(), rig.etcds, pulse).run()
    )


@with_rig("abc")
async def test_a_large_database_is_hashed_on_request_and_not_every_minute(rig):
    await rig.serve()
    with (
        patch.object(self_check, "_MIN_ROUTINE_S", 0.01),
        patch.object(rig.etcds, "hash", wraps=rig.etcds.hash) as hashed,
    ):
        checking = routine_checks(rig, "a", 300 << 20)
        await asyncio.sleep(1)
        assert not hashed.called
        await rig.etcds.to(rig.cluster.node("a")).commit({}, {COMPARE_KEY: b""})
        await eventually(lambda: asyncio.sleep(0, hashed.called))
        checking.cancel()


@with_rig("abc")
async def test_a_sound_member_that_meets_a_damaged_one_has_all_compared(rig):
    await rig.serve()
    await rig.flip_revision("b", "x", await rig.refs.commit({}, {"x": b"1"}))
    with (
        patch.object(self_check, "_MIN_ROUTINE_S", 0.01),
        patch.object(Comparer, "ask_all", autospec=True, side_effect=Comparer.ask_all) as asked,
    ):
        checking = routine_checks(rig, "a", 0)
        await eventually(lambda: asyncio.sleep(0, rig.messages("b").count("the etcd member is voting") == 2))
        assert not checking.done()
        checking.cancel()
    assert asked.called


@with_rig("abc")
async def test_a_turn_that_only_a_damaged_member_grants_removes_nobody(rig):
    await rig.serve()
    via, _, me = members = rig.cluster.members()
    revision = await rig.etcds.to(via).commit({}, {"turn": b"{}"})

    class DamagedAfterTheComparison(Rejoin):
        async def _choose_witnesses(self, voters):
            witnesses = await super()._choose_witnesses(voters)
            await rig.flip_revision(via.name, "turn", revision, SUPERVISOR_PREFIX)
            return witnesses

    rejoin = DamagedAfterTheComparison(me, members, via, rig.etcds, Folder(rig.cluster, me, rig.secrets))
    with pytest.raises(Unavailable, match="b does not confirm the turn"):
        await rejoin._make_way()
    assert len(await rejoin._members()) == 3
