"""Payloads that lie apart from their rows: in parts, or in linked files. A row gives the key of such a payload."""

import re
import struct
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, groupby
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
from blake3 import blake3

from hedgerow import values
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64
from hedgerow.storage.objects import Bytes

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Large payloads, which lie apart from their rows, in *parts*. A row gives such a payload's key and its places.

LARGE_BYTES = 8 << 10
"""A payload of this size or more lies apart. The hashes of requests depend on it, so it never changes."""
PART_BYTES = 4 << 20
"""The most that a part holds. A larger payload is cut into *chunks*, each with a key of its own."""
APART = "payload\tapart"
"""The column of a row's key and places, where its "payload" is null. No name of a user's has a tab."""
MOST_COLUMN_BYTES = 2**31 - 1
KEY_BYTES = 40
PLACE = struct.Struct("<Q24sIIQ")
"""A segment's number and object, and then an offset in that, a size and a checksum."""
_NAME_BYTES = 16
_HASH_BYTES = 32
_NO_SEGMENT = bytes(8)


class Hash:
    """Of a payload whose size is known. Its key is the hash that begins with its value name, and then its size."""

    def __init__(self, size_bytes: int, data: Bytes = b"") -> None:
        self._size = size_bytes.to_bytes(8, "little")
        self._state = blake3(b"\1" + self._size)
        self.update(data)

    def update(self, data: Bytes) -> None:
        self._state.update(data)

    def key(self) -> bytes:
        return self._state.digest() + self._size

    def proof(self, token: str) -> bytes:
        """Shows that whoever has the token of this name had the bytes, and not only their key."""
        return self._state.copy().update(token.encode()).update(b"\0").digest(_NAME_BYTES)


def key_of(data: Bytes) -> bytes:
    return Hash(len(data), data).key()


def size_of(key: bytes) -> int:
    return int.from_bytes(key[_HASH_BYTES:KEY_BYTES], "little")


def places(apart: bytes) -> Iterator[tuple[int, bytes, int, int, int]]:
    return PLACE.iter_unpack(b"" if is_link(apart) else apart[KEY_BYTES:])


def is_link(apart: bytes) -> bool:
    """No segment has the number 0. See `format.payloads`."""
    return apart.startswith(_NO_SEGMENT, KEY_BYTES)


def offsets(array: pa.Array) -> I64:
    """Where each value of a binary or large binary array starts in its buffer, and where the last ends."""
    if not len(array):
        return np.zeros(1, np.int64)
    width = np.dtype(np.int32 if array.type == pa.binary() else np.int64)
    found = np.frombuffer(array.buffers()[1], width, len(array) + 1, width.itemsize * array.offset)
    return found.astype(np.int64)


def large(array: pa.Array) -> dict[int, memoryview]:
    """The large values of such an array, by their indexes."""
    if array.type == pa.null() or (buffer := array.buffers()[2]) is None or buffer.size < LARGE_BYTES:
        return {}
    bounds = offsets(array)
    if not len(at := np.flatnonzero(bounds[1:] - bounds[:-1] >= LARGE_BYTES)):
        return {}
    if array.null_count:
        at = at[np.asarray(array.is_valid())[at]]
    data = memoryview(buffer).cast("B")
    ends = zip(at.tolist(), bounds[at].tolist(), bounds[at + 1].tolist(), strict=True)
    return {index: data[start:stop] for index, start, stop in ends}


def spread(found: Mapping[int, bytes], count: int) -> pa.Array:
    """A binary array with these values at their indexes, and null elsewhere."""
    indexes = np.full(count, len(found))
    indexes[list(found)] = np.arange(len(found))
    return pa.array([*found.values(), None], pa.binary()).take(indexes)


def without(array: pa.Array, at: Iterable[int]) -> pa.Array:
    """A binary array with nulls at these indexes. What they had is not copied."""
    is_dropped = np.zeros(len(array), bool)
    is_dropped[list(at)] = True
    return array.take(pa.array(np.arange(len(array)), mask=is_dropped)).cast(pa.binary())


def joined(inline: pa.Array, apart: pa.Array, ends: Sequence[int], data: pa.Buffer) -> pa.Array:
    """The whole column "payload". `data` has a payload for each valid value of `apart`, between 0 and the `ends`."""
    bounds, validity = np.array(ends, np.int32), None
    if apart.null_count:
        is_valid = apart.is_valid()
        bounds, validity = bounds[np.append(0, np.cumsum(np.asarray(is_valid)))], is_valid.buffers()[1]
    loaded = pa.Array.from_buffers(pa.binary(), len(apart), [validity, pa.py_buffer(bounds), data])
    if inline.null_count == len(inline):
        return loaded
    import pyarrow.compute as pc  # Imported late, since it is slow and few clients need it.

    return pc.coalesce(loaded, inline)


def sizes(apart: pa.Array) -> I64:
    """The bytes that each row has apart."""
    found = np.zeros(len(apart), np.int64)
    found[np.asarray(apart.is_valid())] = list(map(size_of, apart.drop_null().to_pylist()))
    return found


def parts_named(apart: pa.Array) -> tuple[int, ...]:
    return tuple(sorted({place[0] for each in apart.drop_null().to_pylist() for place in places(each)}))


