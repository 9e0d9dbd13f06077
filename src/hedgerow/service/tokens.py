"""The requests that manage tokens and restrictions, and say whose the disk is."""

from datetime import datetime
from hashlib import sha256
from typing import Annotated, Literal, TypeAlias, TypeVar

import msgspec

from hedgerow.api.access import Caller
from hedgerow.api.request import NAMES_BYTES, Access, Cost, Position, Request
from hedgerow.format.records import TOKEN

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# The requests that manage a cluster's tokens and restrictions. Only a token's hash ever reaches the refs.

PREFIX = TOKEN
"""In the refs, a `Token` for each name."""
FIRST_ADMIN = "admin.token"
"""The name of the token in the secrets folder. No other may take it."""
_CENTURY_SECONDS = 100 * 366 * 86_400
_Patterns: TypeAlias = Annotated[tuple[str, ...], msgspec.Meta(max_length=256)]


class Token(msgspec.Struct, frozen=True):
    name: str
    digest: bytes
    allows: Access
    created: datetime
    revoked: bool = False
    refs: tuple[str, ...] = ()
    can_replace: bool = False
    expires: datetime | None = None
    producers: tuple[str, ...] = ()
    quota: int | None = None
    reads: tuple[str, ...] = ()

    def caller(self, used_bytes: int, restricted: tuple[str, ...]) -> Caller:
        reads_all = self.allows == "admin" and not self.refs  # It could make itself any token.
        barred = () if reads_all else tuple(each for each in restricted if not each.startswith(self.reads))
        rights = self.allows, self.refs, self.can_replace, self.expires, self.producers
        return Caller(self.name, *rights, self.quota, used_bytes, barred)


def digest_of(token: str) -> bytes:
    return sha256(token.encode(errors="replace")).digest()


class ForAdmins(Request[T], frozen=True):
    @property
    def access(self) -> Access:
        return "admin"


class GetTokenRevision(ForAdmins[int], frozen=True):
    """Where a name stands. A change applies only there, so a copy of it that comes late does nothing."""

    answer = int
    cost = Cost("ref", NAMES_BYTES)
    name: str


class CreateToken(ForAdmins[None], frozen=True):
    cost = Cost("ref", NAMES_BYTES)
    name: str
    revision: int
    digest: bytes
    allows: Access
    refs: _Patterns = ()
    can_replace: bool = False
    lifetime_seconds: Annotated[float, msgspec.Meta(gt=0, le=_CENTURY_SECONDS)] | None = None
    producers: _Patterns = ()
    quota: Position | None = None
    reads: _Patterns = ()


class RevokeToken(ForAdmins[None], frozen=True):
    cost = Cost("ref", NAMES_BYTES)
    name: str
    revision: int


class Restrict(ForAdmins[None], frozen=True):
    cost = Cost("listing", NAMES_BYTES)
    least_timeout = 10
    prefix: str


class ListRestricted(Request[list[str]], frozen=True):
    answer = list[str]
    cost = Cost("ref", NAMES_BYTES)


class ListTokens(ForAdmins[list[Token]], frozen=True):
    answer = list[Token]
    cost = Cost("ref", NAMES_BYTES)


# ------------------------------------------------------------------------------------------------------------
# The requests that say whose the disk is.


class GetUsage(ForAdmins[dict[str, int]], frozen=True):
    answer = dict[str, int]
    cost = Cost("question", NAMES_BYTES)
    by: Literal["token", "producer"]


class MeasureRefs(ForAdmins[dict[str, int]], frozen=True):
    """The bytes that the next few refs show, in the order of their names. It is empty after the last."""

    answer = dict[str, int]
    cost = Cost("question", NAMES_BYTES)
    after: str
