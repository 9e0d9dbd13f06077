"""Finding out what a stored segment claims. Format 2 stores only what they can be worked out from."""

from collections.abc import Mapping
from contextlib import suppress
from itertools import pairwise

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.data.rowset import ranges
from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, POSITION_BITS, SLOTS, Claims, claim_ids, decode_words, pack_claims
from hedgerow.format.records import Store
from hedgerow.format.segment import Header, Segment, claimed_column, pages_span, unpack_claims
from hedgerow.storage.gathering import Get
from hedgerow.storage.objects import Bytes, Damaged, Span, matches
from hedgerow.util.tasks import offload

_SMALL_BYTES = 16 << 10


async def read(get: Get, store: Store, segment: Segment) -> Claims:
    """All of them, in the order of their positions."""
    if segment.stores_claims:
        return unpack_claims(segment, await read_packed(get, store, segment, range(SLOTS)))
    if not segment.claims_ids:
        assert segment.producer
        return decode_words(segment.producer, await get(segment.object, segment.words_span()))
    is_rows, get = segment.producer is None, await _in_one_read(get, segment)
    header = Header.decode(await get(segment.object, segment.header_span()))
    column = header.columns[claimed_column(header.columns) or ""]
    span = pages_span(
        [(*ends, sum) for ends, sum in zip(pairwise(column.offsets), column.checksums, strict=True)],
        segment.likely_bytes,
    )
    data = memoryview(await get(segment.object, span))
    pages = [
        (*positions, data[start - span.offset : stop - span.offset])
        for positions, (start, stop) in zip(pairwise(column.starts), pairwise(column.offsets), strict=True)
    ]

    def hash_ids() -> Claims:
        first, length = np.array([[0], [segment.size]])
        ids = values.assemble(pa.string(), pages, (first, first, length), segment.size)
        return claim_ids(store.secret if is_rows else store.archive_secret, ids)

    return await offload(column.data_bytes, hash_ids)


def read_together(store: Store, wholes: Mapping[int, tuple[Segment, Bytes]]) -> list[tuple[Claims, I64]]:
    """Those of many objects, by their numbers, with their addresses. None may be a part, or of the archive."""
    pages, rows, words = list[values.Page](), dict[int, int](), dict[int, Claims]()
    found = []
    for number, (segment, data) in sorted(wholes.items()):
        base, stored = number << POSITION_BITS, data[segment.claims_offset : segment.header_offset]
        if segment.stores_claims:
            found.append((claims := unpack_claims(segment, stored), claims.positions() + base))
        elif segment.producer:
            words[number] = decode_words(segment.producer, stored)
        else:
            header = Header.decode(data[segment.header_offset :][: segment.header_length])
            rows[number], starts, offsets = (
                segment.size,
                header.columns["id"].starts,
                header.columns["id"].offsets,
            )
            for at in range(len(starts) - 1):
                pages.append((base + starts[at], base + starts[at + 1], data[offsets[at] : offsets[at + 1]]))
    if rows:
        bases, sizes = np.array(list(rows)) << POSITION_BITS, np.array(list(rows.values()))
        ids = values.assemble(pa.string(), pages, (sizes.cumsum() - sizes, bases, sizes), int(sizes.sum()))
        found.append((claim_ids(store.secret, ids), ranges(bases, sizes)))
    if words:
        joined, counts = (
            Claims.of_all(list(words.values())),
            np.array([len(it.keys) for it in words.values()]),
        )
        positions = joined.positions()
        bases = (np.array(list(words)) << POSITION_BITS) - positions[counts.cumsum() - counts]
        found.append((joined, positions + bases.repeat(counts)))
    return found


async def _in_one_read(get: Get, segment: Segment) -> Get:
    """A second read would cost more than the rest of a small object, unless that is damaged."""
    if segment.likely_bytes <= _SMALL_BYTES:
        with suppress(Unavailable):
            return within(await get(segment.object))
    return get


def within(whole: Bytes) -> Get:
    """For one object that has been read whole."""

    async def cut(name: str, span: Span | None = None) -> Bytes:
        return memoryview(whole)[span.offset : span.offset + span.length] if span else whole

    return cut


async def read_packed(get: Get, store: Store, segment: Segment, slots: range) -> Bytes:
    """Those in these slots, packed."""
    span = segment.claims_span(slots)
    if segment.stores_claims:
        return await get(segment.object, span._replace(offset=segment.claims_offset + span.offset))
    packed = pack_claims(await read(get, store, segment))[0][span.offset : span.offset + span.length]
    if not matches(segment.object, span, packed):
        raise Damaged(f"the object {segment.object} does not make the claims that the log has for it")
    return packed
