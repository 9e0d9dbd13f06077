"""Segments: the rows, or the values of one producer, that a write stores in one object."""

import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import lru_cache, reduce
from itertools import pairwise
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from blake3 import blake3
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from hedgerow import values
from hedgerow.format import VERSION, check_version
from hedgerow.format.claims import I64, POSITION_BITS, SLOTS, Claims
from hedgerow.storage.objects import Bytes, Span, object_name

MAX_ROWS = 1 << POSITION_BITS
TARGET_BYTES = 32 << 20
PAGE_BYTES = 64 << 10
_HASH_BYTES = 16

CLAIM = np.dtype([("key", "<u8"), ("detail", "<u8"), ("position", "<u2")])
_SLOT = np.dtype([("end", "<u4"), ("checksum", "<u4")])


class Segment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A segment's entry in the log: enough to find and verify any part of its object."""

    object: str
    size: int
    """How many rows, or values of each key."""
    producer: str | None
    """None for rows."""
    keys: tuple[str, ...]
    """For rows, their columns, which format 1 left out."""
    claims_offset: int
    """The claims follow the pages, so this is also the size of the data."""
    slots: bytes
    header_offset: int
    header_length: int
    header_checksum: int
    claims_hash: bytes = b""
    """Equal for segments that make the same claims. Format 1 has none."""
    content_hash: bytes = b""
    """Equal for segments that also have the same columns. Format 1 has none."""
    is_removal: bool = False
    """Whether its revisions say that their keys are absent."""

    @property
    def claims_ids(self) -> bool:
        """Whether it claims ids, and not addresses. Only the store's own producers start with a slash."""
        return self.producer is None or self.producer.startswith("/")

    def seal(self) -> bytes:
        """A hash of all that the entry says about the content. The object's name is a hash of its bytes."""
        said = self.object, self.size, self.producer, self.keys, self.header_checksum, self.is_removal
        return blake3(msgspec.msgpack.encode(said)).digest(_HASH_BYTES)

    def header_span(self) -> Span:
        return Span(self.header_offset, self.header_length, lambda data: _sum(data) == self.header_checksum)

    def claims_span(self, slots: range) -> Span:
        table = np.frombuffer(self.slots, _SLOT)
        bounds = [0, *table["end"].tolist()][slots.start : slots.stop + 1]
        sums: list[int] = table["checksum"][slots.start : slots.stop].tolist()

        def verify(data: Bytes) -> bool:
            return [_sum(part) & 0xFFFFFFFF for part in _split(data, bounds)] == sums

        return Span(self.claims_offset + bounds[0], bounds[-1] - bounds[0], verify)


