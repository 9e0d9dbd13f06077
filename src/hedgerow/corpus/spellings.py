"""An id holds a part's times as its table wrote them, without their unit. This finds the ids that may mean one part."""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable
from functools import lru_cache
from operator import itemgetter
from typing import Literal

from hedgerow.corpus.model import Segment
from hedgerow.corpus.payloads import shape_of

SAME_WITHIN_S = 0.001  # the coarsest unit
Match = Literal["part", "start"]
"""Both times agree in one unit, or only the first sample does, which may be chance."""
_start = itemgetter(0)


class Spellings:
    def __init__(self, times_under: Callable[[str], Iterable[tuple[float, float | None, str]]]) -> None:
        """That gives the start, the duration and the id of each part of the recording of a name."""
        self._parts = lru_cache(64)(lambda name: sorted(times_under(name), key=_start))
        self._shape = lru_cache(8)(shape_of)

    def of(self, segment: Segment, name: str) -> dict[str, Match]:
        found: dict[str, Match] = {}
        if not (parts := self._parts(name)) or not (shape := self._shape(segment.recording)):
            return found
        for units in 1, 1000, shape.rate:  # in a second
            first = bisect_left(parts, (segment.start - SAME_WITHIN_S) * units, key=_start)
            last = bisect_right(parts, (segment.start + SAME_WITHIN_S) * units, key=_start)
            for start, duration, sample in parts[first:last]:
                if (
                    duration
                    and segment.duration
                    and abs(duration / units - segment.duration) <= SAME_WITHIN_S
                ):
                    found[sample] = "part"
                elif abs(start / units - segment.start) * shape.rate < 1:
                    found.setdefault(sample, "start")
        return found
