"""Notices that the ref store needs a cold start, and then leads one or says what prevents it."""

import asyncio
import logging

from hedgerow.cluster.config import Cluster, Node, majority
from hedgerow.cluster.supervisor.cold_start import ColdStart
from hedgerow.cluster.supervisor.etcd import Connections
from hedgerow.cluster.supervisor.member import Member
from hedgerow.cluster.supervisor.protocol import Supervisors, Waiting
from hedgerow.errors import Unavailable

_POLL_S = 0.1
_LEADERLESS_POLLS = 150
"""After this many, a quorum that runs but elects no leader gets a cold start too."""
_RETRY_S = 3.0

log = logging.getLogger(__name__)


class Lookout:
    def __init__(
        self, cluster: Cluster, me: Node, member: Member, supervisors: Supervisors, etcds: Connections
    ) -> None:
        self.waiting_for: str | None = None
        self._members = cluster.members()
        self._quorum = majority(self._members)
        self._me = me
        self._member = member
        self._supervisors = supervisors
        self._cold_start = ColdStart(cluster, supervisors, etcds)
        self._leaderless_polls = 0

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_POLL_S)
            if self._member.state == "serving" and self._member.has_leader:
                self.waiting_for, self._leaderless_polls = None, 0
            else:
                await self._look()

    async def _look(self) -> None:
        statuses = await self._supervisors.statuses(self._members)
        absent = [node.name for node, status in zip(self._members, statuses, strict=True) if status is None]
        serving = [status for status in statuses if status and status.refs == "serving"]
        led = any(status.has_leader for status in serving)
        self._leaderless_polls = 0 if led or absent else self._leaderless_polls + 1
        if self._member.dispute and self._member.dispute.can_testify and not absent:
            await self._lead()
        elif led or (len(serving) >= self._quorum and self._leaderless_polls < _LEADERLESS_POLLS):
            self.waiting_for = None
        elif absent:
            self.waiting_for = (
                f"{', '.join(absent)}: with no quorum, the refs start only when every member is present"
            )
        elif self._me != self._members[0]:
            leading = statuses[0]
            self.waiting_for = leading.waiting_for if leading else None
        else:
            await self._lead()

    async def _lead(self) -> None:
        self.waiting_for, self._leaderless_polls = None, 0
        try:
            await self._cold_start.attempt()
        except Waiting as waiting:
            self.waiting_for = str(waiting)
            await asyncio.sleep(_RETRY_S)
        except Unavailable as error:
            log.warning("the cold start will be tried again: %s", error)
