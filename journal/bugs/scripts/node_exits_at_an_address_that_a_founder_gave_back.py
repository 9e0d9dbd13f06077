"""A machine gets an address that a founder has given back, and exits.

With --first it is the address at which that founder began. Its map, and then the other's folder, are then deleted too.
With --exchange, two founders only exchange their first addresses.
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
A, B, C, D = (f"127.66.{os.getpid() % 250}.{n}" for n in range(1, 5))


def serves(top, old, hosts):
    for file in top.rglob("cluster.toml"):
        new = dict(zip(old, hosts, strict=True))
        file.write_text('"'.join(new.get(it, it) for it in file.read_text().split('"')))
    nodes = [
        subprocess.Popen([*HEDGEROW, "node", top / f"{n}/etc/cluster.toml", host], start_new_session=True)
        for n, host in enumerate(hosts)
    ]
    try:
        token = (top / "etc/secrets/admin.token").read_text().strip()
        for _ in range(60):
            if any(it.poll() for it in nodes):
                time.sleep(5)
                print("exit codes:", [it.poll() for it in nodes])
                return False
            with suppress(hedgerow.Unavailable):
                store = hedgerow.connect(f"hedgerow://{B}:7400", token=token, timeout=2)
                if store.status()["spare_failures"] == 1:
                    time.sleep(5)
                    return True
            time.sleep(1)
        raise TimeoutError
    finally:
        for node in nodes:
            with suppress(ProcessLookupError):
                os.killpg(node.pid, signal.SIGKILL)
            node.wait()


def story(top):
    first, second, third = (A, B, C), (A, B, D), (C, B, D) if "--first" in sys.argv else (D, B, C)
    settings = "--data", "../data", "--cores", "1"
    subprocess.run([*HEDGEROW, "cluster", "init", top / "etc", *first, *settings], check=True)
    for number in range(3):
        shutil.copytree(top / "etc", top / f"{number}/etc")
    assert serves(top, first, first)
    if "--exchange" in sys.argv:
        return not (serves(top, first, swapped := (B, A, C)) and serves(top, swapped, swapped))
    assert serves(top, first, second)
    if not serves(top, second, third):
        return True
    (top / "2/data/map").unlink()
    shutil.rmtree(top / "0/data")
    return not serves(top, third, third) or not list(top.glob(f"0/data/joined.*.{A}-of-*"))


try:
    with tempfile.TemporaryDirectory() as scratch:
        code = int(story(Path(scratch)))
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