class Column(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Page `i` holds the positions from `starts[i]`, in the bytes from `offsets[i]`. Both lists end with an end."""

    type: bytes
    starts: list[int]
    offsets: list[int]
    checksums: list[int]


def pages_span(pages: Sequence[Sequence[Any]]) -> Span:
    """The span of pages that lie side by side. Each begins with its offset, its end and its checksum."""
    first = pages[0][0]

    def verify(data: Bytes) -> bool:
        if len(pages) == 1:
            return bool(_sum(data) == pages[0][2])
        view = memoryview(data)
        return all(_sum(view[page[0] - first : page[1] - first]) == page[2] for page in pages)

    return Span(first, pages[-1][1] - first, verify)


class Header(msgspec.Struct, frozen=True, gc=False):
    version: int
    op_id: str
    """The operation that wrote the segment. Its record names the commit."""
    columns: dict[str, Column]

    @classmethod
    def decode(cls, data: Bytes) -> "Header":
        header = msgspec.msgpack.decode(data, type=cls)
        check_version(header.version)
        return header


@lru_cache(4096)
def encode_type(type: pa.DataType) -> bytes:
    return bytes(pa.schema([("", type)]).serialize())


@lru_cache(4096)
def decode_type(encoded: bytes) -> pa.DataType:
    return pa.ipc.read_schema(pa.py_buffer(encoded)).field(0).type


def addresses_of(number: int, segment: Segment) -> I64:
    return np.arange(segment.size) + (number << POSITION_BITS)


def cut(table: pa.Table) -> list[slice]:
    """Divide a table into parts that each make a segment."""
    bounds = [0, table.num_rows]
    if table.nbytes > TARGET_BYTES:
        bounds = part_bounds(
            reduce(np.add, (values.row_bytes(column.chunk(0)) for column in table.columns)), TARGET_BYTES
        )
    return [
        slice(start, min(start + MAX_ROWS, stop))
        for first, stop in pairwise(bounds)
        for start in range(first, stop, MAX_ROWS)
    ]


def encode(
    epoch: int,
    op_id: str,
    producer: str | None,
    keys: tuple[str, ...],
    columns: Mapping[str, pa.Array],
    claims: Claims,
    is_removal: bool = False,
) -> tuple[Segment, bytes]:
    # The random bytes give each attempt its own object, so no two writers ever share one.
    parts: list[Bytes] = [b"hedgerow segment" + os.urandom(16)]
    offset = len(parts[0])
    described = {}
    for name, array in columns.items():
        starts = _page_starts(array)
        batch = pa.record_batch([array], [""])
        pages = [memoryview(batch.slice(start, stop - start).serialize()) for start, stop in pairwise(starts)]
        offsets = np.cumsum([offset, *map(len, pages)]).tolist()
        described[name] = Column(encode_type(array.type), starts, offsets, list(map(_sum, pages)))
        parts += pages
        offset = offsets[-1]
    packed, slots = _encode_claims(claims)
    header = msgspec.msgpack.encode(Header(VERSION, op_id, described))
    data = b"".join([*parts, packed, header])
    size = len(next(iter(columns.values())))
    claims_hash = xxh3_128_digest(packed)
    layout = msgspec.msgpack.encode([claims_hash, producer, described, is_removal])
    content_hash = blake3(layout + xxh3_128_digest(memoryview(data)[len(parts[0]) : offset])).digest(
        _HASH_BYTES
    )
    header_span = offset + len(packed), len(header), _sum(header)
    entry = object_name(epoch, data), size, producer, keys, offset, slots, *header_span
    return Segment(*entry, claims_hash, content_hash, is_removal), data


def decode_claims(segment: Segment, data: Bytes) -> Claims:
    """All of a segment's claims, in the order of their positions."""
    stored = np.frombuffer(data, CLAIM)
    order = np.argsort(stored["position"], kind="stable")
    return Claims(stored["key"][order], stored["detail"][order], exact=segment.claims_ids)


def _encode_claims(claims: Claims) -> tuple[memoryview, bytes]:
    slots = claims.slots()
    order = np.argsort(slots, kind="stable")
    stored = np.empty(len(order), CLAIM)
    stored["key"], stored["detail"] = claims.keys[order], claims.details[order]
    stored["position"] = claims.positions()[order]
    packed = stored.view(np.uint8).data
    table = np.empty(SLOTS, _SLOT)
    table["end"] = np.cumsum(np.bincount(slots, minlength=SLOTS)) * CLAIM.itemsize
    table["checksum"] = [_sum(part) & 0xFFFFFFFF for part in _split(packed, [0, *table["end"].tolist()])]
    return packed, table.tobytes()


def _page_starts(array: pa.Array) -> list[int]:
    return [0, len(array)] if array.nbytes <= PAGE_BYTES else part_bounds(values.row_bytes(array), PAGE_BYTES)


def part_bounds(row_bytes: I64, target_bytes: int) -> list[int]:
    """Cut rows into parts of about `target_bytes`: where each starts, then where the last ends."""
    ends = np.cumsum(row_bytes)
    cuts = np.searchsorted(ends, np.arange(target_bytes, ends[-1], target_bytes), "right")
    return sorted({0, *cuts.tolist(), len(ends)})


def _split(data: Bytes, bounds: list[int]) -> Iterator[memoryview]:
    view = memoryview(data)
    return (view[start - bounds[0] : stop - bounds[0]] for start, stop in pairwise(bounds))


_sum: Callable[[Bytes], int] = xxh3_64_intdigest
