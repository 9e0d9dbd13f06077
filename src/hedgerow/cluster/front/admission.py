"""Admission: under overload, requests wait their turn unread, rather than all slowing down together.

Each class of requests has a gate of its own, so none waits behind another. At a gate, tokens take turns.
Turns alone would not help while those inside wait for something slow, so a gate also has spare room for modest tokens.
"""

import asyncio
from collections import deque
from typing import Literal, TypeAlias

from hedgerow.api.request import COPIES, DATA_BYTES, RequestClass
from hedgerow.util import memory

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

    def __init__(self, seats: int, capacity_bytes: int, guest_bytes: int = 0) -> None:
        self.capacity_bytes = capacity_bytes
        self._least = capacity_bytes // seats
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
