"""What every request has: the type of its answer, and what it asks of its caller. `access` rules on that."""

from typing import Annotated, Any, ClassVar, Generic, Literal, TypeAlias, TypeVar

import msgspec

T = TypeVar("T")
Access: TypeAlias = Literal["read", "write", "admin"]
IfProtected: TypeAlias = Literal["refused", "may add", "allowed"]
Position: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=2**62)]


class Request(msgspec.Struct, Generic[T], frozen=True, forbid_unknown_fields=True):
    answer: ClassVar[Any] = None
    """`T`, for decoding."""

    @property
    def access(self) -> Access:
        """What the token must allow."""
        return "read"

    @property
    def target(self) -> str | None:
        """The ref that it would make, change or delete. Without one, all but a read concerns the whole store."""
        return None

    @property
    def if_protected(self) -> IfProtected:
        """What it may do if that ref is a protected branch. With "may add", superseding takes a right of its own."""
        return "refused"
