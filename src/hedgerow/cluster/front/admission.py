"""Admission: under overload, requests wait their turn unread, rather than all slowing down together."""

import asyncio
from collections import deque


class Gate:
    """A first-come semaphore with weights. A request heavier than the whole gate passes alone."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._used = 0
        self._waiting: deque[tuple[int, asyncio.Future[None]]] = deque()

    @property
    def waiting(self) -> int:
        return len(self._waiting)

    async def enter(self, weight: int = 1) -> "Place":
        weight = min(weight, self._capacity)
        if not self._waiting and self._used + weight <= self._capacity:
            self._used += weight
            return Place(self, weight)
        turn = asyncio.get_running_loop().create_future()
        self._waiting.append((weight, turn))
        try:
            await turn
        except asyncio.CancelledError:
            self.leave(0 if turn.cancelled() else weight)
            raise
        return Place(self, weight)

    def leave(self, weight: int) -> None:
        self._used -= weight
        self._admit()

    def _admit(self) -> None:
        while self._waiting:
            weight, turn = self._waiting[0]
            if not turn.cancelled():
                if self._used + weight > self._capacity:
                    return
                self._used += weight
                turn.set_result(None)
            self._waiting.popleft()


class Place:
    """It is given up at the end of a `with` block."""

    def __init__(self, gate: Gate, weight: int) -> None:
        self._gate = gate
        self._weight = weight

    def __enter__(self) -> None:
        pass

    def __exit__(self, *_: object) -> None:
        self._gate.leave(self._weight)
