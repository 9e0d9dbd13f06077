"""Clusters on this machine, and handles on their nodes. Nodes count from 1."""

import contextlib
import dataclasses
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable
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
        self.declared = {node: 1 + (node - 1) % self.zones for node in self.nodes if self.zones < size}
        """Each node's zone, if some share one."""
        self.environments: dict[int, dict[str, str]] = {}
        """For the nodes that are to run another release."""
        self.damaged: dict[str, set[int]] = {}
        """By object, the zones in which a fault has hit its bytes. `status` may not know before a `check`."""

    @property
    def minority(self) -> int:
        return (self.zones - 1) // 2

    @abstractmethod
    def name(self, node: int) -> str: ...

    @abstractmethod
    def start(self, node: int) -> None: ...

    @abstractmethod
    def group(self, node: int) -> int: ...

    @abstractmethod
    def data(self, node: int) -> Path: ...

    def secrets(self, node: int) -> Path:
        return self.folder / "secrets"

    def members(self) -> Target:
        return self.target

    def zone(self, node: int) -> int:
        return self.declared.get(node, node)

    def disks(self) -> list[tuple[int, Path]]:
        return [(self.zone(node), self.data(node)) for node in self.nodes]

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
        leading = [report["name"] for report in self.target.status()["nodes"] if report["refs_leading"]]
        return next((node for node in self.nodes if self.name(node) in leading), None)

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


def _hedgerow(*words: object, env: dict[str, str] | None = None) -> None:
    done = subprocess.run([*HEDGEROW, *map(str, words)], env=env or None, capture_output=True, text=True)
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

    def name(self, node: int) -> str:
        return str(self._described()["nodes"][node - 1]["name"])

    def start(self, node: int) -> None:
        _hedgerow("cluster", "start", self.folder, self.name(node), env=self.environments.get(node))

    def group(self, node: int) -> int:
        return int(self._described()["nodes"][node - 1]["pid"])

    def data(self, node: int) -> Path:
        return Path(self._described()["nodes"][node - 1]["data"])


def _url(places: Iterable[int]) -> str:
    return "hedgerow://" + ",".join(f"{address(place)}:{FIRST_PORT}" for place in places)


class IsolatedCluster(Cluster):
    """Nodes set up as on separate machines: each has its own address, secrets and disk, which is in memory."""

    def __init__(
        self, folder: Path, size: int, zones: int | None = None, spares: int = 0, settings: str = ""
    ) -> None:
        """Clients call the `spares` too, so that a machine is asked before it has joined and after it has left."""
        super().__init__(folder, size, zones)
        self.network = Network(size + spares)
        self._places = range(1, size + spares + 1)
        declared = ("--zones", self.zones) if self.zones < size else ()
        options = (*declared, "--data", "disk/data", "--cores", 1, "--port", FIRST_PORT)
        _hedgerow("cluster", "init", folder, *map(address, self.nodes), *options)
        (file := folder / "cluster.toml").write_text(settings + file.read_text())
        url, secrets = _url(self._places), folder / "secrets"
        self.target = Target(url, (secrets / "admin.token").read_text().strip(), str(secrets / "ca.pem"))
        self._groups: dict[int, int] = {}
        self._clocks: dict[int, Clock] = {}
        self._names: dict[int, str] = {}
        for place in self._places:
            (disk := self.data(place).parent).mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", disk], check=True)
        for node in self.nodes:
            self.install(node, address(node))

    def install(self, node: int, name: str) -> None:
        """Starts a machine with an empty disk, and a copy of the operator's folder."""
        for folder in self.data(node).parent.iterdir():
            shutil.rmtree(folder)
        shutil.copytree(self.folder / "secrets", self.secrets(node), dirs_exist_ok=True)
        shutil.copy(self.folder / "cluster.toml", self.secrets(node).parent)
        self.nodes, self._names[node] = sorted({*self.nodes, node}), name
        self.start(node)

    def vacant(self) -> list[int]:
        return [place for place in self._places if place not in self.nodes]

    def members(self) -> Target:
        return dataclasses.replace(self.target, url=_url(self.nodes))

    def name(self, node: int) -> str:
        return self._names[node]

    def start(self, node: int) -> None:
        command = [*HEDGEROW, "node", str(self.folder / f"node{node}" / "cluster.toml"), self.name(node)]
        env = os.environ | (self._clocks[node].environment if node in self._clocks else {})
        env |= self.environments.get(node, {})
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
