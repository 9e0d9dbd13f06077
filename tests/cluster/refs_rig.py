"""Real supervisors and journals with no other workers, and the faults that tests inflict on them."""

import asyncio
import contextlib
import inspect
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from hedgerow.cluster import journal
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.journal.consensus.files import Files
from hedgerow.cluster.journal.consensus.key_map import KeyMap
from hedgerow.cluster.node.protocol import Supervisors
from hedgerow.cluster.settings import config, setup
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import scan_prefix

NODE = """
import pathlib, sys
from hedgerow.cluster.node.supervisor import run_node
run_node(pathlib.Path(sys.argv[1]), sys.argv[2], roles=lambda node: [])
"""
STEADY = """
from hedgerow.cluster.node import supervisor
WORKER = '''
import runpy, sys
from hedgerow.cluster.journal import runner
from hedgerow.cluster.journal.consensus import leadership
runner.should_resign = lambda *_: False
leadership.AWAY_TICKS = 10**6
runpy.run_module(sys.argv.pop(1), run_name="__main__")
'''
supervisor._Supervisor = lambda *args, real=supervisor._Supervisor: real(
    *args[:-1], [args[-1][0], "-c", WORKER, *args[-1][2:]]
)
"""
TIMEOUT_S = 120
OUTRUN_MIB = 96


async def eventually(check):
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := await check()):
        assert time.monotonic() < deadline, "it never happened"
        await asyncio.sleep(0.05)
    return result


async def answered(call, *arguments):
    """Asks until a leader answers, as a front does. The call must be safe to repeat."""

    async def attempt():
        with contextlib.suppress(Unavailable):
            return [await call(*arguments)]

    return (await eventually(attempt))[0]


