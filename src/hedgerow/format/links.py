"""Links: a row gives its payload's key, and where a file outside the store has the bytes.

A link lies in the column `APART`, and starts with the key as any value there does. So all that names or compares rows
treats it as the payload itself.
"""

import re
import struct
from typing import NamedTuple

import pyarrow as pa
from blake3 import blake3

from hedgerow.errors import InvalidInput
from hedgerow.format import payloads
from hedgerow.format.claims import I64

LINK = "payload\tlink"
"""A column of requests, with encoded links, and of answers, where it is `UNREAD` beside each null that stands in."""
UNREAD = pa.struct({"id": pa.string(), "link": pa.binary(), "root": pa.string()})
"""A payload that the reader must fetch. `root` is what the link's place is now, if the store has that name."""
MOST_BYTES = 1 << 30
_HEAD = struct.Struct(f"<{payloads.KEY_BYTES}s8xQ")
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
        return payloads.size_of(self.key)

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
        if not (payloads.is_link(encoded) and 0 < payloads.size_of(key) <= MOST_BYTES and offset < 1 << 62):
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


def among(apart: pa.Array) -> dict[int, bytes]:
    """The links in a column `APART`, by their indexes."""
    return {at: each for at, each in enumerate(apart.to_pylist()) if each and payloads.is_link(each)}


def unread_bytes(answer: pa.Table) -> I64:
    return payloads.sizes(answer[LINK].combine_chunks().flatten()[UNREAD.get_field_index("link")])


def describe(encoded: bytes) -> bytes:
    link = Link.decode(encoded)
    return f"link {link.key[:8].hex()} to {link.size:,} bytes in {link.place}/{link.path}".encode()


def absorbed_id(link: bytes) -> str:
    """It covers the whole link, so another link with the same hash finds nothing."""
    return blake3(link).hexdigest(16)
