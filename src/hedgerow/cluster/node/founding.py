"""Gives a member's journal its first files, in a cluster that has never had a journal.

They are empty for a new cluster, and hold 0.3.0's refs after an upgrade. Each member makes its own, in one atomic step,
and none does so before it has seen all the others. A member of a cluster that has served makes none: to the journal, a
missing folder is a lost disk.
"""

import asyncio
import logging
from time import monotonic

from hedgerow.cluster.journal import folder_of
from hedgerow.cluster.journal.consensus import files
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.node.folder import Folder
from hedgerow.cluster.node.migration import Migration
from hedgerow.cluster.node.protocol import FoundingState, Status, Supervisors, Waiting, Waiver
from hedgerow.cluster.settings.config import Cluster, Node, majority
from hedgerow.errors import InvalidInput, Unavailable

_POLL_S = 0.1
_WAIVER_S = 3.0
_REFUSAL_S = 5.0
"""A node that cannot honour its permit stays this long, so the others see why, and `cluster found` can reach it."""
_COMMAND = "`hedgerow cluster found CLUSTER_FILE`"

logger = logging.getLogger(__name__)


class Founding:
    def __init__(
        self, cluster: Cluster, me: Node, folder: Folder, supervisors: Supervisors, live: LiveMap
    ) -> None:
        self._live = live
        self.waiting_for: str | None = None
        self._cluster = cluster
        self._members = cluster.members()
        self._folder = folder
        self._journal = folder_of(me)
        self._supervisors = supervisors
        self._migration = Migration(cluster, me)
        self._waiver, self._waived_until = Waiver(), 0.0
        self._is_done = False
        self._refused_at: float | None = None

    def state(self) -> FoundingState:
        is_new, permit = self._folder.is_new(), self._folder.permit
        why_not = (permit.lack() or permit.obstacle()) if is_new and not self._waived().permit else None
        return FoundingState(
            is_new and not why_not,
            self._folder.is_upgrading(),
            files.exists(self._journal),
            self._is_done,
            self._migration.old_copy,
            is_new,
            why_not,
        )

    def waive(self, waiver: Waiver) -> None:
        self._waiver, self._waived_until = waiver, monotonic() + _WAIVER_S

    def _waived(self) -> Waiver:
        return self._waiver if monotonic() < self._waived_until else Waiver()

    async def run(self) -> None:
        """Returns once the journal's process may start."""
        async with self._migration:
            while not self._folder.has_joined():
                try:
                    if await self._step(self._waived()):
                        break
                    self.waiting_for = None
                except Waiting as waiting:
                    self.waiting_for = str(waiting)
                except Unavailable as error:
                    self.waiting_for = f"the refs of 0.3.0 to be read: {error}"
                except OSError as error:
                    self.waiting_for = f"a disk that takes the journal: {error}"
                self._stop_if_refused()
                await asyncio.sleep(_POLL_S)
        self.waiting_for, self._is_done = None, True

    def _stop_if_refused(self) -> None:
        """Stop the node if its permit cannot be honoured. That is a fault of the set-up, which a service manager should
        show."""
        if self._refused_at is None or monotonic() - self._refused_at < _REFUSAL_S:
            return
        self._refused_at = None
        if not files.exists(self._journal) and (why_not := self.state().why_not):
            raise InvalidInput(
                f"every member's data folder is empty, and this node could not record a founding: {why_not}. "
                f"If the cluster is new, run {_COMMAND} once, and start the nodes while it waits. "
                "If not, put the original disks back"
            )

    async def _step(self, waiver: Waiver) -> bool:
        """Returns whether nothing is left to do here."""
        members = await self._survey(self._members)
        if _has_served(members) or self._live.map.voters_term:
            return True
        nodes = members | await self._survey([node for node in self._cluster.nodes if not node.refs])
        if _has_served(nodes):
            return True
        states = {node: status.founding for node, status in members.items() if status and status.founding}
        upgrading = sum(state.is_upgrading for state in states.values())
        # A node of 0.3.0 needs no other node to write to an existing etcd.
        _require(nodes, waiver, nodes if upgrading and self._cluster.etcd else members)
        for node, status in nodes.items():
            if status and status.file != self._cluster.digest():
                raise Waiting(f"{node.name} to be started with the same cluster file as the others")
        founded = sum(state.has_journal for state in states.values())
        is_enough = founded >= (1 if waiver.salvage else majority(self._members))
        if is_enough and all(state.has_journal or state.is_done for state in states.values()):
            return True
        if upgrading:
            return await self._migrate(states, waiver, is_enough)
        if sum(state.may_found for state in states.values()) == len(self._members):
            if self._cluster.must_state_zones:
                raise Waiting(
                    "the cluster file to say how many zones there are. To outlast any minority of the machines, "
                    "set `zones` to the largest odd number that fits"
                )
            if not files.exists(self._journal):
                logger.info("founding a new cluster")
                await asyncio.to_thread(files.found, self._journal)
            return False
        # Too few journals, and no sign of a past: a founding was interrupted, and needs a permit to go on.
        if not founded or (not is_enough and all(state.is_new for state in states.values())):
            raise self._no_refs(states)
        return True

    def _no_refs(self, states: dict[Node, FoundingState]) -> Waiting:
        wanted = "a node with a copy of the refs, but none has one; put the original disks back"
        reasons = [f"on {node.name}, {it.why_not}" for node, it in states.items() if it.why_not]
        if not reasons or not all(it.is_new for it in states.values()):
            return Waiting(wanted)
        permit = self._folder.permit
        if self._refused_at is None and not permit.lack() and permit.obstacle():
            self._refused_at = monotonic()
        return Waiting(f"{wanted}. Only if the cluster is new, run {_COMMAND}: {reasons[0]}")

    async def _migrate(self, states: dict[Node, FoundingState], waiver: Waiver, is_enough: bool) -> bool:
        self._migration.open_old_copy()
        if files.exists(self._journal):
            return False  # The others may still need that copy.
        try:
            dump = await self._migration.read(states, waiver.salvage)
        except (Waiting, Unavailable):
            if is_enough:
                return True  # It will copy the others' journal.
            raise
        if dump:
            await asyncio.to_thread(files.found, self._journal, dump.entries, dump.revision)
            logger.info(
                "moved %d keys from etcd to the journal, at revision %d", len(dump.entries), dump.revision
            )
        return False

    async def _survey(self, nodes: list[Node]) -> dict[Node, Status | None]:
        return dict(zip(nodes, await self._supervisors.statuses(nodes), strict=True))


def _has_served(statuses: dict[Node, Status | None]) -> bool:
    return any(status and status.joined and not status.wrong_release() for status in statuses.values())


def _require(statuses: dict[Node, Status | None], waiver: Waiver, needed: dict[Node, Status | None]) -> None:
    """Raise `Waiting` unless no node runs another release, and the `needed` ones are all present."""
    for status in statuses.values():
        if status and (problem := status.wrong_release()):
            raise Waiting(problem)
    if absent := [
        node.name for node, status in needed.items() if not status and node.name not in waiver.without
    ]:
        raise Waiting(
            f"{', '.join(absent)}: with no quorum, the refs start only when every member is present"
        )
