"""The rows of several sources, mixed into one stream."""

from collections.abc import Iterator
from itertools import accumulate

import numpy as np

from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64
from hedgerow.ordering.permutations import stratified


class Stream:
    """Each source has so many rows, and gives its share of the stream, repeating them if it must.

    A row is known by its position among those of all the sources, laid end to end.
    """

    def __init__(self, counts: list[int], shares: list[int]) -> None:
        self._counts, self.shares = counts, shares
        self._firsts = [0, *accumulate(counts)]
        self.length = sum(shares)
        if self.length >= 1 << 62:
            raise InvalidInput("the weights are so unequal that an epoch would never end")

    def between(self, seed: int | None, start: int, stop: int) -> I64:
        """The rows of a stretch of the stream, ascending."""
        return np.concatenate(list(self.by_source(seed, start, stop)))

    def by_source(self, seed: int | None, start: int, stop: int) -> Iterator[I64]:
        """The same, a source at a time."""
        left = self.length
        for source, (count, share) in enumerate(zip(self._counts, self.shares, strict=True)):
            low, high = start * share // left, stop * share // left
            start, stop, left = start - low, stop - high, left - share
            own_seed = None if seed is None else seed + (source << 128)
            yield np.sort(_cycled(count, own_seed, low, high)) + self._firsts[source]

    def may_repeat_within(self, rows: int) -> bool:
        """Whether a stretch this long may hold a row twice. Rounding adds up to a row for each source."""
        return any(
            min(share, share * rows // self.length + len(self.shares)) > count
            for count, share in zip(self._counts, self.shares, strict=True)
            if count
        )

    def divide(self, rows: I64) -> list[tuple[int, I64]]:
        """Ascending rows as positions in each source that has any."""
        parts = np.split(rows, rows.searchsorted(self._firsts[1:-1]))
        return [(source, part - self._firsts[source]) for source, part in enumerate(parts) if len(part)]


def _cycled(count: int, seed: int | None, start: int, stop: int) -> I64:
    """A stretch of a source's shuffled rows, repeated without end."""
    rounds, rest = divmod(stop - start, count)
    start %= count
    spans = (start, min(start + rest, count)), (0, start + rest - count)
    parts = [
        np.arange(low, high) if seed is None else stratified(count, seed, low, high)
        for low, high in spans
        if low < high
    ]
    return np.concatenate([np.arange(rounds * count) % count, *parts])
