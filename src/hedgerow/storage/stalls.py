"""How long a folder's disk, or the lock on its refs, has kept this process waiting.

No call to a disk can be interrupted. So a caller with a timeout watches from its own thread, and leaves it behind.
"""

import math
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass
from pathlib import Path
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

_STREAK_SECONDS = 2.0
"""A call that begins this soon after a failure of its kind goes on with the same wait."""
_QUEUED_SECONDS = 0.1
"""A wait that took this long may have had others behind it."""
_TOGETHER_SECONDS = 1.0


@dataclass(eq=False)
class Wait:
    folder: Path
    since: float
    reason: str = ""
    kind: str = ""
    began: float = 0.0
    thread_clock: int | None = None
    thread_seconds: float = 0.0

    def seconds(self, now: float) -> float:
        if self.thread_clock is not None:
            with suppress(OSError):  # The thread has just ended.
                if (used := time.clock_gettime(self.thread_clock)) != self.thread_seconds:
                    self.thread_seconds, self.since = used, now
        return now - self.since


@contextmanager
def waiting(folder: Path, kind: str) -> Iterator[None]:
    """Its time starts again when an earlier one of its kind ends, so a queue that moves is no stall."""
    began, key = time.monotonic(), (folder, kind)
    wait = Wait(folder, began, kind=kind, began=began)
    if (failure := _failures.get(key)) and wait.since - failure[1] < _STREAK_SECONDS:
        wait.since, wait.reason = failure[0].since, failure[0].reason
    _waits.add(wait)
    before = _current.set(wait)
    try:
        yield
        _failures.pop(key, None)
        if time.monotonic() - began > _QUEUED_SECONDS:
            _start_again(wait, began)
    except Exception:
        if wait.reason:
            _failures[key] = wait, time.monotonic()
        raise
    finally:
        _current.reset(before)
        _waits.discard(wait)


def moved() -> None:
    """The wait of this context has got further. Those that began with it or later share its disk, or are behind it."""
    if wait := _current.get():
        _start_again(wait, wait.began - _TOGETHER_SECONDS)


def _start_again(like: Wait, after: float) -> None:
    """The next look applies it. To go through the waits here would make a long queue ever slower."""
    key = like.folder, like.kind
    _moves[key] = min(after, _moves.get(key, (after,))[0]), time.monotonic()


def working(folder: Path, work: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
    """Do work on the files of a folder that may rightly take long. It waits only while its thread does not run."""
    wait = Wait(folder, time.monotonic(), thread_clock=time.pthread_getcpuclockid(threading.get_ident()))
    _waits.add(wait)
    try:
        return work(*args, **kwargs)
    finally:
        _waits.discard(wait)


def explain(reason: str) -> None:
    """Say what the wait of this context is for, if that is not the disk."""
    if wait := _current.get():
        wait.reason = reason


def count_with(folder: Path, annex: Path) -> None:
    """Waits in this other folder are the first one's too."""
    _annexes[folder] = annex


def longest(folder: Path) -> tuple[float, str]:
    """The seconds of the longest wait, and what any is known to be for. Any thread may ask."""
    places, now = {folder, _annexes.get(folder, folder)}, time.monotonic()
    waits = [wait for wait in _waits.copy() if any(map(wait.folder.is_relative_to, places))]
    moves = {key: _moves.pop(key, (math.inf, 0.0)) for key in {(wait.folder, wait.kind) for wait in waits}}
    for wait in waits:
        after, moved_at = moves[wait.folder, wait.kind]
        wait.since = max(wait.since, moved_at) if wait.began > after else wait.since
    seconds = max((wait.seconds(now) for wait in waits), default=0.0)
    return seconds, max((wait.reason for wait in waits), default="")


_waits: set[Wait] = set()
_moves: dict[tuple[Path, str], tuple[float, float]] = {}
"""The waits that began after the first time start again at the second."""
_annexes: dict[Path, Path] = {}
_failures: dict[tuple[Path, str], tuple[Wait, float]] = {}
_current: ContextVar[Wait | None] = ContextVar("wait", default=None)
os.register_at_fork(after_in_child=_waits.clear)
