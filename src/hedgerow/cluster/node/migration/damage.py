"""Looks for proof of damage inside one etcd database, which is a bbolt file.

Each record is filed under its revision and repeats it, and each value ends in a checksum. A database that
passes may still be wrong: it may have acted on a damaged record that has since been overwritten.
"""

import mmap
import struct
from collections.abc import Iterator
from pathlib import Path

from hedgerow.cluster.node.migration.dump import is_intact
from hedgerow.cluster.node.migration.protobuf import message

_PAGE = struct.Struct("<8xHH4x")
_META = struct.Struct("<8xI4xQ24xQ")
_BRANCH = struct.Struct("<8xQ")
_LEAF = struct.Struct("<4xIII")
_BUCKET = struct.Struct("<Q8x")
_IS_BRANCH = 1
_REVISION_BYTES = 17
"""A deletion is filed under a longer name."""
_KEY, _MOD_REVISION, _VALUE = 1, 3, 5


def contradicts_itself(database: Path) -> bool:
    with database.open("rb") as file:
        try:
            with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
                previous = b""
                for revision, data in _records(content):
                    if revision <= previous or (
                        len(revision) == _REVISION_BYTES and not _fits(revision, data)
                    ):
                        return True
                    previous = revision
        except (ValueError, LookupError, TypeError, OverflowError, RecursionError, struct.error):
            return True
    return False


def _fits(revision: bytes, data: bytes) -> bool:
    record = message(data)
    return record[_MOD_REVISION] == int.from_bytes(revision[:8]) and is_intact(record[_KEY], record[_VALUE])


def _records(content: mmap.mmap) -> Iterator[tuple[bytes, bytes]]:
    first = _META.unpack_from(content, _PAGE.size)
    second = _META.unpack_from(content, first[0] + _PAGE.size)
    page_bytes, root, _ = max(first, second, key=lambda meta: meta[2])  # by its transaction's number

    def walk(data: mmap.mmap | bytes, page: int) -> Iterator[tuple[bytes, bytes]]:
        kind, count = _PAGE.unpack_from(data, page)
        for at in range(page + _PAGE.size, page + _PAGE.size + count * _LEAF.size, _LEAF.size):
            if kind == _IS_BRANCH:
                yield from walk(content, _BRANCH.unpack_from(data, at)[0] * page_bytes)
            else:
                offset, key_bytes, value_bytes = _LEAF.unpack_from(data, at)
                value_at = at + offset + key_bytes
                yield data[at + offset : value_at], data[value_at : value_at + value_bytes]

    bucket = dict(walk(content, root * page_bytes))[b"key"]
    [top] = _BUCKET.unpack_from(bucket)
    return walk(content, top * page_bytes) if top else walk(bucket, _BUCKET.size)
