"""Tells a serving member that hangs from one that is only slow."""

import asyncio
from time import monotonic

from hedgerow.errors import Unavailable
from hedgerow.storage.etcd import COMPARE_KEY, EtcdRefs
from hedgerow.storage.etcd_gateway import Status

_POLL_S = 0.1
_MAX_STEP_S = 1.0
"""A poll counts for no more, so that a pause of the whole node does not look like a hang."""
_SLOW_S = 3.0
_HASHED_BYTES_PER_S = 50 << 20
"""A member applies nothing while it hashes. This is a tenth of the usual speed."""


class Pulse:
    def __init__(self, refs: EtcdRefs) -> None:
        self.has_leader = False
        self.status: Status | None = None
        """The member's last answer."""
        self.silent_s = 0.0
        """For how long it has neither served a read, nor shown that it keeps up with its log."""
        self._refs = refs

    @property
    def database_bytes(self) -> int:
        return self.status.db_size if self.status else 0

    def is_overdue(self) -> bool:
        """Whether it has been silent for longer than load and hashing explain. One that is starting never is."""
        return bool(self.status) and self.silent_s > _SLOW_S + self.database_bytes / _HASHED_BYTES_PER_S

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            reading: asyncio.Task[bool] | None = None
            polled_at = monotonic()
            while True:
                status = await self._refs.gateway.status()
                served = False
                if reading and reading.done():
                    served, reading = reading.result(), None
                if not status and not reading:
                    reading = tasks.create_task(self._read())
                step_s, polled_at = min(monotonic() - polled_at, _MAX_STEP_S), monotonic()
                self.silent_s = (
                    0.0 if served or (status and self._applies(status)) else self.silent_s + step_s
                )
                self.has_leader = bool(status.leader) and self.silent_s <= _MAX_STEP_S if status else served
                self.status = status or self.status
                await asyncio.sleep(5 * _POLL_S if status and self.has_leader else _POLL_S)

    def _applies(self, status: Status) -> bool:
        applied = status.raft_applied_index
        return applied >= status.raft_index or not self.status or applied != self.status.raft_applied_index

    async def _read(self) -> bool:
        """A status gets half a second, which a busy member may always miss. This gets several."""
        try:
            await self._refs.get(COMPARE_KEY)
        except Unavailable:
            return False
        return True
