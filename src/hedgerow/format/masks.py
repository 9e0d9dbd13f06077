"""Masks: which positions of a segment a commit holds.

A mask is its *cuts*: the ascending positions at which held ranges start and stop, in turn. So a position is held if
an odd number of cuts lie at or before it, and the cuts of many segments can be searched as one array.
"""

import numpy as np
import pyarrow as pa

from hedgerow.format.claims import I64, Mask

CUT_BITS = 17
"""A cut can lie just past the last position."""
CUT_MASK = (1 << CUT_BITS) - 1
NO_CUTS = np.zeros(0, np.int64)


def cuts_of(held: Mask) -> I64:
    padded = np.zeros(len(held) + 2, bool)
    padded[1:-1] = held
    found: I64 = (padded[1:] != padded[:-1]).nonzero()[0]
    return found


def holds(cuts: I64, positions: I64) -> Mask:
    if (
        1000 < len(cuts) < 4 * len(positions) and cuts[-1] <= CUT_MASK
    ):  # A table is then quicker than searches.
        lengths = np.diff(cuts, prepend=0, append=cuts[-1] + 1)
        found: Mask = np.repeat(np.arange(len(lengths)) & 1 != 0, lengths).take(positions, mode="clip")
        return found
    return (cuts.searchsorted(positions, "right") & 1).astype(bool)


def between(cuts: I64, start: int, stop: int) -> I64:
    """The mask of those of the held positions that are from the `start`th up to the `stop`th."""
    lengths = cuts[1::2] - cuts[::2]
    before = np.cumsum(lengths) - lengths
    starts, stops = (cuts[::2] + np.clip(end - before, 0, lengths) for end in (start, stop))
    found: I64 = np.column_stack([starts, stops])[starts < stops].reshape(-1)
    return found


def encode(cuts: I64) -> bytes:
    steps = cuts.astype("<u4")
    steps[1:] = cuts[1:] - cuts[:-1]
    planes = steps.view(np.uint8).reshape(-1, 4).T.tobytes()
    return len(cuts).to_bytes(4, "little") + bytes(pa.compress(planes, "zstd", asbytes=True))


def count(data: bytes) -> int:
    """How many cuts are encoded."""
    return int.from_bytes(data[:4], "little")


def decode(data: bytes) -> I64:
    if not (cuts := count(data)):
        return NO_CUTS
    planes = np.frombuffer(pa.decompress(data[4:], 4 * cuts, "zstd"), np.uint8).reshape(4, cuts)
    return np.cumsum(np.ascontiguousarray(planes.T).view("<u4"), dtype=np.int64)
