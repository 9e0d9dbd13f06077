"""`hedgerow node`: starts a node's processes, and answers on its supervisor port."""

import asyncio
import contextlib
import logging
import os
import signal
import sys
from collections.abc import Callable, Coroutine, Mapping, Sequence
from functools import partial
from itertools import repeat
from pathlib import Path
from typing import NoReturn

import msgspec
from aiohttp import web

from hedgerow.api.hosts import NODE_PROTOCOL
from hedgerow.api.release import RELEASE
from hedgerow.cluster import journal
from hedgerow.cluster.journal.witness_file import witness_environment
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import Map, State
from hedgerow.cluster.node import admission, migration
from hedgerow.cluster.node.children import Workers
from hedgerow.cluster.node.disk_watch import Anchor, DiskWatch
from hedgerow.cluster.node.folder import Folder, FolderLock, marked_id
from hedgerow.cluster.node.founding import Founding
from hedgerow.cluster.node.json_logs import log_as_json
from hedgerow.cluster.node.map_copies import MapCopies, connect, hear_of, learn_from_others
from hedgerow.cluster.node.migration import last_file
from hedgerow.cluster.node.protocol import Status, Supervisors, Waiver
from hedgerow.cluster.node.shared_memory import front_environments, look_environment
from hedgerow.cluster.node.usage import measure
from hedgerow.cluster.settings.config import Cluster, Node, cluster_environment, load, within_memory
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.coding import isal
from hedgerow.util.tasks import abandon, retry

_JOURNAL_S = 0.5
_POLL_S = 0.5
_WORKERS = "front", "blobs", "index", "home", "keeper"

logger = logging.getLogger(__name__)


