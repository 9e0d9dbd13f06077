"""A pyeclib that was built from source has no ISA-L."""

import subprocess
import sys

from hedgerow.cluster.settings import setup

WITHOUT_IT = """
import runpy
from hedgerow.storage.coding import isal
isal.path = lambda: None
runpy.run_module("hedgerow", run_name="__main__")
"""


def test_a_node_of_five_says_so_before_it_writes_anything(tmp_path):
    entries = zip("abcde", setup.reserve(tmp_path, 5), strict=True)
    setup.create(
        tmp_path, {}, [{"name": it, "host": "127.0.0.1", "port": port, "data": it} for it, port in entries]
    )
    command = [sys.executable, "-c", WITHOUT_IT, "node", tmp_path / setup.CLUSTER_FILE, "a"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert done.returncode and "pyeclib's wheel" in done.stderr
    assert not list(tmp_path.glob("a/*"))
