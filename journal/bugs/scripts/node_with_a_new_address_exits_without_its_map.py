"""A node gets a new address as the manual says. Later its `map` is deleted, as the manual allows, and it exits.

With --control the file stays.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import ExitStack, suppress
from pathlib import Path

import hedgerow

HEDGEROW = sys.executable, "-m", "hedgerow"
A, B, OLD, NEW = (f"127.65.{os.getpid() % 250}.{n}" for n in range(1, 5))


def stop(node: subprocess.Popen) -> None:
    with suppress(ProcessLookupError):
        os.killpg(node.pid, signal.SIGKILL)
    node.wait()


def becomes_whole(top: Path, *hosts: str) -> bool:
    with ExitStack() as running:
        for number, host in enumerate(hosts):
            command = *HEDGEROW, "node", top / f"{number}/etc/cluster.toml", host
            running.callback(stop, last := subprocess.Popen(command, start_new_session=True))
        token = (top / "etc/secrets/admin.token").read_text().strip()
        store = hedgerow.connect(f"hedgerow://{A}:7400", token=token, timeout=120)
        for _ in range(120):
            if last.poll() or store.status()["spare_failures"] == 1:
                return not last.poll()
            time.sleep(1)
    raise TimeoutError("the cluster did not become whole")


def shows(top: Path, control: bool) -> bool:
    settings = "--data", "../data", "--cores", "1"
    subprocess.run([*HEDGEROW, "cluster", "init", top / "etc", A, B, OLD, *settings], check=True)
    for number in range(3):
        shutil.copytree(top / "etc", top / f"{number}/etc")
    assert becomes_whole(top, A, B, OLD)
    for file in top.rglob("cluster.toml"):
        file.write_text(file.read_text().replace(OLD, NEW))
    assert becomes_whole(top, A, B, NEW)
    if not control:
        (top / "2/data/map").unlink()
    return not becomes_whole(top, A, B, NEW)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            status = int(shows(Path(scratch), "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
