"""Cutting clips into batches of like length."""

from bisect import insort
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray
from pyarrow import types

from hedgerow.errors import InvalidInput, NotFound
from hedgerow.format.claims import I64, U64
from hedgerow.ordering import DURATION_KEY
from hedgerow.ordering.stream import Stream, noise

Seconds = NDArray[np.float64]

_NUMBER_TESTS = types.is_floating, types.is_integer, types.is_decimal, types.is_duration
_MOST_JITTER = 0.02
_JITTER_ROWS = 64
"""Clips are sorted as if they were a little longer, by about this many places, so that each epoch joins other clips."""
_MOST_PADDING = 0.045
_TICKS_A_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


def columns_of(schema: pa.Schema, column: str) -> list[str]:
    """The columns that give a clip's seconds. The first that is not null counts."""
    wanted = [DURATION_KEY, "duration"] if column in (DURATION_KEY, "duration") else [column]
    present = [name for name in wanted if name in schema.names]
    if not present:
        alike = [name for name in schema.names if "dur" in name.lower()]
        hint = f", such as {alike[0]!r}" if alike else ""
        raise NotFound(f"there is no column {wanted[-1]!r}: give duration= the one that holds seconds{hint}")
    usable = [name for name in present if any(test(schema.field(name).type) for test in _NUMBER_TESTS)]
    if not usable:
        raise InvalidInput(
            f"the column {present[-1]!r} must hold seconds, not {schema.field(present[-1]).type}"
        )
    return usable


class Windows(NamedTuple):
    """One epoch's stream, in windows of about equal size. Each is cut into at least `quota` batches."""

    stream: Stream
    total: int
    seed: int
    column: str
    max_duration: float
    most_rows: int
    quota: int
    parts_copies: bool
    """Whether the copies of a clip, from a source that repeats within a window, go to different batches."""
    parts_shared: bool
    """Whether those that different sources give do too. It takes their ids."""

    def rows(self, number: int) -> I64:
        return self.stream.between(self.seed, *self.span(number))

    def span(self, number: int) -> tuple[int, int]:
        """Where a window starts and stops in the stream."""
        return self.stream.length * number // self.total, self.stream.length * (number + 1) // self.total

    def seconds(self, found: pa.Table) -> tuple[Seconds, int | None]:
        """From the `columns_of` some clips, with the first of them that fits no batch."""
        seconds: Seconds = coalesced(found).to_numpy()
        unfit = np.flatnonzero(~((seconds >= 0) & (seconds <= self.max_duration)))
        return seconds, int(unfit[0]) if len(unfit) else None

    def refusal(self, found: pa.Table, unfit: int, sample: pa.Table) -> InvalidInput:
        return InvalidInput(
            f"{found.column_names[-1]!r} is {coalesced(found)[unfit]} for {sample['id'][0].as_py()!r}, but must be"
            f" from 0 to max_duration, {self.max_duration:g}: train on a pin whose filter leaves such rows out"
        )

    def batches(self, number: int, rows: I64, seconds: Seconds, ids: list[pa.ChunkedArray]) -> list[I64]:
        """`ids` has those of each source, if it `parts_shared`. They change only a window that needs them."""
        if self.parts_shared and self.joins_copies(number, rows, seconds, ids):
            firsts = _first_copies(ids, seconds)
        else:
            firsts = rows.searchsorted(rows) if self.parts_copies else np.arange(len(rows))
        return [rows[batch] for batch in self._deal(number, seconds, firsts)]

    def joins_copies(self, number: int, rows: I64, seconds: Seconds, ids: list[pa.ChunkedArray]) -> bool:
        """Whether a batch has a clip twice, if only the copies from one source are parted."""
        firsts = _first_copies(ids, seconds)
        return bool((rows[firsts] != rows).any()) and any(
            len(np.unique(firsts[batch])) < len(batch)
            for batch in self._deal(number, seconds, rows.searchsorted(rows))
        )

    def _deal(self, number: int, seconds: Seconds, firsts: I64) -> list[I64]:
        """The places in each batch, given that of each clip's first copy.

        Copies sort side by side, so dealing into as many lanes as any clip has copies leaves none together.
        """
        together = np.argsort(firsts, kind="stable")
        chance = noise(self.seed, f"window {number}", len(firsts))[firsts]
        order = together[longest_first(seconds[together], chance[together])]
        most_copies = int(np.bincount(firsts).max())
        lanes = [order[lane::most_copies] for lane in range(most_copies)]
        bounds = cut([seconds[lane] for lane in lanes], self.max_duration, self.most_rows, self.quota)
        dealt = np.concatenate(lanes)
        batches = [dealt[start:stop] for start, stop in pairwise(bounds)]
        return [
            batches[at] for at in np.argsort(noise(self.seed, f"batches {number}", len(batches))).tolist()
        ]


