"""Retires a member whose files were deleted under it.

It goes on from the open files, with the right contents, so no comparison finds it. But its writes are on no disk,
and as the leader it can fill no new member, since etcd opens its database again by name to send it.
"""

import asyncio
import contextlib
import logging
import random

from hedgerow.cluster.config import Node, majority
from hedgerow.cluster.supervisor.agreement import Comparer
from hedgerow.cluster.supervisor.etcd import Connections, Etcd
from hedgerow.cluster.supervisor.protocol import Status, Supervisors
from hedgerow.errors import Unavailable

_POLL_S = 0.5

log = logging.getLogger(__name__)


class LostFiles:
    def __init__(
        self, me: Node, members: list[Node], etcd: Etcd, etcds: Connections, supervisors: Supervisors
    ) -> None:
        self.found = False
        self._me = me
        self._others = [node for node in members if node != me]
        self._quorum = majority(members)
        self._etcd = etcd
        self._comparer = Comparer(etcds, me.zone)
        self._supervisors = supervisors

    async def run(self) -> None:
        """Raises once files are lost and the others can do without this member. Until then it may not lead."""
        before: set[str] = set()
        while True:
            await asyncio.sleep(_POLL_S)
            # etcd deletes an old log a moment before it closes it, so one look proves nothing.
            now = await asyncio.to_thread(self._etcd.lost_files)
            lost, before = now & before, now
            if lost and not self.found:
                log.error("files of the running etcd member are gone: %s", ", ".join(sorted(lost)))
            was_found, self.found = self.found, bool(lost)
            if was_found and self.found:  # Another that lost files at the same time has said so by now.
                await self._make_way()

    async def _make_way(self) -> None:
        statuses = await self._supervisors.statuses(self._others)
        sound = [node for node, status in zip(self._others, statuses, strict=True) if _is_sound(status)]
        if sound:
            with contextlib.suppress(Unavailable):
                await self._comparer.lead_from({random.choice(sound)}, {self._me})
        if len(sound) >= self._quorum:
            raise Unavailable("it has lost files")


def _is_sound(status: Status | None) -> bool:
    return bool(status and status.has_leader and status.checks and status.checks.passed is not None)
