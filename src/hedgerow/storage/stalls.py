"""How long a folder's disk, or the lock on its refs, has kept this process waiting.

No call to a disk can be interrupted. So a caller with a timeout watches from its own thread, and leaves it behind.
"""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from pathlib import Path

_STREAK_SECONDS = 2.0
"""A call that begins this soon after a failure of its kind goes on with the same wait."""


@dataclass(eq=False)
class Wait:
    folder: Path
    since: float
    reason: str = ""


@contextmanager
def waiting(folder: Path, kind: str) -> Iterator[None]:
    wait, key = Wait(folder, time.monotonic()), (folder, kind)
    if (failure := _failures.get(key)) and wait.since - failure[1] < _STREAK_SECONDS:
        wait.since, wait.reason = failure[0].since, failure[0].reason
    _waits.add(wait)
    before = _current.set(wait)
    try:
        yield
        _failures.pop(key, None)
    except Exception:
        if wait.reason:
            _failures[key] = wait, time.monotonic()
        raise
    finally:
        _current.reset(before)
        _waits.discard(wait)


def explain(reason: str) -> None:
    """Say what the wait of this context is for, if that is not the disk."""
    if wait := _current.get():
        wait.reason = reason


def longest(folder: Path) -> tuple[float, str]:
    """The seconds of the longest wait, and what any is known to be for. Any thread may ask."""
    waits, now = [wait for wait in _waits.copy() if wait.folder == folder], time.monotonic()
    since = min((wait.since for wait in waits), default=now)
    return now - since, max((wait.reason for wait in waits), default="")


_waits: set[Wait] = set()
_failures: dict[tuple[Path, str], tuple[Wait, float]] = {}
_current: ContextVar[Wait | None] = ContextVar("wait", default=None)
os.register_at_fork(after_in_child=_waits.clear)
