"""Processes take turns to replace a file, and one that is paused in its turn loses it.

The lock is on the file's next version, so a turn ends when that is renamed, or deleted by one who has waited too long.
A process that wakes between `is_held` and its rename can leave the file empty or cut short, but never old.
"""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

_POLL_SECONDS = 0.001


@contextmanager
def take_turn(draft: Path, timeout_seconds: float) -> Iterator[BinaryIO]:
    """The empty file `draft`, locked against other processes, but not other threads."""
    while True:
        with draft.open("ab") as file:
            deadline = time.monotonic() + timeout_seconds
            while not (locked := _try_lock(file)) and time.monotonic() < deadline:
                time.sleep(_POLL_SECONDS)
            if not is_held(file, draft):
                continue
            if locked:
                file.truncate(0)
                yield file
                return
            draft.unlink(missing_ok=True)


def is_held(file: BinaryIO, draft: Path) -> bool:
    with suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(file.fileno()), draft.stat())
    return False


def _try_lock(file: BinaryIO) -> bool:
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)  # Unlike flock, a forked child does not inherit it.
    except (BlockingIOError, PermissionError):
        return False
    return True
