"""The end of a disk, which ordinary objects leave free.

Half of it is for the refs and the index. A full collection may use the rest, since it writes before it can delete.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

RESERVE_BYTES = 1 << 30
"""Or a tenth of a small disk."""

_is_open = ContextVar("reserve_is_open", default=False)


def reserve_bytes(disk_bytes: int) -> int:
    return min(RESERVE_BYTES, disk_bytes // 10)


def reserve_is_open() -> bool:
    return _is_open.get()


@contextmanager
def using_reserve(is_open: bool = True) -> Iterator[None]:
    """It holds for the puts of this task and of those that it starts, on whichever disks they reach."""
    token = _is_open.set(is_open)
    try:
        yield
    finally:
        _is_open.reset(token)
