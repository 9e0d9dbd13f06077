"""What a filter may cost at worst, in nanoseconds or so, and the slices of rows that keep each step of work short.

Arrow cannot be interrupted, and keeps every operand until its call ends. So it is given little at a time.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.errors import InvalidInput

MAX_PATTERN_SIZE = 1 << 14
MAX_CONSTANT_BYTES = 64 << 20
_SLICE_COST = 1 << 28
_MAX_ROW_COST = 1 << 33
_MAX_COPIED_BYTES = 256 << 20
_FREE_COPIES = 2
_CALL_COST, _BYTE_COST, _PATTERN_COST = 32, 4, 16
_SPELLED_BYTES = 32
"""About what a number or a time takes, if it is cast to text."""
_UNICODE_CLASS_SIZE = 20
_PIECES = re.compile(
    r"(?P<nothing>\(\?[-imsU]*\)|\\Q\\E)|\\Q(?P<quoted>.*?)(?:\\E|\Z)|\\[pPx]\{\^?\w*\}|\\."
    r"|\[\^?+\]?+(?:\[:\^?\w+:\]|\\.|[^]\\])*+\]|\{(?P<counts>[0-9,]+)\}|.",
    re.DOTALL,
)


@dataclass
class Cost:
    calls: int = 0
    passes: int = 0
    """How many times text, bytes or lists are read through."""
    copies: int = 0
    """The most such values that are computed and held at once."""
    pattern_size: int = 0
    constant_bytes: int = 0
    """Of the constants that calls have been given."""

    def check(self) -> None:
        if self.pattern_size > MAX_PATTERN_SIZE:
            raise InvalidInput(
                f"where may have patterns of {MAX_PATTERN_SIZE:,} characters in all, with repeats written out"
            )
        if self.constant_bytes > MAX_CONSTANT_BYTES:
            raise InvalidInput(f"where may compute with {MAX_CONSTANT_BYTES:,} bytes of constants")

    def slices(self, table: pa.Table) -> Iterator[pa.Table]:
        per_byte = _BYTE_COST * self.passes + _PATTERN_COST * self.pattern_size
        per_row = _CALL_COST * self.calls + _SPELLED_BYTES * per_byte
        if per_row * len(table) + per_byte * table.get_total_buffer_size() <= _SLICE_COST:
            yield table
            return
        sizes = np.zeros(len(table), np.int64)
        for column in table.columns:
            if per_byte and values.varies(column.type):
                sizes += values.row_bytes(column)
        largest = int(sizes.max(initial=0))
        if largest * per_byte > _MAX_ROW_COST or largest * (self.copies - _FREE_COPIES) > _MAX_COPIED_BYTES:
            raise InvalidInput(
                f"where does too much with a row of {largest:,} bytes: use shorter patterns and fewer conversions"
            )
        totals, start = np.cumsum(sizes * per_byte + per_row), 0
        while start < len(table):
            spent = totals[start - 1] if start else 0
            stop = max(int(totals.searchsorted(spent + _SLICE_COST, "right")), start + 1)
            yield table.slice(start, stop - start)
            start = stop


def pattern_size(regex: str) -> int:
    """Its length with counted repeats written out. RE2 may take time in proportion to that for each byte of text."""
    groups, last = [0], 0
    for piece in _PIECES.finditer(regex):
        if piece["nothing"]:  # A repeat after it is of what came before.
            continue
        if piece[0] == "(":
            groups.append(last := 0)
        elif piece["counts"]:
            times = max(int(count[:5] or 1) for count in piece["counts"].split(","))
            groups[-1] += last * max(times - 1, 0) + 1
            last *= max(times, 1)
        else:
            if piece[0] == ")" and len(groups) > 1:
                last = groups.pop()
            else:
                last = len(piece["quoted"] or ".") + _UNICODE_CLASS_SIZE * piece[0].lower().count("\\p")
            groups[-1] += last
    return sum(groups)
