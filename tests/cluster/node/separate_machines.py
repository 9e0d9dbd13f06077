"""docs/operations/cluster.md, followed on machines that each have their own address, files and secrets.

`python separate_machines.py FOLDER ZONES COURSE` runs a course of procedures under load, in namespaces of its own.
After each, as many zones as may fail are cut off, and the rest must have every acknowledged write.
`Loopback` stands in for the machines where there are no namespaces.
"""

import itertools
import os
import shutil
import signal
import string
import subprocess
import sys
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from operator_rig import Site, eventually
from refs_rig import group_members

import hedgerow
from faults import network

HEDGEROW = [sys.executable, "-m", "hedgerow"]
SPARE_HOSTS = 1


class Zoned(Site):
    """`hosts` has the names of its nodes, and then a spare one."""

    def others(self, *names):
        return [name for name in self.entries if name not in names]

    def minority(self):
        """The machines of the last zones. No procedure changes those, so the changed ones are then needed."""
        zones = {f"zone{self.zones - number}" for number in range(self.zones // 2)}
        return [name for name, entry in self.entries.items() if entry["zone"] in zones]


class Loopback(Zoned):
    """The nodes share one file and one address, so another host is another port, and a cut is a pause."""

    def __init__(self, folder, machines, zones):
        self.hosts, self.zones = list(string.ascii_lowercase[: machines + SPARE_HOSTS]), zones
        super().__init__(folder, self.hosts[:machines], zones)
        self._spare_port = next(self._ports)

    def data(self, name):
        return self.folder / name

    def install(self, name):
        pass

    def add(self, name, zone):
        super().add(name, zone)
        self.move_to_the_spare_host(name)

    def move_to_the_spare_host(self, name):
        self.edit([name], port=self._spare_port)

    def connect_to_every_host(self):
        ports = [*(entry["port"] for entry in self.entries.values()), self._spare_port]
        url = "hedgerow://" + ",".join(f"127.0.0.1:{port}" for port in ports)
        return hedgerow.connect(url, self.token, timeout=120)

    @contextmanager
    def cut_off(self, names):
        for name in names:
            os.killpg(self.pid(name), signal.SIGSTOP)
        yield
        for name in names:
            os.killpg(self.pid(name), signal.SIGCONT)


class Machines(Zoned):
    """A node's name is its first host, as `init` leaves it."""

    def __init__(self, folder, machines, zones):
        self.folder, self.file = folder, folder / "hedgerow/cluster.toml"
        self.network = network.Network(machines + SPARE_HOSTS)
        self.hosts = [network.address(place + 1) for place in range(machines + SPARE_HOSTS)]
        self.processes, self.zones = {}, zones
        options = ["--zones", str(zones), "--data", "data", "--cores", "1"]
        subprocess.run(
            [*HEDGEROW, "cluster", "init", self.file.parent, *self.hosts[:machines], *options], check=True
        )
        self.entries = {entry["host"]: entry for entry in tomllib.loads(self.file.read_text())["nodes"]}
        self.secrets = self.file.with_name("secrets")
        self.token = (self.secrets / "admin.token").read_text().strip()
        for name in self.entries:
            self.install(name)
            self.start(name)
        self.await_up(self.hosts[0])
        (self.secrets / "new-cluster").unlink()

    def host(self, name):
        return self.entries[name]["host"]

    def place(self, name):
        return self.hosts.index(self.host(name)) + 1

    def data(self, name):
        return self.folder / self.host(name) / "data"

    def install(self, name):
        shutil.copytree(self.file.parent, self.data(name).parent)

    def add(self, name, zone):
        self.entries[name] = {"host": name, "zone": zone}
        self.edit([])

    def move_to_the_spare_host(self, name):
        self.edit([name], name=name, host=self.hosts[-1])

    def edit(self, names, **keys):
        """Also copies the file to every node."""
        super().edit(names, **keys)
        self.file.write_text('data = "data"\n' + self.file.read_text())
        for name in self.entries:
            if self.data(name).parent.exists():
                shutil.copy(self.file, self.data(name).parent)

    def connect(self, names=None, timeout=120):
        return self.client([self.host(name) for name in names or self.entries], timeout)

    def connect_to_every_host(self):
        return self.client(self.hosts)

    def client(self, hosts, timeout=120):
        url = "hedgerow://" + ",".join(hosts)
        return hedgerow.connect(url, self.token, ca_file=self.secrets / "ca.pem", timeout=timeout)

    def nodes(self, asked):
        return super().nodes([asked])

    def start(self, name):
        command = [*HEDGEROW, "node", self.data(name).with_name("cluster.toml"), name]
        with (self.folder / f"{self.host(name)}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*self.network.prefix(self.place(name)), *command], stderr=log, process_group=0
            )

    def stop(self, names, how=signal.SIGTERM):
        for process in [self.processes.pop(name) for name in names]:
            assert process.poll() is None, f"{process.args} has exited"
            os.killpg(process.pid, how)
            process.wait()
            eventually(lambda process=process: not group_members(process.pid))

    def lose(self, names):
        self.stop(names, signal.SIGKILL)
        for name in names:
            shutil.rmtree(self.data(name).parent)

    def restart(self, names):
        for name in names:
            self.stop([name])
            self.start(name)
            self.await_up(name)

    @contextmanager
    def cut_off(self, names):
        """They still reach each other, and clients reach them."""
        pairs = itertools.product(map(self.place, names), map(self.place, self.others(*names)))
        links = [link for pair in pairs for link in (pair, pair[::-1])]
        self.network.drop(links, True)
        yield
        self.network.drop(links, False)


def add_a_machine(site):
    site.add(new := site.hosts[-1], "zone1")
    site.install(new)
    site.start(new)
    site.await_up(new)
    site.restart(site.others(new))


def move_the_member(site):
    old, new = site.hosts[0], site.hosts[-1]
    site.edit([new], refs=True)
    if site.zones > 1:
        site.restart([old, new, *site.others(old, new)])
        shutil.rmtree(site.data(old) / "journal")
    else:
        site.stop([old, new])
        shutil.move(site.data(old) / "journal", site.data(new) / "journal")
        site.start(old)
        site.start(new)
        site.await_up(new)
        site.restart(site.others(old, new))


def hand_over(site, name, **keys):
    site.edit([name], retire=True, **keys)
    site.restart(site.others())
    eventually(lambda: site.nodes(name)[name], lambda node: node["objects"] == 0)


def retire_a_machine(site):
    hand_over(site, old := site.hosts[0])
    site.remove([old])
    site.restart(site.others())
    site.stop([old])


def give_a_member_its_own_machine(site):
    hand_over(site, member := site.hosts[0], refs=True)
    site.edit([member], retire=None, storage=False)
    site.restart(site.others())


def remove_a_dead_machine(site):
    site.lose([dead := site.hosts[0]])
    site.remove([dead])
    site.restart([successor := site.hosts[site.zones]])
    assert site.spare_failures([successor]) <= 0
    site.restart(site.others(successor))


def replace_a_dead_machine(site):
    site.lose([dead := site.hosts[1]])
    site.install(dead)
    site.start(dead)


def replace_a_dead_machine_by_another_host(site):
    site.lose([dead := site.hosts[1]])
    site.move_to_the_spare_host(dead)
    site.install(dead)
    site.start(dead)
    site.await_up(dead)
    site.restart(site.others(dead))


COURSES = {  # Each begins with this many machines more than there are zones.
    "succession": (0, [add_a_machine, move_the_member, retire_a_machine]),
    "own machine": (1, [give_a_member_its_own_machine]),
    "deaths": (1, [remove_a_dead_machine, replace_a_dead_machine, replace_a_dead_machine_by_another_host]),
}


class Load:
    """Imports clips into one branch, and keeps those that were acknowledged."""

    def __init__(self, site):
        self.site, self.written, self._numbers = site, {}, itertools.count()
        self._store = site.connect_to_every_host()
        self._store.create_branch("main")

    def write(self, store=None):
        id_, payload = f"row-{next(self._numbers)}", os.urandom(5_000)
        hedgerow.Branch(store or self._store, "main").import_rows({"id": [id_], "payload": [payload]})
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
        found = store.snapshot("main").get(list(expected))
        assert dict(zip(found["id"].to_pylist(), found["payload"].to_pylist(), strict=True)) == expected


def await_whole(site):
    eventually(site.spare_failures, lambda spare: spare == site.zones // 2)


def fail_a_minority(site, load):
    """One zone has no minority to lose, but its restarts are safe."""
    if minority := site.minority():
        with site.cut_off(minority):
            with pytest.raises(hedgerow.Unavailable):
                load.write(site.connect(minority, timeout=1))
            load.check(site.others(*minority))
    else:
        site.stop(site.others(), signal.SIGKILL)
        for name in site.others():
            site.start(name)
        load.check()


def follow(kind, folder, zones, course):
    more, procedures = COURSES[course]
    load = Load(site := kind(folder, zones + more, zones))
    for _ in range(30):
        load.write()
    with load.running():
        for procedure in procedures:
            await_whole(site)
            print(time.strftime("%X"), procedure.__name__, flush=True)
            procedure(site)
            await_whole(site)
            print(time.strftime("%X"), "a minority fails", flush=True)
            fail_a_minority(site, load)
        await_whole(site)
        site.lose(minority := site.minority())
    load.check(site.others(*minority))


if __name__ == "__main__":
    network.enter()
    follow(Machines, Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
