"""Who may do what. Every rule about tokens and protected branches is here, and no other module refuses for them.

`Caller.admit` rules on a request before anything is read, so a replay needs the same token as a first try. Its
`Permit` rules on what shows only later: whether the branch is protected, and whether the plan supersedes anything.
"""

from datetime import datetime
from fnmatch import fnmatchcase
from typing import Any, get_args

import msgspec

from hedgerow.api.request import Access, IfProtected, Request
from hedgerow.errors import Unauthorized

_RANK = {access: rank for rank, access in enumerate(get_args(Access))}
_CALLED = {"read": "a read-only", "write": "a read-write", "admin": "an administrator's"}


class Permit(msgspec.Struct, frozen=True):
    """What a request that was let in may do to its target."""

    token: str
    target: str | None
    if_protected: IfProtected

    def allows(self, is_protected: bool, supersedes: bool = False) -> bool:
        if not is_protected or self.if_protected == "allowed":
            return True
        return self.if_protected == "may add" and not supersedes

    def require(self, is_protected: bool, supersedes: bool = False) -> None:
        if self.allows(is_protected, supersedes):
            return
        rule = (
            "it changes only by merges, reverts and enrich, and cannot be deleted"
            if self.if_protected == "refused"
            else "to replace or remove anything there takes an administrator, or a token made with --can-replace"
        )
        raise Unauthorized(f"the branch {self.target!r} is protected: {rule}")


class Caller(msgspec.Struct, frozen=True):
    token: str
    """The name of its token."""
    access: Access
    refs: tuple[str, ...] = ()
    """Shell-style patterns of the refs that it may change. With none, it may change any."""
    can_replace: bool = False
    expires: datetime | None = None

    def require_valid(self, now: datetime) -> None:
        if self.expires and now >= self.expires:
            raise Unauthorized(f"the token {self.token!r} expired at {self.expires}")

    def require(self, needed: Access) -> None:
        if _RANK[self.access] < _RANK[needed]:
            raise Unauthorized(f"this needs {_CALLED[needed]} token, not {_CALLED[self.access]} one")

    def admit(self, request: Request[Any]) -> Permit:
        self.require(request.access)
        target = request.target
        if request.access != "read" and not self._covers(target):
            allowed = " or ".join(map(repr, self.refs))
            asked = "the whole store" if target is None else repr(target)
            raise Unauthorized(
                f"the token {self.token!r} may change only refs that match {allowed}, not {asked:.600}"
            )
        may_replace = request.if_protected == "may add" and (self.can_replace or self.access == "admin")
        return Permit(self.token, target, "allowed" if may_replace else request.if_protected)

    def _covers(self, target: str | None) -> bool:
        return not self.refs or (target is not None and any(fnmatchcase(target, each) for each in self.refs))


OWNER = Caller("", "admin")
"""Whoever can open a store's folder."""
