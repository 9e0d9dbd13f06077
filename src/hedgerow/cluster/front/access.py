"""Finds the caller that a token stands for. Each front keeps the list of tokens, and reads it again when it is old."""

import asyncio
import hmac
from collections.abc import Awaitable, Callable
from datetime import datetime
from functools import lru_cache
from time import monotonic

from hedgerow.api.access import FRESH_SECONDS, Caller
from hedgerow.cluster.journal.suspend_detector import SuspendDetector
from hedgerow.errors import Unauthorized
from hedgerow.service.handlers.tokens import callers
from hedgerow.service.tokens import FIRST_ADMIN, digest_of
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import spawn

_BETWEEN_READS_SECONDS = 0.2
"""Unknown tokens cannot make a front read the refs more often than this."""
_ADMIN = Caller(FIRST_ADMIN, "admin")
_digest_of = lru_cache(256)(digest_of)


class Tokens:
    def __init__(
        self,
        admin_token: str,
        refs: Callable[[], Refs],
        now_against: Callable[[datetime], Awaitable[datetime]],
        suspend_detector: SuspendDetector | None = None,
    ) -> None:
        self._suspend_detector = suspend_detector
        self._admin = digest_of(admin_token)
        self._refs = refs
        self._now_against = now_against
        self._valid: dict[bytes, Caller] = {}
        self._as_of = self._last_try = float("-inf")
        self._reading: asyncio.Task[None] | None = None

    async def caller(self, token: str, calls_the_refs: bool = False) -> Caller:
        """The token's caller. If the refs cannot be reached, this raises `Unavailable` rather than trust an old list.

        A request that `calls_the_refs` finds out there whether this machine was suspended, so it needs no check here.
        """
        digest, now = _digest_of(token), monotonic()
        if hmac.compare_digest(digest, self._admin):
            return _ADMIN
        # An unknown token may have been made a moment ago, through another front.
        while token and self._as_of < now - (FRESH_SECONDS if digest in self._valid else 0):
            if self._reading is None or self._reading.done():
                self._reading = spawn(self._read())
            await asyncio.shield(self._reading)
        if digest not in self._valid:
            raise Unauthorized("the token is not valid for this cluster, or has been revoked")
        if (
            self._suspend_detector and not calls_the_refs
        ):  # After a suspension, the list and the time only look fresh.
            await self._suspend_detector.confirm()
        if (caller := self._valid[digest]).expires:
            caller.require_valid(await self._now_against(caller.expires))
        return caller

    async def _read(self) -> None:
        await asyncio.sleep(max(0, self._last_try + _BETWEEN_READS_SECONDS - monotonic()))
        began = self._last_try = monotonic()
        self._valid = await callers(self._refs())
        self._as_of = began
