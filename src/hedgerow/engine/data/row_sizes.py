"""How large single rows and values are, in segments whose mean says little about them.

A long recording may lie among short clips, and a filter or a subset may want only the long ones.
"""

from collections.abc import Collection, Mapping
from operator import floordiv, sub

import numpy as np

from hedgerow.format.claims import I64
from hedgerow.format.segment import PAGE_BYTES, Column, Header

_MOST_TIMES_MEAN = 2
_SMALL_BYTES = 1 << 10


def is_uneven(header: Header) -> bool:
    """Whether a value in its pages is far larger than the mean of its column."""
    for column in header.columns.values():
        starts, offsets = column.starts, column.offsets
        most_bytes = _MOST_TIMES_MEAN * (offsets[-1] - offsets[0]) // starts[-1] + _SMALL_BYTES
        stored, counts = list(map(sub, offsets[1:], offsets)), list(map(sub, starts[1:], starts))
        if max(map(floordiv, stored, counts)) + max(max(stored) - PAGE_BYTES, 0) <= most_bytes:
            continue  # This bound spares most columns the arrays, which cost a look-up more than its pages do.
        if np.add(*_by_page(column)).max() > most_bytes:
            return True
    return False


def in_pages(columns: Mapping[str, Column], names: Collection[str], positions: I64, has_parts: bool) -> I64:
    """About how many bytes these columns have at each position, leaving out payloads that lie apart."""
    sizes = np.zeros(len(positions), np.int64)
    for name in columns.keys() & names:
        column = columns[name]
        starts, (each, first) = np.array(column.starts), _by_page(column)
        pages = starts.searchsorted(positions, "right") - 1
        sizes += each[pages] + first[pages] * (positions == starts[pages])
        if not (has_parts and name == "payload"):  # What light pages save is spread over the column.
            sizes += (column.data_bytes - column.offsets[-1] + column.offsets[0]) // column.starts[-1]
    return sizes


def _by_page(column: Column) -> tuple[I64, I64]:
    """The bytes of each value of a page, and how many more its first has. Only that one can overfill a page."""
    stored = np.diff(column.offsets)
    shared = np.minimum(stored, PAGE_BYTES)
    return shared // np.diff(column.starts), stored - shared
