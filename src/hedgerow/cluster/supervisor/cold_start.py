"""Starts the ref store when it has no quorum, or for the first time.

Every member is stopped and reports its log, and the best holds every acknowledged write. Exactly a quorum is
started, the best log among them, so no leader can be elected without that log's vote. That is why the others
may be old, or even empty. They run on the trial port, out of the workers' reach, until they have committed a
write and their contents have been compared. The rest then rejoin.

Any process may coordinate, and several may try at once. An order is obeyed only under the nonce of the
member's latest report, and all nonces are confirmed before anything starts, so at most one attempt is live.
"""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Collection, Iterable
from time import monotonic

from hedgerow.cluster.config import Cluster, Node, majority
from hedgerow.cluster.supervisor.agreement import Comparer, describe
from hedgerow.cluster.supervisor.etcd import Connections
from hedgerow.cluster.supervisor.line_up import line_up, usable_logs, voting_logs
from hedgerow.cluster.supervisor.protocol import Action, Order, Report, Supervisors, Waiting
from hedgerow.cluster.supervisor.rejoin import FREE_TURN
from hedgerow.cluster.supervisor.wal import Identity
from hedgerow.errors import Unavailable

_TRIAL_S = 15.0
_POLL_S = 0.05
_CRASHES_OF_A_DAMAGED_FOLDER = 3

log = logging.getLogger(__name__)


