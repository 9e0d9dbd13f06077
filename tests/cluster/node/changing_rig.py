"""Work that goes on while machines change, and machines that each have their own address, files and secrets.

`python changing_rig.py FOLDER` changes such machines in namespaces of its own. After each command, as many as may fail
are cut off, and the rest must have every acknowledged write.
"""

import itertools
import os
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from operator_rig import Site, eventually
from refs_rig import group_members

import hedgerow
from faults import network


class Load:
    """Imports clips into one branch, by one client, and keeps those that were acknowledged."""

    def __init__(self, site):
        self.site, self.written, self._numbers = site, {}, itertools.count()
        self._store = site.connect()
        self._store.create_branch("load")
        for _ in range(10):
            self.write()

    def write(self, store=None):
        number = next(self._numbers)
        id_, payload = f"row-{number}", os.urandom(5_000 if number % 3 else 200_000)
        hedgerow.Branch(store or self._store, "load").import_rows({"id": [id_], "payload": [payload]})
        self.written[id_] = payload

    @contextmanager
    def running(self):
        is_done = threading.Event()

        def write_on():
            while not is_done.wait(0.1):
                self.write()

        with ThreadPoolExecutor(1) as thread:
            writing = thread.submit(write_on)
            try:
                yield
            finally:
                is_done.set()
            writing.result()

    def check(self, names=None):
        """These nodes take a write, and have all the others."""
        self.write(store := self.site.connect(names))
        expected = dict(self.written)
        found = store.snapshot("load").get(list(expected))
        assert dict(zip(found["id"].to_pylist(), found["payload"].to_pylist(), strict=True)) == expected


class Machines(Site):
    """A node's name is its first host, as `init` leaves it."""

    def __init__(self, folder, founders, hosts):
        self.folder, self.file = folder, folder / "hedgerow/cluster.toml"
        self.network, self.processes = network.Network(hosts), {}
        self.hosts = [network.address(place + 1) for place in range(hosts)]
        self.run("init", *self.hosts[:founders], "--data", "data", "--cores", 1)
        self.secrets = self.file.with_name("secrets")
        self.token = (self.secrets / "admin.token").read_text().strip()
        for name in self.entries:
            self.install(name, name)
        self.await_up(self.hosts[:1])

    def connect(self, names=None, timeout=120):
        url = "hedgerow://" + ",".join(self.entries[name]["host"] for name in names or self.entries)
        return hedgerow.connect(url, self.token, ca_file=self.secrets / "ca.pem", timeout=timeout)

    def install(self, name, host):
        copy = shutil.copytree(self.file.parent, self.folder / host)
        command = [sys.executable, "-m", "hedgerow", "node", copy / "cluster.toml", name]
        with (self.folder / f"{host}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*self.network.prefix(self.hosts.index(host) + 1), *command], stderr=log, process_group=0
            )

    def lose(self, name):
        os.killpg((process := self.processes.pop(name)).pid, signal.SIGKILL)
        process.wait()
        eventually(lambda: not group_members(process.pid))

    def cut_off(self, names, load):
        """They still reach each other, and clients reach them."""
        eventually(self.spare_failures, lambda spare: spare == len(names))
        places = {name: self.hosts.index(entry["host"]) + 1 for name, entry in self.entries.items()}
        others = [name for name in places if name not in names]
        pairs = itertools.product(map(places.get, names), map(places.get, others))
        self.network.drop(links := [link for pair in pairs for link in (pair, pair[::-1])], True)
        with pytest.raises(hedgerow.Unavailable):
            load.write(self.connect(names[:1], timeout=1))
        load.check(others)
        self.network.drop(links, False)
        eventually(self.spare_failures, lambda spare: spare == len(names))


def change_separate_machines(folder):
    load = Load(site := Machines(folder, 3, 6))
    a, b, c, d, e, f = site.hosts
    with load.running():
        site.install(d, d)  # With a file that does not name it yet.
        assert f"to {e}" in site.run("add", d, e, "--no-wait")
        site.install(e, e)
        assert "any 2 of its 5" in site.run("add", d, e)
        site.cut_off([a, b], load)

        site.lose(c)
        site.run("replace", c, "--host", f, "--no-wait")
        site.install(c, f)
        site.run("replace", c, "--host", f)
        site.cut_off([d, e], load)

        site.run("retire", a, b, "--yes")
        assert [site.processes[name].wait(60) for name in (a, b)] == [1, 1]
        site.cut_off([d], load)
    for _ in range(2):  # Its successor has its name.
        assert "cluster.toml node1" in site.run("add", c, "--no-wait")


if __name__ == "__main__":
    network.enter()
    change_separate_machines(Path(sys.argv[1]))
