"""Urgent puts: those of merges and commits, behind which others may queue. In a cluster they wait for no round."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_is_urgent = ContextVar("is_urgent", default=False)


def is_urgent() -> bool:
    return _is_urgent.get()


@contextmanager
def putting_urgently(is_on: bool = True) -> Iterator[None]:
    token = _is_urgent.set(is_on)
    try:
        yield
    finally:
        _is_urgent.reset(token)
