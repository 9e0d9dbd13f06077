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

from hedgerow.cluster.config import Cluster, Node, majority
from hedgerow.cluster.etcd_version import find_etcd
from hedgerow.cluster.supervisor import wal
from hedgerow.cluster.supervisor.admission import Admission
from hedgerow.cluster.supervisor.children import GRACE_S
from hedgerow.cluster.supervisor.etcd import Connections, Etcd, peer_url
from hedgerow.cluster.supervisor.flood import stem_floods
from hedgerow.cluster.supervisor.folder import Folder
from hedgerow.cluster.supervisor.lost_files import LostFiles
from hedgerow.cluster.supervisor.protocol import Checks, Disputed, Order, Report, State, Supervisors, Waiting
from hedgerow.cluster.supervisor.pulse import Pulse
from hedgerow.cluster.supervisor.rejoin import Rejoin
from hedgerow.cluster.supervisor.self_check import SelfCheck
from hedgerow.errors import InvalidInput, Unavailable

_POLL_S = 0.1
_MAX_BACKOFF_S = 2.0
_DISPUTE_S = 15.0
"""Each look at a dispute reads the others' whole databases."""
_HUNG_S = 30.0

log = logging.getLogger(__name__)


async def _check_program() -> None:
    """A system upgrade may have replaced etcd since the node started."""
    try:
        await asyncio.to_thread(find_etcd)
    except InvalidInput as error:
        raise Waiting(f"another etcd: {error}") from None


class Member:
    def __init__(
        self,
        cluster: Cluster,
        me: Node,
        folder: Folder,
        etcd: Etcd,
        etcds: Connections,
        supervisors: Supervisors,
    ) -> None:
        self.waiting_for: str | None = None
        self.dispute: Disputed | None = None
        self._members = cluster.members()
        self._others = [node for node in self._members if node != me]
        self._me = me
        self._folder = folder
        self._etcd = etcd
        self._etcds = etcds
        self._supervisors = supervisors
        self._pulse: Pulse | None = None
        self._check: SelfCheck | None = None
        self._lost_files: LostFiles | None = None
        self._state: State = "stopped"
        self._nonce: str | None = None
        self._held: wal.Log | None = None
        self._changing = asyncio.Lock()
        self._task = asyncio.create_task(self._live())

    @property
    def state(self) -> State:
        return self._state if self._etcd.running or self._state == "joining" else "stopped"

    @property
    def checks(self) -> Checks | None:
        checks = self._check.checks if self._check else None
        return (
            Checks(checks.asked, None) if checks and self._lost_files and self._lost_files.found else checks
        )

    @property
    def has_leader(self) -> bool:
        """False until it has looked for a request to compare, so that it is never taken for sound unasked."""
        return bool(self._pulse and self._pulse.has_leader and self.checks)

    async def hold(self) -> Report:
        await _check_program()
        async with self._changing:
            await self._interrupt()
            try:
                await self._stop()
                try:
                    found = await asyncio.to_thread(wal.read_log, self._folder.etcd)
                except wal.Damaged as error:
                    log.error("the etcd folder is damaged: %s", error)
                    found = None
                self._nonce, self._held = token_hex(16), found
                return Report(
                    self._nonce, self._me.zone, self._folder.may_found(), found, self._folder.has_joined()
                )
            finally:
                self._task = asyncio.create_task(self._live())

    async def obey(self, order: Order) -> None:
        async with self._changing:
            if order.nonce != self._nonce:
                raise Unavailable("the order is from an earlier attempt")
            if order.action == "found":
                self._folder.discard_etcd()
                peers = {node.zone: peer_url(node) for node in self._members}
                await self._etcd.start("journal", peers, "--initial-cluster-state=new")
                self._state = "trial"
            elif order.action == "blank" and order.identity:
                self._blank(order.identity)
            elif order.action == "try":
                if self._held and self._held.promotion:
                    await asyncio.to_thread(wal.commit, self._folder.etcd, self._held.promotion)
                await self._etcd.start("journal")
                self._state = "trial"
            elif order.action == "salvage" and self._held:
                # etcd drops what is not committed when it is forced to form a cluster alone.
                await asyncio.to_thread(wal.commit, self._folder.etcd, self._held.position[1])
                await self._etcd.start("journal", flag="--force-new-cluster")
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

    def _blank(self, identity: wal.Identity) -> None:
        if self._held and self._held.member_id == identity.member_id and not self._etcd.has_panicked:
            raise Unavailable("its log is intact, and nothing shows that its database is damaged")
        self._folder.check_room(0)
        log.warning("its copy of the refs is lost and its vote is needed, so it takes a new copy")
        self._held = None
        self._folder.blank_etcd(identity)

    async def _interrupt(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    async def _stop(self) -> None:
        self._state, self._nonce, self.waiting_for, self.dispute = "stopped", None, None, None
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
                self._state = "stopped"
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
        await _check_program()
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
        self._pulse = pulse = Pulse(self._etcds.to(self._me))
        self._check = SelfCheck(self._me, self._members, self._etcds, pulse)
        self._lost_files = LostFiles(self._me, self._members, self._etcd, self._etcds, self._supervisors)
        peer_ports = {node.ports["etcd_peer"] for node in self._others}
        jobs = (
            pulse.run(),
            self._check.run(),
            self._lost_files.run(),
            stem_floods(self._etcd.pid, self._etcds.to(self._me), peer_ports),
            self._watch(pulse),
            self._etcd.exited(),
        )
        tasks = [asyncio.create_task(job) for job in jobs]
        try:
            [done, *_], _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            self._pulse = self._check = self._lost_files = None
            for task in tasks:
                task.cancel()
        done.result()
        if not self._etcd.refused_copy:
            raise Unavailable("it has exited")
        # It keeps its vote, which the others may need for a quorum. Only its database is in doubt.
        self._state = "joining"
        self._folder.discard_received()
        admission = Admission(self._me, self._others, majority(self._members) - 1, self._etcds)
        await admission.run(self._etcd, self._folder)
        self._state = "serving"

    async def _watch(self, pulse: Pulse) -> None:
        """Raises once the member hangs. Replacing it costs the others work, so that is early only if they need it."""
        while True:
            await asyncio.sleep(_POLL_S)
            alarms = pulse.status.errors if pulse.status and pulse.has_leader else ()
            self.waiting_for = f"etcd's alarm to be cleared: {alarms[0]}" if alarms else None
            given_up = (pulse.silent_s > _HUNG_S and await self._find_quorum()) or (
                pulse.is_overdue() and await self._holds_up_a_cold_start()
            )
            if given_up and pulse.silent_s:
                raise Unavailable("it does not answer")

    async def _holds_up_a_cold_start(self) -> bool:
        """Whether every node is present, and too few of the other members serve to do without this one."""
        statuses = await self._supervisors.statuses(self._others)
        states = [status.refs for status in statuses if status]
        return len(states) == len(statuses) and states.count("serving") < majority(self._members)
