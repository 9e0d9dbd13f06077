"""A short seeded run of the whole fault test.

The 3 s and the holds are not judged, since they rest on the machine's speed. A stall is: see `faults.progress`.
"""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from faults import network

TOO_SLOW = 3
DISK_FAULTS = ["flip objects", "truncate objects", "old disk", "flip journal"]
"""A short run draws few of the kinds, and each new kind changes which. These are asked for by name."""
MIX_UPS = ["another store's objects", "another store's index", "restart all, no refs"]
BESIDE_THE_AUDIT = ["stutter", "old journal", "another cluster's disk", "a majority fails"]


@pytest.mark.parametrize(
    ("isolated", "only"),
    [(True, []), (False, []), (False, DISK_FAULTS), (False, MIX_UPS), (True, BESIDE_THE_AUDIT)],
    ids=["isolated", "loopback", "disks", "mix-ups", "audit"],
)
def test_promises_hold_through_faults(tmp_path, isolated, only):
    if isolated and not network.available():
        pytest.skip("this user cannot make network namespaces")
    load = ["--seconds", "25", "--rate", "4", "--rows", "200", "--processes", "1"]
    mode = ["--seed", "1"] if isolated else ["--seed", "2", "--loopback"]
    mode += [f"--only={kind}" for kind in only] + ["--audit" if only == BESIDE_THE_AUDIT else "--no-audit"]
    command = [sys.executable, "-m", "faults", "run", tmp_path / "run", *load, *mode]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert done.returncode in (0, TOO_SLOW), done.stdout + done.stderr
    summary = json.loads((tmp_path / "run" / "summary.json").read_text())
    assert summary["faults"]
    assert summary["failures"] == []
