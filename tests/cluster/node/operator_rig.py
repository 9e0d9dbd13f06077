"""A whole cluster on this machine, which a test changes as an operator would."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest
from refs_rig import group_members

import hedgerow
from hedgerow.cli.status import _state
from hedgerow.cluster import local
from hedgerow.cluster.settings import setup


def eventually(read, is_right=bool):
    deadline = time.monotonic() + 120
    while not is_right(found := read()):
        assert time.monotonic() < deadline, found
        time.sleep(0.1)
    return found


class Site:
    """Nodes are named by single letters, and dealt into zones in turn."""

    def __init__(self, folder, names, zones=None, **settings):
        self.folder, self.file = folder, folder / setup.CLUSTER_FILE
        self._ports = iter(setup.reserve(folder, len(names) + 2))
        setup.create(folder, {"cores": 1, **settings}, [self._entry(name) for name in names], zones)
        self.read_file()
        self.token = local.up(folder)["token"]
        self.await_up(names[0])

    def _entry(self, name):
        return {"name": name, "host": "127.0.0.1", "port": next(self._ports), "data": name}

    def read_file(self):
        entries = tomllib.loads(self.file.read_text())["nodes"]
        self.entries = {entry.get("name", entry["host"]): entry for entry in entries}

    def command(self, name, *arguments):
        return [sys.executable, "-m", "hedgerow", "cluster", name, self.file.parent, *map(str, arguments)]

    def run(self, *arguments, status=0):
        """What a `hedgerow cluster` command says."""
        done = subprocess.run(self.command(*arguments), capture_output=True, text=True, timeout=240)
        assert done.returncode == status, done.stdout + done.stderr
        self.read_file()
        return done.stdout + done.stderr

    def fill(self, names):
        """Until these nodes hold objects. Returns the digest."""
        trunk = self.connect().create_branch("main")
        while not all(self.nodes(names[:1])[name]["objects"] for name in names):
            trunk.import_rows({"id": [os.urandom(8).hex()], "payload": [os.urandom(20_000)]})
        return self.connect().snapshot("main").digest()

    def write_in(self, name, zone):
        self.entries[name] = self._entry(name) | {"zone": zone}
        self.edit("")

    def edit(self, names, **keys):
        """A key that is None is taken out."""
        for name in names:
            self.entries[name] = {k: v for k, v in (self.entries[name] | keys).items() if v is not None}
        tables = ("".join(f"{k} = {json.dumps(v)}\n" for k, v in it.items()) for it in self.entries.values())
        self.file.write_text("cores = 1\n" + "".join(f"[[nodes]]\n{table}" for table in tables))

    def connect(self, names=None, timeout=120):
        addresses = (f"127.0.0.1:{self.entries[name]['port']}" for name in names or self.entries)
        return hedgerow.connect("hedgerow://" + ",".join(addresses), self.token, timeout=timeout)

    def pid(self, name, role=None):
        supervisor = local.Local(self.folder).pids()[name]
        if not role:
            return supervisor
        for pid in group_members(supervisor):
            with suppress(OSError):
                if Path(f"/proc/{pid}/cmdline").read_text().endswith(f"\0{role}\0"):
                    return pid
        return None

    def stop(self, names, how=signal.SIGTERM):
        for group in [self.pid(name) for name in names]:
            os.killpg(group, how)
            eventually(lambda group=group: not group_members(group))

    def lose(self, names):
        self.stop(names, signal.SIGKILL)
        for name in names:
            shutil.rmtree(self.folder / name)

    def start(self, name):
        return local.start(self.folder, name)

    def refusal(self, name):
        """What the node says as it exits."""
        with pytest.raises(hedgerow.Unavailable, match=f"{name} has stopped"):
            eventually(lambda: self.start(name), lambda waiting_for: not waiting_for)
        return (self.folder / f"{name}.log").read_text().splitlines()[-1]

    def restart(self, names):
        """One at a time, each once the one before says that all are up."""
        for name in names:
            self.stop(name)
            self.start(name)
            self.await_up(name)

    def nodes(self, asked):
        return {node["name"]: node for node in self.connect(asked).status()["nodes"]}

    def await_up(self, asked):
        eventually(lambda: self.nodes(asked), lambda nodes: set(map(_state, nodes.values())) == {"up"})

    def spare_failures(self, asked=None):
        return self.connect(asked).status()["spare_failures"]
