"""Admission control: under overload, requests wait unread, and a log says where the slow ones waited."""

import asyncio
import logging
from collections import Counter, deque
from collections.abc import Iterator
from time import monotonic
from typing import Any, Literal, TypeAlias

from hedgerow.api.request import COPIES, DATA_BYTES, RequestClass
from hedgerow.cluster.calls.frames import Waits, waits
from hedgerow.util import memory

logger = logging.getLogger(__name__)


# ------------------------------------------------------------------------------------------------------------
# Admission: under overload, requests wait their turn unread, rather than all slowing down together.
#
# Each class of requests has a gate of its own, so none waits behind another. At a gate, tokens take turns. Turns
# alone would not help while those inside wait for something slow, so a gate also has spare room for modest tokens.

_Room: TypeAlias = Literal["usual", "spare", "guest", "large guest"]
AT_FULL_COST: tuple[_Room, ...] = "guest", "large guest"

_MIB = 1 << 20
SIZES: dict[RequestClass, tuple[int, int]] = {
    "heartbeat": (8192, 256 * _MIB),
    "ref": (512, 128 * _MIB),
    "write": (160, 256 * _MIB),
    "upload": (16, 56 * _MIB),
    "lookup": (32, 128 * _MIB),
    "listing": (32, 128 * _MIB),
    "scan": (8, 384 * _MIB),
    "question": (256, 128 * _MIB),
}
"""How many requests of each class a front works on at once, and the memory that they may take."""
GUEST_BYTES: dict[RequestClass, int] = {"upload": 768 * _MIB}
"""Few large writes fit the spare room. So a token that holds nothing may bring one as a *guest*, at its full cost."""
_LARGE_GUEST_BYTES = COPIES * DATA_BYTES
"""The room for guests that cost more than all of `GUEST_BYTES`. They come in only while the machine has twice the
memory that all admitted requests may need."""


class Gate:
    """A semaphore of bytes. The token that holds the least goes next, and its own requests go in order."""

    def __init__(self, slots: int, capacity_bytes: int, guest_bytes: int = 0) -> None:
        self.capacity_bytes = capacity_bytes
        self._least = capacity_bytes // slots
        self._most = capacity_bytes * 3 // 4
        """However large a request is, it leaves some room to the others."""
        self._guest_bytes = guest_bytes
        self._left: dict[_Room, int] = {
            "usual": capacity_bytes,
            "spare": capacity_bytes // 4,
            "guest": guest_bytes,
            "large guest": _LARGE_GUEST_BYTES,
        }
        """The bytes that are free in each room. Requests in the other rooms delay nobody who waits for the usual
        one."""
        self._costs_bytes = 0
        self._held: dict[str, int] = {}
        self._waiting: dict[str, deque[tuple[Place, asyncio.Future[None]]]] = {}

    @property
    def waiting(self) -> int:
        return sum(map(len, self._waiting.values()))

    def weight(self, size_bytes: int) -> int:
        return self._least if size_bytes < self._least else min(size_bytes, self._most)

    def admit_now(self, place: "Place") -> bool:
        if self._waiting or place.weight > self._left["usual"]:
            return False
        self._give(place, "usual", place.weight)
        return True

    async def admit(self, place: "Place", is_back: bool = False) -> None:
        """Wait for room. A request that was admitted before, and `is_back`, goes first among its token's."""
        turn = asyncio.get_running_loop().create_future()
        queue = self._waiting.setdefault(place.token, deque())
        (queue.appendleft if is_back else queue.append)((place, turn))
        self.admit_waiting()
        await turn

    def _give(self, place: "Place", room: _Room, size_bytes: int) -> None:
        """Give room to a place that holds none."""
        place.room, place.held, token = room, size_bytes, place.token
        self._costs_bytes += place.cost_bytes
        self._left[room] -= size_bytes
        self._held[token] = self._held.get(token, 0) + size_bytes

    def take_back(self, place: "Place") -> None:
        """Take back all that a place holds, without admitting anybody."""
        if held := place.held:
            place.held = 0
            self._costs_bytes -= place.cost_bytes
            self._left[place.room] += held
            if left := self._held.pop(place.token) - held:
                self._held[place.token] = left

    def resize(self, place: "Place", size_bytes: int) -> None:
        self.take_back(place)
        if size_bytes:
            self._give(place, place.room, size_bytes)
        if self._waiting:
            self.admit_waiting()

    def admit_waiting(self) -> None:
        while self._waiting:
            if not self._admit_first(min(self._waiting, key=lambda each: self._held.get(each, 0)), "usual"):
                break
        for token in list(self._waiting):
            for room in "spare", *(AT_FULL_COST if self._guest_bytes else ()):
                while token in self._waiting and self._admit_first(token, room):
                    pass

    def _fits(self, place: "Place", room: _Room) -> bool:
        """Whether a request fits this room. A token gets no more of the spare room than it leaves to others."""
        held, left, cost = self._held.get(place.token, 0), self._left[room], place.cost_bytes
        if room not in AT_FULL_COST:
            return place.weight <= left - held * (room == "spare")
        if held or cost > left:
            return False
        return room == "guest" or (
            cost > self._guest_bytes and 2 * (self._costs_bytes + cost) <= memory.spare_bytes()
        )

    def _admit_first(self, token: str, room: _Room) -> bool:
        """Admit a token's first request if it fits this room, or drop it if it was cancelled. Returns whether it left
        the queue."""
        place, turn = (queue := self._waiting[token])[0]
        if not turn.cancelled():
            if not self._fits(place, room):
                return False
            self._give(place, room, place.cost_bytes if room in AT_FULL_COST else place.weight)
            turn.set_result(None)
        queue.popleft()
        del self._waiting[token]
        if queue:  # Of the tokens that hold as much, it is now the last.
            self._waiting[token] = queue
        return True


