"""What every request declares: the type of its answer, its cost and class, and what it asks of its caller."""

from typing import Annotated, Any, ClassVar, Generic, Literal, NamedTuple, TypeAlias, TypeVar

import msgspec

from hedgerow.api.limits import MAX_WRITE_BYTES

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# What a request may cost, and the class of requests among which it waits. See `journal/classes-and-costs.md`.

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


# ------------------------------------------------------------------------------------------------------------
# What every request has: the type of its answer, its cost, and what it asks of its caller. `access` rules on that.

Access: TypeAlias = Literal["read", "write", "admin"]
IfProtected: TypeAlias = Literal["refused", "may add", "allowed"]
Position: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=2**62)]


class Request(msgspec.Struct, Generic[T], frozen=True, forbid_unknown_fields=True):
    answer: ClassVar[Any] = None
    """`T`, for decoding."""
    cost: ClassVar[Cost]
    """Each request declares its own."""
    least_timeout: ClassVar[float] = 0
    """A client retries it for this many seconds, even if its own timeout is shorter."""
    takes_room: ClassVar[bool] = False
    """Whether it brings data, which a token over its quota may not."""
    since: ClassVar[str] = ""
    """The version of the cluster that it needs, if that is after 0.9.0. A property, if it depends on a field."""

    @property
    def own_cost(self) -> Cost:
        """That of this very request, if its fields can make it a different kind of work."""
        return self.cost

    @property
    def answer_bytes(self) -> int:
        """About the size of its answer, if that is large and known beforehand."""
        return 0

    @property
    def access(self) -> Access:
        """What the token must allow."""
        return "read"

    @property
    def target(self) -> str | None:
        """The ref that it would make, change or delete. Without one, all but a read concerns the whole store."""
        return None

    @property
    def writes_under(self) -> str | None:
        """The producer whose values it is meant to compute, write or take away."""
        return None

    @property
    def if_protected(self) -> IfProtected:
        """What it may do if that ref is a protected branch. With "may add", superseding takes a right of its own."""
        return "refused"
