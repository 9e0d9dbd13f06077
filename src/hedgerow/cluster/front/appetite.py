"""A request is admitted by what it sent. If it then reads far more, it first waits for room at a second gate.

It holds nothing of that gate while it waits there, so requests that grow cannot block each other.
"""

import asyncio
from time import monotonic

from hedgerow.api.costs import COPIES
from hedgerow.cluster.front.admission import Gate, Place
from hedgerow.cluster.front.slow_log import Visit
from hedgerow.util import room

SIZE = 64, 768 << 20
"""The seats and bytes of each second gate."""
_FREE_BYTES = 512 << 10
_STREAMED_BYTES = 64 << 20
"""About what an operation holds at once of all that it compares, unless one read is larger."""


class Appetite:
    """One request runs inside `with`."""

    def __init__(self, visit: Visit, gate: Gate, *, keeps_all: bool, moves: bool) -> None:
        """One that `moves` gives up its first place, and has the second until its answer is sent."""
        assert visit.place
        self._visit, self._gate, self._keeps_all, self._moves = visit, gate, keeps_all, moves
        self._allowed_bytes = max(visit.place.weight, _FREE_BYTES)
        self._read_bytes = self._held_bytes = 0
        self._place: Place | None = None
        self._waiting: asyncio.Lock | None = None
        self._has_ended = False

    def __enter__(self) -> None:
        self._before = room.keeper.set(self._wait_for)

    def __exit__(self, *_: object) -> None:
        room.keeper.reset(self._before)
        del self._before
        self._has_ended = True  # Work that it started may outlast it.
        if self._place and self._moves:
            self._visit.place = self._place
        elif self._place:
            self._place.leave()

    async def _wait_for(self, size_bytes: int) -> None:
        self._read_bytes += size_bytes
        kept_bytes = self._read_bytes if self._keeps_all else min(self._read_bytes, _STREAMED_BYTES)
        self._held_bytes = max(self._held_bytes, size_bytes, kept_bytes)
        if self._lacks_room():
            self._waiting = self._waiting or asyncio.Lock()
            async with self._waiting:
                if self._lacks_room():
                    await self._grow()

    def _lacks_room(self) -> bool:
        return self._held_bytes > self._allowed_bytes and not self._has_ended

    async def _grow(self) -> None:
        gate, visit, began = self._gate, self._visit, monotonic()
        former, self._place, self._allowed_bytes = self._place, None, 0
        place = Place(gate, visit.token, gate.weight(COPIES * (held_bytes := self._held_bytes)))
        if self._moves and visit.place:
            visit.place.leave()
        if former:
            gate.charge(former, 0)  # Nobody else is let in before it has its turn again.
        try:
            await gate.admit(place, is_back=bool(former))
            visit.waited("room for what it reads", began)
            if not self._has_ended:
                self._place, self._allowed_bytes = place, max(place.weight // COPIES, held_bytes) * 3 // 2
        finally:
            if self._place is not place:
                place.leave()
