"""Compares a serving member with the others: every minute, and soon after a worker has asked for it."""

import contextlib
import random
from time import monotonic

from hedgerow.cluster.config import Node
from hedgerow.cluster.supervisor.agreement import Comparer
from hedgerow.cluster.supervisor.etcd import Connections
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd import COMPARE_KEY

_EVERY_S = 60.0
_MIN_REST_S = 2.0
_REST_PER_SECOND_SPENT = 5


class SelfCheck:
    def __init__(self, me: Node, members: list[Node], etcds: Connections) -> None:
        self._me = me
        self._others = [node for node in members if node != me]
        self._quorum = len(members) // 2 + 1
        self._etcds = etcds
        self._comparer = Comparer(etcds, me.zone)
        self._request = 0
        self._due_at = monotonic() + _EVERY_S * random.uniform(0.5, 1)
        self._rests_until = 0.0

    async def finds_damage(self) -> bool:
        """Whether a quorum agrees against this member. It compares only if that is due."""
        started = monotonic()
        if not self._others or started < self._rests_until:
            return False
        with contextlib.suppress(Unavailable):
            request = (await self._etcds.peek(self._me, COMPARE_KEY)).mod_revision
            if request != self._request:
                self._request, self._due_at = request, started
        if started < self._due_at:
            return False
        outvoted = await self._is_outvoted()
        now = monotonic()
        self._rests_until = now + min(max(_MIN_REST_S, _REST_PER_SECOND_SPENT * (now - started)), _EVERY_S)
        if outvoted is not None:
            self._due_at = now + _EVERY_S
        return bool(outvoted)

    async def _is_outvoted(self) -> bool | None:
        """Compare with one other member, and with all only if that one differs. None if it is still open."""
        others = await self._etcds.answering(self._others)
        random.shuffle(others)
        for some in (others[:1], others) if others else ():
            groups = await self._comparer.alike([*some, self._me])
            if any(self._me in group and len(group) > 1 for group in groups[:1]):
                return False
            if any(self._me in group for group in groups[1:]) and len(groups[0]) >= self._quorum:
                return True
        return None
