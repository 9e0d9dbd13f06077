"""Real supervisors and etcd members with no workers, and the faults that tests inflict on them."""

import asyncio
import contextlib
import inspect
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from hedgerow.cluster import config, ports, setup
from hedgerow.cluster.refs import connect_refs
from hedgerow.cluster.secrets import Secrets
from hedgerow.cluster.supervisor.etcd import Connections
from hedgerow.cluster.supervisor.protobuf import encode
from hedgerow.cluster.supervisor.protocol import Supervisors
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd import EtcdRefs
from hedgerow.storage.refs import scan_prefix

NODE = """
import pathlib, sys
from hedgerow.cluster.supervisor.main import run_node
run_node(pathlib.Path(sys.argv[1]), sys.argv[2], roles=lambda node: [])
"""
PATIENCE_S = 120


async def eventually(check):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := await check()):
        assert time.monotonic() < deadline, "it never happened"
        await asyncio.sleep(0.05)
    return result


class Rig(contextlib.AsyncExitStack):
    """Nodes are named by single letters, so a string is a set of nodes."""

    def __init__(self, folder: Path, names: str):
        super().__init__()
        self.folder, self.names = folder, names
        self.file = folder / setup.CLUSTER_FILE
        self.processes = {}
        self.acknowledged = {}
        self._written = 0
        nodes = [
            {"name": name, "host": "127.0.0.1", "port": port, "data": name}
            for name, port in zip(names, ports.reserve(folder, len(names)), strict=True)
        ]
        self.cluster = setup.create(folder, {"cores": 1}, nodes)
        self.secrets = Secrets(self.cluster.secrets)

    async def __aenter__(self):
        self.supervisors = await self.enter_async_context(Supervisors(self.secrets.client_context()))
        self.etcds = await self.enter_async_context(Connections(self.secrets.client_context()))
        self.callback(lambda: self.kill(list(self.processes)))
        self.refs = self.connect(self.names[0])
        return self

    def connect(self, name):
        refs = connect_refs(self.cluster, self.cluster.node(name))
        self.push_async_callback(refs.close)
        return refs

    def alone(self, name, prefix="hedgerow/"):
        """Refs through one member, with no failover."""
        refs = EtcdRefs(
            [f"https://{self.cluster.node(name).address('etcd')}"], self.secrets.client_context(), prefix
        )
        self.push_async_callback(refs.close)
        return refs

    def edit(self, old, new):
        self.file.write_text(self.file.read_text().replace(old, new))
        self.cluster = config.load(self.file)

    def start(self, names, prelude="", **options):
        """`prelude` is Python that each supervisor runs first."""
        for name in names:
            with (self.folder / f"{name}.log").open("ab") as log:
                command = [sys.executable, "-c", prelude + NODE, str(self.file), name]
                self.processes[name] = subprocess.Popen(command, stderr=log, process_group=0, **options)

    async def serve(self, names=None):
        """Start those of the nodes that are stopped, and wait until all of them vote."""
        names = names or self.names
        self.start(name for name in names if name not in self.processes)

        async def serving():
            statuses = [await self.status(name) for name in names]
            return all(status and status.refs == "serving" and status.has_leader for status in statuses)

        await eventually(serving)

    def signal(self, names, number):
        for name in names:
            os.killpg(self.processes[name].pid, number)

    def kill(self, names):
        groups = [self.processes[name].pid for name in names]
        self.signal(names, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()
        while any(map(group_members, groups)):
            time.sleep(0.01)

    def etcd_pid(self, name):
        leader = self.processes[name].pid
        [pid] = set(group_members(leader)) - {leader}
        return pid

    async def status(self, name):
        return await self.supervisors.status(self.cluster.node(name))

    async def waits(self, name, words):
        async def waiting():
            status = await self.status(name)
            return status and words in (status.waiting_for or "")

        await eventually(waiting)

    async def member(self, name):
        """The status of the node's etcd member."""
        return await eventually(self.etcds.to(self.cluster.node(name)).gateway.status)

    async def leader(self):
        async def find():
            members = {name: await self.member(name) for name in self.processes}
            return next(
                (name for name, each in members.items() if each.leader == each.header.member_id), None
            )

        return await eventually(find)

    def messages(self, name):
        return [json.loads(line)["msg"] for line in (self.folder / f"{name}.log").read_text().splitlines()]

    def save_disk(self, name, label="old"):
        """Copy the folder of a stopped or paused node."""
        saved = self.folder / f"{name}.{label}"
        shutil.rmtree(saved, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.folder / name, saved], check=True)

    def restore_disk(self, name, label="old"):
        self.wipe(name)
        saved = self.folder / f"{name}.{label}"
        subprocess.run(["cp", "-a", "--sparse=always", saved, self.folder / name], check=True)

    async def save_live_disk(self, name):
        """A copy that has the member's current id, as a snapshot of a running machine does."""
        self.signal(name, signal.SIGSTOP)
        await asyncio.sleep(0.05)
        self.save_disk(name)
        self.signal(name, signal.SIGCONT)

    async def flip_revision(self, name, key, revision, prefix="hedgerow/"):
        """Flip the lowest bit of a key's revision in a running member's file, until it gives the flipped one."""
        number = encode(revision)[1:]
        # A record has the key, the revision of its creation, and then this one.
        before = re.escape((prefix + key).encode()) + rb"\x10[\x80-\xff]*[\x00-\x7f]\x18"
        record = re.compile(before + b"(?=" + re.escape(number) + b")")
        alone = self.alone(name, prefix)

        async def flipped():
            with (self.folder / name / "etcd/member/snap/db").open("r+b") as file:
                for found in record.finditer(file.read()):
                    os.pwrite(file.fileno(), bytes([number[0] ^ 1]), found.end())
            return (await alone.get(key))[0].revision == revision ^ 1

        await eventually(flipped)

    def wipe(self, names):
        for name in names:
            shutil.rmtree(self.folder / name, ignore_errors=True)

    def spoil(self, name, disk):
        """`log` and `pages` overwrite the start of those files, and `database` leaves nothing else of it."""
        member, junk = self.folder / name / "etcd/member", b"\xff" * 65536
        if disk == "empty":
            self.wipe(name)
        elif disk == "old":
            self.restore_disk(name)
        elif disk == "unreadable":
            shutil.rmtree(member, ignore_errors=True)
        elif disk == "database":
            (member / "snap/db").write_bytes(junk)
        else:
            for path in member.glob({"log": "wal/*.wal", "pages": "snap/db"}[disk]):
                with path.open("r+b") as file:
                    file.write(junk)

    async def write(self, count=1, refs=None):
        goal = len(self.acknowledged) + count

        async def attempt():
            while len(self.acknowledged) < goal:
                self._written += 1
                key, value = f"k/{self._written:08}", b"value-%08d" % self._written
                try:
                    assert await (refs or self.refs).commit({key: 0}, {key: value})
                except Unavailable:
                    return False
                self.acknowledged[key] = value
            return True

        await eventually(attempt)

    async def check(self, names=None):
        """Each of the members, asked alone, has every acknowledged write."""
        expected = dict(self.acknowledged)
        for name in names or self.names:
            found = {key: entry.value for key, entry in await scan_prefix(self.alone(name), "k/")}
            assert {key: found.get(key) for key in expected} == expected, name


def with_rig(names):
    """Run an async test with a `Rig` whose nodes are not started yet."""

    def decorate(test):
        def run(tmp_path, **parameters):
            async def main():
                async with Rig(tmp_path, names) as rig:
                    await test(rig, **parameters)

            asyncio.run(main())
            shutil.rmtree(tmp_path)  # etcd's logs are large; a failed test keeps them

        rig, *others = inspect.signature(test).parameters.values()
        run.__signature__ = inspect.Signature([rig.replace(name="tmp_path"), *others])
        return run

    return decorate


def group_members(group):
    """The live processes of a process group."""
    members = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            state, _, its_group = stat.read_text().rpartition(")")[2].split()[:3]
            if int(its_group) == group and state != "Z":
                members.append(int(stat.parent.name))
    return members
