"""Segments: the rows, or the values of one producer, that a write stores in one object."""

import os
import struct
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from functools import lru_cache, reduce
from itertools import accumulate, pairwise, repeat
from operator import and_
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from blake3 import blake3
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from hedgerow import values
from hedgerow.format import VERSION, check_version, payloads
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    SLOTS,
    Claims,
    among,
    distinct,
    encode_words,
    pack_claims,
)
from hedgerow.format.derivations import Derivation
from hedgerow.format.payloads import APART
from hedgerow.storage.naming import SALT_BYTES, named
from hedgerow.storage.objects import Bytes, Objects, Span

MAX_ROWS = 1 << POSITION_BITS
TARGET_BYTES = 32 << 20
PAGE_BYTES = values.PAGE_BYTES
_HASH_BYTES = 16
CELL = "\tcell"
"""It ends the name of each column of puts, removals and pasts. No key can have a tab in its name."""
LINK = "\tlink"
"""It ends the name of each column of links. Those to whole segments count up, and so take a few bytes a segment."""
AGAIN_PRODUCER = "/removed"
"""Marks the ids that a `remove` named when they were gone already. A commit sees such a segment, and never holds it."""

CLAIM = np.dtype([("key", "<u8"), ("detail", "<u8"), ("position", "<u2")])
_MAGIC = b"hedgerow segment"
_START = struct.Struct("<16sd8s")
START_BYTES = _START.size
NONCE_BYTES = 8
_SLOTS = struct.Struct(f"<{2 * SLOTS}I")
"""For each slot, where its packed claims end, and the low half of their checksum."""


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
    """Where the pages end."""
    slots: bytes
    header_offset: int
    header_length: int
    header_checksum: int
    claims_hash: bytes = b""
    """Equal for segments that make the same claims. Format 1 has none."""
    content_hash: bytes = b""
    """Equal for segments that also have the same pages. Format 1 has none."""
    is_removal: bool = False
    """Whether its revisions say that their keys are absent."""
    plain_bytes: int = 0
    """Format 1 has 0. See `data_bytes`."""
    words_checksum: int = 0
    has_cells: bool = False
    """Whether it has a column of puts, removals and pasts."""
    parts: tuple[int, ...] = ()
    """For rows, the segments in which their large payloads lie. Whatever keeps this one keeps those."""
    origin: int = 0
    """For a part that was written again with fewer chunks, the number of the first."""
    nonce: bytes = b""
    """For a part, its random bytes. With its chunks and token, they give the same object again."""
    token: str = ""
    """The name of the token that stored it. Before format 6, only a part has one."""
    is_derived: bool = False
    """Whether its header has a derivation."""
    has_links: bool = False
    recordings: bytes | None = None
    """For rows, the hashes of the recordings that their ids name. None if they are many, and before format 6."""
    is_indexed_apart: bool = False
    """For archived keys, whether in a cluster only the archive's own share of the index has their claims."""

    @property
    def has_apart(self) -> bool:
        """Whether it has the column `APART`."""
        return bool(self.parts) or self.has_links

    @property
    def may_remove(self) -> bool:
        return self.is_removal or self.has_cells

    @property
    def data_bytes(self) -> int:
        """About what its columns and large payloads take in memory, which may be far more than their pages do."""
        return self.plain_bytes or self.claims_offset

    @property
    def stores_claims(self) -> bool:
        """Whether its object has the packed claims, as in format 1. Its words would take fewer bytes."""
        return self.header_offset - self.claims_offset == self.claim_count * CLAIM.itemsize

    @property
    def claim_count(self) -> int:
        return int.from_bytes(self.slots[-8:-4], "little") // CLAIM.itemsize

    @property
    def claims_ids(self) -> bool:
        """Whether it claims ids, and not addresses. Only the store's own producers start with a slash."""
        return self.producer is None or self.producer.startswith("/")

    def seal(self) -> bytes:
        """A hash of all that the entry says about the content. The object's name is a hash of its bytes."""
        said = self.object, self.size, self.producer, self.keys, self.header_checksum, self.is_removal
        return blake3(msgspec.msgpack.encode(said)).digest(_HASH_BYTES)

    @property
    def likely_bytes(self) -> int:
        """The size of its object, if a cluster chose the name."""
        return self.header_offset + self.header_length + SALT_BYTES

    def header_span(self) -> Span:
        return Span(
            self.header_offset,
            self.header_length,
            lambda data: _sum(data) == self.header_checksum,
            self.likely_bytes,
        )

    def words_span(self) -> Span:
        length = self.header_offset - self.claims_offset
        return Span(
            self.claims_offset, length, lambda data: _sum(data) == self.words_checksum, self.likely_bytes
        )

    def slot_bounds(self) -> list[int]:
        """Where each slot starts in its packed claims, and where the last ends."""
        return [0, *_SLOTS.unpack(self.slots)[::2]]

    def claims_span(self, slots: range) -> Span:
        """Where these slots lie in its packed claims. That is not a place in its object."""
        bounds = self.slot_bounds()[slots.start : slots.stop + 1]
        sums = list(_SLOTS.unpack(self.slots)[1::2][slots.start : slots.stop])

        def verify(data: Bytes) -> bool:
            return _slot_sums(data, bounds) == sums

        return Span(bounds[0], bounds[-1] - bounds[0], verify, self.likely_bytes)


