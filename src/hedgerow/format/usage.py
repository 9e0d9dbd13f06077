"""The sums of the log's segments, in bytes before coding."""

from collections import Counter
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import Segment

KEY = "usage"


class Usage(msgspec.Struct, frozen=True, array_like=True):
    """Of the segments up to number `upto` that are neither erased nor `leaving`."""

    upto: int = 0
    by_token: dict[str, int] = {}
    by_producer: dict[str, int] = {}
    leaving: tuple[int, ...] = ()
    """Segments that are being erased. So one is taken off once, however often its erasure is begun."""
    erasures: int = 0
    """How often `leaving` has changed."""

    def plus(self, segments: Iterable[Segment], sign: int = 1) -> "Usage":
        tokens, producers = Counter(self.by_token), Counter(self.by_producer)
        for segment in segments:
            tokens[segment.token] += sign * segment.likely_bytes
            producers[segment.producer or ROW_PRODUCER] += sign * segment.likely_bytes
        return replace(self, by_token=dict(+tokens), by_producer=dict(+producers))
