"""Calling a store that may be down for a while, and objecting to what it says."""

import time
from collections.abc import Callable
from typing import TypeVar

from hedgerow.errors import Unavailable

T = TypeVar("T")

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
