"""Compares a serving member with the others: as soon as anyone has seen damage, and otherwise rarely.

A member applies no writes while it hashes. Two members vouch for every answer, so the routine comparison
protects no answer: it only finds damage that nothing reads.
"""

import asyncio
import contextlib
import random
from time import monotonic

from hedgerow.cluster.config import Node, majority
from hedgerow.cluster.supervisor.agreement import Comparer
from hedgerow.cluster.supervisor.etcd import Connections
from hedgerow.cluster.supervisor.protocol import Checks
from hedgerow.cluster.supervisor.pulse import Pulse
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd import COMPARE_KEY

_MIN_ROUTINE_S = 60.0
_ROUTINE_BYTES_PER_S = 64 << 10
_POLL_S = 0.25
_REST_PER_SECOND_SPENT = 5


class SelfCheck:
    def __init__(self, me: Node, members: list[Node], etcds: Connections, pulse: Pulse) -> None:
        self.checks: Checks | None = None
        """None until the member has been asked for the latest request."""
        self._me = me
        self._others = [node for node in members if node != me]
        self._quorum = majority(members)
        self._etcds = etcds
        self._pulse = pulse
        self._comparer = Comparer(etcds, me.zone)

    async def run(self) -> None:
        """Raises once a quorum agrees against this member."""
        checks = Checks()
        compared_at = rests_until = monotonic()
        spread = random.uniform(0.5, 1)
        while True:
            with contextlib.suppress(Unavailable):
                checks.asked = (await self._etcds.peek(self._me, COMPARE_KEY)).mod_revision
                self.checks = checks
            started = monotonic()
            routine_s = spread * max(_MIN_ROUTINE_S, self._pulse.database_bytes / _ROUTINE_BYTES_PER_S)
            urgent = checks.passed != checks.asked
            due = started >= rests_until if urgent else started >= compared_at + routine_s
            if due and self._pulse.has_leader:
                await self._compare(checks, urgent)
                compared_at = monotonic()
                rest_s = min(_REST_PER_SECOND_SPENT * (compared_at - started), _MIN_ROUTINE_S)
                rests_until = compared_at + rest_s
            await asyncio.sleep(_POLL_S)

    async def _compare(self, checks: Checks, urgent: bool) -> None:
        """Compare with one other member, and with all only if a doubt remains."""
        if not self._others:
            checks.passed = checks.asked
            return
        others = await self._etcds.answering(self._others)
        random.shuffle(others)
        for some in (others[:1], others) if others else ():
            groups = await self._comparer.alike([*some, self._me], urgent)
            if len(groups) > 1 and not urgent:
                checks.passed, urgent = None, True
                with contextlib.suppress(Unavailable):  # the other one may be the damaged one
                    await self._comparer.ask_all(some[0])
            if any(self._me in group and len(group) > 1 for group in groups[:1]):
                checks.passed = checks.asked
                return
            if any(self._me in group for group in groups[1:]) and len(groups[0]) >= self._quorum:
                raise Unavailable("its database differs from the majority's")
            if not urgent:
                return
