"""A request is admitted by what it sent. If it then reads far more, it first waits for room at a second gate.

It holds nothing of that gate while it waits there, so requests that grow cannot block each other.
"""

import asyncio
from time import monotonic

from hedgerow.api.request import COPIES, RequestClass
from hedgerow.cluster.front.admission import Gate, Place
from hedgerow.cluster.front.slow_log import Visit

SIZE = 64, 768 << 20
"""How many requests each second gate admits at once, and the memory that they may take."""
_FREE_BYTES = 512 << 10
_STREAMED_BYTES = 64 << 20
"""About what an operation holds at once of all that it compares, unless one read is larger."""
_GATES: dict[RequestClass, str] = {
    "lookup": "answer",
    "scan": "answer",
    "listing": "comparison",
    "ref": "comparison",
    "write": "comparison",
    "upload": "comparison",
}
GATE_NAMES = frozenset(_GATES.values())
CLASSES = frozenset(_GATES)


class Appetite:
    """Admits what one request reads. It is the request's `room.keeper` until `end`. Most requests read too little to
    wait."""

    _read_bytes = _held_bytes = 0
    _place: Place | None = None
    _waiting: asyncio.Lock | None = None
    _has_ended = False

    def __init__(
        self, visit: Visit, weight: int, gates: dict[str, Gate], request_class: RequestClass
    ) -> None:
        self._visit, self._gates, self._class = visit, gates, request_class
        self._allowed_bytes = weight if weight > _FREE_BYTES else _FREE_BYTES

    @property
    def _moves(self) -> bool:
        """Whether the request gives up its place at the first gate, and keeps that at the second until its answer is
        sent."""
        return self._class == "lookup"

    def end(self) -> None:
        self._has_ended = True  # Work that it started may outlast it.
        if not self._place:
            return
        if self._moves:
            self._visit.place = self._place
        else:
            self._place.leave()

    async def __call__(self, size_bytes: int) -> None:
        self._read_bytes += size_bytes
        keeps_all = _GATES[self._class] == "answer"
        kept_bytes = self._read_bytes if keeps_all else min(self._read_bytes, _STREAMED_BYTES)
        self._held_bytes = max(self._held_bytes, size_bytes, kept_bytes)
        if self._lacks_room():
            self._waiting = self._waiting or asyncio.Lock()
            async with self._waiting:
                if self._lacks_room():
                    await self._grow()

    def _lacks_room(self) -> bool:
        return self._held_bytes > self._allowed_bytes and not self._has_ended

    async def _grow(self) -> None:
        gate, visit, began = self._gates[_GATES[self._class]], self._visit, monotonic()
        former, self._place, self._allowed_bytes = self._place, None, 0
        place = Place(gate, visit.token, gate.weight(COPIES * (held_bytes := self._held_bytes)))
        if self._moves and visit.place:
            visit.place.leave()
        if former:
            gate.take_back(former)  # Nobody else is let in before it has its turn again.
        try:
            await gate.admit(place, is_back=bool(former))
            visit.waited("room for what it reads", began)
            if not self._has_ended:
                self._place, self._allowed_bytes = place, max(place.weight // COPIES, held_bytes) * 3 // 2
        finally:
            if self._place is not place:
                place.leave()
