"""The fault test finds the warning that a member really logs."""

import asyncio
import time

import pytest

from faults.holds import logged_holds
from hedgerow.cluster.journal import stalls


def test_a_planted_hold_is_found(tmp_path, caplog):
    async def hold_the_loop():
        watch = stalls.Holds()
        began = time.process_time()
        while time.process_time() < began + 1.5 * stalls.MOST_SECONDS:
            pass
        await asyncio.sleep(0.05)
        return watch

    asyncio.run(hold_the_loop())
    (tmp_path / "node1.log").write_text("serving\n")
    (tmp_path / "node2.log").write_text(f"serving\n{caplog.text}serving\n")
    assert [hold.partition(":")[0] for hold in logged_holds(tmp_path)] == ["node2"]


def test_a_run_without_logs_does_not_pass(tmp_path):
    with pytest.raises(FileNotFoundError):
        logged_holds(tmp_path)
