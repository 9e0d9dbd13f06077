"""Racing a slow call against another."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from hedgerow.errors import Unavailable
from hedgerow.util.tasks import abandon

T = TypeVar("T")

_SLOW_SHARE = 0.1
_SLOW_BURST = 100.0
_HUNG_SECONDS = 5


class Hedging:
    """A budget for racing slow calls.

    While over a tenth of calls are slow, racing them would add to an overload. So only those that seem hung are raced.
    """

    def __init__(self) -> None:
        self._credit = _SLOW_BURST

    def has_credit(self) -> bool:
        return self._credit >= 1

    def delay(self, usual_seconds: float) -> float:
        return usual_seconds if self.has_credit() else usual_seconds + _HUNG_SECONDS

    def note(self, was_slow: bool) -> None:
        self._credit = min(max(self._credit + _SLOW_SHARE - was_slow, 0), _SLOW_BURST)


async def first_answer(attempts: Iterable[Callable[[], Awaitable[T]]], hedge_after: float | None) -> T:
    """Return the first result of attempts that start in turn, or raise the last `Unavailable`.

    The next one starts when one raises `Unavailable`, or when none has answered for `hedge_after` seconds.
    """
    failure = Unavailable("there is no node to ask")
    if hedge_after is None:
        for attempt in attempts:
            try:
                return await attempt()
            except Unavailable as error:
                failure = error
        raise failure

    waiting = iter(attempts)
    running: set[asyncio.Future[T]] = set()
    try:
        while True:
            following = next(waiting, None)
            if following is not None:
                running.add(asyncio.ensure_future(following()))
            elif not running:
                raise failure
            done, _ = await asyncio.wait(
                running, timeout=hedge_after if following else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in done:
                running.remove(task)
                try:
                    return task.result()
                except Unavailable as error:
                    failure = error
    finally:
        abandon(running)
