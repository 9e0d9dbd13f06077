"""What a detach named. It leaves no revision in a cell that was empty, but must still keep out results in hand.

A commit that is a detach has `detached`: `[producer, keys?, cuts?, steps]`, where nil means all keys or all
rows. `steps` is a Zstandard frame of `cuts` `i64`: the differences of the addresses at which ranges of the
anchors that it named start and stop. The nearest are joined beyond 65,536 ranges.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow.format import masks
from hedgerow.format.claims import I64, Mask

MOST_RANGES = 1 << 16
"""Beyond this, the nearest ranges are joined, with the rows between them."""


class Detached(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    producer: str
    keys: tuple[str, ...] | None
    """None for all."""
    cuts: int | None = None
    """How many cuts the mask of its rows' anchors has. None for all rows."""
    steps: bytes = b""
    """The differences of those cuts, compressed."""

    @classmethod
    def of(cls, producer: str, keys: Sequence[str] | None, anchors: I64 | None) -> "Detached":
        """The anchors ascend."""
        named = None if keys is None else tuple(sorted(set(keys)))
        if anchors is None:
            return cls(producer, named)
        gaps = np.diff(anchors)
        breaks = np.flatnonzero(gaps > 1)
        breaks = np.sort(breaks[np.argsort(-gaps[breaks], kind="stable")[: MOST_RANGES - 1]])
        cuts = np.sort(
            np.concatenate([anchors[:1], anchors[breaks] + 1, anchors[breaks + 1], anchors[-1:] + 1])
        )
        steps = np.diff(cuts, prepend=0).astype("<i8").tobytes()
        return cls(producer, named, len(cuts), pa.compress(steps, "zstd", asbytes=True))

    def names_any(self, producer: str, keys: Sequence[str]) -> bool:
        return producer == self.producer and (self.keys is None or not set(keys).isdisjoint(self.keys))

    def covers(self, anchors: I64) -> Mask:
        """The anchors are those of the detach's own commit, with 0 for a row that it neither has nor had."""
        if self.cuts is None:
            were_known: Mask = anchors != 0
            return were_known
        steps = np.frombuffer(pa.decompress(self.steps, 8 * self.cuts, "zstd"), "<i8")
        return masks.holds(steps.cumsum(), anchors)
