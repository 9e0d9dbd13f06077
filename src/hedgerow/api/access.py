"""Who may do what. Every rule about tokens and protected branches is here, and no other module refuses for them.

`Caller.admit` rules on a request before anything is read, so a replay needs the same token as a first try. Its
`Permit` rules on what shows only later: whether the branch is protected, and what `Effect` the plan has.
"""

from collections.abc import Collection, Iterable
from datetime import datetime
from fnmatch import fnmatchcase
from typing import Any, NamedTuple, get_args

import msgspec

from hedgerow.api.limits import ABSORBED, IMPORTER, check_ref_name
from hedgerow.api.request import Access, IfProtected, Request
from hedgerow.errors import Unauthorized

FRESH_SECONDS = 2.0
"""A front trusts its list of tokens and restrictions for this long."""
_RANK = {access: rank for rank, access in enumerate(get_args(Access))}
_CALLED = {"read": "a read-only", "write": "a read-write", "admin": "an administrator's"}
"""The producer of the keys that an import attaches. Whoever may import needs it."""
NO_PRODUCER = ""
"""In a producer's place: rows, and all else that is no producer's."""


class Effect(NamedTuple):
    """The producers whose values a plan changes in any way, and those of which it supersedes something."""

    changed: Collection[str] = ()
    superseded: Collection[str] = ()


_NO_EFFECT = Effect()


class Permit(msgspec.Struct, frozen=True):
    """What a request that was let in may do to its target."""

    token: str
    target: str | None
    if_protected: IfProtected
    producers: tuple[str, ...] = ()
    no_room: str = ""
    """Why it may store nothing. A replay stores nothing, and goes on."""

    def require_within(self, prefix: str) -> None:
        """Of a source that was made under this restricted prefix, or under none."""
        if self.target is not None and not self.target.startswith(prefix):
            raise Unauthorized(
                f"what was made under {prefix!r} is restricted, and cannot go to {self.target!r}"
            )

    def require_room(self) -> None:
        if self.no_room:
            raise Unauthorized(self.no_room)

    def allows(self, is_protected: bool, effect: Effect) -> bool:
        return not (is_protected and self._broken_rule(effect))

    def require(self, is_protected: bool, effect: Effect = _NO_EFFECT) -> None:
        if is_protected and (rule := self._broken_rule(effect)):
            raise Unauthorized(f"the branch {self.target!r} is protected: {rule}")

    def _broken_rule(self, effect: Effect) -> str | None:
        if self.if_protected == "refused":
            return "it changes only by merges, reverts and enrich, and cannot be deleted"
        for producer in sorted(effect.changed):
            if rule := _not_its_producer(self.token, self.producers, producer):
                return rule
        is_own = all(each != NO_PRODUCER and _matches(each, self.producers) for each in effect.superseded)
        if self.if_protected == "may add" and not is_own:
            what = "anything but its own producers' values" if self.producers else "anything"
            return f"to replace or remove {what} there takes an administrator, or a token made with --can-replace"
        return None


class Caller(msgspec.Struct, frozen=True):
    token: str
    """The name of its token."""
    access: Access
    refs: tuple[str, ...] = ()
    """Shell-style patterns of the refs that it may change. With none, it may change any."""
    can_replace: bool = False
    expires: datetime | None = None
    producers: tuple[str, ...] = ()
    """Patterns of its own producers. With none, it may write under any, and none is its own."""
    quota: int | None = None
    used_bytes: int = 0
    barred: tuple[str, ...] = ()
    """The restricted prefixes that it may not read."""

    def require_readable(self, name: str) -> None:
        """For a ref's name, or the prefix under which something was made."""
        if name.startswith(self.barred):
            prefix = next(filter(name.startswith, self.barred))
            raise Unauthorized(
                f"{prefix!r} is restricted, and the token {self.token!r} was not made with --reads for it"
            )

    def require_valid(self, now: datetime) -> None:
        if self.expires and now >= self.expires:
            raise Unauthorized(f"the token {self.token!r} expired at {self.expires}")

    def require(self, needed: Access) -> None:
        if _RANK[self.access] < _RANK[needed]:
            raise Unauthorized(f"this needs {_CALLED[needed]} token, not {_CALLED[self.access]} one")

    def admit(self, request: Request[Any]) -> Permit:
        self.require(request.access)
        target = request.target
        if target == ABSORBED:
            check_ref_name(target)  # So only the store has a permit for it.
        if self.barred and target is not None:
            self.require_readable(target)
        if request.access != "read" and not self._covers(target):
            asked = "the whole store" if target is None else repr(target)
            raise Unauthorized(
                f"the token {self.token!r} may change only refs that match {_either(self.refs)}, not {asked:.600}"
            )
        if rule := _not_its_producer(self.token, self.producers, request.writes_under):
            raise Unauthorized(rule)
        may_replace = request.if_protected == "may add" and (self.can_replace or self.access == "admin")
        if_protected = "allowed" if may_replace else request.if_protected
        if self.quota is None or self.used_bytes <= self.quota or not request.takes_room:
            return Permit(self.token, target, if_protected, self.producers)
        used = f"has stored {self.used_bytes:,} bytes, and its quota is {self.quota:,}"
        return Permit(self.token, target, if_protected, self.producers, f"the token {self.token!r} {used}")

    def _covers(self, target: str | None) -> bool:
        return not self.refs or (target is not None and _matches(target, self.refs))


def _not_its_producer(token: str, patterns: Collection[str], producer: str | None) -> str | None:
    if not patterns or producer is None or producer == IMPORTER or _matches(producer, patterns):
        return None
    return (
        f"the token {token!r} may change only producers that match {_either(patterns)}, not {producer!r:.600}"
    )


def _matches(name: str, patterns: Iterable[str]) -> bool:
    return any(fnmatchcase(name, each) for each in patterns)


def _either(patterns: Iterable[str]) -> str:
    return " or ".join(map(repr, patterns))


OWNER = Caller("", "admin")
"""Whoever can open a store's folder."""
