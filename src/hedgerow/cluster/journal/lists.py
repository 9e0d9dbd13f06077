"""Calls of one kind that a process makes at about one time travel as one. Each is answered as if alone."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextvars import Context
from functools import partial
from time import monotonic
from typing import Generic, TypeAlias, TypeVar

from hedgerow.cluster.calls.traffic import Waits, waits
from hedgerow.util.tasks import spawn

T = TypeVar("T")
U = TypeVar("U")

MOST_BYTES = 128 << 10
"""A list ends with the call that brings it to this, so that it holds no loop for long."""

_Calls: TypeAlias = list[tuple[T, asyncio.Future[U], Waits | None, float]]
"""Each call's item, its answer, the request that waits for it, and since when."""


class Lists(Generic[T, U]):
    def __init__(
        self,
        send: Callable[[list[T]], Awaitable[Iterable[U]]],
        when_due: Callable[[Callable[[], object]], object],
        label: Callable[[], tuple[str, str, str]],
    ) -> None:
        """`send` gives a result for each item, and what it raises goes to them all. Lists leave in order.

        `label` gives the role, the method and the node, for the log of slow requests.
        """
        self._send = send
        self._when_due = when_due
        self._label = label
        self._calls: _Calls[T, U] = []
        self._room_bytes = 0

    def add(self, item: T, size_bytes: int) -> asyncio.Future[U]:
        if self._room_bytes <= 0:
            self._calls, self._room_bytes = [], MOST_BYTES
            self._when_due(partial(Context().run, self._start, self._calls))
        answer: asyncio.Future[U] = asyncio.Future()
        self._calls.append((item, answer, waits.get(), monotonic()))
        self._room_bytes -= size_bytes
        return answer

    def _start(self, calls: _Calls[T, U]) -> None:
        if calls is self._calls:
            self._calls, self._room_bytes = [], 0
        spawn(self._run(calls))

    async def _run(self, calls: _Calls[T, U]) -> None:
        try:
            for (_, answer, _, _), result in zip(
                calls, await self._send([it[0] for it in calls]), strict=True
            ):
                if not answer.done():
                    answer.set_result(result)
        except Exception as error:
            for _, answer, _, _ in calls:
                if not answer.done():
                    answer.set_exception(error)
        finally:
            now, label = monotonic(), self._label()
            for _, answer, request, began in calls:
                answer.cancel()  # It is done, unless the loop is closing.
                if request:
                    request.add(*label, now - began)
