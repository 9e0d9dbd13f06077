"""The state of a cluster, gathered from all its nodes at once."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from typing import Any, TypeVar

import msgspec

from hedgerow.cluster import journal
from hedgerow.cluster.calls.link import Disconnected
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing.protocol import POSITION, REACHED
from hedgerow.cluster.journal.homes import QUEUES
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import Loss, Map, State, survives
from hedgerow.cluster.map.safety import Condition, objection, spare_takers, spare_voters
from hedgerow.cluster.node.protocol import RESTART, Supervisors
from hedgerow.cluster.node.reach import REACH, Ports
from hedgerow.cluster.replicas.messages import (
    STATUS,
    NodeStatus,
)
from hedgerow.cluster.replicas.repair.placing import room_in
from hedgerow.cluster.settings.config import Cluster, Node, Role
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import Unavailable

T = TypeVar("T")

_TIMEOUT_SECONDS = 8
_VOTING_SECONDS = 0.5
_INDEX_LAG_SECONDS = 2
_INDEX_POLL_SECONDS = 0.1


class NodeReport(msgspec.Struct):
    """A figure is None if the node has no such role, or if the process that knows it did not answer."""

    name: str
    zone: str
    up: bool = False
    release: str | None = None
    membership: State = "active"
    waiting_for: str | None = None
    restarts: dict[str, int] | None = None
    stopped: list[str] = []
    """The roles that it should have, and whose processes are missing, paused or silent."""
    same_file: bool | None = None
    """Whether its cluster file names the same bucket and endpoint as that of the node which asks."""
    refs_serving: bool | None = None
    refs_leading: bool | None = None
    refs_revision: int | None = None
    refs_keys: int | None = None
    refs_segments: int | None = None
    refs_held_seconds: float | None = None
    refs_away: list[str] | None = None
    """The machines that its member would not wait for in a cold start."""
    etcd_serving: bool | None = None
    """No node has that role, but probes of readiness read it."""
    cpu_seconds: float | None = None
    cpu_by_role: dict[str, float] | None = None
    rss_bytes: int | None = None
    written_bytes: int | None = None
    sent: dict[str, int] | None = None
    stored_bytes: int | None = None
    disk_free_bytes: int | None = None
    disk_total_bytes: int | None = None
    objects: int | None = None
    missing_copies: int | None = None
    misplaced_copies: int | None = None
    whole: bool | None = None
    full: bool | None = None
    index_position: int | None = None
    indexing: bool | None = None
    """Its index does not answer, or is well behind the log."""
    index_answers: bool | None = None
    """It may do so while it is indexing, from stored runs that it has yet to copy."""
    queues: dict[str, int] | None = None
    cannot_reach: list[str] = []
    """The ports of other nodes that answer the node which asks, but not this one."""
    reaches_bucket: bool | None = None
    beyond_repair: int | None = None
    """Those of the missing copies of which no node has an intact one. They are no fault of this node."""
    only_in_history: int | None = None
    """Those of these of which no node has any, and that no branch or pin shows, now or at the last `check`."""

    def is_repairing(self) -> bool:
        return not self.whole or (self.missing_copies or 0) > (self.beyond_repair or 0)

    def is_failed(self) -> bool:
        return not self.up or bool(self.stopped) or self.reaches_bucket is False

    def lack(self, map: Map) -> str | None:
        """Why it does not count as a voter and a holder, as the rest of a sentence."""
        own = next((it for it in map.machines if it.name == self.name and it.state != "retired"), None)
        if self.waiting_for:
            return f"is waiting for {self.waiting_for}"
        if self.is_failed():
            return f"has no answer from its {' or '.join(self.stopped)}" if self.stopped else "is down"
        if not own or own.state not in ("active", "retiring"):
            return "has not joined yet"
        if own.id in map.voters and not self.refs_serving:
            return "does not vote yet"
        if any(own.id in it.machines for it in map.layouts) and (self.full or self.is_repairing()):
            return "has a full disk" if self.full else "is still repairing its objects"
        return "is still indexing" if self.indexing else None


class Survey:
    def __init__(self, cluster: Cluster, peers: Peers, supervisors: Supervisors | None = None) -> None:
        self._cluster = cluster
        self._peers = peers
        self._supervisors = supervisors or Supervisors(Secrets(cluster.secrets).client_context())

    async def status(
        self,
        count_needed: Callable[[], Awaitable[int]] | None = None,
        waiting_fronts: dict[str, str] | None = None,
    ) -> dict[str, Any]:
        """`count_needed` says how many of the objects that are gone some branch or pin may show now.

        `waiting_fronts` says, by node, what a front that takes no writes is waiting for.
        """
        current, nodes = self._peers.live.map, list(self._peers.live.nodes.values())
        reports = await asyncio.gather(*map(self._report, nodes))
        newest = max(max(report.index_position or 0, report.refs_segments or 0) for report in reports)
        pairs = list(zip(nodes, reports, strict=True))
        states = {it.id: it.state for it in current.machines}
        for node, it in pairs:
            it.membership = states[node.id]
        holders = {id for share in current.index for id in share.holders}
        await asyncio.gather(
            *(self._judge_index(node, it, newest) for node, it in pairs if node.id in holders and it.up),
            *(self._judge_reach(node, it, _needed_ports(node, it, pairs)) for node, it in pairs),
        )
        if any(it.only_in_history for it in reports) and not _is_harmed(reports):
            needed = await _answer(count_needed) if count_needed else None
            for it in reports:  # A pin, a fork or a revert may have come since the `check`.
                if it.only_in_history:
                    it.only_in_history = 0 if needed is None else max(it.only_in_history - needed, 0)
        for it in reports:
            if waiting_fronts and it.name in waiting_fronts:
                it.waiting_for, it.stopped = waiting_fronts[it.name], sorted({*it.stopped, "front"})
        return {
            "nodes": reports,
            "version": current.cluster_version,
            "spare_failures": spare_failures(current, {node.id: it for node, it in pairs}),
            "survives": survives(current, bool(self._cluster.s3)),
        }

    async def progress(self, refs: journal.JournalRefs) -> str:
        """Of a change of machines, in sentences. It is empty if none is under way."""
        live, said = self._peers.live, []
        current = live.map
        if joining := [live.node(it.id) for it in current.machines if it.state == "joining"]:
            answers = zip(joining, await asyncio.gather(*map(self.is_well, joining)), strict=True)
            late = [node for node, is_well in answers if not is_well]
            conditions = {} if late else await self.conditions()
            reasons = (objection(current, it, conditions) for _, it in changes.admissions(current))
            if not late and (reason := next(filter(None, reasons), None)):
                said.append(f"{', '.join(node.name for node in joining)} cannot join yet: {reason}.")
            else:
                said.append(f"Waiting for {', '.join(node.name for node in late or joining)} to start.")
        if len(current.layouts) > 1:
            said.append(f"Moving data: {await self._share_moved(current)}.")
            now, after = current.f, current.layout.f
            said.append(
                f"With all up, it survives {now} failure{'s' * (now != 1)} now, and {after} after the move."
            )
            if (voting := await _answer(refs.voting, _VOTING_SECONDS)) and voting.waiting_for:
                said.append(f"The journal is waiting for {voting.waiting_for}.")
        return " ".join(said)

    async def stranded(self, current: Map) -> tuple[int, Loss]:
        """How many published objects the end of this map's move would lose, if it waits for nothing else."""
        heard = (
            it for it in (await self._all_copies(current)).values() if it and it.version == current.version
        )
        return max(((it.stranded, it.loss) for it in heard), key=lambda it: it[0], default=(0, Loss()))

    async def _all_copies(self, current: Map) -> dict[str, NodeStatus | None]:
        ids = list(current.zones())
        answers = await asyncio.gather(*(self._copies(self._peers.live.node(id)) for id in ids))
        return dict(zip(ids, answers, strict=True))

    async def _share_moved(self, current: Map) -> str:
        def names(ids: Iterable[str]) -> str:
            return ", ".join(sorted(self._peers.live.node(id).name for id in ids))

        answers = await self._all_copies(current)
        heard = [it for it in answers.values() if it]
        if not any(it.whole for it in heard):
            return "waiting for the nodes to catch up"
        total = sum(it.objects for it in heard)
        left = sum(it.to_move if it.version >= current.layout.since else it.objects for it in heard)
        said = f"{max((total - left) / max(total, 1), 0):.0%} done"
        if crowded := answers.keys() & set[str]().union(*(it.crowded for it in heard)):
            said += f", but the disks of {names(crowded)} take no more"
        if failing := answers.keys() & set[str]().union(*(it.failing for it in heard)):
            said += f", but the last calls to {names(failing)} failed"
        if stuck := sum(it.stuck for it in heard):
            silent = names(id for id, it in answers.items() if not it)
            said += f", but {stuck:,} objects cannot be read" + f" without {silent}" * bool(silent)
        elif stranded := max(it.stranded for it in heard):
            leaving = names(it.id for it in current.machines if it.state == "retiring")
            said += (
                f", but {stranded:,} or more objects would be lost with {leaving}. "
                "Bring back what they held, or run `hedgerow cluster accept-loss`"
            )
        return said

    async def is_up(self, node: Node) -> bool:
        """A busy one may miss the first call, and must not be given up as dead."""
        ask = self._supervisors.own_status
        return bool(await ask(node) or await ask(node, _TIMEOUT_SECONDS))

    async def is_well(self, node: Node) -> bool:
        """Whether it could be given objects. A newcomer must be whole first, or it would pass for a lost disk."""
        status = await self._supervisors.own_status(node)
        if not status or status.wrong_release() or status.waiting_for:
            return False
        copies, machine = await self._copies(node), self._peers.live.map.machine(node.id)
        if not (node.storage and copies and machine):
            return not node.storage
        return copies.whole or (machine.state != "joining" and copies.version > 0)

    async def conditions(self) -> dict[str, Condition]:
        nodes = self._peers.live.nodes
        return dict(zip(nodes, await asyncio.gather(*map(self._condition, nodes.values())), strict=True))

    async def _condition(self, node: Node) -> Condition:
        ask = self._supervisors.own_status
        if not (status := await ask(node) or await ask(node, _TIMEOUT_SECONDS)) or status.wrong_release():
            return Condition()
        works = not (status.waiting_for or (node.refs and not status.is_voter))
        if not (copies := await self._copies(node)) or copies.hung:
            return Condition(works=works and not node.storage, can_code=status.can_code)
        room = room_in(copies)
        return Condition(copies.has_kept_its_disk, works and copies.version > 0, room, status.can_code)

    async def report(self, node: Node) -> NodeReport:
        """What can be told without the other nodes."""
        node = self._peers.live.nodes.get(node.id, node)
        await self._judge_reach(node, report := await self._report(node), [])
        return report

    async def lack(self, node: Node, refs: journal.JournalRefs) -> str | None:
        """Why no other node may be stopped yet, as far as it depends on this one."""
        current = await self._peers.live.fresh()
        report = await self.report(node)
        if not report.lack(current) and any(node.id in share.holders for share in current.index):
            if not (leader := refs.leader):
                raise Unavailable("the journal has no leader")
            await self._judge_index(node, report, (await journal.ask_status(self._peers, leader)).segments)
        return report.lack(current)

    async def _report(self, node: Node) -> NodeReport:
        status, usage, member, copies, position, queues = await asyncio.gather(
            self._supervisors.status(node),
            _answer(lambda: self._supervisors.usage(node)),
            self._member(node),
            self._copies(node),
            self._position(node),
            self._queues(node),
        )
        if status and status.wrong_release():
            return NodeReport(node.name, node.zone, waiting_for=status.wrong_release())
        if status and status.serial != node.serial:
            return NodeReport(node.name, node.zone)
        report = NodeReport(node.name, node.zone, up=bool(status or usage), index_position=position)
        if status:
            report.waiting_for, report.restarts = status.waiting_for, status.restarts
            report.same_file = (status.endpoint, status.bucket) == (
                self._cluster.endpoint(),
                self._cluster.bucket(),
            )
            report.refs_serving, report.release = status.is_voter, status.release
        if usage:
            report.cpu_seconds, report.cpu_by_role = sum(usage.cpu_by_role.values()), usage.cpu_by_role
            report.rss_bytes, report.written_bytes = usage.rss_bytes, usage.written_bytes
            report.sent = usage.sent
            report.stored_bytes = usage.index_bytes + (copies.stored_bytes if copies else 0)
            report.stored_bytes += member.disk_bytes if member else 0
            report.disk_free_bytes, report.disk_total_bytes = usage.disk_free_bytes, usage.disk_total_bytes
        if copies:
            report.objects, report.whole, report.full = copies.objects, copies.whole, copies.full
            report.missing_copies, report.misplaced_copies = copies.missing, copies.misplaced
            report.beyond_repair, report.only_in_history = copies.beyond_repair, copies.only_in_history
            if copies.hung and not report.waiting_for:
                report.waiting_for = f"the disk of {node.data} to answer a read"
        if member:
            report.refs_serving = member.is_voter and member.leader is not None
            report.refs_leading, report.queues = member.state == "leading", queues
            report.refs_away = member.away
            report.refs_revision, report.refs_keys = member.revision, member.keys
            report.refs_held_seconds, report.refs_segments = member.held_seconds, member.segments
        if report.up:
            has_moved = report.waiting_for == RESTART
            silent = {
                "supervisor": not (status and usage),
                "blobs": node.storage and (not copies or copies.hung or has_moved),
                "refs": node.refs and (not member or has_moved),
                "home": queues is None,
            }
            report.stopped = sorted(
                {*filter(silent.get, silent), *(usage.stopped if usage else ())} - {"index"}
            )
        return report

    async def _judge_index(self, node: Node, report: NodeReport, newest: int) -> None:
        """Under load every index is a moment behind the log, so it is given that moment."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_INDEX_LAG_SECONDS):
                while report.index_position is not None and report.index_position < newest:
                    await asyncio.sleep(_INDEX_POLL_SECONDS)
                    report.index_position = await self._position(node)
        report.indexing = report.index_position is None or report.index_position < newest
        report.index_answers = not report.indexing
        if report.indexing and report.index_position is not None:
            report.index_answers = (
                await _answer(lambda: REACHED.call(self._peers, node, None)) or 0
            ) >= newest

    async def _judge_reach(self, node: Node, report: NodeReport, ports: Ports) -> None:
        if not report.up or "home" in report.stopped:
            return
        if not (reached := await _answer(lambda: REACH.call(self._peers, node, ports))):
            report.stopped = sorted([*report.stopped, "home"])
            return
        report.cannot_reach = reached.closed
        if reached.bucket is not None:
            report.reaches_bucket = not reached.bucket
        if reached.bucket and not report.waiting_for:
            report.waiting_for = f"the bucket: {reached.bucket}"

    async def _member(self, node: Node) -> journal.Status | None:
        return await _answer(lambda: journal.ask_status(self._peers, node)) if node.refs else None

    async def _queues(self, node: Node) -> dict[str, int] | None:
        return await _answer(lambda: QUEUES.call(self._peers, node, None))

    async def _copies(self, node: Node) -> NodeStatus | None:
        return await _answer(lambda: STATUS.call(self._peers, node, None)) if node.storage else None

    async def _position(self, node: Node) -> int | None:
        return await _answer(lambda: POSITION.call(self._peers, node, None)) if node.index else None


def _needed_ports(node: Node, report: NodeReport, pairs: list[tuple[Node, NodeReport]]) -> Ports:
    """Those that the node must reach. A node that has failed or has another cluster file is counted already."""
    ports: Ports = []
    for other, its in pairs:
        if other != node and report.same_file and its.same_file and not its.is_failed():
            is_needed: dict[Role, bool] = {
                "home": True,
                "blobs": other.storage,
                "index": its.index_position is not None,
                "journal": other.refs,
                "supervisor": node.refs and other.refs,
            }
            ports += ((other.id, role) for role in is_needed if is_needed[role])
    return ports


def spare_failures(map: Map, reports: Mapping[str, NodeReport]) -> int:
    """How many more nodes may fail, whichever they are. It is negative once too many have. `reports` are by id.

    No failure is known to be safe while nodes differ on the bucket. Nor is any while an object is beyond repair,
    since each damaged copy may hold the last of some pages. One that is only in history has no copy left to lose.
    Nor is any while a machine that may have last copies is back, until the others have them.
    """

    def left(
        borne: int, ids: Iterable[str], ails: Callable[[NodeReport], object], by_zone: bool = True
    ) -> int:
        found = [(reports[id].zone if by_zone else id, reports[id]) for id in ids]
        failed = {unit for unit, it in found if it.is_failed() or ails(it)}
        # The cluster serves on round a broken link. Only the next failure would need it.
        at_risk = failed | {unit for unit, it in found if it.zone in cut_off}
        return borne - max(len(failed), min(len(at_risk), borne))

    def cannot_answer(it: NodeReport) -> bool:
        return bool(it.indexing and not it.index_answers)

    holders = {id for it in map.index for id in it.holders}
    cut_off = {it.zone for it in reports.values() if it.cannot_reach and it.membership != "joining"}
    spare = min(
        *(left(it.f, it.machines, lambda it: it.is_repairing() or it.full) for it in map.layouts),
        left(spare_takers(map.layout, map.layout.width), map.layout.machines, lambda it: it.full),
        left(map.f, holders, cannot_answer),
        max(left(map.f, holders, lambda it: it.indexing), 0),
        left(spare_voters(len(map.voters)), map.voters, lambda it: not it.refs_serving, by_zone=False),
    )
    for share in map.index:
        if all(reports[id].is_failed() or reports[id].indexing for id in share.holders):
            is_lost = all(reports[id].is_failed() or cannot_answer(reports[id]) for id in share.holders)
            spare = min(spare, -1 if is_lost else 0)
    is_in_doubt = _is_harmed(list(reports.values())) or any(it.same_file is False for it in reports.values())
    is_in_doubt |= any(reports[it.id].up for it in map.possible_holders())
    return min(spare, 0) if is_in_doubt else spare


def _is_harmed(reports: list[NodeReport]) -> bool:
    return any((it.beyond_repair or 0) > (it.only_in_history or 0) for it in reports)


async def _answer(question: Callable[[], Awaitable[T]], seconds: float = 0) -> T | None:
    try:
        async with asyncio.timeout(seconds or _TIMEOUT_SECONDS):
            with suppress(Disconnected):
                return await question()
            return await question()
    except (Unavailable, TimeoutError):
        return None
