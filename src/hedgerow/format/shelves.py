"""Shelves: the records of a long stretch of the log's blocks, in one object, so that the refs need only one key.

A record that is in the refs too overrides the shelf's. Each has a slot of the same width, and can be read alone.
"""

import struct
from collections.abc import Iterable

import msgspec
from xxhash import xxh32_intdigest

from hedgerow.format.records import LOG, LogPart, decode, encode
from hedgerow.storage.objects import Bytes, Span

SHELF = "root/log/"
ENTRIES = 1 << 19
"""A shelf has the blocks of this many entries, and is aligned."""
MAGIC = b"hedgeshf"
_HEAD = struct.Struct("<II")
"""A slot starts with its record's length and checksum."""


class Shelf(msgspec.Struct, frozen=True, array_like=True):
    """It is a `Root`."""

    objects: tuple[str]
    blocks: int
    slot_bytes: int
    oldest: int
    newest: int
    """The epochs of its blocks' objects lie between these."""

    def slot_of(self, number: int) -> Span:
        """That of this entry's block."""
        at, width = number % ENTRIES * self.blocks // ENTRIES, self.slot_bytes
        return Span(len(MAGIC) + at * width, width, _is_intact, len(MAGIC) + self.blocks * width)

    def parts_in(self, data: Bytes) -> dict[int, LogPart]:
        """By the numbers of their last entries."""
        view, block = memoryview(data), ENTRIES // self.blocks
        parts = (part_in(view[at:]) for at in range(len(MAGIC), len(view), self.slot_bytes))
        return {(part.first // block + 1) * block - 1: part for part in parts}


def key_of(number: int) -> str:
    """The key of the shelf for this entry."""
    return f"{SHELF}{number - number % ENTRIES:012d}"


def last_in(key: str) -> int:
    """The inverse of `log_key`."""
    return int(key.removeprefix(LOG))


def encode_shelf(parts: Iterable[LogPart]) -> tuple[bytes, int]:
    """The object, and the width of its slots."""
    slots = [_HEAD.pack(len(each), xxh32_intdigest(each)) + each for each in map(encode, parts)]
    width = max(map(len, slots))
    return MAGIC + b"".join(slot.ljust(width, b"\0") for slot in slots), width


def part_in(slot: Bytes) -> LogPart:
    return decode(_record(slot), type=LogPart)


def _is_intact(slot: Bytes) -> bool:
    return len(slot) > _HEAD.size and xxh32_intdigest(_record(slot)) == _HEAD.unpack_from(slot)[1]


def _record(slot: Bytes) -> Bytes:
    return slot[_HEAD.size : _HEAD.size + _HEAD.unpack_from(slot)[0]]