class Column(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Page `i` holds the positions from `starts[i]`, in the bytes from `offsets[i]`. Both lists end with an end."""

    type: bytes
    starts: list[int]
    offsets: list[int]
    checksums: list[int]
    plain_bytes: int = 0

    @property
    def data_bytes(self) -> int:
        """As for a segment."""
        return self.plain_bytes or self.offsets[-1] - self.offsets[0]


def pages_span(pages: Sequence[Sequence[Any]], object_bytes: int = 0) -> Span:
    """The span of pages that lie side by side. Each begins with its offset, its end and its checksum."""
    first = pages[0][0]

    def verify(data: Bytes) -> bool:
        if len(pages) == 1:
            return bool(_sum(data) == pages[0][2])
        view = memoryview(data)
        return all(_sum(view[page[0] - first : page[1] - first]) == page[2] for page in pages)

    return Span(first, pages[-1][1] - first, verify, object_bytes)


class Header(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    version: int
    op_id: str
    """The operation that wrote the segment. Its record names the commit. A part has the name of a token here."""
    columns: dict[str, Column]
    derivation: Derivation | None = None

    @classmethod
    def decode(cls, data: Bytes) -> "Header":
        header = msgspec.msgpack.decode(data, type=cls)
        check_version(header.version)
        return header


def encode_type(type: pa.DataType) -> bytes:
    return _LIGHT_TYPES.get(type.id) or _encode_type(type)


@lru_cache(4096)
def _encode_type(type: pa.DataType) -> bytes:
    return bytes(pa.schema([("", type)]).serialize())


_LIGHT_TYPES = {type.id: _encode_type(type) for type in values.LIGHT_TYPES.values()}
"""These are spared the hashing of a type, which is slow."""


@lru_cache(4096)
def decode_type(encoded: bytes) -> pa.DataType:
    return pa.ipc.read_schema(pa.py_buffer(encoded)).field(0).type


def addresses_of(number: int, segment: Segment) -> I64:
    return np.arange(segment.size) + (number << POSITION_BITS)


def cut(table: pa.Table | values.Columns) -> list[slice]:
    """Divide a table into parts that each make a segment."""
    columns = table if isinstance(table, values.Columns) else values.Columns.of(table)
    bounds = [0, columns.rows]
    apart = [payloads.sizes(columns[APART])] if APART in columns else []
    if columns.nbytes > TARGET_BYTES or apart:
        inline = map(values.row_bytes, map(values.as_array, columns.values()))
        bounds = part_bounds(reduce(np.add, inline, *apart), TARGET_BYTES)
    return [
        slice(start, min(start + MAX_ROWS, stop))
        for first, stop in pairwise(bounds)
        for start in range(first, stop, MAX_ROWS)
    ]


class Encoded(NamedTuple):
    segment: Segment
    data: bytes
    packed_claims: Bytes


def encode(
    epoch: int,
    op_id: str,
    producer: str | None,
    keys: tuple[str, ...],
    columns: Mapping[str, values.Column],
    claims: Claims,
    is_removal: bool = False,
    objects: Objects | None = None,
    made_at: float = 0,
    derivation: Derivation | None = None,
    *,
    chunks: Iterable[Bytes] = (),
    origin: int = 0,
    nonce: bytes = b"",
) -> Encoded:
    """Exact claims must be those of the `claimed_column`, if there is one. Its name suits `objects`.

    A part's `chunks` precede its pages, and its caller draws the `nonce`.
    """
    holders: tuple[int, ...] = ()
    has_links = False
    if APART in columns:
        keys, holders = tuple(key for key in keys if key != APART), payloads.parts_named(columns[APART])
        has_links = bool(payloads.links_among(columns[APART]))
        columns = {name: array for name, array in columns.items() if holders or has_links or name != APART}
    # The random bytes give each attempt its own object, so no two writers ever share one.
    parts: list[Bytes] = [_START.pack(_MAGIC, made_at, nonce or os.urandom(NONCE_BYTES)), *chunks]
    first = offset = sum(map(len, parts))
    described, all_bytes = {}, 0
    for name, array in columns.items():
        counted = values.counting_pages(array) if name.endswith(LINK) else None
        starts, ends, pages = counted or values.light_pages(array, PAGE_BYTES) or _batches(array)
        offsets, sums = [offset + end for end in ends], _sums(pages, ends)
        plain_bytes = max(array.nbytes, ends[-1])
        if APART in columns and name == "payload":
            plain_bytes += int(payloads.sizes(columns[APART]).sum())
        described[name] = Column(encode_type(array.type), starts, offsets, sums, plain_bytes)
        parts.append(pages)
        offset, all_bytes = offsets[-1], all_bytes + plain_bytes
    packed, bounds = pack_claims(claims)
    words = b"" if claims.exact else encode_words(producer or "", claims)
    stored = packed if claims.exact and not claimed_column(columns) else words
    header = msgspec.msgpack.encode(Header(VERSION, op_id, described, derivation))
    object, data = named(objects, epoch, [*parts, stored, header])
    slots = [0] * (2 * SLOTS)
    slots[::2], slots[1::2] = bounds[1:], _slot_sums(packed, bounds)
    claims_hash = xxh3_128_digest(packed)
    layout = msgspec.msgpack.encode([claims_hash, producer, described, is_removal])
    content = blake3(layout + xxh3_128_digest(memoryview(data)[first:offset]))
    segment = Segment(
        object=object,
        size=len(next(iter(columns.values()))),
        producer=producer,
        keys=keys,
        claims_offset=offset,
        slots=_SLOTS.pack(*slots),
        header_offset=offset + len(stored),
        header_length=len(header),
        header_checksum=_sum(header),
        claims_hash=claims_hash,
        content_hash=content.digest(_HASH_BYTES),
        is_removal=is_removal,
        plain_bytes=all_bytes,
        words_checksum=_sum(words) if words else 0,
        has_cells=producer is not None and any(name.endswith(CELL) for name in columns),
        parts=holders,
        origin=origin,
        nonce=nonce,
        token=op_id if nonce else "",
        is_derived=derivation is not None,
        has_links=has_links,
        recordings=listed_recordings(columns["id"]) if producer is None else None,
    )
    return Encoded(segment, data, packed)


def made_at(data: Bytes) -> float | None:
    """When an object was made, in seconds since 1970, if it is a segment. Before format 3 that is a random number."""
    is_segment = len(data) >= _START.size and data[: len(_MAGIC)] == _MAGIC
    return _START.unpack_from(data)[1] if is_segment else None


def claimed_column(names: Container[str]) -> str | None:
    """The column whose hashes are the exact claims of rows, parts or archived keys. Revisions of rows have none."""
    return next((name for name in ("id", "key") if name in names), None)


def unpack_claims(segment: Segment, packed: Bytes) -> Claims:
    stored = np.frombuffer(packed, CLAIM)
    order = np.argsort(stored["position"], kind="stable")
    return Claims(stored["key"][order], stored["detail"][order], exact=segment.claims_ids)


def _batches(array: pa.Array) -> values.Paged:
    starts = (
        [0, len(array)] if array.nbytes <= PAGE_BYTES else part_bounds(values.row_bytes(array), PAGE_BYTES)
    )
    pages = [values.as_page(array.slice(start, stop - start)) for start, stop in pairwise(starts)]
    return values.Paged(starts, [0, *accumulate(map(len, pages))], b"".join(pages))


def part_bounds(row_bytes: I64, target_bytes: int) -> list[int]:
    """Cut rows into parts of about `target_bytes`: where each starts, then where the last ends."""
    ends = np.cumsum(row_bytes)
    cuts = np.searchsorted(ends, np.arange(target_bytes, ends[-1], target_bytes), "right")
    return sorted({0, *cuts.tolist(), len(ends)})


def _sums(data: Bytes, bounds: list[int]) -> list[int]:
    """The checksums of its parts. It starts at the first bound."""
    view, first = memoryview(data), bounds[0]
    if len(bounds) == 2:
        return [_sum(view[: bounds[1] - first])]
    cuts = [bound - first for bound in bounds] if first else bounds
    return list(map(_sum, map(view.__getitem__, map(slice, cuts, cuts[1:]))))


def _slot_sums(packed: Bytes, bounds: list[int]) -> list[int]:
    return list(map(and_, _sums(packed, bounds), repeat(0xFFFFFFFF)))


_sum: Callable[[Bytes], int] = xxh3_64_intdigest


# ------------------------------------------------------------------------------------------------------------
# The recordings that a segment's ids name, as `talks/a.wav@1.5+2.0` names `a`.
#
# The index finds only whole ids, so a segment's entry lists these, and a search for one recording's parts skips the
# other segments. See `journal/finding-the-parts-of-a-recording.md`.

RECORDING_HASH = np.dtype("<u4")
MOST_LISTED = 256
"""That bounds an entry. A segment of about 25 MiB of audio seldom has more."""


def recording_hashes(paths: Iterable[str]) -> I64:
    """For each path, that of its last name less any suffix."""
    names = (path.rpartition("/")[2].rsplit(".", 1)[0].encode() for path in paths)
    return np.array([xxh3_64_intdigest(name) & 0xFFFFFFFF for name in names], np.int64)


def listed_recordings(column: values.Column) -> bytes | None:
    """For `Segment.recordings`."""
    if isinstance(column, values.Light) and not column.may_contain(b"@"):
        return b""
    _, offsets, text = (ids := values.as_array(column)).buffers()
    bounds = np.frombuffer(offsets, np.int32, len(ids) + 1, ids.offset * 4)
    if b"@" not in bytes(memoryview(text or b"")[bounds[0] : bounds[-1]]):  # the usual case, at no cost
        return b""
    paths = _parts(ids)[1].dictionary
    return (
        distinct(recording_hashes(paths.to_pylist())).astype(RECORDING_HASH).tobytes()
        if len(paths) <= MOST_LISTED
        else None
    )


def parts_of_recordings(ids: pa.StringArray, wanted: I64) -> pa.StringArray:
    """The ids that name a recording with one of these ascending hashes."""
    parts, paths = _parts(ids)
    return parts.filter(
        among(recording_hashes(paths.dictionary.to_pylist()), wanted)[paths.indices.to_numpy()]
    )


def _parts(ids: pa.StringArray) -> tuple[pa.StringArray, pa.DictionaryArray]:
    """The ids that have an `@`, and what precedes the last one in each."""
    import pyarrow.compute as pc  # Imported late, since it is slow and few clients need it.

    parts = ids.filter(pc.match_substring(ids, "@"))
    return parts, pc.list_element(
        pc.split_pattern(parts, "@", max_splits=1, reverse=True), 0
    ).dictionary_encode()
