"""The requests that manage a cluster's tokens. Only a token's hash ever reaches the refs."""

from datetime import datetime
from hashlib import sha256
from typing import TypeVar

import msgspec

from hedgerow.format.records import TOKEN
from hedgerow.request import Access, Request

T = TypeVar("T")

PREFIX = TOKEN
"""In the refs, a `Token` for each name."""


class Token(msgspec.Struct, frozen=True):
    name: str
    digest: bytes
    allows: Access
    created: datetime
    revoked: bool = False


def digest_of(token: str) -> bytes:
    return sha256(token.encode(errors="replace")).digest()


class _ForAdmins(Request[T], frozen=True):
    @property
    def access(self) -> Access:
        return "admin"


class GetTokenRevision(_ForAdmins[int], frozen=True):
    """Where a name stands. A change applies only there, so a copy of it that comes late does nothing."""

    answer = int
    name: str


class CreateToken(_ForAdmins[None], frozen=True):
    name: str
    revision: int
    digest: bytes
    allows: Access


class RevokeToken(_ForAdmins[None], frozen=True):
    name: str
    revision: int


class ListTokens(_ForAdmins[list[Token]], frozen=True):
    answer = list[Token]