class ColdStart:
    def __init__(
        self, cluster: Cluster, supervisors: Supervisors, etcds: Connections, without: Collection[str] = ()
    ) -> None:
        """Leaving nodes out is safe only if they and the bad folders are a minority together."""
        self._cluster = cluster
        self._members = {node.name: node for node in cluster.members() if node.name not in without}
        self._quorum = majority(cluster.members())
        self._supervisors = supervisors
        self._etcds = etcds
        self._reports: dict[str, Report] = {}
        self._failures: Counter[str] = Counter()
        self._crashes: Counter[str] = Counter()
        self._blanked: set[str] = set()

    async def attempt(self) -> None:
        """Raises `Waiting` if it cannot be safe, and `Unavailable` if another attempt may do better."""
        await self._hold()
        if await self._is_new():
            log.info("founding a new cluster")
            ranked = chosen = list(self._members)
            await self._order(chosen, "found")
        else:
            ranked = await self._line_up()
            chosen = ranked[: self._quorum]
            log.info("cold start with %s, of which the first has the best log", ", ".join(chosen))
            await self._order(chosen, "try")
        self._failures.update(chosen)
        await self._await_write(chosen)
        agreed = await self._await_agreement(chosen, spares=ranked[len(chosen) :])
        await self._order(set(self._members) - agreed, "release")
        await self._order(agreed, "open")
        self._failures.clear()
        self._forgive()

    async def salvage(self) -> None:
        """The last resort when too few folders are left for `attempt`: the best log alone is the cluster."""
        await self._hold()
        logs = voting_logs(usable_logs(self._reports, self._crashing()))
        logs = {name: each for name, each in logs.items() if any(each.position)}  # A blank one holds nothing.
        if not logs:
            raise Waiting("an intact copy of the refs")
        best = max(logs, key=lambda name: logs[name].position)
        self._failures[best] += 1
        await self._order([best], "salvage")
        await self._await_write([best])
        await self._order([best], "open")
        # Until it leads, a node's own cold start may stop it, and only a salvage can start it again.
        deadline = monotonic() + _TRIAL_S * self._failures[best]
        while not ((status := await self._supervisors.status(self._members[best])) and status.has_leader):
            if (status and status.refs != "serving") or monotonic() > deadline:
                raise Unavailable(f"etcd did not stay open on {best}")
            await asyncio.sleep(_POLL_S)

    async def _hold(self) -> None:
        reports = await asyncio.gather(*map(self._supervisors.hold, self._members.values()))
        self._reports = dict(zip(self._members, reports, strict=True))
        for name, report in self._reports.items():
            if report.zone != self._members[name].zone:
                raise Waiting(f"{name} to be started with the same cluster file as the others")
        await self._order(self._members, "confirm")

    async def _is_new(self) -> bool:
        if sum(report.may_found for report in self._reports.values()) < len(self._cluster.members()):
            return False
        return not any(
            status and status.joined for status in await self._supervisors.statuses(self._cluster.nodes)
        )

    def _crashing(self) -> set[str]:
        return {name for name, count in self._crashes.items() if count >= _CRASHES_OF_A_DAMAGED_FOLDER}

    def _forgive(self) -> None:
        self._crashes.clear()
        self._blanked.clear()

    async def _line_up(self) -> list[str]:
        members = self._cluster.members()
        try:
            ranked, blank = line_up(members, self._reports, self._failures, self._crashing(), self._blanked)
        except Waiting:
            self._forgive()  # their cause may pass, as a full disk does
            raise
        for name, identity in blank.items():
            self._blanked.add(name)
            await self._order([name], "blank", identity)
            del self._crashes[name]
        return ranked

    async def _await_write(self, chosen: list[str]) -> None:
        first = self._etcds.to(self._members[chosen[0]], "journal")
        deadline = monotonic() + _TRIAL_S * self._failures[chosen[0]]
        while True:
            await self._check_running(chosen)
            status = await first.gateway.status()
            if status and status.leader:
                with contextlib.suppress(Unavailable):
                    # No rejoin outlasts a hold, and a member that one meant to remove may be voting again.
                    await first.commit({}, {"cold-start": b"", **FREE_TURN})
                    return
            if monotonic() > deadline:
                raise Unavailable(f"{', '.join(chosen)} elected no leader")
            await asyncio.sleep(_POLL_S)

    async def _await_agreement(self, chosen: list[str], spares: list[str]) -> set[str]:
        """A quorum that is fit to serve. Since a write is committed, spares can safely break a tie."""
        comparer = Comparer(self._etcds, "cold-start", on_trial=self._members.values())
        running = [self._members[name] for name in chosen]
        deadline = monotonic() + _TRIAL_S * self._failures[chosen[0]]
        while True:
            overdue = monotonic() > deadline
            groups = await comparer.alike(running)
            statuses = dict(zip(running, await self._supervisors.statuses(running), strict=True))
            originals = {node for node, status in statuses.items() if status and not status.unchecked_copy}
            stopped = {node for node, status in statuses.items() if status and status.refs != "trial"}
            compared = set[Node]().union(*groups)
            all_heard = overdue or compared | stopped == set(running)
            # Copies add nothing to the word of the member that they came from.
            voices = [group & originals or {next(iter(group))} for group in groups]
            witnesses = await comparer.witnesses(voices, complete=all_heard and not spares)
            sound = next((group for group in groups if group & witnesses), set())
            if len(sound) >= self._quorum:
                if len(witnesses) == 1 < self._quorum:
                    await self._audit(*witnesses)
                return {node.name for node in sound}
            await self._check_running(chosen)
            if all_heard and spares:
                log.warning("the copies of the refs need more witnesses: %s", describe(groups))
                if sound:
                    await comparer.lead_from(sound, compared)
                await self._order(spares, "try")
                running += [self._members[name] for name in spares]
                spares, deadline = [], monotonic() + _TRIAL_S * self._failures[chosen[0]]
            elif all_heard and sound and len(sound) + len(groups) > self._quorum:
                # One member with each kind of damage may lend its vote: no other will confirm its answers.
                odd = [next(iter(voice)) for voice in voices if not voice & sound]
                return {node.name for node in [*sound, *odd][: self._quorum]}
            elif overdue:
                raise Waiting(
                    f"{self._quorum} equal copies of the refs, but found {describe(groups) or 'none'}; "
                    "put the original disks back"
                )
            await asyncio.sleep(_POLL_S)

    async def _audit(self, source: Node) -> None:
        if await self._etcds.proves_damaged(source, "journal"):
            raise Waiting(
                f"a sound copy of the refs: the only one, on {source.name}, is damaged; "
                "put the original disks back"
            )

    async def _check_running(self, names: list[str]) -> None:
        statuses = await self._supervisors.statuses([self._members[name] for name in names])
        # A node that is away may come back with another disk.
        self._blanked -= {name for name, status in zip(names, statuses, strict=True) if not status}
        stopped = [status.name for status in statuses if status and status.refs != "trial"]
        if stopped:
            await self._order(stopped, "confirm")  # fails if it stopped for any reason but a crash
            self._crashes.update(stopped)
            self._failures.update(stopped)
            raise Unavailable(f"etcd stopped on {', '.join(stopped)}")

    async def _order(self, names: Iterable[str], action: Action, identity: Identity | None = None) -> None:
        nodes: list[Node] = [self._members[name] for name in names]
        await asyncio.gather(
            *(
                self._supervisors.order(node, Order(self._reports[node.name].nonce, action, identity))
                for node in nodes
            )
        )
