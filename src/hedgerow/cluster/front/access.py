"""What a client's token allows. Each front keeps the list of tokens, and reads it again when it is old."""

import asyncio
import hmac
from collections.abc import Callable
from time import monotonic
from typing import get_args

from hedgerow.errors import Unauthorized
from hedgerow.request import Access
from hedgerow.service.handlers.tokens import valid_tokens
from hedgerow.service.tokens import digest_of
from hedgerow.storage.refs import Refs
from hedgerow.tasks import spawn

FRESH_SECONDS = 2.0
_BETWEEN_READS_SECONDS = 0.2
"""Unknown tokens cannot make a front read the refs more often than this."""

_RANK = {access: rank for rank, access in enumerate(get_args(Access))}
_CALLED = {"read": "a read-only", "write": "a read-write", "admin": "an administrator's"}


def require(allowed: Access, needed: Access) -> None:
    if _RANK[allowed] < _RANK[needed]:
        raise Unauthorized(f"this needs {_CALLED[needed]} token, not {_CALLED[allowed]} one")


class Tokens:
    def __init__(self, admin_token: str, refs: Callable[[], Refs]) -> None:
        self._admin = digest_of(admin_token)
        self._refs = refs
        self._valid: dict[bytes, Access] = {}
        self._as_of = self._last_try = float("-inf")
        self._reading: asyncio.Task[None] | None = None

    async def allows(self, token: str) -> Access:
        """Raises `Unavailable`, rather than trust an old list, if the refs cannot be reached."""
        digest, now = digest_of(token), monotonic()
        if hmac.compare_digest(digest, self._admin):
            return "admin"
        # An unknown token may have been made a moment ago, through another front.
        while token and self._as_of < now - (FRESH_SECONDS if digest in self._valid else 0):
            if self._reading is None or self._reading.done():
                self._reading = spawn(self._read())
            await asyncio.shield(self._reading)
        if digest not in self._valid:
            raise Unauthorized("the token is not valid for this cluster, or has been revoked")
        return self._valid[digest]

    async def _read(self) -> None:
        await asyncio.sleep(max(0, self._last_try + _BETWEEN_READS_SECONDS - monotonic()))
        began = self._last_try = monotonic()
        self._valid = {token.digest: token.allows for token in await valid_tokens(self._refs())}
        self._as_of = began