class Rig(contextlib.AsyncExitStack):
    """Nodes are named by single letters, so a string is a set of nodes.

    On a loaded machine a leader may resign at any time, or give up a member that a test has paused for too long.
    A steady rig's is patched not to.
    That is only for tests that demand that one leader or voter stays, or that no call fails.
    All others run the released code.
    """

    def __init__(self, folder: Path, names: str, is_steady: bool = False):
        super().__init__()
        self._program = STEADY + NODE if is_steady else NODE
        self.folder, self.names = folder, names
        self.file = folder / setup.CLUSTER_FILE
        self.processes = {}
        self.acknowledged = {}
        self._written = 0
        nodes = [
            {"name": name, "host": "127.0.0.1", "port": port, "data": name}
            for name, port in zip(names, setup.reserve(folder, len(names)), strict=True)
        ]
        self.cluster = setup.create(folder, {"cores": 1}, nodes)
        self.secrets = Secrets(self.cluster.secrets)

    async def __aenter__(self):
        self.supervisors = await self.enter_async_context(Supervisors(self.secrets.client_context()))
        self.peers = Peers(self.cluster, self.cluster.nodes[0])
        self.push_async_callback(self.peers.close)
        self.callback(lambda: self.kill(list(self.processes)))
        self.refs = self.connect(self.names[0])
        return self

    def connect(self, name):
        peers = Peers(self.cluster, self.cluster.node(name))
        self.push_async_callback(peers.close)
        return journal.JournalRefs(self.cluster, peers)

    def edit(self, old, new):
        self.file.write_text(self.file.read_text().replace(old, new))
        self.cluster = config.load(self.file)

    def start(self, names, prelude="", **options):
        """`prelude` is Python that each supervisor runs first."""
        for name in names:
            with (self.folder / f"{name}.log").open("ab") as log:
                command = [sys.executable, "-c", prelude + self._program, str(self.file), name]
                self.processes[name] = subprocess.Popen(command, stderr=log, process_group=0, **options)

    async def serve(self, names=None):
        """Start those of the nodes that are stopped, and wait until all of them vote."""
        names = names or self.names
        self.start(name for name in names if name not in self.processes)

        async def serving():
            statuses = [await self.status(name) for name in names]
            return all(status and status.is_voter for status in statuses)

        await eventually(serving)

    def signal(self, names, number):
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.processes[name].pid, number)

    def kill(self, names):
        groups = [self.processes[name].pid for name in names]
        self.signal(names, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()
        while any(map(group_members, groups)):
            time.sleep(0.01)

    def pid(self, name, role):
        """That of the node's process in this role, or None while there is none."""
        for pid in group_members(self.processes[name].pid):
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
                if words[-1:] == [role]:
                    return pid
        return None

    async def status(self, name):
        return await self.supervisors.status(self.cluster.node(name))

    async def waits(self, name, words):
        async def waiting():
            status = await self.status(name)
            return status and words in (status.waiting_for or "")

        await eventually(waiting)

    async def member(self, name):
        """The status of the node's member of the journal."""

        async def ask():
            with contextlib.suppress(Unavailable):
                return await journal.ask_status(self.peers, self.cluster.node(name))

        return await eventually(ask)

    async def leader(self):
        async def find():
            states = {name: (await self.member(name)).state for name in self.processes}
            return next((name for name, state in states.items() if state == "leading"), None)

        return await eventually(find)

    def messages(self, name):
        lines = (self.folder / f"{name}.log").read_text().splitlines()
        return [json.loads(line)["msg"] if line.startswith("{") else line for line in lines]

    async def logs(self, name, words):
        await eventually(lambda: asyncio.sleep(0, any(words in line for line in self.messages(name))))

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
        """A copy as a snapshot of a running machine makes it."""
        self.signal(name, signal.SIGSTOP)
        await asyncio.sleep(0.05)
        self.save_disk(name)
        self.signal(name, signal.SIGCONT)

    def wipe(self, names):
        for name in names:
            shutil.rmtree(self.folder / name, ignore_errors=True)

    def spoil(self, name, disk):
        """`log` and `pages` overwrite the start of the batches and of the checkpoint. `cut` halves the batches."""
        folder = self.folder / name / "journal"
        if disk == "empty":
            self.wipe(name)
        elif disk == "old":
            self.restore_disk(name)
        elif disk == "unreadable":
            shutil.rmtree(folder, ignore_errors=True)
        elif disk == "cut":
            for path in folder.glob("batches-*"):
                os.truncate(path, path.stat().st_size // 2)
        else:
            for path in folder.glob({"log": "batches-*", "pages": "checkpoint-*"}[disk]):
                with path.open("r+b") as file:
                    file.write(b"\xff" * 65536)

    async def write(self, count=1, refs=None):
        goal = len(self.acknowledged) + count

        async def attempt():
            while len(self.acknowledged) < goal:
                self._written += 1
                key, value = f"k/new-{self._written:08}", b"value-%08d" % self._written
                try:
                    assert await (refs or self.refs).commit({key: 0}, {key: value})
                except Unavailable:
                    return False
                self.acknowledged[key] = value
            return True

        await eventually(attempt)

    def on_disk(self, name):
        """The values and revisions in a member's own files, or None if they cannot be read just now."""
        with tempfile.TemporaryDirectory() as scratch:
            subprocess.run(["cp", "-a", self.folder / name / "journal", scratch], capture_output=True)
            files = Files(Path(scratch, "journal"))
            saved = files.load()
            files.close()
        table = KeyMap(saved.rows)
        for batch in saved.chain.between(saved.chain.base, saved.chain.tail):
            table.apply(batch)
        return None if files.damage else table.rows()

    async def check(self, names=None):
        """Every acknowledged write is served, and reaches the disk of each of the members."""
        expected = dict(self.acknowledged)
        found = {key: entry.value for key, entry in await answered(scan_prefix, self.refs, "k/")}
        assert {key: found.get(key) for key in expected} == expected
        for name in names or self.names:

            async def stored(name=name):
                rows = await asyncio.to_thread(self.on_disk, name) or {}
                return all(rows.get(key, [None])[0] == value for key, value in expected.items())

            await eventually(stored)


async def outrun_the_batches(rig):
    """Write more than a leader keeps in memory, and than goes between two checkpoints."""
    for _ in range(OUTRUN_MIB // 4):
        assert await answered(rig.refs.commit, {}, {"ballast": os.urandom(4 << 20)})
        await rig.write()


def with_rig(names, is_steady=False):
    """Run an async test with a `Rig` whose nodes are not started yet."""

    def decorate(test):
        def run(tmp_path, **parameters):
            async def main():
                async with Rig(tmp_path, names, is_steady) as rig:
                    await test(rig, **parameters)

            asyncio.run(main())
            shutil.rmtree(tmp_path)  # a failed test keeps them

        rig, *others = inspect.signature(test).parameters.values()
        run.__signature__ = inspect.Signature([rig.replace(name="tmp_path"), *others])
        return run

    return decorate


def group_members(group):
    """The live processes of a process group."""
    members = []
    for pid in psutil.pids():  # A glob would raise if a process ended meanwhile.
        with contextlib.suppress(OSError, IndexError):
            state, _, its_group = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:3]
            if int(its_group) == group and state != "Z":
                members.append(pid)
    return members
