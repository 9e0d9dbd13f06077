"""Telling threads that nobody waits for their work any more, so that they stop retrying it.

Ctrl-C reaches only the main thread, and Python waits for the others before it exits.
"""

from collections.abc import Callable
from concurrent.futures import CancelledError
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
        return partial(_serving, (*_interests(), self), work)


_program = Interest()
"""Every thread serves it."""
_served: ContextVar[tuple[Interest, ...]] = ContextVar("served", default=())


def give_up_everything() -> None:
    _program.give_up()


def begin_anew() -> None:
    """Work that was given up stays so, and later work is wanted."""
    global _program
    if _program._is_lost:
        _program = Interest()


def watch() -> Callable[[], bool]:
    """It tells whether the work that begins now has been given up."""
    interests = _interests()
    return lambda: any(each._is_lost for each in interests)


def require_wanted() -> None:
    """For long work that waits for nothing."""
    if watch()():
        raise CancelledError


def _interests() -> tuple[Interest, ...]:
    return _served.get() or (_program,)


def _serving(interests: tuple[Interest, ...], work: Callable[[], T]) -> T:
    before = _served.set(interests)
    try:
        return work()
    finally:
        _served.reset(before)
