"""Telling threads that nobody waits for their work any more, so that they stop retrying it.

Ctrl-C reaches only the main thread, and Python waits for the others before it exits.
"""

from collections.abc import Callable
from contextvars import ContextVar
from functools import partial
from typing import TypeVar

T = TypeVar("T")


class Interest:
    """Someone's wish for work that other threads do."""

    def __init__(self) -> None:
        self._is_lost = False

    def give_up(self) -> None:
        """It takes no lock, so a signal's handler may call it."""
        self._is_lost = True

    def bound(self, work: Callable[[], T]) -> Callable[[], T]:
        """The work, for another thread. It is given up with this interest, or with any that its maker serves."""
        return partial(_serving, (*_served.get(), self), work)


PROGRAM = Interest()
"""Every thread serves it."""
_served: ContextVar[tuple[Interest, ...]] = ContextVar("served", default=(PROGRAM,))


def is_given_up() -> bool:
    return any(each._is_lost for each in _served.get())


def _serving(interests: tuple[Interest, ...], work: Callable[[], T]) -> T:
    before = _served.set(interests)
    try:
        return work()
    finally:
        _served.reset(before)
