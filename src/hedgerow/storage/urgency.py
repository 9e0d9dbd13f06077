"""How much of a hurry a put is in, which decides when its round leaves in a cluster.

*Urgent* puts are those of merges and commits, behind which others may queue. They wait for no round.
No request waits for a *background* put, so it does not count towards filling its round.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_is_urgent = ContextVar("is_urgent", default=False)
_is_background = ContextVar("is_background", default=False)


def is_urgent() -> bool:
    return _is_urgent.get()


@contextmanager
def putting_urgently(is_on: bool = True) -> Iterator[None]:
    token = _is_urgent.set(is_on)
    try:
        yield
    finally:
        _is_urgent.reset(token)


def is_background() -> bool:
    return _is_background.get()


@contextmanager
def putting_in_background() -> Iterator[None]:
    token = _is_background.set(True)
    try:
        yield
    finally:
        _is_background.reset(token)
