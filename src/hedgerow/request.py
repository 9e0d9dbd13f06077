"""What every request has: the type of its answer, and the access that it needs."""

from typing import Annotated, Any, ClassVar, Generic, Literal, TypeAlias, TypeVar

import msgspec

T = TypeVar("T")
Access: TypeAlias = Literal["read", "write", "admin"]
Position: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=2**62)]


class Request(msgspec.Struct, Generic[T], frozen=True, forbid_unknown_fields=True):
    answer: ClassVar[Any] = None
    """`T`, for decoding."""

    @property
    def access(self) -> Access:
        """What the token must allow."""
        return "read"