def worker_roles(me: Node) -> list[str]:
    """A role for each of a node's workers. The journal is not among them, since it starts only once its founding is
    done."""
    blobs = max(1, me.cores // 4) if me.storage else 0
    return ["front"] * me.cores + ["blobs"] * blobs + ["index"] * me.index + ["home", "keeper"]


def run_node(
    cluster_file: Path,
    name: str,
    roles: Callable[[Node], Sequence[str]] = worker_roles,
    unlist: Callable[[set[str]], None] = lambda _: None,
) -> None:
    """Run until SIGTERM or SIGINT, as the leader of a process group that holds all the node's processes.

    `unlist` is given the ids of the retired machines, whenever they change.
    """
    cluster = load(cluster_file)
    me = admission.own_entry(cluster, name)
    cluster = within_memory(cluster, me)
    migration.require_etcd(cluster, me)
    if os.getpgrp() != os.getpid():
        os.setpgid(0, 0)
    log_as_json(name, "supervisor")
    worker = [sys.executable, "-m", "hedgerow.cluster.worker", str(cluster_file.absolute()), name]

    async def run(me: Node) -> None:
        secrets, running = Secrets(cluster.secrets), asyncio.current_task()
        secrets.certify([me.host])
        assert running
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, running.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            async with Supervisors(secrets.client_context()) as supervisors:
                while True:
                    me = await _Supervisor(cluster, me, supervisors, worker).run(roles, unlist)

    asyncio.run(run(me))
    logger.info("stopped")


class _Supervisor:
    def __init__(self, cluster: Cluster, me: Node, supervisors: Supervisors, worker: list[str]) -> None:
        self._cluster = cluster
        self._me = me
        self._supervisors = supervisors
        self._workers = Workers(worker)
        self._peers, _ = connect(cluster, me)
        self._live = self._peers.live
        self._copies = MapCopies(cluster, self._live, supervisors)
        self._folder = Folder(cluster, me)
        self._marked = marked_id(me)
        self._anchor: Anchor | None = None
        self._disk = DiskWatch(self._live, Secrets(cluster.secrets).client_context())
        self._shared = look_environment() | cluster_environment(cluster, me) | self._copies.environment
        self._roles_of: Callable[[Node], Sequence[str]] = worker_roles
        self._file = cluster.digest()
        self._ended = asyncio.Event()
        self._was_member = journal.folder_of(me).exists()
        is_founder = me.refs and not me.serial
        self._founding = Founding(cluster, me, self._folder, supervisors, self._live) if is_founder else None

    async def run(self, roles: Callable[[Node], Sequence[str]], unlist: Callable[[set[str]], None]) -> Node:
        """Run the node. This returns only if it proves to be another machine of the map, and then with that machine."""
        self._roles_of, cluster, me = roles, self._cluster, self._me
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self._peers.close)
            # Taking the port comes first: it fails if this node is already running, in whatever release.
            stack.push_async_callback((await self._listen()).cleanup)
            stack.callback(self._ended.set)
            if not self._live.map.version:
                await learn_from_others(cluster, self._live, self._supervisors)
            while not self._live.map.version and admission.needs_map(me):
                await asyncio.sleep(_POLL_S)
                await learn_from_others(cluster, self._live, self._supervisors)
            if self._folder.predates_maps() and not self._live.map.version:
                last_file.require_unchanged(cluster, me)
            if changes.needs_codec(self._live.map) and not self._can_code():
                raise InvalidInput(f"{me.name} cannot serve this cluster, since {isal.ADVICE}")
            if (found := self._placed()) != me:
                return found
            if (found := await admission.exchanged(cluster, me, self._live.map, self._supervisors)) != me:
                return found
            self._folder.take()
            lock = stack.enter_context(FolderLock(self._folder.root))
            if (found := admission.identify(me, self._live.map)) != me:
                return found
            others = [node for node in self._live.nodes.values() if node != me]
            await admission.compare_buckets(cluster, others, self._supervisors)
            self._anchor = Anchor(lock.path, Path(cluster.secrets))
            self._shared |= self._anchor.environment
            stack.enter_context(self._disk)
            stack.push_async_callback(self._workers.close)
            logger.info("started")
            unlisting = self._live.run_with(self._retired, lambda ids: asyncio.to_thread(unlist, ids))
            anchoring = self._anchor.keep(self._live, self._supervisors)
            jobs = self._await_other_identity(), unlisting, lock.keep(), anchoring, *self._jobs()
            tasks = [asyncio.create_task(job) for job in jobs]
            try:
                done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                return done.pop().result()
            finally:
                abandon(tasks)
                await asyncio.wait(tasks)

    def _jobs(self) -> list[Coroutine[None, None, NoReturn]]:
        workers = (self._live.run_with(partial(self._count, it), partial(self._run, it)) for it in _WORKERS)
        member = self._live.run_with(lambda: self._is_member() or None, lambda _: self._run_member())
        address = self._live.run_with(lambda: self._live.map.origin or None, self._give_address)
        maps = self._copies.follow(), self._copies.tell_of_voters()
        return [address, self._log_waits(), *maps, self._keep_folder(), member, *workers]

    async def _await_other_identity(self) -> Node:
        while (found := self._placed()) == self._me and self._state() != "retired":
            if (found := self._identified()) != self._me:
                return found
            await asyncio.sleep(_POLL_S)
        await self._copies.save()  # The folder is then refused, even if no other node answers.
        return admission.identify(found, self._live.map)

    def _identified(self) -> Node:
        """With an empty folder, it may have started under an id that the map lacks, or that of a replaced machine."""
        machine = self._live.map.machine(self._me.id)
        is_doubtful = not machine or machine.name.endswith(changes.REPLACED)
        return admission.identify(self._me, self._live.map) if is_doubtful else self._me

    def _placed(self) -> Node:
        """The machine that this node is. With an empty folder, it may have started under the id of the founder that
        once had its address."""
        if self._folder.has_joined():
            return self._me
        return admission.placed(self._cluster, self._me, self._live.map)

    def _state(self) -> State | None:
        return machine.state if (machine := self._live.map.machine(self._me.id)) else None

    def _retired(self) -> set[str] | None:
        return {it.id for it in self._live.map.machines if it.state == "retired"} or None

    def _roles(self) -> list[str]:
        return [] if self._state() in (None, "retired") else list(self._roles_of(self._live.me))

    def _count(self, role: str) -> int:
        return self._roles().count(role)

    def _is_member(self) -> bool:
        """Whether to run a member of the journal. The map's list of voters lags behind the journal's own, so a member
        stops only when it is retired."""
        self._was_member = self._was_member or self._live.map.runs_journal(self._me.id)
        return self._was_member and self._state() not in (None, "retired")

    async def _run(self, role: str, count: int) -> None:
        variables = front_environments(count) if role == "front" and count else [{}] * count
        async with asyncio.TaskGroup() as group:
            for each in variables:
                group.create_task(self._keep_running(role, each))

    async def _keep_running(self, role: str, variables: Mapping[str, str]) -> None:
        await self._workers.keep_running(role, {**self._shared, **variables})

    async def _run_member(self) -> None:
        if self._founding:
            await self._founding.run()
        await self._keep_running("journal", witness_environment())

    async def _member(self) -> journal.Status | None:
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_JOURNAL_S):
                return await journal.ask_status(self._peers, self._me)
        return None

    async def _keep_folder(self) -> NoReturn:
        """Mark the folder as having joined, which forbids founding the cluster again, and then keep the map saved
        there. A founder's folder is marked by its journal."""
        while not self._folder.has_joined():
            is_listed = self._live.map.version and self._state() not in (None, "retired")
            is_itself = is_listed and self._placed() == self._me == self._identified()
            if is_itself and not (self._founding and self._is_member()):
                with contextlib.suppress(OSError):
                    self._folder.mark_joined()
                    break
            await asyncio.sleep(_POLL_S)
        await asyncio.to_thread(migration.discard_old_files, self._me)
        await self._copies.keep_saved()

    async def _give_address(self, _: object) -> None:
        """Write this node's address to the map, for clients and for nodes whose cluster files lack it."""
        if (me := self._me) != self._placed():
            return
        move = partial(changes.moved, id=me.id, host=me.host, port=me.ports["front"])
        with contextlib.suppress(InvalidInput):  # It has just been retired.
            await retry(partial(self._live.change, move), repeat(_POLL_S), Unavailable)

    async def _listen(self) -> web.ServerRunner:
        runner = web.ServerRunner(web.Server(self._answer, access_log=None), shutdown_timeout=0.1)
        await runner.setup()
        context = Secrets(self._cluster.secrets).server_context(mutual=True)
        await web.TCPSite(
            runner, self._me.listen_host(), self._me.ports["supervisor"], ssl_context=context
        ).start()
        return runner

    async def _answer(self, request: web.BaseRequest) -> web.Response:
        if self._ended.is_set():  # A connection that was in its handshake outlives the listener.
            (farewell := web.Response(status=503, text="it is starting again")).force_close()
            return farewell
        reply: object = None
        try:
            match request.method, request.path:
                case "GET", "/status":
                    reply = await self._status()
                case "GET", "/usage":
                    reply = await asyncio.to_thread(measure, Path(self._me.data), self._roles())
                case "GET", "/map":
                    reply = self._live.map
                case "POST", "/map":
                    hear_of(self._live, msgspec.json.decode(await request.content.read(), type=Map))
                case "POST", "/waiver":
                    if self._founding:
                        self._founding.waive(msgspec.json.decode(await request.read(), type=Waiver))
                case _:
                    advice = "do all nodes have the same cluster file, and the same release of hedgerow?"
                    return web.Response(status=404, text=f"{self._me.name} has no {request.path}: {advice}")
        except (OSError, msgspec.DecodeError) as error:
            return web.Response(status=409, text=str(error))
        return web.Response(body=msgspec.json.encode(reply), content_type="application/json")

    async def _status(self) -> Status:
        status = Status(
            self._me.name, os.getpid(), self._folder.has_joined(), dict(self._workers.restarts), NODE_PROTOCOL
        )
        status.waiting_for, status.disk_seconds = self._waiting_for(), self._disk.longest_seconds
        status.file, status.serial = self._file, self._me.serial
        status.bucket, status.endpoint = self._cluster.bucket(), self._cluster.endpoint()
        status.map_origin, status.map_version = self._live.map.origin, self._live.map.version
        status.voters_term = self._live.map.voters_term
        status.release, status.cluster_version = RELEASE, self._live.map.cluster_version
        status.can_code, status.marked = self._can_code(), self._marked
        status.was_deleted = bool(self._anchor and self._anchor.was_deleted)
        status.founding = self._founding.state() if self._founding else None
        if self._live.map.runs_journal(self._me.id):
            status.is_voter = False
            if (not status.founding or status.founding.is_done) and (said := await self._member()):
                status.is_voter = said.is_voter and said.leader is not None
                status.waiting_for = status.waiting_for or said.waiting_for
        return status

    def _can_code(self) -> bool:
        """Whether this node has the erasure code's library, or keeps its objects in a bucket and needs none."""
        return bool(self._cluster.s3 or isal.path())

    def _waiting_for(self) -> str | None:
        if self._anchor and (restart := self._anchor.waiting_for):
            return restart
        if not self._state():
            if self._live.map.version:
                return f"`hedgerow cluster add`, since the cluster has no machine {self._me.id}"
            return "one of the other nodes in its cluster file, to learn the cluster's map"
        parts = self._disk, self._workers, self._founding
        return next((part.waiting_for for part in parts if part and part.waiting_for), None)

    async def _log_waits(self) -> NoReturn:
        """Say what the node waits for once that has lasted a second, and again every minute."""
        previous, seconds = None, 0
        while True:
            await asyncio.sleep(1)
            waiting_for = self._waiting_for()
            seconds = seconds + 1 if waiting_for == previous else 0
            if waiting_for and seconds % 60 == 1:
                logger.warning("waiting for %s", waiting_for)
            previous = waiting_for
