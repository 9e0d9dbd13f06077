"""A fragment as it is stored and sent: a header, and the body that `pieces` defines.

    bytes   little-endian
    8       ff 68 65 64 67 65 66 31, "\\xffhedgef1"
    24      the object's name
    8       the object's size
    1       k, from 2
    1       the fragment's number
    6       zeros
    8       the *seal*: XXH3-64 of the bytes above
    8       XXH3-64 of the body, with the seal as its seed

A holder can thus verify its fragment alone. Only the name, after decoding, shows that the writer made it right.

With k = 1 there is no such form: the object is stored bare, and checked by its name. An object may begin with any
bytes, so only its key says whether something is a fragment.
"""

import struct
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple, Self

from xxhash import xxh3_64_intdigest

from hedgerow.storage.coding.keys import WHOLE, Held, held_of, name_of
from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.objects import Bytes, Damaged, is_intact

_MAGIC = b"\xffhedgef1"
_FIELDS = struct.Struct("<8s24sQBB6x")
_SUM_BYTES = 8
HEADER_BYTES = _FIELDS.size + 2 * _SUM_BYTES


class Fragment(NamedTuple):
    """What a header says."""

    name: str
    cut: Cut
    number: int

    @classmethod
    def parse(cls, key: str, stored: Bytes) -> Self:
        """From the first `HEADER_BYTES` or more of what is kept under this key."""
        if len(stored) >= HEADER_BYTES:
            k, number = held_of(key)
            found = cls(name_of(key), Cut(_FIELDS.unpack_from(stored)[2], k), number)
            if k > 1 and found._sealed() == stored[: HEADER_BYTES - _SUM_BYTES]:
                return found
        raise Damaged(f"fragment {key} has a damaged header, or another's")

    def header(self, body: Bytes) -> bytes:
        if self.cut.k < 2 or len(body) != self.cut.body_bytes(self.number):
            raise ValueError(f"{len(body)} bytes are not the body of {self}")
        seal = int.from_bytes((sealed := self._sealed())[-_SUM_BYTES:], "little")
        return sealed + xxh3_64_intdigest(body, seal).to_bytes(_SUM_BYTES, "little")

    def _sealed(self) -> bytes:
        fields = _FIELDS.pack(_MAGIC, bytes.fromhex(self.name), *self.cut, self.number)
        return fields + xxh3_64_intdigest(fields).to_bytes(_SUM_BYTES, "little")


def encode(name: str, data: Bytes, k: int, numbers: Sequence[int]) -> list[list[Bytes]]:
    """What is kept as each of these numbers, in parts, so that to send it copies nothing."""
    if k == 1:
        return [[data] for _ in numbers]
    cut = Cut(len(data), k)
    bodies = zip(numbers, cut.encode(data, numbers), strict=True)
    return [[Fragment(name, cut, number).header(body), body] for number, body in bodies]


def stored(name: str, data: Bytes, wanted: Sequence[Held]) -> list[bytes]:
    return [b"".join(*encode(name, data, k, [number])) for k, number in wanted]


def is_sound(key: str, kept: Bytes) -> bool:
    """Whether these are all the bytes of a copy or a fragment, as it was written."""
    if held_of(key) is WHOLE:
        return is_intact(key, kept)
    try:
        return Fragment.parse(key, kept).header(memoryview(kept)[HEADER_BYTES:]) == kept[:HEADER_BYTES]
    except (Damaged, ValueError):
        return False


def decodings(kept: Mapping[str, Bytes]) -> Iterator[Bytes]:
    """What an object may be, given sound copies and fragments by key. The caller compares each with its name.

    If one fragment was wrongly made, and k others are there, one of these is right.
    """
    cuts: dict[Cut, list[tuple[int, Bytes]]] = {}
    for key, data in sorted(kept.items()):
        if held_of(key) is WHOLE:
            yield data
        else:
            _, cut, number = Fragment.parse(key, data)
            cuts.setdefault(cut, []).append((number, memoryview(data)[HEADER_BYTES:]))
    for cut, bodies in cuts.items():
        for first in range(len(bodies) if len(bodies) > cut.k else len(bodies) // cut.k):
            yield cut.decode(dict((2 * bodies)[first : first + cut.k]))
