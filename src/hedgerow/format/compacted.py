"""Compacted rows: copies of many small segments of rows in one, so that a scan reads them in large pages.

A copy is a segment that the log does not list. It starts with a table of its members, and may be dropped at any time.
"""

from collections.abc import Mapping

import msgspec
import numpy as np
import pyarrow as pa
from xxhash import xxh3_64_intdigest

from hedgerow.format import segment
from hedgerow.format.claims import Claims
from hedgerow.format.segment import Segment
from hedgerow.format.states import check_of
from hedgerow.storage.objects import Span

PREFIX = "root/rows/"
STRETCH = 4096
"""A copy's members are of one aligned stretch of the log, which has this many entries."""
STRETCHES_A_RECORD = 64
MOST_ROWS = 128
MOST_BYTES = 16 << 10
"""Of a member."""
MEMBER = np.dtype([("number", "<u8"), ("rows", "<u2"), ("width", "<u2"), ("check", "<u4")])
_PRODUCER = "/compacted"


class Copy(msgspec.Struct, frozen=True, array_like=True):
    segment: Segment
    stretch: int
    upto: int
    """The stretch's segments before this number were considered."""
    members: int
    members_checksum: int

    def members_span(self) -> Span:
        return Span(
            segment.START_BYTES,
            self.members * MEMBER.itemsize,
            lambda data: xxh3_64_intdigest(data) == self.members_checksum,
            self.segment.likely_bytes,
        )


class Copies(msgspec.Struct, frozen=True, array_like=True):
    """It is a `Root`."""

    objects: tuple[str, ...] = ()
    copies: tuple[Copy, ...] = ()


def key_of(stretch: int) -> str:
    return f"{PREFIX}{(stretch - stretch % STRETCHES_A_RECORD) * STRETCH:012d}"


def is_small(entry: Segment) -> bool:
    return (
        entry.producer is None
        and entry.size <= MOST_ROWS
        and entry.data_bytes <= MOST_BYTES
        and not entry.has_apart
    )


def encode(
    epoch: int, members: Mapping[int, Segment], upto: int, columns: Mapping[str, pa.Array]
) -> tuple[Copy, bytes]:
    """The columns have all the members' rows, in their order."""
    listed = [
        (number, it.size, it.data_bytes // it.size, check_of(it.object)) for number, it in members.items()
    ]
    table, none = np.array(listed, MEMBER).tobytes(), np.zeros(0, np.uint64)
    entry, data, _ = segment.encode(
        epoch, "", _PRODUCER, (), columns, Claims(none, none, True), chunks=[table]
    )
    entry = msgspec.structs.replace(entry, slots=b"", claims_hash=b"", content_hash=b"")
    return Copy(entry, min(members) // STRETCH, upto, len(members), xxh3_64_intdigest(table)), data
