"""A whole cluster on this machine, with its files, data and logs in one folder."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar, cast

import aiohttp

from hedgerow.cluster.map.cluster_file import entry_ids
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.node.folder import marked_id, set_aside
from hedgerow.cluster.node.map_copies import saved_map
from hedgerow.cluster.node.operator import connected
from hedgerow.cluster.node.protocol import RESTART, Status, Supervisors
from hedgerow.cluster.settings import config, setup
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import Secrets, write_private
from hedgerow.errors import InvalidInput, NotFound, Unavailable, WrongStore
from hedgerow.util.threads import Pool

T = TypeVar("T")

_START_S = 120.0
_STOP_S = 10.0
_WHOLE_S = 10.0
"""Fetching what a lost disk held can take hours, and the cluster serves meanwhile."""
_POLL_S = 0.05
_READY_POLL_S = 0.2
_PROBE_S = {"health": 5, "ready": 20}


def up(
    folder: Path | str,
    nodes: int | None = None,
    cores: int | None = None,
    zones: int | None = None,
    host: str | None = None,
) -> dict[str, Any]:
    """Start or restart every node, wait until all serve, and return the contents of `cluster.json`.

    A new cluster has `nodes` nodes (3 by default) of `cores` cores each (by default, an equal share),
    in the most zones that fit. Once it was given a `host`, it serves other machines at that address, with TLS.
    """
    folder = Path(folder).resolve()
    if host is not None:
        setup.require_own_host(host)
    folder.mkdir(parents=True, exist_ok=True)
    with setup.locked(folder):
        if not (folder / setup.CLUSTER_FILE).exists():
            _create(folder, 3 if nodes is None else nodes, cores, zones, host)
    local = Local(folder)
    local.stop_if_moved()
    if map := local.newest_map():
        local.follow(map)
    members = local.own_nodes()
    if nodes not in (None, len(members)) or cores not in (None, members[0].cores):
        raise InvalidInput(
            f"{folder} holds a cluster of {len(members)} nodes with {members[0].cores} cores each; "
            f"use `hedgerow cluster add` or `retire`, or change the cores in its {setup.CLUSTER_FILE}"
        )
    count = len(set(map.zones().values()) if map else local.cluster.zones())
    dealt = count if local.cluster.founded else len(local.cluster.zones())  # An upgrade may have parted them.
    if zones not in (None, count, dealt):
        raise InvalidInput(f"{folder} holds a cluster of {count} zones, which `up` cannot change")
    if host:
        local.move_to(host)
    if waiting_for := local.start_all():
        raise Unavailable(f"the nodes are running, but waiting for {waiting_for}")
    map = current_map(folder)  # A retired node may serve for a moment, until it hears.
    if {it.id for it in map.machines if it.state == "retired"} & {node.id for node in local.cluster.nodes}:
        local.follow(map)
    return local.describe(local.pids())


def await_whole(folder: Path | str) -> list[str]:
    """Give the nodes a moment to become whole. Returns the names of those that are not yet."""
    return _run(_await_whole(Local(Path(folder).resolve()).cluster))


def current_map(folder: Path | str) -> Map:
    async def ask() -> Map:
        async with connected(Local(Path(folder).resolve()).cluster) as (peers, _, _):
            with contextlib.suppress(Unavailable):
                await peers.live.fresh()
            return peers.live.map

    return _run(ask())


def start(folder: Path | str, name: str) -> str | None:
    """Start one node and wait until it serves. If it cannot yet, return what it is waiting for."""
    local = Local(Path(folder).resolve())
    return local.start([local.cluster.node(name)], timeout_s=1.5)


def down(folder: Path | str) -> None:
    local = Local(Path(folder).resolve())
    with setup.locked(local.folder):
        local.stop(local.pids())


def unlist(folder: Path, retired: set[str]) -> None:
    """For a cluster on this machine, when a move ends that no command waits for. `up` makes good a failure."""
    with contextlib.suppress(OSError, InvalidInput, NotFound):
        local = Local(folder.resolve())
        if local.runs_here() and any(node.id in retired for node in local.cluster.nodes):
            local.unlist(retired)


def _create(folder: Path, count: int, cores: int | None, zones: int | None, host: str | None) -> None:
    if count < 1:
        raise InvalidInput("a cluster needs at least one node")
    nodes: list[setup.Settings] = [
        {"name": f"node{number}", "host": host or "127.0.0.1", "port": port, "data": f"node{number}"}
        for number, port in enumerate(setup.reserve(folder, count), start=1)
    ]
    share = max(1, config.available_cores() // count)
    setup.create(folder, {"cores": share if cores is None else cores}, nodes, zones)


def _run(work: Coroutine[None, None, T]) -> T:
    with Pool(1) as thread:  # the caller's thread may have an event loop of its own
        return thread.submit(asyncio.run, work).result()


async def _await_whole(cluster: Cluster) -> list[str]:
    # Imported late: `hedgerow node` loads this module, and a supervisor does without NumPy and Arrow.
    from hedgerow.cluster.replicas import whole_nodes

    deadline = time.monotonic() + _WHOLE_S
    async with connected(cluster) as (peers, _, _):
        while True:
            whole = await whole_nodes(peers)
            late = [node.name for node in peers.live.active() if node.storage and node.id not in whole]
            if not late or time.monotonic() > deadline:
                return late
            await asyncio.sleep(_POLL_S)


def _is_starting(status: Status | None) -> bool:
    """On a busy machine, one member's process may answer long after another's."""
    if status is None:
        return True
    has_trouble = status.waiting_for or status.wrong_release() or status.restarts.get("journal")
    return status.is_voter is False and not has_trouble


def _cluster_file(name: str, pid: int | None) -> str | None:
    """With which this process was started, if it is a node of that name."""
    with contextlib.suppress(OSError):
        match os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).split("\0"):
            case [*_, "node", file, own, ""] if own == name:
                return file
    return None


class Local:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.file = folder / setup.CLUSTER_FILE
        self._description = folder / "cluster.json"
        if not self.file.exists():
            raise NotFound(f"there is no cluster in {folder}")
        self.cluster: Cluster = config.load(self.file)
        self._secrets = Secrets(self.cluster.secrets)
        self._spawned: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, nodes: list[Node], timeout_s: float) -> str | None:
        self._spawn(nodes)
        return _run(self._await_serving(nodes, timeout_s))

    def start_all(self) -> str | None:
        """A node that was retiring may end its move meanwhile, and exit."""
        while True:
            nodes = self.own_nodes()
            try:
                return self.start(nodes, timeout_s=20)
            except Unavailable:
                if map := self.newest_map():
                    self.follow(map)
                if self.own_nodes() == nodes:
                    raise

    def runs_here(self) -> bool:
        """False for the folder of separate machines."""
        return self._description.exists()

    def host(self) -> str:
        return self.own_nodes()[0].host

    def own_nodes(self) -> list[Node]:
        """Not those that were added by their hosts."""
        nodes = self.cluster.nodes
        return [it for it in nodes if not it.serial or Path(it.data).is_relative_to(self.folder)] or nodes

    def newest_map(self) -> Map | None:
        maps = filter(None, map(saved_map, self.own_nodes()))
        return max(maps, key=lambda it: it.age, default=None)

    def follow(self, map: Map) -> None:
        """List the map's machines in the cluster file and in `cluster.json`, and stop those that have left."""
        with setup.locked(self.folder):
            self.cluster, own_host = config.load(self.file), self.runs_here() and self.host()
            ids = entry_ids(self.cluster.nodes, map)
            wanted: dict[str, setup.Settings] = {
                it.id: {} for it in self.cluster.nodes if it.id not in ids.values()
            }
            for it in map.machines:
                name, _, serial = it.id.partition("+")
                is_succeeded = any(
                    id.partition("+")[0] == name for id in wanted
                )  # The map may be an old copy.
                if it.state != "retired" and it.name == name and not is_succeeded:
                    entry = {"name": name, "host": it.host, "port": it.port, "serial": serial}
                    entry["data"] = name * (it.host == own_host)
                    if it.stays or any(node.id == ids[it.id] for node in self.cluster.nodes):
                        wanted[ids[it.id]] = {
                            key: cast(str | int, value) for key, value in entry.items() if value
                        }
            setup.rewrite(self.file, wanted)
            self.cluster = config.load(self.file)
            if self.runs_here():
                names, pids = {node.name for node in self.cluster.nodes}, self.pids()
                self.stop({name: pid for name, pid in pids.items() if name not in names})
                self._write_description(pids)

    def unlist(self, ids: set[str]) -> None:
        with setup.locked(self.folder):
            setup.rewrite(self.file, {it.id: {} for it in config.load(self.file).nodes if it.id not in ids})
            self._write_description(self.pids())

    def start_new(self, nodes: list[Node], say: Callable[[str], None]) -> None:
        for node in nodes:
            marked = marked_id(node)
            is_starting = not marked and self.is_running(node.name, self.pids().get(node.name))
            if Path(node.data).exists() and marked != node.id and not is_starting:
                self.stop({name: pid for name, pid in self.pids().items() if name == node.name})
                if note := set_aside(Path(node.data)):
                    say(note)
        self._spawn(nodes)

    def await_started(self) -> None:
        self.start([node for node in self.cluster.nodes if node.name in self._spawned], timeout_s=20)

    def await_ready(self, node: Node, timeout_s: float) -> None:
        """Until the next node may be stopped."""

        async def poll() -> None:
            deadline = time.monotonic() + timeout_s
            async with self._session() as session:
                while (answer := await self._probe(session, node, "ready"))[0] != HTTPStatus.OK:
                    self.require_running([node])
                    if time.monotonic() > deadline:
                        raise Unavailable(f"After {timeout_s:g} s, {answer[1]}")
                    await asyncio.sleep(_READY_POLL_S)

        _run(poll())

    def require_running(self, nodes: Sequence[Node] = ()) -> None:
        """Raise if a node that was started here has stopped."""
        for node in nodes or self.cluster.nodes:
            if node.name in self._spawned and self._spawned[node.name].returncode is not None:
                raise Unavailable(f"{node.name} has stopped. {self._last_words(node)}")

    def stop(self, pids: dict[str, int]) -> None:
        running = {name: pid for name, pid in pids.items() if self.is_running(name, pid)}
        for numbers in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
            for pid in running.values():
                for number in numbers:
                    with contextlib.suppress(ProcessLookupError):
                        os.killpg(pid, number)
            deadline = time.monotonic() + _STOP_S
            while any(self.is_running(*node) for node in running.items()) and time.monotonic() < deadline:
                time.sleep(_POLL_S)

    def move_to(self, host: str) -> None:
        with setup.locked(self.folder):
            if self.cluster.tls and {node.host for node in self.cluster.nodes} == {host}:
                return
            if any(self.is_running(*node) for node in self.pids().items()):
                raise InvalidInput(
                    f"stop the cluster before it changes its address: hedgerow cluster down {self.folder}"
                )
            self.cluster = setup.move(self.folder, host)

    def pids(self) -> dict[str, int]:
        if not self._description.exists():
            return self._found_running()
        described = json.loads(self._description.read_text())
        removed: dict[str, int] = described.get("removed", {})
        return removed | {node["name"]: node["pid"] for node in described["nodes"]}

    def _found_running(self) -> dict[str, int]:
        """Those that `up` started, and so write to their logs here."""
        found = {}
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                log = (process / "fd/1").readlink()
                if log.parent == self.folder and self.is_running(log.stem, int(process.name)):
                    found[log.stem] = int(process.name)
        return found

    def describe(self, pids: dict[str, int]) -> dict[str, Any]:
        """A node whose entry was removed stays in it while it runs, so that `down` stops it."""
        named = {node.name for node in self.cluster.nodes}
        removed = {
            name: pid for name, pid in pids.items() if name not in named and self.is_running(name, pid)
        }
        return {
            **({"removed": removed} if removed else {}),
            "url": setup.client_url(self.cluster.nodes),
            "token": self._secrets.admin_token,
            **({"ca_file": str(self._secrets.ca_path)} if self.cluster.tls else {}),
            "nodes": [
                {
                    "name": node.name,
                    "url": setup.client_url([node]),
                    "data": node.data,
                    "pid": pids.get(node.name),
                }
                for node in self.cluster.nodes
            ],
        }

    def is_running(self, name: str, pid: int | None) -> bool:
        """Whether `pid` is still this node's supervisor, and not a later process with the same number."""
        with contextlib.suppress(OSError):
            if (file := _cluster_file(name, pid)) is not None:
                has_left_its_disk = os.path.isabs(file) and not Path(file).exists()
                return (
                    file == str(self.file)
                    or has_left_its_disk
                    or os.path.samefile(f"/proc/{pid}/fd/1", self.folder / f"{name}.log")
                )
        return False

    def stop_if_moved(self) -> None:
        """Nodes that were started before the folder was renamed can store nothing."""
        with setup.locked(self.folder):
            self.stop(
                {
                    name: pid
                    for name, pid in self.pids().items()
                    if _cluster_file(name, pid) not in (None, str(self.file))
                }
            )

    def _write_description(self, pids: dict[str, int]) -> None:
        self.cluster = config.load(self.file)  # Another command may have changed the machines.
        write_private(self._description, json.dumps(self.describe(pids), indent=2).encode())

    def _log(self, node: Node) -> Path:
        return self.folder / f"{node.name}.log"

    def _spawn(self, nodes: list[Node]) -> None:
        """Start those of `nodes` that are not running, unless this call has already started them once."""
        with setup.locked(self.folder):
            pids = self.pids()
            stopped = [
                node
                for node in nodes
                if node.name not in self._spawned and not self.is_running(node.name, pids.get(node.name))
            ]
            for node in stopped:
                with self._log(node).open("ab") as log:
                    process = subprocess.Popen(
                        [sys.executable, "-m", "hedgerow", "node", str(self.file), node.name],
                        stdin=subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                        start_new_session=True,
                    )
                threading.Thread(target=process.wait, daemon=True).start()  # leaves no zombie
                self._spawned[node.name] = process
                pids[node.name] = process.pid
                self._write_description(pids)
            if nodes and not self.runs_here():
                self._write_description(pids)

    async def _await_serving(self, nodes: list[Node], timeout_s: float) -> str | None:
        context = self._secrets.client_context()
        began = progressing_at = time.monotonic()
        async with (
            Supervisors(context) as supervisors,
            self._session() as session,
        ):
            while True:
                # The nodes of a copy of this folder would answer at the same ports.
                answers = zip(nodes, await supervisors.statuses(nodes), strict=True)
                statuses = [it if it and self.is_running(node.name, it.pid) else None for node, it in answers]
                late = [
                    node
                    for node, status in zip(nodes, statuses, strict=True)
                    if not status
                    or status.wrong_release()
                    or status.is_voter is False
                    or status.waiting_for == RESTART
                ] or [node for node in nodes if not await self._is_healthy(session, node)]
                if not late:
                    return None
                waits = [wait for it in statuses if it and (wait := it.wrong_release() or it.waiting_for)]
                if not waits or any(map(_is_starting, statuses)):
                    progressing_at = time.monotonic()
                elif time.monotonic() - progressing_at > timeout_s:
                    return waits[0]
                self.require_running(nodes)
                if time.monotonic() - began > _START_S:
                    raise Unavailable(f"{late[0].name} is not serving yet. {self._last_words(late[0])}")
                self._spawn(late)  # a node that was just killed looks alive for a moment
                await asyncio.sleep(_POLL_S)

    def _session(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(ssl=self._secrets.client_context(), force_close=True)
        return aiohttp.ClientSession(connector=connector)

    async def _is_healthy(self, session: aiohttp.ClientSession, node: Node) -> bool:
        return (await self._probe(session, node, "health"))[0] == HTTPStatus.OK

    async def _probe(self, session: aiohttp.ClientSession, node: Node, path: str) -> tuple[int | None, str]:
        """The status of the front's answer, and what it says."""
        url = f"{'https' if self.cluster.tls else 'http'}://{node.address('front')}/{path}"
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(_PROBE_S[path]), session.get(url) as response:
                if response.status == HTTPStatus.CONFLICT:
                    raise WrongStore(await response.text())
                if response.content_type == "text/plain":
                    return response.status, await response.text()
        return None, f"{node.name} does not serve"

    def _last_words(self, node: Node) -> str:
        with self._log(node).open("rb") as log:
            log.seek(max(0, log.seek(0, os.SEEK_END) - 600))
            return f"The end of {log.name}: {log.read().decode(errors='replace').strip()}"
