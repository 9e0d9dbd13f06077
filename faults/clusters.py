"""Clusters on this machine, and handles on their nodes. Nodes count from 1."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from abc import ABC, abstractmethod
from pathlib import Path
from typing import Any

import psutil

from faults.client import Target
from faults.clocks import Clock
from faults.network import Network, address

HEDGEROW = [sys.executable, "-m", "hedgerow"]
FIRST_PORT = 7400
LAST_PORT = 7405
ELECTION_S = 1.5
ELECTIONS = 4
DISK_BYTES = 8 << 30
RECOVERY_LIMIT_S = 120


class Stalled(Exception):
    """The cluster did not recover by itself."""


class Cluster(ABC):
    target: Target

    def __init__(self, folder: Path, size: int, zones: int | None = None) -> None:
        self.folder = folder
        self.nodes = list(range(1, size + 1))
        self.zones = zones or (5 if size == 5 else 3)
        self.minority = self.zones // 2

    @abstractmethod
    def start(self, node: int) -> None: ...

    @abstractmethod
    def group(self, node: int) -> int: ...

    @abstractmethod
    def data(self, node: int) -> Path: ...

    def secrets(self, node: int) -> Path:
        return self.folder / "secrets"

    def start_all(self) -> None:
        for node in self.nodes:
            self.start(node)

    def send(self, node: int, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.group(node), number)

    def processes(self, node: int) -> list[psutil.Process]:
        found, group = [], self.group(node)
        for pid in psutil.pids():
            with contextlib.suppress(psutil.Error, ProcessLookupError):
                if os.getpgid(pid) == group and psutil.Process(pid).status() != psutil.STATUS_ZOMBIE:
                    found.append(psutil.Process(pid))
        return found

    def stop(self, node: int, number: int = signal.SIGKILL) -> None:
        self.send(node, number)
        deadline = time.monotonic() + RECOVERY_LIMIT_S
        while self.processes(node):
            if time.monotonic() > deadline:
                raise Stalled(f"node {node} did not stop")
            time.sleep(0.05)

    def close(self) -> None:
        for node in self.nodes:
            self.stop(node)

    def wait_until_whole(self) -> None:
        deadline = time.monotonic() + RECOVERY_LIMIT_S
        while (status := self.target.status())["spare_failures"] != self.minority:
            if time.monotonic() > deadline:
                raise Stalled(f"not whole after {RECOVERY_LIMIT_S} s: {status}")
            time.sleep(0.2)

    def leader(self) -> int | None:
        """The node that leads the journal, and so queues every merge."""
        reports = zip(self.nodes, self.target.status()["nodes"], strict=False)
        return next((node for node, report in reports if report["refs_leading"]), None)

    def elect(self, node: int) -> bool:
        """Pauses the journal's leaders in turn, until the lot falls on this node. Returns whether it has."""
        for _ in range(ELECTIONS):
            if (leader := self.leader()) is None or leader == node:
                break
            self.send(leader, signal.SIGSTOP)
            time.sleep(ELECTION_S)
            self.send(leader, signal.SIGCONT)
            self.wait_until_whole()
        return self.leader() == node


def _hedgerow(*words: object) -> None:
    done = subprocess.run([*HEDGEROW, *map(str, words)], capture_output=True, text=True)
    if done.returncode:
        raise Stalled(f"hedgerow {words} failed: {done.stderr}")


class LoopbackCluster(Cluster):
    """What `hedgerow cluster up` makes. It needs no namespaces, and cannot be partitioned or filled."""

    def __init__(self, folder: Path, size: int) -> None:
        super().__init__(folder, size)
        self.start_all()
        self.target = Target(self._described()["url"], self._described()["token"])

    def _described(self) -> Any:
        return json.loads((self.folder / "cluster.json").read_text())

    def start_all(self) -> None:
        _hedgerow("cluster", "up", self.folder, "--nodes", len(self.nodes), "--cores", 1)

    def start(self, node: int) -> None:
        _hedgerow("cluster", "start", self.folder, self._described()["nodes"][node - 1]["name"])

    def group(self, node: int) -> int:
        return int(self._described()["nodes"][node - 1]["pid"])

    def data(self, node: int) -> Path:
        return Path(self._described()["nodes"][node - 1]["data"])


class IsolatedCluster(Cluster):
    """Nodes set up as on separate machines: each has its own address, secrets and disk, which is in memory."""

    def __init__(self, folder: Path, size: int, zones: int | None = None) -> None:
        super().__init__(folder, size, zones)
        self.network = Network(size)
        hosts = [address(node) for node in self.nodes]
        options = ("--zones", self.zones, "--data", "disk/data", "--cores", 1, "--port", FIRST_PORT)
        _hedgerow("cluster", "init", folder, *hosts, *options)
        url = "hedgerow://" + ",".join(f"{host}:{FIRST_PORT}" for host in hosts)
        secrets = folder / "secrets"
        self.target = Target(url, (secrets / "admin.token").read_text().strip(), str(secrets / "ca.pem"))
        self._groups: dict[int, int] = {}
        self._clocks: dict[int, Clock] = {}
        for node in self.nodes:
            disk = self.data(node).parent
            shutil.copytree(secrets, disk.parent / "secrets")
            shutil.copy(folder / "cluster.toml", disk.parent)
            disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", disk], check=True)
        self.start_all()

    def start(self, node: int) -> None:
        command = [*HEDGEROW, "node", str(self.folder / f"node{node}" / "cluster.toml"), address(node)]
        env = os.environ | (self._clocks[node].environment if node in self._clocks else {})
        with open(self.folder / f"node{node}.log", "ab") as log:
            process = subprocess.Popen(
                [*self.network.prefix(node), *command],
                stdout=log,
                stderr=log,
                env=env,
                start_new_session=True,
            )
        self._groups[node] = process.pid
        threading.Thread(target=process.wait, daemon=True).start()

    def group(self, node: int) -> int:
        return self._groups[node]

    def data(self, node: int) -> Path:
        return self.folder / f"node{node}" / "disk" / "data"

    def secrets(self, node: int) -> Path:
        return self.folder / f"node{node}" / "secrets"

    def set_clock(self, node: int, offset_s: int) -> None:
        """The first time, this restarts the node."""
        if node not in self._clocks:
            self._clocks[node] = Clock(self.folder / f"node{node}")
            self.stop(node)
            self.start(node)
        self._clocks[node].set(offset_s)

    def resize_disk(self, node: int, size: int) -> bool:
        """Fails if more than that is in use."""
        command = [
            "mount",
            "--options-mode=ignore",
            "-o",
            f"remount,size={size}",
            str(self.data(node).parent),
        ]
        return subprocess.run(command, capture_output=True).returncode == 0
