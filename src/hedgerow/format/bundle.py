"""Copies that spare a scan many small segments: bundles of values, and compacted rows."""

import os
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec
import numpy as np
import numpy.typing as npt
import pyarrow as pa
from xxhash import xxh3_64_intdigest

from hedgerow.format import _scattered, segment
from hedgerow.format.claims import I64, Claims
from hedgerow.format.segment import Segment
from hedgerow.format.states import check_of
from hedgerow.storage.objects import Bytes, Span, object_name

# ------------------------------------------------------------------------------------------------------------
# Bundles: copies of a producer's scattered values, sorted by row so that a scan reads them in large pieces.
#
# Each entry states a fact that never changes: "segment `number` holds these values for the row at this address".
# A bundle says nothing about which segments are live, and any bundle may be lost without harm.

PAGE_ENTRIES = 2048
PAGE_BYTES = 64 << 10
_ZSTD = pa.Codec("zstd")

PAGE = np.dtype(
    [
        ("low", "<i8"),
        ("high", "<i8"),
        ("start", "<u4"),
        ("values", "<u4"),
        ("stop", "<u4"),
        ("checksum", "<u8"),
    ]
)
"""The addresses of a page's first and last rows, and where its compressed addresses, then its values, lie."""
Directory = npt.NDArray[np.void]


class Entries(NamedTuple):
    """Entries in the order of their rows."""

    rows: I64
    numbers: I64
    values: pa.RecordBatch

    def slice(self, start: int, stop: int) -> "Entries":
        return Entries(
            self.rows[start:stop], self.numbers[start:stop], self.values.slice(start, stop - start)
        )

    def take(self, which: I64) -> "Entries":
        return Entries(self.rows[which], self.numbers[which], self.values.take(which))

    @classmethod
    def join(cls, parts: "list[Entries]") -> "Entries":
        rows, numbers, values = zip(*parts, strict=True)
        return cls(np.concatenate(rows), np.concatenate(numbers), pa.concat_batches(values))


class Part(msgspec.Struct, frozen=True, array_like=True):
    """One object of a bundle: pages, then their directory."""

    object: str
    low: int
    high: int
    directory_offset: int
    pages: int
    directory_checksum: int

    def directory_span(self) -> Span:
        return Span(
            self.directory_offset,
            self.pages * PAGE.itemsize,
            lambda data: xxh3_64_intdigest(data) == self.directory_checksum,
        )


class Bundle(msgspec.Struct, frozen=True, array_like=True):
    schema: bytes
    """The keys, which are all those that its segments hold, with their stored types."""
    entries: int
    parts: tuple[Part, ...]


class BundleList(msgspec.Struct, frozen=True, array_like=True):
    """A producer's bundles. It is a `records.Root`."""

    objects: tuple[str, ...] = ()
    """The parts of its bundles, and those of a merge that is under way or was abandoned."""
    upto: int = 0
    """The producer's segments up to this number have been bundled or passed over."""
    bundles: tuple[Bundle, ...] = ()

    def spare(self) -> list[str]:
        """The objects that are in no bundle."""
        used = set(parts_of(self.bundles))
        return [name for name in self.objects if name not in used]


def parts_of(bundles: Iterable[Bundle]) -> list[str]:
    return [part.object for bundle in bundles for part in bundle.parts]


def encode_part(epoch: int, entries: Entries) -> tuple[Part, bytes]:
    count = len(entries.rows)
    step = max(1, min(PAGE_ENTRIES, PAGE_BYTES * count // max(entries.values.nbytes, 1)))
    # The random bytes give each attempt its own object, so deleting one never harms another.
    pieces = [b"hedgerow bundle " + os.urandom(16)]
    offset = len(pieces[0])
    directory = []
    for start in range(0, count, step):
        rows, numbers, values = entries.slice(start, min(start + step, count))
        # Small differences, with their bytes grouped by significance, compress to about four bytes an entry.
        packed = pa.compress(_scattered.split_planes(rows, numbers), "zstd", asbytes=True)
        packed = len(packed).to_bytes(4, "little") + packed + bytes(-(len(packed) + 4) % 8)
        page = b"".join([packed, values.serialize()])
        directory.append(
            (rows[0], rows[-1], offset, offset + len(packed), offset + len(page), xxh3_64_intdigest(page))
        )
        pieces.append(page)
        offset += len(page)
    listed = np.array(directory, PAGE).tobytes()
    data = b"".join([*pieces, listed])
    low, high = int(entries.rows[0]), int(entries.rows[-1])
    return Part(object_name(epoch, data), low, high, offset, len(directory), xxh3_64_intdigest(listed)), data


def pages_span(pages: Directory) -> Span:
    """The span of consecutive pages."""
    listed = pages.tolist()
    first = listed[0][2]

    def verify(data: Bytes) -> bool:
        view = memoryview(data)
        return all(xxh3_64_intdigest(view[a - first : b - first]) == sum for _, _, a, _, b, sum in listed)

    return Span(first, listed[-1][4] - first, verify)


def decode_pages(schema: pa.Schema, pages: Directory, data: Bytes) -> tuple[Entries, list[int]]:
    """Also how many entries each page has."""
    buffer, view, first = pa.py_buffer(data), memoryview(data), int(pages["start"][0])
    batches, frames = [], []
    for _, _, start, middle, stop, _ in pages.tolist():
        batches.append(pa.ipc.read_record_batch(buffer[middle - first : stop - first], schema))
        at = start - first + 4
        frames.append(view[at : at + int.from_bytes(view[at - 4 : at], "little")])
    counts = list(map(len, batches))
    planes = np.frombuffer(_ZSTD.decompress(b"".join(frames), 16 * sum(counts)), np.int64)
    both = np.frombuffer(_scattered.join_planes(planes, pages["low"], np.array(counts)), np.int64)
    return Entries(both[: sum(counts)], both[sum(counts) :], pa.concat_batches(batches)), counts


# ------------------------------------------------------------------------------------------------------------
# Compacted rows: copies of many small segments of rows in one, so that a scan reads them in large pages.
#
# A copy is a segment that the log does not list. It starts with a table of its members, and may be dropped at any time.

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


def compacted_key(stretch: int) -> str:
    return f"{PREFIX}{(stretch - stretch % STRETCHES_A_RECORD) * STRETCH:012d}"


def is_small(entry: Segment) -> bool:
    return (
        entry.producer is None
        and entry.size <= MOST_ROWS
        and entry.data_bytes <= MOST_BYTES
        and not entry.has_apart
    )


def encode_compacted(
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
