"""The reader and the sink, on a local Ray."""

import os
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

# All its processes end with the first, and none can reach another machine.
APART = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


@pytest.mark.parametrize("kind", ["folder", "cluster"])
def test_ray_reads_a_snapshot_and_attaches_through_a_workers_death(kind, tmp_path):
    if not find_spec("ray") or subprocess.call([*APART, "true"]):
        pytest.skip("it needs Ray, and the right to make namespaces")
    (tmp_path / "ray_bootstrap_config.yaml").write_text(
        "{}"
    )  # Without it, Ray asks clouds' metadata servers.
    job = [sys.executable, Path(__file__).with_name("jobs.py"), kind]
    with TemporaryDirectory(dir="/tmp") as short:  # For the paths of Ray's sockets.
        settings = {"HOME": str(tmp_path), "RAY_USAGE_STATS_ENABLED": "0", "RAY_TMPDIR": short}
        subprocess.run(
            [*APART, "sh", "-ec", 'ip link set lo up; "$@"', "sh", *job],
            cwd=tmp_path,
            env=os.environ | settings,
            check=True,
        )
