"""A write's rows with keys in the place of their large payloads. That is the form in which a request is hashed.

Each payload then starts with a tag: after `_WHOLE` come its bytes, and after `_KEYED` its key.
"""

from collections.abc import Callable, Iterable
from itertools import chain
from typing import NamedTuple, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.errors import InvalidInput
from hedgerow.format import payloads
from hedgerow.format.payloads import KEY_BYTES, LARGE_BYTES, LINK, Hash

_WHOLE, _KEYED = b"\0", b"\1"


class Promise(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """What a writer says of a payload that it names."""

    proof: bytes
    chunks: list[bytes] = []
    """Their keys, if it is cut."""


class Divided(NamedTuple):
    table: pa.Table
    promises: dict[bytes, Promise]
    """By the keys of the payloads."""
    chunks: dict[bytes, memoryview]
    """By their keys, in the order of the rows."""


_Lot: TypeAlias = list[memoryview]
_Hashed: TypeAlias = list[tuple[bytes, Promise]]


def divide(
    table: pa.Table,
    token: str,
    each: Callable[[Callable[[_Lot], _Hashed], list[_Lot]], Iterable[_Hashed]] = map,
) -> Divided:
    """The column "payload" must be valid, and binary or large binary. Any links get the keys of their payloads.

    `each` may be a pool's `map`, which then hashes them side by side.
    """
    import pyarrow.compute as pc  # Imported late, since it is slow and few clients need it.

    promises: dict[bytes, Promise] = {}
    chunks: dict[bytes, memoryview] = {}

    def tag(array: pa.Array) -> pa.Array:
        large, keyed = payloads.large(array), {}
        hashed = chain.from_iterable(
            each(lambda lot: [_hashed(it, token) for it in lot], _lots(large.values()))
        )
        for (at, payload), (key, promise) in zip(large.items(), hashed, strict=True):
            keyed[at], promises[key] = _KEYED + key, promise
            chunks.update(zip(promise.chunks or [key], _cut(payload), strict=True))
        whole = pc.binary_join_element_wise(_WHOLE, payloads.without(array, keyed), b"")
        return pc.coalesce(payloads.spread(keyed, len(array)), whole)

    tagged = pa.chunked_array(map(tag, table["payload"].chunks), pa.binary())
    if LINK in table.column_names:
        pairs = zip(tagged.to_pylist(), table[LINK].to_pylist(), strict=True)
        links = pa.array([link and _key_of(each) + link[KEY_BYTES:] for each, link in pairs], pa.binary())
        table = table.set_column(table.column_names.index(LINK), LINK, links)
    return Divided(table.set_column(table.column_names.index("payload"), "payload", tagged), promises, chunks)


def _lots(large: Iterable[memoryview]) -> list[_Lot]:
    lots, room = list[_Lot](), 0
    for payload in large:
        if room <= 0:
            lots.append([])
            room = payloads.PART_BYTES
        lots[-1].append(payload)
        room -= len(payload)
    return lots


def _cut(payload: memoryview) -> list[memoryview]:
    return [
        payload[start : start + payloads.PART_BYTES] for start in range(0, len(payload), payloads.PART_BYTES)
    ]


def _hashed(payload: memoryview, token: str) -> tuple[bytes, Promise]:
    hashed, is_cut = Hash(len(payload), payload), len(payload) > payloads.PART_BYTES
    return hashed.key(), Promise(
        hashed.proof(token), list(map(payloads.key_of, _cut(payload))) if is_cut else []
    )


def _key_of(tagged: bytes) -> bytes:
    return tagged[1:] if tagged.startswith(_KEYED) else payloads.key_of(tagged[1:])


def untag(tagged: pa.Array) -> tuple[pa.Array, dict[int, bytes]]:
    """The small payloads, with nulls for the large ones, and the keys of those by their indexes."""
    import pyarrow.compute as pc

    if tagged.type != pa.binary():
        raise InvalidInput("no payload is named by its hash")
    is_keyed, is_whole = (
        np.asarray(pc.starts_with(tagged, tag).fill_null(False)) for tag in (_KEYED, _WHOLE)
    )
    at, sizes = np.flatnonzero(is_keyed), np.diff(payloads.offsets(tagged)) - 1
    keys = dict(zip(at.tolist(), (each[1:] for each in tagged.take(at).to_pylist()), strict=True))
    if (
        np.count_nonzero(is_keyed | is_whole) + tagged.null_count < len(tagged)
        or (sizes[is_whole] >= LARGE_BYTES).any()
        or any(len(key) != KEY_BYTES or payloads.size_of(key) < LARGE_BYTES for key in keys.values())
    ):
        raise InvalidInput(
            f"the payloads of {LARGE_BYTES:,} bytes or more, and no others, must be named by hash"
        )
    return values.canonical(pc.binary_slice(payloads.without(tagged, keys), 1, LARGE_BYTES)), keys
