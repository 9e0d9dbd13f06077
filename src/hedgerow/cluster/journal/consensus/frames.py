"""The checksummed frames of which the journal's files are made."""

import struct
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

_MAGIC = b"HJF1"
_HEAD = struct.Struct("<4sIQ")
"""The magic, the length of the payload, and its checksum. That is seeded with the frame's offset in its file."""
HEAD_BYTES = _HEAD.size


class Contents(NamedTuple):
    payloads: list[memoryview]
    """Those before the first frame that does not check."""
    end: int
    is_damaged: bool
    """Whether another frame follows a bad one. Each is synced before the next is written, so no crash leaves that."""


def frame(payload: bytes, offset: int) -> bytes:
    return _HEAD.pack(_MAGIC, len(payload), xxh3_64_intdigest(payload, offset)) + payload


def unframe(data: bytes) -> Contents:
    payloads: list[memoryview] = []
    end = 0
    while (payload := _payload_at(data, end)) is not None:
        payloads.append(payload)
        end += _HEAD.size + len(payload)
    later = data.find(_MAGIC, end + 1)
    while later >= 0 and _payload_at(data, later) is None:
        later = data.find(_MAGIC, later + 1)
    return Contents(payloads, end, later >= 0 or _is_followed(data, end))


def _is_followed(data: bytes, offset: int) -> bool:
    """Whether a frame begins where this one says that it ends, be that one good or bad."""
    if offset + _HEAD.size > len(data):
        return False
    magic, length, _ = _HEAD.unpack_from(data, offset)
    return bool(magic == _MAGIC and data.startswith(_MAGIC, offset + _HEAD.size + length))


def _payload_at(data: bytes, offset: int) -> memoryview | None:
    if offset + _HEAD.size > len(data):
        return None
    magic, length, checksum = _HEAD.unpack_from(data, offset)
    payload = memoryview(data)[offset + _HEAD.size :][:length]
    is_whole = magic == _MAGIC and len(payload) == length
    return payload if is_whole and xxh3_64_intdigest(payload, offset) == checksum else None
