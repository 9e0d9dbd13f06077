"""What a request may cost, and the class of requests among which it waits. See `journal/classes-and-costs.md`."""

from typing import Literal, NamedTuple, TypeAlias

from hedgerow.api.limits import MAX_WRITE_BYTES

RequestClass: TypeAlias = Literal[
    "heartbeat", "ref", "write", "upload", "lookup", "listing", "scan", "question"
]

NAMES_BYTES = 1 << 20
"""Enough for a request that holds only names and numbers."""
LISTS_BYTES = 32 << 20
"""For one that lists pieces or columns, or holds a filter."""
DATA_BYTES = MAX_WRITE_BYTES

_SMALL_WRITE_BYTES = 4 << 20
_LOOKUP_ROWS = 32
_ROW_BYTES = 64
"""For the claims and indexes of a row, however short it is."""
COPIES = 3
"""Data is held as it came, in canonical form, and as it is stored."""


class Cost(NamedTuple):
    request_class: RequestClass
    most_bytes: int
    """A larger request is refused unread."""

    def of(self, size_bytes: int, rows: int = 0) -> tuple[RequestClass, int]:
        """The class and the memory of a request of this size. Large ones leave the classes of the quick."""
        memory_bytes = max(COPIES * size_bytes, _ROW_BYTES * rows)
        if self.request_class == "write" and size_bytes > _SMALL_WRITE_BYTES:
            return "upload", memory_bytes
        if self.request_class == "lookup" and rows > _LOOKUP_ROWS:
            return "scan", memory_bytes
        return self.request_class, memory_bytes