class Place:
    """One request's place at a gate. Whoever makes it must `leave` it in the end, even if its wait was cancelled."""

    __slots__ = ("cost_bytes", "gate", "held", "is_back", "room", "token", "weight")

    def __init__(self, gate: Gate, token: str, weight: int, cost_bytes: int = 0) -> None:
        self.gate, self.token, self.weight = gate, token, weight
        self.held, self.is_back = 0, False
        self.cost_bytes = cost_bytes if cost_bytes > weight else weight
        self.room: _Room = "usual"

    def keep(self, size_bytes: int) -> None:
        """Hold just this much from now on. The memory is already in use, so this does not wait for room."""
        self.gate.resize(self, size_bytes)

    def leave(self) -> None:
        self.gate.resize(self, 0)


# ------------------------------------------------------------------------------------------------------------
# The log of slow requests, with where each one waited.

SLOW_SECONDS = 1.0
STUCK_SECONDS = 20.0
"""A request that has run for this long is logged at once, since it may never end."""
QUIET_SECONDS = 10.0
"""The least time between two lines about one kind of request."""
_LEAST_SECONDS = 0.005


class Visit:
    """One request's time in a front. It must be made in the task that serves the request."""

    __slots__ = ("began", "name", "node", "place", "release", "task", "token", "waits")

    def __init__(self, name: str, node: str) -> None:
        self.name, self.node, self.token = name, node, "nobody"
        self.release = ""
        """The client's release, once the token is known. It stays empty if another front handed the request over."""
        self.began, self.task, self.waits = monotonic(), asyncio.current_task(), Waits()
        self.place: Place | None = None
        waits.set(self.waits)

    def waited(self, stage: str, since: float) -> None:
        if (seconds := monotonic() - since) > _LEAST_SECONDS:
            self.waits.add("front", stage, self.node, seconds)


class SlowLog:
    def __init__(self) -> None:
        self.running: set[Visit] = set()
        self._quiet_until: dict[tuple[str, bool], float] = {}
        self._left_out = Counter[tuple[str, bool]]()

    def end(self, visit: Visit, outcome: str) -> None:
        self.running.discard(visit)
        if monotonic() - visit.began > SLOW_SECONDS:
            self._log(visit, outcome, True)

    async def watch_forever(self) -> None:
        while True:
            await asyncio.sleep(STUCK_SECONDS / 4)
            for visit in [each for each in self.running if monotonic() - each.began > STUCK_SECONDS]:
                self.running.remove(visit)
                where = " > ".join(_awaits(visit.task and visit.task.get_coro()))
                self._log(visit, f"still in {where}", False)

    def _log(self, visit: Visit, state: str, has_ended: bool) -> None:
        key, now = (visit.name, has_ended), monotonic()
        if now < self._quiet_until.get(key, 0):
            self._left_out[key] += 1
            return
        self._quiet_until[key] = now + QUIET_SECONDS
        others = self._left_out.pop(key, 0)
        logger.info(
            "slow request: %s of %s, %.3f s, %s. It waited for: %s%s",
            visit.name,
            visit.token,
            now - visit.began,
            state,
            str(visit.waits) or "nothing but this front's own work",
            f". {others:,} more were not logged" if others else "",
        )


def _awaits(coroutine: Any) -> Iterator[str]:
    while frame := getattr(coroutine, "cr_frame", None):
        yield f"{frame.f_code.co_qualname}:{frame.f_lineno}"
        coroutine = coroutine.cr_await


# ------------------------------------------------------------------------------------------------------------
# Admission for large reads. A request is first admitted by the bytes that it sent. If it then reads far more,
# it waits for room at a second gate.
#
# It holds nothing of that gate while it waits there, so requests that grow cannot block each other.

READ_GATE_SIZE = 64, 768 << 20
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
READ_GATE_NAMES = frozenset(_GATES.values())
READ_CLASSES = frozenset(_GATES)


class ReadAdmission:
    """Admits what one request reads. It is the request's `tasks.room_keeper` until `end`. Most requests read too
    little to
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
