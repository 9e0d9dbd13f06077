"""How long an operation that others keep overtaking may hold them back.

A reservation must outlast another try, or it is of no use. So one process that is slow would stop a whole branch.
If it has a *deputy*, which is known to be quick, its reservations are short, and it hands over what needs more.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from contextvars import ContextVar
from functools import cached_property
from typing import TypeVar

from hedgerow.engine.landing.reservation import LONGEST_SECONDS
from hedgerow.errors import Barred, HedgerowError, OpIdReused, Unavailable

T = TypeVar("T")

_LEAST_SECONDS = 0.1
_MAX_MARGIN = 16
_SHORT_TRIES = 8

_has_deputy: ContextVar[Callable[[], bool]] = ContextVar("has_deputy", default=lambda: False)
_granted_seconds = ContextVar("granted_seconds", default=0.0)


class TooSlow(Exception):
    """The operation has published nothing, and is for the deputy."""

    def __init__(self, seconds: float = 0) -> None:
        self.seconds = seconds
        """The reservation that it would need here."""


class Allowance:
    def __init__(self) -> None:
        self.is_spent = False
        """Whether the last try, if it proves stale, shows that a short reservation will not do."""
        self.wanted_seconds = 0.0

    def ask(self, earlier: int, seconds: float) -> float:
        """Time for another try, after one of `seconds`. The next has more to compare, so the margin grows."""
        if not earlier:
            return 0
        wanted = self.wanted_seconds = _LEAST_SECONDS + min(1 << earlier, _MAX_MARGIN) * seconds
        self.is_spent, longest = False, max(LONGEST_SECONDS, _granted_seconds.get())
        if wanted <= longest or not self._is_bounded:
            return wanted
        self.is_spent = 2 * seconds > longest or earlier >= _SHORT_TRIES
        return 0 if self.is_spent else longest

    @cached_property
    def _is_bounded(self) -> bool:
        """It is decided once. Otherwise large work that makes the deputies change could go round for ever."""
        return _has_deputy.get()()


async def here_or_by_deputy(
    here: Callable[[], Awaitable[T]],
    has_deputy: Callable[[], bool],
    by_deputy: Callable[[float], Awaitable[T]],
) -> T:
    """Serve a request. If its deputy fails in any way, it takes as long as it needs here, since a livelock is worse.

    The deputy is told how long that is. Whatever it did settle, a commit or a refusal, is found under the op id.
    """
    token = _has_deputy.set(has_deputy)
    try:
        return await here()
    except TooSlow as slow:
        needed_seconds = slow.seconds
    finally:
        _has_deputy.reset(token)
    with suppress(HedgerowError):
        return await by_deputy(needed_seconds)
    try:
        return await here()
    except (Unavailable, Barred, OpIdReused):
        raise
    except HedgerowError as refusal:
        raise Unavailable(f"another node may yet land it, though here: {refusal}") from None


async def briefly(here: Callable[[], Awaitable[T]], granted_seconds: float = 0) -> T:
    """Serve another process's request, under short or granted reservations. Nothing says that this one is quicker."""
    granted, bounded = _granted_seconds.set(granted_seconds), _has_deputy.set(lambda: True)
    try:
        return await here()
    except TooSlow:
        raise Unavailable("the operation needs a long reservation here too") from None
    finally:
        _has_deputy.reset(bounded)
        _granted_seconds.reset(granted)
