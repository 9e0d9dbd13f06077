"""Founders with no name pass their addresses round, and two then exchange theirs. No leader is elected.

The first machine stops first, so its log is behind. With --control they get names at the second change.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

import hedgerow

HEDGEROW = sys.executable, "-m", "hedgerow"
A, B, C = (f"127.66.{os.getpid() % 250}.{n}" for n in range(1, 4))


def serves(top, old, hosts, names=()):
    for file in top.rglob("cluster.toml"):
        new = dict(zip(old, hosts, strict=True))
        file.write_text('"'.join(new.get(it, it) for it in file.read_text().split('"')))
        for name, host in zip(names, hosts, strict=False):
            file.write_text(file.read_text().replace(line := f'host = "{host}"', f'{line}\nname = "{name}"'))
    nodes = [
        subprocess.Popen([*HEDGEROW, "node", top / f"{n}/etc/cluster.toml", host], start_new_session=True)
        for n, host in enumerate(names or hosts)
    ]
    try:
        token = (top / "etc/secrets/admin.token").read_text().strip()
        for _ in range(20):
            if any(it.poll() for it in nodes):
                time.sleep(5)
                print("exit codes:", [it.poll() for it in nodes])
                return False
            with suppress(hedgerow.Unavailable):
                store = hedgerow.connect(f"hedgerow://{B}:7400", token=token, timeout=10)
                if store.status()["spare_failures"] == 1:
                    if hosts == (B, C, A):
                        time.sleep(5)
                        os.killpg(nodes[0].pid, signal.SIGKILL)
                        store = hedgerow.connect(f"hedgerow://{C}:7400", token=token, timeout=60)
                    store.create_branch(f"b{time.time_ns()}").import_rows({"id": ["a"], "n": [1]})
                    return True
            time.sleep(1)
        return False
    finally:
        for node in nodes:
            with suppress(ProcessLookupError):
                os.killpg(node.pid, signal.SIGKILL)
            node.wait()


def story(top):
    first, second, third = (A, B, C), (B, C, A), (C, B, A)
    settings = "--data", "../data", "--cores", "1"
    subprocess.run([*HEDGEROW, "cluster", "init", top / "etc", *first, *settings], check=True)
    for number in range(3):
        shutil.copytree(top / "etc", top / f"{number}/etc")
    assert serves(top, first, first)
    assert serves(top, first, second)
    return not serves(top, second, third, first if "--control" in sys.argv else ())


try:
    with tempfile.TemporaryDirectory() as scratch:
        code = int(story(Path(scratch)))
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
