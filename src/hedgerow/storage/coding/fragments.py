"""A fragment as it is stored and sent: a header, a checksum for each block of its body, and the body.

    bytes   little-endian
    8       ff 68 65 64 67 65 66 31, "\\xffhedgef1"
    24      the object's name
    8       the object's size
    1       k, from 2
    1       the fragment's number
    6       zeros
    8       the *seal*: XXH3-64 of the bytes above
    8 each  for each block i, its XXH3-64 with the seed (seal + i) mod 2^64
    ...     the body, as `pieces` defines it. A block is 16 KiB of it, and the last may be shorter.

The seed ties a block to its object, k, number and place. A holder can thus verify its fragment alone, and a reader
can tell which of k ranges is bad. Only the name, after decoding, shows that the writer made them right.

With k = 1 there is no such form: the object is stored bare, as ever, and checked by its name. An object may begin with
any bytes, so a holder must know from where it keeps them whether they are a fragment.
"""

import struct
from collections.abc import Sequence
from typing import NamedTuple, Self

from xxhash import xxh3_64_intdigest

from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.objects import Bytes, Damaged

BLOCK_BYTES = 16 << 10
_MAGIC = b"\xffhedgef1"
_FIELDS = struct.Struct("<8s24sQBB6x")
_SUM_BYTES = 8
HEADER_BYTES = _FIELDS.size + _SUM_BYTES


class Fragment(NamedTuple):
    """What a header says."""

    name: str
    cut: Cut
    number: int

    @classmethod
    def parse(cls, name: str, stored: Bytes) -> Self:
        """From the first `HEADER_BYTES` or more of what should be a fragment of this object."""
        if len(stored) >= HEADER_BYTES:
            _, _, size_bytes, k, number = _FIELDS.unpack_from(stored)
            found = cls(name, Cut(size_bytes, k), number)
            if k > 1 and found._header() == stored[:HEADER_BYTES]:
                return found
        raise Damaged(f"a fragment of {name} has a damaged header, or another object's")

    @property
    def head_bytes(self) -> int:
        """Of the header and the checksums. The body starts here."""
        return HEADER_BYTES + _SUM_BYTES * len(range(0, self.cut.body_bytes(self.number), BLOCK_BYTES))

    def head(self, body: Bytes) -> bytes:
        """What is stored before this body."""
        if self.cut.k < 2 or len(body) != self.cut.body_bytes(self.number):
            raise ValueError(f"{len(body)} bytes are not the body of {self}")
        return self._header() + self._sums(body, 0)

    def blocks(self, start: int, stop: int) -> range:
        """The bytes of the body to read, so that `body[start:stop]` can be verified."""
        body_bytes = self.cut.body_bytes(self.number)
        if start >= min(stop, body_bytes):
            return range(0)
        return range(start - start % BLOCK_BYTES, min(stop + -stop % BLOCK_BYTES, body_bytes))

    def verified(self, head: Bytes, blocks: Bytes, start: int, stop: int) -> memoryview:
        """`body[start:stop]`, given the head and those `blocks`."""
        read = self.blocks(start, stop)
        sums = self._sums(blocks, first := read.start // BLOCK_BYTES)
        at = HEADER_BYTES + _SUM_BYTES * first
        if len(blocks) != len(read) or sums != head[at : at + len(sums)]:
            raise Damaged(f"fragment {self.number} of {self.name} is damaged")
        return memoryview(blocks)[start - read.start : stop - read.start]

    def _header(self) -> bytes:
        fields = _FIELDS.pack(_MAGIC, bytes.fromhex(self.name), *self.cut, self.number)
        return fields + xxh3_64_intdigest(fields).to_bytes(_SUM_BYTES, "little")

    def _sums(self, blocks: Bytes, first: int) -> bytes:
        seed, view = int.from_bytes(self._header()[-_SUM_BYTES:], "little") + first, memoryview(blocks)
        sums = [
            xxh3_64_intdigest(view[start : start + BLOCK_BYTES], (seed + at) % (1 << 64))
            for at, start in enumerate(range(0, len(view), BLOCK_BYTES))
        ]
        return struct.pack(f"<{len(sums)}Q", *sums)


def encode(name: str, data: Bytes, k: int, numbers: Sequence[int]) -> list[tuple[bytes, Bytes]]:
    """The head and the body of each of these fragments. They are apart so that a write need not copy the body."""
    cut = Cut(len(data), k)
    bodies = zip(numbers, cut.encode(data, numbers), strict=True)
    return [(Fragment(name, cut, number).head(body), body) for number, body in bodies]


def unpack(name: str, stored: Bytes) -> tuple[Fragment, memoryview]:
    """Verify a whole fragment, and give its body."""
    fragment, view = Fragment.parse(name, stored), memoryview(stored)
    head_bytes, body_bytes = fragment.head_bytes, fragment.cut.body_bytes(fragment.number)
    return fragment, fragment.verified(view[:head_bytes], view[head_bytes:], 0, body_bytes)
