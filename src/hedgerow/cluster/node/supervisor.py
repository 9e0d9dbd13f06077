"""`hedgerow node`: starts a node's processes, and answers on its supervisor port."""

import asyncio
import contextlib
import logging
import os
import signal
import sys
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
from aiohttp import web

from hedgerow.api.hosts import PROTOCOL
from hedgerow.cluster import journal
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.journal.witness_file import witness_environment
from hedgerow.cluster.node import migration
from hedgerow.cluster.node.arrival import Arrival
from hedgerow.cluster.node.changes import Changes
from hedgerow.cluster.node.children import keep_running
from hedgerow.cluster.node.disk_watch import DiskWatch
from hedgerow.cluster.node.folder import Folder
from hedgerow.cluster.node.founding import Founding
from hedgerow.cluster.node.json_logs import log_as_json
from hedgerow.cluster.node.loads import front_environments
from hedgerow.cluster.node.looks import look_environment
from hedgerow.cluster.node.protocol import Status, Supervisors, Waiver
from hedgerow.cluster.node.usage import measure
from hedgerow.cluster.settings.config import Cluster, Node, load
from hedgerow.cluster.settings.passing import cluster_environment
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import Unavailable

_JOURNAL_S = 0.5

logger = logging.getLogger(__name__)


def worker_roles(me: Node) -> list[str]:
    """All but the journal, which starts once its founding is done."""
    blobs = max(1, me.cores // 4) if me.storage else 0
    return ["front"] * me.cores + ["blobs"] * blobs + ["index"] * me.index + ["home", "keeper"]


def run_node(cluster_file: Path, name: str, roles: Callable[[Node], Sequence[str]] = worker_roles) -> None:
    """Run until SIGTERM or SIGINT, as the leader of a process group that holds all the node's processes."""
    cluster = load(cluster_file)
    me = cluster.node(name)
    migration.require_etcd(cluster, me)
    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    log_as_json(name, "supervisor")
    worker = [sys.executable, "-m", "hedgerow.cluster.worker", str(cluster_file.absolute()), name]

    async def run() -> None:
        secrets = Secrets(cluster.secrets)
        secrets.certify([me.host])
        async with Supervisors(secrets.client_context()) as supervisors:
            await _Supervisor(cluster, me, supervisors, worker).run(roles(me))

    asyncio.run(run())
    logger.info("stopped")


class _Supervisor:
    def __init__(self, cluster: Cluster, me: Node, supervisors: Supervisors, worker: list[str]) -> None:
        self._cluster = cluster
        self._me = me
        self._supervisors = supervisors
        self._worker = worker
        self._peers = Peers(cluster, me)
        self._folder = Folder(cluster, me)
        self._disk = DiskWatch(cluster, me, Secrets(cluster.secrets).client_context())
        self._shared = look_environment() | cluster_environment(cluster)
        self._roles: Sequence[str] = ()
        self._file, self._has_compared = cluster.digest(), False
        self._whole_file = cluster.whole_digest()
        self._restarts: Counter[str] = Counter()
        self._founding = Founding(cluster, me, self._folder, supervisors) if me.refs else None

    async def run(self, roles: Sequence[str]) -> None:
        self._roles, stopping = roles, asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stopping.set)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self._peers.close)
            # Taking the port comes first: it fails if this node is already running, in whatever release.
            stack.push_async_callback((await self._listen()).cleanup)
            self._folder.take()
            stack.enter_context(self._disk)
            changes = Changes(self._cluster, self._me, self._peers)
            arrival = Arrival(self._cluster, self._me, self._supervisors)
            await arrival.begin(changes.was_holder())
            self._has_compared = await changes.admit(self._supervisors)
            logger.info("started in %s. %s", self._me.zone, self._cluster.survives())
            jobs = [self._log_waits(), self._run_member(), self._join(), arrival.complete()]
            jobs += (self._keep_running("front", each) for each in front_environments(roles.count("front")))
            jobs += (self._keep_running(role) for role in roles if role != "front")
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(job) for job in jobs]
                await stopping.wait()
                for task in tasks:
                    task.cancel()

    async def _keep_running(self, role: str, variables: Mapping[str, str] = {}) -> None:
        await keep_running(role, [*self._worker, role], self._restarts, {**self._shared, **variables})

    async def _run_member(self) -> None:
        if self._founding:
            await self._founding.run()
            await self._keep_running("journal", witness_environment())

    async def _member(self) -> journal.Status | None:
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_JOURNAL_S):
                return await journal.ask_status(self._peers, self._me)
        return None

    async def _join(self) -> None:
        """A member's journal marks its folder. Other nodes do so too, and then forbid founding the cluster again."""
        while not self._folder.has_joined():
            await asyncio.sleep(0.5)
            statuses = [] if self._me.refs else await self._supervisors.statuses(self._cluster.members())
            if any(status and status.joined and not status.wrong_release() for status in statuses):
                with contextlib.suppress(OSError):
                    self._folder.mark_joined()
        await asyncio.to_thread(migration.discard_old_etcd, self._me)

    async def _listen(self) -> web.ServerRunner:
        runner = web.ServerRunner(web.Server(self._answer, access_log=None), shutdown_timeout=0.1)
        await runner.setup()
        context = Secrets(self._cluster.secrets).server_context(mutual=True)
        await web.TCPSite(
            runner, self._me.listen_host(), self._me.ports["supervisor"], ssl_context=context
        ).start()
        return runner

    async def _answer(self, request: web.BaseRequest) -> web.Response:
        reply: object = None
        try:
            match request.method, request.path:
                case "GET", "/status":
                    reply = await self._status()
                case "GET", "/usage":
                    reply = await asyncio.to_thread(measure, Path(self._me.data), self._roles)
                case "POST", "/waiver" if self._founding:
                    self._founding.waive(msgspec.json.decode(await request.read(), type=Waiver))
                case _:
                    advice = "do all nodes have the same cluster file, and the same release of hedgerow?"
                    return web.Response(status=404, text=f"{self._me.name} has no {request.path}: {advice}")
        except (OSError, msgspec.DecodeError) as error:
            return web.Response(status=409, text=str(error))
        return web.Response(body=msgspec.json.encode(reply), content_type="application/json")

    async def _status(self) -> Status:
        status = Status(self._me.name, os.getpid(), self._folder.has_joined(), dict(self._restarts), PROTOCOL)
        status.waiting_for, status.file, status.has_compared = (
            self._waiting_for(),
            self._file,
            self._has_compared,
        )
        status.whole_file, status.bucket = self._whole_file, self._cluster.bucket()
        status.storage = [node.name for node in self._cluster.nodes if node.storage]
        status.disk_seconds = self._disk.longest_seconds
        if self._founding:
            status.founding, status.is_voter = self._founding.state(), False
            if status.founding.is_done and (said := await self._member()):
                status.is_voter = said.is_voter and said.leader is not None
                status.waiting_for = status.waiting_for or said.waiting_for
        return status

    def _waiting_for(self) -> str | None:
        parts = self._disk, self._founding
        return next((part.waiting_for for part in parts if part and part.waiting_for), None)

    async def _log_waits(self) -> None:
        """Say what the node waits for once that has lasted a second, and again every minute."""
        previous, seconds = None, 0
        while True:
            await asyncio.sleep(1)
            waiting_for = self._waiting_for()
            seconds = seconds + 1 if waiting_for == previous else 0
            if waiting_for and seconds % 60 == 1:
                logger.warning("waiting for %s", waiting_for)
            previous = waiting_for