def _first_copies(ids: list[pa.ChunkedArray], seconds: Seconds) -> I64:
    """For each clip, the place of the first with its id and length. Unrelated corpora may use the same ids."""
    joined = pa.concat_arrays([part.cast(pa.large_string()).combine_chunks() for part in ids])
    lengths = np.unique(seconds, return_inverse=True)[1]
    clips = joined.dictionary_encode().indices.to_numpy().astype(np.int64) * len(seconds) + lengths
    _, firsts, which = np.unique(clips, return_index=True, return_inverse=True)
    found: I64 = firsts[which]
    return found


def coalesced(found: pa.Table) -> pa.ChunkedArray:
    """Each clip's seconds, from its `columns_of`."""
    return pc.coalesce(*map(_as_seconds, found.columns))


def _as_seconds(column: pa.ChunkedArray) -> pa.ChunkedArray:
    if types.is_duration(column.type):
        return pc.divide(_as_seconds(column.cast(pa.int64())), _TICKS_A_SECOND[column.type.unit])
    return column.cast(pa.float64(), safe=False)


def longest_first(seconds: Seconds, chance: U64) -> I64:
    jitter = min(_JITTER_ROWS / len(seconds), _MOST_JITTER)
    return np.argsort(-seconds * (1 + (chance >> np.uint64(11)) * (jitter / 2**53)), kind="stable")


def cut(lanes: list[Seconds], max_duration: float, most_rows: int, least_batches: int) -> list[int]:
    """Where each batch starts, then where the last ends, with the lanes laid end to end.

    Each lane is in the order of `longest_first`, and no batch spans two.
    """
    seconds = np.concatenate(lanes)
    longest = np.concatenate([np.maximum.accumulate(lane[::-1])[::-1] for lane in lanes])
    bounds = [0]
    for end in accumulate(map(len, lanes)):
        while (start := bounds[-1]) < end:
            rows, padded = min(most_rows, end - start), float(longest[start])
            if rows * padded > max_duration:
                rows = int(max_duration / padded)
                rows -= rows * padded > max_duration  # The division may have rounded up.
            bounds.append(start + rows)

    # Where clips are few, full batches would span too many lengths.
    heard = np.cumsum(seconds)[-1]
    while heard < (1 - _MOST_PADDING) * np.cumsum(longest[bounds[:-1]] * np.diff(bounds))[-1]:
        starts, stops = (np.repeat(ends, np.diff(bounds)) for ends in (bounds[:-1], bounds[1:]))
        insort(bounds, int(np.argmax((longest[starts] - longest) * (stops - np.arange(len(seconds))))))

    while (lacking := least_batches - (len(bounds) - 1)) > 0:
        sizes = np.diff(bounds)
        largest = np.argsort(-sizes, kind="stable")[: min(lacking, np.count_nonzero(sizes > 1))]
        bounds = sorted(bounds + (np.take(bounds, largest) + sizes[largest] // 2).tolist())
    return bounds
