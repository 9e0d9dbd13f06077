"""Whether this node is cut off from the others, as against waiting for refs that are slow for everyone."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from time import monotonic

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.settings.config import Node, majority
from hedgerow.errors import Unavailable
from hedgerow.util.tasks import abandon, spawn

ALIVE = Method[None, None]("journal", "alive")
_FRESH_SECONDS = 0.25


class Reach:
    """Whether this process reaches a majority of the journal's members. Any answer from the leader proves that, and
    without one the members are asked."""

    def __init__(self, peers: Peers, members: Callable[[], list[Node]]) -> None:
        self._peers = peers
        self._members = members
        self._proved_at = self._doubted_at = 0.0
        self._asking: asyncio.Task[None] | None = None

    def prove(self) -> None:
        self._proved_at = monotonic()

    def is_lost(self) -> bool:
        """Whether the members that the last call of this method asked have yet to answer. Call it at intervals."""
        is_lost = self._doubted_at > self._proved_at
        if monotonic() - self._proved_at > _FRESH_SECONDS and (not self._asking or self._asking.done()):
            self._doubted_at, self._asking = monotonic(), spawn(self._ask_around())
        return is_lost

    async def _ask_around(self) -> None:
        calls = [spawn(ALIVE.call(self._peers, member, None)) for member in self._members()]
        lacking = majority(calls)
        try:
            for call in asyncio.as_completed(calls):
                with suppress(Unavailable):
                    await call
                    if not (lacking := lacking - 1):
                        return self.prove()
        finally:
            abandon(calls)
