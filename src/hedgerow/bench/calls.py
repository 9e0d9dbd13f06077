"""Calling a store that may be down for a while, with each team's token, and objecting to wrong answers."""

import dataclasses
import hmac
import time
from collections.abc import Callable
from typing import TypeVar

from hedgerow import Store
from hedgerow.bench.settings import Settings
from hedgerow.errors import Unavailable
from hedgerow.service.tokens import CreateToken, GetTokenRevision, digest_of

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Calling a store that may be down for a while, and objecting to what it says.

TIMEOUT_SECONDS = 120.0


class WrongAnswer(Exception):
    """The store said something other than what it must."""


def expect(what: str, got: object, wanted: object) -> None:
    if got != wanted:
        raise WrongAnswer(f"{what}: got {got}, expected {wanted}")


def persist(call: Callable[[], T], seconds: float = TIMEOUT_SECONDS) -> T:
    """Repeats a read, or a write with a fixed op id, for as long as it is `Unavailable` and time is left."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return call()
        except Unavailable as error:
            if type(error) is not Unavailable or time.monotonic() >= deadline:
                raise
            time.sleep(0.1)


# ------------------------------------------------------------------------------------------------------------
# The token of each team, on the lab's day. A folder has none.

SPARE_SECONDS = 600
"""The tokens expire this long after the run should end."""


def token_name(store: Store, settings: Settings, trunk: int) -> str | None:
    return f"bench-{settings.run}-{trunk}" if trunk in settings.teams and store.session.is_remote else None


def as_team(store: Store, settings: Settings, trunk: int) -> Store:
    """Every machine derives the same token from the administrator's, so none is written down."""
    if not (name := token_name(store, settings, trunk)):
        return store
    token = hmac.new(str(store.session.known_token()).strip().encode(), name.encode(), "sha256").hexdigest()
    return Store(dataclasses.replace(store.session, token=token, handle=""))


def make_tokens(store: Store, settings: Settings) -> None:
    lifetime = settings.window[1] + settings.grace_seconds + SPARE_SECONDS
    for trunk in settings.teams:
        if name := token_name(store, settings, trunk):
            digest = digest_of(str(as_team(store, settings, trunk).session.known_token()))
            revision = store.session.call(GetTokenRevision(name))
            refs = (settings.name("*"),)
            store.session.call(CreateToken(name, revision, digest, "write", refs, lifetime_seconds=lifetime))
