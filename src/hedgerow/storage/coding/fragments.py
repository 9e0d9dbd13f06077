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

from hedgerow.storage.coding import _native
from hedgerow.storage.coding.keys import WHOLE, Held, held_of, name_of
from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.objects import NAME_LENGTH, Bytes, Damaged, is_intact

HEADER_BYTES = 64
_SEALED_BYTES = 56
_SIZE = struct.Struct("<32xQ")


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
            found = cls(name_of(key), Cut(_SIZE.unpack_from(stored)[0], k), number)
            if k > 1 and found._header(b"")[:_SEALED_BYTES] == stored[:_SEALED_BYTES]:
                return found
        raise Damaged(f"fragment {key} has a damaged header, or another's")

    def header(self, body: Bytes) -> bytes:
        if self.cut.k < 2 or len(body) != self.cut.body_bytes(self.number):
            raise ValueError(f"{len(body)} bytes are not the body of {self}")
        return self._header(body)

    def _header(self, body: Bytes) -> bytes:
        return _native.header(bytes.fromhex(self.name), *self.cut, self.number, body)


def encode(name: str, data: Bytes, k: int, numbers: Sequence[int]) -> list[list[Bytes]]:
    """What is kept as each of these numbers, in parts, so that to send it copies nothing."""
    if k == 1:
        return [[data] for _ in numbers]
    binary, bodies = bytes.fromhex(name), zip(numbers, Cut(len(data), k).encode(data, numbers), strict=True)
    return [[_native.header(binary, len(data), k, number, body), body] for number, body in bodies]


def stored(name: str, data: Bytes, wanted: Sequence[Held]) -> list[bytes]:
    return [b"".join(*encode(name, data, k, [number])) for k, number in wanted]


def is_sound(key: str, kept: Bytes) -> bool:
    """Whether these are all the bytes of a copy or a fragment, as it was written."""
    return _native.is_sound(bytes.fromhex(key), kept) if len(key) > NAME_LENGTH else is_intact(key, kept)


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
