"""How long a front gathers what it has for the index. See `journal/the-index-by-rounds.md`."""

import math
from collections.abc import Callable

from hedgerow.util.tasks import Cache

_BEAT_SECONDS = 1.2e-6
"""The interval grows by this for each announcement that the cluster's holders hear in a second. That is 43 ms at 3,000
writes and twelve holders."""
_STAGING_SHARE = 0.25
"""The interval may be this share of the time that writes take to be stored and logged. Under overload that is long, and
a longer interval hardly shows."""
_SHORTEST_SECONDS, _LONGEST_SECONDS = 0.003, 0.1
_CROWD = 16
"""`_STAGING_SHARE` applies only while so many writes are being stored at once. A few callers would just be slowed."""
_SAMPLE_SECONDS = 0.25
_STALE_SECONDS = 2
_HALF_LIFE_SECONDS = 0.5
_NEWS_WEIGHT = 0.1
_REMEMBERED = 4096


class Beat:
    """The least time between a front's rounds. The numbers of its own segments show how busy the cluster is."""

    def __init__(self, holders: Callable[[], int]) -> None:
        self._holders = holders
        self._announced_at: Cache[float] = Cache(_REMEMBERED)
        self._number = 0
        self._noted_at = -math.inf
        self._seconds = self._staging_seconds = self._rate = 0.0

    def note_announced(self, object: str, now: float) -> None:
        self._announced_at.put(object, now, 1)

    def note_logged(self, object: str, number: int, now: float) -> bool:
        """Note a segment's number, and return whether this process has just written it. A merge may ask about any
        segment."""
        if (announced_at := self._announced_at.get(object)) is None:
            return False
        self._announced_at.discard(object)
        staging_seconds = min(now - announced_at, _STALE_SECONDS)
        self._staging_seconds += (staging_seconds - self._staging_seconds) * _NEWS_WEIGHT
        if (passed := now - self._noted_at) >= _SAMPLE_SECONDS:
            # A stall must not end the rounds, which are needed most just after it.
            rate = self._rate = max(
                (number - self._number) / passed, self._rate * 0.5 ** (passed / _HALF_LIFE_SECONDS)
            )
            seconds = rate * self._holders() * _BEAT_SECONDS
            if rate * self._staging_seconds >= _CROWD:
                seconds = max(seconds, self._staging_seconds * _STAGING_SHARE)
            self._seconds = min(seconds, _LONGEST_SECONDS) if seconds >= _SHORTEST_SECONDS else 0
            self._number, self._noted_at = number, now
        return True

    def seconds(self, now: float) -> float:
        """The interval between rounds, which is 0 unless the cluster is busy."""
        return self._seconds if now - self._noted_at < _STALE_SECONDS else 0
