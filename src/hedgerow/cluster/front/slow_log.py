"""The log of slow requests, with where each one waited."""

import asyncio
import logging
from collections import Counter
from collections.abc import Iterator
from time import monotonic
from typing import Any

from hedgerow.cluster.calls.traffic import Waits, waits
from hedgerow.cluster.front.admission import Place

SLOW_SECONDS = 1.0
STUCK_SECONDS = 20.0
"""A request that has run for this long is logged at once, since it may never end."""
QUIET_SECONDS = 10.0
"""The least time between two lines about one kind of request."""
_LEAST_SECONDS = 0.005

logger = logging.getLogger(__name__)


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
