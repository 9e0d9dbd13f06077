"""The life of this node's etcd member.

    stopped --(the others have a quorum)--> joining --> serving --(exit, hang or damage)--> stopped
    serving --(it is sent the leader's database)--> joining --> serving
    any state --(hold)--> stopped --(try, found, salvage)--> trial --(open)--> serving

Only an order under the nonce of the latest hold starts etcd from a folder that has been out of sight.
"""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable, Coroutine
from secrets import token_hex
from time import monotonic

from hedgerow.cluster.config import Cluster, Node
from hedgerow.cluster.supervisor import wal
from hedgerow.cluster.supervisor.admission import Admission
from hedgerow.cluster.supervisor.children import GRACE_S
from hedgerow.cluster.supervisor.etcd import Connections, Etcd, peer_url
from hedgerow.cluster.supervisor.folder import Folder
from hedgerow.cluster.supervisor.protocol import Disputed, Order, Report, State, Waiting
from hedgerow.cluster.supervisor.rejoin import Rejoin
from hedgerow.cluster.supervisor.self_check import SelfCheck
from hedgerow.errors import Unavailable

_POLL_S = 0.1
_MAX_BACKOFF_S = 2.0
_DISPUTE_S = 15.0
"""Each look at a dispute reads the others' whole databases."""
_MISSES_OF_A_HUNG_MEMBER = 50
"""Counted, not timed, so that a pause of the whole node does not look like a hang."""

log = logging.getLogger(__name__)


class Member:
    def __init__(self, cluster: Cluster, me: Node, folder: Folder, etcd: Etcd, etcds: Connections) -> None:
        self.has_leader = False
        self.waiting_for: str | None = None
        self.dispute: Disputed | None = None
        self._members = cluster.members()
        self._others = [node for node in self._members if node != me]
        self._me = me
        self._folder = folder
        self._etcd = etcd
        self._etcds = etcds
        self._state: State = "stopped"
        self._nonce: str | None = None
        self._changing = asyncio.Lock()
        self._task = asyncio.create_task(self._live())

    @property
    def state(self) -> State:
        return self._state if self._etcd.running or self._state == "joining" else "stopped"

    async def hold(self) -> Report:
        async with self._changing:
            await self._interrupt()
            try:
                await self._stop()
                try:
                    found = await asyncio.to_thread(wal.read_log, self._folder.etcd)
                except wal.Damaged as error:
                    log.error("the etcd folder is damaged: %s", error)
                    found = None
                self._nonce = token_hex(16)
                return Report(self._nonce, self._me.zone, self._folder.may_found(), found)
            finally:
                self._task = asyncio.create_task(self._live())

    async def obey(self, order: Order) -> None:
        async with self._changing:
            if order.nonce != self._nonce:
                raise Unavailable("the order is from an earlier attempt")
            if order.action == "found":
                self._folder.discard_etcd()
                peers = {node.zone: peer_url(node) for node in self._members}
                await self._etcd.start("etcd_trial", peers, "--initial-cluster-state=new")
                self._state = "trial"
            elif order.action == "try":
                await self._etcd.start("etcd_trial")
                self._state = "trial"
            elif order.action == "salvage":
                await asyncio.to_thread(wal.commit_tail, self._folder.etcd)
                await self._etcd.start("etcd_trial", flag="--force-new-cluster")
                self._state = "trial"
            elif order.action == "release":
                await self._stop()
            elif order.action == "open":
                if self.state != "trial":
                    raise Unavailable("etcd has stopped since its trial")
                await self._interrupt()
                try:
                    await self._stop()
                    self._folder.mark_joined()
                    self._folder.mark_checked()
                    await self._etcd.start("etcd")
                    self._state = "serving"
                finally:
                    self._task = asyncio.create_task(self._live())

    async def close(self) -> None:
        await self._changing.acquire()  # for good, so that no order starts it again
        await self._interrupt()
        await self._etcd.stop(GRACE_S)

    async def _interrupt(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    async def _stop(self) -> None:
        self._state, self._nonce, self.has_leader, self.waiting_for = "stopped", None, False, None
        self.dispute = None
        await self._etcd.stop()

    async def _live(self) -> None:
        backoff_s = 0.0
        while True:
            started = monotonic()
            if self._state == "serving":
                await self._run_step(self._serve)
            else:
                await self._run_step(self._rejoin)
            if self._state != "serving":
                await self._etcd.stop()
                self._state, self.has_leader = "stopped", False
                await asyncio.sleep(_DISPUTE_S if self.dispute else backoff_s * random.uniform(0.5, 1))
                recent = monotonic() - started < 5 * _MAX_BACKOFF_S
                backoff_s = min(2 * backoff_s + _POLL_S, _MAX_BACKOFF_S) if recent else 0.0

    async def _run_step(self, step: Callable[[], Coroutine[None, None, None]]) -> None:
        try:
            await step()
            self.waiting_for = None
            return
        except Waiting as waiting:
            self.waiting_for = str(waiting)
            self.dispute = waiting if isinstance(waiting, Disputed) else None
        except (Unavailable, OSError) as error:
            log.warning("the etcd member will rejoin: %s", error)
            self.waiting_for = None
        except Exception:
            log.exception("the etcd member will rejoin")
        self._state = "stopped"

    async def _rejoin(self) -> None:
        while (via := await self._find_quorum()) is None:
            self.waiting_for = None
            await asyncio.sleep(_POLL_S)
        async with self._changing:
            self._state, self._nonce, self.dispute = "joining", None, None
            await self._etcd.stop()
        await Rejoin(self._me, self._members, via, self._etcds, self._folder).run(self._etcd)
        self._state = "serving"

    async def _find_quorum(self) -> Node | None:
        """Another member through which a linearizable read succeeds."""

        async def read(node: Node) -> Node | None:
            refs = self._etcds.to(node)
            status = await refs.gateway.status()
            if status and status.leader and not status.is_learner:
                with contextlib.suppress(Unavailable):
                    await refs.get("turn")
                    return node
            return None

        reads = [asyncio.create_task(read(node)) for node in self._others]
        try:
            for reading in asyncio.as_completed(reads):
                if node := await reading:
                    return node
            return None
        finally:
            for task in reads:
                task.cancel()

    async def _serve(self) -> None:
        """Raises once the member has to be replaced."""
        log.info("the etcd member is voting")
        tasks = [asyncio.create_task(job) for job in (self._watch(), self._etcd.exited())]
        try:
            [done, *_], _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
        done.result()
        if not self._etcd.refused_copy:
            raise Unavailable("it has exited")
        # It keeps its vote, which the others may need for a quorum. Only its database is in doubt.
        self._state, self.has_leader = "joining", False
        self._folder.discard_received()
        admission = Admission(self._me, self._others, len(self._members) // 2, self._etcds)
        await admission.run(self._etcd, self._folder)
        self._state = "serving"

    async def _watch(self) -> None:
        misses = 0
        check = SelfCheck(self._me, self._members, self._etcds)
        while True:
            status = await self._etcds.to(self._me).gateway.status()
            misses = 0 if status else misses + 1
            self.has_leader = bool(status and status.leader)
            self.waiting_for = (
                f"etcd's alarm to be cleared: {status.errors[0]}"
                if status and self.has_leader and status.errors
                else None
            )
            if misses >= _MISSES_OF_A_HUNG_MEMBER and await self._find_quorum():
                raise Unavailable("it does not answer")
            if self.has_leader and await check.finds_damage():
                raise Unavailable("its database differs from the majority's")
            await asyncio.sleep(5 * _POLL_S if self.has_leader else _POLL_S)
