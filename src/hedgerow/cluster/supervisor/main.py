"""`hedgerow node`: starts a node's processes, and answers on its supervisor port."""

import asyncio
import contextlib
import logging
import os
import signal
import sys
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path

import msgspec
from aiohttp import web

from hedgerow.cluster.config import Cluster, Node, load
from hedgerow.cluster.logs import log_as_json
from hedgerow.cluster.secrets import Secrets
from hedgerow.cluster.supervisor.children import keep_running
from hedgerow.cluster.supervisor.etcd import Connections, Etcd
from hedgerow.cluster.supervisor.folder import Folder
from hedgerow.cluster.supervisor.lookout import Lookout
from hedgerow.cluster.supervisor.member import Member
from hedgerow.cluster.supervisor.protocol import Order, Status, Supervisors, Waiting
from hedgerow.cluster.supervisor.usage import measure
from hedgerow.errors import Unavailable

log = logging.getLogger(__name__)


def worker_roles(me: Node) -> list[str]:
    blobs = max(1, me.cores // 4) if me.storage else 0
    return ["front"] * me.cores + ["blobs"] * blobs + ["index"] * me.index + ["home", "keeper"]


def run_node(cluster_file: Path, name: str, roles: Callable[[Node], Sequence[str]] = worker_roles) -> None:
    """Run until SIGTERM or SIGINT, as the leader of a process group that holds all the node's processes."""
    cluster = load(cluster_file)
    me = cluster.node(name)
    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    log_as_json(name, "supervisor")
    worker = [sys.executable, "-m", "hedgerow.cluster.worker", str(cluster_file.absolute()), name]
    asyncio.run(_Supervisor(cluster, me).run(worker, roles(me)))
    log.info("stopped")


class _Supervisor:
    def __init__(self, cluster: Cluster, me: Node) -> None:
        self._cluster = cluster
        self._me = me
        self._secrets = Secrets(cluster.secrets)
        self._secrets.certify([me.host])
        self._folder = Folder(cluster, me, self._secrets)
        self._restarts: Counter[str] = Counter()
        self._member: Member | None = None
        self._lookout: Lookout | None = None

    async def run(self, worker: list[str], roles: Sequence[str]) -> None:
        stopping = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stopping.set)
        context = self._secrets.client_context()
        async with contextlib.AsyncExitStack() as stack:
            supervisors = await stack.enter_async_context(Supervisors(context))
            etcds = await stack.enter_async_context(Connections(context))
            etcd = Etcd(self._me, self._secrets, self._folder) if self._me.refs else None
            # Taking the port comes first: it fails if this node is already running.
            stack.push_async_callback((await self._listen()).cleanup)
            jobs: list[Coroutine[None, None, None]] = [self._log_waits()]
            if etcd:
                self._member = Member(self._cluster, self._me, self._folder, etcd, etcds, supervisors)
                self._lookout = Lookout(self._cluster, self._me, self._member, supervisors, etcds)
                jobs.append(self._lookout.run())
            else:
                jobs.append(self._mark_joined(supervisors))
            jobs += [keep_running(role, [*worker, role], self._restarts) for role in roles]
            log.info("started in %s. %s", self._me.zone, self._cluster.survives())
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(job) for job in jobs]
                await stopping.wait()
                for task in tasks:
                    task.cancel()
                if self._member:
                    await self._member.close()

    async def _listen(self) -> web.ServerRunner:
        runner = web.ServerRunner(web.Server(self._answer, access_log=None), shutdown_timeout=0.1)
        await runner.setup()
        context = self._secrets.server_context(mutual=True)
        await web.TCPSite(
            runner, self._me.listen_host(), self._me.ports["supervisor"], ssl_context=context
        ).start()
        return runner

    async def _answer(self, request: web.BaseRequest) -> web.Response:
        reply: object = None
        try:
            match request.method, request.path:
                case "GET", "/status" if self._member or not self._me.refs:
                    reply = self._status()
                case "GET", "/usage":
                    reply = await asyncio.to_thread(measure, Path(self._me.data))
                case "POST", "/hold" if self._member:
                    reply = await self._member.hold()
                case "POST", "/order" if self._member:
                    await self._member.obey(msgspec.json.decode(await request.read(), type=Order))
                case _:
                    return web.Response(status=404, text=f"{self._me.name} does not serve {request.path}")
        except (Unavailable, Waiting, OSError, msgspec.DecodeError) as error:
            return web.Response(status=409, text=str(error))
        return web.Response(body=msgspec.json.encode(reply), content_type="application/json")

    def _status(self) -> Status:
        status = Status(self._me.name, os.getpid(), self._folder.has_joined(), dict(self._restarts))
        if self._member and self._lookout:
            status.refs = self._member.state
            status.unchecked_copy = self._folder.is_copy()
            status.has_leader, status.checks = self._member.has_leader, self._member.checks
            status.waiting_for = self._waiting_for()
        return status

    def _waiting_for(self) -> str | None:
        return (
            self._lookout.waiting_for or self._member.waiting_for if self._member and self._lookout else None
        )

    async def _log_waits(self) -> None:
        """Say what the node waits for once that has lasted a second, and again every minute."""
        previous, seconds = None, 0
        while True:
            await asyncio.sleep(1)
            waiting_for = self._waiting_for()
            seconds = seconds + 1 if waiting_for == previous else 0
            if waiting_for and seconds % 60 == 1:
                log.warning("waiting for %s", waiting_for)
            previous = waiting_for

    async def _mark_joined(self, supervisors: Supervisors) -> None:
        """A node with no member remembers that the cluster exists too, and so forbids founding it again."""
        members = self._cluster.members()
        while not self._folder.has_joined():
            if not members or any(status and status.joined for status in await supervisors.statuses(members)):
                with contextlib.suppress(OSError):
                    self._folder.mark_joined()
            await asyncio.sleep(1)
