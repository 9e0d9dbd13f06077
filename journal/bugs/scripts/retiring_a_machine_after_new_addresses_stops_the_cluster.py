"""Four machines get new addresses as the manual says. The first is then retired, and the store serves no more.

With --add a fifth is added instead, and the command fails. With --control each entry is also given a `name`.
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
OLD, NEW = ([f"127.64.{os.getpid() % 250}.{first + n}" for n in range(4)] for first in (1, 21))


def stop(node: subprocess.Popen) -> None:
    with suppress(ProcessLookupError):
        os.killpg(node.pid, signal.SIGKILL)
    node.wait()


def start(top: Path, running: ExitStack, hosts: list[str], names: list[str]) -> hedgerow.Store:
    for number, name in enumerate(names):
        command = *HEDGEROW, "node", top / f"{number}/etc/cluster.toml", name
        running.callback(stop, subprocess.Popen(command, start_new_session=True, stderr=subprocess.DEVNULL))
    token = (top / "etc/secrets/admin.token").read_text().strip()
    store = hedgerow.connect("hedgerow://" + ",".join(f"{it}:7400" for it in hosts), token=token, timeout=60)
    for _ in range(120):
        if store.status()["spare_failures"] == 1:
            return store
        time.sleep(1)
    raise TimeoutError("the cluster did not become whole")


def shows(top: Path, control: bool) -> bool:
    settings = "--data", "../data", "--cores", "1"
    subprocess.run([*HEDGEROW, "cluster", "init", top / "etc", *OLD, *settings], check=True)
    for number in range(len(OLD)):
        shutil.copytree(top / "etc", top / f"{number}/etc")
    with ExitStack() as running:
        start(top, running, OLD, OLD).create_branch("main")
    for file in top.rglob("cluster.toml"):
        for old, new in zip(OLD, NEW, strict=True):
            entry = f'host = "{new}"' + f'\nname = "{old}"' * control
            file.write_text(file.read_text().replace(f'host = "{old}"', entry))
    with ExitStack() as running:
        main = start(top, running, NEW, OLD if control else NEW).branch("main")
        main.import_rows({"id": ["before"]})
        verb, host = ("add", NEW[0] + "0") if "--add" in sys.argv else ("retire", OLD[0])
        done = subprocess.run([*HEDGEROW, "cluster", verb, top / "etc", host, "--no-wait"], check=False)
        try:
            for number in range(40):
                main.import_rows({"id": [str(number)], "payload": [os.urandom(20_000)]})
                time.sleep(1)
        except hedgerow.Unavailable as error:
            print(f"After {number} writes, none for 60 s: {error}")
            return True
        return bool(done.returncode)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            status = int(shows(Path(scratch), "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
