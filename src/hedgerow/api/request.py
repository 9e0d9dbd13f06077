"""What every request has: the type of its answer, its cost, and what it asks of its caller. `access` rules on that."""

from typing import Annotated, Any, ClassVar, Generic, Literal, TypeAlias, TypeVar

import msgspec

from hedgerow.api.costs import Cost

T = TypeVar("T")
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
