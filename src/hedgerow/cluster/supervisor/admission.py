"""Lets a member copy the leader's database on the trial port, and moves it to the workers' port if that is sound."""

import asyncio
import contextlib
import logging
from time import monotonic

from hedgerow.cluster.config import Node
from hedgerow.cluster.supervisor.agreement import Comparer, describe
from hedgerow.cluster.supervisor.etcd import ClientPort, Connections, Etcd
from hedgerow.cluster.supervisor.folder import Folder
from hedgerow.errors import Unavailable

_POLL_S = 0.05
_CATCH_UP_S = 600.0
_COMPARE_S = 10.0

log = logging.getLogger(__name__)


class Admission:
    def __init__(self, me: Node, others: list[Node], least: int, etcds: Connections) -> None:
        """`others` are the voters, of which `least` must be heard."""
        self._me = me
        self._others = others
        self._least = least
        self._etcds = etcds
        self._comparer = Comparer(etcds, me.zone, on_trial=[me])

    async def compare(self, *extra: Node) -> tuple[list[set[Node]], set[Node]]:
        """The groups among the other voters and `extra`, and the voters that are sound."""
        deadline = monotonic() + _COMPARE_S
        while monotonic() < deadline:
            present = await self._etcds.answering(self._others)
            if len(present) >= self._least:
                groups = await self._comparer.alike([*present, *extra])
                voices = [voice for group in groups if (voice := group - set(extra))]
                if sum(map(len, voices)) >= self._least and set[Node]().union(*groups) >= set(extra):
                    if len(groups) > 1:
                        log.warning("the copies of the refs differ: %s", describe(groups))
                    return groups, await self._comparer.witnesses(voices, complete=True)
            await asyncio.sleep(_POLL_S)
        raise Unavailable("too few members could be compared")

    async def run(self, etcd: Etcd, folder: Folder) -> None:
        await etcd.start("journal")
        await self._catch_up(etcd, folder, "journal")
        copies = etcd.copies
        groups, witnesses = await self.compare(self._me)
        sound = any(self._me in group and group & witnesses for group in groups)
        if sound and sum(map(len, groups)) == 2 <= len(self._others):
            # Only the leader answered. With the other one failed it must be sound, but we can look.
            sound = not await self._etcds.proves_damaged(self._me, "journal")
        await etcd.stop()
        if not sound or etcd.copies != copies:
            raise Unavailable(f"its copy of the refs is not shown to be sound: {describe(groups)}")
        folder.mark_checked()
        await etcd.start("etcd")
        await self._catch_up(etcd, folder, "etcd")
        if len(groups) > 1:
            with contextlib.suppress(Unavailable):
                await self._comparer.ask_all(next(iter(witnesses)))

    async def _catch_up(self, etcd: Etcd, folder: Folder, port: ClientPort) -> None:
        """A member answers once it has applied its own announcement, and so all that came before it started."""
        deadline = monotonic() + _CATCH_UP_S
        copies = etcd.copies
        while True:
            if await self._etcds.to(self._me, port).gateway.status():
                return
            if etcd.copies > copies and folder.has_applied_snapshot():
                # A member serves once it sees its own announcement in the log. If the snapshot
                # swallowed that, it waits 6 s before it announces itself again. A restart is quicker.
                copies = etcd.copies
                await etcd.start(port)
            if not etcd.running or monotonic() > deadline:
                raise Unavailable("it stopped, or never caught up")
            await asyncio.sleep(_POLL_S)
