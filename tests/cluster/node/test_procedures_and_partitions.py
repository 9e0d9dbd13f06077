"""Each procedure of docs/operations/cluster.md under load, and then a partition. See `separate_machines`."""

import os
import subprocess
import sys

import pytest
import separate_machines

from faults import network
from hedgerow.cluster import local

# The only zone has the only copies, so it cannot go on without a dead machine.
CASES = [
    (course, zones)
    for course in separate_machines.COURSES
    for zones in (1, 3, 5, 7)
    if (course, zones) != ("deaths", 1)
]


@pytest.mark.timeout(1800)  # Seven zones take 32 restarts, one at a time.
@pytest.mark.parametrize("course, zones", CASES)
def test_no_acknowledged_write_is_lost(tmp_path, course, zones):
    if not network.available():
        pytest.skip("this user cannot make network namespaces, so the procedures meet no partition")
    command = [sys.executable, separate_machines.__file__, tmp_path, str(zones), course]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("course", ["own machine"] if network.available() else separate_machines.COURSES)
def test_nor_on_loopback(tmp_path, course):
    """It stands in for the skipped ones. The shortest course always runs, so that it keeps working."""
    try:
        separate_machines.follow(separate_machines.Loopback, tmp_path, 3, course)
    finally:
        local.down(tmp_path)