class Named(NamedTuple):
    """Rows' payloads, wherever they lie."""

    names: pa.Array
    """Their value names."""
    stand_ins: pa.Array
    """Null where they are null, and of their type."""


def name(columns: Mapping[str, pa.Array]) -> Named:
    import pyarrow.compute as pc  # Imported late, since it is slow and few clients need it.

    count = len(next(iter(columns.values())))
    inline, apart = (columns.get(each, pa.nulls(count)).cast(pa.binary()) for each in ("payload", APART))
    names = pc.coalesce(pc.binary_slice(apart, 0, _NAME_BYTES), values.value_names(inline).cast(pa.binary()))
    is_present = pc.or_(inline.is_valid(), apart.is_valid())
    return Named(values.canonical(names), values.canonical(pc.if_else(is_present, names, None)))


def comparable(*sides: Mapping[str, pa.Array]) -> Sequence[Mapping[str, pa.Array]]:
    """Stored columns whose values are equal exactly where the rows' are, and none of whose bytes lie apart."""
    if not any(APART in side for side in sides):
        return sides
    return [
        {key: column for key, column in side.items() if key != APART} | {"payload": name(side).stand_ins}
        for side in sides
    ]


def in_parts(chunks: Mapping[bytes, T]) -> Iterator[dict[bytes, T]]:
    """Divide chunks, by their keys, into groups that each make a part."""
    part: dict[bytes, T] = {}
    room = PART_BYTES
    for key, chunk in chunks.items():
        if part and size_of(key) > room:
            yield part
            part, room = {}, PART_BYTES
        part[key] = chunk
        room -= size_of(key)
    if part:
        yield part


def runs(chunks: Iterable[Bytes]) -> list[memoryview]:
    """The same bytes, with one view for chunks that lie side by side in memory, as those of one array do."""
    buffers = list(map(pa.py_buffer, chunks))
    starts = accumulate(map(len, buffers), initial=0)
    shifted = groupby(buffers, lambda buffer: buffer.address - next(starts))
    groups = (list(group) for _, group in shifted)
    return [memoryview(pa.foreign_buffer(it[0].address, sum(map(len, it)), it)).cast("B") for it in groups]


# ------------------------------------------------------------------------------------------------------------
# Links: a row gives its payload's key, and where a file outside the store has the bytes.
#
# A link lies in the column `APART`, and starts with the key as any value there does. So all that names or compares rows
# treats it as the payload itself.

LINK = "payload\tlink"
"""A column of requests, with encoded links, and of answers, where it is `UNREAD` beside each null that stands in."""
UNREAD = pa.struct({"id": pa.string(), "link": pa.binary(), "root": pa.string()})
"""A payload that the reader must fetch. `root` is what the link's place is now, if the store has that name."""
MOST_BYTES = 1 << 30
_HEAD = struct.Struct(f"<{KEY_BYTES}s8xQ")
_MOST_PATH_BYTES = 4096
_CONTROL = re.compile(r"[\x00-\x1f\x7f\ud800-\udfff]")


class Link(NamedTuple):
    key: bytes
    place: str
    """A name that an administrator gave."""
    path: str
    offset: int

    @property
    def size(self) -> int:
        return size_of(self.key)

    def encode(self) -> bytes:
        return _HEAD.pack(self.key, self.offset) + f"{self.place}/{self.path}".encode()

    @classmethod
    def decode(cls, encoded: bytes) -> "Link":
        """Stores and readers both come this way, so neither trusts the other, or the writer."""
        try:
            key, offset = _HEAD.unpack_from(encoded)
            text = encoded[_HEAD.size :].decode()
        except (struct.error, UnicodeDecodeError):
            raise InvalidInput("a link is malformed") from None
        place, _, path = text.partition("/")
        if not (is_link(encoded) and 0 < size_of(key) <= MOST_BYTES and offset < 1 << 62):
            raise InvalidInput("a link is malformed")
        if not stays_inside(path):
            raise InvalidInput(f"a link must have a plain path within its place, not {path!r:.200}")
        return cls(key, place, path, offset)


def stays_inside(path: str) -> bool:
    """Some S3 servers take a backslash for a slash."""
    return (
        not _CONTROL.search(path)
        and len(path.encode()) <= _MOST_PATH_BYTES
        and {"", ".", ".."}.isdisjoint(path.replace("\\", "/").split("/"))
    )


def links_among(apart: pa.Array) -> dict[int, bytes]:
    """The links in a column `APART`, by their indexes."""
    return {at: each for at, each in enumerate(apart.to_pylist()) if each and is_link(each)}


def unread_bytes(answer: pa.Table) -> I64:
    return sizes(answer[LINK].combine_chunks().flatten()[UNREAD.get_field_index("link")])


def describe_link(encoded: bytes) -> bytes:
    link = Link.decode(encoded)
    return f"link {link.key[:8].hex()} to {link.size:,} bytes in {link.place}/{link.path}".encode()


def absorbed_id(link: bytes) -> str:
    """It covers the whole link, so another link with the same hash finds nothing."""
    return blake3(link).hexdigest(16)
