"""The rows of a span that pass, as they are shared: a bit for each row, in a Zstandard frame."""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from hedgerow.format.claims import Mask
from hedgerow.values import storage_type

MAX_LOCATED = 1 << 17
"""A filter that names no more ids than this has them looked up, and needs no spans."""
SPAN_ROWS = 1 << 18
WIDE_SPAN_ROWS = 1 << 12


def are_narrow(fields: Iterable[pa.Field]) -> bool:
    """Whether none is of a type for audio, vectors and the like."""
    return not any(type.num_fields or type == pa.binary() for type in (storage_type(f.type) for f in fields))


def encode(passed: Mask) -> bytes:
    return bytes(pa.compress(np.packbits(passed), "zstd", asbytes=True))


def decode(encoded: bytes, rows: int) -> Mask:
    return np.unpackbits(_packed(encoded, rows), count=rows).view(bool)


def between(encoded: bytes, rows: int, start: int, stop: int) -> tuple[int, Mask]:
    """Where the `start`th row that passes is, and the bits from there to the last before the `stop`th."""
    packed = _packed(encoded, rows)
    counts = np.bitwise_count(packed[: len(packed) & ~7].view(np.uint64))
    before = np.concatenate([[0], np.cumsum(counts, dtype=np.int64)])

    def place(index: int) -> int:
        word = int(before.searchsorted(index, "right")) - 1
        return 64 * word + int(np.flatnonzero(np.unpackbits(packed[8 * word :][:8]))[index - before[word]])

    first, last = place(start), place(stop - 1)
    return first, np.unpackbits(packed[first >> 3 : (last >> 3) + 1]).view(bool)[first & 7 :][
        : last + 1 - first
    ]


def _packed(encoded: bytes, rows: int) -> NDArray[np.uint8]:
    return np.frombuffer(pa.decompress(encoded, -(-rows // 8), "zstd"), np.uint8)
