"""A member that hangs is given up when the others need that, and a slow one never is."""

import asyncio
import os
import signal
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from refs_rig import eventually, with_rig

from hedgerow.cluster.supervisor import pulse as pulse_module
from hedgerow.cluster.supervisor.pulse import Pulse
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd_gateway import Status


@with_rig("abc")
async def test_a_hung_member_gives_way_once_another_has_failed(rig):
    await rig.serve()
    await rig.write(5)
    os.kill(rig.etcd_pid("b"), signal.SIGSTOP)
    await asyncio.sleep(6)
    await rig.write(5)
    assert "it does not answer" not in str(rig.messages("b"))
    os.kill(rig.etcd_pid("c"), signal.SIGKILL)
    await eventually(lambda: asyncio.sleep(0, rig.messages("b").count("the etcd member is voting") == 2))
    assert "it does not answer" in str(rig.messages("b")), "it was stopped only for want of a leader"
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_silent_member_is_kept_while_a_cold_start_is_impossible(rig):
    await rig.serve()
    rig.kill("c")
    os.kill(rig.etcd_pid("b"), signal.SIGSTOP)
    await asyncio.sleep(6)
    os.kill(rig.etcd_pid("b"), signal.SIGCONT)
    await rig.write(5)
    assert rig.messages("b").count("the etcd member is voting") == 1


def observe(polls, answer, read_s=None, poll_s=0.5):
    """Whether it is overdue, and whether it has a leader, at each poll. Reads take `read_s`, or fail."""
    now, seen = 0.0, []

    async def status():
        nonlocal now
        if len(seen) == polls:
            raise EOFError
        seen.append((pulse.is_overdue(), pulse.has_leader))
        now += poll_s
        return answer(len(seen) - 1)

    async def get(_):
        due = now + (read_s or 4)
        while now < due:
            await asyncio.sleep(0)
        if read_s is None:
            raise Unavailable("no answer")

    pulse = Pulse(SimpleNamespace(gateway=SimpleNamespace(status=status), get=get))
    with patch.multiple(pulse_module, monotonic=lambda: now, _POLL_S=0), pytest.raises(ExceptionGroup) as end:
        asyncio.run(pulse.run())
    assert end.group_contains(EOFError)
    return zip(*seen, strict=True)


def once(**fields):
    return lambda poll: None if poll else Status(leader=1, **fields)


def test_a_member_that_always_takes_two_seconds_is_alive_and_has_a_leader():
    overdue, led = observe(200, once(), read_s=2)
    assert not any(overdue)
    assert any(led[-10:])


def test_a_member_that_is_behind_and_applying_is_alive():
    overdue, led = observe(200, lambda poll: Status(leader=1, raft_index=10_000, raft_applied_index=poll))
    assert not any(overdue)
    assert all(led[1:])


def test_a_member_that_answers_and_applies_nothing_hangs():
    overdue, led = observe(10, lambda poll: Status(leader=1, raft_index=10 + poll, raft_applied_index=5))
    assert (overdue[-1], led[-1]) == (True, False)


def test_a_large_database_gets_time_to_be_hashed():
    small, large = (next(observe(40, once(db_size=size << 20))) for size in (1, 400))
    assert (small.index(True), large.index(True)) == (8, 24)


def test_neither_a_pause_of_the_node_nor_a_slow_start_is_a_hang():
    assert not any(next(observe(4, once(), poll_s=600)))
    assert not any(next(observe(100, lambda _: None)))
