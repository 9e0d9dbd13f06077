"""A run of the index as objects: its file, cut into parts.

A part is a series of blocks, each followed by a checksum, so that a reader can fetch and check any of them alone.
"""

import msgspec
from xxhash import xxh3_64_digest

from hedgerow.format.records import RETIRED
from hedgerow.storage.objects import Bytes, Span

PREFIX = "root/index/"
ARCHIVE_APART = "archive-apart"
"""Empty, and never deleted. The archive's keys have a share of their own, and new segments of them say so."""
BLOCK_BITS = 13
PART_BLOCKS = 512
_CHECK_BYTES = 8


class StoredRun(msgspec.Struct, frozen=True, array_like=True):
    """It is a `records.Root`, and lists the parts as they are stored. Nobody reads it until it has them all."""

    objects: tuple[str, ...]
    name: str
    """That of the file, which says what it covers and in which layout."""
    size_bytes: int
    ending: int
    """Where the end of the file starts, which is read when it is opened."""
    salt: int
    """Drawn for each storing, so that no object is ever listed again after it was retired."""
    of_archive: bool = False
    """Whether it has the claims of the archive's segments, and no others."""

    @property
    def key(self) -> str:
        return f"{PREFIX}{self.salt:016x}"

    @property
    def block_count(self) -> int:
        return -(-self.size_bytes >> BLOCK_BITS)

    @property
    def part_count(self) -> int:
        return -(-self.block_count // PART_BLOCKS)

    @property
    def is_complete(self) -> bool:
        return len(self.objects) == self.part_count

    def dropping(self) -> dict[str, bytes | None]:
        """The changes that delete the record, and have its objects freed."""
        return {self.key: None, **{RETIRED + name: b"" for name in self.objects}}

    def blocks_of(self, part: int) -> range:
        return range(part * PART_BLOCKS, min((part + 1) * PART_BLOCKS, self.block_count))

    def place_of(self, blocks: range) -> tuple[int, int]:
        """Their offset in the file, and their size there."""
        start = blocks.start << BLOCK_BITS
        return start, min(blocks.stop << BLOCK_BITS, self.size_bytes) - start

    def encode(self, blocks: range, data: Bytes) -> bytes:
        view, pieces = memoryview(data), list[Bytes]()
        for at, number in enumerate(blocks):
            pieces += (block := view[at << BLOCK_BITS : at + 1 << BLOCK_BITS]), self._check(number, block)
        return b"".join(pieces)

    def decode(self, stored: Bytes) -> list[memoryview]:
        """The blocks, without their checksums."""
        return [each[:-_CHECK_BYTES] for each in _cut(stored)]

    def locate(self, blocks: range) -> tuple[str, Span | None]:
        """For neighbours in one part."""
        part, before = divmod(blocks.start, PART_BLOCKS)

        def verify(stored: Bytes) -> bool:
            pairs = zip(blocks, _cut(stored), strict=False)
            return all(it[-_CHECK_BYTES:] == self._check(number, it[:-_CHECK_BYTES]) for number, it in pairs)

        whole = self.blocks_of(part)
        span = Span(
            self._stored_bytes(whole[:before]), self._stored_bytes(blocks), verify, self._stored_bytes(whole)
        )
        return self.objects[part], None if blocks == whole else span

    def _stored_bytes(self, blocks: range) -> int:
        return self.place_of(blocks)[1] + len(blocks) * _CHECK_BYTES

    def _check(self, number: int, block: Bytes) -> bytes:
        return xxh3_64_digest(block, self.salt ^ number)


def _cut(stored: Bytes) -> list[memoryview]:
    view, step = memoryview(stored), (1 << BLOCK_BITS) + _CHECK_BYTES
    return [view[at : at + step] for at in range(0, len(view), step)]
