"""A branch's reservation: it holds back what would make a slow operation stale again, while that one retries."""

import asyncio
import time
from contextlib import suppress

from hedgerow.engine.batch import Proposal
from hedgerow.engine.lease import LAPSE_SECONDS
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.storage.refs import Refs
from hedgerow.tasks import spawn

_WATCH_SECONDS = 0.25


class Reservation:
    def __init__(self, refs: Refs) -> None:
        self._refs = refs
        self._owner: Proposal | None = None
        self._until = 0.0

    @property
    def owner(self) -> Proposal | None:
        return self._owner if time.monotonic() < self._until else None

    def claim(self, stale: Proposal) -> None:
        """A far slower operation takes over, since quick ones could otherwise hold it in turn for ever."""
        owner = self.owner
        if stale is owner or stale.reserve_seconds > 2 * (owner.reserve_seconds if owner else 0):
            self._owner, self._until = stale, time.monotonic() + stale.reserve_seconds
            if stale is not owner:
                spawn(self._watch(stale))

    def release(self, proposal: Proposal) -> None:
        """End it, if it is for this proposal's operation."""
        if self._owner and self._owner.op_id == proposal.op_id:
            self._owner = None

    def holds_back(self, proposal: Proposal) -> bool:
        if (owner := self.owner) is None:
            return False
        watched = owner.expected.keys()
        return not (watched.isdisjoint(proposal.change.flags) and watched.isdisjoint(proposal.change.shadows))

    async def _watch(self, owner: Proposal) -> None:
        """End it once the operation has an answer, or its lease is given up or lapses: no retry will come."""
        seen, heard = None, time.monotonic()
        await asyncio.sleep(_WATCH_SECONDS)
        while self.owner is owner:
            has_ended = False
            with suppress(Unavailable):
                answer, lease = await self._refs.get(records.OP + owner.op_id, owner.lease)
                has_ended = bool(answer or (seen and not lease))
                if lease != seen:
                    seen, heard = lease, time.monotonic()
            if self.owner is owner and (has_ended or time.monotonic() - heard > LAPSE_SECONDS):
                self.release(owner)
            await asyncio.sleep(_WATCH_SECONDS)
